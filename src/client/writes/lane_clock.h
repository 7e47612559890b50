#pragma once

#include <optional>
#include <utility>

#include "protocol/lease/clock.h"

namespace weir::client {

// What a client knows of a lane's clock, by which it must state its deadlines.
//
// A reading is used only once the lease has been confirmed after it. Otherwise a process that was
// paused, with its own clock, could make its old writes seem new before it has heard of the pause.
class LaneClock {
 public:
  // Null if there is none yet. `confirmed` is the lease's.
  const lease::Reading* InUse(Instant confirmed) {
    if (next_ && next_->answered <= confirmed) used_ = std::exchange(next_, std::nullopt);
    return used_ ? &*used_ : nullptr;
  }

  // True if deadlines are far off until this reading comes into use.
  bool Take(const lease::Reading& reading) {
    // An answer that was slow says less than the reading that it agrees with.
    if (used_ && Agrees(*used_, reading)) return false;
    // One that is waiting is kept if it will do, or none might ever wait for long enough.
    if (!next_ || !(Agrees(*next_, reading) || Near(*next_, reading))) next_ = reading;
    return !used_ || !Near(*used_, reading);
  }

  bool has_next() const { return next_.has_value(); }

 private:
  static constexpr Duration kErrorMax = 10ms;

  static bool Agrees(const lease::Reading& old, const lease::Reading& fresh) {
    const Duration gain = lease::Distance(old.LeastAt(fresh.answered), fresh.value);
    return gain <= 0ns && gain >= fresh.asked - fresh.answered;
  }
  static bool Near(const lease::Reading& old, const lease::Reading& fresh) {
    const Duration gain = lease::Distance(old.LeastAt(fresh.answered), fresh.value);
    return gain > -kErrorMax && gain < kErrorMax;
  }

  std::optional<lease::Reading> used_;
  std::optional<lease::Reading> next_;
};

}  // namespace weir::client
