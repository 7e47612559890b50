#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "common/io/loop/thread_pool.h"
#include "common/io/net/test_peer.h"
#include "memory/replica/inventory.h"
#include "memory/replica/maintenance/job_scheduler.h"
#include "memory/replica/restart/recovery.h"
#include "memory/store/file_set.h"
#include "memory/store/repair/salvage.h"
#include "memory/store/test_rig.h"

namespace weir::replica {
namespace {

using wire::Standing;

constexpr RangeId kRange = 7;
constexpr RangeId kChild = 8;

// One run of a memory node, with no network. Its job scheduler runs only when it is told to.
class NodeRun {
 public:
  explicit NodeRun(std::unique_ptr<io::MemoryDisk> from = std::make_unique<io::MemoryDisk>(),
                   size_t memtable = Options().memtable_size, io::Executor* threads = nullptr)
      : memtable_size(memtable), disk(std::move(from)), readers(threads ? *threads : executor) {
    WEIR_CHECK(Recover(node).ok());
    job_scheduler_.emplace(node, *loop);
    node.wake_job_scheduler = [this] { job_scheduler_->Wake(); };
    job_scheduler_->Wake();
  }

  Replica& replica(RangeId range = kRange) { return node.Obtain(range); }

  wire::Fence::Reply Fence(Epoch epoch, RangeId range = kRange) {
    const std::lock_guard lock(replica(range));
    return replica(range).Fence({.range = range, .epoch = epoch});
  }
  void Found(RangeId range = kRange) {
    replica(range).Fence({.range = range, .epoch = 1, .found = Descriptor{range}});
  }

  // Appends one record.
  template <class... Parts>
  absl::Status Append(log::Kind kind, const Parts&... parts) {
    return AppendTo(kRange, kind, parts...);
  }
  template <class... Parts>
  absl::Status AppendTo(RangeId range, log::Kind kind, const Parts&... parts) {
    Buffer bytes;
    bytes.Append(std::string(log::Record::kHeaderSize, '\0'));
    Encode(bytes, parts...);
    const log::Record record =
        log::Record::Close(bytes, range, replica(range).contents()->tail().end(), kind, {});
    return replica(range).AddFetched(record.bytes());
  }
  // Also commits it.
  template <class... Parts>
  void Log(log::Kind kind, const Parts&... parts) {
    ASSERT_TRUE(Append(kind, parts...).ok());
    const Position end = replica().contents()->end();
    replica().Absorb({end, end});
  }
  void Write(std::string_view key, std::string_view value) {
    Log(log::Kind::kWrites, log::Write{1, ++number_, 0, "", 1}, log::Mutation{key, value});
  }

  void RunUntil(const std::function<bool()>& done) {
    for (const Instant deadline = loop->now() + 60s; !done(); executor.RunAll()) {
      ASSERT_LT(loop->now(), deadline);
      loop->Turn(200us);
    }
  }
  void Flush() {
    RunUntil([&] {
      return replica().FlushTo(replica().contents()->applied()) &&
             !replica().Inspect(loop->now(), 0).flushing;
    });
  }

  const size_t memtable_size;
  const std::unique_ptr<io::MemoryDisk> disk;
  store::HeldExecutor executor;
  io::Executor& readers;
  const std::unique_ptr<pool::Arena> arena =
      pool::Arena::Create({.budget = 2 * kMiB, .log_budget = kMiB, .poison = true});
  const std::unique_ptr<io::EventLoop> loop = io::EventLoop::Create({});
  Node node{{*disk, *disk, *arena, {}, {loop.get()}, executor, readers, executor, executor},
            {.memtable_size = memtable_size, .journal_size = kMiB}};

 private:
  std::optional<JobScheduler> job_scheduler_;
  uint64_t number_ = 0;
};

class ReplicaTest : public testing::Test {
 protected:
  ReplicaTest() { spdlog::set_level(spdlog::level::off); }
  ~ReplicaTest() override { spdlog::set_level(spdlog::level::info); }
};

TEST_F(ReplicaTest, AnInventoryOfSomeKeysHasTheCopiesThatHaveAppliedOrLoggedThem) {
  NodeRun run;
  run.Found();
  run.Log(log::Kind::kSplit, log::Split{"m", kChild});
  const auto holders = [&](std::vector<Bounds> intervals) {
    std::vector<RangeId> ranges;
    for (const auto& copy : TakeInventory(run.node, {std::move(intervals)}).replicas) {
      ranges.push_back(copy.route.range.id);
    }
    return ranges;
  };
  EXPECT_EQ(holders({Bounds{"a", "m"}}), std::vector{kRange});
  EXPECT_EQ(holders({Bounds{"m", ""}}), std::vector{kChild});
  EXPECT_EQ(holders({Bounds{"a", "b"}, Bounds{"x", "y"}}), (std::vector{kRange, kChild}));
  const std::string retries = Encoded(log::RetryTable::Image{});
  ASSERT_TRUE(run.Append(log::Kind::kJoin, log::Join{.end = "", .retries = retries}).ok());
  EXPECT_EQ(holders({Bounds{"m", ""}}), (std::vector{kRange, kChild}));
}

TEST_F(ReplicaTest, APowerCutLeavesADiscardedReplicaWholeOrEmpty) {
  bool finished = false;
  for (uint64_t point = 0; !finished; ++point) {
    NodeRun run;
    run.Found();
    run.Write("in a file", "1");
    run.Flush();
    run.Write("in the journal", "2");
    run.executor.RunAll();
    const Position end = run.replica().contents()->end();

    run.disk->FailAfter(point);
    std::optional<bool> durable;
    run.Fence(5);
    ASSERT_TRUE(run.replica().Discard("gone", [&](bool outcome) { durable = outcome; }));
    run.RunUntil([&] { return durable.has_value(); });
    finished = *durable && run.node.engine->disk_bytes() == 0;
    for (uint64_t seed = 0; seed < 6; ++seed) {
      NodeRun next(run.disk->AfterPowerCut(8 * point + seed));
      const wire::Fence::Reply fenced = next.Fence(5);
      if (*durable || fenced.standing == Standing::kEmpty) {
        ASSERT_EQ(fenced.standing, Standing::kEmpty) << point;
        ASSERT_EQ(fenced.removal_mark, "gone");
        ASSERT_EQ(next.node.engine->disk_bytes(), 0);
      } else {
        ASSERT_EQ(fenced.standing, Standing::kRestarted) << point;
        ASSERT_EQ(fenced.history.end.position, end);
      }
    }
  }
}

TEST_F(ReplicaTest, AReplayOnThreadsMakesEachChildBeforeItTakesItsRecords) {
  constexpr RangeId kLast = kRange + 12;
  NodeRun run;
  run.Found();
  const std::string value(200, 'v');
  const auto key_of = [](RangeId range) { return std::string(1, static_cast<char>('a' + range)); };
  uint64_t number = 0;
  for (RangeId newest = kRange; newest < kLast; ++newest) {
    for (RangeId i = 0; i < 100; ++i) {
      const RangeId range = newest - i % (newest - kRange + 1);
      const std::string key = key_of(range);
      ASSERT_TRUE(run.AppendTo(range, log::Kind::kWrites, log::Write{1, ++number, 0, "", 1},
                               log::Mutation{key, value})
                      .ok());
    }
    ASSERT_TRUE(
        run.AppendTo(newest, log::Kind::kSplit, log::Split{key_of(newest + 1), newest + 1}).ok());
    run.replica(newest).Absorb({.commit = run.replica(newest).contents()->end()});
  }
  run.executor.RunAll();

  io::ThreadPool threads("reader", 4);
  NodeRun next(run.disk->AfterPowerCut(1), run.memtable_size, &threads);
  for (RangeId range = kRange; range <= kLast; ++range) {
    ASSERT_EQ(next.replica(range).standing(), Standing::kRestarted);
    EXPECT_EQ(next.replica(range).contents()->end(), run.replica(range).contents()->end());
  }
}

TEST_F(ReplicaTest, ALowerBoundOnTheJournalHasItFlushedBeforeAStop) {
  NodeRun run;
  run.Found();
  run.RunUntil([&] { return run.node.receipts.saved_ranges().size() == 1; });
  run.Write("key", std::string(20 * kKiB, 'v'));
  run.node.journal_lag_max = 4 * kKiB;
  run.RunUntil([&] { return run.node.journal->end() - run.node.journal_needed_from < 4 * kKiB; });
  EXPECT_GT(run.node.engine->disk_bytes(), 20 * kKiB);
}

TEST_F(ReplicaTest, AParentWaitsForItsChildAndNeverMakesADiscardedOneAgain) {
  NodeRun run;
  run.Found();
  run.Write("z", "1");
  run.Log(log::Kind::kSplit, log::Split{"m", kChild});
  EXPECT_FALSE(run.replica().Discard("parent", [](bool) {}));
  run.executor.RunAll();

  // The parent fails, so that only the journal has the split.
  run.replica().Fail(absl::InternalError("for the test"));
  bool durable = false;
  run.Fence(5, kChild);
  ASSERT_TRUE(run.replica(kChild).Discard("child", [&](bool outcome) { durable = outcome; }));
  run.RunUntil([&] { return durable; });

  NodeRun next(run.disk->AfterPowerCut(0));
  EXPECT_EQ(next.replica().contents()->state().range.bounds.end, "m");
  EXPECT_EQ(next.replica(kChild).standing(), Standing::kEmpty);
  EXPECT_FALSE(next.Fence(4, kChild).granted);
  EXPECT_TRUE(next.replica().Discard("parent", [](bool) {}));
}

TEST_F(ReplicaTest, ASplitsChildHasTheStandingThatItsFoundersGiveTheNode) {
  const auto standing_after = [](uint64_t disk_id_change, uint64_t boot_id_change) {
    NodeRun run;
    run.Found();
    const wire::Continuity& own = run.node.continuity;
    run.Log(log::Kind::kIdentity,
            log::Identity{run.node.environment.name, own.disk_id + disk_id_change,
                          own.boot_id() + boot_id_change});
    run.Log(log::Kind::kSplit, log::Split{"m", kChild});
    return run.replica(kChild).standing();
  };
  EXPECT_EQ(standing_after(0, 0), Standing::kVoter);
  EXPECT_EQ(standing_after(0, 1), Standing::kRestarted);
  EXPECT_EQ(standing_after(1, 1), Standing::kForgetful);
}

TEST_F(ReplicaTest, AnEmptyReplicaRemembersBeingToldThatItHasLostTheRange) {
  NodeRun run;
  run.Found();
  EXPECT_FALSE(run.Fence(1, kChild).forgotten);
  run.replica(kChild).Fence({.range = kChild, .epoch = 2, .standing_max = Standing::kForgetful});
  for (int round = 0; round < 40; ++round) {  // Twice what the journal keeps.
    run.Write("k", std::string(50 * kKiB, 'v'));
    run.Flush();
  }

  NodeRun next(run.disk->AfterPowerCut(0));
  EXPECT_TRUE(next.Fence(2, kChild).forgotten);
  next.Log(log::Kind::kSplit, log::Split{"m", kChild});
  EXPECT_EQ(next.replica(kChild).standing(), Standing::kForgetful);
}

TEST_F(ReplicaTest, ACheckpointIsReadableAtItsPositionWhateverFloorItsMergesKnew) {
  NodeRun run;
  run.Found();
  run.Write("k", "v");
  run.Flush();
  const log::RangeState state = run.replica().contents()->state();
  auto files = std::make_shared<store::FileSet>(*run.replica().contents()->tree().Files());
  files->retention = {.floor = state.position() + 100, .pins = {1, state.position() + 1}};

  run.replica().Replace(state, files);
  const store::Tree& tree = run.replica().contents()->tree();
  EXPECT_TRUE(tree.Readable(state.position()) && tree.Readable(1));
  EXPECT_FALSE(tree.Readable(state.position() - 1));
}

TEST_F(ReplicaTest, AGapInTheJournalCountsOnlyIfItIsNeededAndUntilARejoin) {
  for (const bool flushed : {false, true}) {
    NodeRun run;
    run.Found();
    run.Flush();
    run.Write("lost", std::string(3 * io::kSectorSize, 'v'));
    run.executor.RunAll();
    if (flushed) run.Flush();
    run.Fence(2);
    run.executor.RunAll();

    auto disk = run.disk->Clone();
    for (const uint64_t bit : {0, 1}) {
      disk->FlipBit("journal-0000000000000001", 8 * 2 * io::kSectorSize + bit);
    }
    const Standing expected = flushed ? Standing::kRestarted : Standing::kForgetful;
    NodeRun second(std::move(disk));
    EXPECT_EQ(second.replica().standing(), expected);
    EXPECT_EQ(NodeRun(second.disk->Clone()).replica().standing(), expected);
    second.executor.RunAll();
    EXPECT_EQ(NodeRun(second.disk->Clone()).replica().standing(), expected);
    second.replica().ClearForgetful();
    second.executor.RunAll();
    EXPECT_EQ(NodeRun(second.disk->Clone()).replica().standing(), Standing::kRestarted);
  }
}

TEST_F(ReplicaTest, AGapThatAParentsCheckpointCoversDoesNotCountForItsChild) {
  NodeRun run;
  run.Found();
  run.Write("z", std::string(3 * io::kSectorSize, 'v'));
  run.Flush();
  run.Log(log::Kind::kSplit, log::Split{"m", kChild});
  run.executor.RunAll();

  NodeRun next(run.disk->Clone());
  next.replica(kChild).ReplayGap(next.node.journal->end(), /*end=*/io::kSectorSize);
  EXPECT_EQ(next.replica(kChild).standing(), Standing::kRestarted);
}

// The source leaves out a key that was overwritten since. Until the overwrite is in a file, a
// checkpoint would hold neither version.
TEST_F(ReplicaTest, ARebuildIsInstalledOnlyOnceFlushesReachItsSource) {
  NodeRun run;
  run.Found();
  run.Write("key", "old");
  run.Flush();
  run.disk->FlipBit("sorted-0000000000000001", 0);
  while (run.replica().Summary().damage.empty()) run.node.engine->ScrubNext(false);
  const Replica::Rebuilding rebuilding = run.replica().BeginRebuild().value();
  run.Write("key", "new");
  ASSERT_TRUE(
      rebuilding.rebuild->Add(Encoded(store::Salvage{}), run.replica().contents()->applied()).ok());
  run.replica().EndRebuild(rebuilding);
  run.replica().Inspect({}, 0);
  EXPECT_NE(run.replica().Summary().damage, "");

  // Both parts of a split get it, or a range that splits often would never be repaired.
  run.Log(log::Kind::kSplit, log::Split{"k", kChild});
  run.RunUntil([&] { return run.replica(kChild).Summary().damage.empty(); });
  EXPECT_EQ(store::ScanAll(run.replica(kChild).contents()->tree()).value(),
            (store::Rows{{"key", "new"}}));
}

TEST_F(ReplicaTest, ACatchUpWaitsForRoomOnlyWhileAFlushCanMakeSome) {
  NodeRun run;
  const auto append = [&](size_t size) {
    return run.Append(log::Kind::kWrites, log::Write{2, size, 0, "", 1},
                      log::Mutation{"key", std::string(size, 'v')});
  };
  run.Found();
  run.Write("key", "committed");
  ASSERT_TRUE(append(1).ok());
  constexpr auto kLog = pool::Arena::Use::kLog;
  const pool::Block half = run.arena->Allocate(run.arena->budget(kLog) / 2, kLog);
  const size_t too_much = run.arena->budget(kLog) / 3;
  EXPECT_TRUE(absl::IsResourceExhausted(append(too_much)));
  run.Flush();
  EXPECT_TRUE(append(too_much).ok());
}

// Under a steady load other ranges always have full memtables, and an imported copy has none.
TEST_F(ReplicaTest, AnImportedCopyIsFlushedBeforeFullMemtables) {
  NodeRun run(std::make_unique<io::MemoryDisk>(), /*memtable=*/kKiB);
  const auto busy = std::views::iota(kRange + 1, kRange + 1 + run.node.options.job_count_max);
  const auto survey = [&](RangeId range) { return run.replica(range).Inspect(run.loop->now(), 0); };
  const auto is_waiting = [&](RangeId range) { return survey(range).flush_due; };
  run.Found();
  for (const RangeId range : busy) run.Found(range);
  run.Flush();
  run.RunUntil([&] { return std::ranges::none_of(busy, is_waiting); });

  Replica& imported = run.replica();
  imported.Replace(imported.contents()->state(), imported.contents()->tree().Files());
  for (const RangeId range : busy) {
    ASSERT_TRUE(run.AppendTo(range, log::Kind::kWrites, log::Write{1, 1, 0, "", 1},
                             log::Mutation{"key", std::string(kKiB, 'v')})
                    .ok());
    run.replica(range).Absorb({.commit = run.replica(range).contents()->end()});
  }
  // No flush of a memtable ends meanwhile, as the executor is held.
  while (std::ranges::any_of(busy, is_waiting)) run.loop->Turn(200us);
  EXPECT_FALSE(is_waiting(kRange));
}

TEST_F(ReplicaTest, AQuietRangeLetsTheJournalGoWhileOthersAlwaysHaveFullMemtables) {
  NodeRun run(std::make_unique<io::MemoryDisk>(), /*memtable=*/kKiB);
  const auto busy = std::views::iota(kRange + 1, kRange + 1 + 4 * run.node.options.job_count_max);
  const auto survey = [&](RangeId range) {
    return run.replica(range).Inspect(run.loop->now(), run.node.journal->end());
  };
  run.Found();
  for (const RangeId range : busy) run.Found(range);
  run.Flush();
  run.Write("quiet", "1");
  const journal::Offset written_at = run.node.journal->end();

  uint64_t number = 0;
  run.RunUntil([&] {
    for (const RangeId range : busy) {
      if (survey(range).unflushed_bytes > 0) continue;
      const absl::Status appended =
          run.AppendTo(range, log::Kind::kWrites, log::Write{1, ++number, 0, "", 1},
                       log::Mutation{"key", std::string(16 * kKiB, 'v')});
      EXPECT_TRUE(appended.ok()) << appended;
      const Position end = run.replica(range).contents()->end();
      run.replica(range).Absorb({end, end});
    }
    return HasFailure() || run.node.journal->end() > 4 * run.node.options.journal_size;
  });
  EXPECT_GE(survey(kRange).journal_needed_from, written_at);
}

TEST_F(ReplicaTest, AFlushDoesNotHaveEveryReplicaSurveyed) {
  constexpr uint64_t kCount = 500;
  NodeRun run;
  for (RangeId range = kRange; range < kRange + kCount; ++range) run.Found(range);
  run.RunUntil([&] { return run.node.flush_count >= kCount; });
  const uint64_t before = store::CounterValue("surveys", "replica");
  const Instant began = run.loop->now();
  for (int flush = 0; flush < 20; ++flush) {
    run.Write("key", "value");
    run.Flush();
  }
  // A node that wakes up surveys so many at most every 50 ms.
  const uint64_t full_count_max = (run.loop->now() - began) / 50ms + 3;
  EXPECT_LE(store::CounterValue("surveys", "replica") - before, full_count_max * kCount);
}

TEST_F(ReplicaTest, LogThatIsKeptForAPeerPacesNoPuts) {
  NodeRun run;
  run.Found();
  while (run.node.log_pressure() < 0.67) {
    run.Write("key", std::string(7 * kKiB, 'v'));
    run.Flush();
  }
  run.RunUntil([&] { return run.node.saved_log_bytes > 600 * kKiB; });
  ASSERT_GT(run.node.log_pressure(), 0.66);
  for (int i = 0; i < 2; ++i) {
    const wire::Room room = run.replica().Grant(
        {.size_needed = 64 * kKiB, .priority = wire::Priority::kPut}, run.loop->now(), [] {});
    EXPECT_TRUE(room.segment);
    EXPECT_EQ(room.pause_us, 0);
  }
}

TEST_F(ReplicaTest, AFenceThatALaterOneOfItsOwnerHasOvertakenChangesNothing) {
  NodeRun run;
  run.Found();
  const wire::Ticket ticket =
      run.replica().Fence({.range = kRange, .epoch = 2, .serial = 8}).ticket;
  run.replica().EndQuarantine();
  run.replica().Fence(
      {.range = kRange, .epoch = 2, .standing_max = Standing::kForgetful, .serial = 7});
  EXPECT_TRUE(run.replica().Honours(ticket));
  EXPECT_EQ(run.replica().standing(), Standing::kVoter);
  EXPECT_TRUE(run.replica().Fence({.range = kRange, .epoch = 3, .serial = 1}).granted);
}

TEST_F(ReplicaTest, ALateFenceFoundsNoRangeThatHasSinceBeenFreed) {
  NodeRun run;
  run.Found();
  run.Fence(5);
  ASSERT_TRUE(run.replica().Discard("gone", [](bool /*durable*/) {}));
  run.Found();
  EXPECT_EQ(run.replica().contents(), nullptr);
}

TEST_F(ReplicaTest, AnEmptyReplicaKeepsItsPromiseWithoutHoldingTheJournalBack) {
  constexpr RangeId kEmpty = kRange + 1;
  auto disk = std::make_unique<io::MemoryDisk>();
  for (Epoch epoch = 1; epoch <= 3; ++epoch) {
    NodeRun run(std::move(disk));
    if (epoch == 1) {
      run.Found();
      ASSERT_TRUE(run.Fence(7, kEmpty).granted);
    }
    ASSERT_EQ(run.Fence(6, kEmpty).promised, 7) << epoch;
    for (int count = 0; count < 40; ++count) {
      run.Write("key", std::string(100 * kKiB, 'v'));
      run.Flush();
    }
    run.RunUntil([&] { return run.node.journal->disk_bytes() < 2 * kMiB; });
    disk = run.disk->AfterPowerCut(epoch);
  }
}

TEST_F(ReplicaTest, EmptyReplicasRestUntilTheyAreAskedAndKeepAllTheyKnow) {
  NodeRun run;
  run.Found();
  for (RangeId range = 100; range < 150; ++range) {
    run.replica(range).Fence({.range = range, .epoch = 1, .found = Descriptor{range}});
    ASSERT_TRUE(run.replica(range).Discard("gone", [](bool) {}));
    ASSERT_TRUE(run.Fence(3, range + 100).granted);
  }
  run.RunUntil([&] { return run.node.All().size() == 1; });
  EXPECT_EQ(run.node.replica_count(), 1);
  EXPECT_EQ(run.Fence(4, 100).removal_mark, "gone");
  for (int count = 0; count < 30; ++count) {
    run.Write("key", std::string(100 * kKiB, 'v'));
    run.Flush();
  }
  run.RunUntil(
      [&] { return run.node.All().size() == 1 && run.node.journal->disk_bytes() < 2 * kMiB; });

  NodeRun next(run.disk->AfterPowerCut(0));
  next.RunUntil([&] { return next.node.All().size() == 1; });
  EXPECT_EQ(next.Fence(1, 100).promised, 4);
  EXPECT_EQ(next.Fence(1, 249).promised, 3);
  EXPECT_EQ(next.Fence(9, 149).removal_mark, "gone");
}

TEST_F(ReplicaTest, WorkThatFindsNoRoomIsDoneOnceThereIsSome) {
  const std::vector<const Counter*> counters = Counter::All();
  const Counter& postponed =
      **std::ranges::find(counters, "weir_replica_jobs_postponed_total", &Counter::name);
  for (const std::string_view victim : {"journal", "flush", "checkpoint"}) {
    SCOPED_TRACE(victim);
    NodeRun run;
    const uint64_t earlier_count = postponed.value();
    const std::string value(100 * kKiB, 'v');
    run.Found();
    run.Write("first", "1");
    run.Flush();
    run.Write("second", value);
    if (victim != "journal") run.executor.RunAll();
    if (victim == "checkpoint") run.Flush();
    run.disk->SetCapacity(0);  // Whatever the journal frees.
    run.replica().FlushTo(run.replica().contents()->applied());
    run.replica().SaveAgain();
    run.RunUntil([&] {
      return postponed.value() > earlier_count && run.node.disk_full && run.node.disk_exhausted;
    });
    EXPECT_TRUE(victim != "journal" || run.node.journal->wants_room());

    run.disk->SetCapacity(kGiB);
    run.Flush();
    run.RunUntil([&] { return !run.node.disk_full && !run.node.disk_exhausted; });
    EXPECT_EQ(run.replica().failure(), "");
    EXPECT_EQ(run.replica().Summary().memtables, 0);
    NodeRun next(run.disk->AfterPowerCut(0));
    EXPECT_EQ(store::ScanAll(next.replica().contents()->tree()).value(),
              (store::Rows{{"first", "1"}, {"second", value}}));
  }
}

TEST_F(ReplicaTest, TheSegmentsOfManyIdleRangesLeaveRoomInThePool) {
  NodeRun run;
  for (RangeId range = 1; range <= kMiB / wire::kSegmentSizeMin; ++range) {
    run.replica(range).Fence({.range = range, .epoch = 1, .found = Descriptor{range}});
    ASSERT_TRUE(
        run.replica(range).Grant({.size_wanted = wire::kSegmentSizeMin}, {}, [] {}).segment);
  }
  EXPECT_LE(run.node.log_pressure(), 0.5);
}

TEST_F(ReplicaTest, AFailedReplicaLetsGoOfTheJournalOnlyOnceItIsGivenUp) {
  constexpr RangeId kFailed = kRange + 1;
  for (const Epoch evictor : {1, 2}) {
    NodeRun run;
    run.Found();
    run.Found(kFailed);
    run.Fence(2, kFailed);
    run.RunUntil([&] { return run.replica(kFailed).FlushTo(0); });
    run.Flush();
    ASSERT_TRUE(run.AppendTo(kFailed, log::Kind::kWrites, log::Write{1, 1, 0, "", 1},
                             log::Mutation{"key", "value"})
                    .ok());
    run.replica(kFailed).Fail(absl::InternalError("for the test"));
    run.replica(kFailed).GiveUp({.epoch = evictor});
    for (int count = 0; count < 40; ++count) {
      run.Write("key", std::string(100 * kKiB, 'v'));
      run.Flush();
    }
    const bool given_up = evictor == 2;
    run.RunUntil([&] { return given_up == (run.node.journal->disk_bytes() < 2 * kMiB); });
    NodeRun next(run.disk->AfterPowerCut(0));
    EXPECT_EQ(next.replica(kFailed).standing(),
              given_up ? wire::Standing::kForgetful : wire::Standing::kRestarted);
  }
}

TEST_F(ReplicaTest, AFailedWriteOrSyncTakesItOutOfServiceForGood) {
  for (const auto fail : {&io::MemoryDisk::FailWrites, &io::MemoryDisk::FailSyncs}) {
    NodeRun run;
    run.Found();
    run.Write("key", "value");
    run.executor.RunAll();
    const wire::Ticket ticket = run.Fence(1).ticket;
    ((*run.disk).*fail)(true);
    run.RunUntil([&] { return !run.replica().Summary().failure.empty(); });
    ((*run.disk).*fail)(false);
    EXPECT_FALSE(run.replica().Honours(ticket));
    EXPECT_FALSE(run.replica().BeginSave());
    EXPECT_EQ(NodeRun(run.disk->AfterPowerCut(0)).replica().contents()->end(),
              run.replica().contents()->end());
  }
}

TEST(Sources, ASilentSourceLosesItsConnection) {
  io::TestNetwork network;
  network.Listen();
  Sources sources(*network.loop);
  std::optional<rpc::Code> code;
  sources.Call("", network.address(), wire::FetchLog{},
               [&](const auto& result) { code = result.code; });
  ASSERT_TRUE(network.TurnUntil([&] { return code && network.accepted.at(0).closed; }));
  EXPECT_EQ(code, rpc::Code::kLost);
}

}  // namespace
}  // namespace weir::replica
