#pragma once

#include <algorithm>
#include <utility>

#include "common/io/loop/loop.h"

namespace weir::resp {

// How much a bulk load may have in flight: what its best recent rate delivers in a little more than
// its quickest recent answer took. More would only make others wait behind it.
//
// Slow answers lower neither of the two, so a way whose delay wanders does not wear the limit down.
// And so that the quickest answer has stood in no queue of their making, all loads hold back for a
// moment at the start of each period, which follows the wall clock.
class LoadLimit {
 public:
  explicit LoadLimit(const io::Loop& loop) : loop_(loop) {}

  bool HasRoom(size_t load) const { return load < (loop_.now() < pause_end_ ? kSizeMin : size_); }

  // For a command that was that part of the load.
  void OnAnswer(Duration delay, size_t part, size_t load) {
    if (loop_.now() >= period_end_) EndPeriod();
    period_.quickest = std::min(period_.quickest, delay);
    if (round_.answered == 0) round_.load = load;
    round_.answered += part;
    round_.delay_sum += static_cast<double>(part) * Seconds(delay);
    if (round_.answered >= std::max<size_t>(round_.load, 1)) EndRound();
  }
  // The store is full or away, and a long load should not take hours to hear that.
  void OnRefusal(size_t load) { size_ = std::max(size_, kRefusalGrowth * load); }

 private:
  static constexpr size_t kSizeMin = 8 * kKiB;
  static constexpr size_t kFirstSize = 64 * kKiB;
  static constexpr size_t kRefusalGrowth = 8;
  static constexpr Duration kPeriod = 2s;
  static constexpr Duration kQueueTime = 12ms;
  // Even for one round. A load's writes to an owner that is so slow would soon end in doubt.
  static constexpr Duration kQueueTimeMax = 100ms;
  static constexpr Duration kRoundTripMax = 200ms;  // No network is slower.

  struct Best {
    Duration quickest = kRoundTripMax;
    double rate = 0;  // Bytes a second.
  };
  // The answers for as much as was in flight at the first of them.
  struct Round {
    size_t load = 0;
    size_t answered = 0;
    double delay_sum = 0;  // In seconds, for each byte.
  };

  static double Seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
  Duration quickest() const { return std::min(period_.quickest, before_.quickest); }
  Duration horizon() const { return quickest() * 5 / 4 + kQueueTime; }

  void EndPeriod() {
    pause_end_ = period_end_ + horizon();
    period_end_ = loop_.now() + kPeriod - Duration(loop_.WallTime()) % kPeriod;
    before_ = std::exchange(period_, {});
  }

  void EndRound() {
    const auto [load, answered, delay_sum] = std::exchange(round_, {});
    const double delay = std::max(delay_sum / static_cast<double>(answered), 1e-6);
    const double rate = static_cast<double>(load) / delay;
    period_.rate = std::max(period_.rate, rate);
    double size = std::max(period_.rate, before_.rate) * Seconds(horizon());
    const double delay_max = Seconds(quickest() + kQueueTimeMax);
    if (delay > delay_max) size = std::min(size, rate * Seconds(kQueueTimeMax));
    size_ = std::max(static_cast<size_t>(size), kSizeMin);
  }

  const io::Loop& loop_;
  size_t size_ = kFirstSize;
  Instant period_end_ = Instant::min();
  Instant pause_end_ = Instant::min();
  Best period_;
  Best before_;
  Round round_;
};

}  // namespace weir::resp
