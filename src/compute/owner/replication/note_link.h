#pragma once

#include <optional>

#include "common/base/fifo.h"
#include "common/rpc/caller.h"
#include "protocol/wire/witness_calls.h"

namespace weir::owner {

// One lane's dealings with one memory node as a witness. The notes of all its ranges share one call
// in each turn, and what those calls show of the node holds for them all.
class NoteLink {
 public:
  // Gets whether the note is durable. If the node has refused it, it also gets the later epoch.
  using OnNoted = absl::AnyInvocable<void(bool noted, Epoch promised)>;

  NoteLink(io::Loop& loop, rpc::Caller& calls) : loop_(loop), calls_(calls) {}

  void Send(const log::Note& note, OnNoted done);
  // Makes a call without notes, unless another has just ended or is under way.
  void Probe();

  // In its last answer; 0 before the first.
  uint64_t boot_id() const { return boot_id_; }
  // From when a commit should not wait for this node alone. Instant::max() if it owes no answer.
  Instant overdue_at() const;
  // No note should be sent before that, as the last call has failed.
  Instant retry_at() const;
  // These two need regular probes. The first is reason to name the node, and the second to drop it.
  bool answers() const;
  bool gone() const;

 private:
  void Flush();
  void OnAnswer(const rpc::Result<wire::TakeNotes::Reply>& result);
  // Since when it has failed or kept silent; Instant::max() if it has done neither.
  Instant troubled_since() const;

  io::Loop& loop_;
  rpc::Caller& calls_;
  wire::TakeNotes next_;
  std::vector<std::pair<RangeId, OnNoted>> waiters_;  // For the next call.
  Fifo<Instant> sent_at_;                             // Of the calls under way.
  uint64_t boot_id_ = 0;
  Instant ended_at_ = Instant::min();
  std::optional<Instant> failing_since_;
  Instant shunned_until_ = Instant::min();
  io::Deferred flush_{loop_, [this] { Flush(); }};
};

}  // namespace weir::owner
