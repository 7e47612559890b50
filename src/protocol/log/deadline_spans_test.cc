#include "protocol/log/deadline_spans.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace weir::log {
namespace {

TEST(DeadlineSpans, SkipsToTheNextDeadline) {
  DeadlineSpans spans(0, 0);
  EXPECT_EQ(spans.FirstAfter(0), 0);
  for (const UnixMs deadline : {90'000, 100, 5'000}) spans.Add(deadline, 0);
  EXPECT_EQ(spans.FirstAfter(99), 100);
  EXPECT_EQ(spans.FirstAfter(100), 5'000);
  EXPECT_EQ(spans.FirstAfter(5'000), 90'000);
  EXPECT_EQ(spans.FirstAfter(90'000), 0);
}

TEST(DeadlineSpans, KnowsNoGapInWhatItTookOver) {
  DeadlineSpans spans(100, 90'000);
  spans.Add(5'000, 200);
  EXPECT_EQ(spans.FirstAfter(6'000), 6'001);
}

TEST(DeadlineSpans, NeverSkipsADeadline) {
  std::mt19937_64 random(1);
  DeadlineSpans spans(0, 0);
  std::set<UnixMs> deadlines;
  for (UnixMs time = 0; time < 10'000'000; time += random() % 3'000) {
    const UnixMs life_max = UnixMs{1} << random() % 22;
    const UnixMs deadline = time + 1 + random() % life_max;
    spans.Add(deadline, time);
    deadlines.insert(deadline);
    ASSERT_GT(spans.FirstAfter(time), time);
    ASSERT_LE(spans.FirstAfter(time), *deadlines.upper_bound(time));
  }
}

}  // namespace
}  // namespace weir::log
