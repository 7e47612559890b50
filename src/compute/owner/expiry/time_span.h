#pragma once

#include "common/base/types.h"

namespace weir::owner {

// Nothing waits for a range whose clocks are further behind another range's time.
inline constexpr UnixMs kSkewMax = 100;

// The time, as exactly as it is known. A key expires by the earliest, and its time to live counts
// from the latest, so doubt never shortens its life.
struct TimeSpan {
  UnixMs earliest = 0;
  UnixMs latest = 0;
  // How much of the span some clock says has yet to come. A life may get longer by this for good.
  UnixMs disputed = 0;
};

}  // namespace weir::owner
