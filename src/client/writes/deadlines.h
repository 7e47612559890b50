#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "client/routing/link.h"
#include "client/writes/lane_clock.h"
#include "common/base/lifetime.h"
#include "protocol/lease/lease_periods.h"
#include "protocol/wire/batches.h"

namespace weir::client {

// States when a write is due by its owner's clock, and reads the lanes' clocks for that. See
// lease::Birth for the rule, and wire::Write for what the owner does.
class Deadlines {
 public:
  struct Deadline {
    uint64_t time = 0;  // By the lane's clock. It is the present if the write is overdue.
    uint64_t overdue_us = 0;
  };
  enum class Verdict : uint8_t {
    kSend,
    kWait,    // For a reading of the lane's clock.
    kRefuse,  // The lane could not tell whether the write was overtaken.
  };

  // `on_reading` runs when a write may no longer have to wait.
  Deadlines(io::Loop& loop, lease::LeasePeriods& lease_periods, Task on_reading);

  // For an attempt that is sent at once. The deadline is empty unless the verdict is kSend.
  Verdict For(Link& link, lease::Birth birth, Deadline& deadline);
  // Names the exceptions of its lease period. Only after For() has dated all its writes.
  void AddSilence(Link& link, wire::WriteBatch& batch);

  // Keeps a reading ready for a lane that may get writes soon.
  void Anticipate(Link& link);
  // Reads the clock anew, unless that is under way. So a lane that is in reach is soon heard from.
  void Probe(Link& link) { Read(link, lanes_[&link], Need::kAhead); }

 private:
  struct Lane {
    LaneClock clock;
    lease::Reading in_use;  // For the last deadline.
    Instant read_at;
    Instant next_reading;
    // A write that is born later awaits a new reading, as the last was very slow.
    Instant stale_after = Instant::max();
    bool was_very_slow = false;
    Instant awaited_since;
    bool reads_ahead = false;
    bool reads_for_writes = false;
  };
  enum class Need : bool { kAhead, kNow };

  lease::LeasePeriods::Standing ReadStanding();
  Verdict Await(Link& link, Lane& lane);
  void Read(Link& link, Lane& lane, Need need);
  void OnReading(Lane& lane, const lease::Reading& reading);

  io::Loop& loop_;
  lease::LeasePeriods& lease_periods_;
  Task on_reading_;
  lease::LeasePeriod lease_period_ = lease::kNoLeasePeriod;  // The readings are from it on.
  absl::flat_hash_map<Link*, Lane> lanes_;
  Lifetime lifetime_;
};

}  // namespace weir::client
