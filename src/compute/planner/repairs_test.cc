#include "compute/planner/repairs.h"

#include <gmock/gmock.h>

#include "compute/planner/test_cluster.h"

namespace weir::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

struct RepairsTest : testing::Test, TestCluster {
  RepairsTest() : TestCluster(1, 1, 5) {
    ranges[""] = {.route = {{1, {}, {"m0", "m1", "m2"}}, 1, {"c0"}}};
  }

  Repairs::Steps Look(Duration later, const std::function<void(Survey&)>& amend = nullptr) {
    now += later;
    Survey survey = TakeSurvey();
    if (amend) amend(survey);
    const ClusterView cluster_view = ClusterView::Draw(state, survey);
    Placement placement(state, survey);
    return repairs.Decide(now, state, survey, cluster_view, placement,
                          [](RangeId) { return false; });
  }

  static std::vector<std::string> Wanted(const Repairs::Steps& steps) {
    return steps.reconfigures.empty() ? std::vector<std::string>{}
                                      : steps.reconfigures[0].call.replicas;
  }

  void Lose(const std::string& node) {
    silent.insert(node);
    state.members[node].lost = true;
  }

  Repairs repairs{60s};
  Instant now;
};

TEST_F(RepairsTest, ACopyFromBeforeASplitIsNotFilledIfAnotherNodeHasRoom) {
  ranges[""].route.range.bounds.end = "m";
  Lose("m1");
  const auto with_copy_to = [](const std::string& end) {
    return [end](Survey& survey) {
      survey.inventories["m4"].reply->replicas.push_back({{{1, {"", end}, {"m0", "m1", "m4"}}}});
    };
  };
  EXPECT_THAT(Wanted(Look(1s, with_copy_to("m"))), ElementsAre("m0", "m2", "m4"));
  EXPECT_THAT(Wanted(Look(1s, with_copy_to(""))), ElementsAre("m0", "m2", "m3"));
}

TEST_F(RepairsTest, ANodeIsReplacedOnlyOnceItHasStayedAway) {
  EXPECT_FALSE(Look(1s).watchful);
  silent = {"m1"};
  EXPECT_TRUE(Look(1s).watchful);
  EXPECT_THAT(Wanted(Look(59s)), IsEmpty());
  silent = {};
  Look(1s);
  silent = {"m1"};
  EXPECT_THAT(Wanted(Look(1s)), IsEmpty());
  EXPECT_THAT(Wanted(Look(60s)), ElementsAre("m0", "m2", "m3"));
}

TEST_F(RepairsTest, OnlyALostNodeIsReplacedWhileTheOtherCopiesAreDisputed) {
  const auto dispute = [](Survey& survey) {
    for (const char* node : {"m0", "m2"}) {
      survey.inventories[node].reply->replicas[0].credence.Dispute({"a", "b"});
    }
  };
  silent = {"m1"};
  Look(1s, dispute);
  EXPECT_THAT(Wanted(Look(60s, dispute)), IsEmpty());
  Lose("m1");
  EXPECT_THAT(Wanted(Look(1s, dispute)), ElementsAre("m0", "m2", "m3"));
}

TEST_F(RepairsTest, ALostNodeIsReplacedAtOnceInAZoneOfItsOwn) {
  for (auto& [name, member] : state.members) member.zone = name;
  state.members["m3"].zone = "m0";
  Lose("m1");
  EXPECT_THAT(Wanted(Look(1s)), ElementsAre("m0", "m2", "m4"));
}

TEST_F(RepairsTest, NothingChangesWithoutRoomOrWithoutAQuorum) {
  Lose("m1");
  pool_size = 0;
  EXPECT_THAT(Wanted(Look(1s)), IsEmpty());
  pool_size = kGiB;
  Lose("m2");
  EXPECT_THAT(Wanted(Look(1s)), IsEmpty());
}

TEST_F(RepairsTest, AFailedCopyIsReplaced) {
  const auto fail = [](Survey& survey) {
    survey.inventories["m0"].reply->replicas[0].failure = "x";
  };
  EXPECT_THAT(Wanted(Look(1s, fail)), IsEmpty());
  EXPECT_THAT(Wanted(Look(5s, fail)), ElementsAre("m1", "m2", "m3"));
}

TEST_F(RepairsTest, ACopyThatKeepsFallingBehindIsReplacedIfAnotherNodeDoesBetter) {
  for (int second = 0; second < 60; second += 6) {
    lagging = {"m1"};
    for (int i = 0; i < 3; ++i) EXPECT_THAT(Wanted(Look(1s)), IsEmpty());
    lagging = {};
    Look(3s);
  }
  lagging = {"m1"};
  Look(1s);
  EXPECT_THAT(Wanted(Look(1s)), ElementsAre("m0", "m2", "m3"));
  state.drains = {{"m3", "m3"}, {"m4", "m4"}};
  EXPECT_THAT(Wanted(Look(1s)), IsEmpty());
}

TEST_F(RepairsTest, OneThatHasCaughtUpGetsItsFullTimeAgain) {
  for (int round = 0; round < 2; ++round) {
    lagging = {"m1"};
    for (int i = 0; i < 10; ++i) EXPECT_THAT(Wanted(Look(5s)), IsEmpty());
    lagging = {};
    Look(11s);
  }
}

TEST_F(RepairsTest, ASourceSendsOnlyAFewLargeCopiesAtATime) {
  for (int i = 1; i < 20; ++i) Split(Key(i));
  for (auto& [start, range] : ranges) range.bytes = kGiB;
  Lose("m1");
  EXPECT_THAT(Look(1s).reconfigures, SizeIs(Repairs::kLargeCopiesPerSourceMax));
}

TEST_F(RepairsTest, CopiesAreSpreadAndBounded) {
  for (int i = 1; i < 100; ++i) Split(Key(i));
  Lose("m1");
  std::map<std::string, size_t> counts;
  for (const auto& reconfigure : Look(1s).reconfigures) ++counts[reconfigure.call.replicas.back()];
  EXPECT_EQ(counts["m3"], Repairs::kLearnersPerNodeMax);
  EXPECT_EQ(counts["m4"], Repairs::kLearnersPerNodeMax);
}

TEST_F(RepairsTest, ALearnerIsKeptUntilItIsNoLongerNeeded) {
  const auto learn = [](Survey& survey) { survey.lanes[0].reply->ranges[0].learner = "m4"; };
  EXPECT_THAT(Wanted(Look(1s, learn)), ElementsAre("m0", "m1", "m2"));
  Lose("m1");
  EXPECT_THAT(Wanted(Look(1s, learn)), ElementsAre("m0", "m2", "m4"));
}

TEST_F(RepairsTest, ANodeWhoseDiskHangsIsReplacedLikeOneThatIsAwayAndIsNoSpare) {
  const auto hang = [](Survey& survey) {
    for (const char* node : {"m0", "m3"}) survey.inventories[node].reply->disk_trouble = "hangs";
  };
  EXPECT_THAT(Wanted(Look(1s, hang)), IsEmpty());
  EXPECT_THAT(Wanted(Look(60s, hang)), ElementsAre("m1", "m2", "m4"));
}

TEST_F(RepairsTest, LearnersThatMakeNoProgressTakeTurns) {
  std::string learner = "m3";
  uint64_t fetched_bytes = 0;
  const auto learn = [&](Survey& survey) {
    survey.lanes[0].reply->ranges[0].learner = learner;
    survey.inventories[learner].reply->fetched_bytes = fetched_bytes;
  };
  Lose("m1");
  Look(1s, learn);
  ++fetched_bytes;
  EXPECT_EQ(Wanted(Look(1h, learn)).back(), "m3");
  EXPECT_EQ(Wanted(Look(59s, learn)).back(), "m3");
  EXPECT_EQ(Wanted(Look(1s, learn)).back(), "m4");
  learner = "m4";
  EXPECT_EQ(Wanted(Look(1s, learn)).back(), "m4");
  EXPECT_EQ(Wanted(Look(60s, learn)).back(), "m3");
  learner = "m3";
  EXPECT_EQ(Wanted(Look(1s, learn)).back(), "m3");
}

TEST_F(RepairsTest, ACopyThatOnlyThePlannerCannotReachCountsForAQuorum) {
  Lose("m1");
  silent.insert("m2");
  EXPECT_THAT(Wanted(Look(1s)), ElementsAre("m0", "m2", "m3"));
  state.leases.erase("m2");
  EXPECT_THAT(Wanted(Look(1s)), IsEmpty());
}

TEST_F(RepairsTest, ANewPlannerFinishesAHalfDoneChange) {
  At("").route.range.replicas.emplace_back("m4");
  silent = {"m1"};
  EXPECT_THAT(Wanted(Look(1s)), ElementsAre("m0", "m2", "m4"));
}

TEST_F(RepairsTest, AFailedCopyIsEvictedOnceItIsNoMember) {
  const auto stray = [stale = At("").route](Survey& survey) {
    survey.inventories["m4"].reply->replicas.push_back({.route = stale, .failure = "x"});
  };
  EXPECT_THAT(Look(1s, stray).evictions, SizeIs(1));
}

TEST_F(RepairsTest, AStaleCopysOwnerIsAskedNowAndThenToFreeIt) {
  const auto stray = [stale = At("").route](Survey& survey) {
    survey.inventories["m4"].reply->replicas.push_back({stale, wire::Standing::kRestarted});
  };
  At("").served = false;
  EXPECT_THAT(Look(1s, stray).evictions, IsEmpty());
  At("").served = true;
  const Repairs::Steps steps = Look(1s, stray);
  ASSERT_THAT(steps.evictions, SizeIs(1));
  EXPECT_EQ(steps.evictions[0].call.node, "m4");
  EXPECT_THAT(Look(100ms, stray).evictions, IsEmpty());
}

TEST_F(RepairsTest, LostCheckpointsAreWrittenOffOnlyWhileEveryKeyHasThreeSoundCopies) {
  const auto write_offs = [&](const std::function<void(Survey&)>& amend = [](Survey&) {}) {
    const auto lose = [&](Survey& survey) {
      survey.inventories["m4"].reply->lost_checkpoints = true;
      amend(survey);
    };
    return Look(1s, lose).write_offs;
  };
  const auto copy = [](Survey& survey) { return &survey.inventories["m0"].reply->replicas[1]; };
  Split("k");
  EXPECT_THAT(Look(1s).write_offs, IsEmpty());
  EXPECT_THAT(write_offs(), ElementsAre(testing::Key("m4")));
  EXPECT_THAT(write_offs([&](Survey& survey) { copy(survey)->damage = "x"; }), IsEmpty());
  EXPECT_THAT(write_offs([&](Survey& survey) { copy(survey)->failure = "x"; }), IsEmpty());
  silent = {"m1"};
  EXPECT_THAT(write_offs(), IsEmpty());
  silent = {};
  At("k").served = false;
  EXPECT_THAT(write_offs(), IsEmpty());
  ranges.erase("k");
  EXPECT_THAT(write_offs(), IsEmpty());
}

}  // namespace
}  // namespace weir::control
