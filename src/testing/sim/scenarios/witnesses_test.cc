// Witnesses take the place of a late third copy. Unless a test says so, etcd takes no marks.

#include "common/base/lists.h"
#include "protocol/wire/witness_calls.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using Backups = std::array<MemoryNode::Disks, 2>;

class Witnessed : public Scenario {
 protected:
  explicit Witnessed(size_t memory_count = 6)
      : count_(memory_count), scene_(memory_count, /*ack_disk=*/true, /*compute_count=*/2) {
    Directory().RaiseLevel(kKnownLevel);
    scene_.Pass(3s);
    scene_.Put("x", "old");
    scene_.Pass(1s);
    SetEtcdAway(true);
  }

  weir::Directory& Directory() { return *scene_.compute().directory(); }
  static size_t IndexOf(const std::string& node) { return node.back() - '0'; }
  MemoryNode& Memory(const std::string& node) { return scene_.memory(IndexOf(node)); }

  void SetEtcdAway(bool away) {
    for (size_t index = 0; index < count_; ++index) scene_.memory(index).set_etcd_away(away);
  }

  // At the end of that member's log.
  log::Witnesses Named(size_t member = 0, RangeId range = 1) {
    replica::Replica& replica = *scene_.memory(member).service()->Find(range);
    const std::lock_guard lock(replica);
    replica.Absorb();
    return log::Witnesses::Of(replica.contents()->StateAtEnd()->witnesses);
  }

  log::Rank NoteOn(const std::string& node, RangeId range = 1) {
    return Memory(node).service()->NoteOf(range).rank();
  }

  Duration TimePut(std::string_view value) {
    const Duration began = scene_.now();
    scene_.Put("x", value);
    return scene_.now() - began;
  }

  bool CommitsSoon(const std::string& value) {
    scene_.BeginPut("x", value);
    scene_.Pass(500ms);
    return scene_.Get("x") == value;
  }

  Backups CopyTwoDisks() { return {scene_.memory(0).CopyDisks(), scene_.memory(1).CopyDisks()}; }

  // None of the regular marks comes between.
  void CutPower(size_t index, MemoryNode::Disks old_disks = {}) {
    MemoryNode& node = scene_.memory(index);
    const MemoryNode::Mark mark = node.mark();
    if (node.process() != nullptr) node.CutPower();
    node.set_mark(mark);
    if (!old_disks.empty()) node.ReplaceDisks(std::move(old_disks));
    node.Start();
  }

  void CutAllPower(Backups backups = {}) {
    scene_.RestartComputeAndClient();
    for (size_t index = 0; index < count_; ++index) {
      CutPower(index, index < backups.size() ? std::move(backups[index]) : MemoryNode::Disks());
    }
  }

  // Only nodes 0 and 1 hold the write. Returns their disks from before.
  Backups WriteOnTwo() {
    scene_.memory(2).Kill();
    Backups backups = CopyTwoDisks();
    scene_.Put("x", "new");
    return backups;
  }

  const size_t count_;
  Scene scene_;
};

class OneWitness : public Witnessed {
 protected:
  OneWitness() : Witnessed(4) {}
};

TEST_F(Witnessed, TwoOutsidersAreNamedAndGetNoNoteWhileAllIsWell) {
  const log::Witnesses named = Named();
  ASSERT_EQ(named.serving.size(), 2);
  EXPECT_TRUE(named.retired.empty());
  for (const std::string& node : named.serving) {
    EXPECT_FALSE(Has(kFirstSet, node));
    const log::Rank before = NoteOn(node);
    scene_.Put("x", "new");
    EXPECT_EQ(NoteOn(node), before);
  }
}

TEST_F(Witnessed, AFrozenMemberIsWaitedForOnceAndEtcdIsNotAsked) {
  SetEtcdAway(false);
  const uint64_t mark = scene_.memory(0).mark().journal_durable_end;
  scene_.Freeze(2, 0s, 1min);
  EXPECT_GE(TimePut("1"), 3ms);
  for (int count = 0; count < 20; ++count) EXPECT_LE(TimePut("2"), 3ms);
  EXPECT_EQ(scene_.memory(0).mark().journal_durable_end, mark);
}

TEST_F(Witnessed, EitherWitnessWillDo) {
  scene_.memory(2).Kill();
  for (const std::string& node : Named().serving) {
    scene_.Freeze(IndexOf(node), 0s, 100ms);
    EXPECT_LE(TimePut(node), 10ms);
    scene_.Pass(200ms);
  }
}

TEST_F(OneWitness, ALateWitnessHoldsTheWriteUp) {
  scene_.memory(2).Kill();
  scene_.Freeze(3, 0s, 800ms);
  EXPECT_FALSE(CommitsSoon("new"));
  scene_.Pass(500ms);
  EXPECT_EQ(scene_.Get("x"), "new");
}

TEST_F(OneWitness, MarksStandInForASilentOneWithoutAWaitAtEachWrite) {
  SetEtcdAway(false);
  scene_.memory(2).Kill();
  scene_.Freeze(3, 0s, 1min);
  EXPECT_LE(TimePut("1"), 70ms);
  EXPECT_LE(TimePut("2"), 10ms);
}

TEST_F(Witnessed, APowerCutLosesNoNotedWrite) {
  WriteOnTwo();
  CutAllPower();
  ASSERT_TRUE(scene_.Take(scene_.first));
  EXPECT_EQ(scene_.Get("x"), "new");
}

TEST_F(Witnessed, TwoOldDisksAreNoticedByANote) {
  CutAllPower(WriteOnTwo());
  EXPECT_FALSE(scene_.Take(scene_.first));
}

TEST_F(Witnessed, TheyAreIfOnlyTheFirstWitnessHasTheNote) {
  Memory(Named().serving[1]).Kill();
  CutAllPower(WriteOnTwo());
  EXPECT_FALSE(scene_.Take(scene_.first));
}

TEST_F(Witnessed, TheyAreIfOnlyTheSecondWitnessHasTheNote) {
  Memory(Named().serving[0]).Kill();
  CutAllPower(WriteOnTwo());
  EXPECT_FALSE(scene_.Take(scene_.first));
}

TEST_F(OneWitness, ANoteOutlastsTheTrimmingOfTheJournal) {
  WriteOnTwo();
  const log::Rank note = NoteOn("memory-3");
  const uint64_t noted_by = scene_.memory(3).service()->journal_durable_end();
  const wire::TakeNotes others{std::vector<log::Note>(4000, {/*range=*/2, 1, 1})};
  while (scene_.memory(3).service()->journal_durable_end() < noted_by + 4 * kMiB) {
    ASSERT_TRUE(scene_.CallMemory(3, others));
    scene_.Pass(100ms);
  }
  CutPower(3);
  EXPECT_LT(scene_.CallMemory(3, wire::Inventory{}).value().disk_bytes_used, 2 * kMiB);
  EXPECT_EQ(NoteOn("memory-3"), note);
}

TEST_F(Witnessed, AfterAPowerCutASilentWitnessIsAwaitedUntilItIsDeclaredLost) {
  const log::Witnesses named = Named();
  CutAllPower();
  for (const char* node : {"memory-3", "memory-4", "memory-5"}) {
    if (node != named.serving[0]) Memory(node).Kill();
  }
  EXPECT_FALSE(scene_.Take(scene_.first));
  Directory().SetLost(named.serving[1], true);
  EXPECT_TRUE(scene_.Take(scene_.first));
}

TEST_F(Witnessed, AJoinedRangeIsBuriedAlthoughItsWitnessStaysAway) {
  SetEtcdAway(false);
  const Route upper = scene_.Call(wire::Split{"m"}).value();
  scene_.Pass(3s);
  const std::string witness = Named(0, upper.range.id).serving.at(0);
  ASSERT_TRUE(scene_.Call(wire::Join{upper.range.id}));
  scene_.memory(2).Kill();  // So nothing is buried yet.
  scene_.Pass(1s);
  Memory(witness).Kill();
  scene_.Pass(5s);  // The lower range replaces it, if it has it too.
  ASSERT_TRUE(scene_.Holds(0, upper.range.id));
  scene_.RestartComputeAndClient();
  for (const size_t index : {0, 1, 2}) CutPower(index);
  ASSERT_TRUE(scene_.Take(scene_.first));
  EXPECT_FALSE(scene_.Take(upper));
  scene_.Pass(10s);
  for (const size_t index : {0, 1, 2}) EXPECT_FALSE(scene_.Holds(index, upper.range.id));
  EXPECT_EQ(scene_.Get("x"), "old");
}

TEST_F(Witnessed, WitnessesWithEmptyOrOldDisksBarNothing) {
  const Names serving = Named().serving;
  MemoryNode::Disks old_disks = Memory(serving[0]).CopyDisks();
  WriteOnTwo();
  CutPower(IndexOf(serving[0]), std::move(old_disks));
  CutPower(IndexOf(serving[1]), Memory(serving[1]).EmptyDisks());
  scene_.Put("x", "newer");
  CutAllPower();
  ASSERT_TRUE(scene_.Take(scene_.first));
  EXPECT_EQ(scene_.Get("x"), "newer");
}

TEST_F(Witnessed, VotersAwaitNoWitness) {
  for (const size_t index : {3, 4, 5}) scene_.memory(index).Kill();
  scene_.RestartComputeAndClient();
  for (const size_t index : {0, 1, 2}) {
    scene_.StopCleanly(index);
    scene_.memory(index).Start();
  }
  EXPECT_TRUE(scene_.Call(wire::Take{scene_.first.range, scene_.first.epoch}));
}

// A restored etcd has the tokens of the stop from which the two disks were copied.
TEST_F(Witnessed, ButANoteUnmasksVotersOnOldDisks) {
  Backups backups;
  std::array<MemoryNode::Mark, 2> marks;
  for (const size_t index : {0, 1}) scene_.StopCleanly(index);
  for (const size_t index : {0, 1}) {
    backups[index] = scene_.memory(index).CopyDisks();
    marks[index] = scene_.memory(index).mark();
    scene_.memory(index).Start();
  }
  scene_.Pass(1s);
  WriteOnTwo();
  scene_.RestartComputeAndClient();
  for (const size_t index : {0, 1}) {
    scene_.memory(index).Kill();
    scene_.memory(index).ReplaceDisks(std::move(backups[index]));
    scene_.memory(index).set_mark(marks[index]);
    scene_.memory(index).Start();
    ASSERT_TRUE(scene_.Votes(index, 1));
  }
  SetEtcdAway(false);
  EXPECT_FALSE(scene_.Take(scene_.first));
}

TEST_F(Witnessed, ADeadOneIsReplacedWhileAMemberAndEtcdAreAway) {
  const Names before = Named().serving;
  scene_.memory(2).Kill();
  Memory(before[0]).Kill();
  for (int count = 0; count < 500; ++count) {
    EXPECT_LE(TimePut("1"), 10ms);
    scene_.Pass(10ms);
  }
  EXPECT_EQ(Named().serving.size(), 2);
  EXPECT_TRUE(Named().retired.empty());
  Memory(before[1]).Kill();
  EXPECT_LE(TimePut("2"), 10ms);
}

TEST_F(Witnessed, ADrainingOneIsReplacedAndComesBack) {
  const Names before = Named().serving;
  Directory().SetDraining({before[0]});
  scene_.Pass(3s);
  EXPECT_EQ(Named().serving.size(), 2);
  EXPECT_FALSE(Has(Named().serving, before[0]));
  EXPECT_TRUE(Named().retired.empty());
  Directory().SetDraining({});
  scene_.Pass(3s);
  EXPECT_TRUE(std::ranges::is_permutation(Named().serving, before));
}

TEST_F(OneWitness, ARetiredOneCountsNoMore) {
  scene_.Freeze(2, 0s, 1min);
  Directory().SetDraining({"memory-3"});
  scene_.Pass(2s);
  ASSERT_EQ(Named().retired, Names{"memory-3"});
  EXPECT_FALSE(CommitsSoon("new"));
}

TEST_F(OneWitness, TheLastOneStaysWhileAMemberIsAwayAndCountsOnceItIsBack) {
  scene_.memory(2).Kill();
  scene_.memory(3).Kill();
  scene_.Pass(10s);
  scene_.memory(3).Start();
  EXPECT_TRUE(CommitsSoon("new"));
}

TEST_F(OneWitness, ANewOneDoesNotNoteTheRecordThatAddsIt) {
  Directory().SetDraining({"memory-3"});
  scene_.Pass(2s);
  ASSERT_EQ(Named(), log::Witnesses());
  scene_.memory(2).Kill();
  Directory().SetDraining({});
  scene_.Pass(3s);
  ASSERT_EQ(Named().serving, Names{"memory-3"});
  EXPECT_FALSE(CommitsSoon("new"));
}

// Only node 2 gets the record that retires it. The next owner commits through it after all.
TEST_F(OneWitness, ARetiredOneIsStillAsked) {
  Backups backups = CopyTwoDisks();
  Directory().SetDraining({"memory-3"});
  while (scene_.compute().HasLog(0, 1, scene_.first.epoch) && Named(2).serving.size() == 1) {
    for (const size_t index : {0, 1}) scene_.CutOffFromCompute(index, 2ms);
    scene_.Pass(1ms);
  }
  scene_.memory(2).Kill();
  scene_.RestartComputeAndClient();
  for (const size_t index : {0, 1}) scene_.ResetConnections(index);
  Directory().RaiseLevel(kKnownLevel);
  ASSERT_TRUE(scene_.Take(scene_.first));
  ASSERT_EQ(Named().serving, Names{"memory-3"});
  scene_.Put("x", "new");
  CutAllPower(std::move(backups));
  EXPECT_FALSE(scene_.Take(scene_.first));
}

TEST_F(OneWitness, ANewMemberIsNotItsOwnWitness) {
  const Names next = {"memory-0", "memory-1", "memory-3"};
  SetEtcdAway(false);
  scene_.memory(2).Kill();
  bool has_moved = false;
  scene_.compute().set_watch([&](uint32_t /*lane*/, const owner::Replicator& log) {
    if (log.range().replicas != next || std::exchange(has_moved, true)) return;
    EXPECT_EQ(log::Witnesses::Of(log.state().witnesses).serving, Names{"memory-3"});
    scene_.Freeze(1, 0s, 1min);
    SetEtcdAway(true);
    scene_.BeginPut("x", "new");
  });
  ASSERT_TRUE(scene_.Call(wire::Reconfigure{1, kFirstSet, next}));
  scene_.Pass(1s);
  ASSERT_TRUE(has_moved);
  EXPECT_EQ(scene_.Get("x"), "old");
}

TEST_F(Witnessed, BothPartsOfASplitGoOnWithoutAMember) {
  scene_.memory(2).Kill();
  const Route upper = scene_.Call(wire::Split{"m"}).value();
  Backups backups = CopyTwoDisks();
  EXPECT_LE(TimePut("new"), 10ms);
  scene_.Put("a", "new");
  CutAllPower(std::move(backups));
  EXPECT_FALSE(scene_.Take(upper));
}

TEST_F(Witnessed, ASplitThatTwoDisksForgetIsNoticed) {
  scene_.memory(2).Kill();
  Backups backups = CopyTwoDisks();
  ASSERT_TRUE(scene_.Call(wire::Split{"m"}));
  scene_.Put("x", "new");
  CutAllPower(std::move(backups));
  EXPECT_FALSE(scene_.Take(scene_.first));
}

TEST_F(Witnessed, AMoveAndAFailOverNeedNeitherTheMemberNorEtcd) {
  scene_.StartCompute(1);
  scene_.compute(1).directory()->RaiseLevel(kKnownLevel);
  scene_.Pass(1s);
  scene_.memory(2).Kill();
  scene_.TellSecondCompute(
      wire::Take{.range = scene_.first.range, .epoch = scene_.first.epoch, .optional = true});
  scene_.Pass(50ms);
  ASSERT_EQ(Directory().Find("x")->owner.node, "compute-1");
  scene_.Put("x", "new");
  scene_.compute(1).Kill();
  EXPECT_LE(TimePut("newer"), 200ms);
}

// The first owner's note is held up until two disks have gone back and a successor has adopted
// them.
class LateNote : public OneWitness {
 protected:
  void DeposeOwnerBeforeItsNoteLands() {
    scene_.memory(2).Kill();
    Backups backups = CopyTwoDisks();
    scene_.CutOffFromCompute(3, 1500ms);
    scene_.UseClient(0, [this](Store& store) {
      store.Put("x", "new", [this](const Status& status) { acknowledged_ = status.ok(); });
    });
    scene_.Pass(20ms);
    // It never hears that they have restarted.
    for (const size_t index : {0, 1, 2}) {
      scene_.CutOff(scene_.memory(index), scene_.compute(), 1min);
      scene_.CutOffFromCompute(index, 1min);
      CutPower(index, index < backups.size() ? std::move(backups[index]) : MemoryNode::Disks());
    }
    scene_.CutOff(scene_.compute(), scene_.compute(1), 1min);
    scene_.CutOff(scene_.compute(1), scene_.compute(), 1min);
    scene_.StartCompute(1);
    scene_.TellSecondCompute(wire::Take{scene_.first.range, scene_.first.epoch});
    scene_.Pass(1s);
    ASSERT_TRUE(scene_.Votes(0, 1));
  }

  bool FirstOwnerCommits() {
    scene_.Pass(900ms);
    return acknowledged_;
  }

  bool acknowledged_ = false;
};

TEST_F(LateNote, TheWitnessRefusesIt) {
  DeposeOwnerBeforeItsNoteLands();
  EXPECT_FALSE(FirstOwnerCommits());
}

TEST_F(LateNote, ItDoesNotCountIfTheWitnessHasForgottenItsPromise) {
  DeposeOwnerBeforeItsNoteLands();
  CutPower(3);
  EXPECT_FALSE(FirstOwnerCommits());
}

TEST_F(Scenario, UnderAckMemoryAMemberThatIsAlwaysLastLeavesItsMarkToo) {
  Scene scene(3, /*ack_disk=*/false);
  scene.Put("x", "old");
  scene.Pass(1s);
  scene.RestartComputeAndClient();
  scene.Freeze(2, 0s, 100ms);
  ASSERT_TRUE(scene.Take(scene.first));
  scene.Pass(1s);
  for (const size_t index : {0, 1, 2}) scene.memory(index).set_etcd_away(true);
  scene.memory(0).Kill();
  scene.Put("x", "new");
}

}  // namespace
}  // namespace weir::sim
