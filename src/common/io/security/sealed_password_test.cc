#include "common/io/security/sealed_password.h"

#include <gmock/gmock.h>

#include "common/io/security/test_meeting.h"

namespace weir::io {
namespace {

// The caller follows docs/formats/handshake.md. It has the user's hash, and seals this password.
bool AdmitsHolderOfHash(std::string_view password) {
  const Credentials known{.secret = "s", .password = "p", .users = std::make_shared<Users>()};
  EXPECT_TRUE(known.users->Replace("user u on >true").ok());
  Handshake node(Handshake::Side::kNode, known);
  const Handshake caller(Handshake::Side::kCaller, {.user = "u"});
  constexpr size_t kPreambleSize = 8;
  const std::string greetings =
      caller.opening().substr(kPreambleSize) + node.opening().substr(kPreambleSize);
  const std::string hash = PasswordDigest("true");
  const std::string proofs = std::string(32, '\0') + Sign(hash, "weir caller" + greetings) +
                             SealPassword(Sign(hash, "weir password" + greetings), password);
  EXPECT_TRUE(Feed(node, caller.opening() + proofs).ok());
  EXPECT_EQ(node.wanted(), 0);
  EXPECT_EQ(node.Verdict(true).substr(1) != std::string(32, '\0'), node.admission().ok());
  return node.admission().ok();
}

TEST(SealedPassword, TheHashInTheUsersFileDoesNotLogIn) {
  EXPECT_TRUE(AdmitsHolderOfHash("true"));
  EXPECT_FALSE(AdmitsHolderOfHash(PasswordDigest("true")));
  EXPECT_FALSE(AdmitsHolderOfHash(""));
}

TEST(SealedPassword, HidesAnyBytesAndTheirCount) {
  const std::string key(32, 'k');
  for (const std::string& password : {std::string("plain word\1\0", 12), std::string(4096, 'x')}) {
    const std::string sealed = SealPassword(key, password);
    EXPECT_EQ(sealed.size(), kSealedPasswordSize);
    EXPECT_THAT(sealed, testing::Not(testing::HasSubstr(password.substr(0, 8))));
    EXPECT_EQ(UnsealPassword(key, sealed), password);
  }
}

}  // namespace
}  // namespace weir::io
