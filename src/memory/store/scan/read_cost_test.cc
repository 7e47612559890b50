#include <gtest/gtest.h>

#include "memory/store/ledger_rig.h"

namespace weir::store {
namespace {

// Its files are far larger than its memory for them.
class ReadCostTest : public testing::Test {
 protected:
  static constexpr uint64_t kKeyCount = 40 * LedgerKeys::kOpenKeys;

  void Load(Tree& tree) {
    for (uint64_t key = 0; key < kKeyCount; ++key) {
      rig_.log.Write(tree, keys_.Key(key), std::string(300, 'v'));
    }
  }

  Rig rig_{{.file_size = 4 * kMiB}, kMiB - 1};
  const std::unique_ptr<Tree> tree_ = rig_.engine->NewTree({}, 1);
  LedgerKeys keys_;
};

TEST_F(ReadCostTest, AColdLookupReadsOneSector) {
  // A node knows that its files do not fit once it has some.
  rig_.log.Write(*tree_, "first", std::string(kMiB, 'v'));
  Flush(*tree_);
  Load(*tree_);
  tree_->Get("first", kNewest);  // Only a tree that is read pads its blocks.
  const uint64_t written = CounterValue("flush_written_bytes");
  Flush(*tree_);
  EXPECT_LT(CounterValue("flush_written_bytes") - written, kKeyCount * 385);
  const uint64_t bytes = CounterValue("cold_read_bytes");
  for (uint64_t key = 0; key < 1000; ++key) {
    ASSERT_TRUE(Answer(tree_->Get(keys_.Key(key), kNewest)).value());
  }
  EXPECT_EQ(CounterValue("cold_read_bytes") - bytes, 1000 * io::kSectorSize);
}

TEST_F(ReadCostTest, PaddedBlocksTakeValuesOfAnySize) {
  std::mt19937_64 random(1);
  Rig rig({.file_size = 32 * kKiB}, 4 * kMiB);
  const auto tree = rig.engine->NewTree({}, 1);
  Rows rows;
  for (uint64_t key = 0; key < 12'000; ++key) {
    rows.emplace_back(NumberedKey(key), std::string(random() % (16 << random() % 11), 'v'));
    rig.log.Write(*tree, rows.back().first, rows.back().second);
  }
  tree->Get("", kNewest);
  Flush(*tree);
  EXPECT_TRUE(ScanAll(*tree).value() == rows);
}

TEST_F(ReadCostTest, AColdGroupTakesOneRead) {
  Load(*tree_);
  Flush(*tree_);
  const uint64_t reads = CounterValue("cold_reads");
  for (uint64_t trip = 0; trip < 1000; ++trip) {
    ASSERT_EQ(ScanAll(*tree_, keys_.Trip(trip)).value().size(), 5);
  }
  EXPECT_LT(CounterValue("cold_reads") - reads, 1020);
}

TEST_F(ReadCostTest, AScanAtAnOldPositionLeapsOverLaterKeys) {
  Rows old{{"a", "1"}, {"ledger/{trip:8", "2"}, {"z", "3"}};
  for (const auto& [key, value] : old) rig_.log.Write(*tree_, key, value);
  const Position at = rig_.log.position;
  Load(*tree_);
  const auto count_pages = [&](bool reverse) {
    Rows rows;
    size_t count = 0;
    for (std::optional<Bounds> rest = Bounds{}; rest; ++count) {
      const Page page = ReadPage(*tree_->Scan({*rest, reverse, at, 10, 64 * kKiB})).value();
      AppendRows(page, rows);
      rest = page.rest;
    }
    if (reverse) std::ranges::reverse(rows);
    EXPECT_EQ(rows, old);
    return count;
  };
  EXPECT_EQ(count_pages(false), 1);
  Flush(*tree_);
  // It passes only the three chunks that hold a row, of eighteen.
  EXPECT_LE(count_pages(false), 12);
  EXPECT_LE(count_pages(true), 12);
}

}  // namespace
}  // namespace weir::store
