#include "protocol/log/numbered_outcomes.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace weir::log {
namespace {

TEST(NumberedOutcomes, AgreeWithAMapInAnyOrder) {
  std::mt19937_64 random(1);
  for (const uint64_t spread : {1, 10, 300, 5000, 2, 11, 301, 5001}) {
    const bool has_outcomes = spread == 1 || spread % 10 == 0;
    NumberedOutcomes outcomes;
    std::map<uint64_t, std::string> model;
    for (uint64_t newest = 10'000; newest < 40'000; ++newest) {
      const uint64_t number = newest - random() % spread;
      const size_t size_max = !has_outcomes ? 0 : random() % 4 == 0 ? 299 : 8;
      const std::string text(random() % (size_max + 1), 'a' + newest % 26);
      ASSERT_EQ(outcomes.Add(number, text), model.try_emplace(number, text).second);
      if (random() % spread == 0) {
        const uint64_t floor = newest + 2 - random() % (2 * spread);
        outcomes.DropBelow(floor);
        model.erase(model.begin(), model.lower_bound(floor));
      }
      const uint64_t asked = newest + 1 - random() % (2 * spread);
      ASSERT_EQ(outcomes.Find(asked),
                model.contains(asked) ? std::optional(model[asked]) : std::nullopt);
      ASSERT_EQ(outcomes.count(), model.size());
      if (newest % 500 != 0) continue;
      std::vector<std::pair<const uint64_t, std::string>> all;
      size_t size = 0;
      outcomes.ForEach([&](uint64_t one, std::string_view its) {
        all.emplace_back(one, its);
        size += its.size();
        return true;
      });
      ASSERT_TRUE(std::ranges::equal(all, model));
      ASSERT_EQ(outcomes.outcomes_size(), size);
    }
  }
}

}  // namespace
}  // namespace weir::log
