#pragma once

#include <optional>

#include "compute/owner/expiry/time_span.h"
#include "compute/owner/lane.h"
#include "compute/owner/replication/replicator.h"

namespace weir::owner {

// Tells the time for one range, and logs it. A key is gone once a time record has reached its
// deadline, so clocks choose only when such a record is written.
//
// One is written when an answer would otherwise show a key past its deadline, and now and then so
// that replicas can free the space. A range without deadlines gets none, and reads no clock.
class RangeTime {
 public:
  RangeTime(Lane& lane, Replicator& log);

  // The median of the replicas' clocks, so that one wrong clock changes nothing. The lane's own
  // stands in for a replica that is away. Nothing until they have answered.
  std::optional<TimeSpan> Now();

  // Whether a read at the commit point may meet a value with a deadline.
  bool has_deadlines() const {
    return log_.state().deadline_max != 0 || log_.commit() < logged_at_;
  }
  // Whether the deadline, which may be 0, may have passed.
  bool MayHavePassed(UnixMs deadline);
  // Whether that may be so of any value at the commit point.
  bool AnyMayHavePassed();

  // How far short of the commit point a replica may stand, and still have the last time record.
  uint64_t slack() const { return log_.commit() - std::min(log_.commit(), logged_at_); }

  // Logs the time, unless the log has reached that deadline already.
  void Reach(UnixMs deadline);
  // The same, and waits for the commit. The waiter also gets false if the time is not known.
  void ReachAndCommit(UnixMs deadline, Replicator::Waiter waiter);
  void OnDeadlineLogged() {
    if (!timer_.armed()) timer_.After(kPeriodMin);
  }

 private:
  static constexpr Duration kPeriodMin = 1s;
  static constexpr Duration kPeriodMax = 8s;  // While nothing else is logged.

  std::optional<TimeSpan> ReadClocks();
  void OnTimer();

  Lane& lane_;
  Replicator& log_;
  Position logged_at_ = 0;  // The end of the last time record.
  Position looked_at_ = 0;  // The end of the log after the timer last ran.
  Duration period_ = kPeriodMin;
  std::optional<TimeSpan> clocks_;  // As of the turn at `clocks_read_`.
  Instant clocks_read_;
  io::Timer timer_;
};

}  // namespace weir::owner
