#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

// The route is known and the connection open.
struct Frames : testing::Test, TestCluster {
  explicit Frames(uint16_t wire_version = io::kWireVersion) {
    loop.wire_version = wire_version;
    EXPECT_EQ(Await(Put("k", "first")), kOk);
    applied.clear();
    call_counts.clear();
    batch_count = 0;
  }

  static std::string Key(int index) { return fmt::format("k{}", index); }
};

TEST_F(Frames, ATurnsWritesToALaneShareOneAndSoDoItsLookups) {
  for (int i = 0; i < 10; ++i) {
    Put(Key(i), "v");
    Get("k");
  }
  Drain();
  EXPECT_EQ(batch_count, 2);
  EXPECT_EQ(call_counts[kWrite], 10);
  EXPECT_EQ(call_counts[kGet], 10);
}

TEST_F(Frames, OneIsClosedWhenItIsFull) {
  for (size_t i = 0; i <= wire::kBatchItemCountMax; ++i) Put("k", "v");
  Drain();
  EXPECT_EQ(std::exchange(batch_count, 0), 2);
  for (int i = 0; i < 20; ++i) Put("k", std::string(wire::kBatchSizeWanted / 10, 'v'));
  Drain();
  EXPECT_EQ(batch_count, 2);
}

TEST_F(Frames, ALargeWriteGoesAloneAndKeepsItsPlaceInItsChain) {
  const std::string large(wire::kBatchSizeWanted, 'v');
  for (const std::string& value : {std::string("1"), large, std::string("3")}) Put("k", value);
  Drain();
  EXPECT_EQ(applied, (Rows{{"k", "1"}, {"k", large}, {"k", "3"}}));
  EXPECT_EQ(call_counts[kWrite], 3) << "none was out of order";
  EXPECT_EQ(batch_count, 2);
}

TEST_F(Frames, LookupsGoAloneWhileValuesAreLarge) {
  data["large"] = std::string(wire::kBatchSizeWanted, 'v');
  ASSERT_EQ(Await(Get("large")), kOk);
  batch_count = 0;
  for (int i = 0; i < 10; ++i) Get("large");
  Drain();
  EXPECT_EQ(batch_count, 0);
  for (int i = 0; i < 200; ++i) Get("k");
  Drain();
  for (int i = 0; i < 100; ++i) Get("k");
  Drain();
  EXPECT_EQ(batch_count, 1);
}

TEST_F(Frames, ASlowOrRefusedItemHoldsUpNoOther) {
  script = [this](const Call& call) {
    if (call.key == "slow") return After(1s, [call] { call.Serve(); });
    call.key == "refused" ? call.Fail(Code::kBusy, "full") : call.Serve();
  };
  const Answer& slow = Put("slow", "");
  const Answer& refused = Put("refused", "");
  const Answer& prompt = Put("prompt", "");
  EXPECT_EQ(Await(slow), kOk);
  EXPECT_EQ(batch_count, 1);
  EXPECT_EQ(refused.message, "full");
  EXPECT_EQ(prompt.code, kOk);
  EXPECT_EQ(prompt.wait, 100us);
}

TEST_F(Frames, ABrokenConnectionCostsOnlyTheUnansweredItemsAnotherAttempt) {
  Next(kWrite, 2, [this](const Call& call) {
    if (call.value == "1") return call.Serve();
    call.ServeWithoutReply();
    After(1ms, [this] { loop.Break("a"); });
  });
  Put("k", "1");
  EXPECT_EQ(Await(Put("k", "2")), kOk);
  EXPECT_EQ(applied, (Rows{{"k", "1"}, {"k", "2"}}));
  EXPECT_EQ(call_counts[kWrite], 3);
}

TEST_F(Frames, AnItemThatRanOutOfPatienceIgnoresItsLateAnswer) {
  script = [this](const Call& call) {
    call.type == kGet ? After(3500ms, [call] { call.Serve(); }) : call.Serve();
  };
  const Answer& answer = Get("k");
  loop.RunFor(4s);
  EXPECT_EQ(answer.code, kBusy);
  EXPECT_TRUE(router->idle());
}

TEST_F(Frames, AMalformedReplyLeavesItsItemsInDoubt) {
  for (const std::string& reply : {Encoded(wire::Answer{.index = 7}), std::string("\x01")}) {
    garbled_answers = reply;
    std::vector<bool> doubts;
    script = [&](const Call& call) {
      if (call.type == kWrite) doubts.push_back(call.in_doubt);
      call.Serve();
    };
    applied.clear();
    EXPECT_EQ(Await(Put("k", "v")), kOk);
    EXPECT_EQ(doubts, (std::vector{false, true}));
    EXPECT_EQ(applied, (Rows{{"k", "v"}}));
  }
}

TEST_F(Frames, APortSaysWhichOfItsCallsMayBeShed) {
  router = MakeRouter(loop, {"a"}, Shedding::kOff);
  script = [](const Call& call) { call.sheddable ? call.Fail(Code::kOverloaded) : call.Serve(); };
  ASSERT_EQ(Await(Put("k", "")), kOk);
  router->AllowShedding(true);
  const Answer& pressing = Put("pressing", "");
  router->AllowShedding(false);
  EXPECT_EQ(Await(Put("calm", "")), kOk);
  EXPECT_EQ(Await(pressing), kBusy);
}

TEST_F(Frames, ManyLikePartiesShareOneAndOnlyAPartyBesideAGreedyOneIsSpared) {
  router = MakeRouter(loop, {"a"}, Shedding::kOff);
  ASSERT_EQ(Await(Put("k", "")), kOk);
  script = [](const Call& call) { call.sheddable ? call.Fail(Code::kOverloaded) : call.Serve(); };
  router->AllowShedding(true);
  batch_count = 0;
  for (int i = 0; i < 60; ++i) {
    router->ActFor(1 + i % 40);
    Put(Key(i), "");
  }
  Drain();
  EXPECT_EQ(batch_count, 1);
  for (int i = 0; i < 10; ++i) Put(Key(i), "");
  router->ActFor(50);
  EXPECT_EQ(Await(Put("modest", "")), kOk);
}

struct OldLane : Frames {
  OldLane() : Frames(wire::kFirstVersionWithBatches - 1) {}
};

TEST_F(OldLane, ItGetsTheSameItemsAsSingleCalls) {
  for (const char* value : {"1", "2", "3"}) Put("k", value);
  Drain();
  const Answer& first = Get("k");
  const Answer& second = Get("absent");
  Drain();
  EXPECT_EQ(batch_count, 0);
  EXPECT_EQ(call_counts[kWrite], 3);
  EXPECT_EQ(applied, (Rows{{"k", "1"}, {"k", "2"}, {"k", "3"}}));
  EXPECT_EQ(first.rows, (Rows{{"k", "3"}}));
  EXPECT_EQ(second.code, kOk);
}

}  // namespace
}  // namespace weir::client::test
