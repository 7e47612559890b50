// What a port tells owners about when its writes are due.

#include <fmt/core.h>

#include "client/routing/locator.h"
#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

constexpr Duration kLength = 90ms;

// Unless `is_contended` is cleared, others use all keys all the time, so owners refuse every write
// that is overdue.
struct LateWrites : testing::Test, TestCluster {
  explicit LateWrites(Duration lease_length = kLength) : length(lease_length) {
    loop.wire_version = io::kWireVersion;
    router = MakeRouter(loop, {"a"}, Shedding::kOff, &origin);
    script = [this](const Call& call) { Judge(call); };
    loop.RunFor(100ms);
    EXPECT_EQ(Await(Send("k", "first")), kOk);
  }
  ~LateWrites() override { router.reset(); }

  const Answer& Send(std::string_view key, std::string_view value) {
    origin.birth = {loop.now(), lease.current()};
    return Put(key, value);
  }
  void Judge(const Call& call) {
    if (call.type != kWrite) return call.Serve();
    last_due = call.due;
    if (!call.withdrawn && (!is_contended || call.due > loop.now())) return call.Serve();
    if (call.in_doubt) return call.Reply(wire::Write::Reply{wire::kRefusedOutcomes});
    call.Fail(Code::kBusy, wire::Write::kOvertaken);
  }
  // The owner answers other calls meanwhile.
  void HoldNextWrite(Duration time) {
    script = [this, time, is_first = true](const Call& call) mutable {
      if (call.type != kWrite || !std::exchange(is_first, false)) return Judge(call);
      After(time, [this, call] { Judge(call); });
    };
  }
  void Stall(const std::string& node, Duration time) {
    loop.stalled.insert(node);
    After(time, [this, node] { loop.stalled.erase(node); });
  }
  void FallSilent(Duration time) {
    has_contact = false;
    loop.RunFor(time);
    has_contact = true;
    loop.RunFor(kLength);
  }
  void BeginLoad() {
    router->ActFor(7);
    router->patient_parties().Set(7, loop.now() + 1min);
  }

  const Duration length;
  bool is_contended = true;
  bool has_contact = true;
  std::vector<std::string> missed;
  Duration witness_lead{};
  Instant last_due;
  lease::LeasePeriods lease{loop, length, [this](Instant asked, auto /*urgency*/) {
                              if (!has_contact) return;
                              const uint64_t time = clock.Read() + witness_lead.count();
                              lease.OnReading("witness", {time, asked, asked});
                              lease.OnContact({.at = asked, .unreached = missed});
                            }};
  lease::Origin origin{lease};
};

TEST_F(LateWrites, NothingMovesTheDueTimeOfAnOrdinaryWrite) {
  std::vector<Instant> due_times;
  script = [&](const Call& call) {
    if (call.type != kWrite) return call.Serve();
    due_times.push_back(call.due);
    call.Fail(Code::kRetry);
  };
  const Instant born = loop.now();
  EXPECT_EQ(Await(Send("k", "late")), kBusy);
  EXPECT_GT(due_times.size(), 20);
  for (const Instant due : due_times) {
    EXPECT_LE(due, born + kLength);
    EXPECT_GE(due, born + kLength * 2 / 3);
  }
}

struct LateWritesUnderALongLease : LateWrites {
  LateWritesUnderALongLease() : LateWrites(9s) {}
};

TEST_F(LateWritesUnderALongLease, OneIsOverdueByTheTimeItEndsAsUnknown) {
  Instant first_due;
  script = [&](const Call& call) {
    if (call.type != kWrite) return call.Serve();
    if (first_due == Instant()) first_due = call.due;
  };
  const Instant born = loop.now();
  EXPECT_EQ(Await(Send("k", "held")), kUnknown);
  EXPECT_GT(first_due, born + 3s);
  EXPECT_LT(first_due, loop.now());
}

TEST_F(LateWrites, AnOvertakenOneIsNotSentAgain) {
  HoldNextWrite(200ms);
  const Answer& answer = Send("k", "late");
  EXPECT_EQ(Await(answer), kBusy);
  EXPECT_EQ(answer.message, wire::Write::kOvertaken);
  EXPECT_EQ(call_counts[kWrite], 2);
}

TEST_F(LateWrites, OldInputWasDueWhenTheFirstSilenceHadLastedALease) {
  is_contended = false;
  const lease::LeasePeriod before = lease.current();
  const Instant cut = loop.now();
  FallSilent(1s);
  FallSilent(1s);
  origin.birth = {loop.now(), before};
  EXPECT_EQ(Await(Put("k", "old")), kOk);
  EXPECT_LE(last_due, cut + kLength);
  EXPECT_GE(last_due, cut + kLength * 2 / 3);
}

TEST_F(LateWrites, AfterAPauseThatStoppedTheClockItIsRefused) {
  is_contended = false;
  const lease::Birth birth{loop.now(), lease.current()};
  witness_lead += 1s;
  loop.RunFor(1s);
  origin.birth = birth;
  EXPECT_EQ(Await(Put("k", "old")), kBusy);
  EXPECT_EQ(data["k"], "first");
}

TEST_F(LateWrites, AndNewWritesAreInTime) {
  witness_lead += 1s;
  clock_lead += 1s;
  loop.RunFor(200ms);
  EXPECT_EQ(Await(Send("k", "new")), kOk);
}

TEST_F(LateWrites, SoIsTheFirstAfterALongRest) {
  loop.RunFor(200s);
  EXPECT_EQ(Await(Send("k", "new")), kOk);
}

TEST_F(LateWrites, ANewConnectionDoesNotHideThatOneIsOverdue) {
  const lease::Birth birth{loop.now(), lease.current()};
  loop.Break("a");
  loop.RunFor(1s);
  origin.birth = birth;
  is_contended = false;
  EXPECT_EQ(Await(Put("k", "late")), kOk);
  EXPECT_LE(last_due, birth.at + kLength);
}

TEST_F(LateWrites, AnOwnerOfTheLastReleaseGetsOnlyThoseOfTheCurrentLeasePeriod) {
  is_contended = false;
  loop.wire_version = io::kWireVersionMin;
  loop.Break("a");
  loop.RunFor(10ms);
  EXPECT_EQ(Await(Send("k", "timely")), kOk);
  origin.birth.at -= kLength;
  EXPECT_EQ(Await(Put("k", "slow")), kOk);
  EXPECT_GT(last_due, loop.now());
  EXPECT_LE(last_due, lease.standing().expiry);
  FallSilent(200ms);
  EXPECT_EQ(Await(Put("k", "old")), kBusy);
  EXPECT_EQ(data["k"], "slow");
}

// A call on a connection that is still being made has only the fields of the last release.
TEST_F(LateWrites, ThoseWhoseConnectionBreaksBeforeTheyLeaveDoNotSeemInTime) {
  loop.RunFor(2 * kLength);
  origin.birth = {loop.now() - kLength - 50ms, lease.current()};
  std::vector<Instant> dues;
  script = [&](const Call& call) {
    if (call.type == kWrite) dues.push_back(call.due);
    Judge(call);
  };
  for (int count = 0; count < 100; ++count) Put(fmt::format("k{}", count), "late");
  loop.Break("a");
  Drain();
  ASSERT_FALSE(dues.empty());
  EXPECT_LE(std::ranges::max(dues), origin.birth.at + kLength);
}

TEST_F(LateWrites, OneThatAwaitsASilentLanesClockFindsItsSuccessor) {
  router->locator().AddNodes({{.address = "b"}});
  loop.RunFor(20s);
  Stall("a", 1min);
  Move("k", "b");
  EXPECT_EQ(Await(Send("k", "new")), kOk);
}

TEST_F(LateWrites, OneInDoubtIsSettledWithoutALease) {
  router->locator().AddNodes({{.address = "b"}});
  script = [this](const Call& call) {
    if (call.type != kWrite || call.node != "a") return Judge(call);
    has_contact = false;
    Move("k", "b");
    Kill("a");
  };
  EXPECT_EQ(Await(Send("k", "new")), kBusy);
}

TEST_F(LateWrites, OneThatWasGivenUpCausesNoMoreCalls) {
  script = [this](const Call& call) {
    call.type == kWrite ? After(1s, [call] { call.Fail(Code::kUncertain); }) : call.Serve();
  };
  EXPECT_EQ(Await(Send("k", "new")), kUnknown);
  Kill("a");
  loop.RunFor(100ms);
  const int dial_count = loop.dial_counts["a"];
  loop.RunFor(10s);
  EXPECT_EQ(loop.dial_counts["a"], dial_count);
}

TEST_F(LateWrites, EveryCallOfAReadNamesItsOwnParty) {
  Split("m", "b");
  for (const char* key : {"a", "b", "c", "d", "x"}) data[key] = "v";
  EXPECT_EQ(Await(Get("x")), kOk);  // A call that opens a connection names no party.
  std::set<uint64_t> parties;
  script = [&](const Call& call) {
    if (call.party) parties.insert(*call.party);
    call.Serve();
  };
  router->ActFor(7);
  Get("k");
  MultiGet({"a", "x"});
  Scan({});
  Open({});
  router->ActFor(8);
  Drain();
  EXPECT_EQ(parties, std::set<uint64_t>{7});
}

TEST_F(LateWrites, APatientOneIsNotSentAgainEither) {
  BeginLoad();
  HoldNextWrite(2s);
  EXPECT_EQ(Await(Send("k", "abandoned")), kBusy);
  EXPECT_EQ(data["k"], "first");
}

TEST_F(LateWrites, NorAfterASilenceOrAMissedOwner) {
  BeginLoad();
  HoldNextWrite(1s);
  const Answer& answer = Send("k", "late");
  FallSilent(200ms);
  EXPECT_EQ(Await(answer), kBusy);
  Stall("a", 200ms);
  EXPECT_EQ(Await(Send("k", "late")), kBusy);
  EXPECT_EQ(data["k"], "first");
}

TEST_F(LateWrites, NorIsALongCommand) {
  origin.is_long = true;
  HoldNextWrite(2s);
  EXPECT_EQ(Await(Send("k", "abandoned")), kBusy);
  EXPECT_EQ(data["k"], "first");
}

// A reservation would keep all other connections off a hot account.
TEST_F(LateWrites, OnlyALongCommandInsists) {
  BeginLoad();
  std::vector<bool> insisted;
  script = [&](const Call& call) {
    if (call.type == kWrite) insisted.push_back(call.insists);
    Judge(call);
  };
  for (const bool is_long : {false, true}) {
    origin.is_long = is_long;
    origin.birth = {loop.now(), lease.current()};
    router->Transact(std::vector(100, Operation{Operation::Kind::kPut, "k", "v"}),
                     [](Status /*status*/, auto /*outcomes*/) {});
    loop.RunFor(10ms);
  }
  EXPECT_EQ(insisted, (std::vector{false, true}));
}

TEST_F(LateWrites, ALoadArrivesOverALinkThatItFillsForLongerThanALease) {
  is_contended = false;
  BeginLoad();
  loop.request_bytes_per_10ms = 20 * kKiB;
  for (int count = 0; count < 1000; ++count)
    Send(fmt::format("k{}", count), std::string(1000, 'v'));
  Drain();
  EXPECT_EQ(data.size(), 1001);
}

TEST_F(LateWrites, APatientOneThatIsOldForItsRangeIsRefusedAtOnce) {
  BeginLoad();
  missed = {"m1", "m2"};
  loop.RunFor(2 * kLength);
  script = [](const Call& call) {
    call.type == kWrite ? call.Fail(Code::kBusy, wire::Write::kOutOfTouch) : call.Serve();
  };
  const Instant sent = loop.now();
  EXPECT_EQ(Await(Send("k", "old")), kBusy);
  EXPECT_LT((loop.now() - sent) / 1ms, 100);
}

}  // namespace
}  // namespace weir::client::test
