#include "common/rpc/overload.h"

#include <algorithm>
#include <utility>

namespace weir::rpc {
namespace {

constexpr Duration kPeriod = 100ms;
constexpr int kLateCountMax = 5;
// One more stall keeps a draining queue from falling for two periods at most.
constexpr int kUndrainedCountMax = 3;
// In a period. A queue that drains more slowly would make requests late for many seconds.
constexpr Duration kDrainMin = 5ms;
// Overload goes on while one request in so many is refused.
constexpr uint64_t kRefusalOdds = 20;

// A loop that keeps up runs out of input at least this often, on average.
constexpr Duration kUsualLag = 5ms;
// Clocks may have drifted apart over a longer pause.
constexpr Duration kPauseMax = 5s;

}  // namespace

void Overload::EndPeriod(Instant now) {
  late_count_ = least_ > waits_.tolerated ? std::min(late_count_ + 1, kLateCountMax) : 0;
  const bool drains = least_ <= least_before_ - kDrainMin;
  undrained_count_ = drains ? 0 : std::min(undrained_count_ + 1, kUndrainedCountMax);
  if (late_count_ == kLateCountMax && undrained_count_ == kUndrainedCountMax) {
    Activate(period_end_);
  }
  least_before_ = std::exchange(least_, Duration::max());
  period_end_ = now + kPeriod;
  request_count_ /= 2;
  refusal_count_ /= 2;
}

void Overload::Activate(Instant now) { active_until_ = std::max(active_until_, now + waits_.calm); }

// The share rises from none to all over one and a half targets.
bool Overload::Pick(Instant now, Duration wait, Kind kind) {
  const Duration span = waits_.target * 3 / 2;
  const Duration start = kind == Kind::kRead ? waits_.target : span;
  dither_ += 0x9e3779b9;  // The golden ratio, which spreads the refusals evenly.
  const bool refused = wait > start + span * (dither_ >> 24) / 256;
  Count(now, refused);
  return refused;
}

void Overload::Count(Instant now, bool refused) {
  if (!active(now)) return;
  ++request_count_;
  if (refused && ++refusal_count_ * kRefusalOdds >= request_count_)
    active_until_ = now + waits_.calm;
}

Duration QueueClock::WaitOf(Instant now, Stamp made, Duration input_age, Duration behind_for) {
  const Stamp elapsed = StampOf(now) - made;
  if (now >= period_end_) {
    // The network has become slower, if input was read promptly and yet all of it was late.
    keeps_up_ = excess_lag_ < 0ns;
    if (keeps_up_) transit_ += least_wait_;
    if (now >= period_end_ + kPauseMax || period_end_ == Instant()) transit_ = elapsed;
    period_end_ = now + kPeriod;
    least_wait_ = INT16_MAX;
    excess_lag_ = 0ns;
  }
  auto wait = static_cast<int16_t>(elapsed - transit_);
  const auto known = static_cast<int16_t>(std::min(input_age, kPauseMax) / 1ms);
  if (wait < known) transit_ += std::exchange(wait, known) - known;
  least_wait_ = std::min(least_wait_, wait);
  excess_lag_ += behind_for - kUsualLag;
  return keeps_up_ ? input_age : wait * 1ms;
}

}  // namespace weir::rpc
