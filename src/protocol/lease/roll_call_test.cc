#include "protocol/lease/roll_call.h"

#include <gmock/gmock.h>

#include "protocol/topology/replica_sets.h"

namespace weir::lease {
namespace {

class RollCallTest : public testing::Test {
 protected:
  RollCallTest() { roll_call_.SetReplicaSets({{"a", "b", "c"}, {"c", "d", "e"}}); }

  // Each letter is a node. Returns those that the round's last contact leaves unreached.
  std::string Round(std::string_view answering) {
    now_ += 25ms;
    for (const char node : std::string_view("abcde")) roll_call_.OnAsked({node}, now_);
    std::string result = "no contact";
    for (const char node : answering) {
      const std::optional<Contact> contact = roll_call_.OnAnswer({node}, now_);
      if (!contact) continue;
      EXPECT_EQ(contact->at, now_);
      result = contact->stranded ? "stranded " : "";
      for (const std::string& missed : contact->unreached) result += missed;
    }
    return result;
  }
  std::string Settle(std::string_view answering) {
    EXPECT_EQ(Round(answering), "no contact");
    return Round(answering);
  }

  RollCall roll_call_;
  Instant now_{1h};
};

TEST_F(RollCallTest, AQuorumOfEachRangeIsEnough) { EXPECT_EQ(Round("ace"), ""); }

TEST_F(RollCallTest, MostNodesAreNot) {
  EXPECT_EQ(Settle("abc"), "de");
  EXPECT_EQ(Round("abcd"), "");
}

TEST_F(RollCallTest, NoTwoOfFourAreAQuorum) {
  roll_call_.SetReplicaSets({{"a", "b", "c", "d"}});
  EXPECT_EQ(Round("abcde"), "");
  EXPECT_EQ(Settle("abe"), "stranded cd");
}

TEST_F(RollCallTest, ExceptionsNameTheOtherNodesThatAreLongSilent) {
  EXPECT_EQ(Round("abcde"), "");
  EXPECT_EQ(Settle("abc"), "de");
  roll_call_.SetReplicaSets({{"c", "d", "e"}});
  EXPECT_EQ(Round("bc"), "stranded de");
  now_ += 1s;
  EXPECT_EQ(Round("bc"), "stranded ade");
}

TEST_F(RollCallTest, TwoNodesMayReachNoRange) { EXPECT_EQ(Settle("ad"), "stranded bce"); }

TEST_F(RollCallTest, OneNodeMakesNoContact) { EXPECT_EQ(Settle("c"), "no contact"); }

TEST_F(RollCallTest, ARecoveredRangeIsNoLongerMissed) {
  EXPECT_EQ(Settle("abc"), "de");
  roll_call_.SetReplicaSets({{"a", "b", "c"}});
  EXPECT_EQ(Round("abc"), "");
  EXPECT_FALSE(roll_call_.HoldsReplicas("d"));
}

TEST_F(RollCallTest, ASetThatOnlyItsMembersNameCountsAlthoughAllAreSilent) {
  roll_call_.SetReplicaSets({{"a", "b", "c"}});
  for (const char* node : {"c", "d", "e"}) roll_call_.OnNamed(node, {{"c", "d", "e"}});
  EXPECT_TRUE(roll_call_.HoldsReplicas("d"));
  EXPECT_EQ(Settle("ab"), "cde");
}

TEST_F(RollCallTest, ASetThatOnlyADeadNodeNamesDoesNotCount) {
  roll_call_.SetReplicaSets({{"a", "b", "c"}});
  roll_call_.OnNamed("d", {{"a", "b", "d"}});
  for (int count = 0; count < 4; ++count) EXPECT_EQ(Round("abc"), "");
  EXPECT_EQ(Round("bc"), "");
}

TEST_F(RollCallTest, AMissedSetCountsUntilAQuorumOfItHasAnswered) {
  roll_call_.SetReplicaSets({{"a", "b", "c"}});
  roll_call_.OnAnswer("c", now_);
  roll_call_.OnMissed({"b", "d", "e"}, now_);
  EXPECT_EQ(Settle("ab"), "de");
  EXPECT_EQ(Round("abd"), "");
  EXPECT_EQ(Round("ab"), "");
  EXPECT_FALSE(roll_call_.HoldsReplicas("d"));
}

TEST_F(RollCallTest, AQuorumOfAllNodesIsAllButOne) {
  roll_call_.SetReplicaSets({{"a", "b", "c"}});
  roll_call_.OnMissed({"a", "b", "c", "d", "e"}, now_);
  EXPECT_EQ(Settle("abc"), "de");
  EXPECT_EQ(Round("abcd"), "");
  EXPECT_EQ(Round("abc"), "");
}

TEST(ReplicaSetsTest, TheEmptySetStandsForThoseThatAreForgotten) {
  ReplicaSets sets;
  std::map<ReplicaSets::Members, uint64_t> versions;
  for (int count = 0; count < 1000; ++count) {
    const ReplicaSets::Members members = {std::to_string(count)};
    ReplicaSets::Members counted;
    sets.Change(counted, members);
    sets.Change(counted, {});
    versions[members] = sets.version();
  }
  const auto freed = sets.Freed();
  EXPECT_LT(freed.size(), versions.size());
  for (const auto& [members, version] : versions)
    EXPECT_EQ(freed.contains(members), version > freed.at({}));
}

TEST_F(RollCallTest, AMissedSetCountsNoLongerOnceTheRoutesAreNewer) {
  roll_call_.SetReplicaSets({{"a", "b", "c"}});
  roll_call_.OnAnswer("c", now_);
  roll_call_.OnMissed({"b", "d", "e"}, now_);
  roll_call_.ForgetMissedBefore(now_);
  EXPECT_EQ(Settle("ab"), "de");
  roll_call_.ForgetMissedBefore(now_);
  EXPECT_EQ(Round("ab"), "");
}

}  // namespace
}  // namespace weir::lease
