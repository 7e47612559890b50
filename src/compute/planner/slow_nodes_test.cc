#include <gmock/gmock.h>

#include "compute/planner/test_hosts.h"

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

  void Use() {
    for (const auto& [start, range] : trial.ranges) trial.Use(start, 1250);
  }

  void Serve(Duration time) {
    for (const Instant end = trial.now + time; trial.now < end; trial.Look()) Use();
  }

  // Against an even one.
  double ShareOf(const std::string& node) const {
    return trial.CountByNode()[node] * static_cast<double>(kNodeCount) / trial.ranges.size();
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

TEST_F(SlowNodesTest, ASlowNodeIsSoonEmptiedAndReturnsSlowly) {
  trial.distances["c1"] = 45ms;
  Serve(2s);
  EXPECT_THAT(EmptyNodes(), ElementsAre("c1"));
  trial.distances["c1"] = 3ms;
  Serve(10s);
  EXPECT_LE(ShareOf("c1"), 0.25);
  Serve(2min);
  EXPECT_NEAR(ShareOf("c1"), 1, 0.25);
}

TEST_F(SlowNodesTest, OneThatStaysSlowStaysEmpty) {
  trial.distances["c1"] = 45ms;
  Serve(10s);
  trial.take_count = 0;
  Serve(6min);
  EXPECT_THAT(EmptyNodes(), ElementsAre("c1"));
  EXPECT_EQ(trial.take_count, 0);
}

TEST_F(SlowNodesTest, NothingMovesForOneStallOrWhereAllAreSlow) {
  trial.distances["c1"] = 200ms;
  Serve(400ms);
  SetAll(trial.distances, 5ms);
  Serve(10s);
  SetAll(trial.distances, 20ms);
  Serve(30s);
  EXPECT_EQ(trial.take_count, 0);
}

TEST_F(SlowNodesTest, OneWhoseWritesAreInTimeKeepsItsRanges) {
  SetAll(trial.distances, 1ms);
  trial.distances["c1"] = 10ms;
  Serve(1min);
  EXPECT_EQ(trial.take_count, 0);
}

TEST_F(SlowNodesTest, OneThatIsSlowOnlyUnderLoadKeepsWhatItCanCarry) {
  double share_sum = 0;
  constexpr int kLookCount = 1500;
  for (int look = 0; look < kLookCount; ++look) {
    trial.distances["c1"] = ShareOf("c1") > 0.6 ? 16ms : 6ms;
    Serve(kLookPause);
    share_sum += ShareOf("c1");
  }
  EXPECT_NEAR(share_sum / kLookCount, 0.5, 0.15);
  EXPECT_LE(trial.take_count, 60) << "in five minutes";
}

TEST_F(SlowNodesTest, SpellsMoveRangesOnlyOffTheNodesThatAreSlow) {
  size_t other_count = 0;
  for (int spell = 0; spell < 8; ++spell) {
    const std::string slow = fmt::format("c{}", spell);
    SetAll(trial.distances, 5ms);
    for (const Instant end = trial.now + 15s; trial.now < end;) {
      trial.distances[slow] = ShareOf(slow) > 0.5 ? 18ms : 8ms;
      Use();
      const auto before = trial.ranges;
      for (const Plan::Take& take : trial.Look().takes)
        other_count += before.at(take.call.range.bounds.start).route.owner.node != slow;
    }
    EXPECT_LE(ShareOf(slow), 0.5);
  }
  EXPECT_LE(other_count, 4);
  EXPECT_EQ(trial.ranges.size(), 80);
}

TEST_F(SlowNodesTest, LanesThatAreOverHalfBusyStillRelieveOne) {
  trial.busy_percent = 65;
  Serve(30s);
  trial.distances["c1"] = 45ms;
  Serve(2s);
  EXPECT_THAT(EmptyNodes(), ElementsAre("c1"));
}

TEST_F(SlowNodesTest, TheRestGetABoundedLoadIfManyAreSlow) {
  for (int node = 0; node < 12; ++node) trial.distances[fmt::format("c{}", node)] = 45ms;
  Serve(1min);
  for (int node = 0; node < kNodeCount; ++node) {
    EXPECT_NEAR(ShareOf(fmt::format("c{}", node)), node < 12 ? 0.6 : 1.6, 0.3) << node;
  }
}

TEST_F(SlowNodesTest, TheSlowestStayEmptyIfOthersAreSlowToo) {
  for (int node = 0; node < 12; ++node) {
    trial.distances[fmt::format("c{}", node)] = node < 2 ? 45ms : 14ms;
  }
  Serve(20s);
  for (int second = 0; second < 60; ++second, Serve(1s)) {
    ASSERT_THAT(EmptyNodes(), testing::IsSupersetOf({"c0", "c1"}));
  }
}

TEST_F(SlowNodesTest, ALaneThatIsSlowToTakeRangesIsGivenNoSecondShare) {
  trial.Add({"c20", Role::kCompute});
  size_t take_count = 0;
  for (const Instant end = trial.now + 2s; trial.now < end;) {
    Use();
    trial.now += kLookPause;
    take_count += trial.planner.Decide(trial.now, trial.state, trial.TakeSurvey()).takes.size();
  }
  EXPECT_THAT(take_count, testing::AnyOf(3, 4));
}

TEST_F(SlowNodesTest, ASlowNodeKeepsItsRangesIfTheRestAreBusy) {
  trial.busy_percent = 86;
  Serve(1min);
  trial.distances["c1"] = 45ms;
  Serve(20s);
  EXPECT_EQ(trial.take_count, 0);
}

TEST_F(SlowNodesTest, ASlowNodeReturnsIfTheRestCannotKeepUp) {
  trial.distances["c1"] = 45ms;
  Serve(8s);
  ASSERT_THAT(EmptyNodes(), ElementsAre("c1"));
  SetAll(trial.delays, 30ms);
  Serve(8s);
  EXPECT_THAT(EmptyNodes(), IsEmpty());
}

}  // namespace
}  // namespace weir::control
