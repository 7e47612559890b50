#include <gmock/gmock.h>

#include "compute/planner/test_trial.h"

namespace weir::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct SlowNodesTest : testing::Test {
  SlowNodesTest() {
    SetAll(trial.distances, 5ms);
    trial.Form(80).Run(10s);
    Serve(10s);
    trial.take_count = 0;
  }

  static void SetAll(std::map<std::string, Duration>& times, Duration time) {
    for (int node = 0; node < kNodeCount; ++node) times[fmt::format("c{}", node)] = time;
  }

  void Serve(Duration time) {
    for (const Instant end = trial.now + time; trial.now < end; trial.Look()) {
      for (const auto& [start, range] : trial.ranges) trial.Use(start, 1250);
    }
  }

  std::vector<std::string> EmptyNodes() const {
    std::vector<std::string> nodes;
    for (const auto& [node, distance] : trial.distances) {
      if (!trial.CountByNode().contains(node)) nodes.push_back(node);
    }
    return nodes;
  }

  static constexpr int kNodeCount = 20;
  Trial trial{kNodeCount, 1};
};

TEST_F(SlowNodesTest, ASlowNodeIsEmptiedAndReturnsMinutesAfterItsRecovery) {
  trial.distances["c1"] = 45ms;
  Serve(1s);
  EXPECT_THAT(EmptyNodes(), ElementsAre("c1"));
  trial.distances["c1"] = 3ms;
  Serve(4min);
  EXPECT_EQ(trial.take_count, 4);
  Serve(70s);
  EXPECT_THAT(EmptyNodes(), IsEmpty());
}

TEST_F(SlowNodesTest, OneThatStaysSlowStaysEmpty) {
  trial.distances["c1"] = 45ms;
  Serve(6min);
  EXPECT_EQ(trial.take_count, 4);
}

TEST_F(SlowNodesTest, NothingMovesForOneStallOrWhereAllAreSlow) {
  trial.distances["c1"] = 200ms;
  Serve(400ms);
  SetAll(trial.distances, 20ms);
  Serve(30s);
  EXPECT_EQ(trial.take_count, 0);
}

TEST_F(SlowNodesTest, OneJustBeyondTheBoundIsEmptiedToo) {
  trial.distances["c1"] = 19ms;
  trial.distances["c2"] = 22ms;
  Serve(30s);
  EXPECT_THAT(EmptyNodes(), ElementsAre("c2"));
}

TEST_F(SlowNodesTest, OneWhoseWritesAreStillInTimeKeepsItsRanges) {
  trial.distances["c1"] = 15ms;
  Serve(1min);
  EXPECT_EQ(trial.take_count, 0);
}

TEST_F(SlowNodesTest, OnlyAFifthAreEmptiedAndARecoveredOneYieldsItsPlace) {
  trial.distances["c1"] = trial.distances["c2"] = trial.distances["c3"] = trial.distances["c5"] =
      45ms;
  Serve(5s);
  trial.distances["c4"] = 30ms;
  Serve(1min);
  EXPECT_THAT(EmptyNodes(), ElementsAre("c1", "c2", "c3", "c5"));
  trial.distances["c1"] = 3ms;
  Serve(5s);
  EXPECT_THAT(EmptyNodes(), ElementsAre("c1", "c2", "c3", "c5")) << "its spell may go on";
  Serve(15s);
  EXPECT_THAT(EmptyNodes(), ElementsAre("c2", "c3", "c4", "c5"));
}

TEST_F(SlowNodesTest, ARecoveredNodeTakesAllRangesOfTheNextSlowOneAndNoOthers) {
  trial.distances["c1"] = 45ms;
  Serve(5s);
  trial.distances["c1"] = 3ms;
  Serve(30s);
  std::map<std::string, std::string> expected;
  for (const auto& [start, range] : trial.ranges) {
    expected[start] = range.route.owner.node == "c2" ? "c1" : range.route.owner.node;
  }
  trial.distances["c2"] = 45ms;
  Serve(1s);
  EXPECT_THAT(EmptyNodes(), ElementsAre("c2"));
  Serve(10s);
  for (const auto& [start, range] : trial.ranges) {
    EXPECT_EQ(range.route.owner.node, expected[start]) << start;
  }
}

// Their memory nodes may be the cause.
TEST_F(SlowNodesTest, RangesThatMakeEveryOwnerSlowMoveSeldom) {
  const std::string key = trial.ranges.begin()->first;
  size_t change_count = 0;
  for (const Instant end = trial.now + 2min; trial.now < end;) {
    const std::string owner = trial.At(key).route.owner.node;
    SetAll(trial.distances, 5ms);
    trial.distances[owner] = 45ms;
    Serve(kLookPause);
    change_count += trial.At(key).route.owner.node != owner;
  }
  EXPECT_LE(change_count, 25);
}

TEST_F(SlowNodesTest, ANodeThatIsSlowToTakeItsRangesIsGivenNoSecondShare) {
  trial.distances["c1"] = 45ms;
  Serve(5s);
  trial.distances["c1"] = 3ms;
  Serve(30s);
  trial.distances["c2"] = 45ms;
  size_t take_count = 0;
  for (const Instant end = trial.now + 2s; trial.now < end;) {
    for (const auto& [start, range] : trial.ranges) trial.Use(start, 1250);
    trial.now += kLookPause;
    take_count += trial.planner.Decide(trial.now, trial.state, trial.TakeSurvey()).takes.size();
  }
  EXPECT_EQ(take_count, trial.CountByNode().at("c2"));
}

TEST_F(SlowNodesTest, ASlowNodeKeepsItsRangesIfTheRestAreBusy) {
  trial.busy_percent = 70;
  Serve(20s);
  trial.distances["c1"] = 45ms;
  Serve(20s);
  EXPECT_EQ(trial.take_count, 0);
}

TEST_F(SlowNodesTest, ASlowNodeReturnsIfTheRestCannotKeepUp) {
  trial.distances["c1"] = 45ms;
  Serve(8s);
  ASSERT_THAT(EmptyNodes(), ElementsAre("c1"));
  SetAll(trial.delays, 30ms);
  Serve(5s);
  EXPECT_THAT(EmptyNodes(), IsEmpty());
}

}  // namespace
}  // namespace weir::control
