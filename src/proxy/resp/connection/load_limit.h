#pragma once

#include <algorithm>
#include <utility>

#include "common/base/types.h"

namespace weir::resp {

// How much a connection may have in flight while its client sends faster than it is served: as much
// as stands in no queue. More would make others wait behind a bulk load, and would delay the
// refusals of any other client, as replies leave in order.
//
// Only a delay that even the quickest answers have is a queue, so one slow owner does not lower it.
// Nor does a way that has become slower, once the least load has shown that.
class LoadLimit {
 public:
  bool HasRoom(size_t load) const { return load < size_; }
  void StartFrom(size_t load) { size_ = std::max(load, kFirstSize); }

  // For every answer, whether the limit applies or not.
  void NoteDelay(Instant now, Duration delay) {
    if (now >= period_end_) EndPeriod(now);
    least_ = std::min(least_, delay);
  }
  // While it applies, for a command that was that part of the load.
  void OnAnswer(Duration delay, size_t part, size_t load) {
    if (delay > quickest_ + kDelayMax) {
      Shrink(part, kSlowSizeMin);
      size_ = std::max(size_, kSlowSizeMin);
    } else if (std::min(least_, least_before_) > usual_ + kQueueTimeMax) {
      Shrink(part / 2, kSizeMin);
    } else {
      Grow(queue_stood_ ? part / 8 : part, 4 * load);
    }
  }
  // The store is full or away, and a long load should not take hours to hear that.
  void OnRefusal(size_t load) { Grow(kRefusalGrowth * load, kRefusalGrowth * load); }

 private:
  static constexpr size_t kSizeMin = 2 * kKiB;
  static constexpr size_t kSlowSizeMin = 8 * kKiB;
  static constexpr size_t kFirstSize = 64 * kKiB;
  static constexpr size_t kRefusalGrowth = 8;
  static constexpr Duration kQueueTimeMax = 12ms;
  // A load's writes to an owner that is so slow would soon end in doubt.
  static constexpr Duration kDelayMax = 100ms;
  static constexpr Duration kPeriod = 10ms;
  // After a queue it grows slowly for so long.
  static constexpr Duration kCautionTime = 500ms;
  static constexpr Duration kLeastLoadTime = 200ms;

  void Shrink(size_t step, size_t size_min) {
    if (size_ > size_min) size_ -= std::min(step, size_ - size_min);
  }
  // A limit that is not used proves nothing, hence the bound.
  void Grow(size_t step, size_t size_max) {
    size_ = std::max(size_, std::min(size_ + step, size_max));
  }

  void EndPeriod(Instant now) {
    if (size_ > kSizeMin) was_larger_at_ = now;
    quickest_ = std::min(quickest_, least_);
    usual_ = now >= was_larger_at_ + kLeastLoadTime ? least_ : std::min(usual_, least_);
    if (least_ > usual_ + kQueueTimeMax && period_end_ != Instant()) queue_seen_at_ = now;
    queue_stood_ = now < queue_seen_at_ + kCautionTime;
    least_before_ = std::exchange(least_, Duration::max());
    period_end_ = now + kPeriod;
  }

  size_t size_ = kFirstSize;
  Instant period_end_;
  // The least delay of this period, of the last, without a queue, and ever.
  Duration least_ = Duration::max();
  Duration least_before_{};
  Duration usual_ = 200ms;  // No network is slower.
  Duration quickest_ = usual_;
  Instant was_larger_at_;
  Instant queue_seen_at_ = Instant::min();
  bool queue_stood_ = false;
};

}  // namespace weir::resp
