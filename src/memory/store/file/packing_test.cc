#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

#include "memory/store/file_set.h"
#include "memory/store/test_rig.h"

namespace weir::store {
namespace {

// Each value is random in its first `noise_size` bytes only.
Rows MakeRows(uint64_t first, uint64_t count, size_t size, size_t noise_size, uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  Rows rows;
  for (uint64_t number = first; number < first + count; ++number) {
    std::string value(size, 'v');
    std::generate_n(value.begin(), noise_size, [&] { return static_cast<char>(random()); });
    rows.emplace_back(NumberedKey(number), std::move(value));
  }
  return rows;
}

struct Replica {
  explicit Replica(size_t file_budget = 0, bool may_pack = true)
      : rig({.may_pack = [may_pack] { return may_pack; }}, file_budget) {}

  void Store(const Rows& rows) {
    for (const auto& [key, value] : rows) rig.log.Write(*tree, key, value);
    tree->Retain({rig.log.position});
    Flush(*tree);
  }
  const SortedFile& file() const { return *tree->Files()->runs.front()->files().front(); }

  Rig rig;
  std::unique_ptr<Tree> tree = rig.engine->NewTree({}, 1);
};

void ExpectRows(Tree& tree, const Rows& rows) {
  for (const auto& [key, value] : rows) ASSERT_EQ(Answer(tree.Get(key, kNewest)).value(), value);
  EXPECT_TRUE(ScanAll(tree).value() == rows);
  EXPECT_TRUE(ScanAll(tree, {}, kNewest, true).value() == Rows(rows.rbegin(), rows.rend()));
}

TEST(PackingTest, PacksOnlyTheChunksThatShrink) {
  Rows rows;
  for (const size_t noise_size : {200, 1000, 200}) {
    std::ranges::copy(MakeRows(rows.size(), 2100, 1000, noise_size), std::back_inserter(rows));
  }
  Replica replica;
  replica.Store(rows);
  const std::span<const Chunk> chunks = replica.file().chunks();
  EXPECT_LT(chunks[0].stored_size, chunks[0].size / 4);
  EXPECT_FALSE(chunks[3].packed());
  EXPECT_TRUE(chunks[5].packed());
  ExpectRows(*replica.tree, rows);

  Replica other(0, /*may_pack=*/false);
  other.tree = other.rig.engine->OpenTree(
      Copy(*replica.rig.engine, *replica.tree->Files(), *other.rig.engine).value(), 1);
  EXPECT_EQ(other.rig.engine->disk_bytes(), replica.rig.engine->disk_bytes());
  ExpectRows(*other.tree, rows);
}

TEST(PackingTest, AFileThatDoesNotShrinkKeepsItsOldBytes) {
  const auto bytes = [](bool may_pack) {
    Replica replica(0, may_pack);
    replica.Store(MakeRows(0, 5000, 300, 300));
    return replica.file().ReadVerified(0, replica.file().ref().size()).value();
  };
  EXPECT_TRUE(bytes(true) == bytes(false));
}

TEST(PackingTest, ChunksAreUnpackedInMemoryWhenWrittenAndWhenLoaded) {
  const Rows rows = MakeRows(0, 5000, 300, 50);
  Replica replica(64 * kMiB);
  replica.Store(rows);
  const auto expect_no_reads = [&] {
    const uint64_t read_count = replica.rig.disk->read_count();
    ExpectRows(*replica.tree, rows);
    EXPECT_EQ(replica.rig.disk->read_count(), read_count);
  };
  expect_no_reads();

  ASSERT_TRUE(replica.rig.engine->Save(1, {replica.tree->Files()}).ok());
  replica.tree = nullptr;
  replica.rig.Reopen();
  replica.tree = replica.rig.engine->OpenTree(replica.rig.recovered.at(0).checkpoint.files, 1);
  ASSERT_LT(replica.file().stored_share(), 0.3);
  ExpectRows(*replica.tree, rows);
  replica.rig.background.RunAll();
  expect_no_reads();
}

TEST(PackingTest, OnlyAThreadUnpacksALargeBlock) {
  const Rows rows = MakeRows(0, 3, kMiB, 100);
  Replica replica;
  replica.Store(rows);
  ExpectRows(*replica.tree, rows);
  const ColdLookup::Step step = replica.tree->Get(rows[1].first, kNewest).cold->Advance();
  EXPECT_FALSE(step.done || step.read);
  EXPECT_GE(step.block_size, kMiB);
  EXPECT_GE(replica.tree->Scan({{}, false, kNewest, 1, 1})->Cost().reply_size, kMiB);
}

TEST(PackingTest, EveryByteIsCovered) {
  spdlog::set_level(spdlog::level::off);
  const Rows rows = MakeRows(0, 60, 300, 50);
  Replica replica;
  replica.Store(rows);
  const SortedFile& file = replica.file();
  ASSERT_TRUE(file.chunks()[0].packed());
  for (uint64_t byte = 0; byte < file.ref().data_size; ++byte) {
    replica.rig.disk->FlipBit(file.stored().name(), 8 * byte + byte % 8);
    ASSERT_TRUE(absl::IsDataLoss(file.ReadVerified(byte, 1).status())) << byte;
    ASSERT_TRUE(absl::IsDataLoss(ScanAll(*replica.tree).status())) << byte;
    replica.rig.disk->FlipBit(file.stored().name(), 8 * byte + byte % 8);
  }
}

TEST(PackingTest, EstimatesAreInBytesOfDisk) {
  Replica replica;
  replica.Store(MakeRows(0, 20'000, 300, 50));
  replica.Store(MakeRows(20'000, 5000, 300, 300));
  replica.Store(MakeRows(0, 20'000, 300, 50, 2));
  const TreeStats before = replica.tree->Stats();
  EXPECT_EQ(before.file_bytes, replica.rig.engine->disk_bytes());
  EXPECT_NEAR(before.unpacked_bytes / (45'000.0 * 310), 1, 0.1);

  const uint64_t written = CounterValue("merge_written_bytes");
  ASSERT_TRUE(Complete(*replica.tree, replica.tree->PlanSweep()).ok());
  const double freed = before.file_bytes - replica.tree->Stats().file_bytes;
  EXPECT_NEAR(before.garbage_bytes / freed, 1, 0.15);
  EXPECT_NEAR(before.sweep.freed_bytes / freed, 1, 0.15);
  EXPECT_NEAR(before.sweep.written_bytes, CounterValue("merge_written_bytes") - written, freed / 5);
}

}  // namespace
}  // namespace weir::store
