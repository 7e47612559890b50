#include "owner/range_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace weir::owner {
namespace {

TEST(RangeIndex, AgreesWithAMultimap) {
  std::mt19937 random(1);
  const auto any_key = [&] {
    std::string key(random() % 2 == 0 ? 0 : 30, '\0');
    for (size_t n = random() % 5; n > 0; --n) key += "\0a\xff"[random() % 3];
    return key;
  };
  RangeIndex<int> index;
  std::multimap<std::string, int> model;
  for (int value = 0; value < 3000; ++value) {
    const std::string key = any_key();
    const auto lower = model.lower_bound(key);
    ASSERT_EQ(index.CountBelow(key), std::distance(model.begin(), lower));
    ASSERT_EQ(index.CountUpTo(key), std::distance(model.begin(), model.upper_bound(key)));
    if (lower != model.end() && random() % 200 < model.size()) {
      ASSERT_EQ(index.values()[index.CountBelow(key)], lower->second);
      index.Remove(lower->second);
      model.erase(lower);
    } else {
      index.Add(key, value);
      model.emplace(key, value);
    }
  }
}

}  // namespace
}  // namespace weir::owner
