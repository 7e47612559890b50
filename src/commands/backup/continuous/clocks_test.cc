#include <gtest/gtest.h>

#include "commands/backup/continuous/ages.h"
#include "commands/backup/continuous/sightings.h"
#include "commands/backup/continuous/test_folder.h"

namespace weir::backup {
namespace {

const Instant kStart = Instant{} + 1h;

TEST(BackupAges, OnlyTheTimeThatAProcessHasRunCounts) {
  const TestFolder backup;
  const UnixMs far_ahead = 1000h / 1ms;
  Ages first(backup.folder(), ".");
  ASSERT_TRUE(first.Note(1000, kStart).ok() && first.Note(far_ahead, kStart + 40s).ok());
  EXPECT_EQ(first.LastOlderThan(41s), 0);
  EXPECT_EQ(first.LastOlderThan(40s), 1000);

  Ages second(backup.folder(), ".");
  ASSERT_TRUE(second.Note(far_ahead + 1, kStart + 9h).ok());
  ASSERT_TRUE(second.Note(far_ahead + 2, kStart + 9h + 3s).ok());
  EXPECT_EQ(second.LastOlderThan(44s), 0);
  EXPECT_EQ(second.LastOlderThan(43s), 1000);
  EXPECT_EQ(second.LastOlderThan(3s), far_ahead + 1);
}

TEST(BackupAges, AreNeverOverstatedAndTakeLittleRoom) {
  const TestFolder backup;
  Ages ages(backup.folder(), ".");
  constexpr int kLast = 5000;
  for (int point = 1; point <= kLast; ++point)
    ASSERT_TRUE(ages.Note(point, kStart + 1s * point).ok());
  for (int age = 1; age < kLast - 100; age += 7) {
    EXPECT_LE(ages.LastOlderThan(1s * age), kLast - age);
    EXPECT_GE(ages.LastOlderThan(1s * age), kLast - age - age / 100 - 1);
  }
  EXPECT_LT(std::filesystem::file_size(backup.folder().File(names::Ages(".")).path), 6 * kKiB);
}

TEST(BackupSightings, APointIsRecentOnlyIfItWasSeenToAppear) {
  Sightings sightings;
  std::vector<UnixMs> files = {0, 1};
  // Each point's time is 1 ms after that of the one before.
  for (int turn = 0; turn < 8; ++turn, files.push_back(files.size())) {
    sightings.Note(files, kStart + 3s * turn, kStart + 3s * turn);
  }
  EXPECT_EQ(sightings.count(), 9);
  EXPECT_EQ(sightings.LastAbsent(2), std::nullopt);
  EXPECT_EQ(sightings.LastAbsent(4), kStart + 3s);
  EXPECT_EQ(sightings.RecentAfter(2, 10s), 2);
  EXPECT_EQ(sightings.RecentAfter(3, 10s), 2);
  EXPECT_EQ(sightings.RecentAfter(9, 10s), 6);
}

}  // namespace
}  // namespace weir::backup
