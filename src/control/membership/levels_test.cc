#include <gmock/gmock.h>

#include "control/admin/finish_upgrade.h"
#include "control/etcd/registry.h"
#include "control/etcd/test_gateway.h"
#include "control/membership/membership.h"
#include "control/view/upgrade.h"

namespace weir::control {
namespace {

using testing::HasSubstr;

struct LevelsTest : testing::Test {
  Membership::Options Node(const std::string& name, uint32_t known_level) const {
    return {.etcd_endpoints = server.endpoints(),
            .member = {.name = name,
                       .role = Role::kMemory,
                       .address = name + ":1",
                       .release = "0.2.0",
                       .known_level = known_level}};
  }
  void SetUp() override {
    const Etcd::Entry record{kClusterKey, ToValue(ClusterRecord{.id = "id"})};
    ASSERT_TRUE(*etcd.Commit({}, {&record, 1}));
  }
  absl::Status StartAndStop(const std::string& name, uint32_t known_level) const {
    return Membership::Join(Node(name, known_level)).status();
  }
  Upgrade Progress() { return Upgrade::Of(*ReadState(etcd)); }

  TestEtcd server;
  Etcd etcd{server.endpoints()};
};

TEST_F(LevelsTest, ANodeMayGoBackUntilTheUpgradeIsFinished) {
  ASSERT_TRUE(StartAndStop("m0", 2).ok() && StartAndStop("m1", 2).ok() &&
              StartAndStop("m1", 1).ok());
  EXPECT_THAT(Progress().NextStep(""), HasSubstr("the program that m0 runs: m1"));
  EXPECT_THAT(RaiseClusterLevel(etcd).ToString(), HasSubstr("first start the new program on m1"));
  ASSERT_TRUE(StartAndStop("m1", 2).ok());
  EXPECT_THAT(Progress().NextStep(""), HasSubstr("weir upgrade finish"));
  ASSERT_TRUE(RaiseClusterLevel(etcd).ok());
  EXPECT_EQ(Progress().NextStep(""), "");
  EXPECT_THAT(StartAndStop("m1", 1).ToString(), HasSubstr("upgrade to level 2 is finished"));
}

TEST_F(LevelsTest, AnUpgradeWithoutANewLevelIsNotFinishedBesideAnOldProgram) {
  Membership::Options old = Node("m1", 1);
  old.member.release = "0.1.3";
  ASSERT_TRUE(StartAndStop("m0", 1).ok() && Membership::Join(old).ok());
  EXPECT_THAT(RaiseClusterLevel(etcd).ToString(), HasSubstr("first start the new program on m1"));
  ASSERT_TRUE(StartAndStop("m1", 1).ok());
  EXPECT_TRUE(RaiseClusterLevel(etcd).ok());
}

// Each in turn runs whole between any two of the other's calls to etcd.
TEST_F(LevelsTest, AFinishAndAnOldNodesStartNeverBothSucceed) {
  for (const bool finish_is_outer : {true, false}) {
    for (int place = 0;; ++place) {
      const std::vector<Etcd::Entry> anew = {{kClusterKey, ToValue(ClusterRecord{.id = "id"})},
                                             {MemberKey("m1")}};
      ASSERT_TRUE(*etcd.Commit({}, anew) && StartAndStop("m0", 2).ok());
      std::atomic<int> success_count = 0;
      const auto run = [&](bool finish, const EtcdEndpoints& endpoints) {
        Etcd own(endpoints);
        Membership::Options old = Node("m1", 1);
        old.etcd_endpoints = endpoints;
        if (finish ? RaiseClusterLevel(own).ok() : Membership::Join(old).ok()) ++success_count;
      };
      std::atomic<int> call_count = 0;
      run(finish_is_outer, TestGateway(server, [&](httplib::Response& /*answer*/) {
                             if (call_count++ == place) run(!finish_is_outer, server.endpoints());
                           }).endpoints());
      EXPECT_EQ(success_count, 1) << finish_is_outer << " " << place;
      if (call_count <= place) break;
    }
  }
}

TEST_F(LevelsTest, AMemoryNodeBringsItsLevelToAnEtcdThatHasForgottenIt) {
  Membership::Options node = Node("m0", 2);
  node.stored_level = [] { return 2; };
  ASSERT_TRUE(Membership::Join(node).ok());
  EXPECT_EQ(Progress().level, 2);
}

TEST_F(LevelsTest, ItDoesSoTooIfARestoredEtcdStillHasItsLease) {
  Membership::Options options = Node("m0", 2);
  options.stored_level = [] { return 2; };
  const auto node = Membership::Join(options);
  ASSERT_TRUE(node.ok());
  const Etcd::Entry older{kClusterKey, ToValue(ClusterRecord{.id = (*node)->cluster_id()})};
  ASSERT_TRUE(*etcd.Commit({}, {&older, 1}));
  EXPECT_TRUE(Eventually([&] { return Progress().level == 2; }));
}

TEST(Upgrade, OffersNoWayBackOnceAFolderOrALogHasTheLevel) {
  ClusterState state;
  state.members = {{"a", {.name = "a", .known_level = 2}}};
  EXPECT_THAT(Upgrade::Of(state).NextStep(""), HasSubstr("may still go back"));
  Survey folder;
  folder.inventories["a"].reply.emplace().level = 2;
  Survey log;
  log.lanes.emplace_back().reply.emplace().ranges.emplace_back().level = 2;
  for (const Survey& survey : {folder, log}) {
    EXPECT_EQ(Upgrade::Of(state, survey).level, 2);
    EXPECT_EQ(Upgrade::Of(state, survey).NextStep(""), "");
  }
}

TEST(Upgrade, OrdersReleasesByTheirNumbersAndLeavesOutLostNodes) {
  ClusterState state;
  state.members = {{"a", {.name = "a", .release = "0.2.9"}},
                   {"b", {.name = "b", .release = "0.2.10"}},
                   {"c", {.name = "c", .lost = true, .release = "0.2.1"}},
                   {"d", {.name = "d", .role = Role::kMemory, .release = "0.2.9"}}};
  EXPECT_THAT(Upgrade::Of(state).older, testing::ElementsAre("d", "a"));
}

}  // namespace
}  // namespace weir::control
