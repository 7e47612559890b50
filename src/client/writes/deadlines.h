#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/routing/link.h"
#include "client/writes/bypass.h"
#include "client/writes/lane_clock.h"

namespace weir::client {

// Tells owners until when the writes of a lease period may be logged: see owner::Sessions. A write
// that is answered promptly needs only the deadline that it carries.
class Deadlines {
 public:
  Deadlines(io::Loop& loop, lease::LeasePeriods& lease_periods, uint64_t client);

  bool HasEnded(lease::LeasePeriod lease_period) const {
    return lease_period != lease_periods_.current();
  }
  // For a write that is about to be sent; 0 if the lane must wait for one.
  uint64_t For(Link& link, lease::LeasePeriod lease_period);
  // The exceptions of the latest lease period for which any lane was given a deadline.
  const std::vector<std::string>& unreached() const { return unreached_; }
  // Sends the current lease period's deadline, unless the lane has that already.
  void Extend(Link& link);
  // The lane may have restarted, with another clock.
  void Doubt(Link& link);

  // A write of the current lease period was given up, and may lie uncommitted in a log of that
  // lane. Its deadline must be extended until it commits, or reads there would wait for it.
  void NoteGivenUp(Link& link);
  // Does that once. False if no lane needs it any longer.
  bool ExtendGivenUp();

 private:
  struct Lane {
    LaneClock clock;
    Instant next_reading;
    uint64_t deadline_sent = 0;
    size_t call_count = 0;  // Unanswered.
    std::unique_ptr<Bypass> bypass;
    // The lease period of its writes that were given up, while any may be uncommitted.
    lease::LeasePeriod given_up_in = lease::kNoLeasePeriod;
    Instant given_up_at;
    Instant heard_at;  // Or when the last was given up, if that is later.
  };

  lease::LeasePeriods::Standing ReadStanding();
  void Send(Link& link, Lane& lane, lease::LeasePeriod lease_period, uint64_t deadline);
  void AwaitConfirmation();

  io::Loop& loop_;
  lease::LeasePeriods& lease_periods_;
  const uint64_t client_;
  lease::LeasePeriod lease_period_ = lease::kNoLeasePeriod;  // That of `unreached_`.
  std::vector<std::string> unreached_;
  absl::flat_hash_map<Link*, Lane> lanes_;
  std::vector<Link*> unconfirmed_;  // Their writes wait for a reading to come into use.
  std::vector<Link*> given_up_;     // Those with such writes.
  io::Timer confirmation_timer_;
};

}  // namespace weir::client
