#include "memory/journal/journal.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <latch>
#include <random>
#include <thread>

#include "common/base/codec.h"
#include "common/io/disk/memory_disk.h"
#include "common/io/disk/posix_disk.h"
#include "common/io/disk/temporary_folder.h"
#include "common/io/loop/thread_pool.h"
#include "common/io/net/test_peer.h"
#include "memory/journal/format.h"
#include "memory/journal/paced_executor.h"

namespace weir::journal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kExtentSize = 2 * io::kSectorSize;

struct ManualExecutor final : io::Executor {
  void Submit(Task task) override { tasks.push_back(std::move(task)); }
  bool RunOne() {
    if (tasks.empty()) return false;
    Task task = std::move(tasks.front());
    tasks.pop_front();
    task();
    return true;
  }
  std::deque<Task> tasks;
};

struct Logged {
  Offset offset = 0;
  RangeId range = 0;
  uint8_t kind = 0;
  std::string bytes;
  bool operator==(const Logged&) const = default;
};

// One run of a journal, from Open() to a crash.
struct DiskId {
  explicit DiskId(io::Disk& disk, const Journal::Options& options = {.file_size = 64 * kKiB}) {
    auto opened = Journal::Open(
        disk, writer, background, options,
        [&](Offset at, const Entry& e) {
          replayed.push_back({at, e.range, e.kind, std::string(e.bytes)});
        },
        [&](Offset end) { gap_ends.push_back(end); });
    status = opened.status();
    if (opened.ok()) journal = *std::move(opened);
  }

  Logged Append(size_t size) const {
    const Offset offset = journal->end();
    auto bytes = std::make_shared<std::string>(Encoded(offset));
    bytes->resize(size, static_cast<char>(size));
    const Logged logged{offset, ~offset, static_cast<uint8_t>(size), *bytes};
    journal->Append({logged.range, logged.kind, *bytes}, bytes);
    return logged;
  }
  void Settle() {
    while (writer.RunOne() || background.RunOne()) {
    }
  }
  // Each in a commit of its own.
  std::vector<Logged> Commit(size_t count, size_t size) {
    std::vector<Logged> logged;
    for (; logged.size() < count; Settle()) logged.push_back(Append(size));
    return logged;
  }

  ManualExecutor writer;
  ManualExecutor background;
  std::vector<Logged> replayed;
  std::vector<Offset> gap_ends;
  absl::Status status;
  std::unique_ptr<Journal> journal;
};

std::vector<Logged> Survivors(const io::MemoryDisk& disk, uint64_t seed = 0) {
  return DiskId(*disk.AfterPowerCut(seed)).replayed;
}

TEST(Journal, EntriesOfAnySizeSurviveThoughNobodyWaited) {
  io::MemoryDisk disk;
  DiskId disk_id(disk);
  std::vector<Logged> logged;
  for (const size_t size : {0, 1, 3960, 3964, 3965, 65000, 16 << 20, 400}) {
    logged.push_back(disk_id.Append(size));
  }
  disk_id.Settle();
  for (uint64_t seed = 0; seed < 4; ++seed) EXPECT_TRUE(Survivors(disk, seed) == logged);
}

TEST(Journal, NoCommitToADeletedFileSucceeds) {
  io::MemoryDisk disk;
  DiskId disk_id(disk);
  disk_id.Commit(1, 1);
  ASSERT_TRUE(disk.Remove(FileName(1)).ok());
  disk_id.Append(1);
  std::optional<bool> durable;
  disk_id.journal->WhenDurable([&](bool result) { durable = result; });
  disk_id.Settle();
  EXPECT_EQ(durable, false);
  EXPECT_EQ(disk_id.journal->deleted_below(), disk_id.journal->end());
}

TEST(Journal, OneCommitServesAllWhoWaitAndReleasesTheBytes) {
  io::MemoryDisk disk;
  DiskId disk_id(disk);
  disk_id.Commit(1, 1);  // Opens a file and prepares the next.
  const uint64_t written = disk.written_bytes();
  const auto owner = std::make_shared<std::string>(400, 'x');
  std::vector<int> order;
  for (int i = 0; i < 3; ++i) {
    disk_id.journal->Append({1, 1, *owner}, owner);
    disk_id.journal->WhenDurable([&, i](bool durable) { order.push_back(durable ? i : -1); });
  }
  EXPECT_THAT(order, IsEmpty());
  disk_id.Settle();
  EXPECT_THAT(order, ElementsAre(0, 1, 2));
  EXPECT_EQ(owner.use_count(), 1);

  disk_id.journal->WhenDurable([&](bool) { order.clear(); });
  EXPECT_EQ(order.size(), 3);
  disk_id.Settle();
  EXPECT_THAT(order, IsEmpty());
  EXPECT_EQ(disk.written_bytes() - written, io::kSectorSize);
}

TEST(Journal, TheWriterNeverNeedsTheBackground) {
  io::MemoryDisk disk;
  DiskId disk_id(disk);
  for (int i = 0; i < 20; ++i) disk_id.Append(30000);
  EXPECT_TRUE(disk_id.writer.RunOne());
  EXPECT_EQ(Survivors(disk).size(), 20);
}

TEST(Journal, AnIdleOneTakesLittleDisk) {
  io::MemoryDisk disk;
  DiskId disk_id(disk, {});
  disk_id.Commit(1, 100);
  EXPECT_LE(disk.used_bytes(), 5 * kMiB + kExtentSize);
  EXPECT_EQ(disk_id.journal->disk_bytes() + kExtentSize, disk.used_bytes());
}

TEST(Journal, EntriesTrimmedBeforeTheirTurnAreNeverWritten) {
  io::MemoryDisk disk;
  DiskId disk_id(disk, {.file_size = 64 * kKiB, .skip_trimmed = true});
  const Logged first = disk_id.Commit(1, 100).front();
  for (int i = 0; i < 10; ++i) disk_id.Append(1000);
  disk_id.journal->Trim(disk_id.journal->end());
  const Logged last = disk_id.Append(200);
  disk_id.Settle();
  EXPECT_TRUE(Survivors(disk) == std::vector({first, last}));
}

TEST(Journal, EntriesOfRangeZeroAreWrittenThoughTheyAreTrimmed) {
  io::MemoryDisk disk;
  DiskId disk_id(disk, {.file_size = 64 * kKiB, .skip_trimmed = true});
  disk_id.Append(1000);
  const Logged kept{disk_id.journal->end(), 0, 7, "gap"};
  disk_id.journal->Append({kept.range, kept.kind, kept.bytes}, nullptr);
  disk_id.journal->Trim(disk_id.journal->end());
  disk_id.Settle();
  EXPECT_TRUE(Survivors(disk) == std::vector({kept}));
}

TEST(Journal, TheNoteIsSavedBeforeAFileIsRetiredAndOutlastsRestarts) {
  io::MemoryDisk disk;
  DiskId disk_id(disk);
  disk_id.Commit(40, 1000);
  disk_id.journal->SetNote("note");
  disk_id.journal->Trim(disk_id.journal->end());
  disk_id.Settle();
  const auto copy = disk.AfterPowerCut(1);
  DiskId(*copy).Commit(40, 1000);
  EXPECT_EQ(DiskId(*copy).journal->note(), "note");
}

TEST(Journal, AnErasureLeavesNoEarlierBytesEvenInRecycledFiles) {
  const std::string secret(64, 'x');
  io::MemoryDisk disk;
  DiskId disk_id(disk);
  Journal& journal = *disk_id.journal;
  disk_id.Commit(60, 256 * 30 + 'x');
  journal.Trim(journal.end());
  disk_id.Commit(20, 1);
  ASSERT_TRUE(disk.HoldsBytes(secret));

  journal.BeginErasure();
  std::vector<Logged> needed;
  for (int count = 0; journal.ErasureNeeds() == 0; ++count) {
    ASSERT_LT(count, 10);
    needed = disk_id.Commit(1, 2);
  }
  journal.Trim(journal.ErasureNeeds().value());
  disk_id.Settle();
  EXPECT_FALSE(journal.ErasureNeeds());
  EXPECT_FALSE(disk.AfterPowerCut(0)->HoldsBytes(secret));
  EXPECT_TRUE(Survivors(disk) == needed);
}

TEST(Journal, TrimmedFilesAreRecycledAndTheirOldFramesStayDead) {
  io::MemoryDisk disk;
  DiskId disk_id(disk);
  disk_id.Commit(200, 1000);
  disk_id.Commit(1, 100000);
  const uint64_t created = io::CounterValue("weir_journal_created_files_total");
  for (int round = 0; round < 100; ++round) {
    disk_id.journal->Trim(disk_id.journal->end());
    const Logged last = disk_id.Commit(7, 1000).back();
    const std::vector<Logged> survivors = Survivors(disk);
    ASSERT_TRUE(survivors.back() == last);
    ASSERT_LT(survivors.size(), 32);
  }
  EXPECT_EQ(io::CounterValue("weir_journal_created_files_total"), created);
  EXPECT_LE(disk.used_bytes(), 6 * 64 * kKiB + kExtentSize);
  EXPECT_EQ(disk_id.journal->disk_bytes() + kExtentSize, disk.used_bytes());
}

TEST(Journal, RecyclingKeepsTheFilesOfTheExtentAndReplacesALostOne) {
  io::MemoryDisk disk;
  DiskId run(disk);
  const auto recycle = [&] {
    run.Commit(3, 60000);
    run.journal->Trim(run.journal->end());
    run.Settle();
  };
  ASSERT_TRUE(disk.Remove(kExtentCopyFile).ok());
  recycle();
  const auto copy = disk.Open(kExtentCopyFile).value();
  recycle();
  io::SectorBuffer bytes(1);
  ASSERT_TRUE(copy->Read(0, bytes.span()).ok());
  EXPECT_NE(bytes.view().find(io::LoadSmallFile(disk, kExtentFile).value()),
            std::string_view::npos);
}

TEST(Journal, ABusyOneKeepsTheSparesThatItsNextBurstNeeds) {
  io::MemoryDisk disk;
  DiskId disk_id(disk, {.file_size = 64 * kKiB, .spare_count_max = 32});
  disk_id.journal->Fit(128 * kKiB, 2 * kMiB);
  uint64_t created = 0;
  for (int burst = 0; burst < 6; ++burst) {
    if (burst == 2) created = io::CounterValue("weir_journal_created_files_total");
    disk_id.Commit(16, 60000);
    disk_id.journal->Trim(disk_id.journal->end());
    disk_id.Settle();
  }
  EXPECT_EQ(io::CounterValue("weir_journal_created_files_total"), created);
  disk_id.journal->Fit(128 * kKiB, 0);
  disk_id.Settle();
  EXPECT_LE(disk_id.journal->disk_bytes(), 128 * kKiB);
}

// A journal that has needed 24 files once, and now needs one.
class JournalAfterABurst : public testing::Test {
 protected:
  JournalAfterABurst() {
    journal_.Fit(128 * kKiB, 2 * kMiB);
    run_.Commit(24, 256 * 230 + 'x');
    Write(1);
  }

  void Write(int file_count) {
    for (int i = 0; i < file_count; ++i) {
      journal_.Trim(journal_.end());
      run_.Commit(1, 256 * 230 + 1);
    }
  }

  io::MemoryDisk disk_;
  DiskId run_{disk_, {.file_size = 64 * kKiB, .spare_count_max = 32}};
  Journal& journal_ = *run_.journal;
};

TEST_F(JournalAfterABurst, HasAShortLapAtOnceAndFreesTheRestSlowly) {
  const auto is_numbered = [](const std::string& name) { return ParseFileName(name).has_value(); };
  EXPECT_LE(std::ranges::count_if(*disk_.List(), is_numbered), 5);
  journal_.Fit(128 * kKiB, 256 * kKiB);
  Write(4);
  EXPECT_GE(disk_.used_bytes(), 20 * 64 * kKiB);
  EXPECT_EQ(journal_.disk_bytes() + kExtentSize, disk_.used_bytes());
  Write(80);
  EXPECT_LE(disk_.used_bytes(), 5 * 64 * kKiB + kExtentSize);
}

TEST_F(JournalAfterABurst, ErasesTheFilesThatWereSetAside) {
  const std::string secret(64, 'x');
  ASSERT_TRUE(disk_.HoldsBytes(secret));
  journal_.BeginErasure();
  for (int count = 0; journal_.ErasureNeeds(); ++count) {
    ASSERT_LT(count, 10);
    Write(1);
  }
  EXPECT_FALSE(disk_.AfterPowerCut(0)->HoldsBytes(secret));
}

TEST(Journal, ACommitOfManyFramesSurvives) {
  io::MemoryDisk disk;
  DiskId disk_id(disk, {});
  std::vector<Logged> logged;
  while (logged.size() < 100) logged.push_back(disk_id.Append(400000));
  disk_id.Settle();
  EXPECT_TRUE(Survivors(disk) == logged);
}

TEST(Journal, SparesOutlastARestart) {
  io::MemoryDisk disk;
  DiskId first(disk);
  first.Commit(100, 1000);
  first.journal->Trim(first.journal->end());
  first.Settle();
  const std::vector<std::string> names = *disk.List();
  DiskId second(disk);
  const std::vector<Logged> logged = second.Commit(20, 1000);
  EXPECT_EQ(*disk.List(), names);
  EXPECT_EQ(second.journal->disk_bytes() + kExtentSize, disk.used_bytes());
  EXPECT_TRUE(Survivors(disk).back() == logged.back());
}

TEST(Journal, OffsetsGoOnAcrossRestarts) {
  io::MemoryDisk disk;
  Offset end = 1000000;
  for (int restart = 0; restart < 6; ++restart) {
    DiskId disk_id(disk, {.file_size = 64 * kKiB, .offset_min = 1000000});
    EXPECT_EQ(disk_id.journal->end(), end);
    disk_id.Commit(restart % 2, 100);
    end = disk_id.journal->end();
    disk_id.journal->Trim(end);
    disk_id.Settle();
  }
  EXPECT_EQ(DiskId(disk, {.offset_min = 2 * end}).Commit(1, 1)[0].offset, 2 * end);
  EXPECT_EQ(Survivors(disk).back().offset, 2 * end);
}

TEST(Journal, AFailedWriteOrSyncIsFinal) {
  for (const auto fail : {&io::MemoryDisk::FailWrites, &io::MemoryDisk::FailSyncs}) {
    io::MemoryDisk disk;
    DiskId disk_id(disk);
    disk_id.Commit(1, 100);
    std::vector<bool> outcomes;
    for (const bool failing : {true, false}) {
      (disk.*fail)(failing);
      disk_id.Append(100);
      disk_id.journal->WhenDurable([&](bool durable) { outcomes.push_back(durable); });
      disk_id.Settle();
    }
    EXPECT_THAT(outcomes, ElementsAre(false, false));
    EXPECT_FALSE(disk_id.journal->failure().ok());
  }
}

TEST(Journal, RefusesANewerFormatAndLeavesOtherFilesAlone) {
  io::MemoryDisk disk;
  ASSERT_TRUE(disk.Create("journal-notes").ok());
  DiskId(disk).Commit(1, 100);
  io::SectorBuffer frame(1);
  Save(frame.data(), FrameHeader{.stamp = FrameStamp(1, 0), .version = kFormatVersion + 1});
  Save(frame.data(), FrameChecksum(frame.view().substr(0, sizeof(FrameHeader))));
  ASSERT_TRUE((*disk.Open(FileName(1)))->Write(0, frame.view()).ok());
  EXPECT_THAT(DiskId(disk).status.ToString(), testing::HasSubstr("format version 4"));
  EXPECT_THAT(*disk.List(),
              ElementsAre(kExtentFile, kExtentCopyFile, FileName(1), FileName(2), "journal-notes"));
}

// Damage and crashes are meant here, and would fill the test's output.
class JournalFaults : public testing::Test {
 protected:
  JournalFaults() { spdlog::set_level(spdlog::level::off); }
  ~JournalFaults() override { spdlog::set_level(spdlog::level::info); }
};

// 40 commits, 15 to a file. Each fills a sector to the last byte, so that every bit counts.
class JournalDamage : public JournalFaults {
 protected:
  static constexpr size_t kFullSize = 3964;

  static std::string FileOf(size_t entry) { return FileName(1 + entry / 15); }
  static uint64_t PlaceOf(size_t entry) { return entry % 15 * io::kSectorSize; }

  // The entries from `first` up to `end` must be reported lost, at this start and the next two.
  void ExpectGap(size_t first, size_t end) {
    std::vector<Logged> expected = logged_;
    expected.erase(expected.begin() + first, expected.begin() + end);
    for (int start = 0; start < 3; ++start) {
      DiskId disk_id(*disk_);
      ASSERT_TRUE(disk_id.replayed == expected) << first;
      ASSERT_EQ(disk_id.gap_ends.size(), 1) << first;
      ASSERT_EQ(disk_id.gap_ends[0], end < 40    ? logged_[end].offset
                                     : start < 2 ? UINT64_MAX
                                                 : expected.back().offset);
      if (start == 1) expected.push_back(disk_id.Commit(1, 100)[0]);
    }
    disk_ = intact_.Clone();
  }

  io::MemoryDisk intact_;
  const std::vector<Logged> logged_ = DiskId(intact_).Commit(40, kFullSize);
  std::unique_ptr<io::MemoryDisk> disk_ = intact_.Clone();
};

TEST_F(JournalDamage, AnyOneFlippedBitIsPutRight) {
  std::mt19937_64 random(1);
  for (size_t round = 0; round < 16 * sizeof(FrameHeader); ++round) {
    const size_t victim = round % 3 == 0 ? 39 : random() % 40;
    const uint64_t bit = round % 2 == 0 ? round / 2 : random() % (8 * io::kSectorSize);
    disk_ = intact_.Clone();
    disk_->FlipBit(FileOf(victim), 8 * PlaceOf(victim) + bit);
    const DiskId disk_id(*disk_);
    ASSERT_TRUE(disk_id.replayed == logged_ && disk_id.gap_ends.empty()) << round;
  }
}

TEST_F(JournalDamage, ReplayGoesOnPastWorseDamage) {
  for (size_t victim = 0; victim < 40; ++victim) {
    const uint64_t bit = 8 * (PlaceOf(victim) + victim * victim);
    disk_->FlipBit(FileOf(victim), bit);
    disk_->FlipBit(FileOf(victim), bit + 1);
    ASSERT_NO_FATAL_FAILURE(ExpectGap(victim, victim + 1));
  }
}

TEST_F(JournalDamage, WrongBitsInTheLastCommitAreNoTear) {
  std::mt19937_64 random(1);
  for (size_t round = 0; round < 200; ++round) {
    const uint64_t bit = 8 * (PlaceOf(39) + round % sizeof(FrameHeader));
    disk_->FlipBit(FileOf(39), bit);
    disk_->FlipBit(FileOf(39), bit + 1);
    for (size_t more = 0; more < round; ++more) {
      disk_->FlipBit(FileOf(39), 8 * PlaceOf(39) + random() % (8 * io::kSectorSize));
    }
    ASSERT_NO_FATAL_FAILURE(ExpectGap(39, 40)) << round;
  }
}

TEST_F(JournalFaults, AFrameIsTornOnlyIfItLacksAPiece) {
  io::MemoryDisk intact;
  DiskId first(intact);
  const std::vector<Logged> before = first.Commit(1, 1);  // The extent is saved after this one.
  first.Commit(1, 3 * io::kSectorSize + 1);
  for (size_t at = io::kSectorSize; at < 4 * io::kSectorSize; at += kPieceSize) {
    const auto damaged = intact.Clone();
    for (const size_t bit : {800, 900}) damaged->FlipBit(FileName(1), 8 * at + bit);
    EXPECT_THAT(DiskId(*damaged).gap_ends, ElementsAre(UINT64_MAX)) << at;

    const auto torn = intact.Clone();
    const auto file = torn->Open(FileName(1)).value();
    io::SectorBuffer bytes(4 * io::kSectorSize);
    ASSERT_TRUE(file->Read(0, bytes.span()).ok());
    std::fill_n(bytes.data() + at, kPieceSize, 0);
    ASSERT_TRUE(file->Write(0, bytes.view()).ok());
    const DiskId disk_id(*torn);
    EXPECT_TRUE(disk_id.replayed == before && disk_id.gap_ends.empty()) << at;
  }
}

TEST_F(JournalDamage, ACutOrMissingFileIsAGap) {
  for (size_t victim = 0; victim < 40; ++victim) {
    const size_t end = std::min<size_t>(victim / 15 * 15 + 15, 40);
    for (const uint64_t extra : {0, 100}) {
      disk_->Truncate(FileOf(victim), PlaceOf(victim) + extra);
      ASSERT_NO_FATAL_FAILURE(ExpectGap(victim, end));
    }
    if (PlaceOf(victim) > 0) continue;
    ASSERT_TRUE(disk_->Remove(FileOf(victim)).ok());
    ASSERT_NO_FATAL_FAILURE(ExpectGap(victim, end));
  }
}

TEST_F(JournalDamage, TheExtentAloneIsNoLossButTheWholeJournalIs) {
  ASSERT_TRUE(disk_->Remove(kExtentFile).ok());
  const DiskId disk_id(*disk_, {.offset_min = 1});
  EXPECT_TRUE(disk_id.replayed == logged_ && disk_id.gap_ends.empty());
  io::MemoryDisk empty;
  EXPECT_THAT(DiskId(empty, {.offset_min = 1}).gap_ends, ElementsAre(UINT64_MAX));
}

TEST_F(JournalDamage, FilesThatAreLostWithTheExtentAreMissed) {
  for (const bool both_copies : {false, true}) {
    for (const size_t victim : {0, 39}) {
      disk_ = intact_.Clone();
      ASSERT_TRUE(disk_->Remove(kExtentFile).ok() && disk_->Remove(FileOf(victim)).ok());
      if (victim == 39) disk_->Remove(FileName(4)).IgnoreError();  // The spare would tell.
      if (both_copies) disk_->Remove(kExtentCopyFile).IgnoreError();
      EXPECT_FALSE(DiskId(*disk_).gap_ends.empty()) << both_copies << " " << victim;
    }
  }
}

TEST_F(JournalDamage, AnOldDiskFallsShortOfADurableEndKeptElsewhere) {
  DiskId later(intact_);
  const Offset reached = later.journal->durable_end();
  EXPECT_THAT(DiskId(*disk_, {.durable_end_min = reached}).gap_ends, IsEmpty());
  later.Commit(1, 1);
  const DiskId old(*disk_, {.durable_end_min = later.journal->durable_end()});
  EXPECT_THAT(old.gap_ends, ElementsAre(UINT64_MAX));
  EXPECT_EQ(old.journal->durable_end(), later.journal->durable_end());
}

TEST_F(JournalDamage, FilesLostWhileItRunsDoNotStopIt) {
  DiskId disk_id(*disk_);
  ASSERT_TRUE(disk_->Remove(FileName(1)).ok());
  disk_->Truncate(FileName(2), 100);
  disk_id.journal->Trim(disk_id.journal->end());
  const std::vector<Logged> logged = disk_id.Commit(60, kFullSize);
  const DiskId next(*disk_);
  EXPECT_TRUE(next.replayed == logged && next.gap_ends.empty());
}

TEST_F(JournalFaults, SparesThatAreLostBeforeTheyAreDroppedDoNotStopIt) {
  io::MemoryDisk disk;
  DiskId disk_id(disk, {.file_size = 64 * kKiB, .spare_count_max = 8});
  disk_id.Commit(8, 60000);
  disk_id.journal->Trim(disk_id.journal->end());
  disk_id.Settle();
  ASSERT_TRUE(disk.Remove(disk.List()->back()).ok());
  disk_id.journal->Fit(128 * kKiB, 0);
  disk_id.Settle();
  const Logged last = disk_id.Commit(2, 60000).back();
  ASSERT_EQ(disk_id.journal->failure(), absl::OkStatus());
  EXPECT_EQ(disk_id.journal->disk_bytes() + kExtentSize, disk.used_bytes());
  const DiskId next(disk);
  EXPECT_TRUE(next.replayed.back() == last && next.gap_ends.empty());
}

TEST_F(JournalFaults, FramesAreValidOnlyUnderTheirOwnFileNumber) {
  io::MemoryDisk disk;
  DiskId(disk).Commit(3, 100);
  ASSERT_TRUE(disk.Rename(FileName(1), FileName(2)).ok());
  EXPECT_THAT(Survivors(disk), IsEmpty());
}

// Otherwise the older file could come back without the newer, and the gap would end the replay.
TEST_F(JournalFaults, ARemovalThatACrashLeftUnsyncedIsSyncedBeforeTheNext) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    io::MemoryDisk disk;
    DiskId first(disk);
    for (int i = 0; i < 3; ++i) first.Append(60000);
    first.writer.RunOne();
    ASSERT_TRUE(disk.Remove(FileName(1)).ok());
    DiskId second(disk, {});
    second.journal->Trim(second.journal->end());
    disk.FailSyncs();
    second.Settle();
    ASSERT_TRUE(Survivors(disk, seed).back() == second.replayed.back()) << seed;
  }
}

TEST(Journal, WaitsForRoomAndLosesNothing) {
  for (const size_t size : {1000, 100000}) {
    io::MemoryDisk disk;
    DiskId disk_id(disk);
    disk.SetCapacity(300 * kKiB);
    std::vector<Logged> logged = disk_id.Commit(100, size);
    std::optional<bool> durable;
    disk_id.journal->WhenDurable([&](bool outcome) { durable = outcome; });
    disk_id.journal->Fit(kMiB, 0);
    disk_id.Settle();
    EXPECT_TRUE(disk_id.journal->wants_room());
    EXPECT_FALSE(durable);

    disk.SetCapacity(kGiB);
    disk_id.journal->Fit(kMiB, 0);
    disk_id.Settle();
    EXPECT_EQ(durable, true);
    EXPECT_FALSE(disk_id.journal->wants_room());
    EXPECT_TRUE(Survivors(disk) == logged);
    EXPECT_EQ(disk_id.journal->disk_bytes() + kExtentSize, disk.used_bytes());
  }
}

TEST_F(JournalFaults, WaitsForRoomInAFileThatWasCutShort) {
  io::MemoryDisk disk;
  DiskId disk_id(disk);
  std::vector<Logged> logged = disk_id.Commit(1, 100);
  disk.Truncate(FileName(1), io::kSectorSize);
  disk.SetCapacity(0);
  std::ranges::copy(disk_id.Commit(3, 100), std::back_inserter(logged));
  EXPECT_TRUE(disk_id.journal->wants_room());

  disk.SetCapacity(kGiB);
  disk_id.journal->LookForRoom();
  disk_id.Settle();
  EXPECT_EQ(disk_id.journal->failure(), absl::OkStatus());
  EXPECT_TRUE(Survivors(disk) == logged);
}

TEST(Journal, OpensOnAFullDiskAgainAndAgain) {
  io::MemoryDisk disk;
  const std::vector<Logged> logged = DiskId(disk).Commit(3, 100);
  disk.SetCapacity(0);
  for (int start = 0; start < 3; ++start) {
    DiskId disk_id(disk);
    ASSERT_EQ(disk_id.status, absl::OkStatus());
    disk_id.Settle();
    EXPECT_TRUE(disk_id.replayed == logged && disk_id.gap_ends.empty());
  }
}

TEST(Journal, CommitsAfterEachStartOnAFullDisk) {
  auto disk = std::make_unique<io::MemoryDisk>();
  std::vector<Logged> logged = DiskId(*disk).Commit(3, 100);
  for (int start = 0; start < 8; ++start) {
    disk = disk->AfterPowerCut(start);
    disk->SetCapacity(0);
    DiskId disk_id(*disk);
    ASSERT_TRUE(disk_id.status.ok() && disk_id.replayed == logged && disk_id.gap_ends.empty())
        << start;
    logged.push_back(disk_id.Commit(1, 100).front());
    EXPECT_EQ(disk_id.journal->durable_end(), disk_id.journal->end()) << start;
  }
}

TEST(Journal, ATornCommitStaysGoneWhenItsFileIsWrittenAgain) {
  const Journal::Options options{.file_size = 4 * kMiB, .spare_count_max = 0};
  io::MemoryDisk disk;
  std::vector<Logged> logged = DiskId(disk, options).Commit(1, 100);
  // Two frames of one commit, of which only the second reaches the disk.
  const auto file = disk.Open(FileName(1)).value();
  io::SectorBuffer frame(io::kSectorSize);
  const Offset end = logged.back().offset + SpanOf({.bytes = logged.back().bytes});
  const Offset second = end + SpanOf({.bytes = logged.back().bytes});
  const Entry torn{1, 1, "torn"};
  FrameBuilder builder(frame.data(),
                       {.stamp = FrameStamp(1, 2 * io::kSectorSize),
                        .entries_size = static_cast<uint32_t>(FrameBuilder::SizeOf(torn)),
                        .previous_end = second,
                        .start = second,
                        .durable_end = end,
                        .file_size = kMiB});
  builder.Add(torn);
  builder.Finish();
  ASSERT_EQ(file->Write(2 * io::kSectorSize, frame.view()), absl::OkStatus());
  ASSERT_EQ(DiskId(disk, options).status, absl::OkStatus());  // It drops the spare.

  disk.SetCapacity(0);
  logged.push_back(DiskId(disk, options).Commit(1, 100).front());
  EXPECT_TRUE(Survivors(disk) == logged);
}

TEST_F(JournalFaults, AStopEndsTheWaitForRoom) {
  io::MemoryDisk disk;
  DiskId disk_id(disk);
  disk.SetCapacity(0);
  disk_id.Commit(1, 10);
  std::optional<bool> durable;
  disk_id.journal->WhenDurable([&](bool outcome) { durable = outcome; });
  disk_id.journal->StopWaitingForRoom();
  disk_id.Settle();
  EXPECT_EQ(durable, false);
}

TEST(Journal, ShrinksToFit) {
  io::MemoryDisk disk;
  DiskId disk_id(disk, {.file_size = 16 * kMiB, .spare_count_max = 16});
  disk_id.Commit(60, kMiB);
  disk_id.journal->Trim(disk_id.journal->end());
  disk_id.Settle();
  EXPECT_GT(disk.used_bytes(), 48 * kMiB);
  disk_id.journal->Fit(4 * kMiB, 0);
  std::vector<Logged> last;
  for (int i = 0; i < 200; ++i) {
    disk_id.journal->Trim(disk_id.journal->end());
    last = disk_id.Commit(1, 100 * kKiB);
  }
  EXPECT_LE(disk.used_bytes(), 5 * kMiB);
  const DiskId next(*disk.AfterPowerCut(0));
  EXPECT_THAT(next.gap_ends, IsEmpty());
  EXPECT_TRUE(next.replayed.back() == last.back());
}

// What the user of a journal knows through a series of crashes.
class Witness {
 public:
  explicit Witness(uint64_t seed) : random_(seed) {}

  // The replay must be an unbroken run of what was appended, from the trim to all that was durable.
  void Check(const std::vector<Logged>& replayed) {
    auto first = logged_.begin();
    if (!replayed.empty()) first = std::ranges::find(logged_, replayed.front());
    ASSERT_LE(replayed.size(), logged_.end() - first);
    ASSERT_TRUE(std::equal(replayed.begin(), replayed.end(), first));
    ASSERT_TRUE(first == logged_.begin() || first->offset <= trimmed_);
    ASSERT_GE(first - logged_.begin() + replayed.size(), durable_count_);
    logged_ = replayed;
    durable_count_ = logged_.size();
  }

  void Step(DiskId& disk_id) {
    const uint64_t choice = random_() % 10;
    if (choice < 4) {
      logged_.push_back(disk_id.Append(random_() % (random_() % 20 == 0 ? 40000 : 6000)));
    } else if (choice < 6) {
      disk_id.journal->WhenDurable([this, count = logged_.size()](bool durable) {
        if (durable) durable_count_ = count;
      });
    } else if (choice < 8) {
      disk_id.writer.RunOne();
    } else if (choice < 9) {
      disk_id.background.RunOne();
    } else if (durable_count_ > 0) {
      trimmed_ = std::max(trimmed_, logged_[random_() % durable_count_].offset);
      disk_id.journal->Trim(trimmed_);
    }
  }

 private:
  std::mt19937_64 random_;
  std::vector<Logged> logged_;
  size_t durable_count_ = 0;
  Offset trimmed_ = 0;
};

TEST_F(JournalFaults, CrashesAtAnyStepLoseNothingDurableAndReviveNothingLost) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(~seed);
    Witness witness(seed);
    auto disk = std::make_unique<io::MemoryDisk>();
    for (int crash = 0; crash < 12; ++crash) {
      disk->FailAfter(random() % 90);
      DiskId disk_id(*disk, {.file_size = 32 * kKiB, .spare_count_max = seed % 4});
      if (disk_id.journal) {
        ASSERT_THAT(disk_id.gap_ends, IsEmpty());
        ASSERT_NO_FATAL_FAILURE(witness.Check(disk_id.replayed));
        for (int step = 0; step < 300 && disk_id.journal->failure().ok(); ++step)
          witness.Step(disk_id);
      }
      // Otherwise only the process dies, and what it left unsynced stays so.
      if (random() % 3 != 0) disk = disk->AfterPowerCut(random());
    }
  }
}

TEST_F(JournalFaults, NorDoesADiskThatFillsOrAJournalThatShrinks) {
  for (uint64_t seed = 0; seed < 80; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(~seed);
    Witness witness(seed);
    auto disk = std::make_unique<io::MemoryDisk>();
    for (int crash = 0; crash < 8; ++crash) {
      disk->FailAfter(random() % 300);
      DiskId disk_id(*disk, {.file_size = 32 * kKiB});
      if (disk_id.journal) {
        ASSERT_THAT(disk_id.gap_ends, IsEmpty());
        ASSERT_NO_FATAL_FAILURE(witness.Check(disk_id.replayed));
        for (int step = 0; step < 300 && disk_id.journal->failure().ok(); ++step) {
          if (random() % 20 == 0)
            disk->SetCapacity(disk->used_bytes() + random() % 3 * (random() % kKiB) * 64);
          if (random() % 10 == 0)
            disk_id.journal->Fit(random() % (256 * kKiB), seed % 2 * 256 * kKiB);
          witness.Step(disk_id);
        }
        ASSERT_FALSE(absl::IsResourceExhausted(disk_id.journal->failure()));
      }
      disk = disk->AfterPowerCut(random());
    }
  }
}

TEST(PacedExecutor, SpacesOnlyTasksThatFollowWithoutABreak) {
  ManualExecutor inner;
  int count = 0;
  PacedExecutor hourly(inner, 1h);
  for (; count < 2; inner.RunOne()) hourly.Submit([&] { ++count; });

  PacedExecutor paced(inner, 20ms);
  const Instant start = std::chrono::steady_clock::now();
  paced.Submit([&] { paced.Submit([&] { ++count; }); });
  while (inner.RunOne()) {
  }
  EXPECT_EQ(count, 3);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 20ms);
}

TEST(Journal, ThreadsOnARealDisk) {
  constexpr size_t kThreadCount = 3;
  constexpr uint64_t kEntryCount = 3000;
  const io::TemporaryFolder folder;
  const auto disk = *io::OpenPosixDisk(folder.path());
  io::ThreadPool writer("journal", 2);
  io::ThreadPool background("background", 2);
  const auto journal =
      *Journal::Open(*disk, writer, background, {.file_size = 256 * kKiB}, [](auto, auto) {});
  std::latch all_durable(kThreadCount * kEntryCount);
  std::vector<uint64_t> answered(kThreadCount);
  std::vector<std::jthread> threads(kThreadCount);
  for (RangeId range = 0; range < kThreadCount; ++range) {
    threads[range] = std::jthread([&, range] {
      for (uint64_t number = 0; number < kEntryCount; ++number) {
        const auto bytes = std::make_shared<std::string>(Encoded(number, std::string(500, 'x')));
        journal->Append({range, 1, *bytes}, bytes);
        journal->WhenDurable([&, range, number](bool durable) {
          EXPECT_TRUE(durable && answered[range]++ == number);
          all_durable.count_down();
        });
        if (number % 100 == 0) journal->Trim(journal->end() / 2);
      }
    });
  }
  all_durable.wait();
  threads.clear();
  writer.Stop();
  background.Stop();

  const DiskId next(*disk);
  EXPECT_EQ(next.journal->end(), journal->end());
  EXPECT_LE(next.replayed.at(0).offset, journal->end() / 2);
  std::vector<uint64_t> expected(kThreadCount, kEntryCount);
  for (auto entry = next.replayed.rbegin(); entry != next.replayed.rend(); ++entry) {
    ASSERT_EQ(entry->bytes, Encoded(--expected.at(entry->range), std::string(500, 'x')));
  }
}

}  // namespace
}  // namespace weir::journal
