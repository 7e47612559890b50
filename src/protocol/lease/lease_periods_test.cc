#include "protocol/lease/lease_periods.h"

#include <gtest/gtest.h>

#include <set>

namespace weir::lease {
namespace {

constexpr Duration kLength = LeasePeriods::LengthFor(15ms);

class LeasePeriodsTest : public testing::Test, protected io::Loop {
 protected:
  LeasePeriodsTest() : Loop(1) {
    BeginTurn(Instant(1h));
    Run(3s);
  }

  uint64_t WallTime() const override { return 0; }
  Instant ExactNow() const override { return now() + frozen_in_turn_; }
  void Post(Task task) override { Defer(std::move(task)); }
  std::unique_ptr<io::Stream> Dial(const io::Endpoint& /*endpoint*/) override { return nullptr; }

  // Witnesses answer within a millisecond.
  void Run(Duration length) {
    for (const Instant end = now() + length; now() < end;) {
      BeginTurn(now() + 1ms);
      Answer();
      FinishTurn();
    }
  }
  void Answer() {
    for (const Instant asked : std::exchange(questions_, {})) {
      for (const std::string& witness : answering_) {
        lease_periods_.OnAnswer(witness, asked, (now().time_since_epoch() + their_lead_).count());
      }
    }
  }
  void Freeze(Duration length) { BeginTurn(now() + length); }

  std::set<std::string> answering_ = {"a", "b", "c"};
  std::vector<Instant> questions_;
  Duration their_lead_ = 1000h;
  Duration frozen_in_turn_{};
  LeasePeriods lease_periods_{
      *this, kLength, /*quorum=*/2,
      [this](Instant asked, bool /*overdue*/) { questions_.push_back(asked); }};
};

TEST_F(LeasePeriodsTest, AFalseAlarmEndsNoLeasePeriodAndTheBoundEndsAny) {
  for (Duration phase = 100ms; phase < 130ms; phase += 1ms) {
    const LeasePeriod lease_period = lease_periods_.current();
    Freeze(60ms);
    Run(phase);
    EXPECT_EQ(lease_periods_.current(), lease_period);
    const Instant frozen = now();
    EXPECT_LE(lease_periods_.standing().expiry, frozen + 90ms);
    Freeze(90ms);
    Run(phase);
    EXPECT_EQ(lease_periods_.current(), lease_period + 1);
    EXPECT_EQ(lease_periods_.UnbrokenSince(frozen + 90ms), kNoLeasePeriod);
    EXPECT_EQ(lease_periods_.UnbrokenSince(now()), lease_period + 1);
  }
}

TEST_F(LeasePeriodsTest, TakesAQuorum) {
  answering_.erase("a");
  Run(1s);
  EXPECT_EQ(lease_periods_.current(), 1);
  answering_.erase("b");
  Run(1s);
  EXPECT_EQ(lease_periods_.current(), kNoLeasePeriod);
  answering_.insert("a");
  Run(kLength);
  EXPECT_EQ(lease_periods_.current(), 2);
}

TEST_F(LeasePeriodsTest, AFreezeInsideATurnIsNoticed) {
  const Instant expiry = lease_periods_.standing().expiry;
  lease_periods_.Hasten();
  Run(1ms);
  frozen_in_turn_ = expiry - now();
  Answer();
  EXPECT_NE(lease_periods_.current(), 1);
}

TEST_F(LeasePeriodsTest, WitnessesRevealAPauseThatStoppedThisClock) {
  their_lead_ += 100ms;
  Run(kLength);
  EXPECT_EQ(lease_periods_.current(), 2);
}

TEST_F(LeasePeriodsTest, ANewProcessHasNoLeasePeriodUntilItsWitnessesAnswer) {
  LeasePeriods alone(*this, kLength, /*quorum=*/2, [](Instant /*asked*/, bool /*overdue*/) {});
  Run(kLength);
  EXPECT_EQ(alone.current(), kNoLeasePeriod);
}

TEST_F(LeasePeriodsTest, AWitnessMayRestartWithAnotherClock) {
  their_lead_ += 100'000h;
  Run(kLength);
  their_lead_ = 0h;
  Run(kLength);
  EXPECT_EQ(lease_periods_.current(), 1);
}

}  // namespace
}  // namespace weir::lease
