#include "compute/owner/replication/witnesses.h"

#include "common/base/lists.h"
#include "compute/owner/replication/replicator.h"

namespace weir::owner {
namespace {

constexpr size_t kPendingCountMax = 64;

}  // namespace

Witnesses::Witnesses(Lane& lane, Replicator& log)
    : lane_(lane), log_(log), timer_(lane.loop, [this] { log_.OnFollowerProgress(); }) {}

void Witnesses::Update() {
  const std::vector<log::Witness>& named = log_.state().witnesses;
  std::erase_if(serving_, [&](const Witness& witness) {
    return !Has(named, log::Witness{witness.peer.name(), witness.since});
  });
  for (const log::Witness& one : named) {
    const auto is_it = [&](const Witness& witness) { return witness.peer.name() == one.node; };
    if (!one.serves() || std::ranges::any_of(serving_, is_it)) continue;
    serving_.push_back({lane_.PeerNamed(one.node), one.since});
    serving_.back().peer.notes().Probe();
    Meet(serving_.back());
  }
}

bool Witnesses::Counts(const Witness& witness) const {
  return witness.since <= log_.commit() && !witness.refuses;
}

void Witnesses::Meet(Witness& witness) {
  const uint64_t boot_id = witness.peer.notes().boot_id();
  if (std::exchange(witness.boot_id, boot_id) != boot_id) witness.met_round = log_.NextRound();
}

bool Witnesses::Ask() {
  const Instant now = lane_.loop.now();
  bool expected = false;
  for (Witness& witness : serving_) {
    // A new member may be a witness too, and is then only one disk.
    const Position held = log_.HeldByQuorumWithout(witness.peer.name());
    if (!Counts(witness) || held <= log_.commit() || held < log_.first_commit()) continue;
    const NoteLink& link = witness.peer.notes();
    Meet(witness);
    if (held > witness.asked && witness.pending_count < kPendingCountMax) {
      now < link.retry_at() ? timer_.NoLaterThan(link.retry_at()) : Send(witness, held);
    }
    if (now >= link.overdue_at()) continue;
    expected = true;
    if (link.overdue_at() != Instant::max()) timer_.NoLaterThan(link.overdue_at());
  }
  return expected;
}

void Witnesses::Send(Witness& witness, Position position) {
  witness.asked = position;
  ++witness.pending_count;
  const auto done = [this, &witness, position](bool noted, Epoch promised) {
    --witness.pending_count;
    Meet(witness);
    noted ? witness.noted = std::max(witness.noted, position) : witness.asked = witness.noted;
    if (promised > log_.epoch() && !std::exchange(witness.refuses, true)) {
      log_.OnOutranked(promised, {});
    }
    // Most notes lose their race with the third copy.
    if (position > log_.commit() || witness.pending_count + 1 == kPendingCountMax) {
      log_.OnFollowerProgress();
    }
  };
  witness.peer.notes().Send({log_.range().id, log_.epoch(), position}, witness.calls.Guard(done));
}

Position Witnesses::Noted() const {
  Position noted = 0;
  for (const Witness& witness : serving_) {
    if (witness.noted <= log_.commit() || !log_.IsConfirmed(witness.met_round)) continue;
    noted = std::max(noted, std::min(witness.noted, log_.HeldByQuorumWithout(witness.peer.name())));
  }
  return noted;
}

}  // namespace weir::owner
