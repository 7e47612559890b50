#include "control/membership/membership.h"

#include <gmock/gmock.h>

#include <atomic>
#include <csignal>

#include "control/etcd/mirror.h"
#include "control/etcd/registry.h"
#include "control/etcd/test_gateway.h"
#include "control/membership/init.h"

namespace weir::control {
namespace {

using testing::HasSubstr;

struct MembershipTest : testing::Test {
  Membership::Options Node(const std::string& name) const {
    const Role role = name.starts_with('c') ? Role::kCompute : Role::kMemory;
    return {.etcd_endpoints = server.endpoints(),
            .member = {.name = name,
                       .role = role,
                       .address = name + ":1",
                       .metrics = name + ":2",
                       .lanes = 4,
                       .zone = "zone",
                       .known_level = kKnownLevel}};
  }
  void SetUp() override { Found(); }
  void Found() {
    Etcd own(server.endpoints());
    ASSERT_TRUE(InitCluster(own, {.pause = 0s}).ok());
  }
  static std::string Refusal(const Membership::Options& options) {
    return Membership::Join(options).status().ToString();
  }
  ClusterState State() { return *ReadState(etcd); }

  TestEtcd server;
  Etcd etcd{server.endpoints()};
};

TEST_F(MembershipTest, TheRecordOutlastsTheNodeAndTheOfficePassesOn) {
  auto first = *Membership::Join(Node("c0"));
  const auto second = *Membership::Join(Node("c1"));
  EXPECT_EQ(State().planner, "c0");
  Member member = Node("c0").member;
  member.start = first->start();
  first.reset();
  EXPECT_EQ(State().members.at("c0"), member);
  EXPECT_FALSE(State().leases.contains("c0"));
  EXPECT_TRUE(Eventually([&] { return State().planner == "c1"; }));
}

TEST_F(MembershipTest, APlannerThatResignsLeavesTheOfficeToAnother) {
  const auto first = *Membership::Join(Node("c0"));
  const auto second = *Membership::Join(Node("c1"));
  first->Resign();
  EXPECT_TRUE(Eventually([&] { return State().planner == "c1"; }));
  EXPECT_TRUE(State().leases.contains("c0"));
}

TEST_F(MembershipTest, ANodeJoinsThroughASlowEtcdAndKeepsItsLeaseAndTheOffice) {
  const auto memory = *Membership::Join(Node("m0"));
  const TestGateway gateway(server, [](httplib::Response&) { std::this_thread::sleep_for(600ms); });
  auto options = Node("c0");
  options.etcd_endpoints = gateway.endpoints();
  const auto node = Membership::Join(options);
  ASSERT_TRUE(node.ok()) << node.status();
  const int64_t lease = etcd.Get(LiveKey("c0"))->lease;
  // A renewal after a change in etcd takes longest.
  for (int i = 0; i < 2; ++i) {
    const Etcd::Entry change{"other", ""};
    ASSERT_TRUE(*etcd.Commit({}, {&change, 1}));
    const int64_t revision = etcd.Get("other")->revision;
    ASSERT_TRUE(Eventually([&] { return (*node)->revision() >= revision; }));
  }
  EXPECT_NE(lease, 0);
  EXPECT_EQ(etcd.Get(kPlannerKey)->lease, lease);
}

TEST_F(MembershipTest, RefusalsNameTheirCause) {
  const auto running = *Membership::Join(Node("m0"));
  auto options = Node("m1");
  options.ack_disk = false;
  EXPECT_THAT(Refusal(options), HasSubstr("the cluster runs with --ack disk"));
  options = Node("m1");
  options.cluster_id = "other";
  EXPECT_THAT(Refusal(options), HasSubstr("another cluster"));
  options = Node("m0");
  options.member.address = "elsewhere:1";
  EXPECT_THAT(Refusal(options), HasSubstr("in use by the node at \"m0:1\""));
  options.member.role = Role::kCompute;
  EXPECT_THAT(Refusal(options), HasSubstr("belongs to a memory node"));
  options.etcd_endpoints.urls = {UnusedUrl()};
  options.patience = 0s;
  EXPECT_THAT(Refusal(options),
              HasSubstr("cannot reach etcd at " + options.etcd_endpoints.urls[0]));
  EXPECT_EQ(State().members.size(), 1);
  EXPECT_TRUE(State().leases.contains("m0"));
}

TEST_F(MembershipTest, MemoryNodesWithDataMayExchangeTheirAddressesOnceBothHaveStopped) {
  const auto at = [&](const std::string& name, const std::string& address) {
    Membership::Options options = Node(name);
    options.member.address = address;
    options.cluster_id = State().record->id;
    return options;
  };
  ASSERT_TRUE(Membership::Join(Node("m0")).ok());
  auto running = *Membership::Join(Node("m1"));
  EXPECT_THAT(Refusal(at("m0", "m1:1")), HasSubstr("belongs to m1"));
  running.reset();
  Membership::Options renamed = at("m2", "m1:1");
  renamed.cluster_id.clear();
  EXPECT_THAT(Refusal(renamed), HasSubstr("belongs to m1"));
  const auto first = Membership::Join(at("m0", "m1:1"));
  EXPECT_TRUE(first.ok() && Membership::Join(at("m1", "m0:1")).ok());
}

TEST_F(MembershipTest, ARestartedNodeDoesNotWaitForItsOldLease) {
  const int64_t old_lease = *etcd.GrantLease(1h);
  const Etcd::Entry remains[] = {{MemberKey("c0"), ToValue(Node("c0").member)},
                                 {LiveKey("c0"), NodeValue("c0"), old_lease},
                                 {kPlannerKey, NodeValue("c0"), old_lease}};
  ASSERT_TRUE(*etcd.Commit({}, remains));
  const auto restarted = *Membership::Join(Node("c0"));
  EXPECT_NE(State().leases.at("c0"), old_lease);
  EXPECT_EQ(etcd.Get(kPlannerKey)->lease, State().leases.at("c0"));
}

TEST_F(MembershipTest, AnElectionInEtcdMovesTheKeysToANewLease) {
  const auto node = *Membership::Join(Node("c0"));
  const int64_t old_lease = State().leases.at("c0");
  server.Kill();
  server.Start();
  ASSERT_TRUE(Eventually([&] {
    const int64_t lease = etcd.Get(LiveKey("c0"))->lease;
    return lease != 0 && lease != old_lease && etcd.Get(kPlannerKey)->lease == lease;
  }));
}

TEST_F(MembershipTest, NodesRestoreAWipedEtcdWithoutFoundingAgain) {
  const auto compute = *Membership::Join(Node("c0"));
  const auto memory = *Membership::Join(Node("m0"));
  EXPECT_FALSE(State().record->formed);
  server.RestartEmpty();
  ASSERT_TRUE(Eventually([&] { return State().leases.size() == 2 && State().planner == "c0"; }));
  EXPECT_EQ(State().record->id, memory->cluster_id());
  EXPECT_TRUE(State().record->formed);
}

TEST_F(MembershipTest, ANodeWithoutDataGivesAWipedEtcdTheLevelAndTheRole) {
  const auto compute = *Membership::Join(Node("c0"));
  const log::Phase following =
      log::Phase{}.Demoted().Then({.kind = log::Phase::Kind::kShown, .primary = "p", .folder = 7});
  const ClusterRecord upgraded{.id = compute->cluster_id(), .formed = true, .level = kKnownLevel};
  const Etcd::Entry news[] = {{kClusterKey, ToValue(upgraded)}, {kPhaseKey, ToValue(following)}};
  ASSERT_TRUE(*etcd.Commit({}, news));
  const Instant written = Now();
  ASSERT_TRUE(Eventually([&] { return compute->renewal_began() > written; }));

  server.RestartEmpty();
  ASSERT_TRUE(Eventually([&] { return State().phase == following; }));
  EXPECT_EQ(State().record->level, kKnownLevel);
}

TEST_F(MembershipTest, ANodeThatWaitsForAClusterTakesAStopSignalItself) {
  server.RestartEmpty();
  absl::Status joined;
  std::thread([&] {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    ASSERT_EQ(raise(SIGTERM), 0);
    joined = Membership::Join(Node("c0")).status();
  }).join();
  EXPECT_TRUE(absl::IsCancelled(joined)) << joined;
}

TEST_F(MembershipTest, AComputeNodeThatRunsThroughAChangeOfAckIsListedAndDoesNotUndoIt) {
  const auto compute = *Membership::Join(Node("c0"));
  const ClusterRecord changed{.id = compute->cluster_id(), .ack_disk = false, .formed = true};
  const Etcd::Entry emptied[] = {
      {kClusterKey, ToValue(changed)}, {MemberKey("c0")}, {LiveKey("c0")}, {kPlannerKey}};
  ASSERT_TRUE(*etcd.Commit({}, emptied));
  ASSERT_TRUE(Eventually([&] { return State().members.contains("c0"); }));

  server.RestartEmpty();
  std::this_thread::sleep_for(2 * LeaseTime(Role::kCompute) / kRenewalsPerLease);
  ASSERT_TRUE(InitCluster(etcd, {.ack_disk = false, .folders = {changed}, .pause = 0s}).ok());
  EXPECT_TRUE(Eventually([&] { return State().members.contains("c0"); }));
}

TEST_F(MembershipTest, ANewNodeLeavesAWipedEtcdToTheRunningOnes) {
  const auto running = *Membership::Join(Node("m0"));
  server.RestartEmpty();
  EXPECT_EQ(Membership::Join(Node("m1")).value()->cluster_id(), running->cluster_id());
}

TEST_F(MembershipTest, AReplacedNodeDoesNotTakeItsNameBack) {
  std::atomic<bool> stopped = false;
  auto options = Node("c0");
  options.on_replaced = [&] { stopped = true; };
  const auto replaced = *Membership::Join(options);
  const uint64_t later_start = Membership::Join(Node("c0")).value()->start();
  ASSERT_TRUE(Eventually([&] { return stopped.load(); }));
  EXPECT_EQ(State().members.at("c0").start, later_start);
  EXPECT_FALSE(State().leases.contains("c0"));
}

TEST_F(MembershipTest, AReplacedNodeThatReachesAWipedEtcdFirstLosesTheNameAgain) {
  const auto running = *Membership::Join(Node("c0"));
  const int64_t own_lease = State().leases.at("c0");
  Member earlier = Node("c0").member;
  earlier.address = "elsewhere:1";
  earlier.start = running->start() - 1;
  const Etcd::Entry taken[] = {{MemberKey("c0"), ToValue(earlier)},
                               {LiveKey("c0"), NodeValue("c0"), *etcd.GrantLease(1h)}};
  ASSERT_TRUE(*etcd.Commit({}, taken));
  ASSERT_TRUE(etcd.RevokeLease(own_lease).ok());
  EXPECT_TRUE(Eventually([&] { return State().members.at("c0").start == running->start(); }));
}

TEST_F(MembershipTest, ARestoredRecordOfAnEarlierProcessStopsNobody) {
  Member earlier = Node("c0").member;
  earlier.start = Membership::Join(Node("c0")).value()->start();
  const auto running = *Membership::Join(Node("c0"));
  const Etcd::Entry restored{MemberKey("c0"), ToValue(earlier)};
  ASSERT_TRUE(*etcd.Commit({}, {&restored, 1}));
  ASSERT_TRUE(etcd.RevokeLease(State().leases.at("c0")).ok());
  EXPECT_TRUE(Eventually([&] { return State().members.at("c0").start == running->start(); }));
}

TEST_F(MembershipTest, TheRosterHasEachRunOfAComputeNode) {
  Mirror mirror(server.endpoints(), [](const auto& /*news*/) {});
  mirror.Start();
  const auto memory = *Membership::Join(Node("m0"));
  uint64_t last_run = 0;
  for (int start = 0; start < 2; ++start) {
    auto compute = *Membership::Join(Node("c0"));
    ASSERT_TRUE(Eventually([&] { return !mirror.Roster().empty(); }));
    const RunningNode node = mirror.Roster().front();
    EXPECT_EQ(node.address, "c0:1");
    EXPECT_EQ(node.lane_count, 4);
    EXPECT_NE(std::exchange(last_run, node.run), node.run);
    compute.reset();
    ASSERT_TRUE(Eventually([&] { return mirror.Roster().empty(); }));
  }
}

TEST_F(MembershipTest, TheMirrorFollowsItsOwnClusterThroughRestarts) {
  std::atomic<int> news_count = 0;
  Mirror mirror(server.endpoints(), [&](const auto& news) { news_count += news.members.size(); });
  mirror.Start();
  ASSERT_TRUE(Membership::Join(Node("m0")).ok());
  ASSERT_TRUE(Eventually([&] { return news_count > 0 && mirror.state()->leases.empty(); }));
  server.Kill();
  EXPECT_TRUE(mirror.state()->members.contains("m0"));
  server.Start();
  ASSERT_TRUE(Membership::Join(Node("m1")).ok());
  ASSERT_TRUE(Eventually([&] { return mirror.state()->members.contains("m1"); }));

  server.RestartEmpty();
  Found();
  ASSERT_TRUE(Membership::Join(Node("m-foreign")).ok());
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(mirror.state()->members.size(), 2);
}

}  // namespace
}  // namespace weir::control
