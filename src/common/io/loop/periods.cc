#include "common/io/loop/periods.h"

#include <algorithm>

namespace weir::io {

bool Periods::EndStep(Instant its_start, Instant now, Duration overtime, const Limits& limits) {
  if (!start_.compare_exchange_strong(its_start, now)) return false;
  if (phase_ % 2 == 0) {
    length_ = std::max<Duration>(length() - overtime, 0ns);
    ++phase_;
    return true;
  }
  const Duration owed = send_count_.exchange(0) * limits.time_per_send - overtime;
  const Duration period = std::clamp<Duration>(owed, 0ns, limits.period_max);
  const bool halves = period > limits.whole_max;
  is_half_ = halves;
  length_ = halves ? period / 2 : period;
  phase_ += halves ? 1 : 2;
  return true;
}

}  // namespace weir::io
