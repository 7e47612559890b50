#include "control/reopening.h"

#include <gmock/gmock.h>

#include "owner/heir.h"

namespace weir::control {
namespace {

// The map has one range, and its three nodes answer but hold nothing.
struct ReopeningTest : testing::Test {
  ReopeningTest() {
    state.routes[1] = {{1, {}, {"m0", "m1", "m2"}}, 5};
    for (const char* node : {"m0", "m1", "m2"}) survey.inventories[node].reply.emplace();
  }
  wire::Take FirstTake() const {
    return PlanReopenings(state, survey, Chart::Draw(state, survey), "").at(0).take.value();
  }
  RangeId ReopenedId() const { return FirstTake().range.id; }
  bool IsDone(const wire::Take& take) const {
    return StageOf(take, std::nullopt, survey, Chart::Draw(state, survey)).done;
  }

  ClusterState state;
  Survey survey;
};

TEST_F(ReopeningTest, ARangeKeepsItsIdOnlyIfSomeCopyIsLeft) {
  EXPECT_NE(ReopenedId(), 1);
  survey.inventories["m0"].reply->replicas.push_back({state.routes[1], wire::Standing::kRestarted});
  EXPECT_EQ(ReopenedId(), 1);
}

TEST_F(ReopeningTest, ADamagedCopyIsPassedOnOnlyIfNoOtherHasItsKeys) {
  const auto damage = [&] { return DamageInTheWay(FirstTake(), Chart::Draw(state, survey)); };
  survey.inventories["m0"].reply->replicas.push_back(
      {.route = state.routes[1], .standing = wire::Standing::kRestarted, .damage = "it waits"});
  EXPECT_TRUE(FirstTake().sole_copy);
  EXPECT_EQ(damage(), "");
  survey.inventories["m3"].reply.emplace().replicas.push_back({state.routes[1]});
  survey.inventories["m0"].reply->replicas[0].logged_end = 1;
  EXPECT_FALSE(FirstTake().sole_copy);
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
    return StageOf(take, std::nullopt, survey, Chart::Draw(state, survey)).outdated;
  };
  EXPECT_FALSE(outdated());
  survey.inventories["m4"].reply->replicas[0].route.range.bounds.end = "m";
  EXPECT_TRUE(outdated());
  EXPECT_EQ(FirstTake().donor, "m5");
}

// Its first owner may die before it logs anything, and any other can then open it.
TEST_F(ReopeningTest, ARangeThatIsFoundedAnewEndsTheOldOneFromTheStart) {
  const log::RangeState old = log::RangeState::Found(state.routes[1].range);
  EXPECT_TRUE(owner::IsHeir(log::RangeState::Found(FirstTake().range).range, old));
}

TEST_F(ReopeningTest, CopiesAreKeptThatOnlyALaterRouteLeavesOut) {
  const Route restored{{1, {}, {"m3", "m4", "m5"}}, 2};
  for (const std::string& node : restored.range.replicas) {
    survey.inventories[node].reply.emplace().replicas.push_back(
        {restored, wire::Standing::kForgetful});
  }
  EXPECT_FALSE(FirstTake().found);
  EXPECT_EQ(FirstTake().range, restored.range);
}

TEST_F(ReopeningTest, ASealedRangeIsReopenedOnceItsStartRecordHasCommitted) {
  const wire::Take take{state.routes[1].range, /*epoch=*/100};
  survey.inventories["m0"].reply->replicas.push_back({state.routes[1], wire::Standing::kRestarted});
  LaneAnswer& lane = survey.lanes.emplace_back();
  lane.reply = {{{.route = {take.range, 101}, .caught_up = {"m0"}, .starting = true}}};
  EXPECT_FALSE(StageOf(take, lane.seat, survey, Chart::Draw(state, survey)).done);
  lane.reply->ranges[0].starting = false;
  EXPECT_TRUE(StageOf(take, lane.seat, survey, Chart::Draw(state, survey)).done);
}

TEST_F(ReopeningTest, ARangeWaitsForAClosedOneBelowThatMayHaveJoinedIt) {
  state.routes[1].range.bounds.start = "m";
  state.routes[2] = {{2, {"", "m"}, {"m3", "m4", "m5"}}, 5};
  const auto upper = [&] {
    return PlanReopenings(state, survey, Chart::Draw(state, survey), "").at(1);
  };
  EXPECT_FALSE(upper().take.ok());
  state.routes[2].range.replicas = state.routes[1].range.replicas;
  EXPECT_TRUE(upper().take.ok());
}

TEST_F(ReopeningTest, RangesWaitForAGapBelowWhoseRangeMayHaveJoinedThem) {
  state.routes[1].range.bounds = {"m", "t"};
  state.routes[2] = {{2, {"t", ""}, state.routes[1].range.replicas}, 5};
  const auto planned_count = [&] {
    return std::ranges::count_if(PlanReopenings(state, survey, Chart::Draw(state, survey), ""),
                                 [](const Reopening& reopening) { return reopening.take.ok(); });
  };
  EXPECT_EQ(planned_count(), 0);
  state.routes[1].range.bounds.start = "";
  EXPECT_EQ(planned_count(), 2);
}

TEST_F(ReopeningTest, ARangeThatIsBuriedMeanwhileIsNotAwaited) {
  std::vector<wire::ReplicaSummary>& copies = survey.inventories["m0"].reply->replicas;
  copies.push_back({.route = state.routes[1], .standing = wire::Standing::kRestarted});
  const wire::Take take = FirstTake();
  EXPECT_FALSE(IsDone(take));
  copies.clear();
  EXPECT_TRUE(IsDone(take));
  EXPECT_FALSE(IsDone(FirstTake()));
  survey.inventories["m0"].reply.reset();
  EXPECT_FALSE(IsDone(take));
}

// The lower copy is from before the split. Once reopened, it loses its owner or is split again.
TEST_F(ReopeningTest, KeysThatTheRangeBelowHasLoggedAsItsOwnAreNotFoundedAnew) {
  wire::ReplicaSummary& copy = survey.inventories["m0"].reply->replicas.emplace_back(
      wire::ReplicaSummary{state.routes[1], wire::Standing::kForgetful});
  state.routes[1].range.bounds.end = "m";
  state.routes[2] = {{2, {"m", ""}, {"m0", "m1", "m2"}}, 6};
  const std::vector<Reopening> plan = PlanReopenings(state, survey, Chart::Draw(state, survey), "");
  ASSERT_EQ(plan.size(), 2);
  EXPECT_FALSE(IsDone(*plan[1].take));
  copy.pending = plan[0].take->range;
  const Epoch epoch = copy.logged_epoch = copy.pending->joined = plan[0].take->epoch + 1;
  EXPECT_TRUE(IsDone(*plan[1].take));

  copy.pending->bounds.end = "m";
  const Route lower{*copy.pending, epoch, {"c0"}};
  const Route upper{{.id = 3, .bounds = {"m", ""}, .joined = epoch}, epoch, {"c0"}};
  survey.lanes.emplace_back().reply = {{{lower, /*serving=*/true}, {upper}}};
  EXPECT_TRUE(IsDone(*plan[1].take));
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
    return PlanReopenings(state, survey, Chart::Draw(state, survey), "");
  }
  void DeclareLost(std::initializer_list<const char*> nodes) {
    for (const char* node : nodes) state.members[node].lost = true;
  }
};

TEST_F(LoneCopyTest, KeepsTheKeysOfASplitThatItMissed) {
  state.routes[1].range.bounds.end = "m";
  state.routes[2] = {{2, {"m", ""}, {"m0", "m1", "m2"}}, 6};
  EXPECT_FALSE(Plan().at(0).take.ok());
  DeclareLost({"m1", "m2"});
  EXPECT_EQ(Plan().at(0).take.value().range.bounds, Bounds{});
  EXPECT_TRUE(Plan().at(1).reclaimed);
}

TEST_F(LoneCopyTest, KeepsTheKeysOfASplitWhoseUpperPartHasNoRoute) {
  state.routes[1].range.bounds.end = "m";
  EXPECT_FALSE(Plan().at(0).take.ok());
  DeclareLost({"m1", "m2"});
  EXPECT_EQ(Plan().at(0).take.value().range.bounds, Bounds{});
}

TEST_F(LoneCopyTest, WaitsForTheNodeThatReplacedItAndNamesIt) {
  state.routes[1].range.replicas = {"m1", "m2", "m5"};
  DeclareLost({"m1", "m2"});
  EXPECT_THAT(Plan().at(0).take.status().message(), testing::HasSubstr("bring back m5"));
  DeclareLost({"m5"});
  EXPECT_TRUE(Plan().at(0).take.ok());
  EXPECT_THAT(Plan().at(0).given_up, testing::Contains("m5"));
}

TEST_F(ReopeningTest, ARangeWaitsForAGapBeyondAnUnservedNeighbour) {
  state.routes[1].range.bounds.start = "t";
  const Route between = state.routes[2] = {{2, {"m", "t"}, {"m0", "m1", "m2"}}, 5};
  for (auto& [node, inventory] : survey.inventories) {
    inventory.reply->replicas.push_back({between, wire::Standing::kVoter});
  }
  const std::vector<Reopening> plan = PlanReopenings(state, survey, Chart::Draw(state, survey), "");
  ASSERT_EQ(plan.size(), 1);
  EXPECT_FALSE(plan[0].take.ok());
}

}  // namespace
}  // namespace weir::control
