#include "compute/planner/planner.h"

#include <gmock/gmock.h>

#include "compute/planner/test_trial.h"

namespace weir::control {
namespace {

using testing::ElementsAre;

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

TEST(Planner, ANodeThatComesBackGetsNoRangesWhileClientsConnect) {
  const Planner::Options options{.range_size = kRangeSize, .seed = 1, .greeting_time = 2s};
  for (const bool is_elected : {false, true}) {
    Trial trial(3, 1);
    trial.planner = Planner(options);
    trial.silent = {"c1"};
    trial.Form(6).Run(10s);
    trial.silent.clear();
    if (is_elected) trial.planner = Planner(options);
    trial.Run(2s);
    EXPECT_EQ(trial.CountByNode()["c1"], 0);
    trial.Run(2 * kLookPause);
    EXPECT_EQ(trial.CountByNode()["c1"], 2);
  }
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

TEST(Planner, MovesNoRangeThatLacksACopyUntilEtcdHasAnsweredSince) {
  Trial trial(2, 1);
  trial.Form(4);
  trial.silent = trial.lagging = {"m2"};
  trial.etcd_heard_until = trial.now;
  trial.Run(10s);
  EXPECT_EQ(trial.take_count, 0);
  trial.etcd_heard_until = Instant::max();
  trial.Run(10s);
  EXPECT_EQ(trial.CountByNode()["c1"], 2);
}

TEST(Planner, MovesNoRangeThatLacksACopyWhileAnotherCopyIsOutOfTouchWithEtcd) {
  Trial trial(2, 1);
  trial.Form(4);
  trial.silent = trial.lagging = {"m2"};
  trial.state.leases.erase("m0");
  trial.Run(10s);
  EXPECT_EQ(trial.take_count, 0);
  trial.state.leases["m0"] = 1;
  trial.Run(10s);
  EXPECT_EQ(trial.CountByNode()["c1"], 2);
}

TEST(Planner, NorOneThatHasAFourthMemberBesideTheAbsentOne) {
  Trial trial(2, 1);
  trial.Form(4);
  trial.Add({"m3", Role::kMemory});
  for (auto& [start, range] : trial.ranges) range.route.range.replicas.emplace_back("m3");
  trial.silent = trial.lagging = {"m2"};
  trial.state.leases.erase("m0");
  trial.Run(10s);
  EXPECT_EQ(trial.take_count, 0);
  trial.state.leases["m0"] = 1;
  trial.Run(10s);
  EXPECT_EQ(trial.CountByNode()["c1"], 2);
}

TEST(Planner, WithoutEtcdSplitsOnlyRangesThatHaveThreeCopies) {
  for (const uint64_t bytes : {uint64_t{0}, 2 * kRangeSize}) {
    Trial trial(2, 1);
    trial.Form().At("").bytes = bytes;
    trial.silent = trial.lagging = {"m2"};
    trial.etcd_heard_until = Instant::min();
    trial.Run(5s, [&] { return trial.Uniform(); });
    EXPECT_EQ(trial.ranges.size(), 1);
    trial.silent = trial.lagging = {};
    trial.Run(5s, [&] { return trial.Uniform(); });
    EXPECT_GT(trial.ranges.size(), 1);
  }
}

TEST(Planner, AdoptsTheUpperPartOfAnUnfinishedSplit) {
  Trial trial(1, 1);
  TestCluster::Range& upper = trial.Form().Split("m");
  upper.served = false;
  upper.route.owner = {};
  trial.Run(2 * kLookPause);
  EXPECT_TRUE(upper.served);
}

TEST(Planner, IsQuietUnderASteadyLoadButNotWhileARangeLacksAnOwner) {
  Trial trial(1, 1);
  trial.Form().Run(5s, [&] { return trial.Uniform(); });
  trial.Use("", 100'000);
  const Plan plan = trial.Look();
  EXPECT_TRUE(plan.unsettled);
  EXPECT_TRUE(plan.quiet);
  trial.Restart("c0");
  EXPECT_FALSE(trial.Look().quiet);
}

TEST(Planner, SplitsBySize) {
  Trial trial(1, 1);
  trial.Form().At("").bytes = 7 * kRangeSize;
  trial.Run(4s);
  EXPECT_EQ(trial.ranges.size(), 8);
  EXPECT_EQ(trial.state.routes.size(), 8);
}

TEST(Planner, KeepsRangesSmallEnoughForTheDisks) {
  Trial trial(1, 1);
  trial.disk_limits["m1"] = 2 * kRangeSize;
  trial.Form().At("").bytes = kRangeSize;
  trial.Run(4s);
  EXPECT_EQ(trial.ranges.size(), 4);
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
    EXPECT_LT(trial.HeaviestLaneShare() * lane_count, 1.13);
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

TEST(Planner, NorDoAscendingKeysThatStayInUseForAWhile) {
  Trial trial(4, 4);
  uint64_t next = 0;
  const auto ascend = [&] { return Trial::Key(next++ + trial.random() % 5000); };
  trial.Form().Run(2s, ascend);
  // A sample cannot tell them from a surge, so they are cut up once.
  const size_t count = trial.ranges.size();
  EXPECT_LE(count, 2 * 16 + 1) << "two for each lane, and the rest";
  trial.Run(120s, ascend);
  EXPECT_LE(trial.ranges.size(), count);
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
  EXPECT_GE(trial.OwnersFrom("x").size(), 4);
}

TEST(Planner, RelievesALaneOfASurgeWithinAFewLooks) {
  Trial trial(4, 1);
  trial.Form().Run(10s, [&] { return trial.Uniform(); });
  trial.Run(kLookPause + 5 * kHurriedLookPause, [&] { return "x" + trial.Uniform(); });
  EXPECT_EQ(trial.OwnersFrom("x").size(), 4);
}

TEST(Planner, TheBurstAfterAStallIsNoSurge) {
  Trial trial(4, 1);
  trial.Form().Run(40s, [&] { return trial.Uniform(); });
  const size_t count = trial.ranges.size();
  trial.take_count = 0;
  for (const uint64_t factor : {0, 0, 0, 4, 1, 1, 1, 1}) {
    for (int i = 0; i < 1000; ++i) {
      const std::string key = trial.Uniform();
      trial.Use(key, trial.At(key).route.owner.node == "c1" ? 100 * factor : 100);
    }
    trial.Look();
  }
  EXPECT_EQ(trial.take_count, 0);
  EXPECT_EQ(trial.ranges.size(), count);
}

TEST(Planner, SoonStopsChasingBusyKeysThatMoveEveryFewSeconds) {
  Trial trial(4, 1);
  trial.Form().Run(40s, [&] { return trial.Uniform(); });
  const auto hop = [&](int count) {
    for (int i = 0; i < count; ++i) {
      const uint64_t spot = trial.random() % 1000 * (Trial::kKeyCount / 1000);
      trial.Run(4s, [&] {
        return trial.random() % 2 ? trial.Uniform() : Trial::Key(spot + trial.random() % 100'000);
      });
    }
  };
  hop(8);
  const size_t count = trial.ranges.size();
  trial.take_count = 0;
  hop(15);
  EXPECT_EQ(trial.ranges.size(), count);
  EXPECT_LE(trial.take_count, 5) << "a single chase makes as many";
}

TEST(Planner, APauseInTheLoadMovesNothing) {
  Trial trial(3, 1);
  const auto skewed = [&] { return Trial::Key(trial.random() % (Trial::kKeyCount / 4)); };
  trial.Form(12).Run(40s, skewed);
  trial.take_count = 0;
  trial.Run(30s);
  trial.Run(10s, skewed);
  EXPECT_EQ(trial.take_count, 0);
}

TEST(Planner, NorDoTheLumpsWithWhichALoadEndsAndReturns) {
  Trial trial(8, 1);
  const auto uniform = [&] { return trial.Uniform(); };
  trial.Form(16).Run(10s);
  trial.Run(1s, uniform);
  trial.take_count = 0;
  for (int i = 0; i < 3; ++i) {
    trial.Use(Trial::Key(7), 3000);
    trial.Look(1s);
    trial.Run(5s);
  }
  trial.Run(1s, uniform);
  EXPECT_EQ(trial.take_count, 0);
}

TEST(Planner, CutsAPieceOffIfNoWholeRangeWouldEvenOutTheLanes) {
  Trial trial(4, 1);
  trial.Form(7).Run(40s, [&] { return trial.Uniform(); });
  EXPECT_LT(trial.HeaviestLaneShare() * 4, 1.1);
  EXPECT_LE(trial.ranges.size(), 14);
}

TEST(Planner, KeepsAPrefixSpreadBesideAnotherLoadAndAsTheClusterGrows) {
  Trial trial(4, 1, 8);
  const auto uniform = [&] { return trial.Uniform(); };
  trial.Form().Run(20s, uniform);
  trial.state.spreads["x"] = *Spread::Parse("x", "0-9");
  const auto expect_even = [&](double lane_count) {
    const auto part = [&](const TestCluster::Range& range) {
      return trial.state.spreads["x"].PartIn(range.route.range.bounds);
    };
    std::map<std::string, double> parts;
    for (const auto& [start, range] : trial.ranges) parts[range.route.owner.node] += part(range);
    for (const auto& [node, sum] : parts) EXPECT_NEAR(sum * lane_count, 1, 0.26) << node;
    for (const auto& [node, share] : trial.Shares(part)) EXPECT_NEAR(share, 1, 0.35) << node;
  };
  trial.Run(6s, uniform);
  expect_even(4);
  for (int i = 4; i < 8; ++i) trial.Add({fmt::format("c{}", i), Role::kCompute});
  trial.Run(30s, uniform);
  expect_even(8);

  const size_t count = trial.ranges.size();
  trial.take_count = 0;
  trial.Run(2s, [&] { return trial.random() % 2 ? trial.Uniform() : "x" + trial.Uniform(); });
  EXPECT_EQ(trial.ranges.size(), count);
  EXPECT_EQ(trial.take_count, 0);
}

TEST(Planner, EvensOutTheCopiesOfEachSpreadByItself) {
  Trial trial(3, 1, 6);
  for (const char* prefix : {"x", "y"}) trial.state.spreads[prefix] = *Spread::Parse(prefix, "0-9");
  trial.Form().Run(20s);
  // The sum of the two is even.
  for (auto& [start, range] : trial.ranges) {
    range.route.range.replicas = start < "y" ? std::vector<std::string>{"m0", "m1", "m2"}
                                             : std::vector<std::string>{"m3", "m4", "m5"};
  }
  trial.Run(60s);
  for (const auto& entry : trial.state.spreads) {
    const auto part = [&](const TestCluster::Range& range) {
      return entry.second.PartIn(range.route.range.bounds);
    };
    for (const auto& [node, share] : trial.Shares(part))
      EXPECT_NEAR(share, 1, 0.35) << entry.first << " " << node;
  }
  trial.copy_count = 0;
  trial.Run(30s);
  EXPECT_EQ(trial.copy_count, 0);
}

TEST(Planner, SplitsASurgeEvenAmongManySmallRanges) {
  Trial trial(2, 4);
  trial.Form(200).Run(5s, [&] { return "x" + trial.Uniform(); });
  EXPECT_GE(std::distance(trial.ranges.lower_bound("x"), trial.ranges.end()), 7);
}

TEST(Planner, SplitsTheLastRangeForLoadAfterAJoin) {
  Trial trial(2, 1);
  trial.Form(2).Run(2s);
  const auto upper = std::prev(trial.ranges.end());
  trial.state.routes.erase(upper->second.route.range.id);
  trial.ranges.erase(upper);
  Route& joined = trial.At("").route;
  joined.range.bounds.end.clear();
  joined.range.joined = joined.epoch += 10;
  trial.Run(3s, [&] { return trial.Uniform(); });
  EXPECT_GE(trial.ranges.size(), 4);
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

TEST(Planner, LeavesAssignedRangesUnlessTheirOwnerFails) {
  Trial trial(2, 1);
  trial.Form(2).state.assignments = {{"0", "c0"}, {"z", "c0"}};
  trial.Run(30s);
  EXPECT_EQ(trial.CountByNode()["c0"], 2);
  trial.refusing = {"c0"};
  trial.Run(1s);
  EXPECT_EQ(trial.CountByNode()["c1"], 2);
}

TEST(Planner, ANewLaneGetsItsShareOfManyLightRanges) {
  Trial trial(2, 1);
  const auto uniform = [&] { return trial.Uniform(); };
  trial.Form(300).Run(10s, uniform);
  trial.Add({"c2", Role::kCompute});
  trial.Run(10s, uniform);
  EXPECT_GT(trial.CountByNode()["c2"], 75);
}

// Its clients hold back, so it reports far less than its share of the load.
TEST(Planner, AnOverloadedLaneIsNotTakenForAnIdleOne) {
  Trial trial(5, 1);
  trial.Form(100).Run(10s, [&] { return trial.Uniform(); });
  const int count_before = trial.CountByNode()["c2"];
  trial.delays["c2"] = 30ms;
  trial.Run(30s, [&] {
    std::string key = trial.Uniform();
    while (trial.At(key).route.owner.node == "c2" && trial.random() % 2 == 0) key = trial.Uniform();
    return key;
  });
  EXPECT_LE(trial.CountByNode()["c2"], count_before + 1);
}

TEST(Planner, ALaneThatServesNoMoreForMoreRangesGetsOnlyAFew) {
  Trial trial(5, 1);
  trial.Form(100).Run(10s, [&] { return trial.Uniform(); });
  trial.Run(30s, [&] {
    std::string key = trial.Uniform();
    while (trial.At(key).route.owner.node == "c2" && trial.random() % 8 != 0) key = trial.Uniform();
    return key;
  });
  EXPECT_LT(trial.CountByNode()["c2"], 31);
}

TEST(Planner, ALaneThatStaysLateGivesUpSomeOfItsRanges) {
  Trial trial(5, 1);
  const auto uniform = [&] { return trial.Uniform(); };
  trial.Form(100).Run(10s, uniform);
  trial.delays["c2"] = 30ms;
  trial.Run(30s, uniform);
  EXPECT_LT(trial.CountByNode()["c2"], 15);
  EXPECT_GT(trial.CountByNode()["c2"], 5);
}

TEST(Planner, ANewNodeGetsItsShareOfFewerRangesThanLanes) {
  Trial trial(2, 4);
  trial.Form(6).Run(10s);
  trial.Add({"c2", Role::kCompute}, 4);
  trial.Run(10s);
  EXPECT_EQ(trial.CountByNode(), (std::map<std::string, int>{{"c0", 2}, {"c1", 2}, {"c2", 2}}));
}

TEST(Planner, ADrainingNodeLosesAllItsRangesAndGetsNone) {
  Trial trial(3, 2);
  const auto uniform = [&] { return trial.Uniform(); };
  trial.Form().Run(10s, uniform);
  trial.Give("5", {"c1"});
  trial.state.assignments = {{"5", "c1"}};
  trial.state.drains = {{"c1", "c1"}};
  trial.Run(3 * kLookPause, uniform);
  EXPECT_EQ(trial.CountByNode()["c1"], 0);
  trial.refusing = {"c2"};
  trial.Run(10s, uniform);
  EXPECT_EQ(trial.CountByNode()["c0"], trial.ranges.size());

  trial.refusing = {"c0", "c2"};
  trial.Run(1s, uniform);
  EXPECT_EQ(trial.CountByNode()["c1"], trial.ranges.size()) << "as the last resort";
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
