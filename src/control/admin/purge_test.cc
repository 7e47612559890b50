#include "control/admin/purge.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace weir::control {
namespace {

RangeView Closed(RangeId id, Bounds bounds, Epoch epoch) {
  return {.route = {{id, std::move(bounds), {"a", "b", "c"}}, epoch}};
}

RangeView Open(RangeId id, Bounds bounds, Epoch epoch) {
  RangeView view = Closed(id, std::move(bounds), epoch);
  view.confirmed = true;
  return view;
}

const Bounds kLower{"", "m"};
const Bounds kUpper{"m", ""};

TEST(RecoveryWatchTest, SeesTheRestOfARecoveryThatHadBegun) {
  RecoveryWatch watch({});
  EXPECT_FALSE(watch.Sees({}, {{Open(3, kLower, kEpochLeap), Closed(2, kUpper, 5)}}));
  EXPECT_TRUE(watch.Sees({}, {{Open(3, kLower, kEpochLeap), Open(4, kUpper, kEpochLeap)}}));
}

TEST(RecoveryWatchTest, SeesAReopeningUnderWayOnlyIfItHasSomeOfTheKeys) {
  ClusterState state;
  state.recovery_orders.Set(kUpper, kEpochLeap);
  const ClusterView view{{Open(1, kLower, 5), Closed(4, kUpper, kEpochLeap)}};
  EXPECT_TRUE(RecoveryWatch({"x", "y"}).Sees(state, view));
  EXPECT_FALSE(RecoveryWatch({"a", "b"}).Sees(state, view));
}

TEST(RecoveryWatchTest, TakesNoJoinForARecovery) {
  RecoveryWatch watch(kUpper);
  const RangeView lower = Open(3, kLower, kEpochLeap);
  for (const RangeView& upper : {Closed(2, kUpper, 5), Open(2, kUpper, 6), Closed(2, kUpper, 7)}) {
    EXPECT_FALSE(watch.Sees({}, {{lower, upper}}));
  }
  EXPECT_FALSE(watch.Sees({}, {{Open(3, {}, kEpochLeap + 1)}}));
  EXPECT_TRUE(watch.Sees({}, {{Open(5, {}, 2 * kEpochLeap)}}));
}

TEST(RecoveryWatchTest, TakesNoJoinToARangeThatIsRecoveredMeanwhileForARecovery) {
  for (const bool is_served : {true, false}) {
    RecoveryWatch watch(kUpper);
    EXPECT_FALSE(watch.Sees({}, {{Closed(1, kLower, 5), Open(2, kUpper, 5)}}));
    // One that is sealed may have been joined before, and that recovery has then undone writes.
    const RangeView upper = (is_served ? Open : Closed)(2, kUpper, 5);
    EXPECT_FALSE(watch.Sees({}, {{Open(3, kLower, kEpochLeap), upper}}));
    EXPECT_EQ(watch.Sees({}, {{Open(3, {}, kEpochLeap + 1)}}), !is_served);
  }
}

TEST(RecoveryWatchTest, OpenBugTakesARecoveryAndAJoinBetweenTwoLooksForARecoveryOfTheKeys) {
  RecoveryWatch watch(kUpper);
  EXPECT_FALSE(watch.Sees({}, {{Closed(1, kLower, 5), Open(2, kUpper, 5)}}));
  // Only the lower range was reopened, as range 3.
  const bool sees = watch.Sees({}, {{Open(3, {}, kEpochLeap + 1)}});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(sees), "sees");
}

TEST(PurgePatienceTest, ACauseThatLastsIsNamedWhateverElseMoves) {
  PurgePatience patience(20s);
  std::optional<std::string> cause;
  int round = 0;
  while (!cause && ++round < 100) {
    std::vector<Purge::Wait> waits = {{std::to_string(round) + " MiB"}, {"rewrites", true}};
    if (round != 10) waits.push_back({"a snapshot"});
    cause = patience.Judge(waits, Instant() + round * 1s);
  }
  EXPECT_EQ(cause, "a snapshot");
  EXPECT_EQ(round, 23);
}

}  // namespace
}  // namespace weir::control
