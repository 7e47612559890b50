#pragma once

#include <vector>

#include "common/io/loop/loop.h"
#include "protocol/lease/lease_periods.h"

namespace weir::resp {

// Gives each write in a connection's input its lease::Birth, whose time is the stream's date for
// its last byte. For the lease period it must find the place from which all was sent in the current
// one. What comes before that is old: it keeps the connection's last lease period, and so was due
// when that ran out.
//
// Older bytes need not be in the socket when the lease period begins. After a partition, the
// client's TCP may resend them at any later time, and what it has queued behind them follows within
// a round trip. So the first input after a break counts as old, whenever it comes, and so does all
// that follows it without a pause. Commands are held back meanwhile, which makes a client that
// waits for their replies pause. One that never does has caught up once it has been read for a
// while, and its packets are no longer full, or keep ending with its commands. What had arrived
// before the lease period began is old too, but shows nothing about the rest.
class InputFence {
 public:
  enum class Verdict : uint8_t { kBegin, kRefuse, kWait };

  // Without `lease_periods`, all input is current. `on_moved` runs when a verdict may have changed.
  InputFence(io::Loop& loop, const lease::LeasePeriods* lease_periods, io::Stream& stream,
             Task on_moved);

  // No write that starts before the offset `judged` will be asked about.
  void OnReceived(std::string_view bytes, uint64_t judged);
  void OnClosed() { timer_.Cancel(); }

  // Whether the command at that offset in the input must wait. Without a lease, reads need not.
  bool Holds(uint64_t offset) const {
    return timer_.armed() && offset >= old_end_ && sought_ != lease::kNoLeasePeriod;
  }
  // For a write between those offsets. Sets the birth of one that may begin.
  Verdict Judge(uint64_t start, uint64_t end, lease::Birth& birth);

 private:
  // The input from that offset until the next mark's.
  struct Mark {
    uint64_t start = 0;
    lease::Birth birth;
  };

  bool IsCurrent() const {
    return found_ != lease::kNoLeasePeriod && found_ == lease_periods_->current();
  }
  void AddMark(Mark mark);
  void DropMarksBefore(uint64_t offset);
  // `size` is that of the latest input.
  void BeginSearch(uint64_t size);
  void BeginRound();
  void EndRound();

  io::Loop& loop_;
  const lease::LeasePeriods* const lease_periods_;
  const lease::LeasePeriods::Caller caller_{lease_periods_};
  io::Stream& stream_;
  Task on_moved_;
  lease::LeasePeriod lease_period_;  // Of the latest input.
  lease::LeasePeriod found_;         // Of that from `old_end_` on, unless a search says otherwise.
  std::vector<Mark> marks_;
  // Offsets in the input.
  uint64_t received_ = 0;
  uint64_t old_end_ = 0;
  uint64_t refused_end_ = 0;     // Writes before it have waited for a lease in vain.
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
