#include "memory/store/tree.h"

#include <gmock/gmock.h>

#include <thread>

#include "memory/store/file_set.h"
#include "memory/store/ledger_rig.h"
#include "memory/store/lookup_batch.h"

namespace weir::store {
namespace {

using testing::ElementsAre;
using testing::Pair;

class TreeTest : public testing::Test {
 protected:
  explicit TreeTest(const Engine::Options& options = {}, size_t file_budget = 64 * kMiB)
      : rig_(options, file_budget) {}

  void Put(std::string_view key, std::string_view value) { rig_.log.Write(*tree_, key, value); }
  void Erase(std::string_view key) { rig_.log.Write(*tree_, key, std::nullopt); }
  void Fill(uint64_t first, uint64_t end, std::string_view value) {
    for (uint64_t i = first; i < end; ++i) Put(NumberedKey(i), value);
  }
  void ReleaseHistory() { tree_->Retain({rig_.log.position}); }
  std::optional<std::string> Get(std::string_view key, Position at = kNewest) {
    return Answer(tree_->Get(key, at)).value();
  }

  Rig rig_;
  std::unique_ptr<Tree> tree_ = rig_.engine->NewTree({}, 1);
};

class ColdTreeTest : public TreeTest {
 protected:
  ColdTreeTest() : TreeTest({}, 0) {}
};

class SmallTreeTest : public TreeTest {
 protected:
  SmallTreeTest() : TreeTest({.file_size = 64 * kKiB, .run_count_max = 6}, 512 * kKiB) {}
};

TEST_F(TreeTest, ABatchReadsEachKeyAsItWasWhenTheTreeGotIt) {
  Put("flushed", "old");
  Flush(*tree_);
  Put("unflushed", "old");
  LookupBatch batch;
  std::map<size_t, std::string> values;
  const auto answer = [&](size_t number, Lookup& found) {
    values[number] = found.value.value_or("none");
  };
  for (int round = 0; round < 2; ++round) {
    for (const char* key : {"flushed", "unflushed", "absent"}) batch.Add(key);
    tree_->Get(batch, kNewest, answer);
    for (const char* key : {"flushed", "unflushed", "absent"}) Put(key, std::to_string(round));
    Flush(*tree_);
  }
  batch.Finish(answer);
  const std::map<size_t, std::string> expected = {{0, "old"}, {1, "old"}, {2, "none"},
                                                  {3, "0"},   {4, "0"},   {5, "0"}};
  EXPECT_EQ(values, expected);
}

TEST_F(TreeTest, TwentyMemtablesCostOneProbe) {
  for (uint64_t i = 0; i < 20; ++i) {
    Fill(i * 1000, (i + 1) * 1000, std::to_string(i));
    tree_->Rotate();
  }
  ASSERT_EQ(tree_->Stats().immutable_count, 20);
  const uint64_t probes = CounterValue("memtable_probes");
  EXPECT_EQ(Get(NumberedKey(0)), "0");
  EXPECT_EQ(Get(NumberedKey(19999)), "19");
  EXPECT_EQ(Get("absent"), std::nullopt);
  EXPECT_EQ(CounterValue("memtable_probes") - probes, 3);
}

TEST_F(TreeTest, AnIndexThatABurstLeftOversizedKeepsItsEntries) {
  Fill(0, 50000, "burst");
  for (uint64_t round = 0; round < 3; ++round) {
    tree_->Rotate();
    Fill(0, 300, "older");
    const Position older = rig_.log.position;
    Fill(0, 300, std::to_string(round));
    ASSERT_TRUE(Complete(*tree_, tree_->PlanFlush()).ok());
    for (uint64_t i = 0; i < 300; ++i) {
      ASSERT_EQ(Get(NumberedKey(i)), std::to_string(round));
      ASSERT_EQ(Get(NumberedKey(i), older), "older");
    }
  }
}

TEST_F(TreeTest, ALongSortIsLeftToTheBlockingRead) {
  Fill(0, 20000, "v");
  const PageQuery query{{}, false, kNewest, 10, kMiB};
  const auto reader = tree_->Scan(query);
  EXPECT_FALSE(reader->ReadIfResident());
  EXPECT_TRUE(reader->Read().ok());
  Put("later", "v");
  EXPECT_TRUE(tree_->Scan(query)->ReadIfResident());
}

// A quarter of the keys differ only far behind their abbreviation, and each has several versions.
TEST_F(TreeTest, ALargeMemtableOfUnevenKeysIsFlushedInOrderOnBothSidesOfASplit) {
  std::map<std::string, std::string> model;
  for (uint64_t i = 0; i < 100'000; ++i) {
    const uint64_t draw = Hash(BytesOf(i)) % 30'000;
    const std::string key = (i % 4 == 0 ? "5 and then much more " : "") + std::to_string(draw);
    Put(key, model[key] = std::to_string(i));
  }
  const auto upper = tree_->Split("5 and then much more 2");
  ReleaseHistory();
  upper->Retain({rig_.log.position});
  Flush(*tree_);
  Flush(*upper);
  const auto middle = model.lower_bound("5 and then much more 2");
  EXPECT_EQ(ScanAll(*tree_).value(), Rows(model.begin(), middle));
  EXPECT_EQ(ScanAll(*upper).value(), Rows(middle, model.end()));
}

TEST_F(TreeTest, KeepsTheExtremeSizes) {
  const std::string long_key(4 * kKiB, 'k');
  const std::string long_value(kMiB, 'v');
  Put("", "");
  Put(long_key, long_value);
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_EQ(Get(""), "");
    EXPECT_EQ(Get(long_key), long_value);
    EXPECT_EQ(ScanAll(*tree_, {}, kNewest, true).value(), (Rows{{long_key, long_value}, {"", ""}}));
    Flush(*tree_);
  }
}

TEST_F(ColdTreeTest, FindsEachVersionOfAHotKey) {
  constexpr Position kCount = 50000;
  for (Position i = 1; i <= kCount; ++i)
    Put(i % 10 == 0 ? NumberedKey(i) : "hot", std::to_string(i));
  for (int pass = 0; pass < 2; ++pass) {
    for (Position at = 1; at <= kCount; at += 370) {
      const uint64_t reads = rig_.disk->read_count();
      ASSERT_EQ(Get("hot", at), std::to_string(at));
      ASSERT_LE(rig_.disk->read_count() - reads, 1);
      for (const bool reverse : {false, true}) {
        ASSERT_THAT(ScanAll(*tree_, {"h", "i"}, at, reverse).value(),
                    ElementsAre(Pair("hot", std::to_string(at))));
      }
    }
    EXPECT_EQ(Get("hot", 0), std::nullopt);
    Flush(*tree_);
  }
}

TEST_F(ColdTreeTest, ALookupReadsOnceAndAnAbsentKeyAlmostNever) {
  constexpr uint64_t kCount = 40000;
  for (uint64_t run = 0; run < 10; ++run) {
    for (uint64_t i = run; i < kCount; i += 10) Put(NumberedKey(2 * i), std::string(300, 'v'));
    Flush(*tree_);
  }
  uint64_t reads = rig_.disk->read_count();
  for (uint64_t i = 0; i < kCount; i += 4) ASSERT_TRUE(Get(NumberedKey(2 * i)));
  EXPECT_LT(rig_.disk->read_count() - reads, kCount / 4 * 102 / 100);
  reads = rig_.disk->read_count();
  for (uint64_t i = 0; i < kCount; ++i) ASSERT_FALSE(Get(NumberedKey(2 * i + 1)));
  EXPECT_LT(rig_.disk->read_count() - reads, kCount * 2 / 100);
}

TEST_F(ColdTreeTest, AScanOfOneGroupSkipsRunsWithoutIt) {
  for (int run = 0; run < 10; ++run) {
    for (int trip = run; trip < 1000; trip += 10) Put(fmt::format("t{{{:04}}}fare", trip), "1");
    Flush(*tree_);
  }
  const uint64_t reads = rig_.disk->read_count();
  EXPECT_THAT(ScanAll(*tree_, {"t{0507}", "t{0507~"}).value(),
              ElementsAre(Pair("t{0507}fare", "1")));
  EXPECT_EQ(rig_.disk->read_count() - reads, 1);
}

TEST_F(TreeTest, IndexAndFilterTakeUnderFourBytesAKey) {
  constexpr uint64_t kCount = 100000;
  for (uint64_t i = 0; i < kCount; ++i) {
    Put(fmt::format("ledger/{{trip:{:016x}}}field{}", i / 5 * 0x9e3779b97f4a7c15, i % 5),
        std::string(300, 'v'));
  }
  Flush(*tree_);
  EXPECT_LE(tree_->Files()->runs.at(0)->files().at(0)->index_bytes(), 4 * kCount);
}

TEST_F(SmallTreeTest, ReadersOutliveMergesAndEviction) {
  Fill(0, 3000, std::string(300, 'a'));
  Flush(*tree_);
  Fill(3000, 3100, "in a memtable");
  const Rows expected = ScanAll(*tree_).value();
  const auto reader = tree_->Scan({{}, false, kNewest, UINT64_MAX, 64 * kMiB});
  std::vector<Lookup> cold;
  for (uint64_t i = 0; i < 3000; i += 100) {
    if (Lookup lookup = tree_->Get(NumberedKey(i), kNewest); lookup.cold) {
      cold.push_back(std::move(lookup));
    }
  }
  ASSERT_FALSE(cold.empty());

  const uint64_t merges = CounterValue("merges");
  for (int round = 0; round < 10; ++round) {
    Fill(0, 3100, std::string(300, 'b'));
    ReleaseHistory();
    Flush(*tree_);
    MergeWhileDue(*tree_);
    rig_.background.RunAll();
  }
  ASSERT_GE(CounterValue("merges") - merges, 5);
  tree_ = nullptr;
  rig_.background.RunAll();

  Rows rows;
  AppendRows(ReadPage(*reader).value(), rows);
  EXPECT_EQ(rows, expected);
  for (Lookup& lookup : cold) EXPECT_EQ(Answer(std::move(lookup)).value(), std::string(300, 'a'));
}

TEST_F(SmallTreeTest, AValueSurvivesAnotherTreesDemandForMemory) {
  Put("key", std::string(1000, 'a'));
  Flush(*tree_);
  const Lookup lookup = tree_->Get("key", kNewest);
  const auto other = rig_.engine->NewTree({}, 2);
  for (uint64_t i = 0; i < 10000; ++i)
    rig_.log.Write(*other, NumberedKey(i), std::string(300, 'b'));
  other->Get("wanted", kNewest);
  Flush(*other);
  EXPECT_EQ(lookup.value, std::string(1000, 'a'));
}

TEST_F(SmallTreeTest, DataThatIsReadStaysInMemory) {
  Fill(0, 500, std::string(300, 'a'));
  Flush(*tree_);
  ASSERT_EQ(ScanAll(*tree_)->size(), 500);
  const auto unread = rig_.engine->NewTree({}, 2);
  for (uint64_t i = 0; i < 10000; ++i) {
    rig_.log.Write(*unread, NumberedKey(i), std::string(300, 'b'));
    if (i % 300 == 0) Flush(*unread);
  }
  for (uint64_t i = 0; i < 500; ++i) ASSERT_FALSE(tree_->Get(NumberedKey(i), kNewest).cold);
}

TEST_F(TreeTest, RetentionOnlyNarrows) {
  tree_->Retain({100, {10, 50}});
  EXPECT_TRUE(tree_->Readable(10) && tree_->Readable(100));
  EXPECT_FALSE(tree_->Readable(11) || tree_->Readable(99));
  tree_->Retain({40, {20}});
  EXPECT_TRUE(tree_->Readable(50));
  EXPECT_FALSE(tree_->Readable(10) || tree_->Readable(20) || tree_->Readable(40));
}

TEST_F(TreeTest, AReopenedTreeRefusesWhatItsJobsDropped) {
  for (const char* value : {"1", "2", "3", "4"}) Put("key", value);
  tree_->Retain({4, {2}});
  Flush(*tree_);
  tree_ = rig_.engine->OpenTree(Copy(*rig_.engine, *tree_->Files(), *rig_.engine).value(), 1);
  EXPECT_FALSE(tree_->Readable(1) || tree_->Readable(3));
  ASSERT_TRUE(tree_->Readable(2));
  EXPECT_EQ(Get("key", 2), "2");
}

TEST_F(TreeTest, SpaceReturnsWhenAPinGoes) {
  Fill(0, 1000, std::string(300, 'v'));
  const Position pin = rig_.log.position;
  Flush(*tree_);
  for (uint64_t i = 0; i < 1000; ++i) Erase(NumberedKey(i));
  Flush(*tree_);
  EXPECT_EQ(tree_->Stats().merge_urgency, 0);
  tree_->Retain({rig_.log.position, {pin}});
  MergeWhileDue(*tree_);
  EXPECT_EQ(ScanAll(*tree_, {}, pin)->size(), 1000);
  ReleaseHistory();
  MergeWhileDue(*tree_);
  EXPECT_EQ(tree_->Stats().run_count, 0);
  EXPECT_EQ(rig_.CountSortedFiles(), 0);
  EXPECT_EQ(rig_.engine->disk_bytes(), 0);
}

// Three generations of keys that interleave, and tombstones for nine in ten of the oldest.
class AgedTreeTest : public TreeTest {
 protected:
  static constexpr uint64_t kCount = 3000;

  AgedTreeTest() {
    for (uint64_t age = 0; age < 3; ++age) {
      for (uint64_t i = 0; i < kCount; ++i) Put(NumberedKey(3 * i + age), std::string(300, 'v'));
      Flush(*tree_);
    }
    for (uint64_t i = 0; i < kCount; ++i) {
      if (i % 10 != 0) Erase(NumberedKey(3 * i));
    }
    Flush(*tree_);
  }

  // Returns the bytes written.
  uint64_t Sweep() {
    const uint64_t before = CounterValue("merge_written_bytes");
    EXPECT_TRUE(Complete(*tree_, tree_->PlanSweep()).ok());
    return CounterValue("merge_written_bytes") - before;
  }
};

TEST_F(AgedTreeTest, ASweepRewritesOnlyWhatIsLeftOfTheRunThatDied) {
  const Rows rows = ScanAll(*tree_).value();
  EXPECT_EQ(tree_->PlanSweep(), nullptr);
  ReleaseHistory();
  EXPECT_NEAR(tree_->Stats().garbage_bytes, kCount * 320, kCount * 60);
  EXPECT_LT(Sweep(), kCount * 40);
  EXPECT_EQ(ScanAll(*tree_).value(), rows);
  // The tombstones now hide nothing.
  EXPECT_LT(Sweep(), kCount * 4);
  EXPECT_LT(tree_->Stats().file_bytes, rows.size() * 335);
  EXPECT_EQ(ScanAll(*tree_).value(), rows);
}

TEST_F(TreeTest, AFlushKeepsFewTombstonesOfKeysThatNoFileHas) {
  Fill(0, 1000, "v");
  Flush(*tree_);
  const uint64_t before = tree_->Stats().file_bytes;
  for (uint64_t i = 0; i < 50'000; ++i) Erase(NumberedKey(i));
  ReleaseHistory();
  Flush(*tree_);
  EXPECT_LT(tree_->Stats().file_bytes, 3 * before);
  EXPECT_EQ(ScanAll(*tree_).value(), Rows());
}

TEST_F(TreeTest, ASweepLeapsThroughANewerRunWhereItHasNoKeysItself) {
  for (const uint64_t first : {0, 9000}) Fill(first, first + 1000, std::string(3000, 'v'));
  Flush(*tree_);
  Fill(0, 9900, "new");
  Flush(*tree_);
  const Rows rows = ScanAll(*tree_).value();
  ReleaseHistory();
  const uint64_t before = CounterValue("merge_witnessed_bytes");
  ASSERT_TRUE(Complete(*tree_, tree_->PlanSweep()).ok());
  EXPECT_THAT(CounterValue("merge_witnessed_bytes") - before,
              testing::AllOf(testing::Gt(1000 * 25), testing::Lt(2000 * 25)));
  EXPECT_LT(tree_->Stats().file_bytes, 200 * 3000);
  EXPECT_EQ(ScanAll(*tree_).value(), rows);
}

TEST_F(AgedTreeTest, SweepsComeToAnEndAndSpareWhatAPinSees) {
  const Position pin = rig_.log.position - kCount / 2;
  const Rows pinned = ScanAll(*tree_, {}, pin).value();
  tree_->Retain({rig_.log.position, {pin}});
  Fill(0, 3 * kCount, std::string(300, 'w'));
  Flush(*tree_);
  Fill(0, 3 * kCount, "x");
  Flush(*tree_);
  tree_->Retain({rig_.log.position, {pin}});
  for (int sweep = 0; sweep < 12; ++sweep) Sweep();
  EXPECT_EQ(tree_->PlanSweep(), nullptr);
  EXPECT_LT(tree_->Stats().file_bytes, 3 * kCount * 370);
  EXPECT_EQ(ScanAll(*tree_, {}, pin).value(), pinned);
}

// Any thread may find damage at any time, in any of the engine's trees.
TEST_F(AgedTreeTest, ASweepIsPlannedFromOneAssessmentWhileDamageIsFound) {
  const Rows rows = ScanAll(*tree_).value();
  ReleaseHistory();
  Folder& folder = tree_->Files()->runs.front()->files().front()->stored().folder();
  const std::jthread finder([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) ++folder.damaged_count;
  });
  for (int overlap_count = 0; overlap_count < 50;) {
    const uint64_t before = folder.damaged_count;
    ASSERT_NE(tree_->PlanSweep(), nullptr);
    overlap_count += folder.damaged_count > before ? 1 : 0;
    rig_.background.RunAll();
  }
  EXPECT_LT(Sweep(), kCount * 40);
  EXPECT_EQ(ScanAll(*tree_).value(), rows);
}

TEST_F(TreeTest, ALedgersRecordsAreRewrittenAboutOnce) {
  constexpr uint64_t kLiveCount = 16000;
  LedgerLoad load(kLiveCount);
  const uint64_t live_bytes = kLiveCount * load.record_size();
  const uint64_t before = CounterValue("merge_written_bytes");
  for (int flush = 0; flush < 8 * 9; ++flush) {
    for (uint64_t i = 0; i < kLiveCount / 8; ++i) {
      load.Set([&](std::string_view key, auto value) { rig_.log.Write(*tree_, key, value); });
    }
    ReleaseHistory();
    Flush(*tree_);
    MergeWhileDue(*tree_);
    while (tree_->Stats().garbage_bytes > live_bytes * 2 / 5) {
      ASSERT_TRUE(Complete(*tree_, tree_->PlanSweep()).ok());
    }
    ASSERT_LT(tree_->Stats().file_bytes, live_bytes * 8 / 5);
  }
  // After the load it has taken in new keys for four times the live bytes.
  EXPECT_LT(CounterValue("merge_written_bytes") - before, 4 * live_bytes * 3 / 2);
}

TEST_F(TreeTest, ScansOverTombstonesEndTheirPagesAndAskForAMerge) {
  constexpr uint64_t kDead = 40000;
  Fill(0, 6 * kDead, "v");
  Flush(*tree_);
  for (uint64_t i = 0; i < kDead; ++i) Erase(NumberedKey(i));
  ReleaseHistory();
  Flush(*tree_);
  const auto count_pages_to_head = [&] {
    size_t count = 1;
    for (Bounds rest;; ++count) {
      const Page page = ReadPage(*tree_->Scan({rest, false, kNewest, 1, 64 * kKiB})).value();
      if (!page.rows.empty()) return count;
      rest = page.rest.value();
    }
  };
  EXPECT_EQ(tree_->Stats().merge_urgency, 0);
  EXPECT_GT(count_pages_to_head(), 20);
  EXPECT_GE(tree_->Stats().merge_urgency, 1);
  MergeWhileDue(*tree_);
  EXPECT_EQ(count_pages_to_head(), 1);
}

TEST_F(TreeTest, ScansLeapOverWhatAnEarlierOneFoundDead) {
  constexpr uint64_t kCount = 20000;
  Fill(0, kCount, "v");
  const Position before = rig_.log.position;
  for (const bool reverse : {false, true}) {
    const auto key = [&](uint64_t i) { return NumberedKey(reverse ? kCount - 1 - i : i); };
    const auto first_page = [&](Position at) {
      Rows rows;
      AppendRows(ReadPage(*tree_->Scan({{}, reverse, at, 1, 16 * kKiB})).value(), rows);
      return rows;
    };
    for (uint64_t i = 0; i < 5000; ++i) Erase(key(i));
    EXPECT_EQ(first_page(kNewest), Rows());
    for (int page = 0; page < 100 && first_page(kNewest).empty();) ++page;
    for (uint64_t i = 5000; i < 9000; ++i) {
      ASSERT_EQ(first_page(kNewest), (Rows{{key(i), "v"}}));
      Erase(key(i));
    }
    EXPECT_EQ(first_page(before), (Rows{{key(0), "v"}}));
    Put(key(7000), "again");
    EXPECT_EQ(first_page(kNewest), (Rows{{key(7000), "again"}}));
  }
}

TEST_F(TreeTest, AScanThatRunsLateHidesNoLaterWrite) {
  for (const bool flushed : {false, true}) {
    tree_ = rig_.engine->NewTree({}, 1);
    for (uint64_t i = 0; i < 1000; ++i) Erase(NumberedKey(i));
    const auto late = tree_->Scan({{}, false, kNewest, 1, kMiB});
    Put(NumberedKey(500), "v");
    if (flushed) Flush(*tree_);
    EXPECT_TRUE(late->Read()->rows.empty());
    EXPECT_EQ(ScanAll(*tree_).value(), (Rows{{NumberedKey(500), "v"}}));
  }
}

TEST_F(TreeTest, WhatNoTreeUsesOfASharedFileIsGarbage) {
  Fill(0, 10000, std::string(300, 'v'));
  ReleaseHistory();
  Flush(*tree_);
  const auto whole = static_cast<double>(rig_.engine->disk_bytes());
  auto upper = tree_->Split(NumberedKey(8000));
  EXPECT_EQ(tree_->PlanSweep(), nullptr);
  upper = nullptr;
  EXPECT_NEAR(tree_->Stats().garbage_bytes, 0.2 * whole, 0.01 * whole);
  ASSERT_TRUE(Complete(*tree_, tree_->PlanSweep()).ok());
  EXPECT_EQ(tree_->PlanSweep(), nullptr);
  rig_.background.RunAll();
  EXPECT_NEAR(rig_.engine->disk_bytes(), 0.8 * whole, 0.01 * whole);
  EXPECT_EQ(ScanAll(*tree_)->size(), 8000);
}

TEST_F(TreeTest, AFileCountsOnceIfOneOfItsTreesNeedsEveryBlock) {
  Fill(0, 10000, std::string(300, 'v'));
  ReleaseHistory();
  Flush(*tree_);
  const auto whole = static_cast<double>(rig_.engine->disk_bytes());
  const auto upper = tree_->Split(NumberedKey(9999));
  EXPECT_NEAR(tree_->Stats().stored_bytes + upper->Stats().stored_bytes, whole, 0.01 * whole);
}

// Small rows under low keys, and 20 times their bytes in a few large values.
class MixedTreeTest : public TreeTest {
 protected:
  static constexpr uint64_t kRowCount = 2000;
  static constexpr uint64_t kLargeCount = 24;
  static constexpr double kLargeBytes = kLargeCount * 500'000;

  MixedTreeTest() {
    Fill(0, kRowCount, std::string(300, 'r'));
    Fill(kRowCount, kRowCount + kLargeCount, std::string(500'000, 'l'));
    ReleaseHistory();
    Flush(*tree_);
  }
};

TEST_F(MixedTreeTest, ASharedFileIsDividedByItsBytes) {
  const auto upper = tree_->Split(NumberedKey(kRowCount));
  EXPECT_NEAR(upper->Stats().file_bytes, kLargeBytes, 0.05 * kLargeBytes);
  EXPECT_LT(tree_->Stats().file_bytes, 0.1 * kLargeBytes);
}

TEST_F(MixedTreeTest, TheMiddleKeyDividesTheBytes) {
  EXPECT_GT(tree_->MiddleKey(), NumberedKey(kRowCount + kLargeCount / 3));
  EXPECT_LT(tree_->MiddleKey(), NumberedKey(kRowCount + 2 * kLargeCount / 3));
}

TEST_F(MixedTreeTest, SamplesShowWhatMemtablesHide) {
  EXPECT_EQ(tree_->SampleHidden().by_values, 0);
  Fill(kRowCount, kRowCount + kLargeCount, "short");
  EXPECT_NEAR(tree_->SampleHidden().by_values, kLargeBytes, 0.5 * kLargeBytes);
  EXPECT_EQ(tree_->SampleHidden().by_tombstones, 0);
  for (uint64_t i = 0; i < kLargeCount; ++i) Erase(NumberedKey(kRowCount + i));
  EXPECT_NEAR(tree_->SampleHidden().by_tombstones, kLargeBytes, 0.5 * kLargeBytes);
  EXPECT_EQ(tree_->SampleHidden().by_values, 0);
}

TEST_F(TreeTest, TheIndexesOfMemtablesAreCountedUntilTheyAreFlushed) {
  Fill(0, 10000, "");
  EXPECT_GE(rig_.engine->memtable_heap_bytes(), 10000 * 50);
  Flush(*tree_);
  rig_.background.RunAll();
  EXPECT_EQ(rig_.engine->memtable_heap_bytes(), 0);
}

TEST_F(SmallTreeTest, AscendingKeysAreNotRewritten) {
  const uint64_t written = CounterValue("merge_written_bytes");
  for (uint64_t i = 0; i < 50; ++i) {
    Fill(i * 100, (i + 1) * 100, std::string(300, 'v'));
    ReleaseHistory();
    Flush(*tree_);
    MergeWhileDue(*tree_);
  }
  EXPECT_LT(tree_->Stats().run_count, 6);
  EXPECT_EQ(CounterValue("merge_written_bytes"), written);
  EXPECT_EQ(ScanAll(*tree_)->size(), 5000);
}

TEST_F(TreeTest, ASplitSharesFilesUntilOneIsMostlyOutside) {
  Fill(0, 10000, std::string(300, 'v'));
  ReleaseHistory();
  Flush(*tree_);
  const std::string middle = tree_->MiddleKey();
  EXPECT_TRUE(middle > NumberedKey(4800) && middle < NumberedKey(5200)) << middle;
  const uint64_t whole = tree_->Stats().file_bytes;
  const auto upper = tree_->Split(middle);
  EXPECT_NEAR(tree_->Stats().file_bytes, whole * 0.5, whole * 0.05);
  EXPECT_EQ(tree_->Stats().merge_urgency + upper->Stats().merge_urgency, 0);

  const auto rest = tree_->Split(NumberedKey(1000));
  MergeWhileDue(*tree_);
  EXPECT_EQ(rig_.CountSortedFiles(), 2);
  EXPECT_EQ(ScanAll(*tree_)->size(), 1000);
}

TEST_F(TreeTest, ASplitDividesTheBytesOfSharedMemtables) {
  Fill(0, 10000, std::string(300, 'v'));
  const uint64_t whole = tree_->Stats().active_bytes;
  const auto upper = tree_->Split(NumberedKey(7500));
  EXPECT_EQ(tree_->Stats().immutable_bytes + upper->Stats().immutable_bytes, whole);
  EXPECT_NEAR(upper->Stats().immutable_bytes, whole * 0.25, whole * 0.1);
}

TEST_F(TreeTest, TheMiddleKeyNeverDividesAGroup) {
  EXPECT_EQ(tree_->MiddleKey(), "");
  for (int i = 0; i < 1000; ++i) Put(fmt::format("a{{1}}{}", i), "v");
  EXPECT_EQ(tree_->MiddleKey(), "");
  for (int i = 0; i < 100; ++i) Put(fmt::format("a{{2}}{}", i), "v");
  EXPECT_EQ(tree_->MiddleKey(), "a{2}");
}

}  // namespace
}  // namespace weir::store
