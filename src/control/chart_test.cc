#include "control/chart.h"

#include <gmock/gmock.h>

namespace weir::control {
namespace {

using testing::ElementsAre;

Route MakeRoute(RangeId id, Bounds bounds, Epoch epoch, const std::string& owner) {
  return {{id, std::move(bounds), {"m0", "m1", "m2"}}, epoch, {owner}};
}

struct ChartTest : testing::Test {
  void Report(const Route& route, bool serving = true) {
    LaneAnswer& lane = survey.lanes.emplace_back();
    lane.seat = route.owner;
    lane.reply = {{{route, serving}}};
  }
  void Hold(const std::string& node, const Route& route, uint64_t bytes = 0) {
    auto& reply = survey.inventories[node].reply;
    if (!reply) reply.emplace();
    reply->replicas.push_back({route, wire::Standing::kVoter, 0, bytes});
  }
  Chart Draw() const { return Chart::Draw(state, survey); }

  ClusterState state;
  Survey survey;
};

TEST_F(ChartTest, TheHigherEpochWins) {
  Report(MakeRoute(1, {}, 5, "new"));
  Report(MakeRoute(1, {}, 4, "old"));
  Report(MakeRoute(1, {}, 9, "trying"), /*serving=*/false);
  const Chart chart = Draw();
  ASSERT_EQ(chart.ranges.size(), 1);
  EXPECT_NE(chart.ranges[0].served, nullptr);
  EXPECT_EQ(chart.ranges[0].route.owner.node, "new");
  EXPECT_THAT(chart.ranges[0].takers, ElementsAre(Seat{"trying"}));
}

TEST_F(ChartTest, AnOwnerThatAReplicaHasFencedDoesNotServe) {
  Report(MakeRoute(1, {}, 4, "old"));
  Hold("m0", MakeRoute(1, {}, 5, "dead"));
  EXPECT_EQ(Draw().ranges[0].served, nullptr);
  EXPECT_EQ(Draw().ranges[0].route, MakeRoute(1, {}, 5, "dead"));
}

TEST_F(ChartTest, AJoinOutranksOlderBoundsAndTheRangeThatItEnded) {
  Route joined = MakeRoute(1, {}, 6, "dead");
  joined.range.joined = 6;
  state.routes[1] = joined;
  Hold("m0", MakeRoute(1, {"", "m"}, 7, "dead"));
  Hold("m0", MakeRoute(2, {"m", ""}, 9, "dead"));
  const Chart chart = Draw();
  ASSERT_EQ(chart.ranges.size(), 1);
  EXPECT_EQ(chart.ranges[0].bounds(), Bounds{});
  EXPECT_THAT(chart.obsolete, ElementsAre(2));
}

TEST_F(ChartTest, ALaggingReplicaGivesNeitherBoundsNorSize) {
  Hold("m0", MakeRoute(1, {"", "m"}, 3, "c0"), 50);
  Hold("m1", MakeRoute(1, {}, 4, "c1"), 100);
  const Chart chart = Draw();
  EXPECT_EQ(chart.ranges[0].route, MakeRoute(1, {"", "m"}, 4, "c1"));
  EXPECT_EQ(chart.ranges[0].bytes(), 50);
  EXPECT_THAT(chart.gaps, ElementsAre(Bounds{"m", ""}));
  EXPECT_EQ(chart.Find("l"), chart.ranges.data());
  EXPECT_EQ(chart.Find("m"), nullptr);
}

TEST_F(ChartTest, AReportFromBeforeASplitIsCutShort) {
  Report(MakeRoute(1, {}, 3, "c0"));
  Hold("m0", MakeRoute(2, {"m", ""}, 3, ""));
  const Chart chart = Draw();
  ASSERT_EQ(chart.ranges.size(), 2);
  EXPECT_EQ(chart.ranges[0].bounds(), (Bounds{"", "m"}));
  EXPECT_TRUE(chart.gaps.empty());
}

TEST_F(ChartTest, ARangeThatCameBackFromBeforeItsSplitMakesTheUpperPartObsolete) {
  state.routes = {{1, MakeRoute(1, {"", "m"}, 3, "c0")}, {2, MakeRoute(2, {"m", ""}, 4, "c0")}};
  Report(MakeRoute(1, {}, 7, "c1"));
  const Chart chart = Draw();
  ASSERT_EQ(chart.ranges.size(), 1);
  EXPECT_EQ(chart.ranges[0].bounds(), Bounds{});
  EXPECT_THAT(chart.obsolete, ElementsAre(2));
}

TEST_F(ChartTest, FindsEveryGap) {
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

}  // namespace
}  // namespace weir::control
