#include "compute/owner/transactions/intake.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "common/rpc/test_loop.h"

namespace weir::owner {
namespace {

using Verdict = Intake::Verdict;

// The parts serve one transaction after another, at the end of a path.
class IntakeTest : public testing::Test {
 protected:
  static constexpr Duration kTick = 1ms;
  static constexpr Duration kCost = 100us;
  static constexpr int kCapacity = kTick / kCost;  // In a tick.

  // So many arrive in each tick. The counts are of this call.
  void Offer(int count, Duration length) {
    ended_count_ = queued_count_ = shed_count_ = 0;
    longest_ = 0ns;
    for (const Instant end = loop_.now() + length; loop_.now() < end; loop_.RunFor(kTick)) {
      while (!under_way_.empty() && under_way_.begin()->first <= loop_.now()) {
        Intake::OnVotes(under_way_.begin()->second);
        under_way_.erase(under_way_.begin());
        ++ended_count_;
      }
      for (int i = 0; i < count; ++i) Arrive();
    }
  }

  void Arrive() {
    if (intake_.Passes(path_ / 4)) return Begin();
    ++queued_count_;
    intake_.Wait(this, [this](Verdict verdict) {
      verdict == Verdict::kBegin ? Begin() : void(++shed_count_);
    });
  }

  void Begin() {
    if (stuck_odds_ != 0 && ++begun_count_ % stuck_odds_ == 0)
      return stuck_.push_back(intake_.Begin());
    free_at_ = std::max(free_at_, loop_.now()) + kCost;
    longest_ = std::max(longest_, free_at_ + path_ - loop_.now());
    under_way_.emplace(free_at_ + path_, intake_.Begin());
  }

  rpc::TestLoop loop_;
  Intake intake_{loop_};
  Duration path_ = 4ms;
  int stuck_odds_ = 0;
  Instant free_at_;
  std::multimap<Instant, Intake::Ticket> under_way_;  // By their ends.
  std::vector<Intake::Ticket> stuck_;
  int begun_count_ = 0;
  int ended_count_ = 0;
  int queued_count_ = 0;
  int shed_count_ = 0;
  Duration longest_{};
};

TEST_F(IntakeTest, NoneWaitsBelowTheCapacityOnAShortPathOrALongOne) {
  for (const Duration path : {4ms, 200ms}) {
    path_ = path;
    Offer(kCapacity * 8 / 10, 10s);
    Offer(kCapacity * 8 / 10, 1s);
    EXPECT_EQ(queued_count_, 0);
  }
}

TEST_F(IntakeTest, AnOverloadKeepsThePartsBusyAndTheirQueueShort) {
  Offer(5 * kCapacity, 1s);
  Offer(5 * kCapacity, 1s);
  EXPECT_NEAR(ended_count_, 1000 * kCapacity, 10 * kCapacity);
  EXPECT_NEAR(shed_count_, 4000 * kCapacity, 200 * kCapacity);
  EXPECT_LT(longest_, 50ms);
}

TEST_F(IntakeTest, ABurstIsServedAtTheFullRateAndNotShed) {
  for (int i = 0; i < 400 * kCapacity; ++i) Arrive();
  Offer(0, 410ms);
  EXPECT_EQ(ended_count_, 400 * kCapacity);
}

TEST_F(IntakeTest, SomeThatAreStuckHoldUpNoOthers) {
  stuck_odds_ = 3;
  Offer(kCapacity, 2s);
  Offer(kCapacity, 1s);
  EXPECT_EQ(queued_count_, 0);
}

TEST_F(IntakeTest, OthersBeginEvenIfAllAreStuck) {
  while (intake_.Passes(1ms)) stuck_.push_back(intake_.Begin());
  Arrive();
  Offer(0, 150ms);
  EXPECT_EQ(ended_count_, 1);
}

TEST_F(IntakeTest, ARangeThatIsLostTakesOnlyItsOwnOut) {
  std::vector<std::pair<int, Verdict>> heard;
  const std::array<int, 2> ranges{};
  for (const int i : {0, 1, 2})
    intake_.Wait(&ranges[i % 2], [&heard, i](Verdict verdict) { heard.emplace_back(i, verdict); });
  intake_.Drop(&ranges[1]);
  loop_.RunFor(kTick);
  EXPECT_EQ(heard,
            (decltype(heard){{1, Verdict::kDropped}, {0, Verdict::kBegin}, {2, Verdict::kBegin}}));
}

}  // namespace
}  // namespace weir::owner
