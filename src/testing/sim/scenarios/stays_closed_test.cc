// Losses after which a range must close rather than serve what is left.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

struct Revival {
  std::vector<size_t> silent;  // These nodes are down until the compute node has tried.
  bool long_tail = false;      // A large write reaches node 0 alone, so its log is the longest.
  bool two_copies = false;     // No node is left for a third, so the old copies are only sealed.
};

// Node 0 is away while `leave` takes the key "x" from the range's copies on the first set. The
// other two then lose their removal marks, and a compute node that knows no better is asked to take
// the range.
void ExpectNoRevival(Scene& scene, const Route& route, const std::function<void()>& leave,
                     const Revival& revival = {}) {
  scene.Put("x", "old");
  scene.Pass(1s);
  MemoryNode::Disks backup = scene.memory(1).CopyDisks();
  if (revival.long_tail) {
    // So that the replicas have granted room for it.
    for (int count = 0; count < 20; ++count) scene.Put("a", std::string(2 * kKiB, 'a'));
    for (const size_t index : {1, 2}) scene.CutOffFromCompute(index, 10s);
    scene.BeginPut("a", std::string(2 * kKiB, 'a'));
    scene.Pass(100ms);
  }
  scene.memory(0).Kill();
  if (revival.long_tail) {
    scene.RestartComputeAndClient();
    for (const size_t index : {1, 2}) scene.ResetConnections(index);
    scene.Pass(11s);
    ASSERT_TRUE(scene.Take(route));
  }
  leave();
  scene.Put("x", "new");
  for (const size_t index : {1, 2}) {
    ASSERT_EQ(scene.Holds(index, route.range.id), revival.two_copies);
    if (!revival.two_copies) continue;
    ASSERT_NE(scene.memory(index).service()->Find(route.range.id)->Summary().sealed, 0);
  }

  scene.RestartOn(2, scene.memory(2).EmptyDisks());
  scene.Pass(3s);
  scene.compute().Kill();
  scene.RestartOn(1, std::move(backup));
  scene.memory(0).Start();
  if (revival.long_tail) {
    const auto end = [&](size_t index) {
      return scene.memory(index).service()->Find(route.range.id)->contents()->end();
    };
    ASSERT_GT(end(0), end(3));
  }
  for (const size_t index : revival.silent) scene.memory(index).Kill();
  scene.StartCompute();
  const std::optional<Route> served = scene.Call(wire::Take{route.range, route.epoch});
  EXPECT_FALSE(served && served->range.replicas == kFirstSet);
  for (const size_t index : revival.silent) scene.memory(index).Start();
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, AJoinedRangeStaysGoneWhenItsRemovalMarksAreLost) {
  for (const size_t memory_count : {3, 6}) {
    SCOPED_TRACE(memory_count);
    Scene scene(memory_count);
    const Route upper = scene.Call(wire::Split{"m"}).value();
    if (memory_count == 6) scene.MoveToSecondSet(scene.first.range.id);
    const auto join = [&] {
      ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
      scene.Pass(1s);
    };
    ExpectNoRevival(scene, upper, join, {.two_copies = memory_count == 3});
    scene.Pass(10s);
    EXPECT_FALSE(scene.Holds(0, upper.range.id) || scene.Holds(1, upper.range.id));
  }
}

TEST_F(Scenario, AMovedRangeDoesNotReturnWhenItsRemovalMarksAreLost) {
  Scene scene(6);
  ExpectNoRevival(scene, scene.first, [&] { scene.MoveToSecondSet(scene.first.range.id); });
}

TEST_F(Scenario, AMovedRangeDoesNotReturnWhileItsNewNodesAreSilent) {
  Scene scene(6);
  ExpectNoRevival(scene, scene.first, [&] { scene.MoveToSecondSet(scene.first.range.id); },
                  {.silent = {3, 4, 5}});
}

TEST_F(Scenario, AMovedRangeDoesNotReturnOnALongerLogOfAnEarlierEpoch) {
  Scene scene(6);
  ExpectNoRevival(scene, scene.first, [&] { scene.MoveToSecondSet(scene.first.range.id); },
                  {.long_tail = true});
}

TEST_F(Scenario, ARangeThatWasSplitOffClosesWhenBothCopiesWithItsWritesAreWiped) {
  for (const Duration writing : {5s, 70s}) {
    SCOPED_TRACE(writing / 1s);
    Scene scene(3);
    scene.Freeze(1, 0s, 2s);
    scene.Pass(1ms);
    const Route upper = scene.Call(wire::Split{"m"}).value();
    scene.Put("y", "early");
    scene.Pass(1s);
    scene.memory(2).Kill();
    scene.Pass(3s);
    for (const Duration end = scene.now() + writing; scene.now() < end; scene.Pass(100ms)) {
      scene.Put("x", "late");
    }

    scene.compute().Kill();
    for (const size_t index : {0, 1}) scene.RestartOn(index, scene.memory(index).EmptyDisks());
    scene.memory(2).Start();
    scene.StartCompute();
    EXPECT_FALSE(scene.Take(scene.first));
    EXPECT_FALSE(scene.Take(upper));
    EXPECT_NE(scene.Get("x"), "no value");

    EXPECT_TRUE(scene.Call(wire::Take{.range = upper.range, .epoch = 1000, .accept_loss = true}));
    EXPECT_EQ(scene.Get("y"), "early");
  }
}

// Node 1 is put back to a clean stop, and node 2 lacks the last write too. Either etcd knows that
// node 1 has started since that stop, or it is put back as well, and node 2's log knows.
void ExpectNoSecondResumption(bool etcd_is_put_back) {
  Scene scene(3);
  scene.Put("x", "old");
  scene.Pass(1s);
  if (!etcd_is_put_back) scene.StopCleanly(2);
  scene.StopCleanly(1);
  MemoryNode::Disks backup = scene.memory(1).CopyDisks();
  const MemoryNode::Mark mark = scene.memory(1).mark();
  scene.memory(1).Start();
  scene.Pass(1s);
  if (etcd_is_put_back) scene.StopCleanly(2);
  scene.Put("x", "new");

  scene.RestartComputeAndClient();
  scene.memory(0).Kill();
  scene.memory(1).Kill();
  scene.memory(1).ReplaceDisks(std::move(backup));
  scene.memory(1).set_mark({mark.journal_durable_end, etcd_is_put_back ? mark.token : 0});
  for (const size_t index : {1, 2}) scene.memory(index).Start();
  EXPECT_TRUE(scene.Votes(2, scene.first.range.id));
  EXPECT_EQ(scene.Votes(1, scene.first.range.id), etcd_is_put_back);
  EXPECT_FALSE(scene.Take(scene.first));
  scene.memory(0).Start();
  EXPECT_TRUE(scene.Take(scene.first));
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, ADiskThatIsPutBackToACleanStopRegainsNoVote) {
  ExpectNoSecondResumption(/*etcd_is_put_back=*/false);
}

TEST_F(Scenario, ADiskAndEtcdThatArePutBackToOneCleanStopRegainNoVote) {
  ExpectNoSecondResumption(/*etcd_is_put_back=*/true);
}

// The recovery has only node 1's copy, from before the split. That node is also a founder of the
// upper part, so together with node 2 it would be a majority of voters.
// A journal that reaches that far, with all its records trimmed and, as under 0.1.0, no receipt.
std::unique_ptr<io::MemoryDisk> JournalWithoutReceipts(journal::Offset end) {
  struct : io::Executor {
    void Submit(Task task) override { task(); }
  } at_once;
  auto disk = std::make_unique<io::MemoryDisk>();
  const auto journal = journal::Journal::Open(*disk, at_once, at_once, {.file_size = 64 * kKiB},
                                              [](auto, const auto&) {})
                           .value();
  const auto unreadable = std::make_shared<std::string>(32 * kKiB, '\xff');
  while (journal->end() < end + 128 * kKiB) {
    journal->Append({0, static_cast<uint8_t>(replica::EntryKind::kReceipt), *unreadable},
                    unreadable);
    journal->Trim(journal->end());
  }
  return disk;
}

Settings WithSeparateJournals() {
  return {.compute_count = 1,
          .compute_lanes = 1,
          .memory_count = 3,
          .memory_lanes = 1,
          .lease_timeout = 20ms,
          .replica = {.memtable_size = 16 * kKiB, .journal_size = kMiB},
          .arena = {.budget = kMiB, .log_budget = 512 * kKiB},
          .separate_journal_disk = true};
}

// Only nodes 0 and 1 had the write, and etcd has the tokens of their last stops. All are stopped.
void PutBackDataFolders(Scene& scene, size_t count) {
  scene.Put("x", "old");
  for (int filled = 0; filled < 4; ++filled) scene.Put("filler", std::string(16 * kKiB, 'f'));
  scene.Pass(1s);
  std::vector<MemoryNode::Disks> copies;
  for (size_t index = 0; index < count; ++index) {
    scene.StopCleanly(index);
    copies.push_back(scene.memory(index).CopyDisks());
    scene.memory(index).Start();
    scene.Pass(1s);
  }
  scene.StopCleanly(2);
  scene.Put("x", "new");
  scene.compute().Kill();
  for (const size_t index : {0, 1}) scene.StopCleanly(index);
  for (size_t index = 0; index < count; ++index) {
    copies[index].back() = JournalWithoutReceipts(scene.memory(index).mark().journal_durable_end);
    scene.memory(index).ReplaceDisks(std::move(copies[index]));
  }
}

TEST_F(Scenario, TwoOldDataFoldersThatShowNoSignStayClosed) {
  Scene scene(WithSeparateJournals());
  PutBackDataFolders(scene, 2);
  for (const size_t index : {0, 1, 2}) scene.memory(index).Start();
  scene.RestartComputeAndClient();
  EXPECT_FALSE(scene.Take(scene.first));
}

TEST_F(Scenario, AnOldDataFolderThatShowsNoSignGetsNoVote) {
  Scene scene(WithSeparateJournals());
  PutBackDataFolders(scene, 1);
  for (const size_t index : {0, 2}) scene.memory(index).Start();
  replica::Replica& copy = *scene.memory(0).service()->Find(1);
  ASSERT_EQ(copy.standing(), wire::Standing::kUnvouched);

  scene.RestartComputeAndClient();
  EXPECT_FALSE(scene.Take(scene.first));
  scene.memory(1).Start();
  ASSERT_TRUE(scene.Take(scene.first));
  EXPECT_EQ(scene.Get("x"), "new");
}

TEST_F(Scenario, ARangeWhoseKeysARecoveryGaveToAnotherDoesNotReturn) {
  Scene scene(3);
  scene.Pass(1s);
  scene.StopCleanly(1);
  const Route upper = scene.Call(wire::Split{"m"}).value();
  scene.Put("x", "given up");
  scene.StopCleanly(2);
  scene.RestartComputeAndClient();
  scene.RestartOn(0, scene.memory(0).EmptyDisks());
  scene.memory(1).Start();
  ASSERT_TRUE(scene.Call(wire::Take{
      .range = scene.first.range, .epoch = 1000, .accept_loss = true, .absent = {"memory-2"}}));
  scene.Put("x", "new");

  scene.memory(2).Start();
  EXPECT_FALSE(scene.Take(upper));
  EXPECT_EQ(scene.Get("x"), "new");
  scene.Pass(1s);
  EXPECT_FALSE(scene.Holds(2, upper.range.id));
}

// Node 0 has a copy from before the splits at "m" and "t", partly in files and partly in its log.
// The range between them is then lost.
TEST_F(Scenario, ARecoveryFoundsARangeFromACopyFromBeforeItsSplit) {
  Scene scene(7);
  for (const char* key : {"a", "n", "u"}) scene.Put(key, "old");
  for (int count = 0; count < 100; ++count) scene.Put("o", std::string(2 * kKiB, 'o'));
  scene.Pass(1s);
  scene.Put("p", "last");
  scene.StopCleanly(0);
  const std::vector<std::string> later_set{"memory-1", "memory-2", "memory-6"};
  ASSERT_TRUE(scene.Call(wire::Reconfigure{scene.first.range.id, kFirstSet, later_set}));
  scene.Pass(3s);
  const Route lost = scene.Call(wire::Split{"m"}).value();
  ASSERT_TRUE(scene.Call(wire::Split{"t"}));
  for (const char* key : {"a", "n", "u"}) scene.Put(key, "new");
  ASSERT_TRUE(scene.Call(wire::Reconfigure{lost.range.id, later_set, kSecondSet}));
  scene.Pass(3s);
  for (const std::string& node : later_set)
    ASSERT_TRUE(scene.Call(wire::Evict{lost.range.id, node}));
  scene.Pass(1s);
  const Route lower = scene.Call(wire::Confirm{"a"}).value();
  const Route upper = scene.Call(wire::Confirm{"u"}).value();
  scene.compute().Kill();
  for (const size_t index : {3, 4, 5}) scene.RestartOn(index, scene.memory(index).EmptyDisks());
  scene.memory(0).Start();
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(lower) && scene.Take(upper));

  const Descriptor anew{9, {"m", "t"}, {"memory-0", "memory-3", "memory-4"}};
  ASSERT_TRUE(scene.Call(wire::Take{.range = anew,
                                    .epoch = kEpochLeap,
                                    .found = true,
                                    .accept_loss = true,
                                    .donor = "memory-0",
                                    .ancestor = scene.first.range.id}));
  scene.Put("q", "later");
  scene.Pass(1s);
  ASSERT_TRUE(scene.Call(wire::Evict{scene.first.range.id, "memory-0"}));
  scene.Pass(1s);
  // Each copy in turn is the only one left, after a crash.
  Epoch epoch = kEpochLeap;
  for (const size_t kept : {0, 3, 4}) {
    SCOPED_TRACE(kept);
    for (const size_t index : {0, 3, 4}) {
      MemoryNode& node = scene.memory(index);
      node.Kill();
      index == kept ? node.Start() : scene.RestartOn(index, node.EmptyDisks());
    }
    ASSERT_TRUE(
        scene.Call(wire::Take{.range = anew, .epoch = epoch += kEpochLeap, .accept_loss = true}));
    EXPECT_EQ(scene.Get("n"), "old");
    EXPECT_EQ(scene.Get("o"), std::string(2 * kKiB, 'o'));
    EXPECT_EQ(scene.Get("p"), "last");
    EXPECT_EQ(scene.Get("q"), "later");
    scene.Pass(1s);
  }
  for (const char* key : {"a", "u"}) EXPECT_EQ(scene.Get(key), "new");
}

TEST_F(Scenario, ASealedRangeThatReturnsAfterARecoveryIsNotJoined) {
  Scene scene(6);
  const Route upper = scene.SealAndStop("old");
  scene.RestartComputeAndClient();
  scene.Pass(1s);
  ASSERT_TRUE(scene.Take(scene.first));
  const Descriptor anew{9, upper.range.bounds, kFirstSet};
  ASSERT_TRUE(scene.Call(
      wire::Take{.range = anew, .epoch = kEpochLeap, .found = true, .accept_loss = true}));
  scene.Put("x", "new");

  for (const size_t index : {3, 4, 5}) scene.memory(index).Start();
  EXPECT_FALSE(scene.Take(upper));
  scene.Pass(10s);
  EXPECT_EQ(scene.Call(wire::Confirm{"a"}).value().range.bounds.end, "m");
  EXPECT_EQ(scene.Get("x"), "new");
  EXPECT_FALSE(scene.Holds(3, upper.range.id));
}

// Someone erases data, the emptied range is joined, and all memory nodes are then restored from
// snapshots of their disks. etcd still has the route from after the join.
TEST_F(Scenario, ARouteErasesNoRestoredCopy) {
  for (const bool noticed : {true, false}) {
    SCOPED_TRACE(noticed);
    Scene scene(3);
    const Route upper = scene.Call(wire::Split{"m"}).value();
    scene.Put("x", "precious");
    scene.Pass(1s);
    std::array<MemoryNode::Disks, 3> backups;
    for (size_t index = 0; index < 3; ++index) backups[index] = scene.memory(index).CopyDisks();
    ASSERT_TRUE(scene.Call(wire::Join{upper.range.id}));
    scene.Pass(1s);
    const Route joined = scene.compute().directory()->Find("x").value();
    ASSERT_EQ(joined.range.id, scene.first.range.id);

    scene.compute().Kill();
    for (size_t index = 0; index < 3; ++index) {
      scene.StopCleanly(index);
      scene.memory(index).ReplaceDisks(std::move(backups[index]));
      if (!noticed) scene.memory(index).ForgetJournalMark();
      scene.memory(index).Start();
    }
    scene.StartCompute();
    scene.compute().directory()->Learn(joined);
    EXPECT_FALSE(scene.Take(upper));
    scene.Pass(10s);
    for (size_t index = 0; index < 3; ++index) EXPECT_TRUE(scene.Holds(index, upper.range.id));
  }
}

}  // namespace
}  // namespace weir::sim
