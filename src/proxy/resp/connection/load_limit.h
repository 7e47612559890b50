#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/io/loop/loop.h"

namespace weir::resp {

// How much a bulk load may have in flight: what its best recent rate delivers in a little more than
// its least recent delay. More would only make others wait behind it.
//
// Slow spells change neither of the two, so a way whose delay wanders does not wear the limit down.
// And so that the least delay includes no queue of their making, all loads hold back for a moment
// at the start of each period, which follows the wall clock.
class LoadLimit {
 public:
  explicit LoadLimit(const io::Loop& loop) : loop_(loop) {}

  bool HasRoom(size_t load) const { return load < (loop_.now() < pause_end_ ? kSizeMin : size_); }

  // For a command that was that part of the load.
  void OnAnswer(Duration delay, size_t part) {
    const Duration length = loop_.now() - round_.start;
    if (length >= std::max(horizon_, delay)) EndRound(length);
    round_.size += part;
    round_.delay_sum += static_cast<double>(part) * Seconds(delay);
    if (loop_.now() < round_.start + kQueueTime && delay < horizon_)
      size_ = std::max(size_, round_.size);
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
    double delay = Seconds(kRoundTripMax);
    double rate = 0;  // Bytes a second.
  };
  // Answers. It lasts for a round trip and for the horizon, at least.
  struct Round {
    Instant start;
    size_t size = 0;
    double delay_sum = 0;  // For each byte.
  };

  static double Seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
  static Duration DurationOf(double seconds) { return Duration(std::llround(seconds * 1e9)); }

  void EndRound(Duration length) {
    const Round round = std::exchange(round_, {.start = loop_.now()});
    if (round.size == 0) return;
    const double delay = round.delay_sum / static_cast<double>(round.size);
    if (loop_.now() >= period_end_) {
      pause_end_ = period_end_ + DurationOf(std::min(delay, Seconds(kQueueTimeMax))) + 3 * horizon_;
      period_end_ = loop_.now() + kPeriod - Duration(loop_.WallTime()) % kPeriod;
      before_ = std::exchange(period_, {});
    }
    period_.delay = std::min(period_.delay, delay);
    period_.rate = std::max(period_.rate, static_cast<double>(round.size) / Seconds(length));
    const double least_delay = std::min(period_.delay, before_.delay);
    horizon_ = DurationOf(least_delay) * 5 / 4 + kQueueTime;
    double size = std::max(period_.rate, before_.rate) * Seconds(horizon_);
    if (delay > least_delay + Seconds(kQueueTimeMax))
      size = std::min(size, static_cast<double>(round.size) * Seconds(horizon_) / delay);
    size_ = std::max(static_cast<size_t>(size), kSizeMin);
  }

  const io::Loop& loop_;
  size_t size_ = kFirstSize;
  Duration horizon_ = kQueueTime;
  Instant period_end_ = Instant::min();
  Instant pause_end_ = Instant::min();
  Best period_;
  Best before_;
  Round round_;
};

}  // namespace weir::resp
