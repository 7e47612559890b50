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

// The others would get its load, and stall in their turn.
TEST_F(StallsTest, OneOfFewLanesKeepsItsRangesWhileItKeepsUp) {
  trial.stall_ages_ms["c1"].assign(8, 500);
  trial.distances["c1"] = 30ms;
  Serve(30s);
  EXPECT_EQ(trial.take_count, 0);
}

}  // namespace
}  // namespace weir::control
