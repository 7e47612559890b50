#include "control/etcd/etcd.h"

#include <gmock/gmock.h>

#include "control/etcd/registry.h"
#include "control/etcd/test_gateway.h"
#include "weir/types.h"

namespace weir::control {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct EtcdTest : testing::Test {
  void Put(const Etcd::Entry& entry) { ASSERT_TRUE(*etcd.Commit({}, {&entry, 1})); }

  TestEtcd server;
  Etcd etcd{server.endpoints()};
};

TEST_F(EtcdTest, KeepsAnyBytesAndTellsEmptyFromAbsent) {
  const std::string bytes("a/\0\xff\n", 5);
  Put({bytes, bytes});
  Put({"a/empty", ""});
  Put({"a0", "beyond the prefix"});
  EXPECT_EQ(etcd.Get(bytes)->value, bytes);
  EXPECT_EQ(etcd.Get("a/empty")->value, "");
  EXPECT_EQ(etcd.Get("a/absent")->value, std::nullopt);
  EXPECT_EQ(etcd.List("a/")->entries.size(), 2);
  EXPECT_EQ(*etcd.Count("a/"), 2);
  Put({bytes});
  EXPECT_EQ(etcd.List("a/")->entries.size(), 1);
}

TEST_F(EtcdTest, ListsInPagesThatAnOlderGatewayPassesAllAtOneRevision) {
  constexpr int kCount = 200;
  // The real limit is 4 MiB. A slow machine could not pass that on in the time that a call gets.
  constexpr size_t kLimit = 256 * kKiB;
  const auto key = [](int number) { return fmt::format("a/{:03}", number); };
  for (int i = 0; i < kCount; ++i) Put({key(i), std::string(kLimit / 128, 'v')});
  const int64_t revision = etcd.Get(key(kCount - 1))->revision;
  int page_count = 0;
  const TestGateway gateway(server, [&](httplib::Response& answer) {
    if (answer.body.size() > kLimit / 3 * 4) {
      answer.status = 429;
      answer.body = R"({"message": "grpc: received message larger than max"})";
    } else if (answer.body.size() > kLimit / 4 && ++page_count == 1) {
      Put({key(kCount - 1)});
    }
  });
  const auto listing = Etcd(gateway.endpoints()).List("a/");
  ASSERT_TRUE(listing.ok()) << listing.status();
  EXPECT_EQ(listing->revision, revision);
  ASSERT_EQ(listing->entries.size(), kCount);
  for (int i = 0; i < kCount; ++i) EXPECT_EQ(listing->entries[i].key, key(i));
}

struct SlowMemberTest : EtcdTest {
  SlowMemberTest() { Put({kClusterKey, ToValue(ClusterRecord{.id = "ours"})}); }

  std::atomic<int> slow_answer_count = 0;
  const TestGateway slow{server, [this](httplib::Response& /*answer*/) {
                           ++slow_answer_count;
                           std::this_thread::sleep_for(300ms);
                         }};
  EtcdEndpoints endpoints = slow.endpoints();
};

TEST_F(SlowMemberTest, IsPassedOverForAQuickOne) {
  endpoints.urls.push_back(server.url());
  Etcd client(endpoints);
  bool passed_over = false;
  for (int count = 0; count < 30 && !passed_over; ++count) {
    const int before = slow_answer_count;
    ASSERT_TRUE(client.Get("key").ok());
    passed_over = slow_answer_count == before;
  }
  EXPECT_TRUE(passed_over);
}

TEST_F(SlowMemberTest, IsKeptIfTheOthersAreDownOrHoldAnotherCluster) {
  TestEtcd stranger;
  const Etcd::Entry record{kClusterKey, ToValue(ClusterRecord{.id = "theirs"})};
  ASSERT_TRUE(*Etcd(stranger.endpoints()).Commit({}, {&record, 1}));
  TestEtcd dead;
  dead.Kill();
  endpoints.urls.insert(endpoints.urls.end(), {stranger.url(), dead.url()});
  endpoints.cluster->Adopt("ours");
  Etcd client(endpoints);
  for (int count = 0; count < 3; ++count)
    EXPECT_THAT(*client.Get(kClusterKey)->value, HasSubstr("ours"));
}

TEST_F(EtcdTest, AMemberThatHoldsAnotherClusterIsNeverUsed) {
  Put({kClusterKey, ToValue(ClusterRecord{.id = "ours"})});
  TestEtcd stranger;
  const EtcdEndpoints both{{stranger.url(), server.url()}};
  stranger.Kill();
  ASSERT_TRUE(Etcd(both).Get("key").ok());

  stranger.Start();
  Etcd theirs(stranger.endpoints());
  const Etcd::Entry record{kClusterKey, ToValue(ClusterRecord{.id = "theirs"})};
  ASSERT_TRUE(*theirs.Commit({}, {&record, 1}));
  const Etcd::Entry change{"key", "mine"};
  EXPECT_TRUE(*Etcd(both).Commit({}, {&change, 1}));
  EXPECT_EQ(etcd.Get("key")->value, "mine");
  EXPECT_EQ(theirs.Get("key")->value, std::nullopt);
  // A new process cannot tell which is its own.
  EXPECT_THAT(Etcd({both.urls}).Get("key").status().ToString(), HasSubstr("another cluster"));
}

TEST_F(EtcdTest, AnEmptyEndpointIsPassedOverForOneThatHoldsTheCluster) {
  Put({kClusterKey, ToValue(ClusterRecord{.id = "ours"})});
  const TestEtcd stray;
  const Etcd::Entry change{"key", "mine"};
  EXPECT_TRUE(*Etcd({{stray.endpoints().urls[0], etcd.endpoints()[0]}}).Commit({}, {&change, 1}));
  EXPECT_EQ(etcd.Get("key")->value, "mine");
  EXPECT_EQ(Etcd(stray.endpoints()).Get("key")->value, std::nullopt);
}

TEST_F(EtcdTest, CommitsOnlyIfNothingChanged) {
  const Etcd::Entry change{"key", "mine"};
  for (int i = 0; i < 2; ++i) {  // Absent the first time.
    const Etcd::Entry stale = *etcd.Get("key");
    Put({"key", "theirs"});
    EXPECT_FALSE(*etcd.Commit({&stale, 1}, {&change, 1}));
    EXPECT_EQ(etcd.Get("key")->value, "theirs");
  }
  const Etcd::Entry fresh = *etcd.Get("key");
  EXPECT_TRUE(*etcd.Commit({&fresh, 1}, {&change, 1}));
  EXPECT_EQ(etcd.Get("key")->value, "mine");
}

TEST_F(EtcdTest, ADeadLeaseIsNotRenewed) {
  const int64_t lease = *etcd.GrantLease(60s);
  Put({"key", "value", lease});
  EXPECT_EQ(etcd.Get("key")->lease, lease);
  EXPECT_TRUE(etcd.RenewLease(lease)->alive);
  EXPECT_EQ(etcd.RenewLease(lease)->revision, etcd.Get("key")->revision);
  ASSERT_TRUE(etcd.RevokeLease(lease).ok());
  EXPECT_FALSE(etcd.RenewLease(lease)->alive);
  EXPECT_FALSE(etcd.Get("key")->value);
  EXPECT_THAT(etcd.RevokeLease(lease).ToString(), HasSubstr("lease not found"));
}

TEST_F(EtcdTest, WatchesFromARevisionUntilItIsCompacted) {
  Put({"a/before", "0"});
  const int64_t revision = etcd.List("a/")->revision;
  Put({"a/key", std::string(100'000, 'x')});
  Put({"b/other", "2"});
  Put({"a/key"});
  std::vector<int> sizes;
  const auto collect = [&](const std::vector<Etcd::Entry>& changes) {
    for (const auto& change : changes) sizes.push_back(change.value ? change.value->size() : -1);
    return sizes.size() < 2;
  };
  etcd.Watch("a/", revision, 1h, collect);
  EXPECT_THAT(sizes, ElementsAre(100'000, -1));

  ASSERT_TRUE(etcd.Compact(revision + 3).ok());
  EXPECT_TRUE(absl::IsOutOfRange(etcd.Compact(revision + 3)));
  etcd.Watch("a/", revision, 1h, collect);
  etcd.Watch("a/", revision + 3, 50ms, collect);
  EXPECT_EQ(sizes.size(), 2);
  EXPECT_TRUE(etcd.Get("a/before")->value);
}

TEST_F(EtcdTest, TellsItsUsage) {
  Put({"key", "value"});
  const Etcd::Usage usage = *etcd.ReadUsage();
  EXPECT_EQ(usage.revision, etcd.Get("key")->revision);
  EXPECT_GT(usage.used_bytes, 0);
  EXPECT_GE(usage.file_bytes, usage.used_bytes);
  EXPECT_EQ(usage.quota_bytes, 2 * kGiB);
  EXPECT_FALSE(usage.no_space || usage.corrupt);
}

TEST_F(EtcdTest, TriesEveryEndpointAndNamesThemAll) {
  const std::string dead = UnusedUrl();
  Etcd both({.urls = {dead, server.url()}});
  EXPECT_TRUE(both.Get("key").ok());
  server.Kill();
  const absl::Status status = both.Get("key").status();
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_THAT(status.ToString(), AllOf(HasSubstr(dead), HasSubstr(server.url())));
  server.Start();
  EXPECT_TRUE(both.Get("key").ok());
}

TEST_F(EtcdTest, WritesMoreRoutesThanOneTransactionHolds) {
  const Bounds longest{std::string(kKeySizeMax, '\0'), std::string(kKeySizeMax, '\xff')};
  std::vector<Route> routes;
  for (RangeId id = UINT64_MAX; routes.size() < 150; --id) {
    routes.push_back({{id, longest, {"a", "b", "c"}}, id - 1, {"node", 7, "host:1"}});
  }
  ASSERT_TRUE(WriteRoutes(etcd, routes).ok());
  ASSERT_TRUE(WriteRoutes(etcd, {}, {&routes[0].range.id, 1}).ok());
  const ClusterState state = *ReadState(etcd);
  EXPECT_EQ(state.routes.size(), routes.size() - 1);
  EXPECT_EQ(state.routes.rbegin()->second, routes[1]);
}

TEST(Records, RefusesWhatItCannotRead) {
  ClusterState state;
  for (const char* value : {"", "[", "[]", R"({"version": 1})", R"({"version": 2, "node": "a"})"}) {
    for (const std::string& key : {kClusterKey, kPlannerKey, MemberKey("a"), RouteKey(1)}) {
      EXPECT_FALSE(state.Apply(key, value, 0).ok()) << key << value;
    }
  }
  EXPECT_FALSE(state.Apply(MemberKey("a"), ToValue(Member{.lanes = 1 << 30}), 0).ok());
  EXPECT_FALSE(state.Apply(kKeyPrefix + "pins/xyz", NodeValue("a"), 0).ok());
  EXPECT_TRUE(state.Apply(kKeyPrefix + "later", "anything", 0).ok());
  EXPECT_TRUE(!state.record && state.members.empty() && state.routes.empty() &&
              state.assignments.empty());
}

}  // namespace
}  // namespace weir::control
