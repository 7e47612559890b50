#include "protocol/wire/guards.h"

#include <gtest/gtest.h>

namespace weir::wire {
namespace {

using enum Operation::Kind;
using enum Operation::Expiry;

constexpr int64_t kNow = 1'800'000'000'000;
constexpr Operation kAbsent{.kind = kCheck, .key = "r", .condition = Operation::Condition::kAbsent};
constexpr Operation kCredit{.kind = kIncrement, .key = "cash", .amount = 1850};

bool IsGuarded(std::initializer_list<Operation> steps) { return WhyUnguarded(steps, kNow).empty(); }

Operation Expiring(Operation::Kind kind, Operation::Expiry expiry, int64_t ms) {
  return {.kind = kind, .key = "r", .value = "new", .expiry = expiry, .expiry_ms = ms};
}

TEST(Guards, AReceiptMustOutliveItsTransaction) {
  for (const auto& [expiry, ms, lives] : {std::tuple{kAfter, int64_t{1}, true},
                                          {kAt, kNow + 1, true},
                                          {kAfter, 0, false},
                                          {kAfter, -1, false},
                                          {kAt, -1, false},
                                          {kAt, kNow / 1000 + 3600, false},
                                          {kAt, kNow, false}}) {
    EXPECT_EQ(IsGuarded({kAbsent, Expiring(kPut, expiry, ms), kCredit}), lives) << ms;
    EXPECT_EQ(IsGuarded({kAbsent, {kPut, "r"}, kCredit, Expiring(kExpire, expiry, ms)}), lives)
        << ms;
  }
}

TEST(Guards, ADeadlineThatHasPassedIsHarmlessElsewhere) {
  const Operation equals{
      .kind = kCheck, .key = "r", .condition = Operation::Condition::kEquals, .expected = "old"};
  EXPECT_TRUE(IsGuarded({equals, Expiring(kPut, kAt, 1), kCredit}));
  EXPECT_TRUE(IsGuarded({kAbsent, Expiring(kPut, kAt, 1)}));
  EXPECT_TRUE(IsGuarded({kAbsent, {kPut, "r"}, {.kind = kExpire, .key = "x", .expiry = kAfter}}));
}

TEST(Guards, AValueMayNotDependOnADeadlineThatTheTransactionChanges) {
  const Operation equals{
      .kind = kCheck, .key = "r", .condition = Operation::Condition::kEquals, .expected = "old"};
  Operation unless_it_expires = Expiring(kExpire, kAfter, 0);
  unless_it_expires.condition = Operation::Condition::kNeverExpires;
  EXPECT_TRUE(IsGuarded({equals, unless_it_expires}));
  EXPECT_FALSE(IsGuarded({equals, unless_it_expires, Expiring(kExpire, kNever, 0)}));
  unless_it_expires.expiry_ms = 1000;
  EXPECT_TRUE(IsGuarded({equals, unless_it_expires, Expiring(kExpire, kNever, 0)}));
}

}  // namespace
}  // namespace weir::wire
