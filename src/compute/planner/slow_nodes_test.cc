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
  Serve(3s);
  EXPECT_EQ(trial.take_count, 0) << "it may be a short spell";
  Serve(5s);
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
  Serve(600ms);
  SetAll(trial.distances, 20ms);
  Serve(30s);
  EXPECT_EQ(trial.take_count, 0);
}

TEST_F(SlowNodesTest, OneWhoseWritesAreStillInTimeKeepsItsRanges) {
  trial.distances["c1"] = 15ms;
  Serve(1min);
  EXPECT_EQ(trial.take_count, 0);
}

TEST_F(SlowNodesTest, OnlyATenthAreEmptiedAndARecoveredOneYieldsItsPlace) {
  trial.distances["c1"] = trial.distances["c2"] = 45ms;
  trial.distances["c3"] = 30ms;
  Serve(1min);
  EXPECT_THAT(EmptyNodes(), ElementsAre("c1", "c2"));
  trial.distances["c1"] = 3ms;
  Serve(45s);
  EXPECT_THAT(EmptyNodes(), ElementsAre("c1", "c2")) << "each change scatters ranges";
  Serve(30s);
  EXPECT_THAT(EmptyNodes(), ElementsAre("c2", "c3"));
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
