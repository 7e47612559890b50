#include "control/view/cluster_view.h"

#include <gmock/gmock.h>

#include "control/view/closure.h"

namespace weir::control {
namespace {

using testing::ElementsAre;

Route MakeRoute(RangeId id, Bounds bounds, Epoch epoch, const std::string& owner) {
  return {{id, std::move(bounds), {"m0", "m1", "m2"}}, epoch, {owner}};
}

struct ClusterViewTest : testing::Test {
  void Report(const Route& route, bool serving = true) {
    LaneAnswer& lane = survey.lanes.emplace_back();
    lane.lane_id = route.owner;
    lane.reply = {{{route, serving}}};
  }
  wire::ReplicaSummary& Hold(const std::string& node, const Route& route, uint64_t bytes = 0) {
    auto& reply = survey.inventories[node].reply;
    if (!reply) reply.emplace();
    reply->replicas.push_back({route, wire::Standing::kVoter, 0, bytes});
    reply->replicas.back().logged_epoch = route.epoch;
    return reply->replicas.back();
  }
  ClusterView Draw() const { return ClusterView::Draw(state, survey); }

  ClusterState state;
  Survey survey;
};

TEST_F(ClusterViewTest, AWitnessIsNeededForEachNoteButThoseOfWholeRanges) {
  const Route route = MakeRoute(1, {}, 5, "dead");
  survey.inventories["w"].reply.emplace().notes.value.kept = {{1, 5, 100}, {2, 4, 100}};
  for (const char* member : {"m0", "m1"}) Hold(member, route);
  EXPECT_THAT(RangesWitnessedBy("w", Draw(), survey), ElementsAre(1, 2));
  wire::ReplicaSummary& third = Hold("m2", route);
  Report(route);
  survey.lanes[0].reply->ranges[0].caught_up = route.range.replicas;
  EXPECT_THAT(RangesWitnessedBy("w", Draw(), survey), ElementsAre(2));
  third.witnesses.value = {{.node = "w"}};
  EXPECT_THAT(RangesWitnessedBy("w", Draw(), survey), ElementsAre(1, 2));
}

TEST_F(ClusterViewTest, TheHigherEpochWins) {
  Report(MakeRoute(1, {}, 5, "new"));
  Report(MakeRoute(1, {}, 4, "old"));
  Report(MakeRoute(1, {}, 9, "trying"), /*serving=*/false);
  const ClusterView cluster_view = Draw();
  ASSERT_EQ(cluster_view.ranges.size(), 1);
  EXPECT_NE(cluster_view.ranges[0].served, nullptr);
  EXPECT_EQ(cluster_view.ranges[0].route.owner.node, "new");
  EXPECT_THAT(cluster_view.ranges[0].takers, ElementsAre(LaneId{"trying"}));
}

// Release 0.1.0 logged no join when it reopened a copy from before a split.
TEST_F(ClusterViewTest, ARangeIsObsoleteOnceAnotherWasServedWithItsKeysBeyondALeap) {
  const Route reopened = MakeRoute(1, {}, kEpochLeap, "dead");
  Hold("m0", reopened).applied_epoch = kEpochLeap;
  wire::ReplicaSummary& upper = Hold("m1", MakeRoute(2, {"m", ""}, 5, "dead"));
  // This recovery has yet to log the split that leaves the upper keys alone.
  state.routes[1] = MakeRoute(1, {}, 4, "dead");
  EXPECT_THAT(Draw().obsolete, ElementsAre());
  state.routes[1] = reopened;
  EXPECT_THAT(Draw().obsolete, ElementsAre(2));
  // It was split off since, or its copy is too empty to tell.
  for (const Epoch epoch : {kEpochLeap, Epoch{0}}) {
    upper.route.epoch = upper.logged_epoch = epoch;
    EXPECT_THAT(Draw().obsolete, ElementsAre());
  }
}

TEST_F(ClusterViewTest, ACopyWithAllOfACommittedRecoveryNeedsNoRoute) {
  wire::ReplicaSummary& lower = Hold("m0", MakeRoute(1, {}, kEpochLeap, "dead"));
  Hold("m1", MakeRoute(2, {"m", ""}, 5, "dead"));
  lower.applied_epoch = kEpochLeap;
  EXPECT_THAT(Draw().obsolete, ElementsAre());
  lower.settled_epoch = kEpochLeap;
  EXPECT_THAT(Draw().obsolete, ElementsAre(2));
  lower.pending = {1, {"", "m"}, lower.route.range.replicas};
  EXPECT_THAT(Draw().obsolete, ElementsAre());
  lower.pending.reset();
  lower.applied_epoch = 4;
  EXPECT_THAT(Draw().obsolete, ElementsAre());
}

// All restarted before they had heard that the change committed, and m0's copy was freed.
TEST_F(ClusterViewTest, ARangeWithoutAnOwnerHasTheSetAtTheEndOfItsLog) {
  Route route = MakeRoute(1, {}, 5, "dead");
  route.range.replicas.emplace_back("m3");
  Hold("m1", route).pending = {1, {}, {"m1", "m2", "m3"}};
  EXPECT_THAT(Draw().ranges[0].route.range.replicas, ElementsAre("m1", "m2", "m3"));
}

TEST_F(ClusterViewTest, ACopyThatItsLogDoesNotNameCountsOnceNoMemberCanHaveOne) {
  const Route route = state.routes[1] = MakeRoute(1, {}, 5, "dead");
  Hold("m3", route);
  for (const char* node : {"m0", "m1"}) state.members[node].lost = true;
  EXPECT_FALSE(Draw().ranges[0].HasCopy());
  state.members["m2"].lost = true;
  const ClusterView cluster_view = Draw();
  EXPECT_TRUE(cluster_view.ranges[0].HasCopy());
  EXPECT_THAT(WhyClosed(cluster_view.ranges[0], state, survey).value().absent,
              ElementsAre("m0", "m1", "m2"));
}

TEST_F(ClusterViewTest, AnOwnerThatHasLostAllItsCopiesDoesNotHideAnOlderOne) {
  Report(state.routes[1] = MakeRoute(1, {}, 5, "stranded"));
  Hold("m3", {{1, {}, {"m3", "m1", "m2"}}, 4});
  for (const char* node : {"m1", "m2"}) state.members[node].lost = true;
  EXPECT_FALSE(Draw().ranges[0].HasCopy());
  state.members["m0"].lost = true;
  const ClusterView cluster_view = Draw();
  EXPECT_TRUE(cluster_view.ranges[0].HasCopy());
  EXPECT_THAT(WhyClosed(cluster_view.ranges[0], state, survey).value().absent,
              ElementsAre("m0", "m1", "m2"));
}

// A deposed owner has logged two splits, and waits for them to commit.
TEST_F(ClusterViewTest, ARangeThatOnlyATakerKnowsHidesNoOther) {
  Hold("m0", MakeRoute(1, {"", "m"}, 5, "new"));
  Hold("m0", MakeRoute(2, {"m", ""}, 5, "new"));
  Report(MakeRoute(3, {"m", "t"}, 5, "old"), /*serving=*/false);
  Report(MakeRoute(4, {"t", ""}, 5, "old"), /*serving=*/false);
  const ClusterView cluster_view = Draw();
  ASSERT_EQ(cluster_view.ranges.size(), 2);
  EXPECT_EQ(cluster_view.ranges[1].id(), 2);
  EXPECT_EQ(cluster_view.ranges[1].bounds(), (Bounds{"m", ""}));
}

// The map has the bounds of a split that no copy has applied.
TEST_F(ClusterViewTest, AJoinedRangeDoesNotShowThroughAnUnappliedSplit) {
  Route lower = MakeRoute(1, {}, 9, "dead");
  lower.range.joined = 9;
  Hold("m0", lower);
  lower.range.bounds.end = "g";
  state.routes[1] = lower;
  Hold("m1", MakeRoute(2, {"m", ""}, 5, "dead"));
  EXPECT_THAT(Draw().obsolete, ElementsAre(2));
}

// Its parent took those keys over, whether or not the split commits.
TEST_F(ClusterViewTest, ButItHidesARangeThatItsParentHadJoined) {
  state.routes[2] = MakeRoute(2, {"m", ""}, 5, "dead");
  for (const char* key : {"g", "m"}) {
    survey = {};
    Route lower = MakeRoute(1, {"", key}, 9, "owner");
    Route upper = MakeRoute(3, {key, ""}, 9, "owner");
    lower.range.joined = upper.range.joined = 9;
    Report(lower);
    Report(upper, /*serving=*/false);
    EXPECT_THAT(Draw().obsolete, ElementsAre(2));
  }
}

TEST_F(ClusterViewTest, TheUpperPartOfASplitIsNotClosedBeforeItsReplicasHaveIt) {
  Report(MakeRoute(1, {"", "m"}, 5, "owner"));
  Report({{.id = 2, .bounds = {"m", ""}}, 5, {"owner"}}, /*serving=*/false);
  const ClusterView cluster_view = Draw();
  ASSERT_EQ(cluster_view.ranges.size(), 2);
  EXPECT_FALSE(WhyClosed(cluster_view.ranges[1], state, survey));
}

TEST_F(ClusterViewTest, ARangeThatItsMembersHaveYetToMakeIsClosedOnlyWithItsParent) {
  for (const char* node : {"m0", "m1", "m2"}) Hold(node, MakeRoute(1, {}, 5, "dead"));
  Hold("learner", MakeRoute(2, {"m", ""}, 5, ""));
  EXPECT_FALSE(WhyClosed(Draw().ranges.at(1), state, survey));
  for (const char* node : {"m0", "m1"}) survey.inventories[node].reply->replicas.clear();
  EXPECT_TRUE(WhyClosed(Draw().ranges.at(1), state, survey));
}

TEST_F(ClusterViewTest, TheLogOfTheHighestRankHasTheReplicaSet) {
  const Route route = MakeRoute(1, {}, 5, "dead");
  const std::vector<std::string> grown = {"m0", "m1", "m2", "m3"};
  Report(route, /*serving=*/false);
  wire::ReplicaSummary& ahead = Hold("m0", route);
  ahead.applied = ahead.logged_end = 10;
  wire::ReplicaSummary& lagging = Hold("m1", route);
  lagging.pending = {1, {}, grown};
  for (const Position applied : {5, 10}) {
    lagging.applied = applied;
    lagging.logged_end = 11;
    EXPECT_EQ(Draw().ranges.at(0).route.range.replicas, grown);
  }
  ++ahead.logged_epoch;
  EXPECT_EQ(Draw().ranges.at(0).route.range.replicas, route.range.replicas);
}

TEST_F(ClusterViewTest, TheMapKnowsBetterThanAStaleCopyThatWasFencedSince) {
  state.routes[1] = {{1, {}, {"m3", "m4", "m5"}}, 7};
  Hold("m0", MakeRoute(1, {}, 8, "trying")).logged_epoch = 5;
  EXPECT_THAT(Draw().ranges.at(0).route.range.replicas, ElementsAre("m3", "m4", "m5"));
}

// The owner died between burying the upper copies and telling the lower ones of the commit.
TEST_F(ClusterViewTest, ARangeWhoseJoinIsNotAppliedIsClosedOnlyWithTheOneBelow) {
  state.routes[2] = MakeRoute(2, {"m", "t"}, 5, "dead");
  state.routes[3] = MakeRoute(3, {"t", ""}, 5, "dead");
  for (const char* node : {"m0", "m1", "m2"}) {
    Hold(node, MakeRoute(1, {"", "m"}, 6, "dead")).pending = {1, {}, {"m0", "m1", "m2"}, 6};
  }
  for (const size_t index : {1, 2}) EXPECT_FALSE(WhyClosed(Draw().ranges.at(index), state, survey));
  for (const char* node : {"m0", "m1"}) survey.inventories[node].reply->replicas.clear();
  for (const size_t index : {1, 2}) EXPECT_TRUE(WhyClosed(Draw().ranges.at(index), state, survey));
}

TEST_F(ClusterViewTest, AnOwnerThatAReplicaHasFencedDoesNotServe) {
  Report(MakeRoute(1, {}, 4, "old"));
  Hold("m0", MakeRoute(1, {}, 5, "dead"));
  EXPECT_EQ(Draw().ranges[0].served, nullptr);
  EXPECT_EQ(Draw().ranges[0].route, MakeRoute(1, {}, 5, "dead"));
}

TEST_F(ClusterViewTest, AJoinOutranksOlderBoundsAndTheRangeThatItEnded) {
  Route joined = MakeRoute(1, {}, 6, "dead");
  joined.range.joined = 6;
  state.routes[1] = joined;
  Hold("m0", MakeRoute(2, {"m", ""}, 9, "dead"));
  // That copy could not reopen the lower range, which might later return with all its keys.
  Hold("no member", MakeRoute(1, {"", "m"}, 3, "dead"));
  EXPECT_EQ(Draw().ranges.size(), 1);
  Hold("m0", MakeRoute(1, {"", "m"}, 7, "dead"));
  // On a route's word alone, a recovery would give up rows of which it has a copy.
  EXPECT_EQ(Draw().ranges.size(), 2);
  Hold("m1", joined);
  const ClusterView cluster_view = Draw();
  ASSERT_EQ(cluster_view.ranges.size(), 1);
  EXPECT_EQ(cluster_view.ranges[0].bounds(), Bounds{});
  EXPECT_THAT(cluster_view.obsolete, ElementsAre(2));
}

TEST_F(ClusterViewTest, ALaggingReplicaGivesNeitherBoundsNorSize) {
  Hold("m0", MakeRoute(1, {"", "m"}, 3, "c0"), 50);
  Hold("m1", MakeRoute(1, {}, 4, "c1"), 100);
  const ClusterView cluster_view = Draw();
  EXPECT_EQ(cluster_view.ranges[0].route, MakeRoute(1, {"", "m"}, 4, "c1"));
  EXPECT_EQ(cluster_view.ranges[0].bytes(), 50);
  EXPECT_THAT(cluster_view.gaps, ElementsAre(Bounds{"m", ""}));
  EXPECT_EQ(cluster_view.Find("l"), cluster_view.ranges.data());
  EXPECT_EQ(cluster_view.Find("m"), nullptr);
}

TEST_F(ClusterViewTest, AReportFromBeforeASplitIsCutShort) {
  Report(MakeRoute(1, {}, 3, "c0"));
  Hold("m0", MakeRoute(2, {"m", ""}, 3, ""));
  const ClusterView cluster_view = Draw();
  ASSERT_EQ(cluster_view.ranges.size(), 2);
  EXPECT_EQ(cluster_view.ranges[0].bounds(), (Bounds{"", "m"}));
  EXPECT_TRUE(cluster_view.gaps.empty());
}

TEST_F(ClusterViewTest, ARangeThatCameBackFromBeforeItsSplitMakesTheUpperPartObsolete) {
  state.routes = {{1, MakeRoute(1, {"", "m"}, 3, "c0")}, {2, MakeRoute(2, {"m", ""}, 4, "c0")}};
  Report(MakeRoute(1, {}, 7, "c1"));
  const ClusterView cluster_view = Draw();
  ASSERT_EQ(cluster_view.ranges.size(), 1);
  EXPECT_EQ(cluster_view.ranges[0].bounds(), Bounds{});
  EXPECT_THAT(cluster_view.obsolete, ElementsAre(2));
}

TEST_F(ClusterViewTest, FindsEveryGap) {
  EXPECT_THAT(Draw().gaps, ElementsAre(Bounds{}));
  Report(MakeRoute(1, {"b", "c"}, 1, "c0"));
  Report(MakeRoute(2, {"d", "e"}, 1, "c1"));
  EXPECT_THAT(Draw().gaps, ElementsAre(Bounds{"", "b"}, Bounds{"c", "d"}, Bounds{"e", ""}));
}

TEST(Supersedes, ByEpochAndThenByShrinking) {
  const Route whole = MakeRoute(1, {}, 3, "c0");
  const Route lower = MakeRoute(1, {"", "m"}, 3, "c0");
  EXPECT_TRUE(Supersedes(lower, whole));
  EXPECT_FALSE(Supersedes(whole, lower));
  EXPECT_FALSE(Supersedes(whole, whole));
  EXPECT_TRUE(Supersedes(MakeRoute(1, {}, 4, "c1"), lower));
}

TEST_F(ClusterViewTest, ARouteWithoutCopiesDoesNotOutweighAServedRange) {
  const Route served = MakeRoute(1, {}, 5, "c0");
  Report(served);
  for (const char* node : {"m0", "m1", "m2"}) Hold(node, served);
  survey.lanes[0].reply->ranges[0].caught_up = served.range.replicas;
  for (const char* start : {"", "m"}) {
    state.routes[2] = MakeRoute(2, {start, ""}, 9, "c1");
    const ClusterView cluster_view = Draw();
    ASSERT_EQ(cluster_view.ranges.size(), 1);
    EXPECT_EQ(cluster_view.ranges[0].route, served);
    EXPECT_THAT(cluster_view.obsolete, ElementsAre(2));
  }
}

// The disks were put back to before a join and the split that followed it.
TEST_F(ClusterViewTest, ARouteWithoutCopiesHidesNoRestoredOnesUnlessItsOwnMayReturn) {
  for (const char* node : {"m0", "m1", "m2"}) {
    Hold(node, MakeRoute(1, {"", "m"}, 5, "c0"));
    Hold(node, MakeRoute(2, {"m", ""}, 6, "c0"));
  }
  for (const char* split : {"g", "m", "t"}) {
    state.routes = {{1, MakeRoute(1, {"", split}, 7, "c0")},
                    {3, MakeRoute(3, {split, ""}, 8, "c0")}};
    for (auto& [id, route] : state.routes) route.range.joined = 7;
    EXPECT_EQ(Draw().Find("p")->id(), 2);
    EXPECT_THAT(Draw().obsolete, testing::IsEmpty());
    state.routes[3].range.replicas[0] = "silent";
    EXPECT_EQ(Draw().Find("x")->id(), 3);
  }
}

TEST_F(ClusterViewTest, AnOwnerWithoutAQuorumDoesNotHideACopyThatMissedItsJoin) {
  Route joined = MakeRoute(1, {}, 7, "c0");
  joined.range.joined = 7;
  Report(joined);
  Hold("m0", MakeRoute(1, {"", "m"}, 5, "c0"));
  Hold("m0", MakeRoute(2, {"m", ""}, 6, "c0"));
  EXPECT_EQ(Draw().Find("x")->id(), 2);
}

}  // namespace
}  // namespace weir::control
