#include <gmock/gmock.h>

#include <random>

#include "memory/store/test_rig.h"

namespace weir::store {
namespace {

class FileCacheTest : public testing::Test {
 protected:
  static constexpr uint64_t kChunkKeyCount = 200;

  void Fill(Tree& tree, uint64_t first, uint64_t end) {
    for (uint64_t i = first; i < end; ++i) rig_.log.Write(tree, NumberedKey(i), value_);
  }

  // Returns the share that needed the disk.
  double Read(Tree& tree, uint64_t first, uint64_t end, size_t count) {
    size_t cold_count = 0;
    for (size_t i = 0; i < count; ++i) {
      Lookup lookup = tree.Get(NumberedKey(first + random_() % (end - first)), kNewest);
      cold_count += lookup.cold ? 1 : 0;
      EXPECT_EQ(Answer(std::move(lookup)).value(), value_);
      rig_.background.RunAll();
    }
    return static_cast<double>(cold_count) / static_cast<double>(count);
  }

  const std::string value_ = std::string(300, 'v');
  std::mt19937_64 random_{1};
  Rig rig_{{.file_size = 64 * kKiB}, 640 * kKiB};
  std::unique_ptr<Tree> tree_ = rig_.engine->NewTree({}, 1);
};

TEST_F(FileCacheTest, EvenReadsLoadAlmostNothingButAPopularChunkIsLoaded) {
  constexpr uint64_t kCount = 80 * kChunkKeyCount;
  Fill(*tree_, 0, kCount);
  Flush(*tree_);
  const uint64_t loaded = CounterValue("cache_loaded_bytes");
  EXPECT_GT(Read(*tree_, 0, kCount, 10000), 0.8);
  EXPECT_LE(CounterValue("cache_loaded_bytes") - loaded, 2 * 64 * kKiB);
  Read(*tree_, 5100, 5200, 3000);
  EXPECT_EQ(Read(*tree_, 5100, 5200, 100), 0);
}

TEST_F(FileCacheTest, ATreeThatGetsOnlyHedgesDisplacesNothing) {
  const auto hedged = rig_.engine->NewTree({}, 2);
  for (uint64_t round = 0; round < 40; ++round) {
    for (Tree* tree : {tree_.get(), hedged.get()}) {
      Fill(*tree, 0, kChunkKeyCount);
      Read(*tree, 0, kChunkKeyCount, tree == hedged.get() ? 5 : kChunkKeyCount);
      Flush(*tree);
    }
    ASSERT_EQ(Read(*tree_, 0, kChunkKeyCount, 50), 0);
  }
  Fill(*hedged, 0, 20 * kChunkKeyCount);
  Read(*hedged, 0, kChunkKeyCount, kChunkKeyCount);
  Flush(*hedged);
  EXPECT_EQ(Read(*tree_, 0, kChunkKeyCount, 50), 0);
  EXPECT_GT(Read(*hedged, 0, 20 * kChunkKeyCount, 100), 0.3);
}

TEST_F(FileCacheTest, AColdLookupNamesItsReadAndSurvivesItsFailure) {
  Fill(*tree_, 0, 30 * kChunkKeyCount);
  Flush(*tree_);
  size_t cold_count = 0;
  for (uint64_t i = 0; i < 30 * kChunkKeyCount; i += 50) {
    Lookup lookup = tree_->Get(NumberedKey(i), kNewest);
    if (!lookup.cold) continue;
    ASSERT_EQ(Answer(tree_->Get(NumberedKey(i), kNewest)).value(), value_);  // Opens the file.
    const std::optional<io::ReadRequest> read = lookup.cold->Advance().read;
    ASSERT_TRUE(read);
    if (++cold_count % 2 == 0) {
      ASSERT_TRUE(read->file->Read(read->offset, read->Allocate()).ok());
      EXPECT_EQ(lookup.cold->Advance().value, value_);
    } else {
      EXPECT_EQ(lookup.cold->Run().value().value, value_);
    }
  }
  EXPECT_GT(cold_count, 50);
}

TEST_F(FileCacheTest, AShortScanOfAscendingKeysReadsOneRun) {
  for (uint64_t i = 0; i < 10; ++i) {
    rig_.log.Write(*tree_, NumberedKey(i), "v");
    Flush(*tree_);
  }
  ASSERT_TRUE(rig_.engine->Save(1, {tree_->Files()}).ok());
  tree_ = nullptr;
  rig_.Reopen();
  tree_ = rig_.engine->OpenTree(rig_.recovered.at(0).checkpoint.files, 1);
  const uint64_t before = CounterValue("cold_reads");
  ASSERT_TRUE(ReadPage(*tree_->Scan({{}, false, kNewest, 1, kMiB})).ok());
  EXPECT_EQ(CounterValue("cold_reads") - before, 1);
}

TEST_F(FileCacheTest, PagesOfOneLargeValueReadEachOnce) {
  Rig rig({}, 0);
  const auto tree = rig.engine->NewTree({}, 1);
  Rows written;
  for (uint64_t i = 0; i < 10; ++i) {
    written.emplace_back(NumberedKey(i) + (i % 2 == 0 ? "" : "/long"), std::string(kMiB, 'v'));
    rig.log.Write(*tree, written.back().first, written.back().second);
  }
  Flush(*tree);
  const uint64_t before = CounterValue("cold_reads");
  EXPECT_TRUE(ScanAll(*tree).value() == written);
  EXPECT_EQ(CounterValue("cold_reads") - before, written.size());
}

TEST_F(FileCacheTest, AScanReadsNoLargeBlockOfARunThatItDoesNotReach) {
  const std::string large(100 * kKiB, 'v');
  for (uint64_t i = 0; i < 10; ++i) {
    rig_.log.Write(*tree_, NumberedKey(i), large);
    Flush(*tree_);
  }
  for (const bool reverse : {false, true}) {
    const uint64_t before = CounterValue("cold_reads");
    Rows rows;
    AppendRows(ReadPage(*tree_->Scan({{}, reverse, kNewest, 1, kMiB})).value(), rows);
    EXPECT_EQ(rows, (Rows{{NumberedKey(reverse ? 9 : 0), large}}));
    EXPECT_LE(CounterValue("cold_reads") - before, 1);
  }
  EXPECT_GT(tree_->Scan({{}, false, kNewest, 1, kKiB})->Cost().memory_size, 10 * large.size());
}

// Fewer bits go to each key of a small group, so most runs must refuse it by its group.
TEST(Filter, AbsentKeysOfSmallGroupsAlmostNeverRead) {
  constexpr uint64_t kTripCount = 8000;
  const auto key = [](uint64_t trip, int field) {
    return fmt::format("ledger/{{trip:{:016x}}}field{}", trip * 0x9e3779b97f4a7c15, field);
  };
  Rig rig({}, 0);
  const auto tree = rig.engine->NewTree({}, 1);
  for (uint64_t trip = 1; trip <= kTripCount; ++trip) {
    for (int field = 0; field < 5; ++field) rig.log.Write(*tree, key(trip, field), "value");
    if (trip % (kTripCount / 16) == 0) Flush(*tree);
  }
  for (const auto [first_trip, percent] : {std::array<uint64_t, 2>{1, 2}, {kTripCount + 1, 1}}) {
    const uint64_t reads = rig.disk->read_count();
    for (uint64_t i = 0; i < kTripCount; ++i) {
      ASSERT_FALSE(Answer(tree->Get(key(first_trip + i, 5), kNewest)).value());
    }
    EXPECT_LT(rig.disk->read_count() - reads, kTripCount * percent / 100);
  }
}

}  // namespace
}  // namespace weir::store
