// All copies of a range restart while its owner is silent, and another node is to take it.

#include "protocol/wire/mark_calls.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

class SilentOwner : public Scenario {
 protected:
  using Mark = MemoryNode::Mark;

  // Two rounds of marks lie between the oldest backups and the last write.
  SilentOwner() {
    scene_.StartCompute(1);
    directory().Learn(scene_.first);
    for (Moment* moment : {&oldest_, &old_}) {
      scene_.Put("x", "old");
      LeaveMarks();
      for (const size_t index : {0, 1, 2}) {
        moment->disks[index] = scene_.memory(index).CopyDisks();
        moment->marks[index] = scene_.memory(index).mark();
      }
    }
    scene_.Put("x", "new");
    LeaveMarks();
    for (Thread* thread : scene_.compute().process()->threads()) {
      thread->StallUntil(scene_.now() + 30s);
    }
  }

  Directory& directory() { return *scene_.compute(1).directory(); }

  void LeaveMarks() {
    scene_.Pass(1s);
    for (const size_t index : {0, 1, 2}) {
      MemoryNode& node = scene_.memory(index);
      node.LeaveRegularMark();
      directory().seen_marks().NoteMark(node.name(), node.beginning(),
                                        node.mark().journal_durable_end);
    }
  }

  // The new process has seen no mark, and knows no owner.
  void RestartSecondCompute() {
    scene_.compute(1).Kill();
    scene_.StartCompute(1);
  }

  void Restart(size_t index, bool on_old_disks, Mark mark) {
    MemoryNode& node = scene_.memory(index);
    node.Kill();
    if (on_old_disks) node.ReplaceDisks(std::move(old_.disks[index]));
    node.set_mark(mark);
    node.Start();
  }

  void RestartAll(bool on_old_disks, const std::array<Mark, 3>& marks) {
    for (const size_t index : {0, 1, 2}) Restart(index, on_old_disks, marks[index]);
  }

  void TrustDisks() {
    for (const size_t index : {0, 1, 2}) {
      const wire::Inventory inventory;
      const auto reply = scene_.CallMemory(index, inventory);
      ASSERT_TRUE(scene_.CallMemory(index, wire::TrustDisks{reply.value().continuity.boot_id()}));
    }
  }

  bool IsTakenWithin(Duration time) {
    scene_.compute(1).set_watch([this](uint32_t, const owner::Replicator&) { taken_ = true; });
    scene_.TellSecondCompute({scene_.first.range, scene_.first.epoch});
    scene_.Pass(time);
    return taken_;
  }

  struct Moment {
    std::array<MemoryNode::Disks, 3> disks;
    std::array<Mark, 3> marks;
  };
  static constexpr Mark kMissing{.is_missing = true};
  static constexpr std::array<Mark, 3> kWiped = {kMissing, kMissing, kMissing};

  bool taken_ = false;
  Scene scene_{3, /*ack_disk=*/true, /*compute_count=*/2};
  Moment oldest_;
  Moment old_;
};

TEST_F(SilentOwner, OldDisksStayClosedBesideAWipedEtcdAlthoughNobodyKnowsTheOwner) {
  RestartSecondCompute();
  RestartAll(/*on_old_disks=*/true, kWiped);
  EXPECT_FALSE(IsTakenWithin(20s));
}

TEST_F(SilentOwner, OldDisksStayClosedBesideAnEtcdThatWasRestoredUnseen) {
  RestartSecondCompute();
  RestartAll(/*on_old_disks=*/true, oldest_.marks);
  EXPECT_FALSE(IsTakenWithin(20s));
}

TEST_F(SilentOwner, OldDisksStayClosedAfterTheyHaveLeftNewMarks) {
  RestartSecondCompute();
  RestartAll(/*on_old_disks=*/true, kWiped);
  LeaveMarks();
  for (const size_t index : {0, 1, 2}) Restart(index, false, scene_.memory(index).mark());
  EXPECT_FALSE(IsTakenWithin(20s));
}

TEST_F(SilentOwner, TheMarksThatANodeHasSeenUnmaskDisksThatWentBackWithEtcd) {
  RestartAll(/*on_old_disks=*/true, old_.marks);
  LeaveMarks();
  for (const size_t index : {0, 1, 2}) Restart(index, false, scene_.memory(index).mark());
  LeaveMarks();
  EXPECT_FALSE(IsTakenWithin(10s));
  TrustDisks();
  RestartSecondCompute();
  EXPECT_FALSE(IsTakenWithin(10s));
}

TEST_F(SilentOwner, AnOperatorsWordOpensNoDisksThatSeenMarksUnmask) {
  RestartAll(/*on_old_disks=*/true, kWiped);
  TrustDisks();
  EXPECT_FALSE(IsTakenWithin(20s));
}

TEST_F(SilentOwner, AnOperatorsWordOpensNoDisksThatTheLastOwnerUnmasks) {
  RestartSecondCompute();
  directory().Learn(scene_.first);
  RestartAll(/*on_old_disks=*/true, kWiped);
  scene_.Pass(31s);
  TrustDisks();
  EXPECT_FALSE(IsTakenWithin(20s));
  EXPECT_NE(scene_.Get("x"), "old");
}

TEST_F(SilentOwner, ItIsNotAwaitedIfEtcdKeptItsMarks) {
  for (const size_t index : {0, 1, 2}) Restart(index, false, scene_.memory(index).mark());
  EXPECT_TRUE(IsTakenWithin(1s));
}

TEST_F(SilentOwner, TheLatestDisksOpenOnAnOperatorsWordAndLoseNothing) {
  RestartAll(/*on_old_disks=*/false, kWiped);
  EXPECT_FALSE(IsTakenWithin(2s));
  EXPECT_FALSE(scene_.CallMemory(0, wire::TrustDisks{/*boot_id=*/1}));
  TrustDisks();
  EXPECT_TRUE(IsTakenWithin(2s));
  scene_.Pass(30s);
  EXPECT_EQ(scene_.Get("x"), "new");
}

// So two nodes that have each lacked evidence once need no operator after a power cut.
TEST_F(SilentOwner, OneUnvouchedCopyHealsForGood) {
  scene_.Pass(31s);
  for (const size_t index : {0, 1}) {
    Restart(index, /*on_old_disks=*/false, kMissing);
    ASSERT_EQ(scene_.memory(index).service()->Find(1)->standing(), wire::Standing::kUnvouched);
    while (!scene_.Votes(index, 1)) scene_.Pass(100us);
  }
  scene_.compute().Kill();
  for (const size_t index : {0, 1, 2}) {
    scene_.memory(index).CutPower();
    scene_.memory(index).Start();
  }
  EXPECT_TRUE(IsTakenWithin(2s));
}

}  // namespace
}  // namespace weir::sim
