#pragma once

#include "compute/owner/expiry/range_time.h"

namespace weir::owner {

// Sees to it that a range with deadlines has logged a time since each of its replicas started. Any
// of them is then a witness for the next owner, so keys expire on time while another is away. See
// ClockVote.
class TimeKeeper {
 public:
  TimeKeeper(Lane& lane, Replicator& log, RangeTime& time) : lane_(lane), log_(log), time_(time) {}

  void OnProgress();
  // Before a join brings the first deadlines, from a range that has reached that time. No later one
  // is logged, as it would end those keys. The waiter gets true once the time has committed.
  void PrepareForJoin(UnixMs reached, Replicator::Waiter waiter);

 private:
  void Look();

  Lane& lane_;
  Replicator& log_;
  RangeTime& time_;
  std::vector<uint64_t> tickets_;  // By follower. A node that has started gets a new one.
  Moment attached_;                // When the last new ticket was seen.
  Duration backoff_{};
  io::Timer timer_{lane_.loop, [this] { Look(); }};
};

}  // namespace weir::owner
