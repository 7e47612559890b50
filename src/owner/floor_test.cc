#include "owner/floor.h"

#include <gtest/gtest.h>

namespace weir::owner {
namespace {

TEST(Floor, StartsAtZeroAndThenTrailsTheReaders) {
  Instant now(1h);
  Floor floor(now);
  for (Position commit = 1; commit <= 100; ++commit, now += 100ms) {
    floor.Keep(commit, now);
    const Position at = floor.At(commit, now);
    EXPECT_LE(at, commit - std::min<Position>(commit, 10));
    EXPECT_GE(at + 30, commit);
  }
}

}  // namespace
}  // namespace weir::owner
