#include "control/status/status.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "compute/planner/test_cluster.h"

namespace weir::control {
namespace {

using testing::HasSubstr;
using testing::Not;

struct StatusTest : testing::Test, TestCluster {
  StatusTest() : TestCluster(2, 2, 4) {
    state.record->formed = true;
    ranges[""] = {.route = {{1, {}, {"m0", "m1", "m2"}}, 1, {"c0"}}, .bytes = 2000};
    Split(std::string("k\0\xff\n", 4));
  }

  ClusterStatus Status() const { return Diagnose(state, TakeSurvey(), "/d"); }
  std::string Text() const {
    return absl::StrReplaceAll(FormatText(Status(), Detail::kAll), {{"\n      ", " "}});
  }
};

TEST_F(StatusTest, Healthy) {
  const auto status = nlohmann::json::parse(FormatJson(Status()));
  EXPECT_EQ(status["healthy"], true);
  EXPECT_TRUE(status["problems"].empty());
  EXPECT_EQ(status["nodes"][2]["name"], "m0");
  EXPECT_EQ(status["nodes"][2]["role"], "memory");
  EXPECT_EQ(status["nodes"][2]["up"], true);
  const auto& upper = status["ranges"][1];
  EXPECT_EQ(upper["start_hex"], "6b00ff0a");
  EXPECT_EQ(upper["end_hex"], "");
  EXPECT_EQ(upper["owner"], "c0");
  EXPECT_EQ(upper["replicas"], (std::vector<std::string>{"m0", "m1", "m2"}));
  EXPECT_EQ(upper["bytes"], 1000);
  EXPECT_THAT(Text(), HasSubstr("Healthy: 6 of 6 nodes up, 2 of 2 ranges served"));
  EXPECT_EQ(Text().find('\xff'), std::string::npos);
}

TEST_F(StatusTest, CountsTheLinksOfAllANodesLanes) {
  const auto links = [&](int node) {
    return nlohmann::json::parse(FormatJson(Status()))["nodes"][node]["links"];
  };
  At("z").route.range.replicas = {"m1", "m2", "m3"};
  EXPECT_EQ(links(0), 4);
  EXPECT_EQ(links(1), 0);
  Give(At("z").route.range.bounds.start, {"c0", 1});
  EXPECT_EQ(links(0), 4);
  Give(At("z").route.range.bounds.start, {"c1"});
  EXPECT_EQ(links(0), 3);
}

TEST_F(StatusTest, ANodeThatHoldsNothingMayBeDown) {
  silent = {"m3", "c1"};
  EXPECT_TRUE(Status().healthy);
  EXPECT_EQ(Status().problems.size(), 2);
  EXPECT_FALSE(Status().complete());
  EXPECT_THAT(Text(), testing::StartsWith("DEGRADED: 4 of 6 nodes up"));
  for (const std::string& node : silent) state.members.at(node).lost = true;
  EXPECT_TRUE(Status().complete());
}

TEST_F(StatusTest, NamesAComputeNodeThatReachesNoMemoryNode) {
  Survey survey = TakeSurvey();
  survey.lanes.back().reply->cut_off = true;
  const ClusterStatus status = Diagnose(state, survey, "/d");
  EXPECT_FALSE(status.complete());
  EXPECT_THAT(FormatText(status), HasSubstr("c1 reaches too few memory nodes"));
}

TEST_F(StatusTest, NamesRangesWhoseTimeIsAheadOrHeldBack) {
  Survey survey = TakeSurvey();
  survey.lanes.front().reply->ranges.at(0).time_lead_ms = 60'000;
  survey.lanes.front().reply->ranges.at(1).time_lag_ms = 60'000;
  const ClusterStatus status = Diagnose(state, survey, "/d");
  EXPECT_EQ(status.problems.size(), 2);
  EXPECT_THAT(FormatJson(status), HasSubstr("is ahead of the clocks"));
  EXPECT_THAT(FormatJson(status), HasSubstr("clocks disagree"));
  EXPECT_TRUE(status.complete());  // Nodes may still be restarted.
}

TEST_F(StatusTest, NamesTheCommandOnlyIfMostClocksDifferFromTheClustersTime) {
  Survey survey = TakeSurvey();
  size_t count = 0;
  for (auto& [node, inventory] : survey.inventories) {
    inventory.reply->clock_gap.value.lag_ms = 3'600'000;
    const ClusterStatus status = Diagnose(state, survey, "/d");
    ASSERT_EQ(status.problems.size(), 1);
    const bool are_most = 2 * ++count > survey.inventories.size();
    EXPECT_THAT(status.problems[0].cause, HasSubstr(are_most ? "time lags" : node));
    EXPECT_THAT(status.problems[0].remedy, HasSubstr(are_most ? "weir clock accept" : "set it"));
    EXPECT_TRUE(status.complete());
  }
}

TEST_F(StatusTest, GivesUpNothingForNodesThatOnlyTheRequesterCannotTalkTo) {
  const auto text_without = [&](const std::vector<std::string>& nodes, auto spoil) {
    Survey survey = TakeSurvey();
    for (const std::string& node : nodes) {
      survey.inventories.at(node).reply.reset();
      spoil(node, survey.inventories.at(node));
    }
    return absl::StrReplaceAll(FormatText(Diagnose(state, survey, "/d"), Detail::kAll),
                               {{"\n      ", " "}});
  };
  const auto gives_up = testing::AnyOf(HasSubstr("accept-loss"), HasSubstr("node lost"));
  state.leases.clear();
  for (const auto& nodes : {std::vector<std::string>{"m0", "m1"}, {"m0", "m1", "m2", "m3"}}) {
    EXPECT_THAT(text_without(nodes, [](auto&, auto&) {}), HasSubstr("accept-loss"));
    EXPECT_THAT(text_without(nodes, [](auto&, auto& answer) { answer.other_version = true; }),
                AllOf(testing::StartsWith("VERSION MISMATCH"), Not(gives_up)));
    EXPECT_THAT(text_without(nodes, [](auto&, auto& answer) { answer.denied = true; }),
                AllOf(HasSubstr("m0 denies access"), Not(gives_up)));
    // As behind a firewall: etcd and the owners hear from them.
    EXPECT_THAT(text_without(nodes, [&](auto& node, auto&) { state.leases[node] = 1; }),
                AllOf(HasSubstr("m0 seems to run"), Not(HasSubstr("accept-loss"))));
    state.leases.clear();
  }
}

TEST_F(StatusTest, AReplicaThatItsOwnerStillCountsOnIsDown) {
  silent = {"m1"};
  EXPECT_FALSE(Status().healthy);
  EXPECT_THAT(Text(), HasSubstr("2 ranges, the first from the start"));
  EXPECT_THAT(Text(), HasSubstr("weir local start --dir /d m1"));
}

TEST_F(StatusTest, AnEmptyReplicaIsNotCaughtUp) {
  wiped = {"m2"};
  EXPECT_FALSE(Status().healthy);
  EXPECT_THAT(Text(), HasSubstr("m2 is catching up"));
}

TEST_F(StatusTest, TwoLostCopiesNeedAnOperator) {
  Restart("c0");
  wiped = {"m0"};
  silent = {"m1"};
  EXPECT_THAT(Text(), HasSubstr("too few copies can vote"));
  EXPECT_THAT(Text(), HasSubstr("to mend: bring back m1, or give up any writes"));
  wiped.swap(silent);
  wiped.merge(silent);
  EXPECT_THAT(Text(), HasSubstr("m0 and m1 may have lost"));
  EXPECT_THAT(Text(), HasSubstr("weir recover --accept-loss --dir /d"));
  EXPECT_TRUE(nlohmann::json::parse(FormatJson(Status()))["ranges"][0]["owner"].is_null());
}

TEST(StatusText, NamesTheSilentNodesThatARangeWithALostCopyWaitsFor) {
  TestCluster cluster(1, 1, 5);
  cluster.state.record->formed = true;
  cluster.ranges[""] = {.route = {{1, {}, {"m0", "m1", "m2"}}, 1, {"c0"}}};
  cluster.Restart("c0");
  cluster.wiped = {"m0"};
  cluster.silent = {"m3", "m4"};
  const auto text = [&](wire::Standing standing) {
    Survey survey = cluster.TakeSurvey();
    survey.inventories["m1"].reply.value().replicas.at(0).standing = standing;
    return FormatJson(Diagnose(cluster.state, survey, "/d"));
  };
  EXPECT_THAT(text(wire::Standing::kRestarted), HasSubstr("m3 and m4 may hold newer ones"));
  EXPECT_THAT(text(wire::Standing::kVoter), HasSubstr("waiting for a new owner"));
  cluster.state.members["m3"].lost = true;
  EXPECT_THAT(text(wire::Standing::kRestarted), HasSubstr("waiting for a new owner"));
}

TEST_F(StatusTest, AnOwnerWithoutAQuorumDoesNotServe) {
  silent = {"m0", "m1"};
  for (const std::string& node : silent) state.leases.erase(node);
  EXPECT_THAT(Text(), HasSubstr("0 of 2 ranges served"));
  EXPECT_THAT(Text(), HasSubstr("bring back m0 and m1, or"));
  state.members["m0"].lost = state.members["m1"].lost = true;
  EXPECT_THAT(Text(), HasSubstr("m0 is lost, m1 is lost\n    to mend: give up any writes"));
}

TEST_F(StatusTest, ALostNodeIsAProblemOnlyWhileRangesCountOnIt) {
  silent = {"m3", "c1"};
  state.members["m3"].lost = state.members["c1"].lost = true;
  EXPECT_TRUE(Status().problems.empty());
  EXPECT_THAT(Text(), HasSubstr("Healthy: 4 of 4 nodes up"));
  silent.insert("m0");
  EXPECT_THAT(Text(), HasSubstr("gone for good: weir node lost m0 --dir /d"));
  state.members["m0"].lost = true;
  EXPECT_FALSE(Status().healthy);
  EXPECT_THAT(Text(), HasSubstr("weir local add memory --dir /d"));
}

TEST_F(StatusTest, AFailedCopyThatWasReplacedIsAProblemButHealthy) {
  Survey survey = TakeSurvey();
  for (wire::ReplicaSummary copy : survey.inventories["m0"].reply->replicas) {
    copy.failure = "cannot sync";
    survey.inventories["m3"].reply->replicas.push_back(copy);
  }
  const ClusterStatus status = Diagnose(state, survey, "/d");
  EXPECT_TRUE(status.healthy);
  ASSERT_EQ(status.problems.size(), 1);
  EXPECT_THAT(status.problems[0].cause, HasSubstr("a copy on m3 has failed"));
}

TEST_F(StatusTest, ADamagedFileIsAProblemButHealthy) {
  Survey survey = TakeSurvey();
  survey.inventories["m1"].reply->replicas[0].damage = "it is being repaired";
  const ClusterStatus status = Diagnose(state, survey, "/d");
  EXPECT_TRUE(status.healthy);
  EXPECT_FALSE(status.complete());
  EXPECT_THAT(status.problems[0].cause, HasSubstr("has a damaged file: it is being repaired"));
}

TEST_F(StatusTest, ACopyThatDiffersIsUnhealthyAndIsBlamedOnlyIfItIsOutvoted) {
  const auto diagnose = [this](bool outvoted) {
    Survey survey = TakeSurvey();
    survey.inventories["m1"].reply->replicas[0].credence = {.disputed = {{"a", "b"}},
                                                            .outvoted = outvoted};
    const ClusterStatus status = Diagnose(state, survey, "/d");
    EXPECT_FALSE(status.healthy);
    return status.problems.at(0);
  };
  EXPECT_THAT(diagnose(true).cause, HasSubstr("the copy on m1 differs from the others"));
  EXPECT_THAT(diagnose(false).cause, HasSubstr("the one on m1 answers no read"));
  EXPECT_THAT(diagnose(false).remedy, Not(HasSubstr("folders")));
}

TEST_F(StatusTest, ANodeWhoseWrongCopiesWereReplacedIsAProblemButHealthy) {
  Survey survey = TakeSurvey();
  survey.inventories["m1"].reply->outvoted_count = 2;
  const ClusterStatus status = Diagnose(state, survey, "/d");
  EXPECT_TRUE(status.healthy);
  EXPECT_THAT(status.problems.at(0).cause, HasSubstr("m1 has had wrong rows in 2 of its copies"));
}

TEST_F(StatusTest, APoolThatIsFullOfRangesIsAProblemButHealthy) {
  pool_size = 2 * kPoolBytesPerReplica;
  EXPECT_TRUE(Status().healthy);
  EXPECT_THAT(Text(), HasSubstr("m0 has no room for more ranges"));
}

TEST_F(StatusTest, ARangeWithoutRoomOnTwoCopiesIsAProblemButHealthy) {
  Survey survey = TakeSurvey();
  survey.inventories["m0"].reply->disk_bytes_for_puts = 0;
  ClusterStatus status = Diagnose(state, survey, "/d");
  EXPECT_THAT(FormatText(status), HasSubstr("the disk of m0 is full"));
  EXPECT_FALSE(status.ranges[0].full);

  survey.inventories["m1"].reply->replicas[0].pool_full = true;
  status = Diagnose(state, survey, "/d");
  EXPECT_TRUE(status.healthy);
  EXPECT_TRUE(status.ranges[0].full);
  EXPECT_FALSE(status.ranges[1].full);
  EXPECT_THAT(status.problems[0].cause, HasSubstr("puts get BUSY, because disks are full"));
  EXPECT_THAT(FormatText(status), testing::StartsWith("Healthy, but REFUSING PUTS"));
}

TEST_F(StatusTest, OneFullCopyStopsPutsWhileAnotherIsAway) {
  silent = {"m2"};
  Survey survey = TakeSurvey();
  survey.inventories["m0"].reply->disk_bytes_for_puts = 0;
  EXPECT_TRUE(Diagnose(state, survey, "/d").ranges[0].full);
}

TEST(StatusText, IsShortAndNarrowForALargeBrokenCluster) {
  TestCluster cluster(20, 2, 40);
  cluster.state.record->formed = true;
  cluster.ranges[""] = {.route = {{1, {}, {"m0", "m1", "m2"}}, 1, {"c0"}}};
  for (int i = 1; i < 3000; ++i) {
    auto& range = cluster.Split(fmt::format("{:04}{}", i, std::string(200, '\x1b'))).route.range;
    for (int copy = 0; copy < 3; ++copy) range.replicas[copy] = fmt::format("m{}", (i + copy) % 40);
  }
  for (int i = 20; i < 40; ++i) cluster.silent.insert(fmt::format("m{}", i));
  for (const std::string& node : cluster.silent) cluster.state.leases.erase(node);
  const ClusterStatus status = Diagnose(cluster.state, cluster.TakeSurvey(), "/d");

  const auto lines = [&](Detail detail) -> std::vector<std::string> {
    return absl::StrSplit(FormatText(status, detail), '\n');
  };
  EXPECT_LE(lines(Detail::kSummary).size(), 60);
  EXPECT_THAT(lines(Detail::kSummary), testing::Contains(testing::ContainsRegex("m20 +DOWN")));
  EXPECT_THAT(status.problems[0].cause, HasSubstr("not served"));
  EXPECT_GT(lines(Detail::kAll).size(), 3060);
  for (const std::string& line : lines(Detail::kAll)) {
    EXPECT_LE(line.size(), 100) << line;
    EXPECT_EQ(line.find('\x1b'), std::string::npos);
  }
}

TEST(StatusText, NeverBreaksACommand) {
  const std::string command = "weir local start --dir /" + std::string(120, 'd') + " m0";
  const ClusterStatus status{.problems = {{"cause", "try: " + command + "; or wait"}}};
  EXPECT_THAT(FormatText(status), HasSubstr("try:\n      " + command + ";\n      or wait\n"));
}

TEST_F(StatusTest, AGapIsNotHealthy) {
  ranges.erase(std::next(ranges.begin()));
  EXPECT_FALSE(Status().healthy);
  EXPECT_THAT(Text(), HasSubstr("no node knows of a range"));
}

TEST_F(StatusTest, NamesTheNodesWhoseEarlierCopiesHaveTheKeysOfAGap) {
  ranges.erase(std::next(ranges.begin()));
  Survey survey = TakeSurvey();
  survey.inventories.at("m1").reply->replicas.front().route.range.bounds.end = "";
  EXPECT_THAT(FormatJson(Diagnose(state, survey, "/d")), HasSubstr("earlier range's copy on m1"));
}

// A sealed range above has a lane try for the missing one again and again.
TEST_F(StatusTest, KeysThatOnlyATakerSpeaksOfAreGivenUpOnceTheirSplitIsApplied) {
  const Route upper = std::next(ranges.begin())->second.route;
  ranges.erase(std::next(ranges.begin()));
  Survey survey = TakeSurvey();
  survey.lanes.back().reply->ranges.push_back({upper});
  const auto text = [&] { return FormatJson(Diagnose(state, survey, "/d")); };
  EXPECT_THAT(text(), HasSubstr("accept-loss"));
  for (const char* node : {"m0", "m1", "m2"}) {
    survey.inventories[node].reply->replicas[0].route.range.bounds = {};
  }
  EXPECT_THAT(text(), Not(HasSubstr("accept-loss")));
}

TEST_F(StatusTest, NothingIsGivenUpWhileTheClusterForms) {
  state.record->first_range = {1, {}, {"m0", "m1", "m2"}};
  ranges.clear();
  silent = {"m2"};
  EXPECT_THAT(Text(), HasSubstr("accept-loss"));
  state.record->formed = false;
  EXPECT_THAT(Text(), Not(HasSubstr("accept-loss")));
}

TEST_F(StatusTest, NotHealthyUntilFormed) {
  state.record->formed = false;
  EXPECT_FALSE(Status().healthy);
  EXPECT_THAT(Text(), HasSubstr("not formed yet"));
}

}  // namespace
}  // namespace weir::control
