#include "common/io/security/peer_check.h"

#include <thread>

#include "common/io/security/test_meeting.h"

namespace weir::io {
namespace {

using testing::HasSubstr;

// Refuses the peers that make one claim.
struct Shunning final : PeerCheck {
  Shunning(std::string claim, std::string shunned)
      : claim(std::move(claim)), shunned(std::move(shunned)) {}

  std::string Claim() const override { return claim; }
  absl::Status Judge(std::string_view peer_claim, bool peer_listens) const override {
    if (peer_claim != shunned) return absl::OkStatus();
    return absl::InternalError(peer_listens ? "a shunned node" : "a shunned caller");
  }

  std::string claim;
  std::string shunned;
};

Credentials Claiming(const std::string& claim, const std::string& shunned = "nobody") {
  return {.secret = "s", .password = "p", .peer_check = std::make_shared<Shunning>(claim, shunned)};
}

void Shun(const Credentials& credentials, const std::string& claim) {
  static_cast<Shunning&>(*credentials.peer_check).shunned = claim;
  std::jthread([&] { credentials.peer_check->Changed(); }).join();
}

TEST(PeerCheck, EitherSideMayRefuseTheOther) {
  const std::string longest(PeerCheck::kClaimSizeMax, '\0');
  EXPECT_EQ(Meet(Claiming("a", "a"), Claiming("b", "b"), Service::kVerbs), "trusted");
  EXPECT_EQ(Meet(Claiming("a", longest), Claiming(longest), Service::kVerbs),
            "UNAVAILABLE: a shunned node");
  EXPECT_THAT(Meet(Claiming(longest), Claiming("b", longest), Service::kVerbs),
              testing::StartsWith("UNAVAILABLE: the node there has been through a recovery"));
  EXPECT_THAT(Meet({"s"}, Claiming("b", ""), Service::kVerbs), HasSubstr("recovery"));
  EXPECT_THAT(Meet(Claiming("a", ""), {"s"}, Service::kVerbs), HasSubstr("shunned node"));
  EXPECT_EQ(Meet({.password = "p"}, Claiming("b", ""), Service::kOwner), "untrusted");
}

TEST(PeerCheck, APeerOfTheLastReleaseClaimsNothing) {
  for (const std::string shunned : {"", "a"}) {
    Handshake caller(Handshake::Side::kCaller, Claiming("a"), {}, {.highest = 13});
    Handshake node(Handshake::Side::kNode, Claiming("a", shunned));
    ASSERT_TRUE(Feed(node, caller.opening() + *Feed(caller, node.opening())).ok());
    ASSERT_EQ(node.wanted(), 0);
    const absl::Status heard = Feed(caller, node.Verdict(true)).status();
    EXPECT_EQ(node.admission().ok(), shunned == "a");
    EXPECT_TRUE(shunned == "a" ? heard.ok() : absl::IsUnavailable(heard)) << heard;
  }
}

TEST(PeerCheck, TheProofsCoverBothClaims) {
  for (const bool spoils_callers : {true, false}) {
    Handshake caller(Handshake::Side::kCaller, Claiming("a"));
    Handshake node(Handshake::Side::kNode, Claiming("b"));
    std::string proofs = *Feed(caller, node.opening());
    if (spoils_callers) proofs[65] = 'x';
    ASSERT_TRUE(Feed(node, caller.opening() + proofs).ok());
    EXPECT_EQ(node.admission().ok(), !spoils_callers);
    std::string verdict = node.Verdict(true);
    verdict[34] = 'x';
    EXPECT_TRUE(absl::IsUnauthenticated(Feed(caller, verdict).status()));
  }
}

TEST(PeerCheck, AChangeClosesTheConnectionsThatNowFailAndNoOthers) {
  const Credentials caller = Claiming("a");
  const Credentials node = Claiming("b");
  for (const auto& [judge, claim] : {std::pair(caller, "b"), std::pair(node, "a")}) {
    TestNetwork network(caller);
    network.Listen(node);
    const TestPeer first(network.loop->Dial({network.address()}));
    const TestPeer second(network.loop->Dial({network.address()}));
    ASSERT_TRUE(network.TurnUntil([&] { return network.accepted.size() == 2; }));
    Shun(judge, "another");
    for (size_t size = 1; size < 4; ++size) {
      first.stream->Output().Append("x");
      ASSERT_TRUE(network.TurnUntil([&] { return network.accepted[0].received.size() == size; }));
    }
    Shun(judge, claim);
    ASSERT_TRUE(network.TurnUntil([&] {
      return first.closed && second.closed && network.accepted[0].closed &&
             network.accepted[1].closed;
    }));
    EXPECT_TRUE(absl::IsUnavailable(*first.closed));
    Shun(judge, "nobody");
  }
}

TEST(PeerCheck, SoDoesAChangeJustAfterTheHandshakeHasJudged) {
  const Credentials node = Claiming("b");
  TestNetwork network(Claiming("a"));
  network.listener = *Listener::Open(*network.loop, "127.0.0.1:0", node, [&](const auto&) {
    Shun(node, "a");
    return network.Here();
  });
  const TestPeer peer(network.loop->Dial({network.address()}));
  EXPECT_TRUE(network.TurnUntil([&] { return peer.closed.has_value(); }));
}

}  // namespace
}  // namespace weir::io
