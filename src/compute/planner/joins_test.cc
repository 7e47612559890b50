#include "compute/planner/joins.h"

#include <gmock/gmock.h>

#include "compute/planner/test_cluster.h"

namespace weir::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct JoinsTest : testing::Test {
  JoinsTest() {
    cluster.ranges[""] = {{{1, {}, {"m0", "m1", "m2"}}, 1, {"c0"}}};
    for (const char* key : {"b", "c", "d"}) cluster.Split(key);
  }

  // The first keys of the ranges that are to be joined downwards.
  std::vector<std::string> LookAfter(Duration time) {
    now += time;
    Survey survey = cluster.TakeSurvey();
    for (wire::OwnedRange& owned : survey.lanes.front().reply->ranges) {
      owned.joinable = !kept.contains(owned.route.range.bounds.start);
    }
    const ClusterView cluster_view = ClusterView::Draw(cluster.state, survey);
    traffic.Observe(now, cluster_view, /*lane_count=*/1, {});
    std::vector<std::string> starts;
    for (const Joins::Join& join : joins.Decide(now, cluster.state, cluster_view, traffic).joins) {
      starts.push_back(join.upper.range.bounds.start);
    }
    return starts;
  }

  TestCluster cluster{1, 1};
  std::set<std::string> kept;
  Traffic traffic;
  Joins joins{4 * kMiB};
  Instant now;
};

TEST_F(JoinsTest, EmptyRangesAreJoinedInPairsOnceTheyHaveStayedSo) {
  EXPECT_THAT(LookAfter(0s), IsEmpty());
  EXPECT_THAT(LookAfter(4s), IsEmpty());
  EXPECT_THAT(LookAfter(1s), ElementsAre("b", "d"));
}

TEST_F(JoinsTest, ARangeThatIsLargeBusyOrKeptStays) {
  cluster.At("b").bytes = 600 * kKiB;
  kept = {"d"};
  for (int second = 0; second < 20; ++second) {
    cluster.Use("c", 1000);
    EXPECT_THAT(LookAfter(1s), IsEmpty());
  }
}

TEST_F(JoinsTest, NothingIsJoinedToARangeThatIsNearlyFull) {
  cluster.At("").bytes = 3500 * kKiB;
  LookAfter(0s);
  EXPECT_THAT(LookAfter(5s), ElementsAre("c"));
}

TEST_F(JoinsTest, ARefusedJoinIsTriedEverMoreRarelyUntilTheRangeShrinks) {
  kept = {"c", "d"};
  cluster.At("b").bytes = 100 * kKiB;
  size_t try_count = 0;
  for (int second = 0; second < 200; ++second) try_count += LookAfter(1s).size();
  EXPECT_EQ(try_count, 7);
  cluster.At("b").bytes = 0;
  EXPECT_THAT(LookAfter(1s), ElementsAre("b"));
}

}  // namespace
}  // namespace weir::control
