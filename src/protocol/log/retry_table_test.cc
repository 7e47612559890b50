#include "protocol/log/retry_table.h"

#include <gtest/gtest.h>

#include <ctime>
#include <map>
#include <random>

namespace weir::log {
namespace {

TEST(RetryTable, KeepsOutcomesUntilTheClientStopsWaiting) {
  RetryTable table;
  table.Add({.client = 1, .number = 100, .outcomes = "first"});
  table.Add({.client = 1, .number = 110, .floor_distance = 10, .outcomes = "second"});
  EXPECT_EQ(table.Find(1, 100), "first");
  EXPECT_EQ(table.Find(2, 100), std::nullopt);
  EXPECT_EQ(table.Find(1, 105), std::nullopt);

  const size_t with_higher_floor = table.BytesWithFloor(1, 110);
  EXPECT_LT(with_higher_floor, table.bytes());
  table.Add({.client = 1, .number = 120, .floor_distance = 10});
  EXPECT_EQ(table.Find(1, 100), std::nullopt);
  EXPECT_EQ(table.Find(1, 110), "second");
  EXPECT_EQ(table.FloorOf(1), 110);
}

TEST(RetryTable, WritesOutOfOrderCostLittleMoreThanInOrder) {
  const auto cpu_time_of = [](bool in_order) {
    constexpr uint64_t kCount = 100'000;
    RetryTable table;
    const std::clock_t start = std::clock();
    for (uint64_t index = 0; index < kCount; ++index) {
      const uint64_t number = in_order ? index + 1 : kCount - index;
      table.Add({.client = 1, .number = number, .floor_distance = number, .outcomes = "sum"});
    }
    EXPECT_EQ(table.ToImage().clients.at(0).entries.size(), kCount);
    return std::clock() - start;
  };
  // A table that shifts its entries takes thousands of times as long.
  EXPECT_LT(cpu_time_of(false), 100 * cpu_time_of(true));
}

TEST(RetryTable, AForgottenClientIsRefusedBelowTheHorizon) {
  RetryTable table;
  table.Add({.client = 1, .number = 100});
  table.Add({.client = 2, .number = 300});
  table.Forget(200);
  table.Forget(150);
  EXPECT_EQ(table.FloorOf(1), 200);
  EXPECT_EQ(table.FloorOf(99), 200);
  EXPECT_NE(table.Find(2, 300), std::nullopt);
  EXPECT_EQ(table.ToImage().clients.size(), 1);
}

TEST(RetryTable, ManyClientsWithOneWriteEachCountForNoLessThanTheyTake) {
  RetryTable table;
  for (uint64_t client = 1; client <= 1000; ++client) table.Add({.client = client, .number = 100});
  const RetryTable::Image image = table.ToImage();
  EXPECT_GE(table.bytes(), Encoded(image).size());
  EXPECT_EQ(RetryTable(image).bytes(), table.bytes());
  RetryTable merged;
  merged.Merge(image);
  EXPECT_EQ(merged.bytes(), table.bytes());
}

TEST(RetryTable, OfTooManyClientsTheOldestAreForgottenAndRefused) {
  constexpr uint64_t kCount = 3 * RetryTable::kClientCountMax;
  RetryTable written;
  RetryTable::Image stored;
  for (uint64_t client = 1; client <= kCount; ++client) {
    written.Add({.client = client, .number = client});
    stored.clients.push_back({client, client, {{client, ""}}});
  }
  RetryTable merged;
  merged.Merge(stored);
  for (const RetryTable& table : {written, RetryTable(stored), merged}) {
    EXPECT_LE(table.ToImage().clients.size(), RetryTable::kClientCountMax);
    EXPECT_LE(table.horizon(), kCount + 1 - RetryTable::kClientCountMax / 2);
    for (uint64_t client = 1; client <= kCount; ++client) {
      ASSERT_NE(table.Find(client, client).has_value(), client < table.FloorOf(client));
    }
  }
}

TEST(RetryTable, NoWriteCanEverBeAppliedTwice) {
  std::mt19937_64 random(1);
  RetryTable table;
  std::map<std::pair<uint64_t, uint64_t>, std::string> applied;
  for (uint64_t clock = 100; clock < 20'000; ++clock) {
    const uint64_t client = random() % 4;
    const uint64_t number = clock - random() % 60;
    const std::optional<std::string_view> found = table.Find(client, number);
    if (const auto first = applied.find({client, number}); first != applied.end()) {
      ASSERT_TRUE(found ? *found == first->second : number < table.FloorOf(client));
    } else if (number >= table.FloorOf(client)) {
      ASSERT_FALSE(found);
      const std::string& outcomes = applied[{client, number}] =
          random() % 32 < clock / 1000 ? "" : std::to_string(clock);
      table.Add({client, number, 20 + random() % 20, outcomes});
    }
    if (clock % 97 == 0) table.Forget(clock - 30);
    if (clock % 131 == 0) table = RetryTable(table.ToImage());
  }
  EXPECT_GT(applied.size(), 5000);
  table.Forget(UINT64_MAX);
  EXPECT_EQ(table.bytes(), 0);
}

}  // namespace
}  // namespace weir::log
