#include <gmock/gmock.h>

#include "common/base/clock.h"
#include "control/etcd/registry.h"
#include "control/etcd/test_etcd.h"
#include "control/membership/membership.h"

namespace weir::control {
namespace {

using testing::HasSubstr;

constexpr RecoveryId kFirst{kEpochLeap, 7};
constexpr RecoveryId kSecond{2 * kEpochLeap, 7};
constexpr RecoveryId kThird{3 * kEpochLeap, 7};

struct LineageTest : testing::Test {
  Membership::Options Node(Lineage lineage) const {
    return {.etcd_endpoints = server.endpoints(),
            .member = {.name = "m", .role = Role::kMemory, .address = "m:1", .known_level = 2},
            .cluster_id = "id",
            .lineage = std::move(lineage)};
  }
  std::string Join(Lineage lineage) const {
    return Membership::Join(Node(std::move(lineage))).status().ToString();
  }
  std::string CheckFolders(Lineage clusters, const Lineage& stored, Epoch promise) const {
    const LineageKeeper keeper(server.endpoints(), "m", std::move(clusters));
    return keeper.CheckFolders(stored, promise).ToString();
  }
  void Store(Lineage lineage) {
    const Etcd::Entry record{kClusterKey,
                             ToValue(ClusterRecord{.id = "id", .lineage = std::move(lineage)})};
    ASSERT_TRUE(etcd.Commit({}, {&record, 1}).ok());
  }
  Lineage Stored() { return ReadState(etcd).value().record.value().lineage; }

  TestEtcd server;
  Etcd etcd{server.endpoints()};
};

TEST_F(LineageTest, ANodeJoinsItsAncestorsAndDescendantsButNoRival) {
  EXPECT_EQ(Join({kFirst}), "OK");
  EXPECT_EQ(Join({kFirst, kSecond}), "OK");
  EXPECT_EQ(Join({}), "OK");
  EXPECT_THAT(Join({kFirst, kThird}), HasSubstr("only this node's version"));
  EXPECT_THAT(Join({kFirst, {kSecond.epoch, 8}}), HasSubstr("only one version"));
  EXPECT_EQ(Stored(), (Lineage{kFirst, kSecond}));
  Store({kThird});
  EXPECT_THAT(Join({kFirst}), HasSubstr("only the cluster's version"));
}

TEST_F(LineageTest, TheRefusalSaysWhatEachChoiceGivesUp) {
  Store({kSecond});
  const std::string refusal = Join({kFirst});
  EXPECT_LT(refusal.find("If etcd was restored"), refusal.find("empty folders"));
  EXPECT_THAT(refusal, HasSubstr("may hold the only copy of some keys"));
  EXPECT_THAT(refusal, HasSubstr("keys that only one has reopened then lose the other's version"));
}

TEST_F(LineageTest, ARecoveryWithoutARecordIsARivalOfAnyLowerOneThatItsNodesHaveMissed) {
  EXPECT_THAT(CheckFolders({kFirst}, {}, kSecond.epoch), HasSubstr("only this node's version"));
  EXPECT_THAT(CheckFolders({kFirst, kThird}, {}, kSecond.epoch), HasSubstr("only one version"));
  EXPECT_EQ(CheckFolders({kThird}, {}, kSecond.epoch), "OK");
  EXPECT_EQ(CheckFolders({kFirst, kThird}, {kFirst}, kSecond.epoch), "OK");
  EXPECT_EQ(CheckFolders({}, {}, kSecond.epoch), "OK");
}

TEST_F(LineageTest, APromiseToARecordedRecoveryMakesNoRival) {
  // A node that follows the first of a merge, and one that could not reach etcd.
  EXPECT_EQ(CheckFolders({kFirst, kSecond}, {kSecond}, kSecond.epoch + 5), "OK");
  EXPECT_EQ(CheckFolders({kFirst, kSecond, kThird}, {}, kSecond.epoch + 5), "OK");
}

TEST_F(LineageTest, TheRefusalWarnsThatARecoveryWithoutARecordKeepsNobodyOut) {
  const std::string refusal = CheckFolders({kFirst}, {}, kSecond.epoch);
  EXPECT_THAT(refusal, HasSubstr("start no memory node but the refused ones"));
  EXPECT_THAT(refusal, HasSubstr("in the data folder of each refused node"));
}

TEST_F(LineageTest, TheWordToMergeHoldsOnlyForTheStart) {
  Store({kFirst});
  Latch stopped;
  Membership::Options options = Node({kSecond});
  options.may_merge = true;
  options.on_replaced = [&] { stopped.Open(); };
  const auto node = Membership::Join(options);
  EXPECT_EQ(Stored(), (Lineage{kFirst, kSecond}));
  Store({kThird});
  EXPECT_TRUE(stopped.WaitFor(60s));
  EXPECT_EQ(Stored(), Lineage{kThird});
}

// Given-up nodes do not wait either, and would serve meanwhile.
TEST_F(LineageTest, ANodeThatStartsBringsItsRecoveryToAnEmptyEtcdAtOnce) {
  Membership::Options options = Node({kFirst});
  options.founding_pause = 30s;
  const Instant began = Now();
  ASSERT_TRUE(Membership::Join(options).ok());
  EXPECT_LT(Now() - began, options.founding_pause);
  EXPECT_EQ(Stored(), Lineage{kFirst});
}

TEST_F(LineageTest, ARunningNodeSavesANewRecoveryAndPutsItBackIntoEtcd) {
  Latch saved;
  const auto node = Membership::Join(Node({})).value();
  node->lineage_keeper().SaveBy([&](const Lineage& lineage) {
    EXPECT_EQ(lineage, Lineage{kFirst});
    saved.Open();
    return absl::OkStatus();
  });
  Store({kFirst});
  ASSERT_TRUE(saved.WaitFor(60s));
  Store({});
  for (const Instant end = Now() + 60s; Stored().empty(); std::this_thread::sleep_for(10ms)) {
    ASSERT_LT(Now(), end);
  }
  EXPECT_EQ(ReadState(etcd).value().record.value().level, kLineageLevel);
}

}  // namespace
}  // namespace weir::control
