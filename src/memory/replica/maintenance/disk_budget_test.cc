#include "memory/replica/maintenance/disk_budget.h"

#include <gtest/gtest.h>

namespace weir::replica {
namespace {

constexpr double kLimit = 1024 * kMiB;

DiskBudget::Usage Holding(double stored, double largest) {
  return {.disk_bytes = stored, .stored_bytes = stored, .largest_merge_bytes = largest};
}

TEST(DiskBudget, KeepsRoomForTheLargestMergeAndDoesNotCountItTwice) {
  DiskBudget budget({.disk_limit = 1024 * kMiB});
  EXPECT_FALSE(budget.Assess(Holding(0.7 * kLimit, 0.05 * kLimit), {}).full);
  DiskBudget::Usage merging = Holding(0.5 * kLimit, 0.25 * kLimit);
  merging.disk_bytes += 0.25 * kLimit;
  EXPECT_FALSE(budget.Assess(merging, {}).full);
  EXPECT_TRUE(budget.Assess(Holding(0.5 * kLimit, 0.3 * kLimit), {}).full);
  EXPECT_GE(budget.verdict().room, 0.3 * kLimit);
  EXPECT_EQ(budget.verdict().garbage_bytes_max, 0);
}

TEST(DiskBudget, ReopensOnlyWithSomeRoomToSpare) {
  DiskBudget budget({.disk_limit = 1024 * kMiB});
  double stored = 0;
  while (!budget.Assess(Holding(stored, 0), {}).full) stored += kMiB;
  EXPECT_TRUE(budget.Assess(Holding(stored - 4 * kMiB, 0), {}).full);
  EXPECT_FALSE(budget.Assess(Holding(stored - 32 * kMiB, 0), {}).full);
}

TEST(DiskBudget, TheDeviceIsALimitToo) {
  DiskBudget budget({});
  EXPECT_FALSE(budget.Assess(Holding(0.8 * kLimit, 0), {}).full);
  budget.SetCapacity(kLimit, kLimit);
  EXPECT_TRUE(budget.Assess(Holding(0.8 * kLimit, 0), {}).full);
  EXPECT_GT(budget.verdict().device_room, budget.verdict().room);
}

TEST(DiskBudget, TheJournalFollowsTheDataAndTheRateOfWrites) {
  DiskBudget budget({.journal_size = kGiB});
  DiskBudget::Usage usage = Holding(kGiB, 0);
  const uint64_t at_rest = budget.Assess(usage, {}).journal_bytes;
  EXPECT_LE(at_rest, kGiB / 10);
  usage.journal_end += 150 * kMiB;
  EXPECT_EQ(budget.Assess(usage, Instant(1s)).journal_bytes, 256 * kMiB);
  EXPECT_EQ(budget.verdict().garbage_bytes_max, kGiB / 4);
  EXPECT_TRUE(budget.verdict().drifting);
  usage.journal_end += 500 * kMiB;
  EXPECT_EQ(budget.Assess(usage, Instant(2s)).journal_bytes, kGiB);
  EXPECT_EQ(budget.verdict().garbage_bytes_max, kGiB);

  usage.journal_expansion = 8;
  EXPECT_EQ(budget.Assess(usage, Instant(100s)).journal_bytes, at_rest);
  EXPECT_EQ(budget.verdict().journal_lag_max, at_rest / 8);
  EXPECT_FALSE(budget.verdict().drifting);
}

TEST(DiskBudget, AJournalThatIsNotBusyHoldsASecondOfWrites) {
  DiskBudget budget({.journal_size = kGiB});
  DiskBudget::Usage usage = Holding(200 * kMiB, 0);
  budget.Assess(usage, {});
  usage.journal_end += 30 * kMiB;
  EXPECT_EQ(budget.Assess(usage, Instant(1s)).journal_bytes, 30 * kMiB);
}

}  // namespace
}  // namespace weir::replica
