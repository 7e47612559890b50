#include "compute/planner/replica_balancer.h"

#include <gmock/gmock.h>

#include "compute/planner/test_hosts.h"

namespace weir::control {
namespace {

using testing::IsEmpty;

struct Spread : Trial {
  using Trial::Trial;

  Spread& Fill(int range_count, uint64_t bytes = kRangeSize / 2) {
    Form(range_count);
    for (auto& [start, range] : ranges) range.bytes = bytes;
    return *this;
  }

  // In steps of the golden ratio, which is as smooth as a real load of that rate.
  void RunUniform(Duration time) {
    uint64_t key = 0;
    Run(time, [&] { return Key((key += 618'033'989) % kKeyCount); });
  }

  size_t CopiesDuring(const std::function<void()>& run) {
    const size_t before = copy_count;
    run();
    return copy_count - before;
  }
};

auto AllNear(double tolerance) {
  return testing::Each(testing::Pair(testing::_, testing::DoubleNear(1, tolerance)));
}

TEST(ReplicaBalancer, ANewClusterSpreadsItsLoadOnFewLinksAndThenRests) {
  for (const auto& [nodes, lanes, memory] : {std::tuple(2, 1, 6), {3, 4, 7}, {20, 2, 40}}) {
    Spread trial(nodes, lanes, memory);
    trial.Fill(1, 0).RunUniform(6s);
    EXPECT_THAT(trial.LoadShares(), AllNear(0.5));
    trial.RunUniform(14s);
    EXPECT_THAT(trial.LoadShares(), AllNear(0.35));
    EXPECT_LT(trial.MeanLinks(/*by_lane=*/true), 5);
    EXPECT_LE(trial.MeanLinks(), Links::kWanted);
    EXPECT_LE(trial.CopiesDuring([&] { trial.RunUniform(20s); }), 1);
    EXPECT_EQ(trial.CopiesDuring([&] { trial.Run(20s); }), 0);
    EXPECT_FALSE(trial.Look().unsettled);
  }
}

TEST(ReplicaBalancer, ANewNodeIsFilledByFewCopiesAtATimeAndNoOthersMove) {
  Spread trial(2, 2, 5);
  trial.Fill(100).Run(30s);
  trial.Add({"m5", Role::kMemory});
  EXPECT_EQ(trial.Look().repairs.reconfigures.size(), ReplicaBalancer::kArrivalsPerNodeMax);
  const size_t copies =
      ReplicaBalancer::kArrivalsPerNodeMax + trial.CopiesDuring([&] { trial.Run(30s); });
  EXPECT_THAT(trial.ByteShares(), AllNear(0.15));
  EXPECT_EQ(copies, trial.Inventory("m5").replicas.size());
}

TEST(ReplicaBalancer, BytesAndLoadAreBothEvenedOut) {
  Spread trial(2, 2, 6);
  trial.Fill(60).Run(30s);
  constexpr uint64_t kBusyEnd = Trial::kKeyCount / 10;
  trial.Run(30s, [&] { return Trial::Key(trial.random() % kBusyEnd); });
  EXPECT_THAT(trial.ByteShares(), AllNear(0.2));
  EXPECT_THAT(trial.LoadShares(kBusyEnd), AllNear(0.3));
}

TEST(ReplicaBalancer, OneHotKeyMovesNothingWhenItPausesAndReturns) {
  Spread trial(1, 1, 6);
  const auto hot = [&] { return trial.random() % 2 ? Trial::Key(7) : trial.Uniform(); };
  trial.Fill(30).Run(60s, hot);
  trial.copy_count = 0;
  trial.Run(30s);
  trial.Run(30s, hot);
  EXPECT_EQ(trial.copy_count, 0);
}

TEST(ReplicaBalancer, CopiesDoNotChaseADriftingLoad) {
  Spread trial(2, 2, 6);
  trial.Fill(120).Run(30s);
  uint64_t front = 0;
  const auto drift = [&] { return Trial::Key((front += 2000) + trial.random() % 10'000'000); };
  // At first it cannot be told from a surge, and a sixth of the copies may move.
  EXPECT_LE(trial.CopiesDuring([&] { trial.Run(10s, drift); }), 60);
  EXPECT_LT(trial.CopiesDuring([&] { trial.Run(60s, drift); }), 10);
}

TEST(ReplicaBalancer, OtherCopiesDoNotFleeFromBusyKeysThatHop) {
  Spread trial(4, 1, 8);
  trial.Fill(120).RunUniform(40s);
  trial.copied_bytes = 0;
  for (int hop = 0; hop < 15; ++hop) {
    const uint64_t spot = trial.random() % 1000 * (Trial::kKeyCount / 1000);
    trial.Run(4s, [&] {
      return trial.random() % 2 ? trial.Uniform() : Trial::Key(spot + trial.random() % 100'000);
    });
  }
  EXPECT_LT(trial.copied_bytes / kMiB, 750) << "of 11,520";
}

TEST(ReplicaBalancer, RangesThatComeOneByOneEndOnFewLinksToo) {
  Spread trial(20, 1, 40);
  trial.Fill(1, kMiB);
  while (trial.ranges.size() < 600) {
    for (int i = 0; i < 5; ++i) trial.Split(trial.Uniform());
    trial.Look();
  }
  trial.Run(40s);
  EXPECT_LT(trial.MeanLinks(), 9);
  EXPECT_EQ(trial.CopiesDuring([&] { trial.Run(15s); }), 0);
}

TEST(ReplicaBalancer, NoisyRatesOfManyLightRangesMoveNextToNothing) {
  Spread trial(20, 1, 40);
  const auto noisy = [&] { return trial.Uniform(); };
  trial.Fill(400, kMiB).Run(40s, noisy);
  trial.take_count = 0;
  // Of 1,200 copies and 400 ranges. Other seeds give up to 26 and 7.
  EXPECT_LE(trial.CopiesDuring([&] { trial.Run(20s, noisy); }), 30);
  EXPECT_LE(trial.take_count, 8);
}

TEST(ReplicaBalancer, CopiesLeaveASharedZoneAndNeverJoinOne) {
  Spread trial(1, 1, 4);
  for (auto& [name, member] : trial.state.members) member.zone = "a";
  trial.Fill(12).Run(10s);
  trial.Add({.name = "m4", .role = Role::kMemory, .zone = "b"});
  trial.Add({.name = "m5", .role = Role::kMemory, .zone = "c"});
  trial.RunUniform(30s);
  EXPECT_EQ(trial.Inventory("m4").replicas.size(), trial.ranges.size());
  EXPECT_EQ(trial.Inventory("m5").replicas.size(), trial.ranges.size());
}

TEST(ReplicaBalancer, ANodeTakesNoMoreThanItsDiskAllowsAndShedsWhenNearlyFull) {
  Spread trial(1, 1, 5);
  trial.disk_limits["m4"] = 10 * kRangeSize;
  trial.Fill(40).Run(30s);
  EXPECT_EQ(trial.Inventory("m4").disk_bytes_used, 6 * kRangeSize);
  trial.disk_limits["m0"] = 12 * kRangeSize;
  trial.Run(30s);
  EXPECT_LE(trial.Inventory("m0").disk_bytes_used, 8.2 * kRangeSize);
  EXPECT_EQ(trial.CopiesDuring([&] { trial.Run(30s); }), 0);
}

TEST(ReplicaBalancer, RangesThatLackACopyStayAndRepairsComeFirst) {
  Spread trial(1, 1);
  trial.Fill(40).Run(2s);
  trial.silent = {"m0"};
  trial.Add({"m3", Role::kMemory});
  trial.Add({"m4", Role::kMemory});
  trial.Run(20s);
  EXPECT_EQ(trial.copy_count, 0);
  trial.state.members["m0"].lost = true;
  while (!trial.Inventory("m0").replicas.empty()) {
    for (const auto& reconfigure : trial.Look().repairs.reconfigures) {
      EXPECT_THAT(reconfigure.call.from, testing::Contains("m0"));
    }
  }
}

TEST(ReplicaBalancer, ANodeThatCannotKeepUpIsRelievedAndNotFilledAgain) {
  Spread trial(1, 1, 4);
  trial.Fill(16).Run(20s);
  ASSERT_THAT(trial.Inventory("m3").replicas, testing::SizeIs(testing::Ge(10)));
  trial.lagging = {"m3"};
  trial.Run(70s);
  EXPECT_THAT(trial.Inventory("m3").replicas, IsEmpty());
  trial.lagging = {};
  EXPECT_EQ(trial.CopiesDuring([&] { trial.Run(2min); }), 0);
}

TEST(ReplicaBalancer, SwampedNodesAreRelievedThoughOneOfThemLags) {
  Spread trial(6, 1, 18);
  trial.Fill(1, 0);
  trial.lagging = {trial.At("").route.range.replicas.front()};
  trial.RunUniform(10s);
  EXPECT_THAT(trial.LoadShares(), testing::Each(testing::Pair(testing::_, testing::Lt(3))));
}

TEST(ReplicaBalancer, ADrainingNodeIsEmptiedEvenlyAndOnlyOntoOthers) {
  for (const bool fixed : {false, true}) {
    Spread trial(2, 2, 6);
    trial.Fill(60).Run(30s);
    trial.planner = Planner({.range_size = kRangeSize, .fixed_replicas = fixed});
    trial.state.drains = {{"m1", "m1"}, {"m2", "m2"}};
    const size_t held =
        trial.Inventory("m1").replicas.size() + trial.Inventory("m2").replicas.size();
    EXPECT_LE(trial.CopiesDuring([&] { trial.Run(20s); }), held * 1.1);
    EXPECT_THAT(trial.Inventory("m1").replicas, IsEmpty());
    EXPECT_THAT(trial.Inventory("m2").replicas, IsEmpty());
    trial.state.drains.clear();
    EXPECT_EQ(trial.CopiesDuring([&] { trial.Run(20s); }) == 0, fixed);
  }
}

TEST(ReplicaBalancer, AscendingKeysFillAllDisksWithFullRangesAndLittleCopying) {
  Spread trial(2, 2, 7);
  trial.keys_ascend = true;
  trial.bytes_per_operation = 30;
  uint64_t next = 0;
  trial.Form().Run(120s, [&] { return Trial::Key(next++); });
  const uint64_t written = next * 100 * trial.bytes_per_operation;
  EXPECT_LE(trial.ranges.size(), written / (kRangeSize * 3 / 4) + 6);
  EXPECT_THAT(trial.ByteShares(), AllNear(0.2));
  EXPECT_LT(trial.copied_bytes, written / 2);
}

TEST(ReplicaBalancer, ThousandsOfRangesEndOnFewLinksAlsoAfterAFailOver) {
  Spread trial(20, 1, 40);
  trial.Fill(1000).Run(40s);
  EXPECT_THAT(trial.ByteShares(), AllNear(0.15));
  EXPECT_LT(trial.MeanLinks(), 10);
  for (auto& [start, range] : trial.ranges) {
    if (range.route.owner.node == "c7")
      trial.Give(start, {fmt::format("c{}", 8 + trial.random() % 12)});
  }
  trial.Run(10s);
  EXPECT_LT(trial.MeanLinks(), 10);
}

// Six lanes, each with six large ranges on four memory nodes of a ring.
struct Homes : Spread {
  Homes() : Spread(6, 1, 12) {
    Fill(36, kRangeSize * 3 / 4);
    int index = 0;
    for (auto& [start, range] : ranges) {
      const int lane = index++ / 6;
      Give(start, {fmt::format("c{}", lane)});
      range.route.range.replicas.clear();
      for (const int place : {0, 1, 2 + index % 2})
        range.route.range.replicas.push_back(fmt::format("m{}", (2 * lane + place) % 12));
    }
    RunUniform(10s);
  }
  std::string Start(int index) const { return std::next(ranges.begin(), index)->first; }
};

TEST(Links, AReturningNodeGetsBackTheRangesThatShareItsMemoryNodes) {
  Homes trial;
  trial.silent = {"c0"};
  for (int i = 0; i < 6; ++i) trial.Give(trial.Start(i), {fmt::format("c{}", 1 + i % 5)});
  trial.RunUniform(10s);
  trial.silent.clear();
  trial.RunUniform(10s);
  EXPECT_LE(trial.WorstLinks(), Links::kWanted);
  EXPECT_GE(trial.CountByNode()["c0"], 5);
  EXPECT_EQ(trial.copy_count, 0);
}

TEST(Links, OwnersAreExchangedAtEqualLoads) {
  Homes trial;
  trial.Give(trial.Start(0), {"c3"});
  trial.Give(trial.Start(18), {"c0"});
  trial.RunUniform(10s);
  EXPECT_EQ(trial.WorstLinks(), 4);
  EXPECT_EQ(trial.take_count, 2);
  EXPECT_EQ(trial.copy_count, 0);
}

TEST(Links, LargeCopiesFollowOwnersThatMustStayOneAtATimeAndThenRest) {
  Spread trial(4, 1, 12);
  trial.Fill(96, kRangeSize * 3 / 4).RunUniform(20s);
  for (const auto& [start, range] : trial.ranges)
    trial.state.assignments[start] = range.route.owner.node;
  const std::string last = trial.ranges.rbegin()->first;
  // To a lane that it does not suit.
  for (int lane = 0; lane < 4; ++lane) {
    trial.Give(last, {fmt::format("c{}", lane)});
    if (trial.WorstLinks() > Links::kWanted) break;
  }
  ASSERT_GT(trial.WorstLinks(), Links::kWanted);
  EXPECT_EQ(trial.CopiesDuring([&] { trial.RunUniform(35s); }), 0);
  for (const Instant end = trial.now + 45s; trial.now < end;)
    EXPECT_LE(trial.CopiesDuring([&] { trial.RunUniform(kLookPause); }), 1);
  EXPECT_LE(trial.WorstLinks(), Links::kWanted);
  EXPECT_THAT(trial.ByteShares(), AllNear(0.15));
  EXPECT_EQ(trial.CopiesDuring([&] { trial.RunUniform(15s); }), 0);
}

TEST(Links, ALaneThatStallsForAMomentMovesNothing) {
  Homes trial;
  for (const Instant end = trial.now + 2s; trial.now < end; trial.Look()) {
    for (const auto& [start, range] : trial.ranges)
      trial.Use(start, range.route.owner.node == "c2" ? 800 : 2800);
  }
  trial.RunUniform(15s);
  EXPECT_EQ(trial.take_count, 0);
  EXPECT_EQ(trial.copy_count, 0);
}

// The benchmark History has twice the nodes, and more seeds.
TEST(Links, StayFewThroughAHistoryOfUnequalMachinesAndFaults) {
  Hosts hosts(10, /*seed=*/1);
  hosts.Load(1min);
  for (const char* node : {"m7", "c7", "c3"}) hosts.Interrupt(node, 15s);
  hosts.Serve(30s);
  hosts.Tally();
  hosts.Serve(1min);
  const Hosts::Figures figures = hosts.Tally();
  EXPECT_LT(figures.mean_links, 6.8);
  EXPECT_LT(figures.moves_a_minute, 20);
  EXPECT_LT(figures.unserved_percent, 0.5);
  EXPECT_LT(figures.fullest_memory, 1.2);
}

}  // namespace
}  // namespace weir::control
