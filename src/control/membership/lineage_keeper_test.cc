#include <gmock/gmock.h>

#include "control/etcd/registry.h"
#include "control/etcd/test_etcd.h"
#include "control/membership/membership.h"

namespace weir::control {
namespace {

using testing::HasSubstr;

constexpr RecoveryId kFirst{kEpochLeap, 7};
constexpr RecoveryId kSecond{2 * kEpochLeap, 7};
constexpr RecoveryId kThird{3 * kEpochLeap, 7};
constexpr uint64_t kPairId = 5;

Lineage After(Lineage lineage, const RecoveryId& recovery, std::vector<Participant> survivors) {
  lineage.Add(recovery, std::move(survivors));
  return lineage;
}

struct LineageTest : testing::Test {
  Membership::Options Node(std::optional<Lineage> lineage) const {
    return {.etcd_endpoints = server.endpoints(),
            .member = {.name = "m", .role = Role::kMemory, .address = "m:1", .known_level = 3},
            .cluster_id = "id",
            .pair_id = kPairId,
            .lineage = std::move(lineage)};
  }
  std::string Join(std::optional<Lineage> lineage) const {
    return Membership::Join(Node(std::move(lineage))).status().ToString();
  }
  void Store(Lineage lineage) {
    const Etcd::Entry record{kClusterKey,
                             ToValue(ClusterRecord{.id = "id", .lineage = std::move(lineage)})};
    ASSERT_TRUE(etcd.Commit({}, {&record, 1}).ok());
  }
  ClusterState State() { return ReadState(etcd).value(); }
  Lineage Stored() { return State().record.value().lineage; }

  TestEtcd server;
  Etcd etcd{server.endpoints()};
};

TEST(Lineage, TheSurvivorsKeepTheirFormInEtcd) {
  const std::string sample =
      R"({"ack":"disk","id":"c","level":3,"lineage":[{"draw":7,"epoch":5}],"state":"forming",)"
      R"("survivors":{"draw":7,"epoch":5,"nodes":{"m":"ff00000000000001"}},"version":1})";
  const Lineage lineage = After({}, {5, 7}, {{"m", 0xff00000000000001}});
  EXPECT_EQ(ToValue(ClusterRecord{.id = "c", .level = 3, .lineage = lineage}), sample);
  ClusterState state;
  ASSERT_TRUE(state.Apply(kClusterKey, sample, 0).ok());
  EXPECT_EQ(state.record->lineage, lineage);
}

TEST_F(LineageTest, ARivalIsRefusedAndLeavesNoTrace) {
  const Lineage clusters{{kFirst, kSecond}};
  Store(clusters);
  EXPECT_THAT(Join(Lineage{{kFirst, kThird}}), HasSubstr("rival histories"));
  EXPECT_THAT(Join(Lineage{{kFirst, {kSecond.epoch, 8}}}), HasSubstr("may hold the only copy"));
  EXPECT_EQ(Stored(), clusters);
  EXPECT_TRUE(State().members.empty());
}

TEST_F(LineageTest, ARecoveryThatNamesNoSurvivorsRetiresNobody) {
  Store({{kFirst, kSecond}});
  EXPECT_EQ(Join(Lineage{{kFirst}}), "OK");
  EXPECT_EQ(Join(Lineage()), "OK");
}

TEST_F(LineageTest, UsedFoldersThatLackARecoveryJoinOnlyIfItNamesThem) {
  for (const Participant& other : {Participant{"n", kPairId}, Participant{"m", kPairId + 1}}) {
    Store(After({}, kFirst, {other}));
    EXPECT_THAT(Join(Lineage()), HasSubstr("retired"));
    EXPECT_TRUE(State().members.empty());
  }
  EXPECT_EQ(Join(std::nullopt), "OK");
  EXPECT_EQ(Join(Stored()), "OK");
  const Lineage first = Stored();
  Store(After(first, kSecond, {{"n", 1}}));
  EXPECT_THAT(Join(first), HasSubstr("retired"));
  Store(After(first, kSecond, {{"m", kPairId}}));
  EXPECT_EQ(Join(first), "OK");
}

TEST_F(LineageTest, ARunningNodeThatARecoveryDoesNotNameStops) {
  for (const Role role : {Role::kMemory, Role::kCompute}) {
    Store({});
    Latch stopped;
    Membership::Options options = Node(std::nullopt);
    options.member.role = role;
    options.member.name = NameOf(role);
    options.on_retired = [&] { stopped.Open(); };
    const auto node = Membership::Join(options).value();
    Store(After({}, kFirst, {{options.member.name, 1}}));
    EXPECT_TRUE(stopped.WaitFor(60s));
    // Or it would pass for a survivor.
    EXPECT_EQ(options.etcd_endpoints.lineage->get(), Lineage());
  }
}

TEST_F(LineageTest, ARunningNodeIgnoresARivalsEtcdAndFillsItOnceItIsEmpty) {
  const Lineage own = After({}, kFirst, {{"m", kPairId}});
  const Lineage rival = After({}, kSecond, {{"n", 1}});
  Store(own);
  std::atomic<bool> stopped = false;
  Membership::Options options = Node(own);
  options.on_replaced = options.on_retired = [&] { stopped = true; };
  const auto node = Membership::Join(options).value();
  Store(rival);
  ASSERT_TRUE(Eventually([&] { return node->revision() == 0; }));
  EXPECT_EQ(Stored(), rival);
  server.RestartEmpty();
  ASSERT_TRUE(Eventually([&] { return State().members.contains("m"); }));
  EXPECT_EQ(Stored(), own);
  EXPECT_FALSE(stopped);
}

TEST_F(LineageTest, ARunningNodeSavesANewRecoveryAndPutsItBackIntoEtcd) {
  const Lineage next = After({}, kFirst, {{"m", kPairId}});
  Store({});
  Latch saved;
  const auto node = Membership::Join(Node(Lineage())).value();
  const auto save = [&](const Lineage& lineage) {
    EXPECT_EQ(lineage, next);
    saved.Open();
    return absl::OkStatus();
  };
  ASSERT_TRUE(node->lineage_keeper().SaveBy(save).ok());
  Store(next);
  ASSERT_TRUE(saved.WaitFor(60s));
  // The second is what a command of 0.4.1 leaves of the record.
  for (const Lineage& less : {Lineage(), Lineage{next.recoveries}}) {
    Store(less);
    ASSERT_TRUE(Eventually([&] { return Stored() == next; }));
    EXPECT_EQ(State().record->level, kSurvivorsLevel);
  }
}

}  // namespace
}  // namespace weir::control
