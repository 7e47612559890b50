#include "common/io/security/sealed_password.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/io/security/test_meeting.h"

namespace weir::io {
namespace {

constexpr size_t kPreambleSize = 8;

std::string GreetingsOf(const std::string& callers_opening, const std::string& nodes_opening) {
  return callers_opening.substr(kPreambleSize) + nodes_opening.substr(kPreambleSize);
}

std::string OpeningOf(const Handshake& side, const KeyExchange& exchange) {
  std::string opening = side.opening();
  std::ranges::copy(exchange.offer(), opening.begin() + kPreambleSize);
  return opening;
}

std::string SecretOf(const KeyExchange& exchange, const Handshake& peer) {
  return exchange.SecretWith(Load<KeyExchange::Offer>(&peer.opening()[kPreambleSize]));
}

// The caller follows docs/formats/handshake.md. It has the user's hash, and seals this password.
bool AdmitsHolderOfHash(std::string_view password, uint16_t version) {
  const Credentials known{.secret = "s", .password = "p", .users = std::make_shared<Users>()};
  EXPECT_TRUE(known.users->Replace("user u on >true").ok());
  Handshake node(Handshake::Side::kNode, known);
  const KeyExchange exchange;
  const std::string opening = OpeningOf(
      Handshake(Handshake::Side::kCaller, {.user = "u"}, {}, {.highest = version}), exchange);
  const std::string greetings = GreetingsOf(opening, node.opening());
  const std::string secret = version < 12 ? "" : SecretOf(exchange, node);
  const std::string hash = PasswordDigest("true");
  const std::string proofs =
      std::string(32, '\0') + Sign(hash, "weir caller" + greetings) +
      SealPassword(Sign(hash, "weir password" + greetings + secret), password);
  EXPECT_TRUE(Feed(node, opening + proofs).ok());
  EXPECT_EQ(node.wanted(), 0);
  EXPECT_EQ(node.Verdict(true).substr(1) != std::string(32, '\0'), node.admission().ok());
  return node.admission().ok();
}

TEST(SealedPassword, TheHashInTheUsersFileDoesNotLogIn) {
  for (const uint16_t version : {kWireVersionMin, kWireVersion}) {
    EXPECT_TRUE(AdmitsHolderOfHash("true", version));
    EXPECT_FALSE(AdmitsHolderOfHash(PasswordDigest("true"), version));
    EXPECT_FALSE(AdmitsHolderOfHash("", version));
  }
}

// What someone with the hash makes of a login with the password "true".
std::string Unsealed(bool poses_as_node) {
  const KeyExchange nodes;
  const std::string opening = OpeningOf(Handshake(Handshake::Side::kNode, {}), nodes);
  Handshake caller(Handshake::Side::kCaller, {.password = "true", .user = "u"});
  const std::string sent = Feed(caller, opening).value();
  const std::string key =
      Sign(PasswordDigest("true"), "weir password" + GreetingsOf(caller.opening(), opening) +
                                       (poses_as_node ? SecretOf(nodes, caller) : ""));
  return UnsealPassword(key, sent.substr(sent.size() - kSealedPasswordSize));
}

TEST(SealedPassword, NorDoesItUnsealALoginThatWasOverheard) {
  EXPECT_NE(Unsealed(/*poses_as_node=*/false), "true");
}

TEST(SealedPassword, OpenBugWithoutTlsItLetsItsHolderPoseAsANode) {
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(Unsealed(/*poses_as_node=*/true), "true"), "true");
}

TEST(KeyExchange, GivesItsTwoSidesASecretOfTheirOwn) {
  const KeyExchange one;
  const KeyExchange other;
  EXPECT_EQ(one.SecretWith(other.offer()), other.SecretWith(one.offer()));
  EXPECT_NE(one.SecretWith(other.offer()), KeyExchange().SecretWith(one.offer()));
  EXPECT_EQ(one.SecretWith({}), "");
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
