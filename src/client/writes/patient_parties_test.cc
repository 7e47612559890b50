#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

struct PatientPartyTest : testing::Test, TestCluster {
  void BePatientFor(Duration length) {
    router->ActFor(7);
    router->patient_parties().Set(7, loop.now() + length);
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

}  // namespace
}  // namespace weir::client::test
