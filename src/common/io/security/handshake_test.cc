#include "common/io/security/handshake.h"

#include "common/io/security/test_meeting.h"

namespace weir::io {
namespace {

using testing::HasSubstr;

TEST(Handshake, AdmitsByTheCredentialProved) {
  const Credentials both{"s", "p"};
  EXPECT_EQ(Meet({}, {}, Service::kVerbs), "trusted");
  EXPECT_EQ(Meet(both, both, Service::kReplica), "trusted");
  EXPECT_EQ(Meet({.secret = "s"}, both, Service::kOwner), "trusted");
  EXPECT_EQ(Meet({.password = "p"}, both, Service::kOwner), "untrusted");
  EXPECT_EQ(Meet({.password = "p"}, {.password = "p"}, Service::kOwner), "trusted");
  EXPECT_EQ(Meet({.password = "p"}, {.password = "p"}, Service::kVerbs), "trusted");
}

TEST(Handshake, NamesTheCauseOfARefusal) {
  const Credentials both{"s", "p"};
  EXPECT_THAT(Meet({}, both, Service::kOwner), Refused("demands a password"));
  EXPECT_THAT(Meet({}, {.secret = "s"}, Service::kOwner), Refused("demands the cluster secret"));
  EXPECT_THAT(Meet({.password = "p"}, both, Service::kVerbs),
              Refused("demands the cluster secret"));
  EXPECT_THAT(Meet({.password = "x"}, both, Service::kOwner), Refused("wrong password"));
  EXPECT_THAT(Meet({"x", "p"}, both, Service::kOwner), Refused("wrong cluster secret"));
  EXPECT_THAT(Meet({.secret = "p"}, both, Service::kVerbs), Refused("wrong cluster secret"));
  EXPECT_THAT(Meet({}, {}, Service::kOwner, TestNetwork::kRefusedLane),
              HasSubstr("does not offer"));
}

TEST(Handshake, TheNodeMustProveItselfToo) {
  EXPECT_THAT(Meet({.secret = "s"}, {}, Service::kVerbs), Refused("did not prove"));
  EXPECT_THAT(Meet({.password = "p"}, {}, Service::kOwner), Refused("did not prove"));
  EXPECT_THAT(Meet({"s", "p"}, {.password = "p"}, Service::kOwner), Refused("did not prove"));
}

Credentials In(const std::string& cluster, Credentials credentials = {}) {
  credentials.cluster->Adopt(cluster);
  return credentials;
}

auto Unreachable(const std::string& cause) {
  return testing::AllOf(testing::StartsWith("UNAVAILABLE"), HasSubstr(cause));
}

TEST(Handshake, ANodeOfAnotherClusterIsUnreachable) {
  EXPECT_EQ(Meet(In("red"), In("red"), Service::kVerbs), "trusted");
  EXPECT_THAT(Meet(In("red"), In("blue"), Service::kVerbs), Unreachable("another cluster"));
  EXPECT_THAT(Meet(In("red", {"s"}), In("blue", {"t"}), Service::kVerbs),
              Unreachable("another cluster"));
  EXPECT_THAT(Meet({}, In("blue"), Service::kVerbs), Unreachable("another cluster"));
  EXPECT_THAT(Meet(In("red"), {}, Service::kOwner), Unreachable("has yet to hear"));
}

TEST(Handshake, AClientMustNameItsClusterToo) {
  EXPECT_THAT(Meet({.is_client = true}, In("red"), Service::kOwner),
              Unreachable("another cluster"));
  EXPECT_EQ(Meet(In("red", {.is_client = true}), In("red"), Service::kOwner), "trusted");
}

TEST(Handshake, ANodeOfAnotherNameIsUnreachable) {
  const auto greet = [](const std::string& wanted, const std::string& own) {
    Handshake caller(Handshake::Side::kCaller, {}, {.node = wanted});
    return Feed(caller, Handshake(Handshake::Side::kNode, {.node = own}).opening()).status();
  };
  const std::string longest(64, 'm');
  EXPECT_TRUE(greet(longest, longest).ok());
  EXPECT_TRUE(greet("", "m1").ok());
  EXPECT_THAT(greet("m1", "m10").ToString(), Unreachable("m10"));
  EXPECT_FALSE(greet(longest, longest.substr(1) + "x").ok());
}

TEST(Handshake, AProofHoldsNoSecretAndWorksOnce) {
  const Credentials credentials{"the secret", "the password"};
  Handshake caller(Handshake::Side::kCaller, credentials);
  Handshake node(Handshake::Side::kNode, credentials);
  const std::string spoken = caller.opening() + *Feed(caller, node.opening());
  EXPECT_THAT(spoken, testing::Not(HasSubstr("the ")));
  ASSERT_TRUE(Feed(node, spoken).ok());
  EXPECT_TRUE(node.admission().ok());

  Handshake later(Handshake::Side::kNode, credentials);
  ASSERT_TRUE(Feed(later, spoken).ok());
  EXPECT_TRUE(absl::IsUnauthenticated(later.admission()));
}

TEST(Handshake, BothSidesNameBothVersions) {
  for (const auto side : {Handshake::Side::kCaller, Handshake::Side::kNode}) {
    Handshake own(side, {});
    std::string newer = own.opening();
    newer[4] = 77;
    EXPECT_THAT(Feed(own, newer).status().ToString(),
                HasSubstr(fmt::format("version 77 of Weir's protocol, and this program version {}",
                                      kWireVersion)));
  }
}

// The version that both sides then speak, or 0 if both report a mismatch.
int Agree(VersionSpan callers, VersionSpan nodes) {
  Handshake caller(Handshake::Side::kCaller, {}, {}, callers);
  Handshake node(Handshake::Side::kNode, {}, {}, nodes);
  const bool mismatch = IsVersionMismatch(Feed(caller, node.opening()).status());
  EXPECT_EQ(IsVersionMismatch(Feed(node, caller.opening()).status()), mismatch);
  if (mismatch) return 0;
  EXPECT_EQ(caller.version(), node.version());
  return node.version();
}

TEST(Handshake, AConnectionSpeaksTheHighestVersionThatBothKnow) {
  EXPECT_EQ(Agree({10, 11}, {10, 11}), 11);
  EXPECT_EQ(Agree({10, 10}, {10, 11}), 10);
  EXPECT_EQ(Agree({11, 12}, {10, 11}), 11);
  EXPECT_EQ(Agree({11, 12}, {10, 10}), 0);
  EXPECT_EQ(Agree({10, 10}, {11, 12}), 0);
}

TEST(Handshake, TheProofsCoverTheVersions) {
  Handshake caller(Handshake::Side::kCaller, {"s"}, {}, {10, 11});
  Handshake node(Handshake::Side::kNode, {"s"}, {}, {10, 11});
  std::string lowered = caller.opening();
  for (const size_t place : {4, 50}) ASSERT_EQ(std::exchange(lowered[place], 10), 11);
  ASSERT_TRUE(Feed(node, lowered + *Feed(caller, node.opening())).ok());
  EXPECT_TRUE(absl::IsUnauthenticated(node.admission()));
}

TEST(Handshake, StrangersAndSilentPeersAreClosedWithoutHoldingUpOthers) {
  TestNetwork network;
  network.Listen();
  TestNetwork mute;
  mute.Listen();  // Its loop never turns.
  const TestPeer stranger(network.loop->DialPlain(network.address()));
  stranger.stream->Output().Append("*1\r\n$4\r\nPING\r\n");
  const TestPeer silent(network.loop->DialPlain(network.address()));
  const TestPeer unanswered(network.loop->Dial({mute.address()}));
  const TestPeer proper(network.loop->Dial({network.address()}));

  ASSERT_TRUE(
      network.TurnUntil([&] { return stranger.closed && proper.stream->ever_connected(); }));
  ASSERT_TRUE(network.TurnUntil([&] { return silent.closed && unanswered.closed; }));
  EXPECT_TRUE(absl::IsDeadlineExceeded(*unanswered.closed));
  EXPECT_EQ(network.guests.size(), 1);
  EXPECT_FALSE(proper.closed);
}

}  // namespace
}  // namespace weir::io
