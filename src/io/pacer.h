#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace weir::io {

inline constexpr Duration kSpacingMaxDefault = 500us;

// Chooses how far apart a loop's turns should be. A send or a wake-up costs as much CPU as dozens
// of requests, so a busy loop gains by letting them gather. A quiet one is never held back, and
// clients that wait for each answer cannot be slowed below the rate at which pacing begins.
class Pacer {
 public:
  explicit Pacer(Duration spacing_max = kSpacingMaxDefault) : spacing_max_(spacing_max) {}

  // `request_count` is the loop's running total.
  Duration Spacing(Instant now, uint64_t request_count) {
    const std::chrono::duration<double> elapsed = now - window_start_;
    if (elapsed < kWindow) return spacing_;
    const double batch = static_cast<double>(request_count - counted_) * (spacing_max_ / elapsed);
    const double share = std::clamp((batch - kBatchMin) / (kBatchFull - kBatchMin), 0.0, 1.0);
    spacing_ = std::chrono::round<Duration>(share * spacing_max_);
    window_start_ = now;
    counted_ = request_count;
    return spacing_;
  }

 private:
  static constexpr Duration kWindow = 10ms;
  // Requests that arrive in the longest spacing.
  static constexpr double kBatchMin = 10;
  static constexpr double kBatchFull = 30;

  Duration spacing_max_;
  Instant window_start_;
  uint64_t counted_ = 0;
  Duration spacing_{};
};

}  // namespace weir::io
