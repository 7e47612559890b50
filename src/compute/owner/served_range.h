#pragma once

#include "compute/owner/expiry/prepare_purge.h"
#include "compute/owner/expiry/range_time.h"
#include "compute/owner/feed/range_feed.h"
#include "compute/owner/load_meter.h"
#include "compute/owner/reads/holds.h"
#include "compute/owner/reads/lock_waits.h"
#include "compute/owner/reads/pins.h"
#include "compute/owner/replication/reconfigurer.h"
#include "compute/owner/replication/start_watch.h"
#include "compute/owner/scrub/comparer.h"
#include "compute/owner/secondary/secondary_range.h"
#include "compute/owner/secondary/shown.h"
#include "compute/owner/writes/writes.h"

namespace weir::owner {

// What the requests of all a lane's ranges wait in.
struct LaneQueues {
  explicit LaneQueues(Lane& lane) : writes(lane), lookups(lane), scans(lane) {}

  Writes::Shared writes;
  Reads<wire::Lookup> lookups;
  Reads<wire::ReadRows> scans;
};

// A lane's ownership of one range under one epoch. Requests are for keys inside its bounds, and
// have been noted in uses(). Only writes come before its log is serving.
class ServedRange {
 public:
  ServedRange(Lane& lane, LaneQueues& queues, Replicator::Listener& listener, Adoption adoption,
              KeyUses::Past past);

  void Serve(Attempt& write) {
    load_.CountWrite(write.steps.front().key);
    writes_.Submit(write);
  }
  void Serve(const wire::IntentCall& ask) { writes_.coordinator().OnAsked(ask); }
  // A read that might show a key past its deadline is served again, once the time has committed.
  enum class Pass : bool { kFirst, kSecond };
  void Serve(Item to, const wire::Get& request, uint64_t hash, LookupOrder order,
             Pass pass = Pass::kFirst);
  void Serve(Requester to, const wire::Scan& request, Pass pass = Pass::kFirst);
  void Serve(rpc::ReplyTo to, const wire::Hold& request, Pass pass = Pass::kFirst);
  void Serve(rpc::ReplyTo to, const wire::Release& request);
  void Serve(rpc::ReplyTo to, const wire::Pin& request);
  void Serve(rpc::ReplyTo to, const wire::Unpin& request);
  void Serve(rpc::ReplyTo to, const wire::Renew& request);
  void Serve(rpc::ReplyTo to, const wire::PreparePurge& request) {
    PreparePurge(lane_, log_, time_, to, request);
  }
  void Serve(rpc::ReplyTo to, const wire::OpenFeed& request);
  void Serve(rpc::ReplyTo to, const wire::Reconfigure& request);
  void Serve(rpc::ReplyTo to, const wire::Evict& request);
  void Serve(rpc::ReplyTo to, const wire::HotKeys& request);

  // For a hold of the whole lane.
  uint64_t Freeze(const wire::TimeStop& stop, wire::HeldPart& part);
  // Whether the hold has lasted.
  bool Thaw(uint64_t hold) { return holds_.End(hold); }

  // Appends a split record, and returns the new range. It exists once that record commits.
  Descriptor Split(std::string_view key, bool reserved);

  // Whether such a hold must first see to the time, and the wait for that.
  bool NeedsTimeToHold(bool freeze, const wire::TimeStop& stop) {
    return stop.time != 0 ? !freeze : time_.AnyMayHavePassed();
  }
  void AwaitTimeToHold(bool freeze, const wire::TimeStop& stop, Replicator::Waiter waiter);

  void OnProgress();
  // Answers all that is waiting. Only destruction may follow.
  void Abort();

  KeyUses::Range& uses() { return uses_; }
  Locks& locks() { return writes_.locks(); }
  LockWaits& lock_waits() { return lock_waits_; }
  RangeTime& time() { return time_; }
  Replicator& log() { return log_; }
  const Comparer& comparer() const { return comparer_; }
  RangeFeed& feed() { return feed_; }
  SecondaryRange& secondary() { return secondary_; }
  Route route() const { return {log_.range(), log_.epoch(), lane_.options.lane_id}; }
  wire::OwnedRange Report() const;
  uint64_t request_count() const { return load_.writes() + load_.reads(); }

 private:
  wire::Stamp stamp() const { return {log_.epoch(), ShownPosition(log_)}; }
  template <class To>
  bool RefuseIfForeign(To to, wire::Stamp at);
  template <class Message>
  void ReplyOnceConfirmed(rpc::ReplyTo to, Message reply);
  template <class Message>
  void ReplyOnceCommitted(rpc::ReplyTo to, Message reply, rpc::Code otherwise = rpc::Code::kRetry);
  // True if the hold has been refused, or now waits.
  bool MeetsLocks(rpc::ReplyTo to, const wire::Hold& request);
  void ExpireOnceConfirmed(rpc::ReplyTo to);
  // For a lookup whose key may have a write that commits at `mark`.
  void ServeAtEnd(Item to, wire::Get request, Position mark, LookupOrder order);
  Reads<wire::Lookup>::Done CheckingDeadline(Item to);
  Reads<wire::Lookup>::Done CheckingUnexpired(Item to);
  // The range must still have these bounds then.
  template <class To, class Request>
  Replicator::Waiter ServingAgain(To to, Request request, Bounds bounds, Pass pass = Pass::kSecond,
                                  LookupOrder order = {});
  // Serves the read again once no lock hides its keys.
  template <class To, class Request>
  void AwaitLocks(To to, const Request& request, Demand demand, Pass pass, LookupOrder order = {});

  Lane& lane_;
  LaneQueues& queues_;
  KeyUses::Range uses_;
  Replicator log_;
  RangeTime time_;
  Writes writes_;
  Holds holds_;
  LockWaits lock_waits_{lane_.loop, locks()};
  Pins pins_;
  Reconfigurer reconfigurer_;
  StartWatch start_watch_;
  LoadMeter load_;
  Comparer comparer_{lane_, log_};
  RangeFeed feed_{lane_, log_};
  SecondaryRange secondary_{lane_, log_, time_, writes_, load_};
};

}  // namespace weir::owner
