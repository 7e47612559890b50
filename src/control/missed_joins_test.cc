// What a recovery plans if some copies have missed a join.

#include <gmock/gmock.h>

#include "control/reopening.h"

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
    for (const std::string& node : upper.range.replicas) Hold(node, upper).sealed = true;
  }
  std::vector<Reopening> Plan() const {
    return PlanReopenings(state, survey, Chart::Draw(state, survey), "");
  }

  const std::vector<std::string> nodes = {"m0", "m1", "m2"};
  const Route lower{{1, {"", "m"}, nodes}, 5};
  Route upper{{2, {"m", ""}, nodes}, 6};
  const Route joined{{1, {}, nodes, /*joined=*/7}, 7};
  ClusterState state;
  Survey survey;
};

TEST_F(MissedJoinTest, KeysThatTheCopyLacksAreSaidToStartEmpty) {
  wire::ReplicaSummary& copy = Hold("m0", lower);
  EXPECT_EQ(Plan().at(0).empty, upper.range.bounds);
  copy.route = joined;
  EXPECT_EQ(Plan().at(0).empty, std::nullopt);
}

TEST_F(MissedJoinTest, KeysThatADonorLacksAreSaidToStartEmpty) {
  state.routes[1].range.bounds.end = "g";
  state.routes[3] = {{3, {"g", ""}, nodes, /*joined=*/7}, 8};
  Hold("m0", state.routes[1]);
  Hold("m3", lower);
  EXPECT_EQ(Plan().at(1).take.value().donor, "m3");
  EXPECT_EQ(Plan().at(1).empty, upper.range.bounds);
}

TEST_F(MissedJoinTest, ACopyTakesNoKeysBackThatItLacks) {
  state.routes[1].range.bounds.end = "t";
  state.routes[3] = {{3, {"t", ""}, nodes, /*joined=*/7}, 8};
  Hold("m0", lower);
  EXPECT_EQ(Plan().at(0).take.value().range.bounds.end, "t");
  EXPECT_EQ(Plan().at(0).empty, (Bounds{"m", "t"}));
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
    EXPECT_EQ(Plan().size(), 1);
    EXPECT_EQ(Plan().at(0).take.value().range.bounds, Bounds{});
  }
}

TEST_F(MissedJoinTest, ACopyFromBetweenTheJoinAndASplitOutweighsALeftOverOne) {
  state.routes[1].range.bounds.end = "g";
  state.routes[3] = {{3, {"g", ""}, nodes, /*joined=*/7}, 8};
  Hold("m0", state.routes[1]).logged_end = 100;
  Hold("m0", upper);
  Hold("m3", joined);
  EXPECT_EQ(Plan().size(), 2);
  EXPECT_EQ(Plan().at(1).take.value().donor, "m3");
  EXPECT_EQ(Plan().at(1).take.value().range.bounds, (Bounds{"g", ""}));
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
TEST_F(MissedJoinTest, ARangeThatATombstoneShowsJoinedWaitsForSilentNodes) {
  Hold("m0", lower);
  Hold("m0", upper);
  survey.inventories["m5"].reply.reset();
  EXPECT_TRUE(Plan().at(1).take.ok());
  survey.inventories["m3"].reply->departures.push_back({2, upper.epoch, /*commit=*/100});
  EXPECT_THAT(Plan().at(1).take.status().message(), HasSubstr("bring back m5"));
  state.members["m5"].lost = true;
  EXPECT_TRUE(Plan().at(1).take.ok());
}

}  // namespace
}  // namespace weir::control
