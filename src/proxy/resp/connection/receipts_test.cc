#include "proxy/resp/connection/receipts.h"

#include <gtest/gtest.h>

namespace weir::resp {
namespace {

struct FakeOutflow final : io::Outflow {
  uint64_t output_size() const override { return size; }
  State AskKernel() const override { return state; }

  uint64_t size = 0;
  State state;
};

struct ReceiptsTest : testing::Test {
  ReceiptsTest() { progress.Excuse(now); }

  // Each step has a reply, and ends when all but the last `lag` of them have been acknowledged.
  void Run(int step_count, uint64_t lag) {
    for (; step_count > 0; --step_count) {
      ++outflow.size;
      receipts.OnReplies(now);
      now += 15ms;
      if (outflow.size > outflow.state.arrived_size + lag) {
        outflow.state.arrived_size = outflow.size - lag;
        outflow.state.acknowledged_by = now;
      }
      receipts.Collect(now);
    }
  }
  bool IsInTime() const { return now < progress.Renewed(birth) + progress.length(); }

  const Instant birth = Instant() + 1h;
  Instant now = birth;
  FakeOutflow outflow;
  lease::Progress progress{90ms};
  Receipts receipts{&outflow, progress};
};

TEST_F(ReceiptsTest, RepliesThatArriveKeepAWriteInTime) {
  Run(100, /*lag=*/3);
  EXPECT_TRUE(IsInTime());
}

TEST_F(ReceiptsTest, RepliesThatArriveAfterAGapDoNot) {
  Run(6, /*lag=*/100);
  EXPECT_FALSE(IsInTime());
  Run(10, /*lag=*/0);
  EXPECT_FALSE(IsInTime());
}

TEST_F(ReceiptsTest, AFarClientsRoundTripIsNoGap) {
  outflow.state.least_round_trip = 60ms;
  Run(100, /*lag=*/4);
  Run(100, /*lag=*/6);
  EXPECT_TRUE(IsInTime());
}

TEST_F(ReceiptsTest, NorIsAQueueOfRepliesThatMoves) {
  outflow.state.is_backed_up = true;
  for (uint64_t lag = 0; lag < 50; ++lag) Run(2, lag);
  EXPECT_TRUE(IsInTime());
  Run(6, /*lag=*/1000);
  EXPECT_FALSE(IsInTime());
}

TEST_F(ReceiptsTest, NorAClientThatLeavesItsRepliesUnread) {
  outflow.state.is_backed_up = outflow.state.peer_is_full = true;
  Run(100, /*lag=*/1000);
  EXPECT_TRUE(IsInTime());
}

}  // namespace
}  // namespace weir::resp
