#include "compute/owner/reads/recent_keys.h"

#include <gtest/gtest.h>

#include <random>
#include <string>
#include <vector>

namespace weir::owner {
namespace {

uint64_t HashOf(size_t key) { return Hash(std::to_string(key)); }

TEST(RecentKeys, MissesNoChangeAndKnowsOfFewOthersWhileWatched) {
  std::mt19937 random(1);
  KeySlots slots;
  RecentKeys recent(slots);
  std::vector<Position> marks(5000);
  Position commit = 0;
  Position watched = 0;
  for (Position end = 1; end < 50'000; ++end) {
    const size_t written = random() % marks.size();
    recent.Add(HashOf(written), marks[written] = end);
    commit = std::max(commit, end - std::min<Position>(end, random() % 30));
    recent.OnCommit(commit);
    if (random() % 700 == 0) {
      recent.Watch();
      watched = commit;
    }

    const size_t asked = random() % marks.size();
    const bool changed = recent.MayHaveChanged(HashOf(asked), watched);
    ASSERT_EQ(recent.MayHaveChanged(HashOf(asked), commit), marks[asked] > commit);
    ASSERT_TRUE(changed || marks[asked] <= watched);
    ASSERT_TRUE(!changed || marks[asked] > watched || end > watched + 300 || watched == 0);
  }
}

TEST(RecentKeys, RangesThatShareASlotMissNoChange) {
  std::mt19937 random(1);
  KeySlots slots;
  std::vector<RecentKeys> ranges(3, RecentKeys(slots));
  std::vector<Position> ends = {1, 1'000'000, 1000};
  std::vector<Position> marks(12);
  const auto hash_of = [](uint64_t key) { return (key + 1) << 16; };
  for (int step = 0; step < 20'000; ++step) {
    const size_t key = random() % marks.size();
    const size_t range = key % ranges.size();
    if (marks[key] != 0) {
      ASSERT_TRUE(ranges[range].MayHaveChanged(hash_of(key), marks[key] - 1));
    }
    ranges[range].Add(hash_of(key), marks[key] = ends[range] += random() % 2);
    ranges[range].OnCommit(ends[range] - 1);
  }
}

TEST(RecentKeys, SlackStopsAtTheKeysLastWriteAndAtWhatEarlierOwnersWrote) {
  KeySlots slots;
  RecentKeys recent(slots);
  EXPECT_EQ(recent.Slack(Hash("old"), 100), 0);
  recent.Add(Hash("new"), 150);
  EXPECT_EQ(recent.Slack(Hash("new"), 120), 0);
  EXPECT_EQ(recent.Slack(Hash("new"), 200), 50);
  EXPECT_EQ(recent.Slack(Hash("old"), 200), 100);
}

}  // namespace
}  // namespace weir::owner
