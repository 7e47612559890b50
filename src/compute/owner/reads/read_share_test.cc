#include "compute/owner/reads/read_share.h"

#include <gtest/gtest.h>

#include <array>

namespace weir::owner {
namespace {

struct ReadShareTest : testing::Test {
  void Run(Duration length, std::array<Duration, 3> delays) {
    for (const Instant end = now + length; now < end; now += ReadShare::kReviewPeriod) {
      for (size_t i = 0; i < delays.size(); ++i) all[i]->OnLookup(delays[i]);
      ReadShare::Review(now, all);
    }
  }

  Instant now{1h};
  ReadShare first, second, third;
  const std::array<ReadShare*, 3> all = {&first, &second, &third};
  const int whole = first.size();
};

TEST_F(ReadShareTest, NothingMovesWhenAllAreLateOrOneIsAZoneAway) {
  Run(5s, {40ms, 30ms, 35ms});
  Run(5s, {2ms, 200us, 2ms});
  for (const ReadShare* share : all) EXPECT_EQ(share->size(), whole);
}

TEST_F(ReadShareTest, OneStallMovesLittle) {
  Run(200ms, {100ms, 1ms, 1ms});
  EXPECT_GE(first.size(), whole * 7 / 8);
}

TEST_F(ReadShareTest, ANodeThatIsSlowByFitsStaysOut) {
  Run(2s, {30ms, 1ms, 1ms});
  for (int i = 0; i < 10; ++i) {
    Run(1s, {1ms, 1ms, 1ms});
    EXPECT_LE(first.size(), whole / 10);
    Run(300ms, {30ms, 1ms, 1ms});
  }
  Run(15s, {1ms, 1ms, 1ms});
  EXPECT_EQ(first.size(), whole);
}

TEST_F(ReadShareTest, ANodeThatIsSlowForItsLoadKeepsWhatItCanServe) {
  for (int i = 0; i < 200; ++i) {
    Run(100ms, {first.size() > whole / 2 ? 7ms : 2ms, 2ms, 2ms});
    if (i < 30) continue;
    EXPECT_NEAR(first.size(), whole / 2.0, 4);
  }
}

}  // namespace
}  // namespace weir::owner
