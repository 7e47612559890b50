#pragma once

#include <algorithm>
#include <cmath>

#include "base/types.h"

namespace weir::replica {

// The pace at which one range is granted room. It falls smoothly as the node's strain rises from 0
// to 1, and is the same for all ranges, so the busiest are slowed first and the rest not at all.
class Ration {
 public:
  void Update(Instant now, double strain) {
    const Seconds elapsed = now - std::exchange(updated_, now);
    rate_ = kRateMax * std::exp2(-kHalvings * std::clamp(strain, 0.0, 1.0));
    debt_ = strain <= 0 ? 0 : std::clamp(debt_ - rate_ * elapsed.count(), 0.0, rate_ * kDebtTime.count());
    limited_ = strain > 0;
  }

  void Charge(size_t size) { debt_ += limited_ ? static_cast<double>(size) : 0; }

  // Larger grants would let writes in by fits and starts.
  size_t size_max() const {
    return limited_ ? static_cast<size_t>(rate_ * kGrantTime.count()) : SIZE_MAX;
  }

  // Until the next grant, or until it is worth looking whether the strain has eased.
  Duration pause() const {
    const Seconds wait = Seconds(debt_ / rate_) - kBurstTime;
    return std::chrono::ceil<std::chrono::microseconds>(std::clamp(wait, Seconds(0), kPauseMax));
  }

 private:
  using Seconds = std::chrono::duration<double>;

  static constexpr double kRateMax = kGiB;  // Bytes a second.
  static constexpr double kHalvings = 14;
  static constexpr Seconds kGrantTime = 4ms;
  static constexpr Seconds kBurstTime = 20ms;
  static constexpr Seconds kDebtTime = 500ms;  // A large record holds the rest up no longer.
  static constexpr Seconds kPauseMax = 10ms;

  Instant updated_;
  double rate_ = kRateMax;
  double debt_ = 0;
  bool limited_ = false;
};

}  // namespace weir::replica
