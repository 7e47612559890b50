// A proxy's client gives a write up after one lease period, and writes the key by another way.

#include "testing/sim/actors/front_end.h"
#include "testing/sim/checks/holding.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

constexpr Duration kLength = lease::LeasePeriods::LengthFor(100ms);
constexpr size_t kMemoryCount = 5;

// The range is at compute-0. The proxy's only witness is compute-1.
class Stage {
 public:
  // The proxy's own lease is short in any case.
  explicit Stage(Duration lease_timeout = 20ms, size_t memory_count = kMemoryCount)
      : scene_(Settings{
            .compute_count = 2,
            .compute_lanes = 1,
            .memory_count = memory_count,
            .memory_lanes = 1,
            .lease_timeout = lease_timeout,
            .owner = {.ack_disk = true},
            .replica = {.ack_disk = true, .memtable_size = 16 * kKiB, .journal_size = kMiB},
            .arena = {.budget = kMiB, .log_budget = 512 * kKiB, .poison = true}}) {
    scene_.StartCompute(1);
    scene_.compute(1).directory()->Learn(scene_.first);
    front_end_.Watch(lane_);
    scene_.Pass(1s);
    Send("requested");
    scene_.Pass(1s);
    EXPECT_EQ(outcome_, Status::Code::kOk);
  }
  ~Stage() { process_.Stop(); }

  // The bits of `memories` say which are on the side of the proxy and its witness.
  void Partition(unsigned memories, Duration length) {
    std::array<std::vector<const Host*>, 2> sides = {
        {{&scene_.compute(0).host()}, {&scene_.compute(1).host(), &host_}}};
    for (size_t index = 0; index < kMemoryCount; ++index) {
      sides[(memories >> index) & 1].push_back(&scene_.memory(index).host());
    }
    for (const Host* one : sides[0]) {
      for (const Host* other : sides[1]) {
        network_.Cut(*one, *other, scene_.now() + length);
        network_.Cut(*other, *one, scene_.now() + length);
      }
    }
  }
  // The proxy and its witness keep their leases.
  void CutOffTheOwnerAlone(Duration length) {
    for (const Host* host : {&host_, &scene_.compute(1).host()}) {
      network_.Cut(*host, scene_.compute(0).host(), scene_.now() + length);
      network_.Cut(scene_.compute(0).host(), *host, scene_.now() + length);
    }
  }
  // The witness then knows that it misses the range.
  void MissTwoCopies(Duration length, std::array<size_t, 2> indexes = {1, 2}) {
    for (const size_t index : indexes) {
      scene_.CutOff(scene_.compute(1), scene_.memory(index), length);
      scene_.CutOff(scene_.memory(index), scene_.compute(1), length);
    }
    scene_.Pass(500ms);
  }
  // It has the keys above the test's.
  void AddARange(const Names& replicas = kFirstSet) {
    const RangeId id = scene_.Call(wire::Split{"u"}).value().range.id;
    scene_.Pass(100ms);
    ASSERT_TRUE(scene_.Call(wire::Reconfigure{id, kFirstSet, replicas}));
    scene_.Pass(2s);
  }
  void ChangeReplicas(const Names& replicas) {
    ASSERT_TRUE(scene_.Call(wire::Reconfigure{1, kFirstSet, replicas}));
    scene_.Pass(300ms);
  }
  // A swap is cut short and then ended, and so is the next step. That leaves four equal votes.
  void LeaveFourMembers() {
    const auto change_until_four = [&](const Names& replicas, bool swapping) {
      const auto holding = [&] { return Holding::Of(*scene_.memory(1).service()->Find(1)); };
      scene_.BeginCall(wire::Reconfigure{1, holding().set, replicas},
                       [](const auto& /*result*/) {});
      for (const Duration end = scene_.now() + 1s;
           holding().set.size() != 4 || holding().swapping != swapping; scene_.Pass(5us)) {
        ASSERT_LT(scene_.now(), end);
      }
      RestartTheOwner();
      ASSERT_EQ(holding().set.size(), 4);
      ASSERT_EQ(holding().swapping, swapping);
    };
    change_until_four({"memory-0", "memory-1", "memory-3"}, /*swapping=*/true);
    change_until_four({"memory-1", "memory-2", "memory-3"}, /*swapping=*/false);
  }
  void RestartTheOwner() {
    scene_.RestartComputeAndClient();
    ASSERT_TRUE(scene_.Take(scene_.first));
    scene_.Pass(1s);
  }
  void Freeze(std::initializer_list<size_t> indexes, Duration length) {
    for (const size_t index : indexes) scene_.Freeze(index, 0ns, length);
  }
  void Pass(Duration time) { scene_.Pass(time); }
  void HearEtcd() {
    const auto& loop = dynamic_cast<const Loop&>(*scene_.compute(1).process()->threads().front());
    scene_.compute(1).directory()->isolation().HearEtcd(loop.now());
  }

  // The network holds what the client sends from now on.
  void HoldTheClientsBytes() { held_in_ = front_end_.origin().lease_periods.current(); }
  // The port then reads it as any input: as new, unless the lease period is no longer the same.
  Status::Code WriteBehindAnother() {
    scene_.Put("trip", "completed");
    const Status::Code code = WriteAlone();
    EXPECT_EQ(scene_.Get("trip"), code == Status::Code::kOk ? "started" : "completed");
    return code;
  }
  Status::Code WriteAlone() {
    Send("started");
    scene_.Pass(20ms);
    for (const Duration end = scene_.now() + 10s; !outcome_ && scene_.now() < end;)
      scene_.Pass(1ms);
    return outcome_.value();
  }
  // The same for a transaction whose home is in the added range.
  Status::Code TransactBehindAnother() {
    also_writes_ = "user";
    return WriteBehindAnother();
  }
  void RaiseLevel() {
    for (const size_t index : {0, 1}) scene_.compute(index).directory()->RaiseLevel(kKnownLevel);
    scene_.Pass(2s);
  }
  void StallLane(Duration length) { lane_.StallUntil(scene_.now() + length); }

  // As if they shared a machine, whose clock stands still too.
  void PauseWithWitness(Duration length) {
    for (Host* host : {&host_, &scene_.compute(1).host()}) host->SetPace(scene_.now(), 100, length);
    for (Process* process : {&process_, scene_.compute(1).process()}) {
      for (Thread* thread : process->threads()) thread->StallUntil(scene_.now() + length);
    }
  }

  // From memory-2 to memory-3. Returns once memory-1 has logged the end of that.
  void MoveACopy() {
    const Names moved = {"memory-0", "memory-1", "memory-3"};
    scene_.BeginCall(wire::Reconfigure{1, kFirstSet, moved}, [](const auto& /*result*/) {});
    for (const Duration end = scene_.now() + 1s;
         Holding::Of(*scene_.memory(1).service()->Find(1)).set != moved; scene_.Pass(5us)) {
      ASSERT_LT(scene_.now(), end);
    }
  }
  void MoveACopyAfter(Duration delay) {
    scene_.After(delay, [this] {
      scene_.BeginCall(wire::Reconfigure{1, kFirstSet, {"memory-0", "memory-1", "memory-3"}},
                       [](const auto& result) { EXPECT_TRUE(result.ok()); });
    });
  }
  void BringBackTheFirstRouteAfter(Duration delay) {
    scene_.Pass(delay);
    scene_.compute(1).directory()->Learn(scene_.first);
  }

  // From memory-0 and memory-1, which free theirs. The witness hears only those in `heard`.
  void MoveTwoCopiesUnseen(unsigned heard, bool restarts_old_nodes = false) {
    const Duration end = scene_.now() + 6s;
    for (size_t index = 0; index < kMemoryCount; ++index) {
      if (((heard >> index) & 1) != 0) continue;
      scene_.CutOff(scene_.compute(1), scene_.memory(index), end - scene_.now());
      scene_.CutOff(scene_.memory(index), scene_.compute(1), end - scene_.now());
    }
    // What the old nodes have sent meanwhile is lost with their connections.
    scene_.After(5s, [this] { network_.Reset(scene_.compute(1).host(), /*odds=*/1); });
    ASSERT_TRUE(scene_.Call(wire::Reconfigure{1, kFirstSet, {"memory-2", "memory-3", "memory-4"}}));
    scene_.Pass(2s);
    for (const size_t index : {0, 1}) {
      ASSERT_TRUE(scene_.Call(wire::Evict{1, scene_.memory(index).name()}));
      scene_.Pass(500ms);
      ASSERT_FALSE(scene_.Holds(index, 1));
      if (!restarts_old_nodes) continue;
      scene_.memory(index).Kill();
      scene_.memory(index).Start();
    }
    Partition(0b11, end - scene_.now() + 1500ms);
    scene_.Pass(end - scene_.now() + 1s);
  }

  // To the second set, which the witness goes on missing. The first set then starts again.
  void MoveWhollyUnseen(bool wipes_old_nodes) {
    for (size_t index = 0; index < 6; ++index) {
      scene_.CutOff(scene_.compute(1), scene_.memory(index), index < 3 ? 6s : 1min);
      scene_.CutOff(scene_.memory(index), scene_.compute(1), index < 3 ? 6s : 1min);
    }
    scene_.MoveToSecondSet(1);
    for (const size_t index : {0, 1, 2}) {
      ASSERT_FALSE(scene_.Holds(index, 1));
      scene_.memory(index).Kill();
      if (wipes_old_nodes) scene_.memory(index).ReplaceDisks(scene_.memory(index).EmptyDisks());
      scene_.memory(index).Start();
    }
    network_.Reset(scene_.compute(1).host(), /*odds=*/1);
    scene_.Pass(4s);
  }

  void AbandonAWrite() {
    Send("started");
    scene_.Pass(kLength);
    scene_.Put("trip", "completed");
    scene_.Pass(3s);
    EXPECT_EQ(scene_.Get("trip"), "completed");
    EXPECT_EQ(outcome_, Status::Code::kBusy);
    Send("again");
    scene_.Pass(1s);
    EXPECT_EQ(scene_.Get("trip"), "again");
  }

  void WriteAfterASlowReading(Duration time) {
    scene_.Pass(11s);
    network_.Cut(scene_.compute(0).host(), host_, scene_.now() + 300ms);
    Send("slow");
    scene_.Pass(time);
    scene_.Put("trip", "other");
    Send("prompt");
    scene_.Pass(1s);
    EXPECT_EQ(outcome_, Status::Code::kOk);
  }

 private:
  void Send(std::string_view value) {
    front_end_.Stamp();
    if (held_in_) front_end_.origin().birth.lease_period = *std::exchange(held_in_, {});
    outcome_.reset();
    lane_.Post([this, value] {
      std::vector<Operation> steps = {{Operation::Kind::kPut, "trip", value}};
      if (also_writes_) steps.push_back({Operation::Kind::kPut, *also_writes_, value});
      router_->Transact(steps,
                        [this](Status status, auto /*outcomes*/) { outcome_ = status.code; });
    });
  }

  Scene scene_;
  Network& network_ = scene_.network();
  Host host_{"proxy", network_.world(), network_.physics()};
  Process process_{network_, host_};
  Loop& lane_ = process_.AddLoop();
  FrontEnd front_end_{network_.world(), process_.AddLoop(), {"compute-1"}, kLength};
  std::unique_ptr<Store> router_ =
      client::MakeRouter(lane_, {"compute-0"}, client::Shedding::kOff, &front_end_.origin());
  std::optional<Status::Code> outcome_;
  std::optional<lease::LeasePeriod> held_in_;
  std::optional<std::string_view> also_writes_;
};

using AbandonedWrites = Scenario;

TEST_F(AbandonedWrites, NoneLandsAfterAnyPartitionThatLeavesTheOwnerItsQuorum) {
  for (unsigned memories = 0; memories < 1U << kMemoryCount; ++memories) {
    if (std::popcount(memories & 0b111) > 1) continue;
    for (const Duration length : {110ms, 800ms}) {
      SCOPED_TRACE(fmt::format("memory nodes {:05b} for {} ms", memories, length / 1ms));
      Stage stage;
      stage.Partition(memories, length);
      stage.AbandonAWrite();
    }
  }
}

TEST_F(AbandonedWrites, NoneLandsThroughANodeThatHasAnOldRoute) {
  Stage stage;
  stage.MoveACopy();
  stage.BringBackTheFirstRouteAfter(1s);
  stage.Partition(0b101, 800ms);
  stage.AbandonAWrite();
}

TEST_F(AbandonedWrites, NoneLandsAfterAPartitionThatBeginsAsAMoveEnds) {
  Stage stage;
  stage.MoveACopy();
  stage.Partition(0b101, 800ms);
  stage.BringBackTheFirstRouteAfter(2ms);
  stage.AbandonAWrite();
}

TEST_F(AbandonedWrites, NoneLandsThroughANodeThatReachesOnlyFreedCopies) {
  for (const unsigned heard : {0b00U, 0b01U, 0b10U, 0b11U}) {
    SCOPED_TRACE(fmt::format("it heard {:02b}", heard));
    Stage stage;
    stage.MoveTwoCopiesUnseen(heard);
    stage.AbandonAWrite();
  }
}

TEST_F(AbandonedWrites, NorIfItsLeaseOutlastsTheMove) {
  for (const unsigned heard : {0b00U, 0b01U, 0b10U, 0b11U}) {
    SCOPED_TRACE(fmt::format("it heard {:02b}", heard));
    Stage stage(30s);
    stage.MoveTwoCopiesUnseen(heard);
    stage.AbandonAWrite();
  }
}

TEST_F(AbandonedWrites, NorIfTheirNodesHaveRestartedToo) {
  Stage stage;
  stage.MoveTwoCopiesUnseen(0, /*restarts_old_nodes=*/true);
  stage.AbandonAWrite();
}

// So it does not matter which replica sets a node believes in, or what it takes for a quorum.
TEST_F(AbandonedWrites, NoneLandsThroughANodeThatMissesOnlyTheOwner) {
  for (const bool moves_a_copy : {false, true}) {
    Stage stage;
    stage.CutOffTheOwnerAlone(1500ms);
    if (moves_a_copy) stage.MoveACopyAfter(500ms);
    stage.AbandonAWrite();
  }
}

TEST_F(AbandonedWrites, NoneLandsWhenAMoveBringsItsRangeBackInReach) {
  Stage stage;
  stage.MissTwoCopies(2500ms);
  stage.CutOffTheOwnerAlone(1500ms);
  stage.MoveACopyAfter(500ms);
  stage.AbandonAWrite();
}

// The second range keeps the port's exceptions the same.
TEST_F(AbandonedWrites, NoneThatTheNetworkHeldLandsOnARangeThatHasMovedBackInReach) {
  for (const bool changes_owner : {false, true}) {
    Stage stage;
    stage.AddARange();
    stage.MissTwoCopies(20s);
    stage.HoldTheClientsBytes();
    stage.ChangeReplicas({"memory-0", "memory-1", "memory-3"});
    if (changes_owner) stage.RestartTheOwner();
    EXPECT_EQ(stage.WriteBehindAnother(), Status::Code::kBusy);
  }
}

// Only the range of the transaction's part needs the two nodes.
TEST_F(AbandonedWrites, NorOnAPartOfATransactionWhoseHomeIsInReach) {
  for (const bool is_across : {false, true}) {
    SCOPED_TRACE(is_across);
    Stage stage;
    stage.RaiseLevel();
    stage.AddARange({"memory-0", "memory-3", "memory-4"});
    stage.MissTwoCopies(700ms);
    stage.HoldTheClientsBytes();
    EXPECT_EQ(is_across ? stage.TransactBehindAnother() : stage.WriteBehindAnother(),
              Status::Code::kBusy);
  }
}

TEST_F(AbandonedWrites, NorOnOneOfFourMembersOfWhichThePortMissesTwo) {
  for (const std::array<size_t, 2> missed : {std::array<size_t, 2>{2, 3}, {0, 3}}) {
    Stage stage;
    stage.LeaveFourMembers();
    stage.MissTwoCopies(700ms, missed);
    stage.HoldTheClientsBytes();
    EXPECT_EQ(stage.WriteBehindAnother(), Status::Code::kBusy);
  }
}

TEST_F(AbandonedWrites, NorOnOneThatHasMovedSinceItsCopiesReturned) {
  Stage stage;
  stage.HoldTheClientsBytes();
  stage.MissTwoCopies(500ms);
  stage.Pass(2s);
  stage.ChangeReplicas({"memory-0", "memory-3", "memory-4"});
  EXPECT_EQ(stage.WriteBehindAnother(), Status::Code::kBusy);
}

TEST_F(AbandonedWrites, NorOnOneThatHasLeftNodesThatHaveForgottenIt) {
  for (const bool wipes_old_nodes : {false, true}) {
    Stage stage(20ms, /*memory_count=*/6);
    stage.MoveWhollyUnseen(wipes_old_nodes);
    stage.HoldTheClientsBytes();
    stage.Pass(kLength);
    EXPECT_EQ(stage.WriteBehindAnother(), Status::Code::kBusy);
  }
}

TEST_F(AbandonedWrites, ARangeThatHasMovedBackInReachSoonTakesNewWrites) {
  Stage stage;
  stage.AddARange();
  stage.MissTwoCopies(20s);
  stage.ChangeReplicas({"memory-0", "memory-1", "memory-3"});
  stage.HearEtcd();
  stage.Pass(200ms);
  EXPECT_EQ(stage.WriteBehindAnother(), Status::Code::kOk);
}

// The port cannot tell this from a partition that has held the write, and has healed for its
// client.
TEST_F(AbandonedWrites, TwoSilentNodesFenceThePortForAllRanges) {
  for (Duration delay = 105ms; delay < 500ms; delay += 70ms) {
    SCOPED_TRACE(fmt::format("after {} ms", delay / 1ms));
    Stage stage;
    stage.AddARange({"memory-2", "memory-3", "memory-4"});
    stage.HoldTheClientsBytes();
    stage.Freeze({3, 4}, 300ms);
    stage.Pass(delay);
    EXPECT_EQ(stage.WriteBehindAnother(), Status::Code::kBusy);
  }
}

TEST_F(AbandonedWrites, AndAgainWhenTheyReturn) {
  Stage stage;
  stage.AddARange({"memory-2", "memory-3", "memory-4"});
  stage.Freeze({3, 4}, 600ms);
  stage.Pass(300ms);
  stage.HoldTheClientsBytes();
  stage.Pass(400ms);
  EXPECT_EQ(stage.WriteBehindAnother(), Status::Code::kBusy);
}

TEST_F(AbandonedWrites, ButTheyRefuseNoNewWriteToAnotherRangeNorAnOldOneThatNobodyOvertook) {
  for (Duration delay = 0ms; delay < 500ms; delay += 35ms) {
    SCOPED_TRACE(fmt::format("after {} ms", delay / 1ms));
    for (const bool is_old : {false, true}) {
      Stage stage;
      stage.AddARange({"memory-2", "memory-3", "memory-4"});
      if (is_old) stage.HoldTheClientsBytes();
      stage.Freeze({3, 4}, 300ms);
      stage.Pass(delay);
      EXPECT_EQ(is_old ? stage.WriteAlone() : stage.WriteBehindAnother(), Status::Code::kOk);
    }
  }
}

TEST_F(AbandonedWrites, NoneLandsAfterAPauseThatTheWitnessShares) {
  for (const Duration length : {100ms, 800ms}) {
    Stage stage;
    stage.PauseWithWitness(length);
    stage.AbandonAWrite();
  }
}

TEST_F(AbandonedWrites, ASlowReadingOfAClockMakesNoLaterWriteSeemOne) {
  for (const Duration time : {400ms, 1000ms}) Stage().WriteAfterASlowReading(time);
}

TEST_F(AbandonedWrites, NoneLandsAfterAStallOfTheLaneAlone) {
  for (const Duration length : {100ms, 800ms}) {
    Stage stage;
    stage.StallLane(length);
    stage.AbandonAWrite();
  }
}

}  // namespace
}  // namespace weir::sim
