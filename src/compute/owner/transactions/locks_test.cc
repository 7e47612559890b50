#include "compute/owner/transactions/locks.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "common/rpc/test_loop.h"

namespace weir::owner {
namespace {

using Mode = log::Lock::Mode;

TEST(IntervalRanks, FindsWhatAWalkWould) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): a failure must repeat.
  const auto any_key = [&] { return std::string(random() % 3, "abc"[random() % 3]); };
  std::map<Rank, Bounds> all;
  IntervalRanks ranks;
  for (int count = 0; count < 5000; ++count) {
    const auto [place, is_new] = all.try_emplace(random() % 8, Bounds{any_key(), any_key()});
    is_new ? ranks.Add(place->second, place->first) : ranks.Remove(place->second, place->first);
    if (!is_new) all.erase(place);
    const std::string key = any_key();
    const auto first =
        std::ranges::find_if(all, [&](const auto& one) { return one.second.Contains(key); });
    ASSERT_EQ(ranks.OldestAt(key), first != all.end() ? first->first : UINT64_MAX);
  }
}

struct LocksTest : testing::Test {
  bool Admits(Demand demand) const { return locks.Admits(demand); }

  rpc::TestLoop loop;
  Locks locks{loop, [] {}};
};

TEST_F(LocksTest, AnIntervalMeetsTheLocksInsideIt) {
  const log::Intent intent{.locks = {{"b", Mode::kRead}, {"d", Mode::kWrite}}};
  const auto erases = [](const Bounds& keys) {
    return Demand{.kind = Demand::Kind::kWrite, .interval = keys};
  };
  locks.OnOpened(intent);
  EXPECT_FALSE(locks.Hides(Bounds{"", "d"}));
  EXPECT_TRUE(locks.Hides(Bounds{"d", ""}));
  EXPECT_FALSE(Admits(erases({"", "d"})));
  EXPECT_TRUE(Admits(erases({"c", "d"})));
  locks.OnClosed(intent, /*mark=*/5);
  EXPECT_TRUE(Admits(erases({"", "d"})));
  EXPECT_TRUE(locks.Hides(Bounds()));
  locks.OnCommit(5);
  EXPECT_FALSE(locks.Hides(Bounds()));
  EXPECT_TRUE(locks.empty());
}

// A walk of all locks for each waiter would take 10^10 steps in each of these calls, and so far
// more than a test's time limit.
TEST_F(LocksTest, ManyScansWaitBesideManyLocks) {
  constexpr size_t kCount = 100'000;
  std::vector<std::string> keys;
  keys.reserve(kCount);
  log::Intent intent;
  for (size_t index = 0; index < kCount; ++index)
    intent.locks.push_back({keys.emplace_back(fmt::format("a{:06}", index)), Mode::kWrite});
  const log::Intent awaited{.locks = {{"z", Mode::kWrite}}};
  locks.OnOpened(intent);
  locks.OnOpened(awaited);
  size_t woken_count = 0;
  for (size_t index = 0; index < kCount; ++index) {
    Locks::Detach(locks.Await({.rank = index + 1, .interval = Bounds{"y", ""}},
                              [&](bool is_free) { woken_count += is_free ? 1 : 0; }));
  }
  EXPECT_EQ(locks.OldestBehind(intent), std::nullopt);
  EXPECT_EQ(locks.OldestBehind(awaited), 1);
  EXPECT_FALSE(Admits({.kind = Demand::Kind::kPrepare, .rank = 2, .keys = {{"y", Mode::kWrite}}}));
  EXPECT_TRUE(Admits({.kind = Demand::Kind::kPrepare, .rank = 2, .keys = {{"y", Mode::kRead}}}));
  locks.OnClosed(awaited, /*mark=*/5);
  locks.OnCommit(5);
  loop.RunFor(1ms);
  EXPECT_EQ(woken_count, kCount);
}

}  // namespace
}  // namespace weir::owner
