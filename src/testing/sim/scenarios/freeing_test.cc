// An old copy goes only once later copies of all its keys have been read, and then it does go.

#include "memory/store/test_rig.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

const Names kWithoutFirst = {"memory-3", "memory-1", "memory-2"};
constexpr size_t kJournalWriter = 2;  // Among a memory node's threads.

void PutAndFlush(Scene& scene, const std::string& key, const std::string& value) {
  scene.Put(key, value);
  for (int count = 0; count < 40; ++count) {
    scene.Put(fmt::format("{}{}", key, count), std::string(kKiB, 'x'));
  }
  scene.Pass(1s);
}

void FlipBitAfter(io::MemoryDisk& disk, std::string_view text) {
  size_t flip_count = 0;
  for (const std::vector<std::string> names = *disk.List(); const std::string& name : names) {
    if (!name.starts_with("sorted")) continue;
    const auto file = disk.Open(name).value();
    io::SectorBuffer bytes(*file->Size());
    ASSERT_TRUE(file->Read(0, bytes.span()).ok());
    const size_t place = bytes.view().find(text);
    if (place == std::string_view::npos) continue;
    disk.FlipBit(name, 8 * (place + text.size()));
    ++flip_count;
  }
  ASSERT_GT(flip_count, 0);
}

// The nodes do not know. A second call undoes the first.
void FlipBitAfter(Scene& scene, std::initializer_list<size_t> indexes, std::string_view text) {
  for (const size_t index : indexes) {
    scene.StopCleanly(index);
    MemoryNode::Disks disks = scene.memory(index).CopyDisks();
    FlipBitAfter(*disks[0], text);
    scene.memory(index).ReplaceDisks(std::move(disks));
  }
  for (const size_t index : indexes) scene.memory(index).Start();
  scene.Pass(1s);
}

std::string EndOf(Scene& scene, size_t index, RangeId range) {
  return scene.memory(index).service()->Find(range)->contents()->state().range.bounds.end;
}

void Reconfigure(Scene& scene, RangeId range, const Names& replicas) {
  ASSERT_TRUE(scene.Call(wire::Reconfigure{range, kFirstSet, replicas}));
  scene.Pass(3s);
}

bool HoldsAfterEviction(Scene& scene, size_t index) {
  EXPECT_TRUE(scene.Call(wire::Evict{scene.first.range.id, scene.memory(index).name()}));
  scene.Pass(3s);
  return scene.Holds(index, scene.first.range.id);
}

TEST_F(Scenario, ACopyIsNotRefilledWhileAnUpperKeyIsDamagedUnnoticedInAllLaterOnes) {
  Scene scene(6);
  PutAndFlush(scene, "z", "old");
  scene.StopCleanly(0);
  // Or memory-0 would copy the upper part, which reads its files too.
  scene.MoveToSecondSet(scene.Call(wire::Split{"m"}).value().range.id);
  for (int count = 0; count < 100; ++count) scene.Put("b", std::string(2 * kKiB, 'b'));
  PutAndFlush(scene, "z", "the new value");
  FlipBitAfter(scene, {3, 4, 5}, "the new");
  scene.memory(0).Start();
  scene.Pass(5s);
  ASSERT_EQ(EndOf(scene, 0, scene.first.range.id), "");

  FlipBitAfter(scene, {5}, "the new");
  scene.Pass(10s);
  EXPECT_EQ(EndOf(scene, 0, scene.first.range.id), "m");
}

TEST_F(Scenario, APacedCheckIsHurriedOnceAQuorumWaitsForIt) {
  Scene scene(Settings{
      .compute_count = 1,
      .compute_lanes = 1,
      .memory_count = 6,
      .memory_lanes = 1,
      .lease_timeout = 20ms,
      .replica = {.memtable_size = 16 * kKiB, .journal_size = kMiB, .copy_bytes_per_second = 256},
      .arena = {.budget = kMiB, .log_budget = 512 * kKiB}});
  scene.Put("z", "old");
  scene.StopCleanly(0);
  scene.MoveToSecondSet(scene.Call(wire::Split{"m"}).value().range.id);
  for (int count = 0; count < 100; ++count) scene.Put("b", std::string(2 * kKiB, 'b'));
  PutAndFlush(scene, "z", "new");
  scene.memory(0).Start();
  scene.Pass(3s);
  ASSERT_EQ(EndOf(scene, 0, scene.first.range.id), "");
  scene.memory(1).Kill();
  scene.Pass(1s);
  EXPECT_EQ(EndOf(scene, 0, scene.first.range.id), "m");
}

// The node is given the middle part first, so the split in the log would make no copy.
TEST_F(Scenario, ACopyThatCatchesUpFromTheLogKeepsUpperKeysThatNoOtherHas) {
  Scene scene(6, /*ack_disk=*/true, /*compute_count=*/2);
  scene.Put("z", "last");
  scene.Pass(1s);
  scene.StopCleanly(0);
  const Route middle = scene.Call(wire::Split{"m"}).value();
  const Route top = scene.Call(wire::Split{"t"}).value();
  scene.MoveToSecondSet(top.range.id);
  for (const size_t index : {3, 4, 5}) scene.StopCleanly(index);
  scene.StartCompute(1);
  scene.TellSecondCompute({middle.range, middle.epoch + 10});
  scene.Pass(1s);
  scene.CutOffFromCompute(0, 3s);
  scene.memory(0).Start();
  scene.Pass(2s);
  ASSERT_TRUE(scene.Holds(0, middle.range.id));
  ASSERT_EQ(EndOf(scene, 0, middle.range.id), "t");
  scene.Pass(10s);
  ASSERT_EQ(EndOf(scene, 0, scene.first.range.id), "");

  scene.memory(3).Start();
  scene.Pass(5s);
  EXPECT_EQ(EndOf(scene, 0, scene.first.range.id), "m");
}

// The only later copy of the keys between the two splits is damaged, and only the kept one can let
// the second split commit.
TEST_F(Scenario, AKeptCopyDoesNotWaitForTheKeysOfASplitThatNeedsIt) {
  Scene scene(3, /*ack_disk=*/true, /*compute_count=*/2);
  PutAndFlush(scene, "g", "between the splits");
  FlipBitAfter(scene, {2}, "between the");
  scene.StopCleanly(0);
  const Route upper = scene.Call(wire::Split{"m"}).value();
  scene.StartCompute(1);
  scene.TellSecondCompute({upper.range, upper.epoch + 10});
  scene.Pass(1s);
  scene.CutOffFromCompute(0, 6s);
  scene.memory(0).Start();
  scene.Pass(2s);
  ASSERT_TRUE(scene.Holds(0, upper.range.id));
  scene.compute(1).Kill();
  scene.Put("a", "before");

  scene.Freeze(1, 0s, 1s);
  scene.BeginCall(wire::Split{"f"}, [](const auto& /*result*/) {});
  scene.Pass(500ms);
  scene.memory(1).Kill();
  ASSERT_EQ(EndOf(scene, 2, scene.first.range.id), "m");
  ASSERT_EQ(EndOf(scene, 0, scene.first.range.id), "");
  scene.Pass(15s);
  EXPECT_EQ(EndOf(scene, 0, scene.first.range.id), "f");
  scene.Put("a", "needs the copy");
}

TEST_F(Scenario, AFormerMemberStaysWhileAKeyIsDamagedUnnoticedInAllMembers) {
  Scene scene(4);
  PutAndFlush(scene, "a", "the only value");
  Reconfigure(scene, scene.first.range.id, kWithoutFirst);
  FlipBitAfter(scene, {1, 2, 3}, "the only");
  ASSERT_TRUE(HoldsAfterEviction(scene, 0));

  FlipBitAfter(scene, {1}, "the only");
  scene.Pass(10s);
  EXPECT_FALSE(HoldsAfterEviction(scene, 0));
}

// Of all files with that prefix, while the node runs.
void Spoil(Scene& scene, size_t index, std::string_view prefix) {
  size_t flip_count = 0;
  for (const auto& disk : scene.memory(index).disks()) {
    for (const std::vector<std::string> names = *disk->List(); const std::string& name : names) {
      if (!name.starts_with(prefix)) continue;
      const uint64_t size = *disk->Open(name).value()->Size();
      for (uint64_t place = 8; place < size; place += 64, ++flip_count) {
        disk->FlipBit(name, 8 * place);
      }
    }
  }
  ASSERT_GT(flip_count, 0);
}

TEST_F(Scenario, AFormerMemberGoesOnlyOnceTheMembersCouldRestartWithItsKeys) {
  for (const bool is_journal : {true, false}) {
    const char* prefix = is_journal ? "journal-" : "range-";
    SCOPED_TRACE(prefix);
    Scene scene(4);
    PutAndFlush(scene, "a", "old");
    if (is_journal) scene.Put("a", "new");
    Reconfigure(scene, scene.first.range.id, kWithoutFirst);
    for (const size_t index : {1, 2, 3}) Spoil(scene, index, prefix);
    ASSERT_FALSE(HoldsAfterEviction(scene, 0));
    for (const size_t index : {1, 2, 3}) scene.memory(index).Kill();
    for (const size_t index : {1, 2, 3}) {
      scene.memory(index).Start();
      ASSERT_TRUE(scene.Holds(index, scene.first.range.id));
      store::Tree& tree = scene.memory(index).service()->Find(1)->contents()->tree();
      EXPECT_EQ(store::Answer(tree.Get("a", store::kNewest)).value(), is_journal ? "new" : "old");
    }
  }
}

TEST_F(Scenario, AFormerMemberStaysWhileAMemberIsAwayUnlessItsDiskIsShortOfRoom) {
  Scene scene(4);
  PutAndFlush(scene, "a", "value");
  Reconfigure(scene, scene.first.range.id, kWithoutFirst);
  scene.StopCleanly(3);
  ASSERT_TRUE(HoldsAfterEviction(scene, 0));

  scene.StopCleanly(0);
  scene.memory(0).LimitDisks(16 * kKiB);  // The start frees a spare file of the journal too.
  scene.memory(0).Start();
  scene.Pass(1s);
  EXPECT_FALSE(HoldsAfterEviction(scene, 0));
}

TEST_F(Scenario, AFormerMemberThatMissedASplitStaysWhileTheUpperPartIsAway) {
  Scene scene(7);
  scene.Put("z", "last");
  scene.Pass(1s);
  scene.StopCleanly(0);
  scene.MoveToSecondSet(scene.Call(wire::Split{"m"}).value().range.id);
  Reconfigure(scene, scene.first.range.id, {"memory-6", "memory-1", "memory-2"});
  for (const size_t index : {3, 4, 5}) scene.StopCleanly(index);
  scene.memory(0).Start();
  scene.Pass(1s);
  ASSERT_TRUE(HoldsAfterEviction(scene, 0));

  for (const size_t index : {3, 4, 5}) scene.memory(index).Start();
  scene.Pass(5s);
  EXPECT_FALSE(HoldsAfterEviction(scene, 0));
}

TEST_F(Scenario, AJoinedRangesCopiesWaitQuietlyForTheThirdCopyOfTheRangeBelow) {
  Scene scene(3);
  const RangeId upper = scene.Call(wire::Split{"m"}).value().range.id;
  scene.Put("x", "kept");
  scene.StopCleanly(0);
  ASSERT_TRUE(scene.Call(wire::Join{upper}));
  scene.Pass(3s);
  ASSERT_EQ(scene.Get("x"), "kept");
  ASSERT_TRUE(scene.Holds(1, upper) && scene.Holds(2, upper));
  const Epoch promised = scene.memory(1).service()->Find(upper)->promised();
  scene.Pass(30s);
  EXPECT_EQ(scene.memory(1).service()->Find(upper)->promised(), promised);

  scene.memory(0).Start();
  scene.Pass(5s);
  for (const size_t index : {0, 1, 2}) EXPECT_FALSE(scene.Holds(index, upper));
}

TEST_F(Scenario, AJoinedRangesCopiesStayUntilTheJoinRecordIsOnDiskUnderAckMemory) {
  Scene scene(3, /*ack_disk=*/false);
  const RangeId upper = scene.Call(wire::Split{"m"}).value().range.id;
  scene.Put("x", "long since on disk");
  scene.Pass(1s);
  for (const size_t index : {0, 1, 2}) {
    scene.memory(index).process()->threads()[kJournalWriter]->StallUntil(scene.now() + 5s);
  }
  ASSERT_TRUE(scene.Call(wire::Join{upper}));
  scene.Pass(3s);
  ASSERT_EQ(scene.Get("x"), "long since on disk");
  for (const size_t index : {0, 1, 2}) EXPECT_TRUE(scene.Holds(index, upper));
  scene.Pass(5s);
  for (const size_t index : {0, 1, 2}) EXPECT_FALSE(scene.Holds(index, upper));
}

// On a full device the journal waits for the room that the copy takes.
TEST_F(Scenario, ACopyThatHasMovedIsFreedWhileItsJournalStandsStill) {
  Scene scene(4);
  PutAndFlush(scene, "x", "value");
  scene.memory(0).process()->threads()[kJournalWriter]->StallUntil(scene.now() + 60s);
  scene.Put("x", "not in that journal");
  Reconfigure(scene, scene.first.range.id, kWithoutFirst);
  EXPECT_FALSE(HoldsAfterEviction(scene, 0));
}

TEST_F(Scenario, ASealedCopyStaysWhileARangeThatWasSplitOffAtTheSameKeyIsAway) {
  Scene scene(9);
  const Route sealed = scene.SealAndStop("last");
  scene.Pass(2s);
  const Route again = scene.Call(wire::Split{"m"}).value();
  Reconfigure(scene, again.range.id, {"memory-6", "memory-7", "memory-8"});
  for (const std::string& node : kFirstSet) {
    ASSERT_TRUE(scene.Call(wire::Evict{again.range.id, node}));
  }
  scene.Pass(1s);
  for (const size_t index : {6, 7, 8}) scene.StopCleanly(index);
  scene.RestartComputeAndClient();
  for (const size_t index : {3, 4, 5}) scene.memory(index).Start();
  scene.Pass(10s);
  for (const size_t index : {3, 4, 5}) ASSERT_TRUE(scene.Holds(index, sealed.range.id));

  for (const size_t index : {6, 7, 8}) scene.memory(index).Start();
  scene.Pass(20s);
  for (const size_t index : {3, 4, 5}) EXPECT_FALSE(scene.Holds(index, sealed.range.id));
  EXPECT_EQ(scene.Get("x"), "last");
}

// The upper range is on the second set, and memory-3 is stopped.
Route LeaveACopyBehind(Scene& scene) {
  Route upper = scene.Call(wire::Split{"m"}).value();
  scene.MoveToSecondSet(upper.range.id);
  scene.Put("x", "old");
  scene.StopCleanly(3);
  return upper;
}

TEST_F(Scenario, ACopyThatMissedAJoinIsFreedThoughItsPeersHaveLeft) {
  Scene scene(6);
  const Route upper = LeaveACopyBehind(scene);
  // As a comparison would. The two copies that answer must be two witnesses.
  scene.memory(4).service()->Find(upper.range.id)->Judge({}, wire::JudgeRows::Finding::kConfirmed);
  ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
  scene.Pass(3s);
  for (const size_t index : {4, 5}) scene.memory(index).Kill();
  scene.memory(3).Start();
  scene.Pass(10s);
  EXPECT_FALSE(scene.Holds(3, upper.range.id));
}

TEST_F(Scenario, TheCopyThatARecoveryDrewOnIsFreedOnceTheNewRangeHasThree) {
  Scene scene(6);
  const Route upper = LeaveACopyBehind(scene);
  for (const size_t index : {4, 5}) scene.memory(index).Kill();
  scene.memory(3).Start();
  scene.StopCleanly(1);
  scene.Pass(1s);
  ASSERT_TRUE(scene.Call(
      wire::Take{.range = {9, upper.range.bounds, {"memory-3", "memory-0", "memory-1"}, kEpochLeap},
                 .epoch = kEpochLeap,
                 .found = true,
                 .accept_loss = true,
                 .absent = {"memory-1"},
                 .donor = "memory-3",
                 .ancestor = upper.range.id}));
  scene.Pass(10s);
  ASSERT_TRUE(scene.Holds(3, upper.range.id));

  scene.memory(1).Start();
  scene.Pass(10s);
  EXPECT_FALSE(scene.Holds(3, upper.range.id));
}

}  // namespace
}  // namespace weir::sim
