#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

struct RefusedMultiGetTest : testing::Test, TestCluster {};

TEST_F(RefusedMultiGetTest, AsksAgainOnlyWhileLargeValuesArrive) {
  data["a"] = std::string(kValueSizeMax, 'v');
  for (const int refusal_count : {1, 2}) {
    script = [left = refusal_count](const Call& call) mutable {
      call.type == kGet&& call.key == "b" && left-- > 0 ? call.Fail(Code::kBusy) : call.Serve();
    };
    EXPECT_EQ(Await(MultiGet({"a", "b"})), refusal_count == 1 ? kOk : kBusy);
  }
}

TEST_F(RefusedMultiGetTest, CountsValuesThatArriveAfterTheRefusal) {
  data["b"] = std::string(kValueSizeMax, 'v');
  Next(kGet, 2, [&](const Call& call) {
    call.key == "a" ? call.Fail(Code::kBusy) : After(200ms, [call] { call.Serve(); });
  });
  EXPECT_EQ(Await(MultiGet({"a", "b"})), kOk);
}

TEST_F(RefusedMultiGetTest, LeavesNoLookupRunning) {
  for (const Code code : {Code::kBusy, Code::kDamaged, Code::kExpired}) {
    Next(kGet, 2, [&](const Call& call) {
      call.key == "a" ? call.Fail(code, "why") : After(200ms, [call] { call.Serve(); });
    });
    const Answer& answer = MultiGet({"a", "b"});
    EXPECT_EQ(Await(answer) == kOk, code == Code::kExpired);
    EXPECT_EQ(answer.message, code == Code::kExpired ? "" : "why");
    EXPECT_GE(answer.wait, 200ms);
  }
}

TEST_F(RefusedMultiGetTest, ThenAsksForFewLargeValuesAtATime) {
  data["b"] = std::string(kValueSizeMax, 'v');
  int refusal_count = 0;
  script = [&, free_at = loop.now()](const Call& call) mutable {
    if (call.type != kGet || call.key != "b") return call.Serve();
    if (free_at > loop.now() + 1s) {
      ++refusal_count;
      return call.Fail(Code::kBusy);
    }
    free_at = std::max(free_at, loop.now()) + 600ms;
    After(free_at - loop.now(), [call] { call.Serve(); });
  };
  std::vector<std::string> keys(9, "b");
  keys.front() = "a";
  EXPECT_EQ(Await(MultiGet(keys)), kOk);
  EXPECT_EQ(refusal_count, 6);
}

TEST_F(RefusedMultiGetTest, OutwaitsTheValuesThatItGaveUp) {
  data["b"] = std::string(kValueSizeMax, 'v');
  script = [&, free_at = loop.now()](const Call& call) mutable {
    if (call.type != kGet || call.key != "b") return call.Serve();
    free_at = std::max(free_at, loop.now()) + 400ms;
    After(free_at - loop.now(), [call] { call.Serve(); });
  };
  std::vector<std::string> keys(20, "b");
  keys.front() = "a";
  EXPECT_EQ(Await(MultiGet(keys)), kOk);
}

TEST_F(RefusedMultiGetTest, KeepingItsSnapshotFetchesNoValue) {
  int value_count = 0;
  script = [&](const Call& call) {
    if (call.type != kGet || call.presence_only) return call.Serve();
    ++value_count;
    After(900ms, [call] { call.Serve(); });
  };
  EXPECT_EQ(Await(MultiGet({"a", "b"})), kOk);
  EXPECT_EQ(value_count, 2);
}

}  // namespace
}  // namespace weir::client::test
