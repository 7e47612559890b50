#pragma once

#include <memory>

#include "common/base/fifo.h"
#include "common/base/hash.h"
#include "common/base/keys.h"
#include "common/base/lifetime.h"
#include "common/rpc/server.h"
#include "protocol/lease/lease_periods.h"
#include "weir/types.h"

namespace weir::owner {

// Keeps a pause that stopped this node's clock from showing. Until the node hears of such a pause,
// it takes old deadlines for current, and may log a write whose sender has long been fenced. That
// is as if it had been logged before the pause, unless some later request has come to its keys
// first. So of two requests that could meet like that, the second is held until the witnesses have
// been asked after its arrival. Any pause from before has voided all deadlines by then.
//
// A request is held if a write to its keys has a Place here. A write that depends on a lease is
// also held if a request for its keys has passed since the last confirmation.
class PauseGate {
 public:
  // Stands for the groups with one hash, or for all keys.
  enum class Keys : uint16_t { kAll = 16384 };
  static Keys KeysOf(std::string_view key) {
    return static_cast<Keys>(Hash(GroupOf(key)) % static_cast<size_t>(Keys::kAll));
  }
  static Keys KeysOf(const Operation& first_step) {
    return first_step.kind == Operation::Kind::kEraseRange ? Keys::kAll : KeysOf(first_step.key);
  }

  enum class Use : uint8_t {
    kRead,
    kReadPastWrite,  // It may miss an uncommitted write that depends on a lease.
    kWrite,
    kLeasedWrite,
  };

  struct Leave {
    void operator()(PauseGate* gate) const { gate->CountPlace(keys, -1); }
    Keys keys;
  };
  // Of a write that waits to be logged.
  using Place = std::unique_ptr<PauseGate, Leave>;

  // Has a range's replicas asked whether it is still this lane's. False if it is known not to be.
  using Probe = absl::AnyInvocable<bool(RangeId)>;

  PauseGate(io::Loop& loop, rpc::Server& server, lease::LeasePeriods& lease_periods,
            size_t& held_size, size_t held_size_max);
  void set_probe(Probe probe) { probe_ = std::move(probe); }

  // If false, the request must be held.
  bool Passes(rpc::ReplyTo to, Keys keys, Use use);
  // For keys whose requests this lane has not seen, as they had another owner.
  void NoteUse(Keys keys);
  Place Enter(Keys keys);

  struct Held {
    rpc::ReplyTo to;
    size_t size = 0;
    Task resume;        // The request passes while this runs.
    RangeId range = 0;  // If it is for one.
    Place place;        // If it is a write.
    Instant since;
  };
  // It gets kRetry if the witnesses fall silent. Far ones may take any time.
  void Hold(Held request);

 private:
  struct Slot {
    Instant used_at = Instant::min();
    int64_t place_count = 0;
  };

  Slot& SlotOf(Keys keys) { return slots_[static_cast<size_t>(keys)]; }
  void CountPlace(Keys keys, int change);
  Held Pop();
  void AwaitConfirmation();
  void Release();
  void OnDelay();

  io::Loop& loop_;
  rpc::Server& server_;
  lease::LeasePeriods& lease_periods_;
  size_t& held_size_;  // With the other requests that the lane has parked.
  const size_t held_size_max_;
  Probe probe_;
  std::vector<Slot> slots_{static_cast<size_t>(Keys::kAll) + 1};
  Slot any_;  // Sums them up.
  Fifo<Held> held_;
  const rpc::ReplyTo* resumed_ = nullptr;
  bool awaiting_ = false;
  Instant confirmed_;                                              // As last seen.
  Instant progress_at_;                                            // When that last changed.
  io::Deferred question_{loop_, [this] { AwaitConfirmation(); }};  // One does for a whole turn.
  io::Timer delay_timer_{loop_, [this] { OnDelay(); }};
  Lifetime lifetime_;
};

}  // namespace weir::owner
