#pragma once

#include <algorithm>

#include "common/base/types.h"

namespace weir::resp {

// How much a bulk load may have in flight. Its writes wait for an owner that is overloaded, so
// without this they would keep the owner so, until they ran out of time and ended in doubt.
class LoadWindow {
 public:
  bool HasRoom(size_t load) const { return load < size_; }

  // For a command that was that part of the load.
  void OnAnswer(Duration delay, size_t part, size_t load) {
    quickest_ = std::min(quickest_, delay);
    if (delay > quickest_ + kQueueTimeMax) {
      size_ -= std::min(part, size_ - kSizeMin);
    } else {
      Grow(part, 4 * load);
    }
  }
  // The store is full or away, and a long load should not take hours to hear that.
  void OnRefusal(size_t load) { Grow(kRefusalGrowth * load, kRefusalGrowth * load); }

 private:
  static constexpr size_t kSizeMin = 8 * kKiB;
  static constexpr size_t kFirstSize = 64 * kKiB;
  static constexpr size_t kRefusalGrowth = 8;
  static constexpr Duration kQueueTimeMax = 100ms;

  // A window that is not used proves nothing, hence the bound.
  void Grow(size_t step, size_t size_max) {
    size_ = std::max(size_, std::min(size_ + step, size_max));
  }

  size_t size_ = kFirstSize;
  Duration quickest_ = 200ms;  // No network is slower.
};

}  // namespace weir::resp
