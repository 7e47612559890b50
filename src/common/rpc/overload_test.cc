#include "common/rpc/overload.h"

#include <gtest/gtest.h>

#include <deque>

namespace weir::rpc {
namespace {

// A sender, a network and a server that serves 100 calls a millisecond. Half of them are reads.
struct OverloadTest : testing::Test {
  static constexpr int kCapacity = 100;

  struct Call {
    Instant made;
    Instant arrival;
    Overload::Kind kind;
  };
  struct Tally {
    int served = 0;
    int refused_reads = 0;
    int refused_writes = 0;
    Duration worst_wait{};

    int refused() const { return refused_reads + refused_writes; }
  };

  Tally Run(Duration length, int rate, int capacity = kCapacity) {
    Tally tally;
    for (const Instant end = now + length; now < end; now += 1ms) {
      for (int i = 0; i < rate; ++i)
        sent.push_back({now, now + latency, Overload::Kind{i % 2 == 0}});
      for (int left = capacity; HasInput() && left > 0; sent.pop_front()) {
        const Call& call = sent.front();
        const Duration wait =
            clock.WaitOf(now, QueueClock::StampOf(call.made + 12345ms),
                         /*input_age=*/std::exchange(is_first, false) ? now - call.arrival : 0ns,
                         now - caught_up);
        tally.worst_wait = std::max(tally.worst_wait, now - call.made - latency);
        if (overload.Refuses(now, wait, call.kind)) {
          ++(call.kind == Overload::Kind::kRead ? tally.refused_reads : tally.refused_writes);
        } else {
          ++tally.served;
          --left;
        }
      }
    }
    return tally;
  }

  bool HasInput() {
    if (!sent.empty() && sent.front().arrival <= now) return true;
    caught_up = now;
    return false;
  }

  Instant now{1h};
  Duration latency = 1ms;
  std::deque<Call> sent;
  Instant caught_up = now;
  bool is_first = true;
  QueueClock clock;
  Overload overload;
};

TEST_F(OverloadTest, ANetworkThatTurnsSlowIsRefusedNothing) {
  for (const Duration next : {1ms, 80ms, 400ms, 5ms, 2000ms}) {
    latency = next;
    EXPECT_EQ(Run(5s, 80).refused(), 0) << next / 1ms;
  }
}

TEST_F(OverloadTest, StallsAndTheirBacklogsAreRefusedNothing) {
  for (const Duration pause : {3000ms, 700ms, 900ms, 5000ms}) {
    Run(400ms, 80, /*capacity=*/0);
    EXPECT_EQ(Run(pause, 80).refused(), 0) << pause / 1ms;
  }
}

TEST_F(OverloadTest, ABurstIsRefusedNothing) {
  Run(1s, 80);
  Run(1ms, 400 * 80);
  EXPECT_EQ(Run(3s, 80).refused(), 0);
}

TEST_F(OverloadTest, AnyOverloadIsServedAtCapacityWithShortWaits) {
  for (const int rate : {110, 200, 1000}) {
    Run(1500ms, rate);
    const Tally tally = Run(3s, rate);
    EXPECT_GE(tally.served, 2990 * kCapacity) << rate;
    EXPECT_LE(tally.worst_wait, 35ms) << rate;
    Run(2s, 50);
  }
}

TEST_F(OverloadTest, ItLastsWhileTheStampsWrapAround) {
  Run(1s, 200);
  EXPECT_LE(Run(70s, 200).worst_wait, 35ms);
}

TEST_F(OverloadTest, ReadsAreRefusedFirstButNotAll) {
  Run(1s, 200);
  const Tally tally = Run(1s, 200);
  EXPECT_GT(tally.refused_reads, tally.refused_writes * 3 / 2);
  EXPECT_LT(tally.refused_reads, 80'000);
}

TEST_F(OverloadTest, AStallSoonAfterAnOverloadIsRefusedNothing) {
  Run(2s, 200);
  Run(600ms, 50);
  Run(100ms, 50, /*capacity=*/0);
  EXPECT_EQ(Run(1s, 50).refused(), 0);
}

TEST_F(OverloadTest, JitterDoesNotKeepItGoing) {
  Run(2s, 200);
  int refused = 0;
  for (int i = 0; i < 10; ++i) {
    Run(20ms, 50, /*capacity=*/0);
    refused = Run(200ms, 50).refused();
  }
  EXPECT_EQ(refused, 0);
}

TEST_F(OverloadTest, ABacklogThatHardlyDrainsIsShed) {
  Run(300ms, 99, /*capacity=*/0);
  Run(1s, 99);
  EXPECT_LE(Run(1s, 99).worst_wait, 35ms);
}

}  // namespace
}  // namespace weir::rpc
