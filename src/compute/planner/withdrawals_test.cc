#include "compute/planner/withdrawals.h"

#include <gtest/gtest.h>

namespace weir::control {
namespace {

constexpr RecoveryId kFirst{kEpochLeap, 7};
constexpr RecoveryId kSecond{2 * kEpochLeap, 7};
const Member kWithdrawn{.name = "m", .start = 1};
const Member kReturned{.name = "m", .address = "m:1", .start = 2};

bool Heeds(Withdrawals& withdrawals, std::set<RecoveryId> lineage, const Member& member) {
  withdrawals.Learn({.record = ClusterRecord{.lineage = {std::move(lineage)}},
                     .members = {{member.name, member}}});
  return !withdrawals.IsOutdated(member);
}

TEST(Withdrawals, OneFromBeforeTheNodesReturnCountsOnlyAfterAnotherRecovery) {
  Withdrawals withdrawals;
  EXPECT_TRUE(Heeds(withdrawals, {kFirst}, kWithdrawn));
  EXPECT_TRUE(Heeds(withdrawals, {kFirst}, kReturned));
  EXPECT_FALSE(Heeds(withdrawals, {kFirst}, kWithdrawn));
  EXPECT_TRUE(Heeds(withdrawals, {kSecond}, kWithdrawn));
}

TEST(Withdrawals, OneOfTheLatestStartAlwaysCounts) {
  Withdrawals withdrawals;
  EXPECT_TRUE(Heeds(withdrawals, {kFirst}, kReturned));
  EXPECT_TRUE(Heeds(withdrawals, {kFirst}, {.name = "m", .start = kReturned.start}));
}

}  // namespace
}  // namespace weir::control
