#pragma once

// Dates a socket's input by the steady clock. The kernel stamps packets by the wall clock, which
// may step while they wait. A step can make input seem younger than it is, but never older.

#include <algorithm>
#include <utility>

#include "common/base/types.h"

namespace weir::io {

class ArrivalClock {
 public:
  // The wall clock is read first, so that a stall between the two also errs towards youth.
  struct Reading {
    Duration wall;
    Instant steady;
  };

  explicit ArrivalClock(Reading now) : last_(now), arrival_(now.steady) {}

  void OnInput(Duration stamp, Reading now) {
    // A step since the last reading came before the stamp or after it, so one of the two is right.
    const auto by = [&](Reading reading) { return reading.steady + (stamp - reading.wall); };
    arrival_ = std::min(now.steady, std::max(by(now), by(std::exchange(last_, now))));
  }

  // Of the last input.
  Instant arrival() const { return arrival_; }

 private:
  Reading last_;
  Instant arrival_;
};

}  // namespace weir::io
