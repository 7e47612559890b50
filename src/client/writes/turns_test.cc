#include "client/test_cluster.h"
#include "common/base/counter.h"

namespace weir::client::test {
namespace {

using testing::ElementsAre;

struct TurnsTest : testing::Test, TestCluster {
  TurnsTest() {
    Split("m", "b");
    EXPECT_EQ(Await(Get("a")), kOk);
    EXPECT_EQ(Await(Get("z")), kOk);
  }

  Answer& PutAll(const std::vector<std::string>& keys, std::string_view value) {
    std::vector<Operation> steps;
    steps.reserve(keys.size());
    for (const std::string& key : keys) steps.push_back({Operation::Kind::kPut, key, value});
    Answer& answer = answers.emplace_back();
    router->Transact(steps, [this, &answer, count = keys.size(), start = loop.now()](
                                Status status, std::span<const Outcome> outcomes) {
      EXPECT_EQ(outcomes.size(), status.ok() ? count : 0);
      answer = {status.code, std::string(status.message), loop.now() - start};
    });
    return answer;
  }

  std::vector<std::string> ValuesOf(std::string_view key) const {
    std::vector<std::string> values;
    for (const auto& [written, value] : applied) {
      if (written == key) values.push_back(value);
    }
    return values;
  }

  void DelayFirstWrite(Duration delay) {
    Next(kWrite, 1, [this, delay](const Call& call) { After(delay, [call] { call.Serve(); }); });
  }

  std::deque<Answer> answers;
};

TEST_F(TurnsTest, TheLastGroupThatIsWrittenIsTheHome) {
  std::vector<std::string> homes;
  Next(kWrite, 1, [&](const Call& call) {
    homes.push_back(call.node + " " + call.key);
    call.Serve();
  });
  const Operation steps[] = {
      {Operation::Kind::kPut, "a"}, {Operation::Kind::kPut, "z"}, {Operation::Kind::kRead, "b"}};
  router->Transact(steps, [](Status /*status*/, auto /*outcomes*/) {});
  Drain();
  EXPECT_THAT(homes, ElementsAre("b z"));
}

TEST_F(TurnsTest, AFailedCheckHasTheCallersIndex) {
  Next(kWrite, 1, [](const Call& call) {
    Buffer outcomes;
    wire::EncodeFailure(outcomes, wire::Failure::kCheck, 2);
    call.Reply(wire::Write::Reply{outcomes.view()});
  });
  const Operation steps[] = {
      {Operation::Kind::kPut, "a"}, {Operation::Kind::kCheck, "b"}, {Operation::Kind::kPut, "z"}};
  std::optional<size_t> count;
  router->Transact(steps, [&](Status status, auto outcomes) {
    EXPECT_EQ(status.code, kCheckFailed);
    count = outcomes.size();
  });
  Drain();
  EXPECT_EQ(count, 2);
}

TEST_F(TurnsTest, ThoseWithOneHomeGoOutTogether) {
  for (int i = 0; i < 99; ++i) PutAll({"a", "z"}, std::to_string(i));
  const Answer& last = PutAll({"a", "z"}, "last");
  EXPECT_EQ(Await(last), kOk);
  EXPECT_EQ(last.wait, 100us);
  EXPECT_EQ(data["a"], "last");
}

TEST_F(TurnsTest, AGroupThatManyWaitForBecomesTheirHome) {
  std::vector<std::string> values;
  for (int i = 0; i < 100; ++i)
    PutAll({"hot", "z" + std::to_string(i)}, values.emplace_back(std::to_string(i)));
  Drain();
  EXPECT_LT(answers.back().wait, 1ms);
  EXPECT_EQ(ValuesOf("hot"), values);
}

TEST_F(TurnsTest, WritesKeepTheirOrderInEveryGroup) {
  DelayFirstWrite(50ms);
  Put("a", "1");
  PutAll({"a", "z"}, "2");
  Put("a", "3");
  PutAll({"z", "b"}, "4");
  Put("z", "5");
  const Answer& other = PutAll({"c", "y"}, "6");
  Drain();
  EXPECT_THAT(ValuesOf("a"), ElementsAre("1", "2", "3"));
  EXPECT_THAT(ValuesOf("z"), ElementsAre("2", "4", "5"));
  EXPECT_EQ(other.wait, 100us);
}

TEST_F(TurnsTest, ItFollowsAnEarlierWriteAlsoIfTheOneBetweenIsRefused) {
  script = [&](const Call& call) {
    if (call.value == "1") return After(50ms, [call] { call.Serve(); });
    call.value == "2" ? call.Fail(Code::kBusy) : call.Serve();
  };
  Put("a", "1");
  Put("a", "2");
  EXPECT_EQ(Await(PutAll({"a", "z"}, "3")), kOk);
  EXPECT_THAT(ValuesOf("a"), ElementsAre("1", "3"));
}

TEST_F(TurnsTest, ASlowOneStallsNoOtherParty) {
  DelayFirstWrite(50ms);
  router->ActFor(7);
  PutAll({"a", "z"}, "slow");
  router->ActFor(8);
  const Answer& transfer = PutAll({"b", "z"}, "quick");
  router->ActFor(9);
  const Answer& plain = Put("z", "plain");
  Drain();
  EXPECT_EQ(transfer.wait, 100us);
  EXPECT_EQ(plain.wait, 100us);
}

TEST_F(TurnsTest, ALongRowIsNotRefusedWhileItMoves) {
  script = [&](const Call& call) { After(20ms, [call] { call.Serve(); }); };
  for (int i = 0; i < 400; ++i) PutAll({std::to_string(i), std::to_string(i + 1)}, "v");
  EXPECT_EQ(Await(answers.back()), kOk);
  EXPECT_GT(answers.back().wait, 7s);
}

TEST_F(TurnsTest, ALongRowIsNotLookedAtAgainAndAgain) {
  const auto all = Counter::All();
  const Counter& looks =
      **std::ranges::find(all, "weir_client_reviewed_calls_total", &Counter::name);
  const uint64_t before = looks.value();
  script = [&](const Call& call) { After(1ms, [call] { call.Serve(); }); };
  for (int i = 0; i < 2000; ++i) PutAll({std::to_string(i), std::to_string(i + 1)}, "v");
  EXPECT_EQ(Await(answers.back()), kOk);
  EXPECT_LT(looks.value() - before, 20 * answers.size());
}

TEST_F(TurnsTest, ARowThatStopsMovingIsRefusedTogether) {
  script = [&](const Call& call) {
    applied.size() < 20 ? After(1ms, [call] { call.Serve(); }) : call.Fail(Code::kRetry);
  };
  for (int i = 0; i < 50; ++i) PutAll({std::to_string(i), std::to_string(i + 1)}, "v");
  Drain();
  for (size_t i = 0; i < answers.size(); ++i) {
    EXPECT_EQ(answers[i].code, i < 10 ? kOk : kBusy);
    EXPECT_LT(answers[i].wait, 1200ms);
  }
}

TEST_F(TurnsTest, ARowThatStandsIsRefusedTogether) {
  script = [](const Call& call) { call.Fail(Code::kRetry); };
  for (int i = 0; i < 50; ++i) PutAll({std::to_string(i), std::to_string(i + 1)}, "v");
  Drain();
  for (const Answer& answer : answers) {
    EXPECT_EQ(answer.code, kBusy);
    EXPECT_LT(answer.wait, 1100ms);
  }
}

TEST_F(TurnsTest, AfterUnknownNoPartyWritesToItsGroupsUntilTheFloorHasPassedIt) {
  uint64_t unknown_number = 0;
  bool holds_floor = true;
  script = [&](const Call& call) {
    if (call.type != kWrite) return call.Serve();
    if (call.key == "z") return void(unknown_number = call.number);
    if (call.key == "x" && holds_floor) return call.Fail(Code::kUncertain);
    EXPECT_TRUE(call.key != "a" || call.number - call.floor_distance > unknown_number);
    call.Serve();
  };
  // A patient party's write keeps the floor down for longer.
  router->patient_parties().Set(5, loop.now() + 1h);
  router->ActFor(5);
  Put("x", "slow");
  router->ActFor(7);
  ASSERT_EQ(Await(PutAll({"a", "z"}, "1")), kUnknown);
  router->ActFor(8);
  const Answer& later = Put("a", "2");
  EXPECT_EQ(Await(Put("b", "3")), kOk);
  loop.RunFor(100ms);
  EXPECT_FALSE(later.code);
  holds_floor = false;
  EXPECT_EQ(Await(later), kOk);
}

TEST_F(TurnsTest, OnlyOneThatCannotHaveLandedGoesOnAfterItsHomesRecovery) {
  uint64_t recovery = 0;
  std::vector<uint64_t> named;
  script = [&](const Call& call) {
    if (call.type != kWrite) return call.Serve();
    named.push_back(call.recovery);
    if (call.recovery == recovery) return call.Serve();
    call.Fail(Code::kRetry, fmt::format("{}{}", wire::kHomeIsRecovered, recovery));
  };
  recovery = 300;
  EXPECT_EQ(Await(PutAll({"a", "z"}, "1")), kOk);
  EXPECT_EQ(Await(PutAll({"a", "z"}, "2")), kOk);
  EXPECT_THAT(named, ElementsAre(0, 300, 300));

  script = [&, after = script](const Call& call) {
    if (call.type != kWrite || recovery != 300) return after(call);
    ++recovery;
    call.Fail(Code::kUncertain);
  };
  EXPECT_EQ(Await(PutAll({"a", "z"}, "3")), kUnknown);
  EXPECT_EQ(Await(PutAll({"a", "z"}, "4")), kOk);
  EXPECT_THAT(ValuesOf("a"), ElementsAre("1", "2", "4"));
}

TEST_F(TurnsTest, OneInDoubtOutlastsARecoveryFromBeforeItsRoute) {
  Move("z", "c", 3 * kEpochLeap);
  bool has_failed = false;
  script = [&](const Call& call) {
    if (call.type != kWrite || call.node != "c") return call.Serve();
    if (!std::exchange(has_failed, true)) return call.Fail(Code::kUncertain);
    call.recovery == 3 ? call.Serve()
                       : call.Fail(Code::kRetry, fmt::format("{}3", wire::kHomeIsRecovered));
  };
  EXPECT_EQ(Await(PutAll({"a", "z"}, "1")), kOk);
}

TEST_F(TurnsTest, RandomWritesKeepTheirOrderThroughFaults) {
  const std::vector<std::string> keys = {"a", "b", "c", "d", "w", "x", "y", "z"};
  script = [&](const Call& call) {
    const uint64_t luck = loop.Random() % 16;
    if (luck < 3) return call.Fail(luck == 0 ? Code::kBusy : Code::kRetry);
    if (luck == 3) call.ServeWithoutReply();
    if (luck == 3) return call.Fail(Code::kUncertain);
    After(static_cast<int64_t>(luck) * 100us, [call] { call.Serve(); });
  };
  for (int i = 0; i < 2000; ++i) {
    std::vector<std::string> some;
    for (uint64_t count = 1 + loop.Random() % 3; count > 0; --count)
      some.push_back(keys[loop.Random() % keys.size()]);
    PutAll(some, fmt::format("{:04}", i));
    if (i % 50 == 0) Drain();
  }
  Drain();
  EXPECT_GT(applied.size(), 3000);
  for (const std::string& key : keys) EXPECT_TRUE(std::ranges::is_sorted(ValuesOf(key))) << key;
}

TEST_F(TurnsTest, TheLimitsAreRefusedUnsent) {
  std::vector<std::string> keys;
  while (keys.size() < kGroupCountMax) keys.push_back(std::to_string(keys.size()));
  EXPECT_EQ(Await(PutAll(keys, "v")), kOk);
  keys.emplace_back("one more");
  EXPECT_EQ(Await(PutAll(keys, "v")), kCrossGroup);
  EXPECT_EQ(Await(PutAll({"a", "z"}, std::string(kSpreadSizeMax / 2, 'v'))), kCrossGroup);
  keys.assign(kSpreadStepCountMax, "a");
  keys.emplace_back("z");
  EXPECT_EQ(Await(PutAll(keys, "v")), kCrossGroup);
  EXPECT_EQ(call_counts[kWrite], 1);
}

}  // namespace
}  // namespace weir::client::test
