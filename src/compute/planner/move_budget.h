#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/types.h"

namespace weir::control {

// Bounds the moves of served ranges, all but those of a drain.
//
// A move costs its lanes time, so it may make one of them late, whose standbys then take its
// ranges, which the planner would move back. So the budget fills more slowly and holds less, the
// more often live lanes lose ranges. Its pace recovers within seconds.
//
// While that keeps happening, or slow nodes keep needing relief, the cluster is **restless**. No
// layout lasts then, so a fine one is not worth its moves.
class MoveBudget {
 public:
  // It holds `size` moves at most. So many of the lanes have lost ranges since the last call.
  void Observe(Instant now, size_t losing_count, size_t lane_count, size_t size) {
    const double seconds = std::chrono::duration<double>(now - std::exchange(now_, now)).count();
    const double losing_part = static_cast<double>(losing_count) / static_cast<double>(lane_count);
    upsets_ = upsets_ * std::exp(-seconds / kUpsetMemorySeconds);
    if (losing_count > 0) NoteUpset();
    halvings_ = halvings_ * std::exp(-seconds / kMemorySeconds) + losing_part / kPartPerHalving;
    halvings_ = std::min(halvings_, kHalvingsMax);
    size_ = static_cast<double>(size);
    left_ =
        std::min(left_ + size_ * pace() * seconds / kFillSeconds, std::max(size_ * pace(), 1.0));
  }

  // For a surge, which is not of the planner's making.
  void Fill() { left_ = size_; }
  void NoteUpset() { upsets_ = std::min(upsets_ + 1, kUpsetsMax); }
  void Spend() { left_ = std::max(left_ - 1, 0.0); }

  size_t left() const { return static_cast<size_t>(left_); }
  bool restless() const { return upsets_ > kUpsetsTolerated; }

 private:
  static constexpr double kFillSeconds = 4;
  static constexpr double kMemorySeconds = 4;
  static constexpr double kPartPerHalving = 0.5;
  static constexpr double kHalvingsMax = 10;
  static constexpr double kUpsetMemorySeconds = 40;
  static constexpr double kUpsetsTolerated = 1.5;
  static constexpr double kUpsetsMax = 6;

  double pace() const { return std::exp2(-halvings_); }

  Instant now_;
  double size_ = 0;
  double left_ = 0;
  double halvings_ = 0;
  double upsets_ = 0;
};

}  // namespace weir::control
