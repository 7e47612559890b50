#pragma once

#include <algorithm>

#include "common/base/types.h"

namespace weir::owner {

// The highest number that a write may have at that wall time. A range must be able to forget all
// that it admits, and clients must then find higher numbers. So the limit is past what any clock
// reads, and rises twice as fast as the numbers of a client that was driven up to it.
inline uint64_t WriteNumberMax(uint64_t wall_time) {
  constexpr uint64_t kWallTimeMax = Duration(std::chrono::years(140)).count();  // Lest it wrap.
  return uint64_t{INT64_MAX} + 2 * std::min(wall_time, kWallTimeMax);
}

}  // namespace weir::owner
