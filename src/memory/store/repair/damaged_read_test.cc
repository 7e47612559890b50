#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "memory/store/file_set.h"
#include "memory/store/test_rig.h"

namespace weir::store {
namespace {

constexpr uint64_t kRunKeyCount = 100;
constexpr size_t kRunCount = 3;

// A tree whose runs follow one another in key order. Nothing stays in memory, so every read meets
// the disk.
struct Replica {
  Replica() {
    for (uint64_t number = 0; number < kRunCount * kRunKeyCount; ++number) {
      Write(number, std::string(500, 'v'));
      if ((number + 1) % kRunKeyCount == 0) Flush(*tree);
    }
  }

  void Write(uint64_t number, std::optional<std::string_view> value) {
    rig.log.Write(*tree, NumberedKey(number), value);
  }

  // Counts from the oldest.
  const SortedFile& file(size_t run) const {
    return *tree->Files()->runs.rbegin()[run]->files()[0];
  }
  std::string NameOf(size_t run) const {
    return io::NumberedName(kSortedPrefix, file(run).ref().id);
  }
  uint64_t OffsetOf(size_t run, size_t block) const {
    const SortedFile::Extent extent = file(run).ExtentOf(block);
    return extent.chunk.offset + extent.offset;
  }
  void Damage(size_t run, size_t block) {
    rig.disk->FlipBit(NameOf(run), 8 * OffsetOf(run, block));
  }

  void LoseIndex(size_t run) {
    ASSERT_TRUE(rig.engine->Save(1, {tree->Files()}).ok());
    rig.disk->Truncate(NameOf(run), 0);
    tree = nullptr;
    rig.Reopen();
    tree = rig.engine->OpenTree(rig.recovered.at(0).checkpoint.files, 1);
    ASSERT_TRUE(file(run).stands_in());
  }

  Rig rig{{}, 0};
  std::unique_ptr<Tree> tree = rig.engine->NewTree({}, 1);
};

// The parameter says whether scans go in reverse.
class DamagedScanTest : public testing::TestWithParam<bool> {
 protected:
  DamagedScanTest() { spdlog::set_level(spdlog::level::off); }

  // As an owner does, it takes each page from the first replica that gives it.
  void ExpectWholeScan(Position at = kNewest) {
    for (const uint64_t row_count_max : {uint64_t{1}, uint64_t{7}, UINT64_MAX}) {
      Rows rows;
      for (std::optional<Bounds> rest = Bounds{}; rest;) {
        absl::StatusOr<Page> page;
        for (Replica& copy : copies_) {
          if (page.ok()) break;
          page = ReadPage(*copy.tree->Scan({*rest, GetParam(), at, row_count_max, kMiB}));
        }
        ASSERT_TRUE(page.ok()) << page.status() << " after " << rows.size() << " rows";
        ASSERT_NE(page->rest, rest);
        AppendRows(*page, rows);
        rest = page->rest;
      }
      ASSERT_TRUE(rows == ScanAll(*sound_.tree, {}, at, GetParam()).value());
    }
  }

  void OnAll(absl::FunctionRef<void(Replica&)> change) {
    change(sound_);
    for (Replica& copy : copies_) change(copy);
  }

  Replica sound_;
  std::array<Replica, kRunCount> copies_;
};

TEST_P(DamagedScanTest, EachCopyHasLostTheEdgesOfAnotherRun) {
  for (size_t run = 0; run < kRunCount; ++run) {
    copies_[run].Damage(run, 0);
    copies_[run].Damage(run, sound_.file(run).block_count() - 1);
  }
  ExpectWholeScan();
}

TEST_P(DamagedScanTest, EachCopyHasLostTheIndexOfAnotherRun) {
  for (size_t run = 0; run < kRunCount; ++run) copies_[run].LoseIndex(run);
  ExpectWholeScan();
}

TEST_P(DamagedScanTest, EachBlockIsIntactInOnlyOneCopy) {
  size_t turn = 0;
  for (size_t run = 0; run < kRunCount; ++run) {
    for (size_t block = 0; block < sound_.file(run).block_count(); ++block, ++turn) {
      copies_[turn % kRunCount].Damage(run, block);
      copies_[(turn + 1) % kRunCount].Damage(run, block);
    }
  }
  OnAll([](Replica& copy) {
    for (uint64_t number = 0; number < kRunCount * kRunKeyCount; number += 4) {
      copy.Write(number, number % 3 == 0 ? std::nullopt : std::optional("newer"));
    }
  });
  ExpectWholeScan();
}

// The versions of a few keys fill several blocks each, and hide those in the older runs.
TEST_P(DamagedScanTest, NoDamagedBlockLetsAnOlderVersionThrough) {
  OnAll([](Replica& copy) {
    for (size_t i = 0; i < 120; ++i)
      copy.Write(i % 4 * 70, std::string(700, 'n') + std::to_string(i));
    Flush(*copy.tree);
  });
  for (size_t block = 0; block < sound_.file(kRunCount).block_count(); ++block) {
    copies_[0].Damage(kRunCount, block);
    for (const Position age : {0, 40, 80, 119}) ExpectWholeScan(sound_.rig.log.position - age);
    copies_[0].Damage(kRunCount, block);  // Flips the bit back.
  }
}

TEST_P(DamagedScanTest, OnlyTheKeysOfADamagedBlockFail) {
  const Bounds lost{sound_.file(1).StartOf(3), sound_.file(1).StartOf(4)};
  Tree& tree = *copies_[0].tree;
  copies_[0].Damage(1, 3);
  for (const Bounds& interval : {Bounds{"", lost.start}, Bounds{lost.end, ""}}) {
    const absl::StatusOr<Rows> rows = ScanAll(tree, interval, kNewest, GetParam());
    ASSERT_TRUE(rows.ok()) << rows.status();
    EXPECT_EQ(*rows, ScanAll(*sound_.tree, interval, kNewest, GetParam()).value());
  }
  for (const Bounds& interval : {lost, Bounds{}}) {
    EXPECT_TRUE(absl::IsDataLoss(ScanAll(tree, interval, kNewest, GetParam()).status()));
  }
}

INSTANTIATE_TEST_SUITE_P(Directions, DamagedScanTest, testing::Bool());

TEST(DamagedRead, ReadingAheadIntoDamageCostsNoRows) {
  Replica copy;
  copy.rig.disk->Truncate(copy.NameOf(0), RoundUp(copy.OffsetOf(0, 6), io::kSectorSize));
  const absl::StatusOr<Page> page = ReadPage(*copy.tree->Scan({{}, false, kNewest, 999, kMiB}));
  ASSERT_TRUE(page.ok()) << page.status();
  EXPECT_EQ(page->rest, Bounds{copy.file(0).StartOf(6)});
}

TEST(DamagedRead, AScanThatLeapsOverDeadKeysToDamageStillGetsOn) {
  Replica copy;
  for (uint64_t number = 0; number < 2 * kRunKeyCount; ++number) copy.Write(number, std::nullopt);
  copy.Damage(2, 0);
  const uint64_t leaps = CounterValue("scan_leaps");
  for (int i = 0; i < 2; ++i) {
    const absl::StatusOr<Page> page = ReadPage(*copy.tree->Scan({{}, false, kNewest, 1, kMiB}));
    ASSERT_TRUE(page.ok()) << page.status();
    EXPECT_EQ(page->rest, Bounds{copy.file(2).first_key()});
  }
  EXPECT_EQ(CounterValue("scan_leaps"), leaps + 1);
}

TEST(DamagedRead, ALookupNeedsNoFileThatOnlyItsFilterPasses) {
  Replica copy;
  const SortedFile& file = copy.file(1);
  copy.Damage(1, 0);
  copy.Damage(1, file.block_count() - 1);
  for (const std::string_view stem : {"before", "later"}) {
    std::string key(stem);
    for (size_t i = 0; !file.MayHold(key); ++i) key = fmt::format("{}{}", stem, i);
    const auto answer = Answer(copy.tree->Get(key, kNewest));
    ASSERT_TRUE(answer.ok()) << answer.status();
    EXPECT_EQ(*answer, std::nullopt);
  }
}

}  // namespace
}  // namespace weir::store
