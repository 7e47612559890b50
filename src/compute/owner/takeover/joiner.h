#pragma once

#include "compute/owner/expiry/replica_clocks.h"
#include "compute/owner/reads/reads.h"
#include "compute/owner/scrub/agreement_check.h"
#include "compute/owner/takeover/agreed_rows.h"
#include "compute/owner/takeover/search.h"

namespace weir::owner {

// All that a sealed range leaves to the one below.
struct JoinPayload {
  // Whether that range has yet to take it in. A split at the same key after the join has a later
  // epoch than the seal.
  bool Fits(const log::RangeState& lower) const {
    return lower.range.bounds.end == start && lower.end_epoch <= sealed;
  }
  log::Join record() const { return {end, end_epoch, retries, rows, range, position, feed, level}; }

  std::string start;
  Epoch sealed = 0;
  std::string end;
  Epoch end_epoch = 0;
  std::string retries;
  std::string rows;
  RangeId range = 0;
  Position position = 0;
  log::FeedState feed;
  uint32_t level = kFirstLevel;
  Instant served_until;
};

// Nothing that lasts stands in the way. Transactions come and go, so a join waits for a gap.
inline bool IsJoinable(const log::RangeState& state) {
  return !state.range.bounds.start.empty() && state.pins.empty() && state.secondary.allows_seal() &&
         (!state.reserved || state.erased);
}
inline bool MayBeSealed(const log::RangeState& state) {
  return !state.has_transactions() && IsJoinable(state);
}

// Joins a range to the one below:
//
//   its rows are few -> it is sealed -> that commits -> two replicas give the same rows -> this
//   lane takes the range below, with a join record -> that commits -> the replicas are buried
//
// A seal is never undone. Any owner that adopts one does the rest.
//
// But a recovery may give the sealed range up, and this lane need not hear of one while it does not
// serve the range below. So if that has had another owner, the lane first takes it without a join.
// It then confirms that it still holds the sealed range, and searches for a later one with its
// keys.
class Joiner {
 public:
  // The lane's other ranges.
  class Neighbours {
   public:
    // The one that is served here and has the keys just below; null if there is none.
    virtual const Replicator* ServedBelow(std::string_view key) = 0;
    // Tries to have it served here, in an epoch after the seal.
    virtual void TakeBelow(const JoinPayload& join_payload) = 0;

   protected:
    ~Neighbours() = default;
  };

  class Listener {
   public:
    virtual void OnSealed() = 0;
    // The keys are another range's now. May destroy the joiner.
    virtual void OnJoined() = 0;
    // Only a new take-over, above that epoch, can get any further.
    virtual void OnStuck(Epoch epoch) = 0;

   protected:
    ~Listener() = default;
  };

  Joiner(Lane& lane, Reads<wire::ReadRows>& scans, Replicator& log, ReplicaClocks& clocks,
         Neighbours& neighbours, Listener& listener);

  // Answers a wire::Join. Requires that the range is served.
  void Try(rpc::ReplyTo to);
  bool sealed() const { return log_.state().sealed != 0; }
  // Null unless it may be joined to that log now.
  const JoinPayload* JoinPayloadFor(const log::RangeState& lower) const;
  // To be called whenever the sealed log makes progress.
  void OnProgress();
  // The range below may have changed.
  void Hurry();

 private:
  // Gets nothing if a page failed, or if there were more than allowed.
  using OnRows = absl::AnyInvocable<void(std::optional<std::string>)>;

  void ReadRows(Bounds rest, size_t page_count_max, std::string rows, OnRows done);
  void TryAgreed(rpc::ReplyTo to);
  // Runs `then` once the range has no intent or delivery, and at the latest soon after `deadline`.
  // It also runs if the joiner goes first.
  void AwaitGap(Instant deadline, absl::AnyInvocable<void()> then);
  std::string_view Obstacle(const std::optional<std::string>& rows, Position read_from) const;
  // `now` is a time that this range has reached, by its log or its clocks.
  void Seal(rpc::ReplyTo to, UnixMs now);
  void Step();
  void ReadJoinPayload(const Bounds& bounds);
  void StepLater();
  void Clear(Epoch lower_epoch, Epoch lower_joined);
  void YieldTo(const Descriptor& other);
  void Finish();
  void LookForSuccessorRange();

  Lane& lane_;
  Reads<wire::ReadRows>& scans_;
  Replicator& log_;
  ReplicaClocks& clocks_;
  Neighbours& neighbours_;
  Listener& listener_;
  Instant sealed_by_ = lane_.loop.ExactNow();  // If it is sealed at all.
  bool stepping_ = false;
  std::optional<AgreementCheck> agreement_;
  std::optional<AgreedRows> sealed_rows_;
  std::optional<JoinPayload> join_payload_;
  // The epoch of the range below in which no recovery was found to have replaced this one.
  Epoch cleared_in_ = 0;
  bool clearing_ = false;
  bool replaced_ = false;
  Bounds unclaimed_;  // All keys below the first later range that starts within this one.
  std::optional<Search> search_;
  Duration backoff_;
  io::Timer timer_;
  io::Timer successor_range_timer_;
  Lifetime lifetime_;
};

}  // namespace weir::owner
