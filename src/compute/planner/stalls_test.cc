#include <gtest/gtest.h>

#include "compute/planner/test_trial.h"

namespace weir::control {
namespace {

struct StallsTest : testing::Test {
  StallsTest() {
    trial.Form(16).Run(10s);
    Serve(10s);
    trial.take_count = 0;
  }

  void Serve(Duration time) {
    trial.Run(time, [&] { return trial.Uniform(); });
  }

  std::vector<LaneId> Owners() const {
    std::vector<LaneId> owners;
    owners.reserve(trial.ranges.size());
    for (const auto& [start, range] : trial.ranges) owners.push_back(range.route.owner);
    return owners;
  }

  Trial trial{4, 1};
};

TEST_F(StallsTest, RangesStayWithTheirStandbyUntilBothLanesAreCalm) {
  const std::vector<LaneId> before = Owners();
  for (auto& [start, range] : trial.ranges) {
    if (range.route.owner.node != "c1") continue;
    trial.Give(start, {"c2"});
    range.home = {"c1"};
  }
  trial.stall_ages_ms["c1"] = {500};
  Serve(3s);
  EXPECT_EQ(trial.take_count, 0);
  trial.stall_ages_ms["c1"] = {1500};
  trial.stall_ages_ms["c2"] = {500};
  Serve(3s);
  EXPECT_EQ(trial.take_count, 0) << "the stalls may follow the ranges";
  trial.stall_ages_ms["c2"] = {1500};
  Serve(kLookPause);
  EXPECT_EQ(Owners(), before);
}

TEST_F(StallsTest, ARangeThatIsLostAsSoonAsItReturnsStaysAwayEverLonger) {
  TestCluster::Range& range = trial.At("");
  const LaneId home = range.route.owner;
  for (const Instant end = trial.now + 30s; trial.now < end; Serve(kLookPause)) {
    if (range.route.owner != home) continue;
    Serve(kLookPause);
    trial.Give("", {home.node == "c1" ? "c2" : "c1"});
    range.home = home;
  }
  EXPECT_EQ(trial.take_count, 3);
}

TEST(Stalls, TheBurstAfterAMoveIsNoSurge) {
  Trial trial(4, 1);
  trial.Form().Run(40s, [&] { return trial.Uniform(); });
  const size_t count = trial.ranges.size();
  trial.Give("", {trial.At("").route.owner.node == "c1" ? "c2" : "c1"});
  for (const uint64_t factor : {0, 8, 1, 1, 1}) {
    for (int i = 0; i < 1000; ++i) {
      const std::string key = trial.Uniform();
      trial.Use(key, &trial.At(key) == &trial.At("") ? 100 * factor : 100);
    }
    trial.Look();
  }
  EXPECT_EQ(trial.ranges.size(), count);
}

// In an overload lanes lose all their ranges at random, and whenever they get over two at once.
TEST(Stalls, MovesThatMakeLanesLoseRangesComeToAnEnd) {
  Trial trial(6, 1);
  trial.Form(180).Run(60s);
  const auto lose_ranges = [&](const std::string& node) {
    for (auto& [start, range] : trial.ranges) {
      if (range.route.owner.node != node) continue;
      const LaneId home = range.home.value_or(range.route.owner);
      const size_t standby = (std::stoul(node.substr(1)) + 1 + trial.random() % 2) % 6;
      trial.Give(start, {fmt::format("c{}", standby)});
      if (range.route.owner != home) range.home = home;
    }
  };
  size_t step_count = 0;
  const auto look = [&](bool is_overloaded) {
    std::map<std::string, int> gains;
    for (const Plan::Take& take : trial.Look().takes) ++gains[take.lane_id.node];
    if (is_overloaded) gains[fmt::format("c{}", trial.random() % 6)] = 100;
    for (const auto& [node, count] : gains) {
      step_count += count;
      if (is_overloaded && count > 2) lose_ranges(node);
    }
  };
  for (int i = 0; i < 25; ++i) look(/*is_overloaded=*/true);
  trial.take_count = 0;
  for (int i = 0; i < 50; ++i) look(/*is_overloaded=*/true);
  EXPECT_LE(trial.take_count, 15) << "in ten seconds";
  for (int i = 0; i < 150; ++i) look(/*is_overloaded=*/false);
  step_count = 0;
  for (int i = 0; i < 50; ++i) look(/*is_overloaded=*/false);
  EXPECT_EQ(step_count, 0);
  for (const auto& [node, count] : trial.CountByNode()) EXPECT_EQ(count, 30) << node;
}

// The others would get its load, and stall in their turn.
TEST_F(StallsTest, OneOfFewLanesKeepsItsRangesWhileItKeepsUp) {
  trial.stall_ages_ms["c1"].assign(8, 500);
  trial.distances["c1"] = 30ms;
  Serve(30s);
  EXPECT_EQ(trial.take_count, 0);
}

}  // namespace
}  // namespace weir::control
