#pragma once

#include <span>

#include "common/base/types.h"

namespace weir::owner {

// How many of the reads that favour a memory node one lane sends there. The share falls while the
// node answers clearly later than the lane's other nodes, whether for its load or for a fault, and
// rises again far more slowly. So one stall hardly moves it, and it does not flap.
class ReadShare {
 public:
  static constexpr Duration kReviewPeriod = 100ms;

  // Reads have ranks, and the highest are given up first. Those of one range lie close together, so
  // most ranges are still read from one replica, and their hot data is cached only once.
  using Rank = uint8_t;
  static Rank RankOf(uint64_t range_hash, uint64_t read_number) {
    return static_cast<Rank>(range_hash % (kWhole - kRangeWidth + 1) + read_number % kRangeWidth);
  }
  bool Takes(Rank rank) const { return rank < size_; }
  int size() const { return size_; }

  // Also for a lookup that another node answered first, with its wait so far.
  void OnLookup(Duration delay) {
    delay_sum_ += delay;
    ++lookup_count_;
  }
  // The mean of the last period that had lookups.
  Duration delay() const { return delay_; }
  // Whether another node could be clearly quicker.
  bool may_be_slow() const { return delay_ > kMargin; }
  // True now and then for a node that gets no lookups, which is then to be sent one.
  bool TakeProbe(Instant now);

  // Once a period, with those of all the lane's nodes.
  static void Review(Instant now, std::span<ReadShare* const> shares);

 private:
  static constexpr int kWhole = 128;
  static constexpr int kRangeWidth = 16;
  // Turns are this far apart, and so are zones.
  static constexpr Duration kMargin = 2ms;

  int size_ = kWhole;
  Duration delay_{};
  Duration delay_sum_{};
  int64_t lookup_count_ = 0;
  Instant measured_at_;
  Instant probed_at_;
};

}  // namespace weir::owner
