#include "base/shelf.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <random>

namespace weir {
namespace {

TEST(Shelf, EachValueTakesTheLowestFreePlace) {
  std::mt19937 random(1);
  Shelf<int> shelf;
  std::map<uint32_t, int> model;
  for (int step = 0; step < 5000; ++step) {
    if (const uint32_t index = random() % 400; model.contains(index)) {
      ASSERT_EQ(shelf[index], model.extract(index).mapped());
      shelf.Remove(index);
      ASSERT_FALSE(shelf.Has(index));
      continue;
    }
    uint32_t lowest = 0;
    while (model.contains(lowest)) ++lowest;
    ASSERT_EQ(shelf.Add(step), lowest);
    model[lowest] = step;
  }
  EXPECT_EQ(shelf.size(), model.size());
}

TEST(Shelf, GivesBackMostOfWhatABurstNeeded) {
  Shelf<std::array<char, kKiB>> shelf;
  for (int i = 0; i < 20'000; ++i) shelf.Add();
  for (int i = 1; i < 20'000; ++i) shelf.Remove(i);
  EXPECT_EQ(shelf.end(), 8 * kKiB);
  EXPECT_EQ(shelf.Add(), 1);
}

TEST(Shelf, DestroysWhatIsLeft) {
  const auto counted = std::make_shared<int>();
  {
    Shelf<std::shared_ptr<int>> shelf;
    for (int i = 0; i < 100; ++i) shelf.Add(counted);
    shelf.Remove(3);
    EXPECT_EQ(counted.use_count(), 100);
  }
  EXPECT_EQ(counted.use_count(), 1);
}

}  // namespace
}  // namespace weir
