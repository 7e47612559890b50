// Two disks of a range go back to just before a write, and its owner is gone.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using Backups = std::array<MemoryNode::Disks, 2>;

Backups CopyTwoDisks(Scene& scene) {
  return {scene.memory(0).CopyDisks(), scene.memory(1).CopyDisks()};
}

void RestartAllOn(Scene& scene, Backups backups) {
  scene.RestartComputeAndClient();
  for (const size_t index : {0, 1, 2}) {
    MemoryNode& node = scene.memory(index);
    const MemoryNode::Mark mark = node.mark();
    node.Kill();
    node.set_mark(mark);  // None of the regular marks has come between.
    if (index < backups.size()) node.ReplaceDisks(std::move(backups[index]));
    node.set_etcd_away(false);
    node.Start();
  }
}

bool OpensOn(Scene& scene, Backups backups) {
  RestartAllOn(scene, std::move(backups));
  return scene.Take(scene.first);
}

// `hinder` tries to keep the write from node 2.
bool OpensAfterTwoDisksGoBack(Scene& scene, const std::function<void()>& hinder) {
  scene.Put("x", "old");
  scene.Pass(1s);
  hinder();
  Backups backups = CopyTwoDisks(scene);
  scene.Put("x", "new");
  return OpensOn(scene, std::move(backups));
}

void SetEtcdAway(Scene& scene, bool away) {
  for (const size_t index : {0, 1, 2}) scene.memory(index).set_etcd_away(away);
}

TEST_F(Scenario, TwoOldDisksAreNoticedIfTheThirdCopyWasAway) {
  Scene scene(3);
  EXPECT_FALSE(OpensAfterTwoDisksGoBack(scene, [&] { scene.memory(2).Kill(); }));
}

TEST_F(Scenario, TwoOldDisksAreNoticedIfTheThirdCopyWasBehind) {
  Scene scene(3);
  EXPECT_FALSE(OpensAfterTwoDisksGoBack(scene, [&] { scene.Freeze(2, 0s, 1s); }));
}

TEST_F(Scenario, TwoOldDisksAreNoticedIfOneFailedWhileItsMarkWasUnderWay) {
  Scene scene(3);
  MemoryNode& node = scene.memory(1);
  bool failed_first = false;
  const auto fail_disk = [&](RangeId range, bool /*covers_run*/) -> Task {
    scene.After(100us, [&, range] {
      replica::Replica& replica = *node.service()->Find(range);
      const std::lock_guard lock(replica);
      replica.Fail(absl::InternalError("the disk has failed"));
    });
    return [&, range] {
      failed_first = !node.service()->Find(range)->failure().empty();
      node.set_mark_watch([](RangeId, bool) -> Task { return [] {}; });
    };
  };
  EXPECT_FALSE(OpensAfterTwoDisksGoBack(scene, [&] {
    scene.memory(2).Kill();
    node.set_mark_watch(fail_disk);
  }));
  EXPECT_TRUE(failed_first);
}

TEST_F(Scenario, TwoOldDisksAreNoticedIfTheyDoNotKnowTheThirdCopy) {
  Scene scene(4);
  scene.memory(2).Kill();
  scene.Put("x", "old");
  ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, {"memory-0", "memory-1", "memory-3"}}));
  while (!scene.Votes(3, 1)) scene.Pass(10us);
  Backups backups = CopyTwoDisks(scene);
  scene.Pass(1s);
  scene.Put("x", "new");
  scene.memory(3).Kill();
  EXPECT_FALSE(OpensOn(scene, std::move(backups)));
}

TEST_F(Scenario, ANewMemberIsNoThirdCopyOfTheRecordThatAddsIt) {
  Scene scene(4);
  scene.memory(2).Kill();
  scene.Put("x", "old");
  ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, {"memory-0", "memory-1", "memory-3"}}));
  while (!scene.Votes(3, 1)) scene.Pass(10us);
  SetEtcdAway(scene, true);
  scene.Pass(1s);
  scene.BeginPut("x", "new");
  scene.Pass(1s);
  EXPECT_EQ(scene.Get("x"), "old");
}

TEST_F(Scenario, TwoOldDisksAreNoticedIfTheMemberThatLeftIsLost) {
  Scene scene(4);
  scene.Put("x", "old");
  scene.Pass(1s);
  ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, {"memory-0", "memory-1", "memory-3"}}));
  while (!scene.Votes(3, 1)) scene.Pass(10us);
  Backups backups = CopyTwoDisks(scene);
  scene.Pass(1s);
  scene.Put("x", "new");
  scene.memory(3).Kill();
  RestartAllOn(scene, std::move(backups));
  scene.memory(2).Kill();
  scene.compute().directory()->SetLost("memory-2", true);
  EXPECT_FALSE(scene.Take(scene.first));
}

TEST_F(Scenario, AMemberLeavesOnlyOnceEtcdIsBackAndWritesGoOn) {
  Scene scene(4);
  SetEtcdAway(scene, true);
  ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, {"memory-0", "memory-1", "memory-3"}}));
  scene.Pass(1s);
  scene.Put("x", "new");
  EXPECT_FALSE(scene.Call(wire::Evict{1, "memory-2"}));
  SetEtcdAway(scene, false);
  scene.Pass(1s);
  EXPECT_TRUE(scene.Call(wire::Evict{1, "memory-2"}));
}

TEST_F(Scenario, TwoOldDisksLoseNothingIfEtcdWasAway) {
  Scene scene(3);
  ASSERT_TRUE(OpensAfterTwoDisksGoBack(scene, [&] {
    SetEtcdAway(scene, true);
    scene.Freeze(2, 0s, 100ms);
  }));
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, TwoCopiesCommitOnlyWithTheMarksOfBoth) {
  Scene scene(3);
  scene.Put("x", "old");
  scene.memory(1).set_etcd_away(true);
  scene.memory(2).Kill();
  scene.BeginPut("x", "new");
  scene.Pass(1s);
  EXPECT_EQ(scene.Get("x"), "old");
  scene.memory(1).set_etcd_away(false);
  scene.Pass(100ms);
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, TwoCopiesAndTheirMarksOutlastAPowerCut) {
  Scene scene(3);
  scene.memory(2).Kill();
  scene.Put("x", "new");
  scene.RestartComputeAndClient();
  for (const size_t index : {0, 1, 2}) {
    scene.memory(index).CutPower();
    scene.memory(index).Start();
  }
  ASSERT_TRUE(scene.Take(scene.first));
  EXPECT_EQ(scene.Get("x"), "new");
}

// Releases before 0.2 added a member without a swap, and a take-over may find their record.
TEST_F(Scenario, AnAdoptedNewMemberIsNoThirdCopyEither) {
  Scene scene(4);
  scene.memory(2).Kill();
  scene.Put("x", "old");
  ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, {"memory-0", "memory-1", "memory-3"}}));
  while (!scene.Votes(3, 1)) scene.Pass(10us);
  scene.RestartComputeAndClient();
  Backups backups = CopyTwoDisks(scene);
  replica::Replica& replica = *scene.memory(0).service()->Find(1);
  Buffer bytes;
  bytes.Extend(log::Record::kHeaderSize);
  Encode(bytes, log::Replicas{{"memory-0", "memory-1", "memory-2", "memory-3"}});
  const log::Point end = replica.contents()->tail().end();
  ASSERT_TRUE(
      replica.AddFetched(log::Record::Close(bytes, 1, end, log::Kind::kReplicas, {}).bytes()).ok());
  ASSERT_TRUE(scene.Take(scene.first));
  scene.Put("x", "new");
  scene.memory(3).Kill();
  EXPECT_FALSE(OpensOn(scene, std::move(backups)));
}

// The newcomer alone may hold the record that ends the swap. Its log would not name node 2, so a
// take-over would not ask that node if the other two went back.
TEST_F(Scenario, AnAdoptedSwapNeedsMarksWhileTheNewcomerIsAway) {
  Scene scene(4);
  SetEtcdAway(scene, true);
  ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, {"memory-0", "memory-1", "memory-3"}}));
  scene.Pass(1s);
  scene.RestartComputeAndClient();
  scene.memory(3).Kill();
  EXPECT_FALSE(scene.Take(scene.first));
  SetEtcdAway(scene, false);
  EXPECT_TRUE(scene.Take(scene.first));
}

TEST_F(Scenario, ASwapIsAdoptedWithoutEtcdIfAllFourAnswer) {
  Scene scene(4);
  SetEtcdAway(scene, true);
  ASSERT_TRUE(scene.Call(wire::Reconfigure{1, kFirstSet, {"memory-0", "memory-1", "memory-3"}}));
  scene.Pass(1s);
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(scene.first));
  scene.Put("x", "new");
  EXPECT_EQ(scene.Get("x"), "new");
}

// Nodes 0 and 1 hold the write. A new owner starts without it, as node 0 goes back and node 1 is
// declared lost. Node 2 then loses its disk and its promise, and the first owner fills it.
TEST_F(Scenario, ADeposedOwnerTakesNoNodeThatForgotItsPromiseForAThirdCopy) {
  Settings settings = Scene::SettingsFor(3, /*ack_disk=*/true, /*compute_count=*/2);
  settings.lease_timeout = 1min;
  Scene scene(settings);
  scene.Put("x", "old");
  scene.Pass(1s);
  MemoryNode::Disks backup = scene.memory(0).CopyDisks();
  SetEtcdAway(scene, true);
  scene.memory(2).Kill();
  std::optional<Status> outcome;
  scene.UseClient(0, [&](Store& store) {
    store.Put("x", "new", [&](const Status& status) { outcome = status; });
  });
  scene.Pass(10ms);

  scene.CutOff(scene.memory(0), scene.compute(), 1min);
  scene.CutOffFromCompute(0, 1min);
  scene.CutOffFromCompute(2, 500ms);
  scene.RestartOn(0, std::move(backup));
  scene.memory(2).Start();
  for (const size_t index : {0, 2}) scene.memory(index).set_etcd_away(false);
  scene.StartCompute(1);
  scene.CutOffSecondCompute(1, 1min);
  scene.CutOff(scene.compute(), scene.compute(1), 1min);
  scene.CutOff(scene.compute(1), scene.compute(), 1min);
  scene.compute(1).directory()->SetLost("memory-1", true);
  bool has_successor = false;
  scene.compute(1).set_watch([&](uint32_t, const auto& log) { has_successor |= log.serving(); });
  scene.TellSecondCompute({scene.first.range, scene.first.epoch});
  scene.Pass(400ms);
  ASSERT_TRUE(has_successor);

  scene.CutOffSecondCompute(2, 1min);
  scene.RestartOn(2, scene.memory(2).EmptyDisks());
  scene.Pass(1s);
  ASSERT_TRUE(scene.Holds(2, 1));
  EXPECT_FALSE(outcome && outcome->ok());
}

TEST_F(Scenario, NoSetShrinksToTwo) {
  Scene scene(3);
  EXPECT_FALSE(scene.Call(wire::Reconfigure{1, kFirstSet, {"memory-0", "memory-1"}}));
}

}  // namespace
}  // namespace weir::sim
