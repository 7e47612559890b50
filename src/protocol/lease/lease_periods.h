#pragma once

#include <atomic>
#include <map>
#include <string>

#include "protocol/lease/clock.h"

namespace weir::lease {

// Counts the stretches for which a process has held its lease without a break.
using LeasePeriod = uint64_t;
// While it has none, and for writes that depend on no lease.
inline constexpr LeasePeriod kNoLeasePeriod = 0;

// The lease of a process that writes on behalf of others. Those may give up when it is frozen or
// cut off, so a write must be logged within the lease period in which it was sent, or never.
//
// The process keeps asking witnesses. When a quorum has answered, the lease period lasts until
// `length` after the question. A lease period that has run out is never resumed. Nothing here stops
// a write, since the process could freeze after any check: each write carries the expiry to its
// owner, which does.
class LeasePeriods {
 public:
  // The most that a lease period outlasts the last answer. At the default time-out it is 90 ms, and
  // a silence of up to 65 ms ends no lease period.
  static constexpr Duration LengthFor(Duration lease_timeout) {
    return std::max<Duration>(lease_timeout * 9 / 10, 90ms);
  }

  struct Standing {
    LeasePeriod lease_period = kNoLeasePeriod;
    Instant confirmed;  // When the last question that was answered had been asked.
    Instant expiry;
  };

  // Asks some witnesses, and more of them if the last question is `overdue`.
  using Ask = absl::AnyInvocable<void(Instant asked, bool overdue)>;

  LeasePeriods(io::Loop& loop, Duration length, size_t quorum, Ask ask);

  // `clock` is a reading of the witness's Clock.
  void OnAnswer(const std::string& witness, Instant asked, uint64_t clock);

  // The rest is thread-safe.
  LeasePeriod current() const { return lease_period_; }
  // The current lease period if it had begun by then, and otherwise kNoLeasePeriod.
  LeasePeriod UnbrokenSince(Instant time) const;
  Standing standing() const;
  // For longer than a stall of the machine explains.
  bool HasLongLapsed(Instant now) const { return confirmed_.load() + length_ + 1s < now; }
  // Asks at once.
  void Hasten();

 private:
  void Tick();
  bool ShowsPause(const Reading& before, const Reading& after) const;
  void Confirm(Instant asked);
  void EndIfExpired();
  void End();

  io::Loop& loop_;
  const Duration length_;
  const size_t quorum_;
  Ask ask_;
  std::map<std::string, Reading> answers_;  // The last of each witness.
  LeasePeriod last_lease_period_ = kNoLeasePeriod;
  Instant ticked_;
  io::Timer timer_;

  // A lease period is published after its start and its first confirmation, and withdrawn before
  // the next's.
  std::atomic<LeasePeriod> lease_period_ = kNoLeasePeriod;
  std::atomic<Instant> began_{};
  std::atomic<Instant> confirmed_{};
  std::atomic<bool> hastened_ = false;
};

// Tells a router in which lease period the writes that it is given next were sent. It belongs to
// one loop.
struct Origin {
  LeasePeriods& lease_periods;
  LeasePeriod lease_period = kNoLeasePeriod;
};

}  // namespace weir::lease
