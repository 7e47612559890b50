#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "common/base/fifo.h"
#include "common/rpc/server.h"
#include "protocol/lease/clock.h"
#include "protocol/lease/lease_periods.h"
#include "protocol/wire/owner_calls.h"

namespace weir::owner {

class Senders;

// Fences the clients that write for others. A session is one period of such a client's lease. It is
// live until the latest deadline that the client has named, by this lane's own clock, so a lane
// needs no earlier knowledge of it, and a client that is frozen or cut off is fenced by doing
// nothing. Only sessions with slow or late writes are remembered at all.
class Sessions {
 public:
  using Key = std::pair<uint64_t, lease::LeasePeriod>;

  Sessions(io::Loop& loop, rpc::Server& server, const lease::LeasePeriods& own_lease);

  // Whether the write may be logged now. The turn's own time will not do for that: this very
  // process may have been frozen since it was read.
  bool IsLive(const wire::Write& write) const {
    return write.lease_period == lease::kNoLeasePeriod || IsLiveAt(write, loop_.ExactNow());
  }
  // Until when a session is known to be live, given a deadline that it has named.
  Instant LiveUntil(Key key, uint64_t deadline) const;

  // Whether the write's lease period covers a range with these replicas.
  static bool Covers(const wire::Write& write, std::span<const std::string> replicas);
  // Whether a write that has just arrived may go on.
  bool Admits(const wire::Write& write) const {
    return write.lease_period == lease::kNoLeasePeriod || write.withdrawn ||
           (IsLiveAt(write, loop_.now()) && !HasParked(write));
  }
  // For any other. It may just have been long on its way, so it waits a while for an extension.
  // Its own deadline may be one, in which case it is resumed at once, behind those that waited.
  void Park(rpc::ReplyTo to, const wire::Write& write, size_t size, Task resume);
  void Refuse(rpc::ReplyTo to);
  void Serve(rpc::ReplyTo to, const wire::Extend& request);
  // It starts anew after each pause that may have stopped it, which voids all deadlines.
  lease::Clock clock() const { return first_clock_.Restarted(pause_count()); }
  uint64_t pause_count() const { return own_lease_.pause_count(); }

  // Those of each range of the lane.
  void Enlist(const Senders& senders) { senders_.insert(&senders); }
  void Delist(const Senders& senders) { senders_.erase(&senders); }

 private:
  struct Parked {
    rpc::ReplyTo to;
    size_t size = 0;
    Instant since;
    Task resume;
  };

  struct Session {
    uint64_t deadline = 0;
    Fifo<Parked> parked;
  };

  bool IsAhead(uint64_t deadline, Instant now) const;
  bool IsLiveAt(const wire::Write& write, Instant now) const;
  bool HasParked(const wire::Write& write) const;
  void Extend(Key key, uint64_t deadline);
  void Sweep();

  io::Loop& loop_;
  rpc::Server& server_;
  const lease::LeasePeriods& own_lease_;
  const lease::Clock first_clock_;
  absl::flat_hash_map<Key, Session> sessions_;
  absl::flat_hash_set<const Senders*> senders_;
  size_t parked_bytes_ = 0;
  io::Timer sweep_timer_;
};

}  // namespace weir::owner
