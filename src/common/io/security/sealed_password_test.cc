#include "common/io/security/sealed_password.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "common/io/security/test_meeting.h"

namespace weir::io {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr size_t kPreambleSize = 8;
constexpr uint16_t kSealingVersion = 13;
constexpr char kAdmitted = 1;
constexpr char kOnlyHashKnown = 8;
// Longer than a block of SHA-256, so that an HMAC that took it for its key would take its hash.
const std::string kPassword = "true" + std::string(80, '.');
const std::string kHash = PasswordDigest(kPassword);
const std::string kInFull = ">" + kPassword;
const std::string kByHash = "#" + absl::BytesToHexString(kHash);
const std::string kTls = "the session's binding";
const std::string kNoTls;
const std::string kNoClaim(129, '\0');
constexpr size_t kProofsSize = 64 + 129;  // With no room for a password.

Handshake Secured(Handshake side, const std::string& binding) {
  if (!binding.empty()) side.OnSecured(binding, /*peer_certified=*/false);
  return side;
}

Handshake Node(const std::string& rule, const std::string& binding,
               uint16_t version = kWireVersion) {
  const Credentials known{.secret = "s", .password = "p", .users = std::make_shared<Users>()};
  EXPECT_TRUE(known.users->Replace("user u on >other " + rule).ok());
  return Secured({Handshake::Side::kNode, known, {}, {.highest = version}}, binding);
}

Handshake Caller(const std::string& binding, uint16_t version = kWireVersion,
                 const std::string& password = kPassword) {
  return Secured(
      {Handshake::Side::kCaller, {.password = password, .user = "u"}, {}, {.highest = version}},
      binding);
}

struct Talk {
  absl::Status outcome;
  std::string sent;  // By the caller, after its opening.
};

Talk LogIn(Handshake caller, Handshake node) {
  EXPECT_TRUE(Feed(node, caller.opening()).ok());
  Talk talk;
  for (std::string heard = node.opening(); caller.wanted() > 0;) {
    const absl::StatusOr<std::string> said = Feed(caller, heard);
    if (!said.ok()) return {said.status(), talk.sent};
    talk.sent += *said;
    heard = Feed(node, *said).value();
    if (node.wanted() == 0) heard += node.Verdict(/*service_offered=*/true);
  }
  EXPECT_TRUE(node.login());
  return talk;
}

TEST(UsersPassword, IsNotSentToANodeThatHasItInFull) {
  for (const std::string& binding : {kNoTls, kTls}) {
    const Talk talk = LogIn(Caller(binding), Node(kInFull, binding));
    EXPECT_TRUE(talk.outcome.ok()) << talk.outcome;
    EXPECT_EQ(talk.sent.size(), kProofsSize);
  }
}

TEST(UsersPassword, IsSentToANodeThatHasOnlyItsHashIfThereIsTls) {
  EXPECT_TRUE(LogIn(Caller(kTls), Node(kByHash, kTls)).outcome.ok());
  const Talk plain = LogIn(Caller(kNoTls), Node(kByHash, kNoTls));
  EXPECT_THAT(plain.outcome.ToString(), Refused("only as #HASH, which needs TLS"));
  EXPECT_EQ(plain.sent.size(), kProofsSize);
}

TEST(UsersPassword, IsSentToANodeOfTheLastReleaseIfThereIsTls) {
  for (const std::string& rule : {kInFull, kByHash}) {
    EXPECT_TRUE(LogIn(Caller(kTls), Node(rule, kTls, kSealingVersion)).outcome.ok());
    const Talk plain = LogIn(Caller(kNoTls), Node(rule, kNoTls, kSealingVersion));
    EXPECT_THAT(plain.outcome.ToString(), HasSubstr("upgrade the compute nodes first"));
    EXPECT_EQ(plain.sent, "");
  }
}

TEST(UsersPassword, AWrongOneIsRefusedAndNotAskedFor) {
  for (const std::string& binding : {kNoTls, kTls}) {
    for (const std::string& rule : {kInFull, kByHash}) {
      const Talk talk = LogIn(Caller(binding, kWireVersion, kHash), Node(rule, binding));
      EXPECT_THAT(talk.outcome.ToString(), Refused("wrong user or password"));
      EXPECT_EQ(talk.sent.size(), kProofsSize);
    }
  }
}

// The peers below follow docs/formats/handshake.md by hand.

std::string GreetingsOf(const std::string& callers_opening, const std::string& nodes_opening) {
  return callers_opening.substr(kPreambleSize) + nodes_opening.substr(kPreambleSize);
}

// What the caller says to a verdict from someone who poses as a node, and has that credential.
absl::StatusOr<std::string> AnswerToPoser(const std::string& binding, char outcome,
                                          const std::string& credential) {
  Handshake caller = Caller(binding);
  const std::string opening = Node("", binding).opening();
  EXPECT_EQ(Feed(caller, opening).value().size(), kProofsSize);
  const std::string text = "weir node" + GreetingsOf(caller.opening(), opening) + binding;
  return Feed(caller, outcome + Sign(credential, text + kNoClaim + kNoClaim) + kNoClaim);
}

TEST(UsersPassword, ItsHashDoesNotPassForANodeWithoutTls) {
  EXPECT_TRUE(AnswerToPoser(kNoTls, kAdmitted, Sign("weir user", kPassword)).ok());
  EXPECT_FALSE(AnswerToPoser(kNoTls, kAdmitted, kHash).ok());
  EXPECT_FALSE(AnswerToPoser(kNoTls, kOnlyHashKnown, kHash).ok());
}

TEST(UsersPassword, ACertificateWithoutItsHashDoesNotEarnIt) {
  EXPECT_EQ(AnswerToPoser(kTls, kOnlyHashKnown, kHash).value(), PadPassword(kPassword));
  EXPECT_FALSE(AnswerToPoser(kTls, kOnlyHashKnown, "a guess").ok());
}

// The caller has the user's hash, and takes this for the password.
bool AdmitsHolderOfHash(Handshake node, const std::string& binding, uint16_t version,
                        const std::string& password) {
  const KeyExchange exchange;
  std::string opening = Caller(binding, version).opening();
  std::ranges::copy(exchange.offer(), opening.begin() + kPreambleSize);
  const std::string text = GreetingsOf(opening, node.opening()) + binding;
  const std::string proved = "weir caller" + text + kNoClaim;
  std::string proofs = Sign(kHash, proved) + Sign(Sign("weir user", password), proved) + kNoClaim;
  if (version == kSealingVersion) {
    const std::string secret =
        exchange.SecretWith(Load<KeyExchange::Offer>(&node.opening()[kPreambleSize]));
    proofs = std::string(32, '\0') + Sign(kHash, "weir caller" + text) +
             SealPassword(Sign(kHash, "weir password" + text + secret), password);
  }
  EXPECT_TRUE(Feed(node, opening + proofs).ok());
  if (!binding.empty() && node.wanted() > 0) {
    EXPECT_TRUE(Feed(node, PadPassword(password)).ok());
  }
  EXPECT_EQ(node.wanted(), 0);
  EXPECT_EQ(node.login().has_value(), node.admission().ok());
  return node.admission().ok();
}

TEST(UsersPassword, ItsHashDoesNotLogIn) {
  for (const uint16_t version : {kSealingVersion, kWireVersion}) {
    for (const std::string& binding : {kNoTls, kTls}) {
      for (const std::string& rule : {kInFull, kByHash}) {
        const bool can_be_told = version == kSealingVersion || binding == kTls || rule == kInFull;
        for (const std::string& password : {kPassword, kHash, std::string()}) {
          EXPECT_EQ(AdmitsHolderOfHash(Node(rule, binding), binding, version, password),
                    can_be_told && password == kPassword);
        }
      }
    }
  }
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
    EXPECT_EQ(sealed.size(), kPaddedPasswordSize);
    EXPECT_THAT(sealed, Not(HasSubstr(password.substr(0, 8))));
    EXPECT_EQ(UnsealPassword(key, sealed), password);
  }
}

}  // namespace
}  // namespace weir::io
