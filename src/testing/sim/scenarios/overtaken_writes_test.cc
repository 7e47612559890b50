// An owner logs a late write only if no other sender has used its keys since it was due.

#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using rpc::Code;
using Kind = Operation::Kind;
using Steps = std::vector<Operation>;

constexpr uint64_t kOwn = 100;
constexpr uint64_t kOther = 200;

Operation Put(std::string_view key) { return {Kind::kPut, key, "late"}; }
constexpr Operation kPutIfAbsent{Kind::kPut, "k", "late", Operation::Condition::kAbsent};
constexpr Operation kClear{Kind::kEraseRange, "j", "l"};

class Stage : public Scene {
 public:
  explicit Stage(size_t memory_count = 3, size_t compute_count = 1)
      : Scene(memory_count, /*ack_disk=*/true, compute_count) {
    Pass(1s);
  }

  // What is done next comes after the due time.
  void BecomeDue() {
    Pass(20ms);
    due = now();
    Pass(20ms);
  }

  wire::Write Attempt(const Steps& steps, uint64_t party = kOwn) {
    Buffer& bytes = encoded_.emplace_back();
    for (const Operation& step : steps) wire::EncodeOperation(bytes, step);
    const uint64_t clock = Call(wire::Extend{}).value().clock;
    return {.client = party,
            .number = ++number_,
            .floor_distance = number_ - kFirstNumber,
            .operations = bytes.view(),
            .party = party,
            .lease_period = 1,
            .deadline = clock + std::max(due - now(), 0ns).count(),
            .overdue_us = {static_cast<uint64_t>(std::max(now() - due, 0ns) / 1us)}};
  }

  wire::Write TimelyAttempt(const Steps& steps, uint64_t party) {
    const Duration kept = std::exchange(due, now() + 90ms);
    const wire::Write attempt = Attempt(steps, party);
    due = kept;
    return attempt;
  }

  // Its answer, if that has come.
  template <class Request>
  std::optional<Code>& Begin(const Request& request) {
    BeginCall(request, codes_.emplace_back());
    return codes_.back();
  }

  template <class Request>
  Code Ask(const Request& request) {
    const std::optional<Code>& code = Begin(request);
    for (const Duration end = now() + 5s; !code && now() < end;) Pass(1ms);
    return code.value();
  }

  Code WriteLate(const Steps& steps) { return Ask(Attempt(steps)); }

  // As a port would, it sends the write again while the owner says so.
  Code KeepWritingLate(const Steps& steps) {
    Code code = WriteLate(steps);
    for (int count = 0; code == Code::kRetry && count < 100; ++count) {
      Pass(10ms);
      code = WriteLate(steps);
    }
    return code;
  }

  void MoveAway() {
    StartCompute(1);
    TellSecondCompute({first.range, first.epoch});
    Pass(1s);
  }

  void StallWitnesses(Duration length) {
    for (const size_t index : {0, 1, 2})
      memory(index).process()->threads().back()->StallUntil(now() + length);
  }

  void FailOverAfter(Duration outage) {
    compute().Kill();
    Pass(outage);
    RestartComputeAndClient();
    ASSERT_TRUE(Take(first));
    Pass(50ms);
  }

  Duration due{};

 private:
  static constexpr uint64_t kFirstNumber = uint64_t{1} << 62;

  uint64_t number_ = kFirstNumber;
  std::deque<Buffer> encoded_;
  std::deque<std::optional<Code>> codes_;
};

using Use = std::function<void(Stage&)>;

template <class Request>
Use Reading(const Request& request) {
  return [request](Stage& stage) { ASSERT_EQ(stage.Ask(request), Code::kOk); };
}

Use Writing(const Steps& steps, uint64_t party = kOther) {
  return [=](Stage& stage) { ASSERT_EQ(stage.Ask(stage.TimelyAttempt(steps, party)), Code::kOk); };
}

void LookUpAfterAWatch(Stage& stage) {
  const wire::Stamp at = stage.Call(wire::Hold{.key = "k", .watch = true}).value().at;
  ASSERT_TRUE(stage.Call(wire::Get{.key = "k", .at = at, .unchanged = true}));
}

void ScanOtherKeys(Stage& stage, int count) {
  for (; count > 0; --count) ASSERT_TRUE(stage.Call(wire::Scan{{"a", "b"}, 1}));
}

// As for a MultiGet.
wire::Hold HoldOf(const std::vector<std::string_view>& keys) {
  wire::Hold hold{.key = keys.front()};
  hold.keys = {{std::string(keys.front()), std::string(keys.back()) + '\0'}};
  for (const std::string_view key : keys) hold.listed.value += Encoded(key);
  return hold;
}

const std::map<std::string, Use> kUsesOfTheKey = {
    {"a client's write", [](Stage& stage) { stage.Put("k", "later"); }},
    {"a connection's write", Writing({Put("k")})},
    {"a client's lookup", Reading(wire::Get{.key = "k"})},
    {"a connection's lookup", Reading(wire::Get{.key = "k", .party = {kOther}})},
    {"a scan", Reading(wire::Scan{{"k", "l"}, 1})},
    {"a hold", Reading(wire::Hold{.key = "a"})},
    {"a hold that lists it", Reading(HoldOf({"a", "k", "z"}))},
    {"a hold of the lane", Reading(wire::HoldLane{.freeze = true})},
    {"a lookup after a watch", LookUpAfterAWatch},
    {"a watch", Writing({{Kind::kWatch, "k"}})},
    {"a failed condition", Writing({{Kind::kPut, "k", "v", Operation::Condition::kPresent}})},
    {"a range delete", Writing({kClear})},
};

Code AfterUse(const Use& use, const Steps& steps) {
  Stage stage;
  stage.BecomeDue();
  use(stage);
  return stage.WriteLate(steps);
}

using OvertakenWrites = Scenario;

TEST_F(OvertakenWrites, AnyUseOfItsKeysByAnotherRefusesALateWrite) {
  for (const auto& [name, use] : kUsesOfTheKey) {
    for (const Operation& step : {Put("k"), kPutIfAbsent, kClear})
      EXPECT_EQ(AfterUse(use, {step}), Code::kBusy) << name;
  }
  EXPECT_EQ(AfterUse(Reading(wire::Get{.key = "{g}b"}), {Put("{g}a"), Put("{g}b")}), Code::kBusy);
}

TEST_F(OvertakenWrites, NoUseFromBeforeItsDueTimeDoes) {
  for (const auto& [name, use] : kUsesOfTheKey) {
    Stage stage;
    use(stage);
    stage.BecomeDue();
    stage.Pass(3s);
    EXPECT_EQ(stage.WriteLate({Put("k")}), Code::kOk) << name;
  }
}

TEST_F(OvertakenWrites, NorDoOtherKeysItsOwnConnectionOrABackup) {
  const std::map<std::string, Use> uses = {
      {"another key", Writing({Put("j")})},
      {"a scan that ends before it", Reading(wire::Scan{{"a", "k"}, 1})},
      {"a hold of other keys", Reading(wire::Hold{.key = "a", .keys = {{"a", "b"}}})},
      {"a hold that lists keys around it", Reading(HoldOf({"a", "z"}))},
      {"a question for the route", Reading(wire::Hold{.key = "k", .route_only = true})},
      {"the first half of a watch", Reading(wire::Hold{.key = "k", .watch = true})},
      {"its own write", Writing({Put("k")}, kOwn)},
      {"its own lookup", Reading(wire::Get{.key = "k", .party = {kOwn}})},
      {"its own scan", Reading(wire::Scan{.limit = 1, .party = {kOwn}})},
      {"a backup's scan", Reading(wire::Scan{.limit = 1, .party = {wire::kBystander}})},
      {"a backup's point", Reading(wire::HoldLane{.freeze = true, .party = {wire::kBystander}})},
  };
  for (const auto& [name, use] : uses) EXPECT_EQ(AfterUse(use, {Put("k")}), Code::kOk) << name;
}

TEST_F(OvertakenWrites, ATransactionThatWritesNothingIsNeverLate) {
  EXPECT_EQ(AfterUse(Writing({Put("k")}), {{Kind::kWatch, "k"}}), Code::kOk);
}

TEST_F(OvertakenWrites, ItsOwnUseHidesNoEarlierOne) {
  const auto use = [](Stage& stage) {
    stage.Get("k");
    Reading(wire::Get{.key = "k", .party = {kOwn}})(stage);
  };
  EXPECT_EQ(AfterUse(use, {Put("k")}), Code::kBusy);
}

TEST_F(OvertakenWrites, AScanThatIsForgottenStillCounts) {
  const auto use = [](Stage& stage) {
    Reading(wire::Scan{{"k", "l"}, 1})(stage);
    for (int count = 0; count < 160; ++count)
      Reading(wire::Scan{.interval = {"a", "b"}, .limit = 1, .party = {kOwn}})(stage);
  };
  EXPECT_EQ(AfterUse(use, {Put("k")}), Code::kBusy);
  EXPECT_EQ(AfterUse([](Stage& stage) { ScanOtherKeys(stage, 500); }, {Put("k")}), Code::kOk);
}

TEST_F(OvertakenWrites, ARefusedWriteOvertakesNoOther) {
  Stage stage;
  stage.BecomeDue();
  stage.Get("k");
  const wire::Write refused = stage.Attempt({Put("k")}, kOther);
  stage.BecomeDue();
  EXPECT_EQ(stage.Ask(refused), Code::kBusy);
  EXPECT_EQ(stage.WriteLate({Put("k")}), Code::kOk);
}

TEST_F(OvertakenWrites, AWriteThatCameInTimeIsCheckedAgainAfterItsWait) {
  for (const bool is_read : {false, true}) {
    Stage stage;
    for (const size_t index : {0, 1, 2}) {
      for (Thread* thread : stage.memory(index).process()->threads()) {
        if (thread != stage.memory(index).process()->threads().back())
          thread->StallUntil(stage.now() + 200ms);
      }
    }
    const std::optional<Code>& code = stage.Begin(stage.TimelyAttempt({kPutIfAbsent}, kOwn));
    stage.Pass(120ms);
    if (is_read) stage.Begin(wire::Get{.key = "k"});
    stage.Pass(1s);
    EXPECT_EQ(code, is_read ? Code::kBusy : Code::kOk);
  }
}

TEST_F(OvertakenWrites, AnAttemptInDoubtGetsTheFirstResultOrALastingRefusal) {
  Stage stage;
  stage.BecomeDue();
  wire::Write landed = stage.Attempt({Put("k")});
  wire::Write lost = stage.Attempt({Put("k")});
  ASSERT_EQ(stage.Ask(landed), Code::kOk);
  stage.Put("k", "later");
  landed.in_doubt = lost.in_doubt = true;
  EXPECT_EQ(stage.Call(landed).value().outcomes.size(), 0);
  EXPECT_EQ(stage.Call(lost).value().outcomes.size(), wire::kRefusedOutcomes.size());
  lost.deadline = stage.TimelyAttempt({Put("k")}, kOwn).deadline;
  lost.overdue_us = {};
  EXPECT_EQ(stage.Call(lost).value().outcomes.size(), wire::kRefusedOutcomes.size());
  EXPECT_EQ(stage.Get("k"), "later");
}

TEST_F(OvertakenWrites, ADeadlineByAnotherClockIsSentBack) {
  Stage stage;
  wire::Write write = stage.TimelyAttempt({Put("k")}, kOwn);
  stage.FailOverAfter(0ms);
  EXPECT_EQ(stage.Ask(write), Code::kRetry);
  write.deadline = 0;
  EXPECT_EQ(stage.Ask(write), Code::kRetry);
}

TEST_F(OvertakenWrites, ANewOwnerKnowsWhatTheLastMayHaveServed) {
  for (const auto& [name, use] : kUsesOfTheKey) {
    if (name == "a hold of the lane") continue;  // It shows nothing until its release.
    const auto then_fail = [&use = use](Stage& stage) {
      use(stage);
      stage.FailOverAfter(300ms);
    };
    EXPECT_EQ(AfterUse(then_fail, {Put("k")}), Code::kBusy) << name;
  }
}

TEST_F(OvertakenWrites, ANewOwnerLearnsFromTheLastWhichKeysWereUsed) {
  Stage stage(3, 2);
  stage.MoveAway();
  stage.Get("earlier");
  stage.BecomeDue();
  stage.Get("read");
  stage.Put("written", "later");
  stage.UseClient(0, [](Store& store) {
    store.Scan({.start = "s", .end = "t"},
               [](Status status, auto /*rows*/) { EXPECT_TRUE(status.ok()); });
  });
  stage.Pass(1s);
  ASSERT_TRUE(stage.Take({stage.first.range, stage.first.epoch + 1}));
  ASSERT_TRUE(stage.Call(wire::Split{"m"}));
  for (const char* key : {"read", "written", "scanned"})
    EXPECT_EQ(stage.KeepWritingLate({Put(key)}), Code::kBusy) << key;
  for (const char* key : {"earlier", "unused"})
    EXPECT_EQ(stage.KeepWritingLate({Put(key)}), Code::kOk) << key;
}

TEST_F(OvertakenWrites, ItAlsoAsksTheOwnersBeforeTheLast) {
  Stage stage(3, 2);
  stage.MoveAway();
  stage.BecomeDue();
  stage.Get("first");
  ASSERT_TRUE(stage.Take({stage.first.range, stage.first.epoch + 1}));
  stage.Get("second");
  stage.TellSecondCompute({stage.first.range, stage.first.epoch + 2});
  stage.Pass(1s);
  stage.Get("third");
  ASSERT_TRUE(stage.Take({stage.first.range, stage.first.epoch + 3}));
  for (const char* key : {"first", "second", "third"})
    EXPECT_EQ(stage.KeepWritingLate({Put(key)}), Code::kBusy) << key;
  EXPECT_EQ(stage.KeepWritingLate({Put("unused")}), Code::kOk);
}

TEST_F(OvertakenWrites, APartThatVotesJustAfterThatIsNotRefused) {
  Stage stage(3, 2);
  stage.MoveAway();
  stage.compute().directory()->RaiseLevel(kKnownLevel);
  stage.BecomeDue();
  stage.Get("read");
  ASSERT_TRUE(stage.Take({stage.first.range, stage.first.epoch + 1}));
  stage.Pass(2s);
  stage.StallWitnesses(50ms);
  EXPECT_EQ(stage.KeepWritingLate({Put("home"), Put("part")}), Code::kOk);
  EXPECT_EQ(stage.KeepWritingLate({Put("home"), Put("read")}), Code::kBusy);
}

TEST_F(OvertakenWrites, AllKeysCountAsUsedIfTheLastOwnerCannotTell) {
  for (const bool restarts : {false, true}) {
    Stage stage(3, 2);
    stage.MoveAway();
    stage.BecomeDue();
    stage.Get("read");
    ASSERT_TRUE(stage.Take({stage.first.range, stage.first.epoch + 1}));
    if (restarts) {
      stage.compute(1).Kill();
      stage.StartCompute(1);
    } else {
      stage.CutOff(stage.compute(1), stage.compute(), 10s);
    }
    for (const char* key : {"read", "unused"})
      EXPECT_EQ(stage.KeepWritingLate({Put(key)}), Code::kBusy) << key;
  }
}

TEST_F(OvertakenWrites, NorDoesAReplicaForgetThatInARestart) {
  const auto use = [](Stage& stage) {
    stage.CutOffFromCompute(2, 200ms);
    stage.Get("k");
    stage.ResetConnections(2);
    stage.compute().Kill();
    stage.StopCleanly(1);
    stage.memory(1).Kill();
    stage.memory(1).Start();
    stage.memory(0).Kill();
    stage.FailOverAfter(300ms);
  };
  EXPECT_EQ(AfterUse(use, {Put("k")}), Code::kBusy);
}

TEST_F(OvertakenWrites, ASlowFailOverAloneRefusesNothing) {
  Stage stage;
  stage.Put("k", "earlier");
  stage.due = stage.now() + 90ms;
  stage.FailOverAfter(2s);
  EXPECT_EQ(stage.WriteLate({Put("k")}), Code::kOk);
}

TEST_F(OvertakenWrites, NorDoSeveralThoughEachWritesToTheReplicas) {
  Stage stage;
  stage.Put("k", "earlier");
  stage.BecomeDue();
  for (int count = 0; count < 3; ++count) stage.FailOverAfter(50ms);
  EXPECT_EQ(stage.WriteLate({kClear}), Code::kOk);
}

// No node that saw the use, or the take-over after it, is left.
TEST_F(OvertakenWrites, OwnersThatServeNothingPassAUseOnToNewCopies) {
  for (const bool is_used : {false, true}) {
    Stage stage(6);
    stage.BecomeDue();
    if (is_used) stage.Get("k");
    stage.FailOverAfter(50ms);
    stage.MoveToSecondSet(1);
    stage.first.range.replicas = kSecondSet;
    stage.FailOverAfter(50ms);
    EXPECT_EQ(stage.WriteLate({kClear}), is_used ? Code::kBusy : Code::kOk);
  }
}

TEST_F(OvertakenWrites, BothPartsOfASplitKeepTheirUses) {
  Stage stage;
  stage.BecomeDue();
  ASSERT_TRUE(stage.Call(wire::Scan{{"k", "y"}, 1}));
  ASSERT_TRUE(stage.Call(wire::Split{"m"}));
  for (const char* key : {"k", "x"}) EXPECT_EQ(stage.WriteLate({Put(key)}), Code::kBusy) << key;
  for (const char* key : {"a", "z"}) EXPECT_EQ(stage.WriteLate({Put(key)}), Code::kOk) << key;
}

TEST_F(OvertakenWrites, AJoinKeepsTheUsesOfBothRanges) {
  for (const char* key : {"k", "x"}) {
    Stage stage;
    const Route upper = stage.Call(wire::Split{"m"}).value();
    stage.Pass(1s);
    stage.BecomeDue();
    ASSERT_TRUE(stage.Call(wire::Scan{{key, ""}, 1}));
    ASSERT_TRUE(stage.Call(wire::Join{upper.range.id}));
    stage.Pass(1s);
    ASSERT_EQ(stage.Call(wire::Confirm{"x"}).value().range.id, 1);
    EXPECT_EQ(stage.WriteLate({Put(key)}), Code::kBusy) << key;
  }
}

TEST_F(OvertakenWrites, AHoldOfTheLaneCountsInARangeThatStartedWhileItWaited) {
  Stage stage;
  const Route upper = stage.Call(wire::Split{"m"}).value();
  stage.Pass(1s);
  const wire::Write pending = stage.TimelyAttempt({Put("a")}, kOther);
  stage.BecomeDue();
  stage.StallWitnesses(60ms);
  stage.Get("a");
  stage.Begin(pending);
  // Its start record commits once the third replica is back.
  for (const size_t index : {0, 1}) stage.memory(index).set_etcd_away(true);
  stage.Freeze(2, 0ms, 30ms);
  const std::optional<Code>& taken = stage.Begin(wire::Take{upper.range, upper.epoch + 1});
  stage.Pass(10ms);
  ASSERT_EQ(taken, std::nullopt);
  std::optional<Fixed64> hold;
  stage.BeginCall(wire::HoldLane{.freeze = true}, [&](const auto& result) {
    ASSERT_TRUE(result.ok());
    hold = result.reply.hold;
  });
  stage.Pass(100ms);
  ASSERT_EQ(stage.Call(wire::ReleaseLane{hold.value()}).value().parts.size(), 2);
  EXPECT_EQ(stage.WriteLate({Put("x")}), Code::kBusy);
}

TEST_F(OvertakenWrites, AWriteThatInsistsGetsThroughAmidReadsHoweverSlowItIs) {
  Stage stage;
  const auto insist = [&] {
    wire::Write write = stage.Attempt({kClear});
    write.insists = {true};
    return stage.Ask(write);
  };
  stage.BecomeDue();
  stage.Get("k");
  EXPECT_EQ(insist(), Code::kBusy);
  stage.BecomeDue();
  EXPECT_EQ(stage.Ask(wire::Get{.key = "k"}), Code::kRetry);
  EXPECT_EQ(stage.Ask(wire::Scan{.limit = 1}), Code::kRetry);
  EXPECT_EQ(stage.Ask(stage.TimelyAttempt({Put("k")}, kOther)), Code::kRetry);
  EXPECT_EQ(stage.Ask(wire::Get{.key = "a"}), Code::kOk);
  EXPECT_EQ(insist(), Code::kOk);
  EXPECT_EQ(stage.Ask(wire::Get{.key = "k"}), Code::kOk);
}

TEST_F(OvertakenWrites, ItsKeysAreKeptOnlyBrieflyAndForALaterDueTime) {
  for (const Duration wait : {0ms, 600ms}) {
    Stage stage;
    stage.BecomeDue();
    stage.Get("k");
    wire::Write write = stage.Attempt({kClear});
    write.insists = {true};
    ASSERT_EQ(stage.Ask(write), Code::kBusy);
    if (wait > 0ms) {
      stage.BecomeDue();
      stage.Pass(wait);
      EXPECT_EQ(stage.Ask(wire::Get{.key = "k"}), Code::kOk);
    }
    EXPECT_EQ(stage.WriteLate({kClear}), Code::kBusy);
  }
}

TEST_F(OvertakenWrites, NorAreTheyKeptOnceItHasEndedWithoutEffect) {
  const Steps steps = {{Kind::kPut, "k", "late", Operation::Condition::kPresent}};
  for (const bool in_doubt : {false, true}) {
    Stage stage;
    stage.BecomeDue();
    stage.Get("k");
    wire::Write write = stage.Attempt(steps);
    write.insists = {true};
    write.in_doubt = in_doubt;
    ASSERT_EQ(stage.Ask(write), in_doubt ? Code::kOk : Code::kBusy);
    if (!in_doubt) {
      write = stage.TimelyAttempt(steps, kOwn);
      write.insists = {true};
      ASSERT_EQ(stage.Ask(write), Code::kOk);
    }
    EXPECT_EQ(stage.Ask(wire::Get{.key = "k"}), Code::kOk);
  }
}

TEST_F(OvertakenWrites, OnlyTwoSendersAtOneKeyWaitForTheWitnesses) {
  Stage stage;
  stage.StallWitnesses(80ms);
  const auto waits = [&](const auto& request) {
    const std::optional<Code>& code = stage.Begin(request);
    stage.Pass(5ms);
    return !code;
  };
  EXPECT_FALSE(waits(stage.TimelyAttempt({Put("{g}a")}, kOwn)));
  EXPECT_FALSE(waits(stage.TimelyAttempt({Put("{g}a")}, kOwn)));
  EXPECT_FALSE(waits(stage.TimelyAttempt({Put("{g}b")}, kOther)));
  EXPECT_FALSE(waits(wire::Get{.key = "{g}a"}));
  EXPECT_TRUE(waits(stage.TimelyAttempt({Put("{g}a")}, kOwn)));
  EXPECT_TRUE(waits(wire::Scan{.limit = 1}));
  EXPECT_FALSE(waits(wire::Scan{{"a", "b"}, 1}));
}

TEST_F(OvertakenWrites, AHeldWriteKeepsThoseThatFollowItInOrder) {
  Stage stage;
  stage.StallWitnesses(40ms);
  stage.Get("{g}a");
  const wire::Write first = stage.TimelyAttempt({Put("{g}a")}, kOwn);
  wire::Write next = stage.TimelyAttempt({Put("{g}b")}, kOwn);
  next.after_distance = 1;
  const std::optional<Code>& held = stage.Begin(first);
  const std::optional<Code>& follower = stage.Begin(next);
  stage.Pass(5ms);
  ASSERT_EQ(held, std::nullopt);
  stage.Pass(100ms);
  EXPECT_EQ(held, Code::kOk);
  EXPECT_EQ(follower, Code::kOk);
}

}  // namespace
}  // namespace weir::sim
