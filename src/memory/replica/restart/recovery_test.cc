#include "memory/replica/restart/recovery.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "common/rpc/test_loop.h"
#include "memory/replica/maintenance/job_scheduler.h"
#include "memory/store/test_rig.h"

namespace weir::replica {
namespace {

using wire::Standing;

constexpr RangeId kQuiet = 7;
constexpr RangeId kBusy = 8;
constexpr RangeId kFreed = 9;
constexpr RangeId kFirstOfMany = 200;

using DiskPtr = std::unique_ptr<io::MemoryDisk>;

// What outlasts a run of a memory node. Its journal's mark in etcd is too old to unmask a disk.
struct Machine {
  DiskPtr data = std::make_unique<io::MemoryDisk>();
  DiskPtr journal = std::make_unique<io::MemoryDisk>();
  bool ack_disk = true;
  absl::StatusOr<uint64_t> token = 0;
  std::vector<RangeId> outdated;  // Only the next start is told.
  bool missed_run = false;        // Likewise.
  bool refused = false;           // Likewise.
  bool mark_is_missing = false;   // Likewise.
  uint32_t marked_doubt = 0;      // Likewise.

  Machine Copy() const { return {data->Clone(), journal->Clone(), ack_disk, token}; }
  Machine AfterPowerCut(uint64_t seed) const {
    return {data->AfterPowerCut(seed), journal->AfterPowerCut(seed), ack_disk, token};
  }
  void RemoveData(std::string_view prefix, std::string_view suffix = "") const {
    for (const auto names = data->List().value(); const std::string& name : names) {
      if (name.starts_with(prefix) && name.ends_with(suffix)) WEIR_CHECK(data->Remove(name).ok());
    }
  }
  size_t FileCount(std::string_view prefix) const {
    return std::ranges::count_if(data->List().value(),
                                 [&](const auto& name) { return name.starts_with(prefix); });
  }
  size_t SortedFileCount() const { return FileCount("sorted-"); }
};

// One run of a memory node, with no network and in made-up time.
class BootId {
 public:
  explicit BootId(Machine from = {}) : machine(std::move(from)), started(Recover(node)) {
    if (!started.ok()) return;
    job_scheduler_.emplace(node, loop_);
    node.wake_job_scheduler = [this] { job_scheduler_->Wake(); };
    job_scheduler_->Wake();
  }

  uint64_t disk_id() const { return node.continuity.disk_id; }
  Standing standing(RangeId range) { return node.Obtain(range).standing(); }

  void Found(RangeId range) {
    node.Obtain(range).Fence({.range = range, .epoch = 1, .found = Descriptor{range}});
    Rejoin(range);
  }
  void Rejoin(RangeId range) {
    node.Obtain(range).ClearForgetful();
    node.Obtain(range).EndQuarantine();
  }
  // As an owner ends a quarantine.
  void EnrolAndRejoin(RangeId range) {
    Log(range, log::Kind::kIdentity, log::Identity{"m", disk_id(), node.continuity.boot_id()});
    Rejoin(range);
  }
  void Write(RangeId range, size_t size = 100) {
    const std::string value(size, 'v');
    Log(range, log::Kind::kWrites, log::Write{1, ++next_number, 0, "", 1},
        log::Mutation{"key", value});
  }
  void Log(RangeId range, log::Kind kind, const auto&... body) {
    Replica& replica = node.Obtain(range);
    Buffer bytes;
    bytes.Append(std::string(log::Record::kHeaderSize, '\0'));
    Encode(bytes, body...);
    const log::Record record =
        log::Record::Close(bytes, range, replica.contents()->tail().end(), kind, {});
    replica.AddFetched(record.bytes()).IgnoreError();
    replica.Absorb({record.end().position, record.end().position});
    Run(1ms);
  }
  void WriteAndFlush(RangeId range, size_t size = 100) {
    Write(range, size);
    node.Obtain(range).FlushTo(node.Obtain(range).contents()->applied());
    Run(50ms);
  }
  // Two ranges with sorted files, and a removal mark.
  void Populate() {
    for (const RangeId range : {kQuiet, kBusy, kFreed}) {
      Found(range);
      WriteAndFlush(range);
    }
    std::ignore = node.Obtain(kFreed).Discard("gone", [](bool /*durable*/) {});
    Run(50ms);
  }
  // Its removal mark and its promise are both its id.
  void FoundAndFree(RangeId range) {
    Found(range);
    Write(range);
    node.Obtain(range).Fence({.range = range, .epoch = range});
    std::ignore = node.Obtain(range).Discard(std::to_string(range), [](bool /*durable*/) {});
  }
  void FreeMany(RangeId count) {
    for (RangeId range = kFirstOfMany; range < kFirstOfMany + count; ++range) {
      FoundAndFree(range);
      Run(20ms);
    }
  }
  bool HasMarkOf(RangeId range) {
    Replica* replica = node.Find(range);
    return replica != nullptr && replica->forgotten() && replica->promised() == range &&
           replica->removal_mark() == std::to_string(range);
  }
  size_t MarkCount() {
    size_t count = 0;
    for (RangeId i = 0; i < 100; ++i) count += HasMarkOf(kFirstOfMany + i) ? 1 : 0;
    return count;
  }
  // Trims all that is in the journal now, with no checkpoint saved meanwhile.
  void RollJournal() {
    const std::string oldest = machine.journal->List().value().at(2);
    for (Epoch epoch = 1; epoch < 100; ++epoch) {
      node.Obtain(100).Fence({.range = 100, .epoch = epoch});
      node.journal->Trim(node.journal->end());
      Run(1ms);
    }
    ASSERT_THAT(machine.journal->List().value(), testing::Not(testing::Contains(oldest)));
  }
  // As the node does before it trims by itself.
  void RepeatReceipts() {
    node.receipts.Carry(*node.journal, {.wanted_from = node.journal->end()});
    Run(1ms);
  }
  void Run(Duration length) {
    for (Duration passed{}; passed < length; passed += 1ms) {
      loop_.RunFor(1ms);
      executor_.RunAll();
    }
  }

  Machine Crash() {
    executor_.RunAll();
    return machine.AfterPowerCut(++next_number);
  }
  Machine StopCleanly() {
    CleanStop stop = PrepareToStop(node);
    executor_.RunAll();
    stop.journal_end = node.journal->durable_end();
    machine.token = SaveCleanStop(*machine.data, stop).value();
    return Crash();
  }

 private:
  static inline uint64_t next_number = 0;

  rpc::TestLoop loop_{++next_number};
  store::HeldExecutor executor_;
  const std::unique_ptr<pool::Arena> arena_ =
      pool::Arena::Create({.budget = 8 * kMiB, .log_budget = 4 * kMiB});

 public:
  Machine machine;
  Findings findings;
  uint32_t marked_doubt = 0;
  Node node{{.files = *machine.data,
             .journal = *machine.journal,
             .arena = *arena_,
             .call_loops = {&loop_},
             .journal_writer = executor_,
             .readers = executor_,
             .flushers = executor_,
             .mergers = executor_,
             .mark_is_missing = machine.mark_is_missing,
             .marked_doubt = machine.marked_doubt,
             .outdated_ranges = machine.outdated,
             .missed_run = machine.missed_run,
             .approve =
                 [this](const Findings& found) {
                   findings = found;
                   return machine.refused ? absl::FailedPreconditionError("no") : absl::OkStatus();
                 },
             .take_token =
                 [this](const Beginning& /*process*/, uint32_t doubt) {
                   marked_doubt = doubt;
                   return std::exchange(machine.token, 0);
                 },
             .name = "m"},
            {.ack_disk = machine.ack_disk,
             .journal_size = kMiB,
             .recent_mark_count = 4,
             .archived_mark_count_max = 40}};
  const absl::Status started;

 private:
  std::optional<JobScheduler> job_scheduler_;
};

class RecoveryTest : public testing::Test {
 protected:
  RecoveryTest() { spdlog::set_level(spdlog::level::off); }
  ~RecoveryTest() override { spdlog::set_level(spdlog::level::info); }

  // The loss is owned up to once, wherever a power cut interrupts the start that notices it.
  static void ExpectAllForgetful(const Machine& machine, uint64_t old_disk_id) {
    bool finished = false;
    for (uint64_t point = 0; !finished; ++point) {
      finished = true;
      for (const auto disk : {&Machine::data, &Machine::journal}) {
        Machine failing = machine.Copy();
        (failing.*disk)->FailAfter(point);
        BootId interrupted(std::move(failing));
        BootId next(interrupted.Crash());
        finished = finished && interrupted.started.ok() && interrupted.node.journal->failure().ok();
        ASSERT_EQ(next.started, absl::OkStatus());
        ASSERT_NE(next.disk_id(), old_disk_id) << point;
        ASSERT_EQ(next.standing(kQuiet), Standing::kForgetful) << point;
        ASSERT_EQ(next.standing(kBusy), Standing::kForgetful) << point;

        next.Rejoin(kQuiet);
        BootId last(next.StopCleanly());
        ASSERT_EQ(last.disk_id(), next.disk_id()) << point;
        ASSERT_EQ(last.standing(kQuiet), Standing::kVoter) << point;
        ASSERT_EQ(last.standing(kBusy), Standing::kForgetful) << point;
      }
    }
  }
};

TEST_F(RecoveryTest, OnlyTheRangesThatOtherDisksHeldAreLost) {
  BootId first;
  first.Populate();
  Machine returned = first.StopCleanly();
  returned.outdated = {kBusy};
  BootId second(std::move(returned));
  EXPECT_NE(second.disk_id(), first.disk_id());
  // Also if the power fails before the journal has heard of it.
  EXPECT_EQ(BootId(second.machine.AfterPowerCut(1)).standing(kBusy), Standing::kForgetful);
  BootId third(second.Crash());
  for (BootId* run : {&second, &third}) {
    EXPECT_EQ(run->standing(kBusy), Standing::kForgetful);
    EXPECT_EQ(run->standing(kQuiet), Standing::kRestarted);
  }
}

TEST_F(RecoveryTest, AMissedRunIsOnRecordBeforeTheTokenIsTaken) {
  BootId first;
  first.Populate();
  Machine returned = first.StopCleanly();
  returned.missed_run = true;
  returned.token = absl::UnavailableError("etcd does not answer");
  const BootId refused(std::move(returned));
  ASSERT_FALSE(refused.started.ok());
  ExpectAllForgetful(refused.machine.AfterPowerCut(1), first.disk_id());
}

TEST_F(RecoveryTest, AStartThatIsRefusedBesideAnOldHalfCostsTheOtherNothing) {
  for (const auto half : {&Machine::data, &Machine::journal}) {
    BootId first;
    first.Populate();
    DiskPtr spare = (first.machine.*half)->Clone();
    first.WriteAndFlush(kQuiet);
    Machine machine = first.StopCleanly();
    std::swap(machine.*half, spare);
    machine.missed_run = machine.refused = true;
    BootId refused(std::move(machine));
    ASSERT_FALSE(refused.started.ok());
    EXPECT_EQ(refused.findings.lacks_checkpoint, half == &Machine::data);
    EXPECT_EQ(refused.findings.journal_is_short, half == &Machine::journal);

    machine = refused.Crash();
    std::swap(machine.*half, spare);
    EXPECT_EQ(BootId(std::move(machine)).standing(kQuiet), Standing::kVoter);
  }
}

TEST_F(RecoveryTest, RecordsThatFollowTrimmedOnesShowAnOldDataDisk) {
  BootId first;
  first.Populate();
  DiskPtr old = first.machine.data->Clone();
  first.WriteAndFlush(kQuiet);
  first.RollJournal();
  first.Write(kQuiet);
  EXPECT_FALSE(BootId(first.Crash()).findings.lacks_records);
  EXPECT_TRUE(BootId({std::move(old), first.Crash().journal}).findings.lacks_records);
}

// Gives the file what `from` has under its name, which may be nothing.
void PutBack(io::MemoryDisk& from, io::MemoryDisk& to, const std::string& name) {
  to.Remove(name).IgnoreError();
  const auto file = from.Open(name);
  if (!file.ok()) return;
  io::SectorBuffer bytes((*file)->Size().value());
  WEIR_CHECK((*file)->Read(0, bytes.span()).ok());
  WEIR_CHECK(to.Create(name).value()->Write(0, bytes.view()).ok());
}

// Every file, every two, and the files of the archive with those that vouch for it.
std::vector<std::vector<std::string>> MixesOfFiles(io::MemoryDisk& one, io::MemoryDisk& other) {
  std::set<std::string> names;
  for (io::MemoryDisk* disk : {&one, &other}) {
    std::ranges::copy(disk->List().value(), std::inserter(names, names.end()));
  }
  std::vector<std::vector<std::string>> mixes = {
      {"node-life", "node-life-copy", "node-removal-marks", "node-removal-marks-copy"}};
  for (auto first = names.begin(); first != names.end(); ++first) {
    for (auto second = first; second != names.end(); ++second) mixes.push_back({*first, *second});
  }
  return mixes;
}

TEST_F(RecoveryTest, NoFilesThatAreOldOrGoneLoseAnythingUnnoticed) {
  BootId first;
  first.Populate();
  first.FreeMany(8);
  const Machine old = first.StopCleanly();
  const Machine empty;
  BootId second(old.Copy());
  second.WriteAndFlush(kQuiet);
  for (RangeId range = kFirstOfMany + 8; range < kFirstOfMany + 12; ++range) {
    second.FoundAndFree(range);
    second.Run(20ms);
  }
  for (int count = 0; count < 6; ++count) second.WriteAndFlush(kBusy, 40 * kKiB);
  second.Write(kBusy);
  const auto is_whole = [&](BootId& run, RangeId range) {
    Contents* contents = run.node.Obtain(range).contents();
    if (contents == nullptr) return run.disk_id() != second.disk_id();
    return run.standing(range) == Standing::kForgetful ||
           contents->end() == second.node.Obtain(range).contents()->end();
  };
  for (const bool crashes : {true, false}) {
    Machine latest = crashes ? second.Crash() : second.StopCleanly();
    for (const auto half : {&Machine::data, &Machine::journal}) {
      for (const auto& mix : MixesOfFiles(*(old.*half), *(latest.*half))) {
        for (const Machine* source : {&old, &empty}) {
          Machine mixed = latest.Copy();
          for (const std::string& name : mix) PutBack(*(source->*half), *(mixed.*half), name);
          BootId run(std::move(mixed));
          SCOPED_TRACE(testing::PrintToString(std::tuple(crashes, source == &old, mix)));
          ASSERT_EQ(run.started, absl::OkStatus());
          ASSERT_TRUE(is_whole(run, kQuiet) && is_whole(run, kBusy));
          ASSERT_TRUE(run.MarkCount() == 12 || run.disk_id() != second.disk_id());
        }
      }
    }
  }
}

TEST_F(RecoveryTest, AnOldCheckpointOfAQuietRangeIsRefusedAndCostsNoNewerFile) {
  for (const bool ack_disk : {true, false}) {
    BootId first({.ack_disk = ack_disk});
    first.Populate();
    const DiskPtr old = first.machine.data->Clone();
    first.WriteAndFlush(kQuiet);
    for (int count = 0; count < 6; ++count) first.WriteAndFlush(kBusy, 40 * kKiB);
    Machine machine = first.StopCleanly();
    PutBack(*old, *machine.data, io::NumberedName("range-", kQuiet));
    machine.RemoveData(".");
    const auto before = machine.data->ReadAll();
    machine.refused = true;
    const BootId refused(std::move(machine));
    EXPECT_TRUE(refused.findings.lacks_checkpoint);
    EXPECT_TRUE(refused.machine.data->ReadAll() == before);
  }
}

TEST_F(RecoveryTest, ACheckpointWithoutAReceiptIsUnvouchedUntilItHasCaughtUp) {
  BootId first;
  first.Populate();
  const DiskPtr old = first.machine.data->Clone();
  first.WriteAndFlush(kQuiet);
  first.node.receipts.OnArchived(kQuiet);  // So no round has it, as under release 0.2.
  for (int count = 0; count < 6; ++count) first.WriteAndFlush(kBusy, 40 * kKiB);
  Machine machine = first.StopCleanly();
  PutBack(*old, *machine.data, io::NumberedName("range-", kQuiet));
  BootId second(std::move(machine));
  EXPECT_EQ(second.standing(kQuiet), Standing::kUnvouched);
  second.Run(50ms);
  BootId third(second.StopCleanly());
  EXPECT_EQ(third.standing(kQuiet), Standing::kUnvouched);
  third.EnrolAndRejoin(kQuiet);
  third.Run(50ms);
  EXPECT_EQ(BootId(third.StopCleanly()).standing(kQuiet), Standing::kVoter);
}

TEST_F(RecoveryTest, ACrashOfAJournalWithoutRoomHidesNoOldCheckpoint) {
  size_t unvouched_count = 0;
  bool finished = false;
  for (uint64_t point = 0; !finished; ++point) {
    BootId first;
    first.Populate();
    const DiskPtr old = first.machine.data->Clone();
    first.WriteAndFlush(kQuiet);
    first.WriteAndFlush(kBusy);
    first.machine.journal->SetCapacity(0);
    first.machine.journal->FailAfter(point);
    for (int count = 0; count < 8; ++count) first.Write(kBusy, 60 * kKiB);
    first.Run(2s);
    finished = first.machine.journal->Sync().ok();
    Machine machine = first.Crash();
    PutBack(*old, *machine.data, io::NumberedName("range-", kQuiet));
    BootId second(std::move(machine));
    ASSERT_EQ(second.started, absl::OkStatus());
    const bool is_noticed = second.findings.lacks_checkpoint;
    ASSERT_EQ(second.standing(kQuiet), is_noticed ? Standing::kForgetful : Standing::kUnvouched);
    unvouched_count += is_noticed ? 0 : 1;
  }
  EXPECT_GT(unvouched_count, 0);
}

TEST_F(RecoveryTest, AMissingMarkIsOnRecordBeforeTheStartLeavesANewOne) {
  BootId first;
  first.Populate();
  Machine machine = first.StopCleanly();
  machine.mark_is_missing = true;
  machine.token = absl::UnavailableError("the mark has landed, and the answer is lost");
  const BootId refused(std::move(machine));
  ASSERT_FALSE(refused.started.ok());
  machine = refused.machine.AfterPowerCut(1);
  machine.token = 0;
  BootId second(std::move(machine));
  EXPECT_EQ(second.standing(kQuiet), Standing::kUnvouched);
  EXPECT_EQ(second.disk_id(), first.disk_id());
}

TEST_F(RecoveryTest, AMarkThatIsOlderThanAConfirmedOneIsNoEvidenceUntilAnOperatorVouches) {
  BootId first;
  first.Populate();
  ASSERT_TRUE(first.node.evidence_file.NoteMark(1).ok());
  BootId second(first.StopCleanly());
  EXPECT_EQ(second.standing(kQuiet), Standing::kUnvouched);
  second.machine.data->SetCapacity(0);
  ASSERT_TRUE(second.node.evidence_file.EndDoubt().ok());
  EXPECT_EQ(second.standing(kQuiet), Standing::kRestarted);
  second.machine.data->SetCapacity(kGiB);
  EXPECT_EQ(BootId(second.Crash()).standing(kQuiet), Standing::kRestarted);
}

TEST_F(RecoveryTest, CatchingUpVouchesForOneCopyUntilEvidenceIsMissingAgain) {
  BootId first;
  first.Populate();
  Machine machine = first.Crash();
  machine.mark_is_missing = true;
  BootId second(std::move(machine));
  second.EnrolAndRejoin(kQuiet);
  BootId third(second.Crash());
  EXPECT_EQ(third.standing(kQuiet), Standing::kRestarted);
  EXPECT_EQ(third.standing(kBusy), Standing::kUnvouched);
  third.EnrolAndRejoin(kQuiet);
  machine = third.Crash();
  EXPECT_EQ(BootId(machine.Copy()).standing(kQuiet), Standing::kRestarted);
  machine.mark_is_missing = true;
  EXPECT_EQ(BootId(std::move(machine)).standing(kQuiet), Standing::kUnvouched);
}

TEST_F(RecoveryTest, ASetbackOfEtcdCountsAgainstTheCopiesThatNoOwnerHasNamedSinceTheStart) {
  BootId first;
  first.Populate();
  first.EnrolAndRejoin(kBusy);
  BootId second(first.StopCleanly());
  second.EnrolAndRejoin(kQuiet);
  ASSERT_EQ(second.standing(kBusy), Standing::kVoter);
  ASSERT_TRUE(HeedSetbacks(second.node, 1).ok());
  EXPECT_EQ(second.standing(kQuiet), Standing::kVoter);
  EXPECT_EQ(second.standing(kBusy), Standing::kUnvouched);
  BootId third(second.Crash());
  EXPECT_EQ(third.standing(kQuiet), Standing::kRestarted);
  EXPECT_EQ(third.standing(kBusy), Standing::kUnvouched);
  ASSERT_TRUE(third.node.evidence_file.EndDoubt().ok());
  ASSERT_TRUE(HeedSetbacks(third.node, 1).ok());
  EXPECT_EQ(third.standing(kBusy), Standing::kRestarted);
  ASSERT_TRUE(HeedSetbacks(third.node, 2).ok());
  EXPECT_EQ(third.standing(kQuiet), Standing::kUnvouched);
}

TEST_F(RecoveryTest, AnOperatorsWordLiftsNoLossThatWasNoticed) {
  BootId first;
  first.Populate();
  Machine machine = first.Crash();
  machine.mark_is_missing = true;
  machine.outdated = {kBusy};
  BootId second(std::move(machine));
  ASSERT_TRUE(second.node.evidence_file.EndDoubt().ok());
  EXPECT_EQ(second.standing(kQuiet), Standing::kRestarted);
  EXPECT_EQ(second.standing(kBusy), Standing::kForgetful);
}

TEST_F(RecoveryTest, TheRecordOfTheEvidenceOutlastsOneCopyAndCountsAgainstTheDisksWithoutBoth) {
  BootId first;
  first.Populate();
  ASSERT_TRUE(first.node.evidence_file.NoteMark(0).ok());
  Machine machine = first.Crash();
  machine.data->FlipBit("node-evidence", 200);
  EXPECT_EQ(BootId(machine.Copy()).standing(kQuiet), Standing::kRestarted);
  machine.data->FlipBit("node-evidence-copy", 200);
  EXPECT_EQ(BootId(std::move(machine)).standing(kQuiet), Standing::kUnvouched);
}

TEST_F(RecoveryTest, TheMarkOfAStartWithoutEvidenceVouchesForNoEarlierCopyOfItsDisks) {
  BootId first;
  first.Populate();
  Machine snapshot = first.Crash();
  Machine machine = snapshot.Copy();
  machine.mark_is_missing = true;
  BootId second(std::move(machine));
  ASSERT_TRUE(second.node.evidence_file.EndDoubt().ok());
  machine = second.Crash();
  machine.marked_doubt = second.marked_doubt;
  BootId third(std::move(machine));
  EXPECT_EQ(third.standing(kQuiet), Standing::kRestarted);
  snapshot.marked_doubt = third.marked_doubt;
  EXPECT_EQ(BootId(std::move(snapshot)).standing(kQuiet), Standing::kUnvouched);
}

TEST_F(RecoveryTest, NewFoldersNeedNoMark) {
  BootId first({.mark_is_missing = true});
  first.Populate();
  EXPECT_EQ(BootId(first.Crash()).standing(kQuiet), Standing::kRestarted);
}

TEST_F(RecoveryTest, AnOldCheckpointInPlaceOfAnArchivedMarkIsNoticedOnce) {
  BootId first;
  first.Populate();
  const DiskPtr old = first.machine.data->Clone();
  std::ignore = first.node.Obtain(kQuiet).Discard("gone", [](bool /*durable*/) {});
  first.FreeMany(12);
  BootId second(first.StopCleanly());
  for (int count = 0; count < 6; ++count) second.WriteAndFlush(kBusy, 40 * kKiB);
  Machine machine = second.StopCleanly();
  PutBack(*old, *machine.data, io::NumberedName("range-", kQuiet));
  BootId third(std::move(machine));
  EXPECT_TRUE(third.findings.lacks_checkpoint);
  EXPECT_EQ(third.standing(kQuiet), Standing::kForgetful);
  EXPECT_FALSE(BootId(third.StopCleanly()).findings.lacks_checkpoint);
}

TEST_F(RecoveryTest, WhicheverFileOfTheJournalIsDeletedItsWritesAreSaved) {
  size_t failure_count = 0;
  for (size_t index = 0;; ++index) {
    BootId run;
    run.Found(kQuiet);
    for (int count = 0; count < 5; ++count) run.Write(kQuiet, 30 * kKiB);
    const std::vector<std::string> names = run.machine.journal->List().value();
    if (index == names.size()) break;
    SCOPED_TRACE(names[index]);
    ASSERT_TRUE(run.machine.journal->RemoveLarge(names[index]).ok());
    const absl::Status checked = run.node.journal->CheckFiles();
    if (!checked.ok()) run.node.journal->Fail(checked);
    run.node.wake_job_scheduler();
    run.Run(100ms);
    failure_count += run.node.Obtain(kQuiet).failure().empty() ? 0 : 1;
    BootId next(run.Crash());
    EXPECT_EQ(next.standing(kQuiet), checked.ok() ? Standing::kRestarted : Standing::kForgetful);
    ASSERT_NE(next.node.Obtain(kQuiet).contents(), nullptr);
    EXPECT_EQ(next.node.Obtain(kQuiet).contents()->end(),
              run.node.Obtain(kQuiet).contents()->end());
  }
  EXPECT_EQ(failure_count, 1);
}

TEST_F(RecoveryTest, PutsAreTakenAgainOnceTheJournalHasFoundRoom) {
  BootId run;
  run.Found(kQuiet);
  run.Run(5ms);
  run.machine.journal->SetCapacity(0);
  // Too large for any file that the journal could recycle.
  run.WriteAndFlush(kQuiet, run.node.options.journal_size / 4);
  run.Run(2s);
  ASSERT_TRUE(run.node.journal->wants_room());
  ASSERT_TRUE(run.node.disk_refuses_puts());
  run.machine.journal->SetCapacity(kGiB);
  run.Run(2s);
  EXPECT_FALSE(run.node.journal->wants_room());
  EXPECT_FALSE(run.node.disk_refuses_puts());
}

TEST_F(RecoveryTest, AStopOnAFullDiskLosesNothingUnderAckMemory) {
  BootId first({.ack_disk = false});
  first.Populate();
  first.machine.data->SetCapacity(0);
  Machine stopped = first.StopCleanly();
  EXPECT_EQ(stopped.token.value(), 0);
  BootId second(std::move(stopped));
  EXPECT_EQ(second.disk_id(), first.disk_id());
  EXPECT_EQ(second.standing(kBusy), Standing::kRestarted);
}

TEST_F(RecoveryTest, NoPowerCutRaisesAnAlarm) {
  for (const auto disk : {&Machine::data, &Machine::journal}) {
    bool finished = false;
    for (uint64_t point = 0; !finished; ++point) {
      BootId first;
      (first.machine.*disk)->FailAfter(point);
      first.Populate();
      for (int i = 0; i < 3; ++i) first.WriteAndFlush(kBusy, 40 * kKiB);
      finished = (first.machine.*disk)->Sync().ok();
      for (int cut = 0; cut < 3; ++cut) {
        BootId next(first.Crash());
        ASSERT_EQ(next.disk_id(), first.disk_id()) << point;
        ASSERT_NE(next.standing(kQuiet), Standing::kForgetful) << point;
        ASSERT_NE(next.standing(kBusy), Standing::kForgetful) << point;
      }
    }
  }
}

TEST_F(RecoveryTest, TheDiskIdOutlastsOneCopyAndTheReplicasOutlastBoth) {
  BootId first;
  first.Populate();
  Machine machine = first.Crash();
  for (const char* name : {"node-life", "node-life-copy", "node-life"}) {
    machine.data->FlipBit(name, 200);
    BootId next(std::move(machine));
    EXPECT_EQ(next.disk_id(), first.disk_id());
    machine = next.Crash();
  }
  machine.RemoveData("node-life");
  // The power fails again before the journal has heard of the new disk id.
  const BootId second(std::move(machine));
  EXPECT_NE(second.disk_id(), first.disk_id());
  BootId third(second.machine.Copy());
  EXPECT_EQ(third.disk_id(), second.disk_id());
  EXPECT_EQ(third.standing(kQuiet), Standing::kRestarted);
}

TEST_F(RecoveryTest, ACheckpointWhoseFilesAreBothMissingEndsTheDiskIdOnce) {
  for (const RangeId range : {kQuiet, kFreed}) {
    BootId first;
    first.Populate();
    first.RollJournal();
    first.RepeatReceipts();
    Machine machine = first.StopCleanly();
    const size_t file_count = machine.SortedFileCount();
    machine.RemoveData("range-", io::NumberedName("", range));

    BootId second(std::move(machine));
    EXPECT_NE(second.disk_id(), first.disk_id());
    EXPECT_EQ(second.standing(kBusy), Standing::kRestarted);
    second.Rejoin(kBusy);
    BootId third(second.StopCleanly());
    EXPECT_EQ(third.disk_id(), second.disk_id());
    EXPECT_EQ(third.standing(kBusy), Standing::kVoter);
    EXPECT_EQ(third.machine.SortedFileCount(), file_count);

    third.Found(range);
    third.WriteAndFlush(range);
    machine = third.Crash();
    machine.RemoveData("range-", io::NumberedName("", range));
    EXPECT_NE(BootId(std::move(machine)).disk_id(), third.disk_id());
  }
}

TEST_F(RecoveryTest, AnOldDataDiskIsNoticedBesideItsJournal) {
  for (const bool trimmed : {false, true}) {
    BootId first;
    first.Populate();
    DiskPtr old = first.machine.data->Clone();
    first.WriteAndFlush(kQuiet);
    if (trimmed) first.RollJournal();
    ExpectAllForgetful({std::move(old), first.Crash().journal}, first.disk_id());
  }
}

TEST_F(RecoveryTest, ADataDiskFromAnEarlierDiskIdIsNoticed) {
  BootId first;
  first.Populate();
  Machine machine = first.Crash();
  DiskPtr old = machine.data->Clone();
  machine.RemoveData("node-life");
  ExpectAllForgetful({std::move(old), BootId(std::move(machine)).Crash().journal}, first.disk_id());
}

TEST_F(RecoveryTest, AnEmptyDataDiskIsNoticedBesideAJournalThatMakesItsRangesAnew) {
  BootId first;
  first.Found(kQuiet);
  first.Found(kBusy);
  first.Run(5ms);
  ExpectAllForgetful({.journal = first.Crash().journal}, first.disk_id());
}

TEST_F(RecoveryTest, AJournalFromBeforeTheCleanStopOrAnEmptyOneIsNoticed) {
  BootId first;
  first.Populate();
  DiskPtr old = first.machine.journal->Clone();
  first.Write(kQuiet);
  Machine machine = first.StopCleanly();
  machine.journal = std::move(old);
  ExpectAllForgetful(machine, first.disk_id());
  ExpectAllForgetful({.data = first.machine.data->Clone()}, first.disk_id());
}

TEST_F(RecoveryTest, AnEmptyJournalIsNoticedBeforeTheFirstCheckpoint) {
  BootId first;
  first.node.Obtain(kQuiet).Fence({.range = kQuiet, .epoch = 5});
  EXPECT_NE(BootId({.data = first.Crash().data}).disk_id(), first.disk_id());
}

TEST_F(RecoveryTest, ADataDiskFromAnEarlierCleanStopDoesNotHideACrashUnderAckMemory) {
  BootId first({.ack_disk = false});
  first.Populate();
  Machine machine = first.StopCleanly();
  DiskPtr old = machine.data->Clone();
  BootId second(std::move(machine));
  ASSERT_EQ(second.standing(kQuiet), Standing::kVoter);
  second.Write(kQuiet);
  ExpectAllForgetful({std::move(old), second.Crash().journal, /*ack_disk=*/false}, first.disk_id());
}

TEST_F(RecoveryTest, ACrashUnderAckMemoryIsNoticedByAStartUnderAckDisk) {
  BootId first({.ack_disk = false});
  first.Populate();
  Machine crashed = first.Crash();
  crashed.ack_disk = true;
  ExpectAllForgetful(crashed, first.disk_id());

  Machine stopped = first.StopCleanly();
  stopped.ack_disk = true;
  BootId changed(std::move(stopped));
  EXPECT_EQ(BootId(changed.Crash()).disk_id(), first.disk_id());
}

TEST_F(RecoveryTest, OnlyVotersResumeAndOnlyWithTheTokenOfTheLastStop) {
  BootId first;
  first.Populate();
  BootId second(first.Crash());
  EXPECT_EQ(second.standing(kQuiet), Standing::kRestarted);
  second.Rejoin(kQuiet);
  const Machine stopped = second.StopCleanly();

  BootId third(stopped.Copy());
  EXPECT_EQ(third.standing(kQuiet), Standing::kVoter);
  EXPECT_EQ(third.standing(kBusy), Standing::kRestarted);
  EXPECT_THAT(third.node.continuity.boot_ids,
              testing::ElementsAre(testing::_, second.node.continuity.boot_ids.at(0)));

  for (const uint64_t token : {uint64_t{0}, third.StopCleanly().token.value()}) {
    Machine copy = stopped.Copy();
    copy.token = token;
    BootId again(std::move(copy));
    EXPECT_EQ(again.standing(kQuiet), Standing::kRestarted);
    EXPECT_EQ(again.node.continuity.boot_ids.size(), 1);
    EXPECT_EQ(again.disk_id(), first.disk_id());
  }
}

TEST_F(RecoveryTest, AFailedReplicaDoesNotResume) {
  BootId first;
  first.Populate();
  first.node.Obtain(kBusy).Fail(absl::DataLossError("a bad sector"));
  BootId second(first.StopCleanly());
  EXPECT_EQ(second.standing(kQuiet), Standing::kVoter);
  EXPECT_EQ(second.standing(kBusy), Standing::kRestarted);
}

TEST_F(RecoveryTest, AStartThatEtcdRefusesLeavesTheStopClean) {
  BootId first({.ack_disk = false});
  first.Populate();
  Machine machine = first.StopCleanly();
  const auto token = std::exchange(machine.token, absl::UnavailableError("no answer"));
  BootId refused(std::move(machine));
  EXPECT_TRUE(absl::IsUnavailable(refused.started));
  machine = refused.Crash();
  machine.token = token;
  EXPECT_EQ(BootId(std::move(machine)).standing(kQuiet), Standing::kVoter);
}

// The node is destroyed at once, while its executors still run.
TEST_F(RecoveryTest, AStartThatFailsLeavesNoWorkOnItsJournal) {
  BootId refused({.token = absl::UnavailableError("no answer")});
  ASSERT_TRUE(absl::IsUnavailable(refused.started));
  const auto names = refused.machine.journal->List().value();
  refused.Run(1ms);
  EXPECT_EQ(refused.machine.journal->List().value(), names);
}

TEST_F(RecoveryTest, TheOldestBootIdsAreDropped) {
  Machine machine;
  std::vector<Fixed64> expected;
  for (size_t i = 0; i < wire::Continuity::kBootIdCountMax + 2; ++i) {
    BootId next(std::move(machine));
    expected.insert(expected.begin(), next.node.continuity.boot_ids.at(0));
    expected.resize(std::min(expected.size(), wire::Continuity::kBootIdCountMax));
    ASSERT_EQ(next.node.continuity.boot_ids, expected);
    machine = next.StopCleanly();
  }
}

TEST_F(RecoveryTest, OldRemovalMarksShareOneFileAndSayAllThatTheyDid) {
  BootId first;
  first.FreeMany(30);
  EXPECT_LE(first.machine.FileCount("range-copy-"), 6);
  BootId second(first.Crash());
  EXPECT_EQ(second.disk_id(), first.disk_id());
  EXPECT_EQ(second.MarkCount(), 30);
  second.Run(50ms);
  second.RollJournal();
  BootId third(second.Crash());
  EXPECT_EQ(third.disk_id(), first.disk_id());
  EXPECT_LE(third.node.All().size(), 7);
  EXPECT_EQ(third.MarkCount(), 30);
}

TEST_F(RecoveryTest, APowerCutAtAnyStepOfArchivingLosesNoMark) {
  bool finished = false;
  for (uint64_t step = 0; !finished; ++step) {
    ASSERT_LT(step, 1000);
    BootId first;
    first.FreeMany(6);
    first.machine.data->FailAfter(step / 4);
    first.FoundAndFree(kFirstOfMany + 6);
    first.Run(20ms);
    finished = first.machine.FileCount("range-copy-") == 4;
    BootId second(first.Crash());
    ASSERT_TRUE(second.started.ok()) << second.started;
    EXPECT_EQ(second.disk_id(), first.disk_id());
    for (RangeId i = 0; i < 6; ++i) EXPECT_TRUE(second.HasMarkOf(kFirstOfMany + i));
  }
}

TEST_F(RecoveryTest, TheLossOfTheArchiveIsNoticed) {
  BootId first;
  first.FreeMany(10);
  first.RollJournal();
  Machine machine = first.Crash();
  machine.RemoveData("node-removal-marks", "marks");
  BootId second(std::move(machine));
  EXPECT_EQ(second.disk_id(), first.disk_id());
  EXPECT_EQ(second.machine.FileCount("node-removal-marks"), 2);
  machine = second.Crash();
  machine.RemoveData("node-removal-marks");
  BootId third(std::move(machine));
  EXPECT_NE(third.disk_id(), first.disk_id());
  EXPECT_EQ(BootId(third.Crash()).disk_id(), third.disk_id());
}

TEST_F(RecoveryTest, ARangeMayReturnAfterItsMarkWasArchived) {
  BootId first;
  first.FreeMany(10);
  Replica& replica = first.node.Obtain(kFirstOfMany);
  {
    const std::lock_guard lock(replica);
    replica.Fence({.range = kFirstOfMany, .epoch = 999, .found = Descriptor{kFirstOfMany}});
  }
  first.WriteAndFlush(kFirstOfMany);
  BootId second(first.Crash());
  EXPECT_EQ(second.disk_id(), first.disk_id());
  EXPECT_EQ(second.node.Obtain(kFirstOfMany).contents()->applied(), replica.contents()->applied());
}

TEST_F(RecoveryTest, AStartForgetsTheOldestOfTooManyMarksUnderANewDiskId) {
  BootId first;
  first.Populate();
  first.FreeMany(60);
  first.RollJournal();
  first.RepeatReceipts();
  BootId second(first.StopCleanly());
  EXPECT_NE(second.disk_id(), first.disk_id());
  EXPECT_EQ(second.standing(kQuiet), Standing::kRestarted);
  BootId third(second.Crash());
  EXPECT_EQ(third.disk_id(), second.disk_id());
  EXPECT_LE(third.MarkCount(), 26);
  for (RangeId i = 36; i < 60; ++i) EXPECT_TRUE(third.HasMarkOf(kFirstOfMany + i));
}

}  // namespace
}  // namespace weir::replica
