#include <gmock/gmock.h>

#include <optional>
#include <thread>

#include "common/base/gauge.h"
#include "common/base/histogram.h"

namespace weir {
namespace {

Gauge plain("test_plain", "");
Gauge labelled("test_labelled", "", "node");
Histogram bounded("test_bounded_seconds", "");
Histogram shared("test_shared_seconds", "");

TEST(Gauge, IsTheSumOfThePartsThatExist) {
  EXPECT_EQ(plain.levels(), (Gauge::Levels{{"", 0}}));
  Gauge::Part first(plain);
  std::optional<Gauge::Part> second(plain);
  first.Set(7);
  first.Set(5);
  second->Set(30);
  EXPECT_EQ(plain.levels().at(""), 35);
  second.reset();
  EXPECT_EQ(plain.levels().at(""), 5);
}

TEST(Gauge, ALabelThatAPartDropsFallsToZero) {
  Gauge::Part part(labelled);
  part.SetAll({{"a", 1}, {"b", 2}});
  part.SetAll({{"b", 3}});
  EXPECT_EQ(labelled.levels(), (Gauge::Levels{{"a", 0}, {"b", 3}}));
}

TEST(Histogram, ABoundBelongsToItsBucket) {
  for (const Duration length : std::to_array<Duration>({0ns, 50ms, 50ms + 1ns, 1h})) {
    bounded.Observe(length);
  }
  EXPECT_THAT(bounded.totals().counts,
              testing::ElementsAre(1, 0, 0, 0, 0, 0, 0, 0, 1, 1, 0, 0, 0, 1));
  EXPECT_NEAR(bounded.totals().seconds, 3600.1, 1e-6);
}

TEST(Histogram, LosesNothingAmongThreadsThatHaveEnded) {
  {
    std::array<std::jthread, 40> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([] {
        for (int i = 0; i < 10'000; ++i) shared.Observe(1us);
      });
    }
    EXPECT_LE(shared.totals().counts[0], 400'000);
  }
  EXPECT_EQ(shared.totals().counts[0], 400'000);
}

TEST(Histogram, AThreadCarriesOnFromOneThatHasEnded) {
  const uint64_t before = shared.totals().counts[1];
  for (int i = 0; i < 100; ++i) std::jthread([] { shared.Observe(200us); }).join();
  EXPECT_EQ(shared.totals().counts[1] - before, 100);
}

}  // namespace
}  // namespace weir
