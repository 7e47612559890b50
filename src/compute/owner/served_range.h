#pragma once

#include "compute/owner/expiry/range_time.h"
#include "compute/owner/load_meter.h"
#include "compute/owner/reads/holds.h"
#include "compute/owner/reads/pins.h"
#include "compute/owner/replication/reconfigurer.h"
#include "compute/owner/writes/writes.h"

namespace weir::owner {

struct LaneReads {
  explicit LaneReads(Lane& lane) : lookups(lane), scans(lane) {}

  Reads<wire::Lookup> lookups;
  Reads<wire::ReadRows> scans;
};

// A lane's ownership of one range under one epoch. Requests are for keys inside its bounds, and
// come only once its log is serving.
class ServedRange {
 public:
  ServedRange(Lane& lane, LaneReads& reads, Replicator::Listener& listener, Adoption adoption);

  void Serve(Requester to, const wire::Write& request, std::span<const Operation> operations);
  void Serve(Requester to, const wire::Write& request, const std::shared_ptr<LongWrite>& write);
  // A read that might show a key past its deadline is served again, once the time has committed.
  enum class Pass : bool { kFirst, kSecond };
  void Serve(Requester to, const wire::Get& request, Pass pass = Pass::kFirst);
  void Serve(Requester to, const wire::Scan& request, Pass pass = Pass::kFirst);
  void Serve(rpc::ReplyTo to, const wire::Hold& request, Pass pass = Pass::kFirst);
  void Serve(rpc::ReplyTo to, const wire::Release& request);
  void Serve(rpc::ReplyTo to, const wire::Pin& request);
  void Serve(rpc::ReplyTo to, const wire::Unpin& request);
  void Serve(rpc::ReplyTo to, const wire::Renew& request);
  void Serve(rpc::ReplyTo to, const wire::Reconfigure& request);
  void Serve(rpc::ReplyTo to, const wire::Evict& request);

  // For a hold of the whole lane. Nothing if no position may be named just now.
  std::optional<uint64_t> Freeze(wire::HeldPart& part);
  // Whether the hold has lasted.
  bool Thaw(uint64_t hold) { return holds_.End(hold); }

  // Appends a split record, and returns the new range. It exists once that record commits.
  Descriptor Split(std::string_view key, bool reserved);

  // Whether a position that is named now might show a key past its deadline. Nothing commits during
  // a freeze, whose first holder has moved the time on.
  bool NeedsTimeToHold() { return !holds_.frozen() && time_.AnyMayHavePassed(); }
  void CommitTime(Replicator::Waiter waiter) {
    time_.ReachAndCommit(log_.state().deadline_max, std::move(waiter));
  }

  void OnProgress();
  // Answers all that is waiting. Only destruction may follow.
  void Abort();

  Replicator& log() { return log_; }
  Route route() const { return {log_.range(), log_.epoch(), lane_.options.lane_id}; }
  wire::OwnedRange Report() const;

 private:
  wire::Stamp stamp() const { return {log_.epoch(), log_.commit()}; }
  bool RefuseIfForeign(rpc::ReplyTo to, wire::Stamp at);
  void PutOffForFencedWrite(rpc::ReplyTo to);
  template <class Message>
  void ReplyOnceConfirmed(rpc::ReplyTo to, Message reply);
  template <class Message>
  void ReplyOnceCommitted(rpc::ReplyTo to, Message reply, rpc::Code otherwise = rpc::Code::kRetry);
  void ExpireOnceConfirmed(rpc::ReplyTo to);
  Reads<wire::Lookup>::Done CheckingDeadline(Requester to, const wire::Get& request);
  // The range must still have these bounds then.
  template <class To, class Request>
  void ServeAgainPast(UnixMs deadline, To to, Request request, Bounds bounds);

  Lane& lane_;
  LaneReads& reads_;
  Replicator log_;
  RangeTime time_;
  Writes writes_;
  Holds holds_;
  Pins pins_;
  Reconfigurer reconfigurer_;
  LoadMeter load_;
};

}  // namespace weir::owner
