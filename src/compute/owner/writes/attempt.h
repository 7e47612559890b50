#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>

#include "common/base/kept_bytes.h"
#include "compute/owner/expiry/node_clock.h"
#include "compute/owner/key_uses.h"
#include "compute/owner/transactions/coordinator.h"
#include "compute/owner/writes/long_write.h"

namespace weir::owner {

// One attempt at a write, decoded and valid. It points into the call that it came in, or into its
// long write or its transaction. The fields that it shares with wire::Write are explained there.
struct AttemptFields {
  // Another owner's Prepare or Finish takes the same path. Its operations are the whole call.
  enum class Role : uint8_t { kWrite, kPrepare, kFinish };
  // Of a Prepare: see Writes::MayLockFirst().
  enum class Locking : uint8_t { kAfterReading, kFirst, kTaken };

  HashedKey first_key() const { return {steps.front().key, hash}; }
  uint64_t floor() const { return number - floor_distance; }

  Item to;
  uint64_t client = 0;
  uint64_t number = 0;
  uint64_t floor_distance = 0;
  uint64_t after_distance = 0;
  UnixMs sent_at = 0;
  uint64_t party = 0;  // Among those of all clients.
  std::string_view operations;
  std::span<const Operation> steps;  // All of one group.
  uint64_t hash = 0;                 // Of its first key.
  size_t size = 0;                   // With which it has last applied for admission.
  Role role = Role::kWrite;
  Locking locking = Locking::kAfterReading;
  bool in_doubt = false;
  bool withdrawn = false;
  bool insists = false;
  bool is_marked = false;
  bool has_lease_period = false;
  // Its key was found inside the range's bounds, and it has not waited since.
  bool is_in_bounds = false;
};

// With what it owns.
struct Attempt : AttemptFields {
  static Attempt Of(Item to, const wire::Write& request, std::span<const Operation> steps,
                    uint64_t hash) {
    return {{.to = to,
             .client = request.client,
             .number = request.number,
             .floor_distance = request.floor_distance,
             .after_distance = request.after_distance,
             .sent_at = request.sent_at.value,
             .party = request.client + request.party,
             .operations = request.operations,
             .steps = steps,
             .hash = hash,
             .in_doubt = request.in_doubt,
             .withdrawn = request.withdrawn,
             .insists = request.insists.value,
             .is_marked = request.is_marked.value,
             .has_lease_period = request.lease_period != lease::kNoLeasePeriod}};
  }
  static Attempt Of(Item to, const wire::IntentCall& call, std::string_view encoded,
                    std::span<const Operation> steps, uint64_t hash) {
    return {
        {.to = to,
         .client = call.client,
         .number = call.number,
         .floor_distance = call.floor_distance,
         .sent_at = call.kind == wire::IntentCall::Kind::kFinish ? SentAtIn(steps) : 0,
         .party = call.party,
         .operations = encoded,
         .steps = steps,
         .hash = hash,
         .role = call.kind == wire::IntentCall::Kind::kPrepare ? Role::kPrepare : Role::kFinish}};
  }
  // Makes it the home's share of a transaction across groups.
  void SpreadOut(Sender sender) {
    across = std::make_shared<Coordinator::Transaction>(
        operations, steps,
        wire::IntentCall{.client = client,
                         .number = number,
                         .floor_distance = floor_distance,
                         .party = party,
                         .sender = sender});
    across->set_sent_at(sent_at);
    operations = across->operations();
    steps = across->home_steps();
  }
  // As much as its refusal needs.
  Attempt Stub() const {
    Attempt stub{static_cast<const AttemptFields&>(*this)};
    stub.steps = steps.first(1);
    return stub;
  }

  // Whether it is any piece of a transaction across groups.
  bool is_linked() const { return role != Role::kWrite || across != nullptr; }
  // Requires another role than kWrite.
  wire::IntentCall call() const {
    wire::IntentCall decoded;
    WEIR_CHECK(Decode(operations, decoded));
    return decoded;
  }
  std::span<const Operation> all_steps() const { return across ? across->steps() : steps; }

  // Those whose keys its batch must read. A Finish finds its counters among the log's intents.
  std::span<const Operation> reading_steps() const {
    return role == Role::kFinish ? steps.first(0) : steps;
  }
  // A Finish frees keys, so it has the room that is kept for erasures.
  bool puts() const {
    return long_write ? long_write->puts : role != Role::kFinish && wire::HasPut(all_steps());
  }
  bool writes() const {
    return long_write ? long_write->writes : std::ranges::any_of(all_steps(), wire::Writes);
  }
  bool sets_deadlines() const {
    return long_write ? long_write->sets_deadlines
                      : std::ranges::any_of(all_steps(), wire::SetsDeadline);
  }

  std::shared_ptr<LongWrite> long_write;
  std::shared_ptr<Coordinator::Transaction> across;
  KeyUses::Place place;
  Rank arrival = 0;  // Worked out once, when it first asks for its keys.
  uint64_t tag = 0;  // If the Siding knows it.
};

// An attempt that outlives the call that it came in.
class KeptAttempt : public Attempt {
 public:
  explicit KeptAttempt(Attempt&& attempt) : Attempt(std::move(attempt)) {
    is_in_bounds = false;
    if (long_write || across) return;
    const std::string_view old = std::exchange(operations, bytes_.Copy(operations));
    steps_.assign(steps.begin(), steps.end());
    steps = {steps_.data(), steps_.size()};
    wire::Repoint({steps_.data(), steps_.size()}, old, operations);
  }
  KeptAttempt(const KeptAttempt&) = delete;
  KeptAttempt& operator=(const KeptAttempt&) = delete;

  Moment queued;  // In its group.

 private:
  absl::InlinedVector<Operation, 1> steps_;
  KeptBytes<96> bytes_;
};

}  // namespace weir::owner
