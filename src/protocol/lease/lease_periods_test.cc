#include "protocol/lease/lease_periods.h"

#include <gtest/gtest.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

namespace weir::lease {
namespace {

constexpr Duration kLength = LeasePeriods::LengthFor(15ms);

class ManualLoop : public io::Loop {
 public:
  ManualLoop() : Loop(1) { BeginTurn(Instant(1h)); }

  uint64_t WallTime() const override { return 0; }
  void Post(Task task) override { Defer(std::move(task)); }
  std::unique_ptr<io::Stream> Dial(const io::Endpoint& /*endpoint*/) override { return nullptr; }

  void TurnAt(Instant time) {
    BeginTurn(time);
    FinishTurn();
  }
};

class LeasePeriodsTest : public testing::Test, protected ManualLoop {
 protected:
  LeasePeriodsTest() { Run(3s); }

  Instant ExactNow() const override { return now() + frozen_in_turn_; }

  // Witnesses answer within a millisecond.
  void Run(Duration length) {
    for (const Instant end = now() + length; now() < end;) {
      BeginTurn(now() + 1ms);
      their_lead_ += their_gain_per_ms_;
      Answer();
      FinishTurn();
      if (now() > other_stalled_until_) other_.TurnAt(now());
    }
  }
  void StallOther(Duration length) {
    other_stalled_until_ = now() + length;
    Run(length);
  }
  void Answer() {
    for (const Instant asked : std::exchange(questions_, {})) {
      lease_periods_.OnReading(witness_, {TheirClock(), asked, ExactNow()});
      if (has_steady_witness_)
        lease_periods_.OnReading("steady", {steady_clock_.Read(), asked, ExactNow()});
      calls_roll_ ? lease_periods_.OnContact({asked, unreached_, false, informed_at_})
                  : lease_periods_.OnSignOfLife(asked, /*stranded=*/false);
    }
  }
  uint64_t TheirClock() const { return (now().time_since_epoch() + their_lead_).count(); }
  void Freeze(Duration length) { BeginTurn(now() + length); }

  ManualLoop other_;
  Instant other_stalled_until_;
  std::string witness_ = "a";
  bool has_steady_witness_ = false;
  const Clock steady_clock_{*this};
  std::vector<std::string> unreached_;
  bool calls_roll_ = true;
  Instant informed_at_ = Instant::min();
  std::vector<Instant> questions_;
  Duration their_lead_ = 1000h;
  Duration their_gain_per_ms_{};
  Duration frozen_in_turn_{};
  LeasePeriods lease_periods_{
      *this, kLength, [this](Instant asked, auto /*urgency*/) { questions_.push_back(asked); }};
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

TEST_F(LeasePeriodsTest, ExceptionsAreTheSameThroughoutALeasePeriod) {
  unreached_ = {"b", "c"};
  Run(40ms);
  unreached_ = {};
  Run(1s);
  EXPECT_EQ(lease_periods_.current(), 1);

  unreached_ = {"b", "c"};
  const Instant cut = now();
  Run(60ms);
  EXPECT_LE(lease_periods_.standing().expiry, cut + kLength);
  Run(1s);
  EXPECT_EQ(lease_periods_.current(), 2);
  EXPECT_EQ(lease_periods_.ExceptionsOf(2).unreached, unreached_);
  EXPECT_FALSE(lease_periods_.Lasts(1));

  unreached_ = {};
  Run(25ms);
  EXPECT_EQ(lease_periods_.current(), 3);
  EXPECT_EQ(lease_periods_.ExceptionsOf(3).unreached, unreached_);
  EXPECT_FALSE(lease_periods_.Lasts(2));
}

TEST_F(LeasePeriodsTest, AllOldInputWasDueWhenTheNodesHadBeenMissedForALease) {
  const Instant expiry = lease_periods_.standing().expiry;
  unreached_ = {"b", "c"};
  Run(1s);
  unreached_ = {};
  Run(1s);
  ASSERT_EQ(lease_periods_.current(), 3);
  EXPECT_EQ(lease_periods_.ExpiryOf(1), expiry);
  EXPECT_EQ(lease_periods_.ExpiryOf(2), expiry);
}

TEST_F(LeasePeriodsTest, AnOldLeasePeriodKeepsItsExceptionsHoweverManyFollowIt) {
  const Instant expiry = lease_periods_.standing().expiry;
  unreached_ = {"b", "c"};
  Run(1s);
  for (int count = 0; count < 300; ++count) {
    informed_at_ = now();
    Run(150ms);
  }
  ASSERT_EQ(lease_periods_.current(), 302);
  EXPECT_EQ(lease_periods_.ExpiryOf(2), lease_periods_.standing().expiry);
  EXPECT_EQ(lease_periods_.ExceptionsOf(2).expiry, expiry);
  EXPECT_EQ(lease_periods_.ExceptionsOf(2).unreached, unreached_);
}

TEST_F(LeasePeriodsTest, ExceptionsDateFromLaterOnlyOnceAllNodesAreKnown) {
  unreached_ = {"b", "c"};
  Run(5s);
  EXPECT_EQ(lease_periods_.current(), 2);
  informed_at_ = now() - 1s;
  Run(5s);
  EXPECT_EQ(lease_periods_.current(), 3);
  EXPECT_TRUE(lease_periods_.Lasts(2));
  EXPECT_EQ(lease_periods_.ExceptionsOf(3).expiry, informed_at_ + kLength);
}

// The range may have left the missed nodes for unknown ones at any time since.
TEST_F(LeasePeriodsTest, SignsOfLifeDoNotDateExceptions) {
  calls_roll_ = false;
  Run(1s);
  informed_at_ = now();
  Run(1min);
  calls_roll_ = true;
  unreached_ = {"b", "c"};
  Run(1s);
  EXPECT_EQ(lease_periods_.ExceptionsOf(lease_periods_.current()).expiry, informed_at_ + kLength);
}

TEST_F(LeasePeriodsTest, NorDoesTheStartOfAProxy) {
  LeasePeriods proxy(*this, kLength, [](Instant /*asked*/, auto /*urgency*/) {});
  proxy.OnContact({.at = now(), .unreached = {"b", "c"}, .informed_at = now() - 1min});
  EXPECT_EQ(proxy.ExceptionsOf(1).expiry, now() - 1min + kLength);
}

TEST_F(LeasePeriodsTest, SignsOfLifeDoOnlyUntilAConnectionWaits) {
  calls_roll_ = false;
  Run(1s);
  EXPECT_EQ(lease_periods_.current(), 1);
  const Instant opened = now();
  StallOther(60ms);
  other_.TurnAt(now());
  lease_periods_.OnKnock(other_);
  EXPECT_LE(lease_periods_.standing().expiry, opened + kLength);
  std::optional<LeasePeriods::Caller> caller(&lease_periods_);
  Run(1min);
  EXPECT_EQ(lease_periods_.current(), kNoLeasePeriod);
  caller.reset();
  Run(1s);
  EXPECT_EQ(lease_periods_.current(), 2);
}

TEST_F(LeasePeriodsTest, AnExpiryIsRememberedUntilThisClockMayHaveStoodStill) {
  const Instant expiry = lease_periods_.standing().expiry;
  const Instant opened = now() + 500ms;
  Freeze(1s);
  Run(1s);
  EXPECT_EQ(lease_periods_.ExpiryOf(1), expiry);
  EXPECT_EQ(lease_periods_.ExpiryOf(2), lease_periods_.standing().expiry);
  EXPECT_EQ(lease_periods_.OfConnection(opened, now()), 1);

  their_lead_ += 100ms;
  Run(1s);
  EXPECT_EQ(lease_periods_.ExpiryOf(1), std::nullopt);
  EXPECT_EQ(lease_periods_.ExpiryOf(2), std::nullopt);
  EXPECT_EQ(lease_periods_.ExpiryOf(kNoLeasePeriod), std::nullopt);
}

TEST_F(LeasePeriodsTest, OneWithExceptionsEndsAsPartOfTheSilenceBeforeIt) {
  const Instant expiry = lease_periods_.standing().expiry;
  unreached_ = {"b", "c"};
  questions_.clear();
  Run(1s);
  unreached_ = {};
  Run(1s);
  ASSERT_EQ(lease_periods_.current(), 3);
  EXPECT_EQ(lease_periods_.ExpiryOf(2), expiry);
}

TEST_F(LeasePeriodsTest, ALoopThatStandsStillEndsTheLeasePeriod) {
  lease_periods_.Watch(other_);
  Run(1s);
  StallOther(60ms);
  Run(1s);
  EXPECT_EQ(lease_periods_.current(), 1);
  for (Duration phase = 100ms; phase < 130ms; phase += 1ms) {
    const LeasePeriod lease_period = lease_periods_.current();
    StallOther(kLength);
    EXPECT_FALSE(lease_periods_.MayWrite(now()));
    Run(phase);
    EXPECT_EQ(lease_periods_.current(), lease_period + 1);
  }
}

TEST_F(LeasePeriodsTest, ADoorThatStandsStillFencesOnlyThoseWhoWaitedForIt) {
  lease_periods_.WatchDoor(other_);
  Run(1s);
  const Instant opened = now();
  EXPECT_EQ(lease_periods_.OfConnection(opened, now()), 1);
  StallOther(kLength);
  EXPECT_EQ(lease_periods_.OfConnection(opened, now()), kNoLeasePeriod);
  Run(1ms);
  EXPECT_EQ(lease_periods_.OfConnection(opened, now()), kNoLeasePeriod);
  EXPECT_EQ(lease_periods_.OfConnection(now(), now()), 1);
}

TEST_F(LeasePeriodsTest, AnAnswerFromTheMidstOfAPauseDoesNotHideIt) {
  their_lead_ += 50ms;
  lease_periods_.OnReading(witness_, {TheirClock(), now() - 1ms, now()});
  their_lead_ += 50ms;
  Run(kLength);
  EXPECT_EQ(lease_periods_.current(), 2);
}

TEST_F(LeasePeriodsTest, SteadyDriftDoesNotKeepFencingAndHidesNoPause) {
  for (const Duration gain : {100us, 1400us, 2400us}) {
    their_gain_per_ms_ = gain;
    Run(200ms);
    const LeasePeriod lease_period = lease_periods_.current();
    Run(10s);
    EXPECT_EQ(lease_periods_.current(), lease_period);
    EXPECT_GT(lease_periods_.standing().confirmed, now() - kLength);
    their_lead_ += 50ms;
    lease_periods_.OnReading(witness_, {TheirClock(), now() - 1ms, now()});
    their_lead_ += 50ms;
    Run(kLength);
    EXPECT_GT(lease_periods_.current(), lease_period);
  }
}

TEST_F(LeasePeriodsTest, PausesThatFollowEachOtherAreNotTakenForDrift) {
  for (int count = 0; count < 20; ++count) {
    const LeasePeriod lease_period = lease_periods_.current();
    their_lead_ += kLength;
    Run(23ms);
    EXPECT_GT(lease_periods_.current(), lease_period);
  }
}

TEST_F(LeasePeriodsTest, AWitnessRulesOutNoPauseWithItsFirstAnswer) {
  const Instant confirmed = lease_periods_.standing().confirmed;
  lease_periods_.OnReading("new", {TheirClock(), now(), now()});
  lease_periods_.OnContact({now()});
  EXPECT_EQ(lease_periods_.standing().confirmed, confirmed);
}

TEST_F(LeasePeriodsTest, AStretchThatNoWitnessSpansCountsAsAPause) {
  witness_ = "new";
  Run(1s);
  EXPECT_EQ(lease_periods_.current(), 2);
  EXPECT_GT(lease_periods_.standing().confirmed, now() - kLength);
}

TEST_F(LeasePeriodsTest, TheRestartOfTheOnlyWitnessCountsAsAPause) {
  const uint64_t pause_count = lease_periods_.pause_count();
  their_lead_ += 100'000h;
  Run(1s);
  EXPECT_EQ(lease_periods_.current(), 2);
  EXPECT_EQ(lease_periods_.pause_count(), pause_count + 1);
}

TEST_F(LeasePeriodsTest, AFreezeInsideATurnIsNoticed) {
  const Instant expiry = lease_periods_.standing().expiry;
  lease_periods_.AfterConfirming(now(), *this, [] {});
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
  LeasePeriods alone(*this, kLength, [](Instant /*asked*/, auto /*urgency*/) {});
  Run(kLength);
  EXPECT_EQ(alone.current(), kNoLeasePeriod);
}

TEST_F(LeasePeriodsTest, AWitnessMayRestartWithAnotherClock) {
  has_steady_witness_ = true;
  Run(kLength);
  their_lead_ += 100'000h;
  Run(kLength);
  their_lead_ = 0h;
  Run(kLength);
  EXPECT_EQ(lease_periods_.current(), 1);
}

TEST_F(LeasePeriodsTest, ASpellOfLapsesGetsOneLineInTheLog) {
  const auto usual_logger = spdlog::default_logger();
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink));
  for (int spell = 0; spell < 2; ++spell) {
    Run(10s);
    for (int lapse = 0; lapse < 20; ++lapse, Run(300ms)) Freeze(2 * kLength);
  }
  spdlog::set_default_logger(usual_logger);
  EXPECT_EQ(sink->last_formatted().size(), 2);
}

}  // namespace
}  // namespace weir::lease
