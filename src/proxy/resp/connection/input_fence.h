#pragma once

#include "common/io/loop/loop.h"
#include "protocol/lease/lease_periods.h"

namespace weir::resp {

// Finds the place in a connection's input from which all was sent in the current lease period.
//
// Older bytes need not be in the socket when the lease period begins. After a partition, the
// client's TCP may resend them at any later time, and what it has queued behind them follows within
// a round trip. So the first input after a break counts as old, whenever it comes, and so does all
// that follows it without a pause. Replies are held back meanwhile, which makes a client that waits
// for them pause. One that never does has caught up once it has been read for a while, and its
// packets are no longer full, or keep ending with its commands. What had arrived before the lease
// period began is old too, but shows nothing about the rest.
class InputFence {
 public:
  enum class Verdict : uint8_t { kBegin, kRefuse, kWait };

  // Without `lease_periods`, all input is current. `on_moved` runs when a verdict may have changed.
  InputFence(io::Loop& loop, const lease::LeasePeriods* lease_periods, io::Stream& stream,
             Task on_moved);

  void OnReceived(std::string_view bytes);
  void OnClosed() { timer_.Cancel(); }

  // For a write whose first byte has that offset in the input.
  Verdict Judge(uint64_t offset);
  // In which a write that may begin was sent.
  lease::LeasePeriod lease_period() const { return lease_period_; }

 private:
  bool IsCurrent() const {
    return lease_periods_ == nullptr ||
           (lease_period_ != lease::kNoLeasePeriod && lease_period_ == lease_periods_->current());
  }
  // `size` is that of the latest input.
  void BeginSearch(uint64_t size);
  void BeginRound();
  void EndRound();

  io::Loop& loop_;
  const lease::LeasePeriods* const lease_periods_;
  io::Stream& stream_;
  Task on_moved_;
  lease::LeasePeriod lease_period_;
  // Offsets in the input.
  uint64_t received_ = 0;
  uint64_t old_end_ = 0;
  bool ends_with_line_ = false;  // What was received.

  // The search, which lasts while the timer is armed. These offsets count unread input too.
  lease::LeasePeriod sought_ = lease::kNoLeasePeriod;
  uint64_t search_start_ = 0;
  uint64_t round_start_ = 0;
  io::Stream::Inflow inflow_;  // At the round's start.
  int round_count_ = 0;        // Of those with input.
  int whole_round_count_ = 0;  // Of the last of those, which ended as a command does.
  Instant flowed_at_;
  bool packets_full_ = false;  // The latest.
  io::Timer timer_;
};

}  // namespace weir::resp
