#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace weir::io {

// Chooses how far apart a loop's turns should be. A send or a wake-up costs as much CPU as dozens
// of requests, so a busy loop gains by letting them gather. A quiet one is never held back, and
// clients that wait for each answer cannot be slowed below the rate at which pacing begins.
class Pacer {
 public:
  // `request_count` is the loop's running total.
  Duration Spacing(Instant now, uint64_t request_count) {
    const std::chrono::duration<double> elapsed = now - window_start_;
    if (elapsed < kWindow) return spacing_;
    const double rate = static_cast<double>(request_count - counted_) / elapsed.count();
    const double share = std::clamp((rate - kRateMin) / (kRateFull - kRateMin), 0.0, 1.0);
    spacing_ = std::chrono::duration_cast<Duration>(share * kSpacingMax);
    window_start_ = now;
    counted_ = request_count;
    return spacing_;
  }

 private:
  static constexpr Duration kWindow = 10ms;
  static constexpr Duration kSpacingMax = 500us;
  // Requests a second.
  static constexpr double kRateMin = 20'000;
  static constexpr double kRateFull = 60'000;

  Instant window_start_;
  uint64_t counted_ = 0;
  Duration spacing_{};
};

}  // namespace weir::io
