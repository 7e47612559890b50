// Plans for a range of which only m2 has a copy left. m0 and m1 are back on empty disks.

#include <gmock/gmock.h>

#include "control/recovery/reopening.h"

namespace weir::control {
namespace {

using testing::ElementsAre;

struct SurvivorTest : testing::Test {
  SurvivorTest() {
    for (const char* node : {"m0", "m1", "m2"}) AddNode(node, kGiB);
    AddRange(1, {});
  }
  wire::Inventory::Reply& Node(const std::string& name) { return *survey.inventories[name].reply; }
  void AddNode(const std::string& name, uint64_t room) {
    state.members[name] = {.name = name, .role = Role::kMemory};
    survey.inventories[name].reply = {
        .pool_bytes_max = kGiB, .disk_bytes_usable = room, .disk_bytes_for_puts = room};
  }
  void AddRange(RangeId id, const Bounds& keys) {
    state.routes[id] = {{id, keys, {"m0", "m1", "m2"}}, 5};
    Node("m2").replicas.push_back({.route = state.routes[id],
                                   .standing = wire::Standing::kRestarted,
                                   .bytes = 60 * kMiB,
                                   .logged_epoch = 5});
  }
  void EndFirstRangeAt(const std::string& key) {
    state.routes[1].range.bounds.end = Node("m2").replicas[0].route.range.bounds.end = key;
  }
  std::vector<Reopening> Plan() const {
    return PlanReopenings(state, survey, ClusterView::Draw(state, survey), "",
                          /*may_start_empty=*/false);
  }

  ClusterState state;
  Survey survey;
};

TEST_F(SurvivorTest, GivesTheKeysOfASplitThatItHasNotAppliedWithTheRest) {
  EndFirstRangeAt("t");
  AddRange(2, {"t", ""});
  state.routes[1].range.bounds.end = "m";
  Node("m2").replicas[0].pending = state.routes[1].range;
  const std::vector<Reopening> plan = Plan();
  ASSERT_EQ(plan.size(), 2);
  EXPECT_EQ(plan[0].take.value().range.bounds, (Bounds{"", "t"}));
  EXPECT_TRUE(plan[1].take.ok());
}

TEST_F(SurvivorTest, LeavesTheUpperKeysWhileASilentNodeMayHaveThem) {
  state.routes[1].range.bounds.end = "m";
  state.members["m3"] = {.name = "m3", .role = Role::kMemory};
  EXPECT_EQ(Plan().at(0).bounds, (Bounds{"", "m"}));
  state.members["m3"].lost = true;
  EXPECT_EQ(Plan().at(0).bounds, Bounds());
}

// The upper part was made then, and may be on nodes that etcd does not list.
TEST_F(SurvivorTest, LeavesTheUpperKeysIfALaterCopyHasAppliedTheSplit) {
  Node("m1").replicas = Node("m2").replicas;
  EndFirstRangeAt("m");
  Node("m2").replicas[0].logged_end = 9;
  Node("m1").replicas[0].standing = wire::Standing::kForgetful;
  ASSERT_EQ(Plan().size(), 1);
  EXPECT_EQ(Plan()[0].bounds, (Bounds{"", "m"}));
  EXPECT_THAT(UnconfirmedGap({"m", ""}, survey, "").message(),
              testing::HasSubstr("would go back to a copy from before a split"));
}

TEST_F(SurvivorTest, IsCopiedToOldMembersWithoutRoomOnlyForWantOfOthers) {
  for (const char* node : {"m0", "m1"}) AddNode(node, 50 * kMiB);
  EXPECT_THAT(Plan().at(0).take.value().range.replicas, ElementsAre("m2", "m0", "m1"));
  EXPECT_THAT(Plan().at(0).cramped, ElementsAre("m0", "m1"));
  for (const char* node : {"m3", "m4"}) AddNode(node, kGiB);
  EXPECT_THAT(Plan().at(0).take.value().range.replicas, ElementsAre("m2", "m3", "m4"));
  EXPECT_THAT(Plan().at(0).cramped, ElementsAre());
}

TEST_F(SurvivorTest, CountsTheRoomThatEarlierRangesOfThePlanTake) {
  EndFirstRangeAt("m");
  AddRange(2, {"m", ""});
  AddNode("m0", 150 * kMiB);
  AddNode("m3", kGiB);
  EXPECT_THAT(Plan().at(0).take.value().range.replicas, ElementsAre("m2", "m0", "m1"));
  EXPECT_THAT(Plan().at(1).take.value().range.replicas, ElementsAre("m2", "m1", "m3"));
}

TEST_F(SurvivorTest, IsNotSaidToBeFromAJoinWhenARecoveryIsRepeated) {
  const wire::Take take = Plan().at(0).take.value();
  Node("m2").replicas.push_back({{take.range, take.epoch + 1}, wire::Standing::kForgetful});
  EXPECT_EQ(Plan().at(0).take.value().ancestor, 1);
  EXPECT_EQ(Plan().at(0).source, Reopening::Source::kOwnCopy);
}

// Here two copies are left, of four. They are a quorum only while the swap lasts.
TEST_F(SurvivorTest, ARangeIsClosedOnceOneLogHasEndedItsSwapThoughNoneHasAppliedThat) {
  state.routes[1].range.replicas = {"m0", "m1", "m2", "m3"};
  for (const char* node : {"m2", "m3"}) AddNode(node, kGiB);
  wire::ReplicaSummary copy{.route = state.routes[1],
                            .standing = wire::Standing::kVoter,
                            .logged_epoch = 5,
                            .swapping = true};
  copy.identities.latest = {{"m0", 7, 8}, {"m1", 7, 8}};
  for (const char* node : {"m0", "m1"}) {
    Node(node).continuity = {7, {8}};
    Node(node).replicas = {copy};
  }
  EXPECT_EQ(Plan().size(), 0);
  Node("m1").replicas[0].logged_end = 1;
  Node("m1").replicas[0].swapping = false;
  EXPECT_EQ(Plan().size(), 1);
}

}  // namespace
}  // namespace weir::control
