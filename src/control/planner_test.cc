#include "control/planner.h"

#include <gmock/gmock.h>

#include "control/test_cluster.h"

namespace weir::control {
namespace {

using testing::ElementsAre;

constexpr Duration kLookPause = 200ms;
constexpr uint64_t kRangeSize = 64 * kMiB;

struct Trial : TestCluster {
  using TestCluster::TestCluster;

  Plan Look() {
    now += kLookPause;
    Plan plan = planner.Decide(now, state, TakeSurvey());
    Obey(plan);
    take_count += plan.takes.size();
    return plan;
  }

  // 500,000 operations a second, in few enough bunches for the rates to be noisy.
  void Run(Duration time, const std::function<std::string()>& next_key = nullptr) {
    for (const Instant end = now + time; now < end; Look()) {
      for (int i = 0; next_key && i < 1000; ++i) Use(next_key(), 100);
    }
  }

  Trial& Form(int range_count = 1) {
    Run(2s);
    for (int i = 1; i < range_count; ++i) Split(Key(kKeyCount / range_count * i));
    take_count = 0;
    return *this;
  }

  std::string Uniform() { return Key(random() % kKeyCount); }

  std::map<std::string, int> CountByNode() const {
    std::map<std::string, int> counts;
    for (const auto& [start, range] : ranges) counts[range.route.owner.node] += range.served;
    return counts;
  }

  // Of a uniform load.
  double HeaviestLaneShare() const {
    std::map<std::pair<std::string, uint32_t>, double> shares;
    double heaviest = 0;
    for (const auto& [start, range] : ranges) {
      const double middle = std::stod(Middle(range.route.range.bounds));
      double& share = shares[{range.route.owner.node, range.route.owner.lane}];
      share += 2 * (middle - std::stod("0" + start)) / kKeyCount;
      heaviest = std::max(heaviest, share);
    }
    return heaviest;
  }

  Planner planner{{.range_size = kRangeSize, .seed = 1}};
  Instant now = Instant() + 1h;
  size_t take_count = 0;
  std::mt19937_64 random{1};
};

TEST(Planner, FoundsOnceThreeMemoryNodesAnswer) {
  Trial trial(1, 2);
  trial.silent = {"m2"};
  trial.Run(2s);
  EXPECT_FALSE(trial.state.record->first_range);

  trial.silent.clear();
  const Plan first = trial.Look();
  ASSERT_TRUE(first.first_range);
  EXPECT_EQ(first.first_range->bounds, Bounds{});
  EXPECT_TRUE(first.takes.empty()) << "the range must be on record before it exists";
  trial.Run(2s);
  EXPECT_TRUE(trial.state.record->formed);
  EXPECT_EQ(trial.state.routes.at(first.first_range->id), trial.At("").route);
  EXPECT_FALSE(trial.Look().unsettled);
}

TEST(Planner, SpreadsTheFirstRangeOverZones) {
  Trial trial(1, 1, 6);
  for (const char* node : {"m0", "m1", "m2", "m3"}) trial.state.members[node].zone = "a";
  trial.state.members["m4"].zone = "b";
  trial.state.members["m5"].zone = "c";
  EXPECT_THAT(trial.Look().first_range->replicas, ElementsAre("m0", "m4", "m5"));
}

TEST(Planner, NeverFoundsAgain) {
  Trial trial(1, 1);
  trial.Form().ranges.clear();
  trial.Run(10s);
  EXPECT_TRUE(trial.ranges.empty());
  EXPECT_GT(trial.take_count, 0);
}

TEST(Planner, DoesNotFoundOverDataThatEtcdHasForgotten) {
  Trial trial(1, 1);
  trial.Form(2).state.record = {.id = "test"};
  const Plan plan = trial.Look();
  EXPECT_FALSE(plan.first_range);
  EXPECT_TRUE(plan.mark_formed);
}

TEST(Planner, RestartedOwnerGetsItsRangesBack) {
  Trial trial(3, 1);
  trial.Form(6).Run(10s);
  trial.Restart("c1");
  EXPECT_TRUE(trial.Look().takes.empty()) << "one survey may miss a range that is moving";
  EXPECT_EQ(trial.Look().takes.size(), 2);
  EXPECT_EQ(trial.CountByNode()["c1"], 2);
}

TEST(Planner, SilentOwnerKeepsItsRangesUntilItsLeaseEnds) {
  Trial trial(3, 1);
  trial.Form(6).Run(10s);
  trial.silent = {"c1"};
  trial.Run(10s);
  EXPECT_EQ(trial.CountByNode()["c1"], 2);
  trial.state.leases.erase("c1");
  trial.Run(2 * kLookPause);
  EXPECT_EQ(trial.CountByNode(), (std::map<std::string, int>{{"c0", 3}, {"c2", 3}}));
}

TEST(Planner, DeadOwnerLosesItsRangesWithoutEtcd) {
  Trial trial(2, 1);
  trial.Form(4).Run(10s);
  trial.refusing = {"c1"};
  trial.Run(2 * kLookPause);
  EXPECT_EQ(trial.CountByNode()["c0"], 4);
}

TEST(Planner, AdoptsTheUpperPartOfAnUnfinishedSplit) {
  Trial trial(1, 1);
  TestCluster::Range& upper = trial.Form().Split("m");
  upper.served = false;
  upper.route.owner = {};
  trial.Run(2 * kLookPause);
  EXPECT_TRUE(upper.served);
}

TEST(Planner, SplitsBySize) {
  Trial trial(1, 1);
  trial.Form().At("").bytes = 7 * kRangeSize;
  trial.Run(4s);
  EXPECT_EQ(trial.ranges.size(), 8);
  EXPECT_EQ(trial.state.routes.size(), 8);
}

TEST(Planner, GivesThePartsOfASplitTimeToReportTheirOwnSizes) {
  Trial trial(1, 1);
  trial.Form();
  for (int look = 0; look < 5; ++look) {
    for (auto& [start, range] : trial.ranges) range.bytes = 2 * kRangeSize;
    trial.Look();
  }
  EXPECT_EQ(trial.ranges.size(), 2);
}

TEST(Planner, SplitsFewAtATimeAndOnlyWhileThePoolsHaveRoom) {
  Trial trial(1, 1);
  trial.pool_size = 100 * kPoolBytesPerReplica;
  trial.Form().At("").bytes = 1000 * kRangeSize;
  for (int look = 0; look < 100; ++look) EXPECT_LE(trial.Look().splits.size(), 16);
  EXPECT_EQ(trial.ranges.size(), 100);
}

TEST(Planner, WaitsForAStepBeforeRepeatingIt) {
  Trial trial(1, 1);
  trial.Form().At("").bytes = 2 * kRangeSize;
  size_t split_count = 0;
  for (Duration time = 0s; time < 5s; time += kLookPause) {
    split_count +=
        trial.planner.Decide(trial.now + time, trial.state, trial.TakeSurvey()).splits.size();
  }
  EXPECT_EQ(split_count, 3);
}

TEST(Planner, SpreadsAFullLoadWithinSecondsAndThenRests) {
  for (const auto& [nodes, lanes] : {std::pair(2, 1), {3, 5}, {6, 4}}) {
    Trial trial(nodes, lanes);
    const size_t lane_count = nodes * lanes;
    const auto uniform = [&] { return trial.Uniform(); };
    trial.Form().Run(4s, uniform);
    EXPECT_GE(trial.ranges.size(), 2 * lane_count);
    EXPECT_LT(trial.HeaviestLaneShare() * lane_count, 1.7);
    trial.Run(26s, uniform);
    trial.take_count = 0;
    trial.Run(60s, uniform);
    EXPECT_LE(trial.ranges.size(), 4 * lane_count);
    EXPECT_LT(trial.HeaviestLaneShare() * lane_count, 1.3);
    EXPECT_LE(trial.take_count, 1);
  }
}

TEST(Planner, OneHotKeyOrGroupIsSplitOffOnceAtMost) {
  for (const std::string group : {"hot", "trip{7}"}) {
    Trial trial(4, 4);
    trial.Form().Run(60s, [&] { return group == "hot" ? group : group + trial.Uniform(); });
    EXPECT_LE(trial.ranges.size(), 2);
    EXPECT_LE(trial.take_count, 1);
  }
}

TEST(Planner, AscendingKeysDoNotRunAway) {
  Trial trial(4, 4);
  uint64_t next = 0;
  trial.Form().Run(120s, [&] { return Trial::Key(next++); });
  EXPECT_LE(trial.ranges.size(), 6);
  EXPECT_LT(trial.take_count, trial.ranges.size());
}

TEST(Planner, AWanderingHotSpotMakesABoundedNumberOfRanges) {
  Trial trial(2, 1);
  uint64_t next = 0;
  trial.Form().Run(120s, [&] { return Trial::Key(next++ + trial.random() % 20'000); });
  EXPECT_LE(trial.ranges.size(), 12);
}

TEST(Planner, SplitsAPrefixThatSuddenlyTakesHalfTheLoad) {
  Trial trial(2, 4);
  trial.Form().Run(10s, [&] { return trial.Uniform(); });
  trial.Run(5s, [&] { return trial.random() % 2 ? trial.Uniform() : "x" + trial.Uniform(); });
  std::set<std::pair<std::string, uint32_t>> lanes;
  for (auto it = trial.ranges.lower_bound("x"); it != trial.ranges.end(); ++it) {
    lanes.emplace(it->second.route.owner.node, it->second.route.owner.lane);
  }
  EXPECT_GE(lanes.size(), 4);
}

TEST(Planner, EvensOutAnIdleClusterByCountFewAtATime) {
  Trial trial(3, 2);
  trial.Form(3);
  trial.Run(2s);
  EXPECT_EQ(trial.CountByNode(), (std::map<std::string, int>{{"c0", 1}, {"c1", 1}, {"c2", 1}}));
  for (int i = 1; i <= 27; ++i) trial.Split(Trial::Key(i));
  EXPECT_EQ(trial.Look().takes.size(), 2);
  trial.Run(20s);
  EXPECT_EQ(trial.CountByNode(), (std::map<std::string, int>{{"c0", 10}, {"c1", 10}, {"c2", 10}}));
  EXPECT_FALSE(trial.Look().unsettled);
}

TEST(Planner, LeavesPinnedRangesUnlessTheirOwnerFails) {
  Trial trial(2, 1);
  trial.Form(2).state.pins = {{"0", "c0"}, {"z", "c0"}};
  trial.Run(30s);
  EXPECT_EQ(trial.CountByNode()["c0"], 2);
  trial.refusing = {"c0"};
  trial.Run(1s);
  EXPECT_EQ(trial.CountByNode()["c1"], 2);
}

TEST(Planner, RebuildsALostMapAndThenWritesNothing) {
  Trial trial(2, 2);
  trial.Form(8).Run(10s);
  const auto routes = std::exchange(trial.state.routes, {});
  trial.Look();
  EXPECT_EQ(trial.state.routes, routes);
  EXPECT_TRUE(trial.Look().routes_to_write.empty());
}

}  // namespace
}  // namespace weir::control
