#include "compute/owner/user_guard.h"

#include <gtest/gtest.h>

#include "common/rpc/test_loop.h"
#include "protocol/wire/operations.h"
#include "protocol/wire/owner_calls.h"

namespace weir::owner {
namespace {

struct UserGuard : testing::Test {
  UserGuard() { EXPECT_TRUE(users->Replace("user app on >pw ~a* %W~w* +@all").ok()); }

  // On a new connection.
  template <class Request>
  bool Allows(const Request& request) {
    rpc::Guard guard = GuardFor(io::Login::For(users, "app", digest).value(), withdrawals);
    return !guard(static_cast<uint8_t>(Request::kType), Encoded(request));
  }

  bool AllowsWithdrawal(std::string_view key) {
    Buffer steps;
    wire::EncodeOperation(steps, {.kind = Operation::Kind::kPut, .key = key});
    return Allows(wire::Write{.operations = steps.view(), .in_doubt = true, .withdrawn = true});
  }

  const std::shared_ptr<io::Users> users = std::make_shared<io::Users>();
  const std::string digest = io::PasswordDigest("pw");
  rpc::TestLoop loop{1};
  ForbiddenWithdrawals withdrawals{loop};
};

TEST_F(UserGuard, LetsASnapshotBeClosedThatStartsJustAfterTheLongestKey) {
  const std::string key(kKeySizeMax, 'a');
  EXPECT_TRUE(Allows(wire::Unpin{.key = key, .whole = {key + '\0', "b"}}));
  EXPECT_FALSE(Allows(wire::Unpin{.key = "a", .whole = {key + '\0', "b"}}));
  EXPECT_FALSE(Allows(wire::Unpin{.key = "x", .whole = {"x", "x"}}));
}

TEST_F(UserGuard, TellsTheWayToAnyKeyButHoldsOnlyTheUsersOwn) {
  EXPECT_TRUE(Allows(wire::Hold{.key = "x", .route_only = true}));
  EXPECT_FALSE(Allows(wire::Hold{.key = "x"}));
  EXPECT_FALSE(Allows(wire::Hold{.key = "x", .freeze = true, .route_only = true}));
  EXPECT_TRUE(Allows(wire::Hold{.key = "a", .freeze = true}));
  EXPECT_TRUE(Allows(wire::Hold{.key = "w", .watch = true}));
}

TEST_F(UserGuard, HoldsAGuardedUserToConditionsInItsOwnGroupToo) {
  using enum Operation::Kind;
  const auto allows = [&](std::initializer_list<Operation> all) {
    Buffer steps;
    for (const Operation& step : all) wire::EncodeOperation(steps, step);
    return Allows(wire::Write{.operations = steps.view()});
  };
  const Operation check{.kind = kCheck, .key = "a{g}r", .condition = Operation::Condition::kAbsent};
  const Operation receipt{kPut, "a{g}r"};
  const Operation credit{.kind = kIncrement, .key = "a{g}cash", .amount = 1};
  const Operation skip{
      .kind = kIf, .key = "a{g}x", .condition = Operation::Condition::kPresent, .amount = 1};
  EXPECT_TRUE(allows({receipt, credit}));
  ASSERT_TRUE(users->Replace("user app on >pw ~a* +@all guarded").ok());
  EXPECT_TRUE(allows({check, receipt, credit}));
  EXPECT_FALSE(allows({receipt, credit}));
  EXPECT_FALSE(allows({credit}));
  EXPECT_FALSE(allows({check, credit}));
  EXPECT_FALSE(allows({receipt, check, credit}));
  EXPECT_FALSE(allows({skip, check, receipt, credit}));
  EXPECT_FALSE(allows({check, skip, receipt, credit}));
  EXPECT_FALSE(allows({{kWatch, "a{g}r"}}));
  EXPECT_FALSE(allows({{kEraseRange, "a1", "a2"}}));
}

TEST_F(UserGuard, ChecksEveryGroupOfATransaction) {
  Buffer steps;
  for (const char* key : {"a{1}x", "a{2}x"})
    wire::EncodeOperation(steps, {Operation::Kind::kPut, key});
  EXPECT_TRUE(Allows(wire::Write{.operations = steps.view()}));
  wire::EncodeOperation(steps, {Operation::Kind::kPut, "x"});
  EXPECT_FALSE(Allows(wire::Write{.operations = steps.view()}));
}

TEST_F(UserGuard, LetsAForbiddenWriteBeWithdrawn) {
  Buffer steps;
  wire::EncodeOperation(steps, {.kind = Operation::Kind::kPut, .key = "x", .value = "v"});
  EXPECT_FALSE(Allows(wire::Write{.operations = steps.view(), .in_doubt = true}));
  EXPECT_TRUE(Allows(wire::Write{.operations = steps.view(), .in_doubt = true, .withdrawn = true}));
}

TEST_F(UserGuard, ButNotSoManyThatARangeForgetsOtherClients) {
  int count = 0;
  while (count < 66'000 && AllowsWithdrawal("x")) ++count;
  EXPECT_EQ(count, 16'384);
  EXPECT_TRUE(AllowsWithdrawal("w"));
  loop.RunFor(1min);
  EXPECT_TRUE(AllowsWithdrawal("x"));
}

}  // namespace
}  // namespace weir::owner
