#include "control/membership/init.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <future>

#include "control/etcd/registry.h"
#include "control/etcd/test_etcd.h"
#include "control/membership/membership.h"

namespace weir::control {
namespace {

using testing::HasSubstr;
using enum Inited::Deed;

const Lineage kRecovered{{{kEpochLeap, 7}}};
const Lineage kRival{{{kEpochLeap, 8}}};

struct InitTest : testing::Test {
  // With a client of its own, as each command has.
  absl::StatusOr<Inited> Run(Init init) const {
    Etcd own(server.endpoints());
    if (init.pause == kInitPause) init.pause = 0s;
    return InitCluster(own, init);
  }
  std::string Refusal(Init init) const { return Run(std::move(init)).status().ToString(); }
  auto Start(const std::string& name, const std::optional<ClusterRecord>& folders) const {
    Membership::Options options{
        .etcd_endpoints = server.endpoints(),
        .member = {.name = name,
                   .role = name.starts_with('c') ? Role::kCompute : Role::kMemory,
                   .address = name + ":1",
                   .known_level = kKnownLevel}};
    if (folders) options.cluster_id = folders->id;
    if (folders) options.lineage = folders->lineage;
    return std::async(std::launch::async, Membership::Join, options);
  }
  ClusterState State() const {
    Etcd own(server.endpoints());
    return ReadState(own).value();
  }

  // TSan cannot see the lock under which the library makes it, so no two threads may be first.
  const std::shared_ptr<spdlog::logger> logger = spdlog::default_logger();
  TestEtcd server;
};

TEST_F(InitTest, ItFoundsOnceAndTheWaitingNodesJoin) {
  auto compute = Start("c0", std::nullopt);
  auto memory = Start("m0", std::nullopt);
  const Inited first = Run({}).value();
  EXPECT_EQ(first.deed, kFounded);
  EXPECT_EQ(first.record.level, kKnownLevel);
  EXPECT_FALSE(first.record.formed);
  EXPECT_EQ(compute.get().value()->cluster_id(), first.record.id);
  EXPECT_EQ(memory.get().value()->cluster_id(), first.record.id);
  EXPECT_EQ(Run({.used_folder = "data"}).value().deed, kNone);
  EXPECT_THAT(Refusal({.ack_disk = false}), HasSubstr("runs with --ack disk"));
  EXPECT_EQ(ToValue(*State().record), ToValue(first.record));
}

TEST_F(InitTest, AUsedNodeWaitsAndNoClusterIsFoundedBesideIt) {
  const ClusterRecord folders{.id = "old", .level = 2, .lineage = kRecovered};
  auto node = Start("m0", folders);
  EXPECT_TRUE(Eventually([&] { return State().waiting.contains("m0"); }));
  EXPECT_THAT(Refusal({}), HasSubstr("\"m0\" waits with the data of a cluster"));
  EXPECT_THAT(Refusal({.folders = {{.id = "old"}}}), HasSubstr("through a later recovery"));
  EXPECT_FALSE(State().record);
  EXPECT_EQ(Run({.folders = {folders}}).value().deed, kPutBack);
  EXPECT_TRUE(node.get().ok());
  EXPECT_TRUE(State().record->formed);
  EXPECT_EQ(Run({.folders = {folders}}).value().deed, kNone);
}

TEST_F(InitTest, NoneIsFoundedBesideAUsedFolderOrAListedMemoryNode) {
  EXPECT_THAT(Refusal({.used_folder = "data"}), HasSubstr("data holds the data of a cluster"));
  Etcd etcd(server.endpoints());
  const Etcd::Entry member{MemberKey("m0"), ToValue(Member{.name = "m0", .role = Role::kMemory})};
  ASSERT_TRUE(*etcd.Commit({}, {&member, 1}));
  EXPECT_THAT(Refusal({}), HasSubstr("lists \"m0\""));
  EXPECT_FALSE(State().record);
}

TEST_F(InitTest, ItLeavesAWipedEtcdToTheRunningNodes) {
  const std::string id = Run({}).value().record.id;
  const auto node = Start("m0", std::nullopt).get().value();
  server.RestartEmpty();
  const Inited again = Run({.pause = 1min}).value();
  EXPECT_EQ(again.deed, kNone);
  EXPECT_EQ(again.record.id, id);
}

// The nodes that the recovery has retired would be served while it waited.
TEST_F(InitTest, ANodeThatStartsBringsItsRecoveryToARestoredEtcd) {
  ASSERT_TRUE(Run({.folders = {{.id = "old"}}}).ok());
  EXPECT_TRUE(Start("m0", ClusterRecord{.id = "old", .lineage = kRecovered}).get().ok());
  EXPECT_EQ(State().record->lineage, kRecovered);
}

TEST_F(InitTest, ANodeOfACloneBringsNoRecoveryToTheOriginal) {
  const ClusterRecord original{.id = "old"};
  EXPECT_THAT(Refusal({.clone = true}), HasSubstr("no cluster to clone"));
  ClusterRecord clone = Run({.folders = {original}, .clone = true}).value().record;
  // This etcd may as well be a copy of that clone's.
  const ClusterRecord second = Run({.folders = {original}, .clone = true}).value().record;
  EXPECT_TRUE(clone.lineage.LacksCloningOf(second.lineage));
  EXPECT_TRUE(Start("m0", original).get().ok());
  clone.lineage.Add({kEpochLeap, 7}, {{"m1"}});

  server.RestartEmpty();
  ASSERT_TRUE(Run({.folders = {original}}).ok());
  const auto node = Start("m0", original).get().value();
  EXPECT_THAT(Start("m1", clone).get().status().ToString(), HasSubstr("has run in a clone"));
  EXPECT_THAT(Refusal({.folders = {clone}}), HasSubstr("has run in a clone"));
  EXPECT_THAT(Refusal({.clone = true}), HasSubstr("needs an etcd of its own"));
  EXPECT_EQ(State().record->lineage, Lineage());
}

TEST_F(InitTest, ItMergesNeitherClustersNorHistories) {
  const ClusterRecord ours{.id = "old", .lineage = kRecovered};
  const ClusterRecord rival{.id = "old", .lineage = kRival};
  EXPECT_THAT(Refusal({.folders = {ours, rival}}), HasSubstr("never merged"));
  EXPECT_EQ(Run({.folders = {{.id = "old"}, ours}}).value().record.lineage, kRecovered);
  EXPECT_THAT(Refusal({.folders = {rival}}), HasSubstr("never merged"));
  EXPECT_THAT(Refusal({.folders = {{.id = "other"}}}), HasSubstr("is of cluster \"other\""));
  EXPECT_EQ(State().record->lineage, kRecovered);
}

}  // namespace
}  // namespace weir::control
