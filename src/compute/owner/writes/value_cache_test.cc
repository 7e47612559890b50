#include "compute/owner/writes/value_cache.h"

#include <gtest/gtest.h>

namespace weir::owner {
namespace {

using Report = Operation::Report;

void Keep(ValueCache::Range& range, std::string_view key, std::string_view value) {
  range.Keep(HashedKey::Of(key), Excerpt{.size = value.size(), .bytes = value});
}

std::string Get(ValueCache::Range& range, std::string_view key, Report report = Report::kValue) {
  Values::Entry entry(Operation{.key = key, .report = report});
  range.Fill(entry);
  if (!entry.known()) return "unknown";
  if (!entry.Get()) return "absent";
  return entry.needs_bytes() ? std::string(entry.Get()->bytes) : std::to_string(entry.Get()->size);
}

TEST(ValueCache, KnowsAValueUntilItIsWrittenAndOnlyInItsRange) {
  ValueCache cache(kMiB);
  ValueCache::Range one(cache);
  ValueCache::Range other(cache);
  Keep(one, "a", "1");
  other.Keep(HashedKey::Of("b"), std::nullopt);
  EXPECT_EQ(Get(one, "a"), "1");
  EXPECT_EQ(Get(one, "b"), "unknown");
  EXPECT_EQ(Get(other, "a"), "unknown");
  EXPECT_EQ(Get(other, "b"), "absent");
  one.OnWrite(Hash("a"));
  EXPECT_EQ(Get(one, "a"), "unknown");
  Keep(one, "a", "2");
  EXPECT_EQ(Get(one, "a"), "2");
}

TEST(ValueCache, ASizeServesNobodyWhoNeedsTheBytes) {
  ValueCache cache(kMiB);
  ValueCache::Range range(cache);
  range.Keep(HashedKey::Of("a"), Excerpt{.size = 300});
  EXPECT_EQ(Get(range, "a", Report::kPresence), "300");
  EXPECT_EQ(Get(range, "a"), "unknown");
}

TEST(ValueCache, AKeyThatIsInUseOutlastsAnyNumberOfOthers) {
  ValueCache cache(16 * kKiB);
  ValueCache::Range range(cache);
  Keep(range, "hot", "1");
  for (int count = 0; count < 1000; ++count) {
    Keep(range, std::to_string(count), "2");
    ASSERT_EQ(Get(range, "hot"), "1");
  }
  EXPECT_EQ(Get(range, "900"), "unknown");
  EXPECT_EQ(Get(range, "990"), "2");
}

}  // namespace
}  // namespace weir::owner
