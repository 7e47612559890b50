// Real lease holders and lease monitors, on one loop with made-up time.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <deque>

#include "common/base/hash.h"
#include "common/base/level.h"
#include "common/rpc/test_loop.h"
#include "protocol/lease/lease_holder.h"
#include "protocol/lease/lease_monitor.h"

namespace weir::lease {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::SizeIs;

constexpr Duration kTimeout = 16ms;
const std::vector<std::string> kMemories = {"m0", "m1", "m2"};  // They hold all the ranges.

Descriptor RangeNumber(RangeId id) {
  return {id, {fmt::format("{:04}", id), fmt::format("{:04}", id + 1)}, kMemories};
}

// It may be from a node of release 0.3.
struct TappedStream final : io::Stream {
  TappedStream(std::unique_ptr<io::Stream> stream, bool old, size_t& count)
      : inner(std::move(stream)), is_old(old), send_count(count) {}
  void Start(Receiver& receiver) override { inner->Start(receiver); }
  Buffer& Output() override {
    ++send_count;
    return inner->Output();
  }
  size_t unsent() const override { return inner->unsent(); }
  void Pause(bool paused) override { inner->Pause(paused); }
  bool ever_connected() const override { return inner->ever_connected(); }
  uint16_t wire_version() const override { return is_old ? 11 : inner->wire_version(); }

  std::unique_ptr<io::Stream> inner;
  bool is_old;
  size_t& send_count;
};

class Leases : public testing::Test {
 protected:
  // Each has addresses of its own for the memory nodes, so that its links can be stalled singly.
  struct Compute final : LeaseHolder::Lane {
    Compute(Leases& leases, std::string node) : test(leases), name(std::move(node)) {
      for (const std::string& memory : test.memories_) {
        directory.SetAddress(memory, name + memory);
        directory.AddMemoryNode(memory);
      }
      lease_holder.emplace(test.loop_, directory, name, kTimeout);
      lease_holder->AddLane(test.loop_, *this);
    }

    void OnVacancy(const Descriptor& range, Epoch promised) override {
      taken.push_back(range.id);
      Serve(range.id, promised + 1);
    }
    void OnRival(const Route& route) override { rivals.push_back(route.owner.node); }
    void OnReachable(const std::string& node, std::optional<Instant> silent_since) override {
      if (silent_since) regained.push_back(node);
    }

    void Serve(RangeId range, Epoch epoch) {
      const Route route{RangeNumber(range), epoch, {name}};
      test.fenced_[range] = route;
      lease_holder->Announce(route);
    }

    Leases& test;
    std::string name;
    bool is_old = false;  // On its next connections.
    Directory directory;
    std::optional<LeaseHolder> lease_holder;
    std::vector<RangeId> taken;
    std::vector<std::string> rivals;
    std::vector<std::string> regained;
  };

  explicit Leases(size_t empty_count = 0) {
    for (size_t i = 0; i < empty_count; ++i) {
      lacking_.insert(memories_.emplace_back(fmt::format("empty{}", i)));
    }
    for (const std::string name : {"c0", "c1", "c2", "c3"}) computes_.emplace_back(*this, name);
    for (const std::string& memory : memories_) {
      LeaseMonitor& lease_monitor = lease_monitors_.emplace_back(
          loop_, replica_sets_,
          [this, memory](std::optional<RangeId> only, LeaseMonitor::Visit visit) {
            if (!only) ++survey_count_;
            for (const auto& [id, route] : fenced_) {
              if (only.value_or(id) != id) continue;
              if (!lacking_.contains(memory)) {
                visit(route.range, route.epoch, route.owner);
              } else if (only && promised_by_lacking_ > 0) {
                visit({id}, promised_by_lacking_, {});
              }
            }
          },
          [this] { return level_; }, [] { return std::map<std::string, std::string>(); });
      for (const Compute& compute : computes_) {
        loop_.listeners[compute.name + memory] = [&](auto stream) {
          lease_monitor.Accept(
              std::make_unique<TappedStream>(std::move(stream), compute.is_old, send_count_));
        };
      }
    }
    for (RangeId range = 1; range <= kRangeCount; ++range) owner().Serve(range, 1);
    loop_.RunFor(2s);
  }

  Compute& owner() { return computes_.front(); }

  // The nodes are in use for the next second.
  void Load() {
    for (Compute& compute : computes_) {
      for (const std::string& memory : kMemories) compute.lease_holder->Touch(memory);
    }
    loop_.RunFor(kTimeout);
  }

  void Stall(const Compute& compute, const std::vector<std::string>& memories = kMemories) {
    for (const std::string& memory : memories) loop_.stalled.insert(compute.name + memory);
  }

  void MakeOld(Compute& compute) {
    compute.is_old = true;
    for (const std::string& memory : memories_) loop_.Break(compute.name + memory);
    loop_.RunFor(2s);
  }

  size_t TakenCount() const {
    size_t count = 0;
    for (const Compute& compute : computes_) count += compute.taken.size();
    return count;
  }

  Duration TimeToTakeAll() {
    const Instant start = loop_.now();
    EXPECT_TRUE(loop_.RunUntil([&] { return TakenCount() >= kRangeCount; }));
    return loop_.now() - start;
  }

  static constexpr size_t kRangeCount = 90;

  rpc::TestLoop loop_;
  std::vector<std::string> memories_ = kMemories;
  size_t survey_count_ = 0;
  size_t send_count_ = 0;
  uint32_t level_ = kFirstLevel;
  std::map<RangeId, Route> fenced_;
  std::set<std::string> lacking_;  // Memory nodes that hold no range.
  Epoch promised_by_lacking_ = 0;
  ReplicaSets replica_sets_;
  std::deque<LeaseMonitor> lease_monitors_;
  std::deque<Compute> computes_;
};

TEST_F(Leases, AnOwnerKeepsItsRangesWhetherBusyOrIdle) {
  Load();
  loop_.RunFor(10s);
  Load();
  EXPECT_EQ(TakenCount(), 0);
}

TEST_F(Leases, ASilentOwnersRangesAreSharedOutOnceAfterOneTimeout) {
  Load();
  Stall(owner());
  EXPECT_THAT(TimeToTakeAll(), AllOf(Ge(kTimeout * 3 / 4), Le(kTimeout * 5 / 4)));
  loop_.RunFor(1s);
  EXPECT_EQ(TakenCount(), kRangeCount);
  for (size_t i = 1; i < computes_.size(); ++i) {
    EXPECT_THAT(computes_[i].taken, SizeIs(Ge(kRangeCount / 5)));
    for (const auto& [id, route] : fenced_) {
      if (route.owner.node == computes_[i].name) continue;
      EXPECT_EQ(computes_[i].directory.Find(route.range.bounds.start), route);
    }
  }
}

TEST_F(Leases, ClosedConnectionsNeedNoTimeout) {
  owner().lease_holder.reset();
  EXPECT_LT(TimeToTakeAll(), 1ms);
}

TEST_F(Leases, AnOldReleaseIsOfferedRangesBeforeTheUpgradeIsFinished) {
  MakeOld(computes_[1]);
  owner().lease_holder.reset();
  EXPECT_LT(TimeToTakeAll(), 1ms);
  EXPECT_THAT(computes_[1].taken, SizeIs(Ge(1)));
}

TEST_F(Leases, ANodeThatLacksTheLevelIsOfferedNothingAndCoversNothing) {
  MakeOld(computes_[1]);
  level_ = kKnownLevel;
  computes_[1].lease_holder->Claim({1, 0, 9}, kMemories);
  loop_.RunFor(1s);
  owner().lease_holder.reset();
  EXPECT_LT(TimeToTakeAll(), 1ms);
  EXPECT_THAT(computes_[1].taken, IsEmpty());
}

TEST_F(Leases, NodesThatEtcdHasForgottenCountForIsolationOnlyWhileTheyHoldReplicas) {
  Isolation& isolation = owner().directory.isolation();
  const auto is_isolated = [&] {
    loop_.RunFor(2 * Isolation::kPatience);
    return isolation.HoldsAt(loop_.now());
  };
  owner().directory.Learn(fenced_.at(1));
  for (const char* node : {"gone0", "gone1", "gone2"}) owner().directory.AddMemoryNode(node);
  isolation.HearEtcd(loop_.now());
  isolation.SetListed({"m0", "m1", "m2", "gone0", "gone1", "gone2"});
  EXPECT_TRUE(is_isolated());
  isolation.SetListed({"m0"});
  EXPECT_FALSE(is_isolated());
  Stall(owner(), {"m1", "m2"});
  EXPECT_TRUE(is_isolated());
}

TEST_F(Leases, AnOwnerMayFailTogetherWithASuccessorAndAReplica) {
  Load();
  Stall(owner());
  Stall(computes_[1]);
  for (const Compute& compute : computes_) Stall(compute, {"m2"});
  EXPECT_LE(TimeToTakeAll(), kTimeout * 5 / 4);
  EXPECT_THAT(computes_[1].taken, IsEmpty());
}

TEST_F(Leases, ASuccessorThatDoesNotAnswerCostsOneMoreTimeout) {
  for (const std::string& memory : kMemories) owner().lease_holder->Touch(memory);
  loop_.RunFor(kTimeout);
  Stall(owner());
  Stall(computes_[1]);
  EXPECT_THAT(TimeToTakeAll(), AllOf(Ge(kTimeout * 3 / 2), Le(kTimeout * 5 / 2)));
}

TEST_F(Leases, OneReplicaCannotDeposeAnOwner) {
  Load();
  Stall(owner(), {"m1"});
  loop_.RunFor(5s);
  EXPECT_EQ(TakenCount(), 0);
  EXPECT_TRUE(owner().lease_holder->InTouch(kMemories));
  EXPECT_FALSE(owner().lease_holder->InTouch({"m0", "m1"}));
  loop_.stalled.clear();
  loop_.RunFor(2s);
  EXPECT_TRUE(owner().lease_holder->InTouch({"m0", "m1"}));
  EXPECT_THAT(owner().regained, testing::ElementsAre("m1"));
}

TEST_F(Leases, AnOwnerThatReachesOneReplicaGivesWayThoughAnotherIsDead) {
  for (const Compute& compute : computes_) Stall(compute, {"m2"});
  loop_.RunFor(5s);
  Stall(owner(), {"m1"});
  loop_.RunFor(5s);
  for (const auto& [id, route] : fenced_) EXPECT_NE(route.owner.node, owner().name);
}

TEST_F(Leases, AnOwnerKeepsItsRangesWhileNobodyReachesMostReplicas) {
  for (const Compute& compute : computes_) Stall(compute, {"m1", "m2"});
  loop_.RunFor(1s);
  for (const std::string& memory : kMemories) loop_.stalled.erase(owner().name + memory);
  loop_.RunFor(1s);
  loop_.stalled.clear();
  loop_.RunFor(5s);
  Stall(owner(), {"m1"});
  loop_.RunFor(5s);
  EXPECT_EQ(TakenCount(), 0);
}

TEST_F(Leases, ARangeThatOneReplicaHoldsIsSecondedByTheOthers) {
  lacking_ = {"m0", "m1"};
  owner().lease_holder.reset();
  EXPECT_LT(TimeToTakeAll(), 1ms);
}

TEST_F(Leases, EmptyReplicasSecondWithTheEpochThatTheyPromised) {
  lacking_ = {"m0", "m1"};
  promised_by_lacking_ = 9;
  loop_.RunFor(2s);
  EXPECT_EQ(TakenCount(), 0);
  owner().lease_holder.reset();
  TimeToTakeAll();
  EXPECT_EQ(fenced_[1].epoch, 10);
}

TEST_F(Leases, AnIdleOwnerIsReplacedSlowlyUnlessAClientDoubtsIt) {
  computes_[1].lease_holder->Doubt(fenced_[1]);
  loop_.RunFor(1s);
  EXPECT_EQ(TakenCount(), 0);
  Stall(owner());
  loop_.RunFor(200ms);
  EXPECT_EQ(TakenCount(), 0);
  computes_[1].lease_holder->Doubt(fenced_[1]);
  EXPECT_LT(TimeToTakeAll(), wire::FailoverStep(kTimeout));
}

TEST_F(Leases, AnIdleOwnerThatNobodyAsksForIsReplacedToo) {
  Stall(owner());
  EXPECT_LE(TimeToTakeAll(), 1500ms);
}

TEST_F(Leases, ADeposedOwnersClaimDoesNotCoverForItsDeadSuccessor) {
  for (RangeId range = 1; range <= kRangeCount; ++range) computes_[1].Serve(range, 2);
  loop_.RunFor(1s);
  EXPECT_THAT(owner().rivals, AllOf(SizeIs(Ge(kRangeCount)), Each("c1")));
  computes_[1].lease_holder.reset();
  EXPECT_LT(TimeToTakeAll(), 1ms);
}

TEST_F(Leases, EveryOtherLaneThatClaimsARangeHearsWhoServesIt) {
  for (Compute* compute : {&computes_[1], &computes_[2]}) {
    compute->lease_holder->AddLane(loop_, *compute);
    for (const uint32_t lane : {0, 1}) compute->lease_holder->Claim({7, lane, 2}, kMemories);
  }
  computes_[1].Serve(7, 2);
  loop_.RunFor(1s);
  EXPECT_THAT(computes_[1].rivals, SizeIs(1));
  EXPECT_THAT(computes_[2].rivals, SizeIs(2 * kMemories.size()));
}

TEST_F(Leases, ARangeThatALiveNodeGaveUpIsOffered) {
  owner().lease_holder->Claim({.range = 7}, kMemories);
  loop_.RunFor(1s);
  EXPECT_EQ(TakenCount(), 1);
  EXPECT_EQ(fenced_[7].epoch, 2);
}

TEST_F(Leases, AReluctantNodeSucceedsOnlyIfNoOtherCan) {
  computes_[1].lease_holder->SetReluctant(true);
  loop_.RunFor(1ms);
  owner().lease_holder.reset();
  TimeToTakeAll();
  EXPECT_THAT(computes_[1].taken, IsEmpty());
  loop_.RunFor(1s);
  for (const size_t i : {2, 3}) computes_[i].lease_holder.reset();
  loop_.RunFor(1s);
  EXPECT_THAT(computes_[1].taken, SizeIs(kRangeCount));
}

// Most of a node's watchers now hold none of its ranges.
class ManyLeases : public Leases {
 protected:
  ManyLeases() : Leases(37) {}
};

TEST_F(ManyLeases, AnOwnerKeepsItsRangesWhetherBusyOrIdle) {
  Load();
  loop_.RunFor(30s);
  Load();
  EXPECT_EQ(TakenCount(), 0);
}

TEST_F(ManyLeases, WatchersAlertTheReplicasWithinOneTimeout) {
  Load();
  Stall(owner(), memories_);
  EXPECT_THAT(TimeToTakeAll(), AllOf(Ge(kTimeout * 3 / 4), Le(kTimeout * 5 / 4)));
  loop_.RunFor(10s);
  EXPECT_EQ(TakenCount(), kRangeCount);
}

TEST_F(ManyLeases, WatchersAlertTheReplicasOfAnIdleOwnerToo) {
  Stall(owner(), memories_);
  EXPECT_LE(TimeToTakeAll(), 1s);
}

TEST_F(ManyLeases, ASilentZoneFencesNoNodeOfAnother) {
  std::vector<std::string> zone = memories_;
  std::ranges::sort(zone, {}, [](const std::string& node) { return Hash(node, Hash("c0")); });
  for (size_t rank = 0; rank < zone.size(); ++rank) {
    owner().directory.SetZone(zone[rank], std::to_string(3 * rank / zone.size()));
  }
  zone.resize(zone.size() / 3);
  const LeasePeriods::Caller caller(&owner().lease_holder->lease_periods());
  loop_.RunFor(1s);
  const LeasePeriod before = owner().lease_holder->lease_periods().current();
  ASSERT_NE(before, kNoLeasePeriod);
  Stall(owner(), zone);
  loop_.RunFor(2s);
  EXPECT_EQ(owner().lease_holder->lease_periods().current(), before);
}

TEST_F(ManyLeases, TwoSilentReplicasOfOneRangeFenceANodeThatOwnsNothing) {
  const LeasePeriods& lease_periods = computes_[1].lease_holder->lease_periods();
  const LeasePeriods::Caller caller(&lease_periods);
  const LeasePeriod before = lease_periods.current();
  Stall(computes_[1], {"m0", "m1"});
  loop_.RunFor(90ms);
  EXPECT_LE(lease_periods.ExpiryOf(before).value(), loop_.now());
  loop_.RunFor(1s);
  EXPECT_THAT(lease_periods.ExceptionsOf(before + 1).unreached, testing::ElementsAre("m0", "m1"));
  EXPECT_FALSE(lease_periods.MayWrite(loop_.now()));
  loop_.stalled.clear();
  loop_.RunFor(50ms);
  EXPECT_EQ(lease_periods.current(), before + 2);
  EXPECT_TRUE(lease_periods.MayWrite(loop_.now()));
}

TEST_F(ManyLeases, ANodeWithoutClientsAlsoKnowsThatItReachesNoRange) {
  const LeasePeriods& lease_periods = computes_[1].lease_holder->lease_periods();
  Stall(computes_[1], {"m0", "m1"});
  loop_.RunFor(3s);
  EXPECT_FALSE(lease_periods.MayWrite(loop_.now()));
  loop_.stalled.clear();
  loop_.RunFor(1s);
  EXPECT_TRUE(lease_periods.MayWrite(loop_.now()));
}

class SixLeases : public Leases {
 protected:
  SixLeases() : Leases(3) {}
};

TEST_F(SixLeases, NoTwoStalledNodesBreakALeaseOrSeemAPause) {
  const LeasePeriods& lease_periods = owner().lease_holder->lease_periods();
  const uint64_t pause_count = lease_periods.pause_count();
  for (const std::string& one : memories_) {
    for (const std::string& other : memories_) {
      Stall(owner(), {one, other});
      loop_.RunFor(200ms);
      loop_.stalled.clear();
      loop_.RunFor(1s);
    }
  }
  EXPECT_TRUE(lease_periods.Lasts(1));
  EXPECT_EQ(lease_periods.pause_count(), pause_count);
}

// Counts the messages that the memory nodes send.
class CountedLeases : public Leases {
 public:
  explicit CountedLeases(size_t memory_count) : Leases(memory_count - kMemories.size()) {}
  void TestBody() override {}

  size_t SendsInAMinute() {
    for (int second = 0; second < 70; ++second) {
      if (second == 10) send_count_ = 0;
      for (Compute& compute : computes_) compute.directory.isolation().HearEtcd(loop_.now());
      loop_.RunFor(1s);
    }
    EXPECT_EQ(TakenCount(), 0);
    return send_count_;
  }
  bool IsIsolatedWithoutEtcd() {
    const Isolation& isolation = owner().directory.isolation();
    bool was_isolated = false;
    for (int step = 0; step < 200; ++step) {
      loop_.RunFor(50ms);
      was_isolated = was_isolated || isolation.HoldsAt(loop_.now());
    }
    return was_isolated;
  }
};

TEST(LeaseTraffic, DoesNotGrowWithTheMemoryNodesUntilEtcdFallsSilent) {
  const size_t among_forty = CountedLeases(40).SendsInAMinute();
  CountedLeases many(200);
  EXPECT_LT(among_forty, 4 * 60 * 50);
  EXPECT_LT(many.SendsInAMinute(), among_forty * 11 / 10);
  EXPECT_FALSE(many.IsIsolatedWithoutEtcd());
}

TEST_F(ManyLeases, AnIdleNodeRulesOutAPauseAtOnceAndNoticesThatItIsCutOff) {
  LeasePeriods& lease_periods = owner().lease_holder->lease_periods();
  for (int count = 0; count < 20; ++count) {
    loop_.RunFor(37ms);
    const Instant before = loop_.now();
    lease_periods.AfterConfirming(before - 1ns, loop_, [] {});
    loop_.RunFor(1ms);
    EXPECT_GE(lease_periods.confirmed(), before);
  }
  EXPECT_EQ(lease_periods.current(), 1);
  Stall(owner(), memories_);
  loop_.RunFor(400ms);
  EXPECT_FALSE(lease_periods.MayWrite(loop_.now()));
}

TEST_F(ManyLeases, WatchersAloneCannotDeposeAnOwner) {
  Load();
  Stall(owner(), {lacking_.begin(), lacking_.end()});
  loop_.RunFor(10s);
  EXPECT_EQ(TakenCount(), 0);
}

TEST_F(ManyLeases, AnOwnerThatOnlyItsReplicasMissIsReplacedOnADoubt) {
  Load();
  Stall(owner());
  computes_[1].lease_holder->Doubt(fenced_[1]);
  EXPECT_LE(TimeToTakeAll(), kTimeout * 5 / 4);
}

TEST_F(ManyLeases, AnOwnerThatOnlyItsReplicasMissIsReplacedInTheEnd) {
  Stall(owner());
  loop_.RunFor(10s);
  EXPECT_EQ(TakenCount(), kRangeCount);
}

TEST_F(ManyLeases, ANewRouteSpreadsAtOnceOrElseThroughItsReplicas) {
  const auto known_epoch = [&] { return computes_[2].directory.Find("0007")->epoch; };
  computes_[1].Serve(7, 2);
  loop_.RunFor(1ms);
  EXPECT_EQ(known_epoch(), 2);
  Stall(computes_[1], {lacking_.begin(), lacking_.end()});
  Stall(computes_[1], {"m0"});
  computes_[1].Serve(7, 3);
  loop_.RunFor(5 * kTimeout);
  EXPECT_EQ(known_epoch(), 3);
}

TEST_F(ManyLeases, AMoveIsNotRepeatedByAllReplicasAndLeavesNoVacancy) {
  const auto sends_while = [&](auto act) {
    Load();
    send_count_ = 0;
    act();
    loop_.RunFor(500ms);
    return send_count_;
  };
  const size_t usual = sends_while([] {});
  const size_t with_moves = sends_while([&] {
    for (RangeId range = 1; range <= kRangeCount; ++range) {
      computes_[1].Serve(range, 2);
      owner().lease_holder->Claim({.range = range}, {});
    }
  });
  // By the herald, and by the one replica that is a spare watcher.
  EXPECT_LE(with_moves, usual + 2 * kRangeCount * (computes_.size() - 1));
  EXPECT_EQ(TakenCount(), 0);
}

TEST_F(ManyLeases, AReleaseReachesTheAnnouncedReplicasAtOnce) {
  owner().lease_holder->Claim({.range = 7}, {});
  EXPECT_TRUE(loop_.RunUntil([&] { return TakenCount() == 1; }, 10 * kTimeout));
}

TEST_F(ManyLeases, ClaimsReachTheOtherNodesWithTheirNextBeats) {
  computes_[1].Serve(7, 2);
  loop_.RunFor(wire::kRareBeatPeriod + wire::kSlowBeatPeriod);
  // They turn out to have left-over copies, whose offers would count.
  fenced_[7].range.replicas = {lacking_.begin(), lacking_.end()};
  lacking_.clear();
  loop_.RunFor(15s);
  EXPECT_EQ(TakenCount(), 0);
}

TEST_F(ManyLeases, ClaimsToOtherNodesRangesCauseNoSurveys) {
  loop_.RunFor(10s);
  survey_count_ = 0;
  for (RangeId range = 1000; range < 1100; ++range) {
    owner().lease_holder->Claim({.range = range, .epoch = 1}, {});
    loop_.RunFor(10ms);
  }
  EXPECT_LE(survey_count_, 2 * memories_.size());
}

// Returns how long a failure detector that is looked at on time takes to lapse.
Duration TimeToLapse(FailureDetector& failure_detector, Instant& now) {
  const Instant start = now;
  while (!failure_detector.lapsed()) failure_detector.Count(now += failure_detector.look_period());
  return now - start;
}

TEST(FailureDetector, DiscountsTheJudgesOwnStall) {
  Instant now(1h);
  FailureDetector failure_detector(now, kTimeout);
  failure_detector.Hear(now, wire::Pace::kBrisk);
  failure_detector.Count(now += 10s);
  EXPECT_GE(TimeToLapse(failure_detector, now), kTimeout / 2);
}

TEST(FailureDetector, IsNoSlowerAfterAStall) {
  Instant now(1h);
  FailureDetector failure_detector(now, kTimeout);
  failure_detector.Hear(now, wire::Pace::kBrisk);
  EXPECT_EQ(TimeToLapse(failure_detector, now), kTimeout);
  failure_detector.Hear(now += 24ms, wire::Pace::kBrisk);
  EXPECT_EQ(TimeToLapse(failure_detector, now), kTimeout);
}

}  // namespace
}  // namespace weir::lease
