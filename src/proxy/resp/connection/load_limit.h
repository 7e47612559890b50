#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/io/loop/loop.h"

namespace weir::resp {

// How much a bulk load may have in flight: about what is answered within its horizon, which is a
// little more than its least recent delay. More would only make others wait behind it.
//
// One quick round raises the limit, and only many slow ones lower it, so a way whose delay wanders
// does not wear it down. And so that the least delay includes no queue of their making, all loads
// hold back for a moment at the start of each period, which follows the wall clock.
class LoadLimit {
 public:
  explicit LoadLimit(const io::Loop& loop) : loop_(loop) {}

  bool HasRoom(size_t load) const {
    return load <
           (loop_.now() < pause_end_ ? kSizeMin : std::max(std::min(size_, brake_), kSizeMin));
  }

  // For a command that was that part of the load.
  void OnAnswer(Duration delay, size_t part) {
    const Duration length = loop_.now() - round_.start;
    if (length >= std::max(horizon_, delay)) EndRound(length);
    round_.size += part;
    round_.delay_sum += static_cast<double>(part) * static_cast<double>(delay.count());
    if (loop_.now() < round_.start + kQueueTime && delay < horizon_)
      size_ = std::max(size_, round_.size);
  }
  // The store is full or away, and a long load should not take hours to hear that.
  void OnRefusal(size_t load) {
    size_ = std::max(size_, kRefusalGrowth * load);
    brake_ = SIZE_MAX;
  }

 private:
  static constexpr size_t kSizeMin = 8 * kKiB;
  static constexpr size_t kFirstSize = 64 * kKiB;
  static constexpr size_t kRefusalGrowth = 8;
  static constexpr size_t kShrinkDivisor = 32;
  static constexpr Duration kPeriod = 2s;
  static constexpr Duration kQueueTime = 12ms;
  // A load's writes to an owner that is so slow would soon end in doubt.
  static constexpr Duration kQueueTimeMax = 100ms;
  static constexpr Duration kRoundTripMax = 200ms;  // No network is slower.

  // Answers. It lasts for a round trip and for the horizon, at least.
  struct Round {
    Instant start;
    size_t size = 0;
    double delay_sum = 0;  // For each byte.
  };

  void EndRound(Duration length) {
    const Round round = std::exchange(round_, {.start = loop_.now()});
    if (round.size == 0) return;
    const Duration delay(std::llround(round.delay_sum / static_cast<double>(round.size)));
    if (loop_.now() >= period_end_) {
      pause_end_ = period_end_ + std::min(delay, kQueueTimeMax) + 3 * horizon_;
      period_end_ = loop_.now() + kPeriod - Duration(loop_.WallTime()) % kPeriod;
      least_before_ = std::exchange(least_, kRoundTripMax);
    }
    least_ = std::min(least_, delay);
    const Duration least = std::min(least_, least_before_);
    horizon_ = least * 5 / 4 + kQueueTime;
    const size_t fitting_size = round.size * (horizon_ / 1us) / (length / 1us);
    size_ = delay > horizon_ ? size_ - size_ / kShrinkDivisor : std::max(size_, fitting_size);
    brake_ = delay > least + kQueueTimeMax ? fitting_size : SIZE_MAX;
  }

  const io::Loop& loop_;
  size_t size_ = kFirstSize;
  size_t brake_ = SIZE_MAX;  // Only for the round after a very slow one.
  Duration horizon_ = kQueueTime;
  Instant period_end_ = Instant::min();
  Instant pause_end_ = Instant::min();
  // Of the rounds' mean delays, in this period and in the last.
  Duration least_ = kRoundTripMax;
  Duration least_before_ = kRoundTripMax;
  Round round_;
};

}  // namespace weir::resp
