#include "control/recovery/reopening.h"

#include <gmock/gmock.h>

#include "compute/owner/takeover/successor_range.h"
#include "control/view/closure.h"

namespace weir::control {
namespace {

// The map has one range, and its three nodes answer but hold nothing.
struct ReopeningTest : testing::Test {
  ReopeningTest() {
    state.routes[1] = {{1, {}, {"m0", "m1", "m2"}}, 5};
    for (const char* node : {"m0", "m1", "m2"}) survey.inventories[node].reply.emplace();
  }
  wire::Take FirstTake() const {
    return PlanReopenings(state, survey, ClusterView::Draw(state, survey), "").at(0).take.value();
  }
  std::string Refusal(bool may_start_empty = true) const {
    return std::string(
        CheckAllCanBeReopened(state, survey, ClusterView::Draw(state, survey), "", may_start_empty)
            .message());
  }
  ReopeningStage Stage(const wire::Take& take, const std::optional<LaneId>& asked = std::nullopt) {
    cluster_view = ClusterView::Draw(state, survey);
    return StageOf(take, asked, survey, cluster_view);
  }

  ClusterState state;
  Survey survey;
  ClusterView cluster_view;
};

TEST_F(ReopeningTest, ARangeGetsANewIdAlsoIfACopyIsLeft) {
  EXPECT_NE(FirstTake().range.id, 1);
  survey.inventories["m0"].reply->replicas.push_back({state.routes[1], wire::Standing::kRestarted});
  EXPECT_NE(FirstTake().range.id, 1);
  EXPECT_EQ(FirstTake().donor, "m0");
}

TEST_F(ReopeningTest, ARangeIsFoundedInTheLatestPhaseThatEtcdOrAnOwnerKnows) {
  const log::Phase hint{2, log::Phase::Kind::kShown, "primary"};
  ASSERT_TRUE(state.Apply(kPhaseKey, ToValue(hint), 0).ok());
  EXPECT_EQ(FirstTake().phase.value, hint);
  state.routes[1].range.bounds.end = "m";
  const log::Phase promoted{9, log::Phase::Kind::kWritable, "primary", {"primary", 7, 4, 100}};
  survey.lanes.emplace_back().reply.emplace().ranges.push_back(
      {.route = {{2, {"m", ""}, {"m3", "m4", "m5"}}, 5}, .phase = {promoted}});
  EXPECT_EQ(FirstTake().phase.value, promoted);
}

TEST_F(ReopeningTest, KeysStartEmptyOnlyOnTheWordThatNoNodeIsUnlisted) {
  const auto plan = [&] {
    return PlanReopenings(state, survey, ClusterView::Draw(state, survey), "",
                          /*may_start_empty=*/false);
  };
  EXPECT_THAT(plan().at(0).take.status().message(), testing::HasSubstr("--no-unlisted-nodes"));
  // Also beside a copy from before a join.
  survey.inventories["m0"].reply->replicas.push_back(
      {{{1, {"", "m"}, {"m0", "m1", "m2"}}, 3}, wire::Standing::kRestarted});
  state.routes[1].range.joined = 4;
  EXPECT_TRUE(plan().at(0).take.ok());
  EXPECT_THAT(plan().at(1).take.status().message(), testing::HasSubstr("--no-unlisted-nodes"));
}

// The keys were joined and split off again while m0 was away, and their new nodes are lost.
TEST_F(ReopeningTest, ALeftOverCopyDoesNotHideWhoHadTheKeysLast) {
  survey.inventories["m0"].reply->replicas.push_back({state.routes[1], wire::Standing::kRestarted});
  state.routes = {{2, {{2, {}, {"m3", "m4", "m5"}, /*joined=*/7}, 8}}};
  for (const char* node : {"m3", "m4", "m5"})
    state.members[node] = {.name = node, .role = Role::kMemory, .lost = true};
  cluster_view = ClusterView::Draw(state, survey);
  EXPECT_THAT(WhyClosed(cluster_view.ranges.at(0), state, survey).value().elsewhere,
              testing::ElementsAre("m3", "m4", "m5"));
  EXPECT_THAT(Refusal(/*may_start_empty=*/false), testing::HasSubstr("--no-unlisted-nodes"));
  const Reopening plan = PlanReopenings(state, survey, cluster_view, "").at(0);
  EXPECT_EQ(plan.take.value().donor, "m0");
  EXPECT_EQ(plan.source, Reopening::Source::kAcrossJoin);
  EXPECT_THAT(plan.given_up, testing::IsSupersetOf({"m3", "m4", "m5"}));
}

TEST_F(ReopeningTest, ALatestCopyThatCannotBeReadIsNamedAndNotPassedOver) {
  survey.inventories["m0"].reply->replicas.push_back(
      {.route = state.routes[1], .failure = "a write failed", .logged_end = 2});
  survey.inventories["m1"].reply->replicas.push_back({.route = state.routes[1], .logged_end = 1});
  const auto plan = PlanReopenings(state, survey, ClusterView::Draw(state, survey), "");
  EXPECT_THAT(plan.at(0).take.status().message(),
              testing::HasSubstr("on m0, cannot be read: a write failed"));
  survey.inventories["m1"].reply->replicas[0].logged_end = 2;
  EXPECT_EQ(FirstTake().donor, "m1");
}

// The copy on m1 is the last with the keys from "m", so it cannot be refilled.
TEST_F(ReopeningTest, AKeptCopyDoesNotRuleOutItsNode) {
  survey.inventories["m1"].reply->replicas.push_back({state.routes[1], wire::Standing::kForgetful});
  state.routes[1].range.bounds.end = "m";
  wire::ReplicaSummary& best =
      survey.inventories["m0"].reply->replicas.emplace_back(wire::ReplicaSummary{
          .route = state.routes[1], .standing = wire::Standing::kForgetful, .logged_end = 1});
  for (const char* damage : {"", "it waits"}) {
    best.damage = damage;
    EXPECT_THAT(FirstTake().range.replicas, testing::ElementsAre("m0", "m1", "m2"));
    EXPECT_TRUE(FirstTake().found);
  }
}

// Its members have lost nothing, and merely never applied its split.
TEST_F(ReopeningTest, ARangeThatOnlyALearnerHoldsIsClosedOnceNoMemberCanMakeIt) {
  wire::ReplicaSummary upper{{{2, {"m", ""}, {"m0", "m1", "m2"}}, 5}, wire::Standing::kVoter};
  for (auto& [node, inventory] : survey.inventories) {
    inventory.reply->continuity = {7, {8}};
    upper.identities.founders.push_back({node, 7, 8});
  }
  survey.inventories["m3"].reply.emplace().replicas.push_back(upper);
  const auto is_closed = [this](wire::Standing of_parent) {
    survey.inventories["m0"].reply->replicas = {{state.routes[1], of_parent}};
    return WhyClosed(*ClusterView::Draw(state, survey).Find("m"), state, survey).has_value();
  };
  EXPECT_FALSE(is_closed(wire::Standing::kVoter));
  EXPECT_TRUE(is_closed(wire::Standing::kForgetful));
}

TEST_F(ReopeningTest, AMemberWhoseDiskHangsGivesWayToASoundNode) {
  state.members["m3"] = {.name = "m3", .role = Role::kMemory};
  survey.inventories["m3"].reply = {
      .pool_bytes_max = kGiB, .disk_bytes_usable = kGiB, .disk_bytes_for_puts = kGiB};
  survey.inventories["m0"].reply->disk_trouble = "hangs";
  EXPECT_THAT(FirstTake().range.replicas, testing::ElementsAre("m1", "m2", "m3"));
}

TEST_F(ReopeningTest, AMemberWhoseDiskHangsIsNotWaitedFor) {
  survey.inventories["m0"].reply->disk_trouble = "hangs";
  EXPECT_THAT(FirstTake().range.replicas, testing::ElementsAre("m1", "m2", "m0"));
  EXPECT_THAT(FirstTake().absent, testing::ElementsAre("m0"));
}

TEST_F(ReopeningTest, ACopyThatDifferedIsTakenOnlyOnTheOperatorsWord) {
  const auto plan = [&](bool may_take_disputed) {
    return PlanReopenings(state, survey, ClusterView::Draw(state, survey), "",
                          /*may_start_empty=*/true, may_take_disputed)
        .at(0);
  };
  wire::ReplicaSummary& copy = survey.inventories["m0"].reply->replicas.emplace_back(
      wire::ReplicaSummary{.route = state.routes[1], .credence = {.disputed = {{"b", "c"}}}});
  EXPECT_THAT(plan(false).take.status().message(), testing::HasSubstr(R"(from "b" to "c")"));
  EXPECT_EQ(plan(true).take.value().donor, "m0");
  EXPECT_EQ(plan(true).disputed, R"(from "b" to "c")");
  copy.credence.outvoted = true;
  EXPECT_THAT(plan(false).take.status().message(), testing::HasSubstr("from the start to the end"));
  copy.logged_end = 1;
  survey.inventories["m1"].reply->replicas.push_back({state.routes[1]});
  EXPECT_TRUE(plan(true).take.value().sole_copy);
  // Of two that are equally late, the undisputed one is taken.
  copy.credence.outvoted = false;
  copy.logged_end = 0;
  EXPECT_EQ(plan(false).take.value().donor, "m1");
}

TEST_F(ReopeningTest, ALostNodeThatIsNoMemberStandsInForTheThird) {
  state.routes[1].range.replicas = {"m0", "m1"};
  survey.inventories.erase("m2");
  state.members["m9"] = {.name = "m9", .role = Role::kMemory, .lost = true};
  EXPECT_THAT(FirstTake().absent, testing::ElementsAre("m9"));
}

TEST_F(ReopeningTest, ADamagedCopyIsPassedOnOnlyIfNoOtherHasItsKeys) {
  const auto damage = [&] { return DamageInTheWay(FirstTake(), survey); };
  survey.inventories["m0"].reply->replicas.push_back(
      {.route = state.routes[1], .standing = wire::Standing::kRestarted, .damage = "it waits"});
  EXPECT_TRUE(FirstTake().sole_copy);
  EXPECT_EQ(damage(), "");
  survey.inventories["m3"].reply.emplace().replicas.push_back({state.routes[1]});
  survey.inventories["m0"].reply->replicas[0].logged_end = 1;
  EXPECT_FALSE(FirstTake().sole_copy);
  EXPECT_EQ(FirstTake().range.id, 1);  // So that the other copy can repair it.
  EXPECT_THAT(damage(), testing::HasSubstr("on m0, has a damaged file: it waits"));
}

TEST_F(ReopeningTest, ARangeWithoutCopiesIsFoundedFromTheLatestFromBeforeItsSplit) {
  state.routes[1].range.bounds.start = "m";
  state.routes[2] = {{2, {"", "m"}, {"m0", "m1", "m2"}}, 5};
  for (auto& [node, inventory] : survey.inventories) {
    inventory.reply->replicas.push_back(
        {.route = state.routes[2], .standing = wire::Standing::kVoter, .logged_epoch = 5});
  }
  LaneAnswer& lane = survey.lanes.emplace_back();
  lane.reply = {{{.route = state.routes[2], .serving = true, .caught_up = {"m0", "m1", "m2"}}}};
  const wire::Take empty = FirstTake();
  EXPECT_EQ(empty.donor, "");

  for (const auto& [node, epoch] : {std::pair{"m3", 1}, {"m4", 3}, {"m5", 2}}) {
    survey.inventories[node].reply.emplace().replicas.push_back(
        {.route = {{2, {}, {"m3", "m4", "m5"}}, 3}, .logged_epoch = static_cast<Epoch>(epoch)});
  }
  const wire::Take take = FirstTake();
  EXPECT_EQ(take.donor, "m4");
  EXPECT_EQ(take.ancestor, 2);
  EXPECT_THAT(take.range.replicas, testing::ElementsAre("m4", "m0", "m1"));
  EXPECT_NE(take.range.id, empty.range.id);

  const auto outdated = [&] {
    return StageOf(take, std::nullopt, survey, ClusterView::Draw(state, survey)).outdated;
  };
  EXPECT_FALSE(outdated());
  survey.inventories["m4"].reply->replicas[0].route.range.bounds.end = "m";
  EXPECT_TRUE(outdated());
  EXPECT_EQ(FirstTake().donor, "m5");
}

// Its first owner may die before it logs anything, and any other can then open it.
TEST_F(ReopeningTest, ARangeThatIsFoundedAnewEndsTheOldOneFromTheStart) {
  const log::RangeState old = log::RangeState::Found(state.routes[1].range);
  EXPECT_TRUE(owner::IsSuccessorRange(log::RangeState::Found(FirstTake().range).range, old));
}

TEST_F(ReopeningTest, CopiesAreKeptThatOnlyALaterRouteLeavesOut) {
  const Route restored{{1, {}, {"m3", "m4", "m5"}}, 2};
  for (const std::string& node : restored.range.replicas) {
    survey.inventories[node].reply.emplace().replicas.push_back(
        {restored, wire::Standing::kForgetful});
  }
  EXPECT_EQ(FirstTake().donor, "m3");
  EXPECT_EQ(FirstTake().range.replicas, restored.range.replicas);
}

TEST_F(ReopeningTest, ARangeCountsAsReopenedOnlyOnceItIsServedInTheNewEpoch) {
  const wire::Take take = FirstTake();
  const LaneId lane_id{"c0"};
  const auto serve = [&](const Route& route, bool serving) {
    survey.lanes.resize(1);
    survey.lanes[0].lane_id = lane_id;
    survey.lanes[0].reply = {{{route, serving, /*caught_up=*/route.range.replicas}}};
    for (auto& [node, inventory] : survey.inventories)
      inventory.reply->replicas = {{route, wire::Standing::kVoter}};
  };
  serve({take.range, take.epoch + 1, lane_id}, /*serving=*/false);
  EXPECT_EQ(Stage(take, lane_id).served, nullptr);
  serve({take.range, take.epoch + 1, lane_id}, /*serving=*/true);
  EXPECT_NE(Stage(take, lane_id).served, nullptr);
  serve({state.routes[1].range, 6, lane_id}, /*serving=*/true);
  EXPECT_EQ(Stage(take, lane_id).served, nullptr);
  EXPECT_TRUE(Stage(take, lane_id).outdated);
}

TEST_F(ReopeningTest, NoRangeIsReopenedWhileAnotherCannotBe) {
  state.routes[1].range.bounds.end = "m";
  state.routes[2] = {{2, {"m", ""}, state.routes[1].range.replicas}, 5};
  survey.inventories["m0"].reply->replicas.push_back({state.routes[1], wire::Standing::kRestarted});
  EXPECT_EQ(FirstTake().donor, "m0");
  EXPECT_THAT(Refusal(/*may_start_empty=*/false), testing::HasSubstr("no copy of it answers"));
  EXPECT_EQ(Refusal(), "");
}

// Nodes that etcd does not list may have those keys, and would be retired.
TEST_F(ReopeningTest, NoRangeIsReopenedBesideAGapThatIsNotGivenUp) {
  for (auto& [node, inventory] : survey.inventories) {
    state.members[node] = {.name = node, .role = Role::kMemory};
    inventory.reply->pool_bytes_max = kGiB;
  }
  state.routes[1].range.bounds.start = "m";
  survey.inventories["m0"].reply->replicas.push_back({state.routes[1], wire::Standing::kRestarted});
  EXPECT_THAT(Refusal(/*may_start_empty=*/false), testing::HasSubstr("--no-unlisted-nodes"));
  EXPECT_EQ(Refusal(), "");
}

TEST_F(ReopeningTest, EverySilentMemoryNodeMustBeDeclaredLostWhetherEtcdOrARangeNamesIt) {
  state.members["spare"] = {.name = "spare", .role = Role::kMemory};
  survey.inventories.erase("m2");
  EXPECT_THAT(Refusal(), testing::HasSubstr("bring back m2 and spare,"));
  for (const char* node : {"m2", "spare"}) state.members[node].lost = true;
  EXPECT_EQ(Refusal(), "");
}

TEST_F(ReopeningTest, ASourceThatIsFreedMeanwhileIsNotAwaited) {
  std::vector<wire::ReplicaSummary>& copies = survey.inventories["m0"].reply->replicas;
  copies.push_back({.route = state.routes[1], .standing = wire::Standing::kRestarted});
  const wire::Take take = FirstTake();
  EXPECT_FALSE(Stage(take).outdated);
  copies.clear();
  EXPECT_TRUE(Stage(take).outdated);
  EXPECT_FALSE(Stage(FirstTake()).outdated);
  survey.inventories["m0"].reply.reset();
  EXPECT_FALSE(Stage(take).outdated);
}

// Only m0 answers with a copy, and m3 and m4 are empty spares.
struct LoneCopyTest : ReopeningTest {
  LoneCopyTest() {
    for (const char* node : {"m0", "m1", "m2", "m3", "m4"}) {
      state.members[node] = {.name = node, .role = Role::kMemory};
      survey.inventories[node].reply = {.pool_bytes_max = kGiB};
    }
    for (const char* node : {"m1", "m2"}) survey.inventories[node].reply.reset();
    copies().push_back({state.routes[1], wire::Standing::kRestarted});
    copies()[0].logged_epoch = 5;
  }
  std::vector<wire::ReplicaSummary>& copies() { return survey.inventories["m0"].reply->replicas; }
  std::vector<Reopening> Plan() const {
    return PlanReopenings(state, survey, ClusterView::Draw(state, survey), "");
  }
  void DeclareLost(std::initializer_list<const char*> nodes) {
    for (const char* node : nodes) state.members[node].lost = true;
  }
};

TEST_F(LoneCopyTest, GivesTheKeysOfASplitThatItMissedOnceTheirNodesAreLost) {
  state.routes[1].range.bounds.end = "m";
  state.routes[2] = {{2, {"m", ""}, {"m0", "m1", "m2"}}, 6};
  EXPECT_EQ(Plan().at(0).take.value().range.bounds, (Bounds{"", "m"}));
  EXPECT_THAT(Refusal(), testing::HasSubstr("bring back m1 and m2"));
  DeclareLost({"m1", "m2"});
  EXPECT_EQ(Plan().at(1).take.value().ancestor, 1);
  EXPECT_EQ(Plan().at(1).source, Reopening::Source::kBeforeSplit);
}

TEST_F(LoneCopyTest, GivesTheKeysOfASplitWhoseUpperPartHasNoRoute) {
  state.routes[1].range.bounds.end = "m";
  DeclareLost({"m1", "m2"});
  EXPECT_TRUE(Plan().at(0).take.value().found);
  const auto plan = PlanRefounding({"m", ""}, state, survey, ClusterView::Draw(state, survey), "");
  EXPECT_EQ(plan.at(0).take.value().donor, "m0");
}

TEST_F(LoneCopyTest, WaitsForTheNodeThatReplacedItAndNamesIt) {
  state.routes[1].range.replicas = {"m1", "m2", "m5"};
  DeclareLost({"m1", "m2"});
  EXPECT_THAT(Refusal(), testing::HasSubstr("bring back m5"));
  DeclareLost({"m5"});
  EXPECT_TRUE(Plan().at(0).take.ok());
  EXPECT_THAT(Plan().at(0).given_up, testing::Contains("m5"));
}

Reopening Of(const Bounds& keys, UnixMs whole_until = 0) {
  return {.bounds = keys, .take = wire::Take{}, .whole_until = whole_until};
}

TEST(CutTransactions, AreThoseThatWaitForTheKeys) {
  wire::OwnedRange range;
  range.stuck_transactions.value = {{"x", "b\n"}, {"y", "n"}};
  Survey survey;
  survey.lanes.resize(2);
  survey.lanes[1].reply = wire::Report::Reply{.ranges = {range}};
  EXPECT_THAT(CutTransactions(Of({"o", "p"}), survey, 0), testing::EndsWith("in part."));
  EXPECT_THAT(CutTransactions(Of({"a", "m"}), survey, 0),
              testing::EndsWith("under way:\n  " + Printable("b\n") + " with \"x\""));
}

TEST(CutTransactions, AreBoundedByTheCopysTimeUnlessThatIsUnknownOrAhead) {
  constexpr UnixMs kNow = 86'401'999;
  EXPECT_THAT(CutTransactions(Of({}, kNow), {}, kNow),
              testing::HasSubstr("had no answer by 1970-01-02T00:00:01Z may"));
  for (const UnixMs time : {UnixMs{0}, kNow + 1}) {
    EXPECT_EQ(CutTransactions(Of({}, time), {}, kNow),
              " Any transaction across groups that wrote to it may be left in part.");
  }
}

}  // namespace
}  // namespace weir::control
