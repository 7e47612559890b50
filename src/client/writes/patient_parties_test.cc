#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

struct PatientPartyTest : testing::Test, TestCluster {
  void BePatientFor(Duration length) {
    router->ActFor(7);
    router->patient_parties().Set(7, loop.now() + length);
  }

  // The connection breaks at the first write. The owner then refuses all for so long.
  void BreakAndRefuseFor(Duration length, Code refusal) {
    script = [=, this, end = loop.now() + length, is_first = true](const Call& call) mutable {
      if (call.value.empty() || loop.now() >= end) return call.Serve();
      if (std::exchange(is_first, false)) return loop.Break("a");
      if (!call.in_doubt) return call.Fail(refusal);
      call.Reply(wire::Write::Reply{wire::kRefusedOutcomes});
    };
  }
};

TEST_F(PatientPartyTest, ItsWritesWaitForABusyOwnerAndKeepTheirOrder) {
  for (const Code refusal : {Code::kBusy, Code::kRetry}) {
    applied.clear();
    BePatientFor(1min);
    script = [&, end = loop.now() + 7s](const Call& call) {
      if (call.value.empty() || loop.now() >= end) return call.Serve();
      call.Fail(call.value == "1" ? refusal : Code::kOutOfOrder);
    };
    const Answer& first = Put("k", "1");
    EXPECT_EQ(Await(Put("k", "2")), kOk);
    EXPECT_EQ(first.code, kOk);
    EXPECT_EQ(applied, (Rows{{"k", "1"}, {"k", "2"}}));
  }
}

TEST_F(PatientPartyTest, InTheEndItIsToldTheOwnersReason) {
  EXPECT_EQ(Await(Get("k")), kOk);
  script = [](const Call& call) { call.Fail(Code::kBusy, "full"); };
  BePatientFor(4s);
  const Answer& answer = Put("k", "1");
  router->ActFor(8);
  const Answer& others = Put("j", "1");
  EXPECT_EQ(Await(answer), kBusy);
  EXPECT_EQ(answer.message, "full");
  EXPECT_NEAR(answer.wait / 1ms, 4000, 50);
  EXPECT_EQ(others.code, kBusy);
  EXPECT_LT(others.wait, 1ms);
}

TEST_F(PatientPartyTest, AtAPortALaterConnectionsWriteDoesNotOvertakeIt) {
  lease::LeasePeriods lease(loop, 90ms, [](Instant /*asked*/, auto /*urgency*/) {});
  lease::Origin origin{lease};
  router = MakeRouter(loop, {"a"}, Shedding::kOff, &origin);
  script = [&, end = loop.now() + 300ms](const Call& call) {
    call.value == "old" && loop.now() < end ? call.Fail(Code::kBusy) : call.Serve();
  };
  BePatientFor(4s);
  const Answer& old = Put("k", "old");
  router->ActFor(8);
  EXPECT_EQ(Await(Put("k", "new")), kOk);
  EXPECT_EQ(Await(old), kOk);
  EXPECT_EQ(applied, (Rows{{"k", "old"}, {"k", "new"}}));
  router.reset();
}

TEST_F(PatientPartyTest, ItsWaitingWritesLetTheFloorRise) {
  uint64_t floor_distance_max = 0;
  script = [&, end = loop.now() + 3s](const Call& call) {
    floor_distance_max = std::max(floor_distance_max, call.floor_distance);
    call.value == "1" && loop.now() < end ? call.Fail(Code::kBusy) : call.Serve();
  };
  BePatientFor(4s);
  Put("k", "1");
  const Answer& second = Put("k", "2");
  loop.RunFor(2s);
  router->ActFor(8);
  EXPECT_EQ(Await(Put("j", "3")), kOk);
  EXPECT_EQ(Await(second), kOk);
  EXPECT_LT(Duration(floor_distance_max), 100ms);
  EXPECT_EQ(applied, (Rows{{"j", "3"}, {"k", "1"}, {"k", "2"}}));
}

TEST_F(PatientPartyTest, AWriteWaitsOnAlthoughTheOneBehindItIsInDoubt) {
  script = [&, end = loop.now() + 2s](const Call& call) {
    if (call.value.empty() || loop.now() >= end) return call.Serve();
    call.Fail(call.value == "1" ? Code::kBusy : Code::kUncertain);
  };
  BePatientFor(4s);
  Put("k", "1");
  EXPECT_EQ(Await(Put("k", "2")), kOk);
  EXPECT_EQ(applied, (Rows{{"k", "1"}, {"k", "2"}}));
}

TEST_F(PatientPartyTest, ItsWritesInDoubtWaitForABusyOwnerToo) {
  BePatientFor(1min);
  BreakAndRefuseFor(7s, Code::kBusy);
  const Answer& first = Put("k", "1");
  EXPECT_EQ(Await(Put("k", "2")), kOk);
  EXPECT_EQ(first.code, kOk);
  EXPECT_EQ(applied, (Rows{{"k", "1"}, {"k", "2"}}));
}

TEST_F(PatientPartyTest, AndAreSettledOnceWaitingIsNoUse) {
  for (const auto& [patience, refusal, wait] :
       {std::tuple(8s, Code::kBusy, 8s), {60s, Code::kBusy, 20s}, {60s, Code::kTooLarge, 0s}}) {
    BePatientFor(patience);
    BreakAndRefuseFor(1min, refusal);
    const Answer& answer = Put("k", "1");
    EXPECT_EQ(Await(answer), kBusy);
    EXPECT_NEAR(answer.wait / 1ms, wait / 1ms, 200);
  }
}

}  // namespace
}  // namespace weir::client::test
