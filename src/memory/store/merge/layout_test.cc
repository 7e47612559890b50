#include <gtest/gtest.h>

#include "memory/store/ledger_rig.h"

namespace weir::store {
namespace {

class LayoutTest : public testing::Test {
 protected:
  static constexpr uint64_t kKeysInRun = LedgerKeys::kOpenKeys;

  // Each run has new keys, and deletes those of the run that came `life` runs before it.
  void AddRuns(uint64_t count, uint64_t life) {
    for (const uint64_t end = run_count_ + count; run_count_ < end; ++run_count_) {
      for (uint64_t key = run_count_ * kKeysInRun; key < (run_count_ + 1) * kKeysInRun; ++key) {
        rig_.log.Write(*tree_, keys_.Key(key), std::string(300, 'v'));
        if (run_count_ >= life) rig_.log.Write(*tree_, keys_.Key(key - life * kKeysInRun), {});
      }
      tree_->Retain({rig_.log.position});
      Flush(*tree_);
      MergeWhileDue(*tree_);
      while (tree_->Stats().garbage_bytes > tree_->Stats().stored_bytes / 4) {
        ASSERT_TRUE(Complete(*tree_, tree_->PlanSweep()).ok());
      }
      rig_.background.RunAll();
    }
  }

  Rig rig_{{}, 0};
  const std::unique_ptr<Tree> tree_ = rig_.engine->NewTree({}, 1);
  LedgerKeys keys_;
  uint64_t run_count_ = 0;
};

TEST_F(LayoutTest, RunsThatDieWholeAreNotRewritten) {
  const uint64_t flushed = CounterValue("flush_written_bytes");
  const uint64_t merged = CounterValue("merge_written_bytes");
  AddRuns(72, 24);
  EXPECT_LT(CounterValue("merge_written_bytes") - merged,
            (CounterValue("flush_written_bytes") - flushed) / 20);
  EXPECT_EQ(ScanAll(*tree_).value().size(), 24 * kKeysInRun);
}

TEST_F(LayoutTest, OnlyReadsThatPayForEachRunBringOnAMerge) {
  AddRuns(30, 24);
  for (uint64_t trip = 0; trip < 50; ++trip) {
    ASSERT_TRUE(ScanAll(*tree_, keys_.Trip(trip)).ok());
    ASSERT_TRUE(Answer(tree_->Get(keys_.Key(trip), kNewest)).ok());
  }
  EXPECT_GE(tree_->Stats().run_count, 24);
  EXPECT_EQ(tree_->Stats().merge_urgency, 0);

  for (uint64_t key = 0; key < 50; ++key) {
    ASSERT_TRUE(
        ReadPage(*tree_->Scan({{std::string(keys_.Key(key))}, false, kNewest, 5, kMiB})).ok());
  }
  EXPECT_EQ(tree_->Stats().run_pressure, 0) << "reads must not slow writes";
  MergeWhileDue(*tree_);
  EXPECT_LT(tree_->Stats().run_count, 16);
}

TEST_F(LayoutTest, OneBlockOfEachRunFitsInMemory) {
  for (uint64_t key = 0; !tree_->Stats().runs_full; ++key) {
    ASSERT_LT(key, 24);
    rig_.log.Write(*tree_, keys_.Key(key), std::string(kMiB, 'v'));
    Flush(*tree_);
  }
  MergeWhileDue(*tree_);
  EXPECT_FALSE(tree_->Stats().runs_full);
}

}  // namespace
}  // namespace weir::store
