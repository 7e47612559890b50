#include "common/io/loop/pacer.h"

#include <algorithm>

namespace weir::io {
namespace {

constexpr int kLevelMax = 4;
constexpr Duration kTrialPeriod = 64ms;
constexpr Duration kTrialLength = 14ms;
// Below this many requests a second there is little to gather.
constexpr double kRequestRateMin = 5000;
// Socket calls a second. The higher figure costs about a tenth of a core.
constexpr double kCallRateLow = 4000;
constexpr double kCallRateHigh = 10'000;
// A loop with time to spare may make this many times more. The network's packets set the bound.
constexpr double kSpareTimeFactor = 4;
// Shares of its time that a loop spends in turns. Halving the spacing at most doubles the share.
constexpr double kBusyShareLow = 0.12;
constexpr double kBusyShareHigh = 0.24;
// Smaller changes of the request rate are taken for chance.
constexpr double kGainMin = 1.15;
constexpr double kLossMax = 0.92;

}  // namespace

Duration Pacer::Spacing(Instant now, uint64_t wall_time, Totals totals) {
  const Phase phase = PhaseAt(wall_time);
  if (phase != phase_ && now > phase_start_) {
    const double seconds = std::chrono::duration<double>(now - phase_start_).count();
    Conclude(static_cast<double>(totals.requests - counted_.requests) / seconds,
             static_cast<double>(totals.socket_calls - counted_.socket_calls) / seconds,
             (totals.busy_time - counted_.busy_time) / 1.0s / seconds);
    phase_ = phase;
    phase_start_ = now;
    counted_ = totals;
  }
  const int level = LevelTried();
  return level == 0 ? 0ns : spacing_max_ / (1 << (kLevelMax - level));
}

Pacer::Phase Pacer::PhaseAt(uint64_t wall_time) {
  if (Duration(wall_time % kTrialPeriod.count()) >= kTrialLength) return Phase::kSteady;
  return wall_time / kTrialPeriod.count() % 2 == 0 ? Phase::kShorter : Phase::kLonger;
}

int Pacer::LevelTried() const {
  if (phase_ == Phase::kShorter) return std::max(level_ - 1, 0);
  return phase_ == Phase::kLonger && wants_longer_ ? level_ + 1 : level_;
}

void Pacer::Conclude(double request_rate, double call_rate, double busy_share) {
  if (phase_ != Phase::kSteady) {
    const double needed = phase_ == Phase::kShorter ? kGainMin : kLossMax;
    if (request_rate >= needed * request_rate_) level_ = LevelTried();
    wants_longer_ = false;
    return;
  }
  const bool busy = request_rate >= kRequestRateMin;
  if (!busy) level_ = 0;
  const double low = kCallRateLow * (busy_share < kBusyShareLow ? kSpareTimeFactor : 1);
  const double high = kCallRateHigh * (busy_share < kBusyShareHigh ? kSpareTimeFactor : 1);
  if (call_rate < low) level_ = std::max(level_ - 1, 0);
  wants_longer_ = busy && call_rate > high && level_ < kLevelMax;
  request_rate_ = request_rate;
}

}  // namespace weir::io
