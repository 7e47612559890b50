#include "client/routing/dispatcher.h"

#include "client/test_cluster.h"
#include "common/base/counter.h"

namespace weir::client::test {
namespace {

struct DispatcherTest : testing::Test, TestCluster {
  static uint64_t ReviewedCount() {
    const auto all = Counter::All();
    return (*std::ranges::find(all, "weir_client_reviewed_calls_total", &Counter::name))->value();
  }

  void AnswerReadsAfter(Duration delay) {
    script = [this, delay](const Call& call) {
      if (call.type != kGet) return call.Serve();
      if (call.key != "lost") After(delay, [call] { call.Serve(); });
    };
  }

  void ReadFor(Duration length) {
    for (const Instant end = loop.now() + length; loop.now() < end; loop.RunFor(1ms)) Get("k");
  }
};

TEST_F(DispatcherTest, CallsToALaneThatAnswersLateAreNotLookedAt) {
  AnswerReadsAfter(150ms);
  ReadFor(300ms);
  const uint64_t before = ReviewedCount();
  ReadFor(1s);
  EXPECT_EQ(ReviewedCount(), before);
}

TEST_F(DispatcherTest, OfTheCallsToASilentLaneOnlyAFewAreLookedAt) {
  ASSERT_EQ(Await(Get("k")), kOk);
  script = [](const Call& call) {
    if (call.node != "a") call.Serve();
  };
  const uint64_t before = ReviewedCount();
  for (int count = 0; count < 5000; ++count) Get("k");
  loop.RunFor(200ms);
  EXPECT_LT(ReviewedCount() - before, 1000);
}

TEST_F(DispatcherTest, ACallFindsItsNewOwnerBehindManyThatStayWithASilentLane) {
  Split("m", "a");
  ASSERT_EQ(Await(Get("a")), kOk);
  ASSERT_EQ(Await(Get("z")), kOk);
  script = [](const Call& call) {
    if (call.node != "a") call.Serve();
  };
  for (int count = 0; count < 5000; ++count) Get("a");
  const Answer& moved = Get("z");
  Move("z", "b");
  EXPECT_EQ(Await(moved), kOk);
  EXPECT_LT(moved.wait, 50ms);
}

TEST_F(DispatcherTest, OneUnansweredCallAmongManyEndsWithItsPatience) {
  AnswerReadsAfter(5ms);
  ReadFor(500ms);
  const Answer& lost = Get("lost");
  ReadFor(3100ms);
  EXPECT_EQ(lost.code, kBusy);
  EXPECT_EQ(lost.message, "a did not answer");
  EXPECT_GE(lost.wait, 2990ms);
}

TEST_F(DispatcherTest, ReadsWaitWhileASlowLinkBringsTheAnswersAheadOfThem) {
  script = [this, link_is_free = loop.now()](const Call& call) mutable {
    link_is_free = std::max(link_is_free, loop.now()) + (call.presence_only ? 0ms : 80ms);
    After(link_is_free - loop.now(), [call] { call.Serve(); });
  };
  for (int count = 0; count < 255; ++count) Get("k");
  EXPECT_EQ(Await(Get("k")), kOk);
}

// Each write has reached the owner at once, which fails it after two seconds, again and again.
TEST_F(DispatcherTest, WritesThatAnOwnerHoldsAndFailsEndWithTheirPatience) {
  for (const Code later_code : {Code::kUncertain, Code::kBusy}) {
    script = [this, later_code](const Call& call) {
      if (call.type != kWrite) return call.Serve();
      After(2s, [call, later_code] { call.Fail(call.in_doubt ? later_code : Code::kUncertain); });
    };
    std::vector<const Answer*> answers;
    for (int key = 0; key < 10; ++key, loop.RunFor(200ms))
      answers.push_back(&Put("k" + std::to_string(key), ""));
    loop.RunFor(30s);
    for (const Answer* answer : answers) {
      EXPECT_EQ(answer->code, kUnknown);
      EXPECT_NEAR(answer->wait / 1ms, 5000, 200);
    }
  }
}

// It has patience for many attempts.
class OneShot final : public PendingCall {
 public:
  explicit OneShot(Dispatcher& dispatcher) : PendingCall({1h, 1h}), dispatcher_(dispatcher) {
    key_ = "k";
  }

  size_t attempt_count = 0;
  bool is_given_up = false;

 private:
  rpc::Caller::CallId Send(rpc::Caller& caller, rpc::Sheddable /*sheddable*/) override {
    ++attempt_count;
    const auto done = [this](const auto& result) {
      dispatcher_.Answered(*this, result.code);
      dispatcher_.Retry(*this, result.code, "");
    };
    return caller.Call(wire::Get{.key = key_}, done, this);
  }
  void OnUncertain() override { is_spent_ = true; }
  void OnGivenUp(Code /*code*/, std::string_view /*why*/) override { is_given_up = true; }

  Dispatcher& dispatcher_;
};

TEST_F(DispatcherTest, ASpentCallIsNotSentAgainHoweverYoungItIs) {
  script = [](const Call& call) { call.type == kGet ? call.Fail(Code::kUncertain) : call.Serve(); };
  Dispatcher dispatcher(loop, {"a"});
  OneShot call(dispatcher);
  dispatcher.Start(call);
  loop.RunFor(1s);
  EXPECT_EQ(call.attempt_count, 1);
  EXPECT_TRUE(call.is_given_up);
}

TEST_F(DispatcherTest, ALaneThatIsBehindLeavesRoomForTheCallsToOthers) {
  router = MakeRouter(loop, {"a"}, Shedding::kOff, nullptr,
                      std::make_shared<Allowance>(800 * Allowance::kBytesPerOperation));
  Split("m", "b");
  ASSERT_EQ(Await(Get("a")), kOk);
  ASSERT_EQ(Await(Get("z")), kOk);
  script = [](const Call& call) {
    if (call.type != kWrite || call.node == "b") call.Serve();
  };
  const Answer* last = nullptr;
  for (int ms = 0; ms < 1000; ++ms, loop.RunFor(1ms)) last = &Put(fmt::format("a{}", ms), "");
  EXPECT_EQ(last->message, Allowance::kExhausted.message);
  EXPECT_EQ(Await(Put("z", "")), kOk);
}

// The link to each node carries a hundred writes a second, so the batch takes eight seconds.
struct SlowBatchTest : DispatcherTest {
  SlowBatchTest() {
    EXPECT_EQ(Await(Put("k", "")), kOk);
    script = [this](const Call& call) {
      if (call.type != kWrite) return call.Serve();
      Instant& free = free_at[call.node];
      free = std::max(free, loop.now()) + 10ms;
      After(free - loop.now(), [this, call] { on_arrival(call); });
    };
    for (int key = 0; key < 800; ++key) answers.push_back(&Put("k" + std::to_string(key), ""));
  }

  ptrdiff_t CountOf(Status::Code code) {
    return std::ranges::count(answers, std::optional(code), &Answer::code);
  }

  std::function<void(const Call&)> on_arrival = &Call::Serve;
  std::map<std::string, Instant> free_at;
  std::vector<const Answer*> answers;
};

TEST_F(SlowBatchTest, WritesWaitWhileThoseAheadAreAnswered) {
  loop.RunFor(9s);
  EXPECT_EQ(CountOf(kOk), 800);
}

TEST_F(SlowBatchTest, AWriteThatIsTurnedAwayAfterItsWaitIsSentAgain) {
  on_arrival = [refused = false](const Call& call) mutable {
    call.key == "k300" && !std::exchange(refused, true) ? call.Fail(Code::kRetry) : call.Serve();
  };
  loop.RunFor(9s);
  EXPECT_EQ(answers[300]->code, kOk);
}

TEST_F(SlowBatchTest, PatienceRunsFromTheLastAnswer) {
  loop.RunFor(2s);
  on_arrival = [](const Call& /*call*/) {};
  loop.RunFor(5200ms);
  EXPECT_NEAR(CountOf(kOk), 200, 2);
  EXPECT_EQ(CountOf(kOk) + CountOf(Status::Code::kUnknown), 800);
}

TEST_F(SlowBatchTest, PatienceRunsOnceALaterWriteIsAnswered) {
  on_arrival = [](const Call& call) {
    if (call.key != "k100") call.Serve();
  };
  loop.RunFor(9s);
  EXPECT_EQ(CountOf(kOk), 799);
  EXPECT_NEAR(answers[100]->wait / 1ms, 6000, 200);
}

// The owner answers 50 writes a millisecond. Once it is 20 ms behind, it refuses all that it may.
struct SheddingTest : DispatcherTest {
  SheddingTest() {
    script = [this](const Call& call) {
      if (free_at > loop.now() + 20ms && call.sheddable) {
        return call.Fail(Code::kOverloaded);
      }
      free_at = std::max(free_at, loop.now()) + 20us;
      After(free_at - loop.now(), [call] { call.Serve(); });
    };
  }

  void PutFor(uint64_t party, int count) {
    router->ActFor(party);
    for (; count > 0; --count) answers[party].push_back(&Put(std::to_string(++key), ""));
  }

  ptrdiff_t OkCount(uint64_t party) {
    return std::ranges::count(answers[party], std::optional(kOk), &Answer::code);
  }

  Instant free_at = loop.now();
  int key = 0;
  std::map<uint64_t, std::vector<const Answer*>> answers;
};

TEST_F(SheddingTest, OnlyAGreedyPartyMayBeRefused) {
  for (int ms = 0; ms < 600; ++ms, loop.RunFor(1ms)) {
    PutFor(1, 100);
    PutFor(2, 1);
  }
  Drain();
  EXPECT_NEAR(OkCount(1), 30'000, 2000);
  EXPECT_EQ(OkCount(2), 600);
  EXPECT_LT(answers[2].back()->wait, 30ms);
  EXPECT_LT(call_counts[kWrite], 44'000) << "most are to be refused unsent";
}

TEST_F(SheddingTest, ABatchThatIsIssuedAtOnceMayNotBeRefused) {
  PutFor(1, 40'000);
  Drain();
  EXPECT_EQ(OkCount(1), 40'000);
}

TEST_F(SheddingTest, AClosedLoopIsSlowedAndNotRefused) {
  const Instant start = loop.now();
  int refused_count = 0;
  std::function<void()> put = [&] {
    router->Put(std::to_string(++key), "", [&](Status status) {
      // Unlike a real owner, this one does not wait half a second before it refuses.
      refused_count += !status.ok() && loop.now() >= start + 500ms;
      if (loop.now() < start + 1s) put();
    });
  };
  for (int i = 0; i < 4000; ++i) put();
  loop.RunFor(1200ms);
  EXPECT_GE(key, 50'000);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(SheddingTest, ASteadyLoadThatSurgesMayBeRefusedAtOnce) {
  for (int ms = 0; ms < 800; ++ms, loop.RunFor(1ms)) PutFor(1, ms < 600 ? 40 : 100);
  Drain();
  EXPECT_LT(std::ranges::max(answers[1], {}, &Answer::wait)->wait, 30ms);
}

TEST_F(SheddingTest, NorMayTheCallsOfARouterWithoutShedding) {
  router = MakeRouter(loop, {"a"}, Shedding::kOff);
  for (int ms = 0; ms < 100; ++ms, loop.RunFor(1ms)) PutFor(1, 100);
  Drain();
  EXPECT_EQ(OkCount(1), 10'000);
}

}  // namespace
}  // namespace weir::client::test
