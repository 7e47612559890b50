#include <gtest/gtest.h>

#include "control/recovery/reopening.h"
#include "control/view/closure.h"

namespace weir::control {
namespace {

// One range, whose three copies answer and vote.
struct RecoveryOrdersTest : testing::Test {
  RecoveryOrdersTest() {
    state.routes[1] = route;
    for (const std::string& node : route.range.replicas) {
      survey.inventories[node].reply.emplace().replicas.push_back(
          {.route = route, .standing = wire::Standing::kVoter, .logged_epoch = route.epoch});
    }
  }
  void Note(const Bounds& bounds, const std::optional<std::string>& value) {
    ASSERT_TRUE(state.Apply(RecoveryOrderKey(bounds), value, /*lease=*/0).ok());
  }
  std::vector<Reopening> Plan() const {
    return PlanReopenings(state, survey, ClusterView::Draw(state, survey), "");
  }

  const Route route{{1, {}, {"m0", "m1", "m2"}}, 5};
  ClusterState state;
  Survey survey;
};

TEST_F(RecoveryOrdersTest, AnUnfinishedOneClosesItsRangeAndIsLeaptOver) {
  Note({"m", ""}, RecoveryOrderValue(3 * kEpochLeap));
  EXPECT_TRUE(Plan().empty());
  Note({"", "m"}, RecoveryOrderValue(3 * kEpochLeap));
  EXPECT_EQ(Plan().at(0).take.value().epoch, 4 * kEpochLeap);
  EXPECT_EQ(Plan().at(0).take.value().donor, "m0");
  Note({"", "m"}, std::nullopt);
  EXPECT_TRUE(Plan().empty());
}

TEST_F(RecoveryOrdersTest, APlanLeapsAboveTheLineage) {
  Note({}, RecoveryOrderValue(kEpochLeap));
  state.record = {.lineage = {{{7 * kEpochLeap}}}};
  EXPECT_EQ(Plan().at(0).take.value().epoch, 8 * kEpochLeap);
}

TEST_F(RecoveryOrdersTest, OneIsSettledOnceItsKeysAreServedByARangeThatItDoesNotGiveUp) {
  const auto settled = [&] {
    return SettledRecoveryOrders(state, ClusterView::Draw(state, survey));
  };
  Note({"m", ""}, RecoveryOrderValue(kEpochLeap));
  EXPECT_TRUE(settled().empty());
  survey.lanes.emplace_back().reply = {{{route, /*serving=*/true, route.range.replicas}}};
  EXPECT_EQ(settled(), (std::vector<Bounds>{{"m", ""}}));
  Note({"", "m"}, RecoveryOrderValue(kEpochLeap));
  EXPECT_TRUE(settled().empty());
}

TEST_F(RecoveryOrdersTest, OneThatHasEndedIsNotEndedAgainAndHidesNoLaterOne) {
  survey.lanes.emplace_back().reply = {{{route, /*serving=*/true, route.range.replicas}}};
  Note({"a", "m"}, RecoveryOrderValue(kEpochLeap));
  Note({"a", "m"}, std::nullopt);
  Note({"m", ""}, RecoveryOrderValue(2 * kEpochLeap));
  EXPECT_EQ(SettledRecoveryOrders(state, ClusterView::Draw(state, survey)),
            (std::vector<Bounds>{{"m", ""}}));
}

TEST_F(RecoveryOrdersTest, AFoundingNeedsANewPlanIfTheOldCopiesComeBack) {
  const wire::Take take{{9, {}, {"m3", "m4", "m5"}, kEpochLeap}, kEpochLeap, /*found=*/true, true};
  EXPECT_TRUE(StageOf(take, LaneId{"c0"}, survey, ClusterView::Draw(state, survey)).outdated);
}

}  // namespace
}  // namespace weir::control
