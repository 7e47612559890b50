#include "control/etcd/known_lineage.h"

#include <gtest/gtest.h>

#include "protocol/topology/route.h"

namespace weir::control {
namespace {

constexpr RecoveryId kFirst{kEpochLeap, 7};
constexpr RecoveryId kSecond{2 * kEpochLeap, 7};

struct Peer {
  Peer(Participant self, const Lineage& lineage) {
    known.SetSelf(std::move(self));
    known.Learn(lineage);
  }
  KnownLineage known;
};

// As the handshake decides it, which must not depend on who calls.
bool Meet(const Peer& one, const Peer& other) {
  const auto calls = [](const KnownLineage& caller, const KnownLineage& node) {
    return caller.Judge(node.Claim(), /*peer_listens=*/true).ok() &&
           node.Judge(caller.Claim(), /*peer_listens=*/false).ok();
  };
  EXPECT_EQ(calls(one.known, other.known), calls(other.known, one.known));
  return calls(one.known, other.known);
}

TEST(KnownLineage, ASurvivorMeetsOnlyThoseThatKnowOfTheRecoveryOrTookPart) {
  const Lineage before{{kFirst}};
  const Lineage after{{kFirst, kSecond}, kSecond, {{"a", 1}, {"b", 2}}};
  const Peer survivor({"a", 1}, after);
  EXPECT_TRUE(Meet(survivor, {{"b", 2}, before}));
  EXPECT_TRUE(Meet(survivor, {{"b", 2}, {}}));
  EXPECT_TRUE(Meet(survivor, {{"new", 3}, after}));
  EXPECT_FALSE(Meet(survivor, {{"b", 3}, before}));
  EXPECT_FALSE(Meet(survivor, {{"c", 2}, before}));
}

TEST(KnownLineage, RivalsDoNotMeetWhicheverHasTheHigherEpoch) {
  const Peer one({"a", 1}, {{kFirst}, kFirst, {{"a", 1}, {"b", 2}}});
  for (const RecoveryId& rival : {RecoveryId{1, 7}, RecoveryId{kFirst.epoch, 8}, kSecond}) {
    EXPECT_FALSE(Meet(one, {{"b", 2}, {{rival}, rival, {{"a", 1}, {"b", 2}}}}));
  }
}

TEST(KnownLineage, ANodeOfAnEarlierReleaseIsCalledOnlyUntilSurvivorsAreNamed) {
  Peer node({"a", 1}, {{kFirst}});
  EXPECT_TRUE(node.known.Judge("", /*peer_listens=*/true).ok());
  node.known.Learn({{kFirst, kSecond}, kSecond, {{"a", 1}}});
  EXPECT_FALSE(node.known.Judge("", /*peer_listens=*/true).ok());
  EXPECT_TRUE(node.known.Judge("", /*peer_listens=*/false).ok());
  EXPECT_FALSE(node.known.Judge("\xff", /*peer_listens=*/false).ok());
}

TEST(KnownLineage, TheLongestClaimFitsTheHandshake) {
  const Peer node({std::string(64, 'n'), UINT64_MAX}, {{{UINT64_MAX, UINT32_MAX}}});
  EXPECT_LE(node.known.Claim().size(), io::PeerCheck::kClaimSizeMax);
}

}  // namespace
}  // namespace weir::control
