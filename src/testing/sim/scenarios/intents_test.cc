// Transactions across groups, with the home on one compute node and a part on the other.

#include <gmock/gmock.h>

#include <deque>

#include "common/base/counter.h"
#include "protocol/wire/intent_calls.h"
#include "protocol/wire/operations.h"
#include "protocol/wire/purge_calls.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using Code = Status::Code;
using Condition = Operation::Condition;
using Kind = Operation::Kind;
using Steps = std::vector<Operation>;

// Keys below "m" are the first node's, and the others the second's.
Operation Add(std::string_view key, int64_t amount) {
  return {.kind = Kind::kAdd, .key = key, .amount = amount};
}
Operation Increment(std::string_view key) {
  return {.kind = Kind::kIncrement, .key = key, .amount = 1};
}
Operation Floor(std::string_view key) {
  return {.kind = Kind::kCheck, .key = key, .condition = Condition::kAtLeast, .expected = "0"};
}
Operation Present(std::string_view key) {
  return {.kind = Kind::kCheck, .key = key, .condition = Condition::kPresent};
}
// From "x" to "a", which is its home.
Steps Payment(int64_t amount) { return {Add("x", -amount), Floor("x"), Add("a", amount)}; }

class Intents : public Scenario {
 protected:
  struct Call {
    std::optional<Code> code;
    Duration took{};
  };

  Intents() {
    scene_.StartCompute(1);
    for (const size_t index : {0, 1}) {
      scene_.compute(index).directory()->RaiseLevel(kKnownLevel);
      scene_.compute(index).directory()->SetRoster({{"compute-0"}, {"compute-1"}});
      scene_.compute(index).set_watch([this](uint32_t /*lane*/, const owner::Replicator& log) {
        states_[log.range().id] = {log.state().intents.size(), log.state().deliveries.size()};
        if (log.range().id == scene_.first.range.id) first_log_ = &log;
        if (!on_decided_ || log.state().deliveries.empty()) return;
        scene_.After(0s, std::exchange(on_decided_, nullptr));
      });
    }
    scene_.Pass(2s);
    upper_ = scene_.Call(wire::Split{"m"}).value();
    scene_.TellSecondCompute(wire::Take{upper_.range, upper_.epoch});
    scene_.Pass(1s);
    scene_.Put("x", "10");
    // The nodes find each other.
    EXPECT_EQ(scene_.Write(Payment(0)), Code::kOk);
    EXPECT_EQ(scene_.Write({Add("a", 0), Add("x", 0)}), Code::kOk);
    scene_.Pass(100ms);
  }

  // Each is of a party of its own.
  const Call& Begin(Steps steps) {
    Call& call = calls_.emplace_back();
    scene_.UseClient(0, [this, &call, steps = std::move(steps),
                         party = calls_.size()](Store& store) {
      store.ActFor(party);
      store.Transact(steps, [this, &call, began = scene_.now()](Status status, auto /*outcomes*/) {
        call = {status.code, scene_.now() - began};
      });
    });
    return call;
  }
  size_t CountCalls(Code code) const {
    return std::ranges::count(calls_, std::optional(code), &Call::code);
  }

  // The part hears nothing more from the home once that has decided.
  const Call& BeginUndelivered(Steps steps, Duration length) {
    on_decided_ = [this, length] { scene_.CutOff(scene_.compute(0), scene_.compute(1), length); };
    const Call& call = Begin(std::move(steps));
    scene_.Pass(15ms);
    return call;
  }

  // As another owner would, to the first node. The code is set once the call itself is answered.
  const std::optional<rpc::Code>& Send(wire::IntentCall call, const Operation& step) {
    Buffer steps;
    wire::EncodeOperation(steps, step);
    call.operations = steps.view();
    auto& [item, code] = sent_.emplace_back(Encoded(Encoded(call)), std::nullopt);
    scene_.BeginCall(wire::IntentBatch{item}, [&code = code](const auto& result) {
      wire::Answer answer;
      if (result.ok() && Decode(result.reply.items, answer)) code = answer.code;
    });
    scene_.Pass(3ms);
    return code;
  }
  // For all that it can tell, its range may have another owner.
  void CutFirstNodeOffFromMemory() {
    for (const size_t index : {0, 1, 2}) scene_.CutOffFromCompute(index, 1h);
  }

  // Returns the deadline that they share.
  UnixMs PutExpiring(const std::vector<std::string_view>& keys, Duration ttl) {
    Steps steps;
    for (const std::string_view key : keys) {
      steps.push_back({.kind = Kind::kPut,
                       .key = key,
                       .value = "1",
                       .expiry = Operation::Expiry::kAfter,
                       .expiry_ms = ttl / 1ms});
    }
    steps.push_back({.key = keys.back(), .report = Operation::Report::kExpiry});
    std::vector<Outcome> outcomes;
    EXPECT_EQ(scene_.Write(steps, &outcomes), Code::kOk);
    return outcomes.at(keys.size()).expires_at_ms;
  }
  // Of the first node's range, by a reader that never returns.
  void StopTimeBefore(UnixMs deadline) {
    ASSERT_TRUE(scene_.Call(wire::Hold{.key = "a", .stop = {.time = deadline - 1, .reader = 1}}));
  }

  // The money comes before "a" does, so at no time is the floor the first guard to fail.
  void ExpectFailedFloorToLast(std::string_view payer) {
    scene_.CutOff(scene_.compute(1), scene_.compute(0), 15ms);
    size_t outcome_count = 0;
    scene_.UseClient(0, [&](Store& store) {
      const Steps steps = {
          {.kind = Kind::kCheck, .key = "a", .condition = Condition::kEquals, .expected = "1"},
          Add(payer, -100),
          Floor(payer),
          Add("a", 100)};
      store.Transact(steps, [&](Status, auto outcomes) { outcome_count = outcomes.size(); });
    });
    scene_.Pass(3ms);
    ASSERT_EQ(CountLeft(), 1);
    ASSERT_EQ(scene_.Write({Add(payer, 100)}), Code::kOk);
    scene_.Put("a", "1");
    scene_.Pass(100ms);
    EXPECT_EQ(outcome_count, 1);
  }

  // They still take records, and commit them.
  void StallLookups(Duration length) {
    constexpr size_t kCallsThread = 1;
    for (const size_t index : {0, 1, 2})
      scene_.memory(index).process()->threads().at(kCallsThread)->StallUntil(scene_.now() + length);
  }

  size_t CountLeft() const {
    size_t count = 0;
    for (const auto& [range, state] : states_) count += state.first + state.second;
    return count;
  }

  std::map<RangeId, std::pair<size_t, size_t>> states_;  // Its intents and its deliveries.
  const owner::Replicator* first_log_ = nullptr;
  std::function<void()> on_decided_;
  std::deque<Call> calls_;
  std::deque<std::pair<std::string, std::optional<rpc::Code>>> sent_;
  Scene scene_{3, /*ack_disk=*/true, /*compute_count=*/2};
  Route upper_;
};

TEST_F(Intents, PaymentsShareAPayerUpToItsFloor) {
  scene_.Put("x", "1000");
  for (int count = 0; count < 150; ++count) Begin(Payment(10));
  scene_.Pass(60ms);
  EXPECT_EQ(CountCalls(Code::kOk), 100);
  EXPECT_EQ(CountCalls(Code::kCheckFailed), 50);
  EXPECT_EQ(scene_.Get("x"), "0");
  EXPECT_EQ(scene_.Get("a"), "1000");
  EXPECT_EQ(CountLeft(), 0);
}

TEST_F(Intents, OneWaitsForTwoCommitsAndForNoLookup) {
  constexpr Duration kRoundTrip = 8ms;
  for (const char* key : {"b", "y"}) scene_.Put(key, "10");
  for (const size_t owner : {0, 1}) {
    for (const size_t index : {0, 1, 2})
      scene_.network().SetLag(scene_.compute(owner).host(), scene_.memory(index).host(),
                              kRoundTrip);
  }
  Begin(Payment(0));
  scene_.Pass(1s);
  const Call& call = Begin({Add("y", -3), Floor("y"), Add("b", 3)});
  scene_.Pass(100ms);
  EXPECT_EQ(call.code, Code::kOk);
  EXPECT_LT(call.took, 3 * kRoundTrip);
  EXPECT_EQ(scene_.Get("y"), "7");
  EXPECT_EQ(scene_.Get("b"), "13");
}

TEST_F(Intents, AHomeDropsWhatItHasReadAheadIfThatIsWritten) {
  for (const bool is_read_by_then : {false, true}) {
    scene_.Put("b", "10");
    scene_.CutOff(scene_.compute(1), scene_.compute(0), 30ms);
    if (!is_read_by_then) StallLookups(15ms);
    const Call& call = Begin({Add("x", -1), Add("b", 1)});
    scene_.Pass(5ms);
    scene_.Put("b", "100");
    ASSERT_EQ(call.code, std::nullopt);
    scene_.Pass(300ms);
    EXPECT_EQ(call.code, Code::kOk);
    EXPECT_EQ(scene_.Get("b"), "101");
  }
}

TEST_F(Intents, APartThatHasLockedAndCannotReadIsNotAskedAgainUnderThatId) {
  CutFirstNodeOffFromMemory();
  const auto& answer =
      Send({.intent = 7, .own_key = "x", .number = uint64_t{1} << 62}, Add("b", 1));
  ASSERT_EQ(first_log_->state().intents.size(), 1);
  scene_.Pass(10s);
  EXPECT_EQ(answer, rpc::Code::kUncertain);
}

TEST_F(Intents, APartThatLocksFirstVotesOnlyOnceThatHasCommitted) {
  ASSERT_TRUE(scene_.Call(wire::Hold{.key = "c", .freeze = true, .keys = {{"c", "d"}}}));
  const auto& answer =
      Send({.intent = 7, .own_key = "x", .number = uint64_t{1} << 62}, Add("b", 1));
  EXPECT_EQ(answer, std::nullopt);
  scene_.Pass(100ms);
  EXPECT_EQ(answer, rpc::Code::kOk);
}

TEST_F(Intents, ACounterThatWasLockedUnreadIsSharedAndClosedByTheNextOwner) {
  const wire::IntentCall prepare{.intent = 7, .own_key = "x", .number = uint64_t{1} << 62};
  wire::IntentCall finish{.kind = wire::IntentCall::Kind::kFinish, .intent = 7};
  for (const auto& [key, meanwhile] : {std::pair("b", 0), std::pair("c", 100)}) {
    scene_.Put(key, "10");
    ASSERT_EQ(Send(prepare, Add(key, 1)), rpc::Code::kOk);
    if (meanwhile != 0) {
      ASSERT_EQ(scene_.Write({Add(key, meanwhile)}), Code::kOk);
    }
    ASSERT_EQ(CountLeft(), 1);
    ASSERT_TRUE(scene_.Take(scene_.first));
    EXPECT_EQ(Send(finish, {.kind = Kind::kAdd, .key = key, .value = "10", .amount = 1}),
              rpc::Code::kOk);
    EXPECT_EQ(scene_.Get(key), std::to_string(11 + meanwhile));
  }
}

TEST_F(Intents, AFloorThatWasLockedUnreadAndFailsStaysSoUntilTheDecision) {
  scene_.Put("y", "10");
  ExpectFailedFloorToLast("y");
}

TEST_F(Intents, APayerAtItsFloorServesManyForEachWait) {
  scene_.Put("x", "0");
  for (int count = 0; count < 200; ++count) {
    Begin(Payment(5 + count % 7));
    Begin({Add("x", 3 + count % 5), Add("a", -3 - count % 5)});
    if (count % 4 == 0) scene_.Pass(1ms);
  }
  scene_.Pass(100ms);
  EXPECT_EQ(CountCalls(Code::kOk) + CountCalls(Code::kCheckFailed), 400);
  EXPECT_GE(std::stoi(scene_.Get("x")), 0);
  EXPECT_EQ(std::stoi(scene_.Get("x")) + std::stoi(scene_.Get("a")), 0);
}

TEST_F(Intents, ThoseThatWaitToBeginHoldNoLocksAndOutlastASplit) {
  scene_.Put("x", "1000");
  scene_.CutOff(scene_.compute(1), scene_.compute(0), 40ms);
  for (int count = 0; count < 1000; ++count) Begin(Payment(1));
  scene_.Pass(20ms);
  EXPECT_THAT(CountLeft(), testing::AllOf(testing::Gt(0), testing::Lt(200)));
  ASSERT_TRUE(scene_.Call(wire::Split{"0"}));
  scene_.Pass(1s);
  EXPECT_EQ(CountCalls(Code::kOk), 1000);
  EXPECT_EQ(scene_.Get("x"), "0");
  EXPECT_EQ(scene_.Get("a"), "1000");
}

TEST_F(Intents, OneThatIsOvertakenAsItWaitsToBeginTakesNoLock) {
  scene_.CutOff(scene_.compute(1), scene_.compute(0), 1s);
  for (int count = 0; count < 300; ++count) Begin(Payment(0));
  scene_.Pass(20ms);
  Buffer steps;
  for (const Operation& step : {Add("b", 1), Add("y", 1)}) wire::EncodeOperation(steps, step);
  std::optional<rpc::Code> code;
  scene_.BeginCall(wire::Write{.client = 5,
                               .number = uint64_t{1} << 62,
                               .operations = steps.view(),
                               .party = 100,
                               .lease_period = 1,
                               .deadline = scene_.Call(wire::Extend{}).value().clock},
                   code);
  scene_.Pass(10ms);
  ASSERT_EQ(code, std::nullopt);
  EXPECT_EQ(scene_.Get("b"), "no value");
  scene_.Pass(400ms);
  EXPECT_EQ(code, rpc::Code::kBusy);
  EXPECT_EQ(CountLeft(), 300);
}

TEST_F(Intents, TwoThatLockEachOthersHomeBothEnd) {
  const Call& one = Begin({Increment("x"), Increment("a")});
  const Call& other = Begin({Increment("a"), Increment("x")});
  scene_.Pass(50ms);
  EXPECT_EQ(one.code, Code::kOk);
  EXPECT_EQ(other.code, Code::kOk);
  EXPECT_EQ(scene_.Get("x"), "12");
  EXPECT_EQ(scene_.Get("a"), "2");
}

// Each may or may not have the money, by how the other ends.
TEST_F(Intents, TwoThatPayEachOtherAtTheirFloorsBothEndSoon) {
  scene_.Put("x", "0");
  const Call& one = Begin({Add("x", 5), Add("a", -5), Floor("a")});
  const Call& other = Begin({Add("a", 5), Add("x", -5), Floor("x")});
  scene_.Pass(20ms);
  EXPECT_EQ(one.code, Code::kCheckFailed);
  EXPECT_EQ(other.code, Code::kCheckFailed);
}

TEST_F(Intents, ALookupOfACounterThatIsNeverFreeIsAnsweredSoon) {
  for (int count = 0; count < 600; ++count)
    scene_.After(count * 500us, [this] { Begin(Payment(0)); });
  scene_.Pass(50ms);
  const Duration began = scene_.now();
  EXPECT_EQ(scene_.Get("x"), "10");
  EXPECT_LT(scene_.now() - began, 20ms);
  scene_.Pass(300ms);
  EXPECT_EQ(CountCalls(Code::kOk), 600);
}

TEST_F(Intents, AKeyStaysHiddenUntilItsDeliveryComes) {
  EXPECT_EQ(BeginUndelivered(Payment(3), 300ms).code, Code::kOk);
  scene_.Put("y", "free");
  EXPECT_EQ(scene_.Get("a"), "3");
  EXPECT_EQ(CountLeft(), 2);
  EXPECT_EQ(scene_.Get("x"), "7");
}

TEST_F(Intents, TheNextOwnerOfTheHomeDelivers) {
  EXPECT_EQ(BeginUndelivered(Payment(3), 1h).code, Code::kOk);
  scene_.compute(0).Kill();
  scene_.Pass(200ms);
  EXPECT_EQ(states_.at(upper_.range.id).first, 0);
  EXPECT_EQ(CountLeft(), 0);
}

TEST_F(Intents, BothTablesGoThroughSplitsAndBarAJoin) {
  const Route home = scene_.Call(wire::Split{"0"}).value();
  // A join waits for a second, and the splits come in the rest of the time.
  EXPECT_EQ(BeginUndelivered(Payment(3), 1500ms).code, Code::kOk);
  EXPECT_FALSE(scene_.Call(wire::Join{home.range.id}));
  ASSERT_TRUE(scene_.Call(wire::Split{"9"}));
  scene_.TellSecondCompute(wire::Split{"w"});
  EXPECT_EQ(scene_.Get("x"), "7");
  scene_.Pass(100ms);
  EXPECT_EQ(states_.size(), 5);
  EXPECT_EQ(CountLeft(), 0);
}

TEST_F(Intents, AJoinWaitsForAGapBetweenThem) {
  const Route home = scene_.Call(wire::Split{"0"}).value();
  EXPECT_EQ(BeginUndelivered(Payment(3), 100ms).code, Code::kOk);
  const auto status = scene_.Call(wire::Report{}).value();
  const auto range = std::ranges::find(status.ranges, home.range.id,
                                       [](const auto& served) { return served.route.range.id; });
  ASSERT_NE(range, status.ranges.end());
  EXPECT_TRUE(range->joinable);
  EXPECT_TRUE(scene_.Call(wire::Join{home.range.id}));
  EXPECT_EQ(scene_.Get("a"), "3");
  EXPECT_EQ(scene_.Get("x"), "7");
}

TEST_F(Intents, APartThatIsOutOfReachKeepsNoOtherKeyLocked) {
  scene_.CutOff(scene_.compute(0), scene_.compute(1), 500ms);
  const Call& slow = Begin({Increment("b"), Increment("x"), Increment("a")});
  scene_.Pass(10ms);
  const Call& quick = Begin({Increment("b")});
  scene_.Pass(1s);
  EXPECT_LT(quick.took, 30ms);
  EXPECT_EQ(slow.code, Code::kOk);
  EXPECT_EQ(scene_.Get("b"), "2");
}

// As after a fail-over of its home, where the transaction was then tried again.
TEST_F(Intents, AnAdditionFollowsItsClientsEarlierOneAndDoesNotWaitLong) {
  constexpr uint64_t kNumber = uint64_t{1} << 62;
  Buffer steps;
  wire::EncodeOperation(steps, Add("b", 1));
  const std::string item = Encoded(Encoded(wire::IntentCall{
      .intent = 7, .operations = steps.view(), .own_key = "x", .client = 5, .number = kNumber}));
  ASSERT_TRUE(scene_.Call(wire::IntentBatch{item}));
  ASSERT_TRUE(
      scene_.Call(wire::Write{.client = 6, .number = kNumber + 1, .operations = steps.view()}));
  EXPECT_EQ(CountLeft(), 1);
  const Duration began = scene_.now();
  ASSERT_TRUE(
      scene_.Call(wire::Write{.client = 5, .number = kNumber + 1, .operations = steps.view()}));
  EXPECT_EQ(CountLeft(), 0);
  EXPECT_LT(scene_.now() - began, 20ms);
  // Nor can it come again.
  ASSERT_TRUE(scene_.Call(wire::IntentBatch{item}));
  EXPECT_EQ(CountLeft(), 0);
}

TEST_F(Intents, OneThatNobodyOwnsIsClosedUnasked) {
  Buffer steps;
  wire::EncodeOperation(steps, Increment("b"));
  const std::string item = Encoded(Encoded(
      wire::IntentCall{.intent = 7, .operations = steps.view(), .own_key = "x", .number = 1}));
  ASSERT_TRUE(scene_.Call(wire::IntentBatch{item}));
  EXPECT_EQ(CountLeft(), 1);
  scene_.Pass(2100ms);
  EXPECT_EQ(CountLeft(), 0);
  EXPECT_EQ(scene_.Get("b"), "no value");
}

TEST_F(Intents, TwoThatConflictInALogCloseItsRangeAndEndNoNode) {
  scene_.After(0s, [this] {
    for (const uint64_t id : {7, 8}) {
      const std::string intent =
          Encoded(log::Intent{.id = id, .home = "x", .locks = {{"b", log::Lock::Mode::kWrite}}});
      const_cast<owner::Replicator*>(first_log_)
          ->AppendEntry({.kind = log::Entry::Kind::kOpen, .id = id, .bodies = intent}, {});
    }
  });
  scene_.Put("c", "1");
  ASSERT_EQ(CountLeft(), 2);
  scene_.compute(0).Kill();
  scene_.StartCompute(0);
  scene_.Pass(1s);
  EXPECT_FALSE(scene_.Take(scene_.first));
  EXPECT_EQ(scene_.Get("x"), "10");
}

TEST_F(Intents, AHomeThatMayBeDeposedAbortsNoIntentThatItDoesNotKnow) {
  const auto is_aborted_when_asked = [this](uint64_t id) {
    Buffer steps;
    wire::EncodeOperation(steps, Increment("x"));
    const std::string item = Encoded(Encoded(wire::IntentCall{
        .intent = id, .operations = steps.view(), .own_key = "a", .number = uint64_t{1} << 62}));
    scene_.TellSecondCompute(wire::IntentBatch{item});
    scene_.Pass(3ms);
    EXPECT_EQ(CountLeft(), 1);
    Send({.kind = wire::IntentCall::Kind::kAsk, .intent = id, .own_key = "x"}, {.key = "a"});
    scene_.Pass(100ms);
    return CountLeft() == 0;
  };
  EXPECT_TRUE(is_aborted_when_asked(7));
  CutFirstNodeOffFromMemory();
  EXPECT_FALSE(is_aborted_when_asked(8));
}

TEST_F(Intents, APartThatMayBeDeposedCallsNoIntentClosedThatItDoesNotKnow) {
  const wire::IntentCall finish{.kind = wire::IntentCall::Kind::kFinish, .intent = 7};
  EXPECT_EQ(Send(finish, {Kind::kErase, "b"}), rpc::Code::kOk);
  scene_.Pass(100ms);
  CutFirstNodeOffFromMemory();
  const std::optional<rpc::Code>& answer = Send(finish, {Kind::kErase, "b"});
  scene_.Pass(100ms);
  EXPECT_NE(answer, rpc::Code::kOk);
}

TEST_F(Intents, ASecondFinishWaitsUntilTheFirstHasCommitted) {
  ASSERT_EQ(Send({.intent = 7, .own_key = "x", .number = uint64_t{1} << 62}, Add("b", 1)),
            rpc::Code::kOk);
  ASSERT_TRUE(scene_.Call(wire::Hold{.key = "c", .freeze = true, .keys = {{"c", "d"}}}));
  const wire::IntentCall finish{.kind = wire::IntentCall::Kind::kFinish, .intent = 7};
  const std::optional<rpc::Code>& first = Send(finish, Add("b", 1));
  const std::optional<rpc::Code>& second = Send(finish, Add("b", 1));
  EXPECT_EQ(first, std::nullopt);
  EXPECT_EQ(second, std::nullopt);
  scene_.Pass(100ms);
  EXPECT_EQ(second, rpc::Code::kOk);
  EXPECT_EQ(scene_.Get("b"), "1");
}

TEST_F(Intents, AFloorThatHasFailedStaysSoUntilTheDecision) { ExpectFailedFloorToLast("x"); }

TEST_F(Intents, ALateDeliveryDoesNotBringAnExpiredCounterBack) {
  ASSERT_EQ(scene_.Write({{.kind = Kind::kPut,
                           .key = "x",
                           .value = "10",
                           .expiry = Operation::Expiry::kAfter,
                           .expiry_ms = 100}}),
            Code::kOk);
  ASSERT_EQ(BeginUndelivered(Payment(3), 500ms).code, Code::kOk);
  scene_.Pass(200ms);
  // This has the range's time pass the deadline.
  ASSERT_EQ(
      scene_.Write(
          {{.kind = Kind::kPut, .key = "y", .expiry = Operation::Expiry::kAfter, .expiry_ms = 1}}),
      Code::kOk);
  scene_.Pass(10ms);
  ASSERT_EQ(scene_.Get("y"), "no value");
  EXPECT_EQ(scene_.Get("x"), "no value");
}

TEST_F(Intents, TheFeedGivesNoLaterWriteOfAGroupBeforeADeliveryToIt) {
  std::string cursor;
  scene_.UseClient(1, [&](Store& store) {
    store.OpenFeed({"x", "y"}, [&](Status /*status*/, std::string_view first) { cursor = first; });
  });
  scene_.Pass(100ms);
  ASSERT_EQ(BeginUndelivered({Add("x{g}1", 1), Add("a", 1)}, 100ms).code, Code::kOk);
  scene_.Put("x{g}2", "later");
  std::vector<std::string> batch;
  scene_.UseClient(1, [&](Store& store) {
    store.ReadFeed({cursor}, [&](Status /*status*/, const FeedPage& page) {
      for (const Change& change : page.changes) {
        batch.emplace_back(change.key);
        if (change.ends_transaction) break;
      }
    });
  });
  scene_.Pass(1s);
  EXPECT_THAT(batch, testing::Contains("x{g}1"));
}

TEST_F(Intents, AReaderThatKnowsNoBatchesIsToldToUpgrade) {
  const Bounds keys{"a", "m"};
  ASSERT_TRUE(scene_.Call(wire::PollFeed{"a", keys, wire::PollFeed::Purpose::kPrepare}));
  const std::vector<Steps> of_home_and_of_part = {Payment(3), {Add("a", 1), Add("x", -1)}};
  for (const Steps& steps : of_home_and_of_part) {
    const auto now = scene_.Call(wire::Hold{.key = "a"}).value().at;
    const auto opened = scene_.Call(wire::OpenFeed{keys, now}).value();
    wire::ReadFeed read{.interval = keys,
                        .from = opened.place,
                        .since = opened.since,
                        .count_wanted = 100,
                        .size_wanted = kMiB};
    std::string ending;
    // On the connection that has been made.
    const auto read_on = [&] {
      scene_.BeginCall(read, [&](const auto& result) {
        if (result.ok()) read.from = result.reply.next;
        ending = result.code == rpc::Code::kDenied ? result.detail : "another failure";
        if (result.ok()) ending = result.reply.at_link.value ? "link" : "page";
      });
      scene_.Pass(100ms);
      return std::exchange(ending, "");
    };
    scene_.Put("b", "plain");
    EXPECT_EQ(read_on(), "page");
    ASSERT_EQ(scene_.Write(steps), Code::kOk);
    scene_.Pass(100ms);
    EXPECT_THAT(read_on(), testing::HasSubstr("upgrade"));
    read.passes_links = {false};
    EXPECT_EQ(read_on(), "link");
  }
}

TEST_F(Intents, ThoseThatLastAreReportedAndHoldUpAPurge) {
  EXPECT_EQ(BeginUndelivered({{Kind::kErase, "x"}, Add("a", 1)}, 5s).code, Code::kOk);
  EXPECT_FALSE(scene_.Call(wire::PreparePurge{scene_.first.range.id}));
  scene_.Pass(3s);
  EXPECT_THAT(scene_.Call(wire::Report{}).value().ranges.at(0).stuck_transactions.value,
              testing::ElementsAre(wire::StuckTransaction{"a", "x"}));
  scene_.Pass(3s);
  EXPECT_TRUE(scene_.Call(wire::PreparePurge{scene_.first.range.id}));
  EXPECT_TRUE(scene_.Call(wire::Report{}).value().ranges.at(0).stuck_transactions.value.empty());
}

TEST_F(Intents, APartsKeyKeepsItsDeadlineAndItsWatch) {
  ASSERT_EQ(scene_.Write({{.kind = Kind::kPut,
                           .key = "x",
                           .value = "1",
                           .expiry = Operation::Expiry::kAfter,
                           .expiry_ms = 500}}),
            Code::kOk);
  std::vector<Outcome> outcomes;
  ASSERT_EQ(scene_.Write({Add("x", 1), Add("a", 1)}), Code::kOk);
  ASSERT_EQ(scene_.Write({{Kind::kWatch, "x"}, Add("a", 1)}, &outcomes), Code::kOk);
  const Steps guarded = {{.kind = Kind::kCheck,
                          .key = "x",
                          .condition = Condition::kUnchanged,
                          .watch = outcomes.at(0).watch},
                         Add("a", 1)};
  EXPECT_EQ(scene_.Write(guarded), Code::kOk);
  EXPECT_EQ(scene_.Get("x"), "2");
  scene_.Pass(500ms);
  EXPECT_EQ(scene_.Write(guarded), Code::kCheckFailed);
  EXPECT_EQ(scene_.Get("x"), "no value");
  EXPECT_EQ(scene_.Get("a"), "3");
}

TEST_F(Intents, AKeyThatAnotherHomeReadsExpiresOnlyWithItsRangesTime) {
  const UnixMs deadline = PutExpiring({"b{g}1", "b{g}2"}, 50ms);
  StopTimeBefore(deadline);
  scene_.Pass(10ms);
  const Call& check = Begin({Present("b{g}1"), Add("x", 1)});
  for (int count = 0; count < 500 && !check.code; ++count) scene_.Pass(1ms);
  EXPECT_EQ(check.code, Code::kCheckFailed);
  EXPECT_GE(first_log_->state().time, deadline);
}

TEST_F(Intents, APartLogsADeadlineThatPassesBeforeTheDecisionThoughItsTimeIsStopped) {
  const UnixMs deadline = PutExpiring({"b", "y"}, 30ms);
  scene_.BeginCall(
      wire::Hold{.key = "a", .stop = {.time = deadline - 1, .reader = 1}, .keys = {{"c", "d"}}},
      [](const auto& /*result*/) {});
  scene_.Pass(10ms);
  const Call& check = Begin({{.kind = Kind::kCheck, .key = "y", .condition = Condition::kAbsent},
                             Present("b"),
                             Add("y", 1)});
  while (CountLeft() == 0) scene_.Pass(10us);
  scene_.CutOff(scene_.compute(0), scene_.compute(1), 50ms);
  scene_.Pass(150ms);
  EXPECT_EQ(check.code, Code::kCheckFailed);
  EXPECT_GE(first_log_->state().time, deadline);
}

TEST_F(Intents, OneEndsAtOnceThoughItsKeysExpireOneByOne) {
  const UnixMs first = PutExpiring({"y"}, 1s);
  std::deque<std::string> keys;
  Steps puts;
  Steps reads;
  for (int64_t count = 0; count < 300; ++count) {
    const std::string& key = keys.emplace_back(fmt::format("b{{g}}{}", count));
    puts.push_back({.kind = Kind::kPut,
                    .key = key,
                    .expiry = Operation::Expiry::kAt,
                    .expiry_ms = static_cast<int64_t>(first) + count});
    reads.push_back({.key = key, .report = Operation::Report::kPresence});
  }
  reads.push_back(Add("x", 1));
  ASSERT_EQ(scene_.Write(puts), Code::kOk);
  scene_.Pass(1s);
  const Call& call = Begin(reads);
  scene_.Pass(30ms);
  EXPECT_EQ(call.code, Code::kOk);
}

TEST_F(Intents, AWatchOfAKeyThatHasExpiredUnseenHolds) {
  PutExpiring({"x"}, 20ms);
  scene_.Pass(50ms);
  std::vector<Outcome> outcomes;
  ASSERT_EQ(scene_.Write({{Kind::kWatch, "x"}, Add("a", 1)}, &outcomes), Code::kOk);
  EXPECT_EQ(scene_.Write({{.kind = Kind::kCheck,
                           .key = "x",
                           .condition = Condition::kUnchanged,
                           .watch = outcomes.at(0).watch},
                          Add("a", 1)}),
            Code::kOk);
}

TEST_F(Intents, AFinishPassesAWriteThatWaitsForAStoppedTime) {
  StopTimeBefore(PutExpiring({"b{g}limit"}, 50ms));
  scene_.Pass(10ms);
  ASSERT_EQ(Send({.intent = 7, .own_key = "x", .number = uint64_t{1} << 62}, Add("b{g}cash", 1)),
            rpc::Code::kOk);
  const Call& stopped = Begin({Increment("b{g}limit")});
  scene_.Pass(20ms);
  EXPECT_EQ(Send({.kind = wire::IntentCall::Kind::kFinish, .intent = 7}, Add("b{g}cash", 1)),
            rpc::Code::kOk);
  EXPECT_EQ(stopped.code, std::nullopt);
  scene_.Pass(500ms);
  EXPECT_EQ(stopped.code, Code::kOk);
  EXPECT_EQ(scene_.Get("b{g}limit"), "1");
}

TEST_F(Intents, ALateOneIsRefusedOnlyIfAnotherHasUsedAPartsKey) {
  Buffer steps;
  for (const Operation& step : {Add("a", 1), Add("x", 1)}) wire::EncodeOperation(steps, step);
  uint64_t number = uint64_t{1} << 62;
  const auto write_late = [&](const std::function<void()>& meanwhile) {
    scene_.Pass(1s);
    const uint64_t due = scene_.Call(wire::Extend{}).value().clock;
    scene_.Pass(100ms);
    meanwhile();
    return scene_
        .Call(wire::Write{.client = 5,
                          .number = ++number,
                          .operations = steps.view(),
                          .party = 100,
                          .lease_period = 1,
                          .deadline = due})
        .has_value();
  };
  EXPECT_TRUE(write_late([this] { scene_.Get("y"); }));
  EXPECT_FALSE(write_late([this] { scene_.Get("x"); }));
  EXPECT_FALSE(
      write_late([this] { EXPECT_EQ(scene_.Write({Add("x", 5), Add("b", 1)}), Code::kOk); }));
  EXPECT_EQ(scene_.Get("x"), "16");
  EXPECT_EQ(scene_.Get("a"), "1");
}

TEST_F(Intents, ALongOneThatWasOvertakenInAPartGetsThroughWhenItComesAgain) {
  Buffer steps;
  for (const char* key : {"a", "x", "y"}) wire::EncodeOperation(steps, Add(key, 1));
  for (int count = 0; count < 1000; ++count) {
    scene_.After(count * 1ms, [this, count] { Begin({Add(count % 2 == 0 ? "x" : "y", 0)}); });
  }
  uint64_t number = uint64_t{1} << 62;
  const auto write_slowly = [&] {
    const uint64_t due = scene_.Call(wire::Extend{}).value().clock + 20ms / 1ns;
    scene_.Pass(50ms);
    return scene_
        .Call(wire::Write{.client = 5,
                          .number = ++number,
                          .operations = steps.view(),
                          .party = 10'000,
                          .lease_period = 1,
                          .deadline = due,
                          .insists = {true}})
        .has_value();
  };
  EXPECT_FALSE(write_slowly());
  EXPECT_TRUE(write_slowly());
  const Call& other = Begin({Add("x", 0)});
  scene_.Pass(50ms);
  EXPECT_EQ(other.code, Code::kOk);
  scene_.Pass(2s);
}

// Far more come than the lock can serve before they are due.
TEST_F(Intents, ALockGoesOnlyToThoseThatCanStillBeDecided) {
  std::deque<std::string> keys;
  std::deque<Buffer> steps;
  std::deque<std::optional<rpc::Code>> codes;
  const auto offer = [&](Duration length) {
    codes.clear();
    uint64_t now = scene_.Call(wire::Extend{}).value().clock;
    for (Duration left = length; left > 0ns; left -= 1ms, now += 1ms / 1ns, scene_.Pass(1ms)) {
      for (int count = 0; count < 5; ++count) {
        const uint64_t sender = 2 * keys.size() + 100;
        const std::string& own = keys.emplace_back(fmt::format("a{}", sender));
        wire::EncodeOperation(steps.emplace_back(), Increment(own));
        wire::EncodeOperation(steps.back(), Increment("x"));
        scene_.BeginCall(wire::Write{.client = sender,
                                     .number = uint64_t{1} << 62,
                                     .operations = steps.back().view(),
                                     .party = sender,
                                     .lease_period = 1,
                                     .deadline = now + 60ms / 1ns},
                         codes.emplace_back());
      }
    }
    // Those that still wait may all succeed, as nobody overtakes them any more.
    const ptrdiff_t count_meanwhile = std::ranges::count(codes, rpc::Code::kOk);
    scene_.Pass(3s);
    return count_meanwhile;
  };
  const ptrdiff_t in_first_200ms = offer(200ms);
  EXPECT_GT(offer(1s), 4 * in_first_200ms);
  EXPECT_GT(std::ranges::count(codes, rpc::Code::kBusy), 0);
}

TEST_F(Intents, OneThatHasWaitedLongForALockDoesNotGiveItUpAsSlow) {
  const auto all = Counter::All();
  const Counter& aborts =
      **std::ranges::find(all, "weir_owner_transaction_aborts_total", &Counter::name);
  // So a transaction with a due time holds its lock while it waits for the witnesses.
  for (const size_t index : {0, 1, 2})
    scene_.network().SetLag(scene_.compute(0).host(), scene_.memory(index).host(), 3ms);
  scene_.Pass(1s);
  const uint64_t before = aborts.value();
  const uint64_t due = scene_.Call(wire::Extend{}).value().clock + 10s / 1ns;
  Buffer steps;
  for (const char* key : {"a", "x"}) wire::EncodeOperation(steps, Increment(key));
  std::deque<std::optional<rpc::Code>> codes;
  for (uint64_t sender = 100; sender < 160; sender += 2) {
    scene_.BeginCall(wire::Write{.client = sender,
                                 .number = uint64_t{1} << 62,
                                 .operations = steps.view(),
                                 .party = sender,
                                 .lease_period = 1,
                                 .deadline = due},
                     codes.emplace_back());
  }
  scene_.Pass(2s);
  EXPECT_THAT(codes, testing::Each(rpc::Code::kOk));
  EXPECT_EQ(aborts.value(), before);
}

TEST_F(Intents, APartKeepsFewLargeVotesForOneCommit) {
  scene_.Put("b", std::string(64 * kKiB, 'v'));
  scene_.Pass(100ms);
  // Nothing commits from now on, but lookups are served.
  ASSERT_TRUE(scene_.Call(wire::Hold{.key = "c", .freeze = true, .keys = {{"c", "d"}}}));
  const Operation differs{
      .kind = Kind::kCheck, .key = "b", .condition = Condition::kNotEquals, .expected = "other"};
  for (int count = 0; count < 40; ++count) Begin({differs, Add("x", 1)});
  scene_.Pass(10ms);
  EXPECT_THAT(states_.at(scene_.first.range.id).first,
              testing::AllOf(testing::Gt(0), testing::Le(5)));
  scene_.Pass(1s);
  EXPECT_EQ(CountCalls(Code::kOk), 40);
}

TEST_F(Intents, ASlowLookupShowsNoAdditionWithoutAnEarlierOne) {
  StallLookups(100ms);
  std::string seen;
  scene_.UseClient(1, [&](Store& store) {
    store.Get("x", [&](Status /*status*/, Value value) { seen = value.value_or("nothing"); });
  });
  scene_.Pass(5ms);
  ASSERT_EQ(BeginUndelivered(Payment(3), 300ms).code, Code::kOk);
  ASSERT_EQ(scene_.Write({Add("x", 100)}), Code::kOk);
  ASSERT_EQ(scene_.Write({Add("x", 0)}), Code::kOk);
  ASSERT_EQ(seen, "");
  for (const size_t index : {0, 1, 2}) {
    replica::Replica& replica = *scene_.memory(index).service()->Find(upper_.range.id);
    const std::lock_guard lock(replica);
    replica.Absorb();
  }
  scene_.Pass(1s);
  EXPECT_THAT(seen, testing::AnyOf("10", "107"));
}

}  // namespace
}  // namespace weir::sim
