// All copies of a range restart while its owner is silent, and another node is to take it.

#include <gtest/gtest-spi.h>

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

class SilentOwner : public Scenario {
 protected:
  SilentOwner() {
    scene_.Put("x", "old");
    scene_.Pass(1s);
    for (const size_t index : {0, 1, 2}) backups_[index] = scene_.memory(index).CopyDisks();
    scene_.Put("x", "new");
    scene_.StartCompute(1);
    directory().Learn(scene_.first);
    for (Thread* thread : scene_.compute().process()->threads()) {
      thread->StallUntil(scene_.now() + 3s);
    }
  }

  Directory& directory() { return *scene_.compute(1).directory(); }

  // The marks are kept by default, but are too old to unmask a disk, as in a restored etcd.
  void Restart(bool on_old_disks, MemoryNode::Mark mark = {.journal_durable_end = 1}) {
    for (const size_t index : {0, 1, 2}) {
      MemoryNode& node = scene_.memory(index);
      node.Kill();
      if (on_old_disks) node.ReplaceDisks(std::move(backups_[index]));
      node.set_mark(mark);
      node.Start();
    }
  }

  bool IsTakenWithin(Duration time) {
    scene_.compute(1).set_watch([this](uint32_t, const owner::Replicator&) { taken_ = true; });
    scene_.TellSecondCompute({scene_.first.range, scene_.first.epoch});
    scene_.Pass(time);
    return taken_;
  }

  bool taken_ = false;
  Scene scene_{3, /*ack_disk=*/true, /*compute_count=*/2};
  std::array<MemoryNode::Disks, 3> backups_;
};

TEST_F(SilentOwner, ItUnmasksOldDisksWhoseMarksWereLost) {
  directory().NoteLostMarks();
  Restart(/*on_old_disks=*/true);
  EXPECT_FALSE(IsTakenWithin(20s));
  EXPECT_NE(scene_.Get("x"), "old");
}

TEST_F(SilentOwner, ANodeThatMissedTheWipeLearnsOfItFromTheReplicas) {
  Restart(/*on_old_disks=*/true, /*mark=*/{});
  EXPECT_FALSE(IsTakenWithin(20s));
  EXPECT_NE(scene_.Get("x"), "old");
}

TEST_F(SilentOwner, OpenBugANodeThatKnowsNoOwnerAsksNone) {
  scene_.compute(1).Kill();
  scene_.StartCompute(1);
  Restart(/*on_old_disks=*/true, /*mark=*/{});
  const bool opens_without_write = IsTakenWithin(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(opens_without_write), "opens_without_write");
}

TEST_F(SilentOwner, OpenBugANodeThatMissedEtcdsRestorePassesItOver) {
  Restart(/*on_old_disks=*/true);
  const bool opens_without_write = IsTakenWithin(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(opens_without_write), "opens_without_write");
}

TEST_F(SilentOwner, ItIsNotAwaitedIfEtcdKeptItsMarks) {
  Restart(/*on_old_disks=*/false);
  EXPECT_TRUE(IsTakenWithin(1s));
}

TEST_F(SilentOwner, ItIsAwaitedUntilItsProcessIsGone) {
  directory().NoteLostMarks();
  Restart(/*on_old_disks=*/false);
  EXPECT_FALSE(IsTakenWithin(1s));
  scene_.compute().Kill();
  EXPECT_TRUE(IsTakenWithin(1s));
}

TEST_F(SilentOwner, ItIsAwaitedUntilItIsDeclaredLost) {
  directory().NoteLostMarks();
  Restart(/*on_old_disks=*/false);
  EXPECT_FALSE(IsTakenWithin(1s));
  directory().SetLost("compute-0", true);
  EXPECT_TRUE(IsTakenWithin(1s));
}

}  // namespace
}  // namespace weir::sim
