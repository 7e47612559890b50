// What a recovery plans if some copies have missed a join.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "control/recovery/reopening.h"

namespace weir::control {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Range 1 has joined range 2, from "m", in epoch 7. Of their nodes only m0 answers.
struct MissedJoinTest : testing::Test {
  MissedJoinTest() {
    for (const char* node : {"m0", "m1", "m2", "m3", "m4", "m5"}) {
      state.members[node] = {.name = node, .role = Role::kMemory};
      survey.inventories[node].reply = {.pool_bytes_max = kGiB};
    }
    for (const char* node : {"m1", "m2"}) {
      state.members[node].lost = true;
      survey.inventories[node].reply.reset();
    }
    state.routes[1] = joined;
  }
  wire::ReplicaSummary& Hold(const std::string& node, const Route& route) {
    return survey.inventories[node].reply->replicas.emplace_back(
        wire::ReplicaSummary{.route = route,
                             .standing = wire::Standing::kVoter,
                             .applied_epoch = route.epoch,
                             .logged_epoch = route.epoch});
  }
  // Its three copies are whole, so it is not closed.
  void HoldSealedUpper() {
    upper.range.replicas = {"m3", "m4", "m5"};
    for (const std::string& node : upper.range.replicas) Hold(node, upper).sealed = upper.epoch;
  }
  std::vector<Reopening> Plan() const {
    return PlanReopenings(state, survey, ClusterView::Draw(state, survey), "");
  }
  bool NeedsTheFlag() const {
    return CheckAllCanBeReopened(state, survey, ClusterView::Draw(state, survey), "",
                                 /*may_start_empty=*/false)
               .message()
               .find("--no-unlisted-nodes") != std::string::npos;
  }
  // Such as "-m from m0/1, m- empty".
  std::string Sources() const {
    std::vector<std::string> parts;
    for (const Reopening& reopening : Plan()) {
      const wire::Take& take = reopening.take.value();
      const Bounds& keys = take.range.bounds;
      const std::string source = fmt::format("from {}/{}", take.donor, RangeId{take.ancestor});
      parts.push_back(
          fmt::format("{}-{} {}", keys.start, keys.end, take.donor.empty() ? "empty" : source));
    }
    return fmt::format("{}", fmt::join(parts, ", "));
  }

  const std::vector<std::string> nodes = {"m0", "m1", "m2"};
  const Route lower{{1, {"", "m"}, nodes}, 5};
  Route upper{{2, {"m", ""}, nodes}, 6};
  const Route joined{{1, {}, nodes, /*joined=*/7}, 7};
  ClusterState state;
  Survey survey;
};

TEST_F(MissedJoinTest, KeysThatTheCopyLacksStartEmpty) {
  wire::ReplicaSummary& copy = Hold("m0", lower);
  EXPECT_EQ(Sources(), "-m from m0/1, m- empty");
  EXPECT_EQ(Plan().at(1).source, Reopening::Source::kNone);
  copy.route = joined;
  copy.applied_epoch = copy.logged_epoch = joined.epoch;
  EXPECT_EQ(Sources(), "- from m0/1");
}

TEST_F(MissedJoinTest, KeysThatTheCopyLacksComeFromOneFromBeforeTheirSplit) {
  Hold("m0", lower);
  Hold("m3", {{1, {}, {"m3", "m1", "m2"}}, 2});
  EXPECT_EQ(Sources(), "-m from m0/1, m- from m3/1");
}

TEST_F(MissedJoinTest, KeysThatADonorLacksStartEmpty) {
  state.routes[1].range.bounds.end = "g";
  state.routes[3] = {{3, {"g", ""}, nodes, /*joined=*/7}, 8};
  Hold("m0", state.routes[1]);
  Hold("m3", lower);
  EXPECT_EQ(Sources(), "-g from m0/1, g-m from m3/1, m- empty");
}

TEST_F(MissedJoinTest, ACopyGivesNoKeysThatItLacks) {
  state.routes[1].range.bounds.end = "t";
  state.routes[3] = {{3, {"t", ""}, nodes, /*joined=*/7}, 8};
  Hold("m0", lower);
  EXPECT_EQ(Sources(), "-m from m0/1, m-t empty, t- empty");
}

TEST_F(MissedJoinTest, ASealedCopyGivesAllItsKeysThoughTheyWereSplitSince) {
  state.routes[1].range.bounds.end = "t";
  state.routes[3] = {{3, {"t", ""}, nodes, /*joined=*/7}, 8};
  Hold("m0", lower);
  Hold("m0", upper).sealed = upper.epoch;
  EXPECT_EQ(Sources(), "-m from m0/1, m-t from m0/2, t- from m0/2");
}

TEST_F(MissedJoinTest, ALeftOverCopyThatBeginsBelowTheRangeNeedsTheFlag) {
  state.routes[1].range = {1, {"", "t"}, {"m3", "m4", "m5"}, /*joined=*/7};
  for (const std::string& node : state.routes[1].range.replicas) Hold(node, state.routes[1]);
  state.routes[3] = {{3, {"t", ""}, nodes, /*joined=*/7}, 8};
  survey.inventories["m0"].reply->forgotten = {3};
  Hold("m0", upper);
  EXPECT_EQ(Sources(), "t- from m0/2");
  EXPECT_EQ(Plan().at(0).source, Reopening::Source::kAcrossJoin);
  EXPECT_TRUE(NeedsTheFlag());
}

TEST_F(MissedJoinTest, OwnCopiesNeedTheFlagIfARouteOrARemovalMarkShowsTheirJoin) {
  Hold("m0", lower);
  Hold("m0", upper);
  EXPECT_TRUE(NeedsTheFlag());
  state.routes[1] = lower;
  EXPECT_FALSE(NeedsTheFlag());
  survey.inventories["m3"].reply->departures.push_back({2, upper.epoch, /*commit=*/100});
  EXPECT_TRUE(NeedsTheFlag());
}

TEST_F(MissedJoinTest, SealedCopiesNeedTheFlagIfTheirJoinIsKnown) {
  Hold("m0", lower);
  HoldSealedUpper();
  EXPECT_TRUE(NeedsTheFlag());
  state.routes[1] = lower;
  EXPECT_FALSE(NeedsTheFlag());
}

TEST_F(MissedJoinTest, ASealedRangeThatWillBeJoinedAgainIsNamed) {
  Hold("m0", lower);
  HoldSealedUpper();
  for (const Route& mapped : {joined, lower}) {
    state.routes[1] = mapped;
    ASSERT_EQ(Plan().size(), 1);
    EXPECT_EQ(Plan()[0].bounds, lower.range.bounds);
    EXPECT_EQ(Plan()[0].sealed_above, upper.range.bounds);
  }
}

TEST_F(MissedJoinTest, SealedCopiesAreUsedIfTheJoinedRangeHasNone) {
  HoldSealedUpper();
  ASSERT_EQ(Plan().size(), 1);
  EXPECT_EQ(Plan()[0].take.value().range.bounds, lower.range.bounds);
  EXPECT_EQ(Plan()[0].sealed_above, upper.range.bounds);
}

TEST_F(MissedJoinTest, ALoggedJoinOutweighsALeftOverCopy) {
  wire::ReplicaSummary& copy = Hold("m0", lower);
  copy.pending = joined.range;
  copy.logged_epoch = joined.epoch;
  Hold("m0", upper);
  for (const Route& mapped : {joined, lower}) {
    state.routes[1] = mapped;
    EXPECT_EQ(Sources(), "-m from m0/1, m- from m0/1");
  }
}

TEST_F(MissedJoinTest, ACopyFromBetweenTheJoinAndASplitOutweighsALeftOverOne) {
  state.routes[1].range.bounds.end = "g";
  state.routes[3] = {{3, {"g", ""}, nodes, /*joined=*/7}, 8};
  Hold("m0", state.routes[1]).logged_end = 100;
  Hold("m0", upper);
  Hold("m3", joined);
  EXPECT_EQ(Sources(), "-g from m0/1, g- from m3/1");
}

// They could be joined again without a recovery, and may have been taken in any later epoch.
TEST_F(MissedJoinTest, ACopyFromBetweenTheJoinAndASplitOutweighsWholeSealedOnes) {
  state.routes[1].range.bounds.end = "g";
  state.routes[3] = {{3, {"g", ""}, nodes, /*joined=*/7}, 8};
  Hold("m0", state.routes[1]).logged_end = 100;
  upper.epoch = 20;
  HoldSealedUpper();
  wire::ReplicaSummary& copy = Hold("m3", joined);
  EXPECT_EQ(Sources(), "-g from m0/1, g- from m3/1");
  copy.damage = "no peer has it";
  EXPECT_EQ(Sources(), "-g from m0/1, g- from m3/1");
  copy.failure = "a write has failed";
  EXPECT_EQ(Plan().at(1).bounds, (Bounds{"g", ""}));
  EXPECT_THAT(Plan().at(1).take.status().message(), HasSubstr("on m3, cannot be read"));
}

// A recovery has founded the keys below anew. The old copy has logged a split after the join.
TEST_F(MissedJoinTest, AJoinThatIsOnlyLoggedOutweighsWholeSealedCopies) {
  const Route anew{{4, {"", "m"}, {"m3", "m4", "m5"}, /*joined=*/kEpochLeap}, kEpochLeap};
  state.routes = {{4, anew}};
  for (const std::string& node : anew.range.replicas) Hold(node, anew);
  HoldSealedUpper();
  wire::ReplicaSummary& copy = Hold("m0", lower);
  EXPECT_TRUE(ClusterView::Draw(state, survey).gaps.empty());
  copy.logged_epoch = joined.epoch;
  copy.pending = joined.range;
  copy.pending->bounds.end = "g";
  copy.join_end = "";

  const auto refound = [&] {
    const ClusterView view = ClusterView::Draw(state, survey);
    EXPECT_EQ(view.gaps, std::vector{upper.range.bounds});
    const std::vector<Reopening> plan = PlanRefounding(upper.range.bounds, state, survey, view, "");
    EXPECT_EQ(plan.size(), 1);
    return plan.at(0).take;
  };
  EXPECT_EQ(refound().value().donor, "m0");
  copy.damage = "no peer has it";
  EXPECT_EQ(refound().value().donor, "m0");
  copy.failure = "a write has failed";
  EXPECT_THAT(refound().status().message(), HasSubstr("on m0, cannot be read"));

  // Once that copy is given up, the sealed range may be joined again.
  survey.inventories["m0"].reply.reset();
  state.members["m0"].lost = true;
  EXPECT_TRUE(ClusterView::Draw(state, survey).gaps.empty());
}

// m5 has since been replaced, and its zone makes it the last choice for a new member.
TEST_F(MissedJoinTest, AFormerMemberWithTheJoinOutweighsAMemberWithout) {
  state.routes[1].epoch = 9;
  Hold("m0", lower);
  Hold("m5", joined);
  for (const char* node : {"m3", "m4"}) state.members[node].zone = node;
  EXPECT_THAT(Plan().at(0).take.value().range.replicas, Contains("m5"));
}

// Its keys may have been split off again since, to nodes of which no route tells.
TEST_F(MissedJoinTest, ARangeThatARemovalMarkShowsJoinedWaitsForSilentNodes) {
  Hold("m0", lower);
  Hold("m0", upper);
  survey.inventories["m5"].reply.reset();
  EXPECT_FALSE(Has(Plan().at(1).given_up, "m5"));
  survey.inventories["m3"].reply->departures.push_back({2, upper.epoch, /*commit=*/100});
  EXPECT_TRUE(Has(Plan().at(1).given_up, "m5"));
  EXPECT_THAT(CheckNoneIsMissing(state, survey, ClusterView::Draw(state, survey), "").message(),
              HasSubstr("m5"));
}

}  // namespace
}  // namespace weir::control
