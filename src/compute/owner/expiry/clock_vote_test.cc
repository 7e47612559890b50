#include "compute/owner/expiry/clock_vote.h"

#include <gtest/gtest.h>

namespace weir::owner {
namespace {

using Ends = std::pair<UnixMs, UnixMs>;

Ends EndsOf(const ClockVote& vote) {
  const TimeSpan span = vote.Result().value();
  return {span.earliest, span.latest};
}

Ends EndsOf(std::initializer_list<ClockReading> readings) {
  ClockVote vote(2);
  for (const ClockReading& reading : readings) vote.Add(reading, 1);
  return EndsOf(vote);
}

TEST(ClockVote, ThreeClocksGiveTheirMedianAndTwoAllThatLiesBetween) {
  EXPECT_EQ(EndsOf({{9s, 9s}, {1s, 1s}, {5s, 5s}}), Ends(5000, 5001));
  EXPECT_EQ(EndsOf({{9s, 9s}, {5s, 5s}}), Ends(5000, 9001));
}

TEST(ClockVote, ALeapOfTwoWallClocksWidensTheSpanAndOneOfOneDoesNot) {
  EXPECT_EQ(EndsOf({{9s, 5s}, {9s, 5s}, {5s, 5s}}), Ends(5000, 9001));
  EXPECT_EQ(EndsOf({{1s, 5s}, {1s, 5s}, {5s, 5s}}), Ends(1000, 5001));
  EXPECT_EQ(EndsOf({{9s, 5s}, {9s, 5s}, {9s, 5s}}), Ends(5000, 9001));
  EXPECT_EQ(EndsOf({{9s, 6s}, {5s, 5s}, {5s, 5s}}), Ends(5000, 5001));
  EXPECT_EQ(EndsOf({{1s, 4s}, {5s, 5s}, {5s, 5s}}), Ends(5000, 5001));
}

TEST(ClockVote, TheTwoThatChangePlacesInASwapAreNoQuorum) {
  ClockVote vote(4);
  vote.Add({9s, 9s}, 1);
  vote.Add({9s, 9s}, 1);
  EXPECT_FALSE(vote.Result());
  vote.Add({5s, 5s}, 2);
  EXPECT_EQ(EndsOf(vote), Ends(5000, 9001));
}

}  // namespace
}  // namespace weir::owner
