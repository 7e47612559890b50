#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

// The route is known and the connection open.
struct WritesTest : testing::Test, TestCluster {
  WritesTest() { EXPECT_EQ(Await(Get("k")), kOk); }
};

TEST_F(WritesTest, WritesToOneKeyArePipelined) {
  for (int i = 0; i < 99; ++i) Put("k", std::to_string(i));
  const Answer& last = Put("k", "last");
  EXPECT_EQ(Await(last), kOk);
  EXPECT_EQ(last.wait, 100us);
  EXPECT_EQ(call_counts[kWrite], 100);
  EXPECT_EQ(data["k"], "last");
}

TEST_F(WritesTest, ALostReplyIsNotAppliedTwice) {
  Next(kWrite, 1, [&](const Call& call) {
    call.ServeWithoutReply();
    loop.Break("a");
  });
  Put("k", "1");
  EXPECT_EQ(Await(Put("k", "2")), kOk);
  EXPECT_EQ(applied, (Rows{{"k", "1"}, {"k", "2"}}));
}

TEST_F(WritesTest, AGroupWaitsForItsRefusedFirstWrite) {
  Next(kWrite, 1, [](const Call& call) { call.Fail(Code::kRetry); });
  Put("{g}x", "1");
  Put("{g}y", "2");
  Put("other", "3");
  Drain();
  EXPECT_EQ(applied, (Rows{{"other", "3"}, {"{g}x", "1"}, {"{g}y", "2"}}));
  EXPECT_EQ(call_counts[kWrite], 5);
}

TEST_F(WritesTest, AnOutOfOrderWriteIsNotResentWhileItsPredecessorIsUnderWay) {
  Next(kWrite, 1, [&](const Call& call) { After(200ms, [call] { call.Serve(); }); });
  Put("k", "1");
  EXPECT_EQ(Await(Put("k", "2")), kOk);
  EXPECT_EQ(applied, (Rows{{"k", "1"}, {"k", "2"}}));
  EXPECT_EQ(call_counts[kWrite], 3);
}

TEST_F(WritesTest, TheOwnersBusyEndsAWriteAndItsSuccessorIsRelinked) {
  script = [](const Call& call) {
    call.value == "2" ? call.Fail(Code::kBusy, "full") : call.Serve();
  };
  Put("k", "1");
  const Answer& refused = Put("k", "2");
  EXPECT_EQ(Await(Put("k", "3")), kOk);
  EXPECT_EQ(refused.code, kBusy);
  EXPECT_EQ(refused.message, "full");
  EXPECT_EQ(refused.wait, 100us);
  EXPECT_EQ(applied, (Rows{{"k", "1"}, {"k", "3"}}));
}

TEST_F(WritesTest, ALongChainIsShedQuicklyByAnOwnerThatStaysBusy) {
  int next = 0;  // The only write whose predecessor is resolved.
  script = [&](const Call& call) {
    if (call.value != std::to_string(next)) return call.Fail(Code::kOutOfOrder);
    call.Fail(Code::kBusy);
    After(1ns, [&] { ++next; });
  };
  for (int i = 0; i < 999; ++i) Put("k", std::to_string(i));
  const Answer& last = Put("k", "999");
  EXPECT_EQ(Await(last), kBusy);
  EXPECT_LT(last.wait, 5ms);
  EXPECT_LT(call_counts[kWrite], 2000);
}

TEST_F(WritesTest, AfterAnUncertainAttemptBusyIsNeverReported) {
  bool first = true;
  script = [&](const Call& call) {
    call.Fail(std::exchange(first, false) ? Code::kUncertain : Code::kBusy);
  };
  const Answer& answer = Put("k", "1");
  EXPECT_EQ(Await(answer), kUnknown);
  EXPECT_NEAR(answer.wait / 1ms, 5000, 50);
  EXPECT_LT(call_counts[kWrite], 250);
}

TEST_F(WritesTest, AWriteInDoubtThatIsDeniedIsWithdrawn) {
  for (const bool was_applied : {false, true}) {
    script = [was_applied, first = true](const Call& call) mutable {
      const wire::Write::Reply logged{was_applied ? "" : wire::kRefusedOutcomes};
      if (call.withdrawn) return call.Reply(logged);
      call.Fail(std::exchange(first, false) ? Code::kUncertain : Code::kDenied, "not yours");
    };
    const Answer& answer = Put("k", "1");
    EXPECT_EQ(Await(answer), was_applied ? kOk : kDenied);
    EXPECT_EQ(answer.message, was_applied ? "" : "not yours");
    EXPECT_LT(answer.wait, 100ms);
  }
}

TEST_F(WritesTest, AWriteThatEndedUnknownCannotLandAfterALaterOne) {
  std::vector<Call> swallowed;
  script = [&](const Call& call) {
    call.value == "old" ? swallowed.push_back(call) : call.Serve();
  };
  EXPECT_EQ(Await(Put("k", "old")), kUnknown);
  EXPECT_EQ(Await(Put("k", "new")), kOk);
  for (const Call& call : swallowed) call.Serve();
  EXPECT_EQ(applied, (Rows{{"k", "new"}}));
}

// Renumbering lets a write that was issued later hold the floor below one that has ended.
TEST_F(WritesTest, AnUnknownWriteBlocksItsKeyUntilTheFloorHasPassedIt) {
  Split("x", "b");
  EXPECT_EQ(Await(Get("x")), kOk);
  std::vector<Call> swallowed;
  bool stale = true;
  script = [&](const Call& call) {
    if (call.value == "old" && std::exchange(stale, false)) {
      return After(500ms, [call] { call.Fail(Code::kStaleNumber, Encoded(Fixed64(0))); });
    }
    if (call.value == "old") return swallowed.push_back(call);
    call.value == "floor" ? call.Fail(Code::kUncertain) : call.Serve();
  };
  const Answer& old = Put("k", "old");
  loop.RunFor(400ms);
  Put("x", "floor");
  EXPECT_EQ(Await(old), kUnknown);
  const Answer& later = Put("k", "new");
  EXPECT_EQ(Await(later), kOk);
  EXPECT_NEAR(later.wait / 1ms, 400, 50);
  for (const Call& call : swallowed) call.Serve();
  EXPECT_EQ(applied, (Rows{{"k", "new"}}));
}

struct UnknownWritesTest : WritesTest {
  // Another write holds the floor below this one for 400 ms more.
  void EndAsUnknown(const Operation& step) {
    script = [this, delayed = step.key, stale = true](const Call& call) mutable {
      if (call.type != kWrite) return call.Serve();
      if (call.key == "floor") return call.Fail(Code::kUncertain);
      if (call.key != delayed) return call.Serve();
      if (!std::exchange(stale, false)) return attempts.push_back(call);
      After(500ms, [call] { call.Fail(Code::kStaleNumber, Encoded(Fixed64(0))); });
    };
    After(400ms, [this] { Put("floor", ""); });
    EXPECT_EQ(Write(step), kUnknown);
  }

  std::optional<Status::Code> Write(const Operation& step) {
    std::optional<Status::Code> code;
    router->Transact({&step, 1}, [&](Status status, auto /*outcomes*/) { code = status.code; });
    EXPECT_TRUE(loop.RunUntil([&] { return code.has_value(); }));
    return code;
  }

  const Operation put{Operation::Kind::kPut, "k", "v"};
  const Operation erase{Operation::Kind::kEraseRange, "j", "l"};
  std::vector<Call> attempts;
};

TEST_F(UnknownWritesTest, NoneLandsAfterALaterRangeDelete) {
  EndAsUnknown(put);
  EXPECT_EQ(Write(erase), kOk);
  for (const Call& call : attempts) call.Serve();
  EXPECT_EQ(applied, (Rows{{"j", "l"}}));
}

TEST_F(UnknownWritesTest, NoRangeDeleteLandsAfterALaterWriteToItsKeys) {
  EndAsUnknown(erase);
  EXPECT_EQ(Write(put), kOk);
  for (const Call& call : attempts) call.Serve();
  EXPECT_EQ(applied, (Rows{{"k", "v"}}));
}

TEST_F(UnknownWritesTest, ARangeDeleteHoldsUpNoOtherKey) {
  EndAsUnknown(erase);
  const Answer& answer = Put("l", "v");
  EXPECT_EQ(Await(answer), kOk);
  EXPECT_LT(answer.wait, 1ms);
}

// The loop's time stands still between two polls, however far apart they are.
TEST_F(WritesTest, AWriteThatIsIssuedAfterAPauseSurvivesALostConnection) {
  ASSERT_EQ(Await(Put("k", "warm")), kOk);
  Put("other", "before the pause");
  loop.clock_error += 45s;
  horizon = loop.WallTime() - wire::Write::kHorizonLag.count();
  Next(kWrite, 1, [&](const Call& /*call*/) { loop.Break("a"); });
  EXPECT_EQ(Await(Put("k", "after the pause")), kOk);
}

TEST_F(WritesTest, ASlowClockCostsOneRoundOfNewNumbers) {
  horizon = loop.WallTime() + Duration(24h).count();
  for (const char* value : {"1", "2", "3"}) Put("k", value);
  Drain();
  horizon += Duration(20s).count();
  EXPECT_EQ(Await(Put("k", "4")), kOk);
  EXPECT_EQ(applied, (Rows{{"k", "1"}, {"k", "2"}, {"k", "3"}, {"k", "4"}}));
  EXPECT_EQ(call_counts[kWrite], 7);
}

TEST_F(WritesTest, AHorizonJustUnderTheHighestNumberShutsNobodyOut) {
  horizon = uint64_t{INT64_MAX} + 2 * loop.WallTime();
  script = [&](const Call& call) {
    call.number > horizon + Duration(1s).count() ? call.Fail(Code::kBusy) : call.Serve();
  };
  EXPECT_EQ(Await(Put("k", "1")), kOk);
}

TEST_F(WritesTest, AnUncertainWriteKeepsItsStaleNumber) {
  Next(kWrite, 1, [&](const Call& call) {
    call.ServeWithoutReply();
    horizon = loop.WallTime() + 1;
    call.Fail(Code::kUncertain);
  });
  EXPECT_EQ(Await(Put("k", "1")), kUnknown);
  EXPECT_EQ(Await(Put("k", "2")), kOk);
  EXPECT_EQ(applied, (Rows{{"k", "1"}, {"k", "2"}}));
}

TEST_F(WritesTest, AStaleWriteThatWasOvertakenIsRefusedRatherThanReordered) {
  lenient = true;
  horizon = loop.WallTime() + 1;
  // The refusal comes back while the second write is on its way, and a resend would arrive last.
  script = [&, delay = 0ms](const Call& call) mutable {
    After(std::exchange(delay, delay + 2ms), [call] { call.Serve(); });
  };
  const Answer& first = Put("k", "1");
  const Answer& second = Put("k", "2");
  Drain();
  EXPECT_EQ(first.code, kBusy);
  EXPECT_EQ(second.code, kOk);
  EXPECT_EQ(applied, (Rows{{"k", "2"}}));
}

TEST_F(WritesTest, OutcomesAreReportedAndAMalformedOneIsAskedForAgain) {
  int count = 0;
  Next(kWrite, 2, [&](const Call& call) {
    Buffer outcomes;
    wire::EncodeOutcome(outcomes, {.was_present = true, .old_value = "old"});
    call.Reply(wire::Write::Reply{outcomes.view().substr(0, ++count == 1 ? 4 : 99)});
  });
  const Operation read{.key = "k", .report = Operation::Report::kValue};
  std::string seen;
  router->Transact({&read, 1}, [&](Status status, std::span<const Outcome> outcomes) {
    ASSERT_TRUE(status.ok());
    seen = outcomes.front().old_value;
  });
  Drain();
  EXPECT_EQ(seen, "old");
}

void Misbehave(TestCluster& cluster, const Call& call) {
  const uint64_t dice = cluster.loop.Random() % 100;
  if (dice < 2) return call.Fail(Code::kRetry);
  if (dice < 4) return call.Fail(Code::kBusy);
  if (dice < 6) return cluster.After(cluster.loop.Random() % 20 * 1ms, [call] { call.Serve(); });
  if (dice < 8 && call.type == kWrite) {
    const Duration delay = cluster.loop.Random() % (dice == 6 ? 3 : 7000) * 1ms;
    cluster.After(delay, [call] { call.ServeWithoutReply(); });
    if (cluster.loop.Random() % 20 != 0) call.Fail(Code::kUncertain);
    return;
  }
  call.Serve();
}

void Disturb(TestCluster& cluster, const std::string& key) {
  rpc::TestLoop& loop = cluster.loop;
  const std::string node(1, static_cast<char>('a' + loop.Random() % 3));
  const uint64_t dice = loop.Random() % 200;
  if (dice < 4) cluster.Move(key, node);
  if (dice == 4) cluster.Split(key, node);
  if (dice == 5 || dice == 6) loop.Break(node);
  if (dice == 7)
    cluster.horizon = std::max(cluster.horizon, loop.WallTime() - loop.Random() % 2000000);
  if (dice == 8) loop.clock_error += static_cast<int64_t>(loop.Random() % 100) * 1s - 30s;
  if (dice == 9) {
    loop.stalled.insert(node);
    cluster.After(loop.Random() % 8 == 0 ? 6s : 30ms, [&loop, node] { loop.stalled.erase(node); });
  }
}

TEST(WritesUnderRandomFaults, ApplyAtMostOnceInOrderAndAsReported) {
  std::map<Status::Code, int> totals;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TestCluster cluster(seed);
    const bool has_old_lanes = seed >= 300;
    if (has_old_lanes) cluster.loop.wire_version = wire::kFirstVersionWithBatches - 1;
    cluster.lenient = seed % 2 == 1;
    cluster.script = [&](const Call& call) { Misbehave(cluster, call); };
    std::vector<const TestCluster::Answer*> answers;
    while (answers.size() < 200) {
      const std::string key = std::to_string(cluster.loop.Random() % (1 + seed % 8));
      answers.push_back(&cluster.Put(key, std::to_string(answers.size())));
      Disturb(cluster, key);
      const uint64_t pause = cluster.loop.Random() % 100;
      cluster.loop.RunFor(pause == 0 ? 3s : pause < 50 ? pause * 20us : 0s);
    }
    cluster.loop.RunFor(15s);

    std::map<std::string, int> newest;
    std::set<size_t> landed;
    for (const auto& [key, value] : cluster.applied) {
      const int index = std::stoi(value);
      ASSERT_LT(std::exchange(newest.try_emplace(key, -1).first->second, index), index);
      landed.insert(index);
    }
    for (size_t i = 0; i < answers.size(); ++i) {
      ASSERT_TRUE(answers[i]->code);
      if (!has_old_lanes) ++totals[*answers[i]->code];
      ASSERT_TRUE(answers[i]->code == kUnknown || (answers[i]->code == kOk) == landed.contains(i));
    }
  }
  EXPECT_GT(totals[kOk], 30000);
  EXPECT_GT(totals[kBusy], 100);
  EXPECT_GT(totals[kUnknown], 100);
}

}  // namespace
}  // namespace weir::client::test
