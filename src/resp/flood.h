#pragma once

#include <cstdint>

#include "base/types.h"

namespace weir::resp {

// Tells two kinds of client apart, by how a connection's backlog of input comes about.
//
// One has a bulk of commands, sends them as fast as they are read, and wants them all done: it is
// held back. The other sends at a pace of its own that is too high. Holding that back would only
// make all its answers ever later, so its input is refused once it is stale. What it awaits
// keeps growing, which tells it from a client that sends only as it is answered.
class Flood {
 public:
  // A backlog that gets this large before it is a flood is a bulk.
  static constexpr size_t kBulkSize = 2 * kMiB;

  // `size` bytes have joined a backlog, which now has `backlog_size`, behind a `load` in flight.
  void OnBacklog(Instant now, size_t size, size_t backlog_size, size_t load) {
    received_ += size;
    const bool has_grown = backlog_size + load > counted_size_ + backlog_size / kGrowthShare;
    if (now >= next_count_ && size < kPacedSizeMax && has_grown) {
      next_count_ = now + kCountPeriod;
      counted_size_ = backlog_size + load;
      ++arrival_count_;
    }
    if (backlog_size >= kBulkSize && !flooding(now)) is_bulk_ = true;
    if (!is_bulk_ && arrival_count_ >= kArrivalCountMax && backlog_size >= kBacklogMin) {
      flooding_until_ = now + kMemory;
    }
  }
  // All input has been taken in.
  void OnDrained() {
    is_bulk_ = false;
    arrival_count_ = 0;
    counted_size_ = 0;
    next_count_ = {};
  }
  // It must be held back, whatever it is.
  void MarkBulk() {
    is_bulk_ = true;
    flooding_until_ = {};
  }
  bool is_bulk() const { return is_bulk_; }

  // How much of the front of the backlog is to be refused.
  size_t StaleSize(Instant now, size_t backlog_size) {
    if (!flooding(now)) return 0;
    if (now - marked_at_ >= kPatience) {
      stale_end_ = now - marked_at_ < kMemory ? mark_ : 0;
      mark_ = received_;
      marked_at_ = now;
    }
    const uint64_t fresh_size = received_ - stale_end_;
    if (backlog_size <= fresh_size) return 0;
    flooding_until_ = now + kMemory;
    return backlog_size - fresh_size;
  }

 private:
  static constexpr Duration kCountPeriod = 16ms;
  // More at once suggests that the sender was waiting for its bytes to be read.
  static constexpr size_t kPacedSizeMax = 128 * kKiB;
  static constexpr size_t kGrowthShare = 16;
  static constexpr int kArrivalCountMax = 6;
  static constexpr size_t kBacklogMin = 16 * kKiB;
  static constexpr Duration kPatience = 5ms;  // Input is refused after one to two of these.
  static constexpr Duration kMemory = 250ms;

  bool flooding(Instant now) const { return now < flooding_until_; }

  // Offsets in all the bytes that have joined a backlog.
  uint64_t received_ = 0;
  uint64_t mark_ = 0;
  uint64_t stale_end_ = 0;
  Instant marked_at_;
  // The periods in which the present backlog and the load have grown, and their last sum.
  int arrival_count_ = 0;
  size_t counted_size_ = 0;
  Instant next_count_;
  bool is_bulk_ = false;
  Instant flooding_until_;
};

}  // namespace weir::resp
