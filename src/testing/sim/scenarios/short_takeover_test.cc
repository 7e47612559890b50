// The usual take-over has two round trips. These show that it stays so short, and that it still
// takes each further step that is needed.

#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using Kind = Operation::Kind;

replica::Replica& ReplicaOn(Scene& scene, size_t index) {
  return *scene.memory(index).service()->Find(scene.first.range.id);
}

// It has the range for a moment, and so has connections and a route.
void StartSecondCompute(Scene& scene) {
  scene.StartCompute(1);
  scene.TellSecondCompute({scene.first.range, scene.first.epoch});
  scene.Pass(1s);
  scene.first = scene.Call(wire::Take{scene.first.range, scene.first.epoch + 1}).value();
}

// The second compute node gets node 0's reply to a high epoch. Its fence reaches node 1 after two
// seconds, and node 2 after three. Returns node 0's disks from before its promise.
MemoryNode::Disks BeginSlowTakeOver(Scene& scene) {
  StartSecondCompute(scene);
  scene.Put("x", "old");
  scene.Pass(1s);
  MemoryNode::Disks disks = scene.memory(0).CopyDisks();
  scene.CutOffSecondCompute(1, 2s);
  scene.CutOffSecondCompute(2, 3s);
  scene.HoldAnswersToSecondCompute(2, 3s);
  const Epoch epoch = scene.first.epoch + 100;
  scene.TellSecondCompute({scene.first.range, epoch});
  while (ReplicaOn(scene, 0).promised() < epoch) scene.Pass(100us);
  scene.Pass(5ms);
  return disks;
}

// Nodes 0 and 2 commit a write in an earlier epoch, of which node 1 has at most the start record.
void CommitBehindSlowTakeOver(bool start_arrives) {
  Scene scene(3, /*ack_disk=*/true, /*compute_count=*/2);
  MemoryNode::Disks old_disks = BeginSlowTakeOver(scene);
  std::string start;
  scene.compute().set_watch([&](uint32_t /*lane*/, const owner::Replicator& log) {
    if (log.epoch() == scene.first.epoch || !start.empty()) return;
    start = log.window().At(log.history().terms.back().start);
    scene.CutOffFromCompute(1, 4s);
  });
  scene.RestartOn(0, std::move(old_disks));
  scene.memory(2).Kill();
  scene.memory(2).Start();
  // The old owner would log node 0's new boot id, which voids its reply.
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(scene.first));
  ASSERT_FALSE(start.empty());
  if (start_arrives) {
    ASSERT_TRUE(ReplicaOn(scene, 1).AddFetched(start).ok());
  }
  scene.Put("x", "new");
  ASSERT_LT(ReplicaOn(scene, 1).promised(), 100);
  scene.Pass(5s);
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, ATakeOverRestsOnNoReplyFromBeforeALostDisk) { CommitBehindSlowTakeOver(false); }

TEST_F(Scenario, ATakeOverRestsOnNoReplyFromBeforeAStartRecordThatAnotherHolds) {
  CommitBehindSlowTakeOver(true);
}

TEST_F(Scenario, ATakeOverRestsOnNoReplyFromBeforeARejoin) {
  Scene scene(3, /*ack_disk=*/true, /*compute_count=*/2);
  BeginSlowTakeOver(scene);
  scene.RestartOn(0, scene.memory(0).EmptyDisks());
  scene.Pass(1s);
  ASSERT_TRUE(scene.Votes(0, scene.first.range.id));
  scene.CutOffFromCompute(1, 4s);
  scene.Put("x", "new");
  ASSERT_EQ(ReplicaOn(scene, 1).promised(), scene.first.epoch);
  scene.Pass(5s);
  EXPECT_EQ(scene.Get("x"), "new");
}

// Only a sync sees to it that a split drops no keys.
TEST_F(Scenario, AFencesTailHoldsNoSplit) {
  for (const bool splits : {false, true}) {
    std::optional<rpc::Code> code;
    Scene scene(3);
    scene.Put("x", "old");
    for (const size_t index : {1, 2}) scene.CutOffFromCompute(index, 1s);
    splits ? scene.BeginCall(wire::Split{"m"}, code) : scene.BeginPut("x", "new");
    scene.Pass(splits ? 400ms : 5ms);  // A split first waits for its replicas' answers.
    const wire::Fence::Reply reply =
        ReplicaOn(scene, 0).Fence({.range = scene.first.range.id, .epoch = 100, .take_over = true});
    ASSERT_LT(reply.applied, reply.history.end.position);
    EXPECT_EQ(reply.tail.empty(), splits);
  }
}

// The last write, of "2", has reached only node 0, and node 2 is frozen. The lane then takes the
// range anew, with `step` waiting.
struct UnevenTakeOver {
  explicit UnevenTakeOver(const Operation& step) {
    scene.Put("x", "1");
    scene.Pass(1s);
    scene.Freeze(2, 0s, 60s);
    scene.CutOffFromCompute(1, 20ms);
    scene.BeginPut("x", "2");
    scene.Pass(5ms);
    scene.ResetConnections(1);
    scene.compute().Kill();
    scene.Pass(50ms);
    scene.Freeze(1, 0s, 20ms);
    scene.RestartComputeAndClient();
    scene.compute().directory()->Learn(scene.first);
    scene.compute().set_watch([this](uint32_t /*lane*/, const owner::Replicator& log) {
      if (std::exchange(adopted, true)) return;
      streams_at_once = log.quorum_keeps_up();
      logs_at_once = log.appended() > log.first_commit();
      uneven = log.followers()[0].written() > log.followers()[1].written();
    });
    EXPECT_TRUE(scene.Call(wire::Ping{}));
    wire::EncodeOperation(operations, step);
    scene.BeginCall(wire::Take{scene.first.range, scene.first.epoch}, taken);
    scene.BeginCall(
        wire::Write{.client = 7, .number = UINT64_MAX / 4, .operations = operations.view()},
        written);
    scene.Pass(100ms);
  }

  Buffer operations;
  std::optional<rpc::Code> taken;
  std::optional<rpc::Code> written;
  bool adopted = false;
  bool uneven = false;
  bool streams_at_once = false;
  bool logs_at_once = false;
  Scene scene{3};
};

TEST_F(Scenario, BesideAFrozenReplicaTheFenceIsFollowedByTheTailTheStartAndTheWaitingWrites) {
  const UnevenTakeOver take_over({Kind::kPut, "y", "waited"});
  EXPECT_TRUE(take_over.uneven);
  EXPECT_TRUE(take_over.streams_at_once);
  EXPECT_TRUE(take_over.logs_at_once);
  EXPECT_EQ(take_over.written, rpc::Code::kOk);
}

TEST_F(Scenario, AWriteBehindTheStartRecordReadsTheWholeAdoptedLog) {
  UnevenTakeOver take_over({.kind = Kind::kIncrement, .key = "x", .amount = 10});
  EXPECT_EQ(take_over.written, rpc::Code::kOk);
  EXPECT_EQ(take_over.scene.Get("x"), "12");
}

}  // namespace
}  // namespace weir::sim
