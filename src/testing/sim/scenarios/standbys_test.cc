// What a stalled owner costs a write, and when its standby must keep still.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

// Leases are too slow to take part.
class Standby : public Scenario, public testing::WithParamInterface<size_t> {
 protected:
  Standby() {
    std::vector<RunningNode> roster;
    for (size_t index = 0; index < GetParam(); ++index) {
      if (index > 0) scene_.StartCompute(index);
      const std::string& name = scene_.compute(index).name();
      roster.push_back({.address = name, .lane_count = 1, .run = 1, .name = name});
    }
    for (size_t index = 0; index < GetParam(); ++index) {
      scene_.compute(index).directory()->SetRoster(roster);
      scene_.compute(index).directory()->Learn(scene_.first);
    }
    WriteFor(2s);
  }

  // Returns the longest wait.
  Duration WriteFor(Duration length) {
    Duration longest{};
    for (const Duration end = scene_.now() + length; scene_.now() < end; scene_.Pass(2ms)) {
      const Duration began = scene_.now();
      scene_.Put("x", std::to_string(++write_count_));
      longest = std::max(longest, scene_.now() - began);
    }
    EXPECT_EQ(scene_.Get("x"), std::to_string(write_count_));
    return longest;
  }

  void Stall(Node& node, Duration length) {
    for (Thread* thread : node.process()->threads()) thread->StallUntil(scene_.now() + length);
  }

  void SetRoundTrip(Duration time) {
    for (size_t compute = 0; compute < GetParam(); ++compute) {
      for (const size_t memory : {0, 1, 2}) {
        scene_.network().SetLag(scene_.compute(compute).host(), scene_.memory(memory).host(), time);
      }
    }
    WriteFor(10s);
  }

  Route route() { return *scene_.compute().directory()->Find("x"); }
  ComputeNode& owner() { return scene_.compute(route().owner.node.back() - '0'); }
  Epoch TakeoverCount() { return route().epoch - scene_.first.epoch; }

  Scene scene_{Settings{.compute_count = GetParam(),
                        .compute_lanes = 1,
                        .memory_count = 3,
                        .memory_lanes = 1,
                        .lease_timeout = 10s,
                        .replica = {.memtable_size = 16 * kKiB, .journal_size = kMiB},
                        .arena = {.budget = 16 * kMiB, .log_budget = 8 * kMiB}}};
  int write_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(ComputeCounts, Standby, testing::Values(2, 3, 6));

TEST_P(Standby, HidesEachStallOfAnOwnerAndAReplica) {
  for (size_t round = 1; round <= 6; ++round) {
    Stall(owner(), 200ms);
    Stall(scene_.memory(round % 3), 200ms);
    EXPECT_LT(WriteFor(1s) / 1ms, 30) << "round " << round;
    EXPECT_EQ(TakeoverCount(), round);
  }
}

TEST_P(Standby, HidesAnOwnerThatBeatsButCannotReachMostReplicas) {
  for (size_t round = 1; round <= 6; ++round) {
    for (const size_t index : {round % 3, (round + 1) % 3}) {
      scene_.CutOff(owner(), scene_.memory(index), 200ms);
    }
    EXPECT_LT(WriteFor(1s) / 1ms, 35) << "round " << round;
    EXPECT_EQ(TakeoverCount(), round);
  }
}

// The other nodes own nothing, so at first each has room for one range.
TEST_P(Standby, TakesAllRangesOfAnOwnerThatStaysStuck) {
  const Names keys = {"b", "c", "d", "e", "f", "g", "h", "i"};
  for (const std::string& key : keys) ASSERT_TRUE(scene_.Call(wire::Split{key}));
  WriteFor(6s);
  for (const size_t index : {0, 1}) scene_.CutOffFromCompute(index, 8s);
  const Duration began = scene_.now();
  for (const std::string& key : keys) scene_.Put(key, "written");
  EXPECT_LT((scene_.now() - began) / 1ms, 1500);
}

TEST_P(Standby, KeepsStillIfTheOwnerMissesOnlyOneReplica) {
  scene_.CutOffFromCompute(0, 200ms);
  WriteFor(1s);
  EXPECT_EQ(TakeoverCount(), 0);
}

TEST_P(Standby, KeepsStillIfOnlyItIsCutOffFromTheOwner) {
  for (const Duration length : {30ms, 200ms, 3000ms}) {
    for (size_t index = 1; index < GetParam(); ++index) {
      scene_.CutOff(owner(), scene_.compute(index), length);
    }
    WriteFor(length + 2s);
  }
  EXPECT_EQ(TakeoverCount(), 0);
  Stall(owner(), 200ms);
  EXPECT_LT(WriteFor(1s) / 1ms, 30);
}

TEST_P(Standby, HidesAnOwnerThatReachesNothingButOneReplica) {
  for (size_t index = 1; index < GetParam(); ++index) {
    scene_.CutOff(owner(), scene_.compute(index), 200ms);
  }
  for (const size_t index : {0, 1}) scene_.CutOff(owner(), scene_.memory(index), 200ms);
  EXPECT_LT(WriteFor(1s) / 1ms, 30);
  EXPECT_EQ(TakeoverCount(), 1);
}

TEST_P(Standby, KeepsStillIfMostReplicasStall) {
  for (Duration length = 10ms; length < 100ms; length += 7ms) {
    for (const size_t index : {0, 1}) Stall(scene_.memory(index), length);
    WriteFor(500ms);
  }
  EXPECT_EQ(TakeoverCount(), 0);
}

TEST_P(Standby, TakesOverOnlyAfterALongerStallIfItIsBusy) {
  for (size_t index = 1; index < GetParam(); ++index) {
    for (Thread* thread : scene_.compute(index).process()->threads()) {
      if (auto* loop = dynamic_cast<Loop*>(thread)) loop->set_busy_share(0.7);
    }
  }
  Stall(owner(), 25ms);
  WriteFor(1s);
  EXPECT_EQ(TakeoverCount(), 0);
  Stall(owner(), 200ms);
  EXPECT_LT(WriteFor(1s) / 1ms, 50);
  EXPECT_EQ(TakeoverCount(), 1);
}

TEST_P(Standby, WaitsForAsLongAsATakeOverWouldTake) {
  SetRoundTrip(5500us);
  Stall(owner(), 16ms);
  WriteFor(5s);
  EXPECT_EQ(TakeoverCount(), 0);
  Stall(owner(), 300ms);
  EXPECT_LT(WriteFor(1s) / 1ms, 50);
  EXPECT_EQ(TakeoverCount(), 1);
}

TEST_P(Standby, SitsOutAShortStallWhoseWritesWouldBeLateAnyway) {
  SetRoundTrip(6500us);
  Stall(owner(), 45ms);
  WriteFor(1s);
  EXPECT_EQ(TakeoverCount(), 0);
}

TEST_P(Standby, WaitsFarLongerWhereATakeOverWouldHideNothing) {
  SetRoundTrip(10ms);
  Stall(owner(), 100ms);
  WriteFor(5s);
  for (const size_t index : {0, 1}) scene_.CutOff(owner(), scene_.memory(index), 100ms);
  WriteFor(5s);
  EXPECT_EQ(TakeoverCount(), 0);
  Stall(owner(), 1s);
  EXPECT_LT(WriteFor(2s) / 1ms, 250);
  EXPECT_EQ(TakeoverCount(), 1);
}

TEST_P(Standby, GrowsPatientBeforeLateBeatsRaiseAnAlarm) {
  for (int count = 0; count < 30; ++count) {
    Stall(owner(), 10ms);
    WriteFor(100ms);
  }
  Stall(owner(), 15ms);
  WriteFor(1s);
  EXPECT_EQ(TakeoverCount(), 0);
}

TEST_P(Standby, KeepsStillAfterItsOwnStall) {
  for (size_t index = 1; index < GetParam(); ++index) Stall(scene_.compute(index), 40ms);
  WriteFor(1s);
  EXPECT_EQ(TakeoverCount(), 0);
}

TEST_P(Standby, KeepsStillIfItWakesJustBeforeTheOwner) {
  for (size_t index = 1; index < GetParam(); ++index) Stall(scene_.compute(index), 30ms);
  Stall(owner(), 34ms);
  WriteFor(1s);
  EXPECT_EQ(TakeoverCount(), 0);
}

TEST_P(Standby, KeepsStillIfTheReplicasAreSilentToo) {
  Stall(owner(), 30ms);
  for (const size_t index : {0, 1}) Stall(scene_.memory(index), 34ms);
  WriteFor(1s);
  EXPECT_EQ(TakeoverCount(), 0);
}

TEST_P(Standby, WatchesAgainAfterALongStallOfItsOwn) {
  for (size_t index = 1; index < GetParam(); ++index) Stall(scene_.compute(index), 3s);
  WriteFor(4s);
  EXPECT_EQ(TakeoverCount(), 0);
  Stall(owner(), 200ms);
  EXPECT_LT(WriteFor(1s) / 1ms, 30);
}

class IdleRange : public Standby {
 protected:
  // It has the key "a", and the busy range is the upper part.
  IdleRange() {
    scene_.Put("a", "1");
    EXPECT_TRUE(scene_.Call(wire::Split{"m"}));
    WriteFor(6s);
    before_ = idle_route();
  }

  Route idle_route() { return *scene_.compute(1).directory()->Find("a"); }

  Route before_;
};

INSTANTIATE_TEST_SUITE_P(ComputeCounts, IdleRange, testing::Values(2, 3, 6));

TEST_P(IdleRange, StaysWithAnOwnerThatStalls) {
  Stall(owner(), 200ms);
  EXPECT_LT(WriteFor(1s) / 1ms, 30);
  EXPECT_NE(route().owner, before_.owner);
  const Duration began = scene_.now();
  EXPECT_EQ(scene_.Get("a"), "1");
  EXPECT_LT((scene_.now() - began) / 1ms, 10);
  EXPECT_EQ(idle_route(), before_);
}

TEST_P(IdleRange, IsTakenForItsFirstWrite) {
  for (const Duration delay : {1ms, 12ms, 40ms, 400ms}) {
    Stall(scene_.compute(idle_route().owner.node.back() - '0'), 500ms);
    scene_.Pass(delay);
    const Duration began = scene_.now();
    scene_.Put("a", "2");
    EXPECT_LT((scene_.now() - began) / 1ms, 30) << "after " << delay / 1ms << " ms";
    WriteFor(6s);
  }
  EXPECT_EQ(idle_route().epoch, before_.epoch + 4);
}

TEST_P(IdleRange, IsTakenFromAnOwnerThatHangs) {
  Stall(owner(), 5s);
  WriteFor(2s);
  EXPECT_NE(idle_route().owner, before_.owner);
}

TEST_P(Standby, DoesNotWatchAnIdleOwner) {
  scene_.Pass(15s);
  Stall(owner(), 200ms);
  scene_.Pass(1s);
  EXPECT_EQ(TakeoverCount(), 0);
}

TEST_P(Standby, MovesALoadThatSlowsAnyOwnerOnlyOnce) {
  for (Duration delay{}; delay < 10s; delay += 110ms) {
    scene_.After(delay, [this] {
      for (size_t index = 0; index < GetParam(); ++index) {
        ComputeNode& node = scene_.compute(index);
        if (node.directory()->Find("x")->owner.node == node.name()) Stall(node, 100ms);
      }
    });
  }
  WriteFor(11s);
  EXPECT_EQ(TakeoverCount(), 1);
}

TEST_P(Standby, LeavesARangeWithALargeRetryTableAlone) {
  scene_.Put("y", std::string(60 * kKiB, 'v'));
  const std::vector<Operation> reads(
      50, {.kind = Operation::Kind::kRead, .key = "y", .report = Operation::Report::kValue});
  ASSERT_EQ(scene_.Write(reads), Status::Code::kOk);
  WriteFor(50ms);
  Stall(owner(), 100ms);
  WriteFor(1s);
  EXPECT_EQ(TakeoverCount(), 0);
}

TEST_P(Standby, MovesALoadOfLargeWritesOnlyOnce) {
  for (int round = 0; round < 4; ++round) {
    Stall(owner(), 100ms);
    scene_.Put("y", std::string(100 * kKiB, 'v'));
    WriteFor(1s);
  }
  EXPECT_EQ(TakeoverCount(), 1);
}

TEST_P(Standby, GrowsPatientWhereAllNodesKeepStalling) {
  const auto stall_for = [&](Duration length) {
    for (Duration delay{}; delay < length; delay += 150ms) {
      for (size_t index = 0; index < GetParam(); ++index) {
        scene_.After(delay + static_cast<int>(index) * 25ms,
                     [this, index] { Stall(scene_.compute(index), 22ms); });
      }
    }
    WriteFor(length);
  };
  stall_for(3s);
  const Epoch count = TakeoverCount();
  stall_for(10s);
  EXPECT_LE(TakeoverCount() - count, GetParam() <= 3 ? 2 : 6);
}

}  // namespace
}  // namespace weir::sim
