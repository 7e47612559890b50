#include "compute/owner/user_guard.h"

#include <gtest/gtest.h>

#include "protocol/wire/operations.h"
#include "protocol/wire/owner_calls.h"

namespace weir::owner {
namespace {

template <class Request>
bool Allows(const Request& request) {
  const auto users = std::make_shared<io::Users>();
  EXPECT_TRUE(users->Replace("user app on >pw ~a* %W~w* +@all").ok());
  rpc::Guard guard = GuardFor(io::Login::For(users, "app", io::PasswordDigest("pw")).value());
  return !guard(static_cast<uint8_t>(Request::kType), Encoded(request));
}

TEST(UserGuard, LetsASnapshotBeClosedThatStartsJustAfterTheLongestKey) {
  const std::string key(kKeySizeMax, 'a');
  EXPECT_TRUE(Allows(wire::Unpin{.key = key, .whole = {key + '\0', "b"}}));
  EXPECT_FALSE(Allows(wire::Unpin{.key = "a", .whole = {key + '\0', "b"}}));
  EXPECT_FALSE(Allows(wire::Unpin{.key = "x", .whole = {"x", "x"}}));
}

TEST(UserGuard, TellsTheWayToAnyKeyButHoldsOnlyTheUsersOwn) {
  EXPECT_TRUE(Allows(wire::Hold{.key = "x", .route_only = true}));
  EXPECT_FALSE(Allows(wire::Hold{.key = "x"}));
  EXPECT_FALSE(Allows(wire::Hold{.key = "x", .freeze = true, .route_only = true}));
  EXPECT_TRUE(Allows(wire::Hold{.key = "a", .freeze = true}));
  EXPECT_TRUE(Allows(wire::Hold{.key = "w", .watch = true}));
}

TEST(UserGuard, LetsAForbiddenWriteBeWithdrawn) {
  Buffer steps;
  wire::EncodeOperation(steps, {.kind = Operation::Kind::kPut, .key = "x", .value = "v"});
  EXPECT_FALSE(Allows(wire::Write{.operations = steps.view(), .in_doubt = true}));
  EXPECT_TRUE(Allows(wire::Write{.operations = steps.view(), .in_doubt = true, .withdrawn = true}));
}

}  // namespace
}  // namespace weir::owner
