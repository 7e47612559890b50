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

TEST_F(DispatcherTest, OneUnansweredCallAmongManyEndsWithItsPatience) {
  AnswerReadsAfter(5ms);
  ReadFor(500ms);
  const Answer& lost = Get("lost");
  ReadFor(3100ms);
  EXPECT_EQ(lost.code, kBusy);
  EXPECT_EQ(lost.message, "a did not answer");
  EXPECT_GE(lost.wait, 2990ms);
}

}  // namespace
}  // namespace weir::client::test
