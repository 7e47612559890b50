#include "memory/replica/feed/log_archive.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "common/io/disk/memory_disk.h"
#include "memory/replica/feed/log_recorder.h"
#include "memory/replica/node.h"
#include "protocol/wire/operations.h"

namespace weir::replica {
namespace {

constexpr log::StreamId kStream = 9;
constexpr RangeId kRange = 7;

std::string RecordAt(Position position, std::string_view key, std::string_view value) {
  Buffer bytes;
  bytes.Extend(log::Record::kHeaderSize);
  Encode(bytes, log::Write{5, 1, 0, "", 1}, log::Mutation{key, value});
  return std::string(log::Record::Close(bytes, kRange, {position}, log::Kind::kWrites, {}).bytes());
}

class LogArchiveTest : public testing::Test {
 protected:
  // Returns where its record starts.
  Position Put(std::string_view key, std::string_view value) {
    const std::string record = RecordAt(end_, key, value);
    const pool::Block block = HeapBlock(record.size());
    archive_->Append(piece_, {block->data(), record.copy(block->data(), record.size())}, block);
    return std::exchange(end_, end_ + record.size());
  }

  LogFile Store(const Bounds& keys = {}) {
    archive_->Close(std::exchange(piece_, archive_->Begin(kRange, kStream, end_)), keys, 8000);
    LogArchive::Unwritten piece = archive_->TakeUnwritten(/*now=*/0).value();
    LogFileWriter writer(disk_, piece.file, piece.spans, piece.keys);
    while (!writer.Step().value()) continue;
    EXPECT_TRUE(archive_->NeedsJournal(kRange, end_));
    archive_->EndWrite(piece.id, /*stored=*/true);
    EXPECT_FALSE(archive_->NeedsJournal(kRange, end_));
    return piece.file;
  }

  // The key of the first change there, or the kind of failure.
  std::string Read(Position position) {
    const absl::StatusOr<Changes> changes = archive_->Read(
        {.from = {kStream, position}, .to = position + 1, .count_wanted = 1, .size_wanted = 1});
    if (!changes.ok()) return absl::StatusCodeToString(changes.status().code());
    wire::FeedEntry entry;
    EXPECT_TRUE(Decode(changes->entries.view(), entry));
    return std::string(entry.change.key);
  }

  io::MemoryDisk disk_;
  std::optional<LogArchive> archive_{disk_};
  Position end_ = 100;
  LogArchive::PieceId piece_ = archive_->Begin(kRange, kStream, end_);
};

TEST_F(LogArchiveTest, FindsRecordsOfAnySizeInMemoryAndAfterARestart) {
  std::map<Position, std::string> keys;
  for (size_t size = 0; size < 3 * kMiB; size += size < 9000 ? 13 : 3 * size) {
    keys[Put(std::to_string(size), std::string(size, 'v'))] = std::to_string(size);
  }
  for (const auto& [position, key] : keys) ASSERT_EQ(Read(position), key);
  EXPECT_EQ(Read(end_), "UNAVAILABLE");
  Store();
  ASSERT_TRUE(archive_.emplace(disk_).Load().ok());
  for (const auto& [position, key] : keys) ASSERT_EQ(Read(position), key);
  EXPECT_EQ(Read(99), "NOT_FOUND");
  EXPECT_EQ(Read(end_), "NOT_FOUND");
}

TEST_F(LogArchiveTest, MergesAdjacentFilesIfAsked) {
  const Position start = Put("a", "v");
  Store();
  Put("b", "v");
  Store();
  EXPECT_EQ(archive_->List(0).extents.size(), 2);
  EXPECT_THAT(archive_->List(0, /*merged=*/true).extents,
              testing::ElementsAre(wire::LogExtent{kStream, start, end_}));
}

TEST_F(LogArchiveTest, ExcusesWhatItWillWriteOrHasRemovedButNoFileThatItLost) {
  Put("old", "v");
  const LogFile old = Store();
  Put("lost", "v");
  const LogFile lost = Store();
  ASSERT_TRUE(archive_->Remove(archive_->TakeOldest(old.kept_until).value().first).ok());
  ASSERT_TRUE(disk_.Remove(lost.name()).ok());
  EXPECT_THAT(archive_->List(0).extents, testing::ElementsAre(lost));

  archive_->ScrubNext();
  const wire::ListLogFiles::Reply page = archive_->List(0);
  EXPECT_THAT(page.extents, testing::IsEmpty());
  EXPECT_THAT(page.damaged.value, testing::ElementsAre(lost));
  EXPECT_THAT(page.excused.value,
              testing::ElementsAre(wire::LogExtent{kStream, end_, wire::FeedPlace::kSealed},
                                   wire::LogExtent{kStream, old.start, old.end}));

  LogFile copy = lost;
  const LogArchive::PieceId piece = archive_->BeginCopy(copy).value();
  EXPECT_NE(copy.name(), lost.name());
  EXPECT_FALSE(archive_->TakeOldest(0));
  archive_->EndWrite(piece, /*stored=*/true);
  EXPECT_EQ(archive_->TakeOldest(0).value().second, lost);
}

TEST_F(LogArchiveTest, AValueNeverPassesForARecord) {
  const Position inside = end_ + RecordAt(end_, "k", "").size();
  Put("k", RecordAt(inside, "other", "v"));
  const Position large = Put("l", std::string(20 * kKiB, 'v'));
  for (const bool stored : {false, true}) {
    if (stored) Store();
    EXPECT_EQ(Read(inside), "INVALID_ARGUMENT");
    EXPECT_EQ(Read(large + 10 * kKiB), "INVALID_ARGUMENT");
  }
}

TEST_F(LogArchiveTest, DamageFailsOnlyTheReadsThatNeedIt) {
  const Position first = Put("a", std::string(10 * kKiB, 'v'));
  const Position second = Put("b", "v");
  disk_.FlipBit(Store().name(), 8000);
  EXPECT_EQ(Read(first), "DATA_LOSS");
  EXPECT_EQ(Read(second), "b");
}

TEST_F(LogArchiveTest, APurgeOfAnyKeysTakesAJoinWhoseRetryTableHoldsAValue) {
  for (const std::string_view value : {"", "phone"}) {
    log::RangeState state{.range = {kRange, {"x", "z"}}};
    state.feed.streams.push_back({kStream});
    Buffer outcome;
    wire::EncodeOutcome(outcome, {.old_value = value});
    log::RetryTable retries;
    retries.Add({5, 1, 0, outcome.view()});
    Buffer bytes;
    bytes.Extend(log::Record::kHeaderSize);
    Encode(bytes, log::Join{"z", 1, Encoded(retries.ToImage())});
    LogRecorder recorder(*archive_, kRange);
    recorder.Restart(state);
    recorder.OnApplied(log::Record::Close(bytes, kRange, {}, log::Kind::kJoin, {}), HeapBlock(1),
                       state);
    recorder.Stop();
    ASSERT_TRUE(archive_->Purge({"a", "b"}, archive_->EndedPieces()).ok());
    EXPECT_EQ(archive_->EndedPieces().empty(), !value.empty());
    ASSERT_TRUE(archive_->Purge({}, archive_->EndedPieces()).ok());
  }
}

TEST_F(LogArchiveTest, APurgeSparesOtherKeysAndThePiecesThatWereOpen) {
  const Position purged = Put("a", "v");
  Store({"a", "b"});
  const Position other = Put("c", "v");
  Store({"c", std::string(kKeySizeMax, 'd')});
  const std::vector<LogArchive::PieceId> ended = archive_->EndedPieces();
  const Position later = Put("a", "v");
  Store({"a", "b"});
  ASSERT_TRUE(archive_->Purge({"", "c"}, ended).ok());
  EXPECT_THAT((std::vector{Read(purged), Read(other), Read(later)}),
              testing::ElementsAre("NOT_FOUND", "c", "a"));
  EXPECT_EQ(disk_.List()->size(), 2);
}

// This sample is never to be changed.
TEST_F(LogArchiveTest, ReadsTheGoldenFile) {
  io::SectorBuffer sector(io::kSectorSize);
  std::ranges::copy(absl::HexStringToBytes(
                        "709c192dac91b070000066bda43727a7af5064000000000000003800000003020000640000"
                        "000000000005000000000000000100000000000000000001016b0101760161017a"),
                    sector.data());
  const std::string name =
      "feed1-0000000000000009-0000000000000064-000000000000009c-0000000000002328";
  ASSERT_TRUE(disk_.Create(name).value()->Write(0, sector.view()).ok());
  ASSERT_TRUE(archive_.emplace(disk_).Load().ok());
  EXPECT_EQ(Read(100), "k");
  EXPECT_FALSE(archive_->TakeOldest(8999));
  EXPECT_EQ(archive_->TakeOldest(9000).value().second.ReadKeys(disk_).value(), (Bounds{"a", "z"}));
}

}  // namespace
}  // namespace weir::replica
