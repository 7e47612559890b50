#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

using Way = rpc::TestLoop::Way;

struct LineTest : testing::Test, TestCluster {
  LineTest() : TestCluster(1, {"a"}) {
    Await(Get("k"));
    call_counts.clear();
  }

  void DelayCalls(Duration delay) {
    script = [this, delay](const Call& call) { After(delay, [call] { call.Serve(); }); };
  }
};

TEST_F(LineTest, WritesPassAStuckConnectionOnceAndInOrder) {
  for (const Way way : {Way::kRequests, Way::kReplies}) {
    applied.clear();
    Rows issued;
    std::vector<const Answer*> answers;
    loop.HoldBack("a", way, 200ms);
    for (int i = 0; i < 300; ++i) {
      const auto& [key, value] = issued.emplace_back("k", std::to_string(i));
      answers.push_back(&Put(key, value));
      answers.push_back(&Get("other"));
      loop.RunFor(1ms);
    }
    for (const Answer* answer : answers) {
      ASSERT_EQ(answer->code, kOk);
      ASSERT_LT(answer->wait, 25ms);
    }
    EXPECT_EQ(applied, issued);
    EXPECT_EQ(loop.ConnectionCount("a"), 1);
  }
  EXPECT_EQ(loop.dial_counts["a"], 3);
}

TEST_F(LineTest, ALoadThatWaitsForABusyOwnerIsNotPutInDoubt) {
  router->ActFor(7);
  router->patient_parties().Set(7, loop.now() + 1min);
  script = [&](const Call& call) {
    if (call.type == kWrite && call_counts[kWrite] == 1) return call.Fail(Code::kBusy);
    if (call.type == kWrite && call_counts[kWrite] == 2) loop.HoldBack("a", Way::kReplies, 200ms);
    call.Serve();
  };
  EXPECT_EQ(Await(Put("k", "1")), kOk);
  EXPECT_EQ(call_counts[kWrite], 2);
  EXPECT_EQ(loop.dial_counts["a"], 1);

  loop.RunFor(1s);
  Await(Get("k"));
  loop.HoldBack("a", Way::kReplies, 200ms);
  const Answer& later = Put("k", "2");
  EXPECT_EQ(Await(later), kOk);
  EXPECT_LT(later.wait, 25ms);
}

TEST_F(LineTest, ASlowOwnerGetsFewPingsAndNothingTwice) {
  DelayCalls(900ms);
  EXPECT_EQ(Await(Put("k", "1")), kOk);
  EXPECT_EQ(call_counts[kWrite], 1);
  EXPECT_EQ(loop.dial_counts["a"], 1);
  EXPECT_LT(ping_count, 10);
}

TEST_F(LineTest, ALaneThatKeepsPausingIsDialledRarelyAndGetsNothingTwice) {
  for (int i = 0; i < 600; ++i) {
    loop.stalled.insert("a");
    After(30ms, [&] { loop.stalled.clear(); });
    ASSERT_EQ(Await(Put("k", "1")), kOk);
    loop.RunFor(70ms);
    ASSERT_EQ(loop.ConnectionCount("a"), 1);
  }
  EXPECT_EQ(call_counts[kWrite], 600);
  EXPECT_THAT(loop.dial_counts["a"], testing::AllOf(testing::Gt(1), testing::Lt(10)));
}

TEST_F(LineTest, AnOverloadedLaneIsLeftAloneAfterItsFirstLateAnswer) {
  DelayCalls(200ms);
  ping_delay = 200ms;
  for (int i = 0; i < 50; ++i) EXPECT_EQ(Await(Put("k", "1")), kOk);
  EXPECT_EQ(call_counts[kWrite], 50);
  EXPECT_EQ(loop.dial_counts["a"], 2);
  EXPECT_EQ(ping_count, 2);
}

TEST(Line, AFarOwnerIsNotPinged) {
  TestCluster cluster(1, {"a"});
  cluster.ping_delay = 30ms;
  cluster.script = [&](const Call& call) { cluster.After(30ms, [call] { call.Serve(); }); };
  for (int i = 0; i < 10; ++i) EXPECT_EQ(cluster.Await(cluster.Put("k", "1")), kOk);
  EXPECT_EQ(cluster.ping_count, 0);
  EXPECT_EQ(cluster.loop.dial_counts["a"], 1);
}

TEST_F(LineTest, ALargeCallIsGivenTimeToTravel) {
  loop.HoldBack("a", Way::kRequests, 300ms);
  EXPECT_EQ(Await(Put("k", std::string(kValueSizeMax, 'v'))), kOk);
  EXPECT_EQ(loop.dial_counts["a"], 1);
}

TEST_F(LineTest, ConnectionsThatAllGetStuckAreReplacedRarely) {
  script = [&](const Call& call) {
    if (call.type == kWrite) loop.HoldBack("a", Way::kReplies, 1h);
    call.Serve();
  };
  EXPECT_EQ(Await(Put("k", "1")), kUnknown);
  EXPECT_THAT(loop.dial_counts["a"], testing::AllOf(testing::Gt(5), testing::Le(1 + 5s / 250ms)));
  EXPECT_EQ(applied.size(), 1);
}

}  // namespace
}  // namespace weir::client::test
