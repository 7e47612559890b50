#include <spdlog/spdlog.h>

#include "common/base/counter.h"
#include "memory/replica/replica.h"

namespace weir::replica {
namespace {

using Finding = wire::JudgeRows::Finding;

Counter outvoted("weir_replica_outvoted_total",
                 "Copies that had to be replaced, as two others agreed against their rows");

}  // namespace

void Replica::Judge(const Bounds& keys, Finding finding) {
  wire::Credence credence = credence_;
  if (finding == Finding::kConfirmed) {
    if (contents_ && credence.Disputes(keys)) contents_->DistrustBefore(contents_->applied());
    credence.Settle(keys);
    if (CountConfirmed(keys)) credence.origins = {node_.environment.name};
    return SetCredence(std::move(credence));
  }
  credence.Dispute(keys);
  if (contents_ && contents_->state().range.bounds.EndsBefore(keys.end)) {
    credence.Narrow(contents_->state().range.bounds);
    PassOnDispute(keys);
  }
  if (finding == Finding::kOutvoted && contents_) {
    spdlog::error("range {:016x}: this copy differs from its peers, and is replaced", id_);
    outvoted.Add();
    ++node_.outvoted_count;
    credence.outvoted = true;
    Revoke();
    MarkForgetful();
  }
  // A peer that is copying the files has not heard of this, and must begin again.
  if (credence != credence_) exported_.reset();
  SetCredence(std::move(credence));
}

// A split fell between the digest and its finding. The upper parts' own comparisons decide.
void Replica::PassOnDispute(const Bounds& keys) {
  for (const RangeId id : split_off_) {
    Replica* upper = node_.Find(id);
    if (upper == nullptr) continue;
    const std::lock_guard lock(*upper);
    if (!upper->contents_) continue;
    const Bounds part = keys.Intersect({upper->contents_->state().range.bounds.start, ""});
    if (!part.empty()) upper->Judge(part, Finding::kDisputed);
  }
}

bool Replica::CountConfirmed(const Bounds& keys) {
  if (!contents_) return false;
  const Bounds& bounds = contents_->state().range.bounds;
  if (!keys.Contains(std::max(confirmed_to_, bounds.start))) return false;
  const bool is_last = !keys.EndsBefore(bounds.end);
  confirmed_to_ = is_last ? "" : keys.end;
  return is_last;
}

void Replica::ShareCredence(const wire::Credence& source) {
  wire::Credence credence = credence_;
  credence.AddOrigins(source.origins);
  for (const Bounds& keys : source.disputed) credence.Dispute(keys);
  confirmed_to_.clear();
  SetCredence(std::move(credence));
}

// Not through the journal, as a crash may yet bring back the old rows. What was disputed stays so
// until the new rows are confirmed.
void Replica::ReplaceCredence(const wire::Credence& source) {
  credence_.origins = source.origins;
  for (const Bounds& keys : source.disputed) credence_.Dispute(keys);
  credence_.outvoted = false;
  confirmed_to_.clear();
}

void Replica::SetCredence(wire::Credence credence) {
  if (credence == credence_) return;
  credence_ = std::move(credence);
  if (contents_) Journal(EntryKind::kCredence, Encoded(credence_));
}

// The entry may be about rows that replaced these, and were never saved.
void Replica::ReplayCredence(std::string_view bytes) {
  checkpoints_.CountChange();
  wire::Credence credence;
  if (!contents_ || !Decode(bytes, credence)) return;
  if (!credence_.disputed.empty()) contents_->DistrustBefore(contents_->end());
  credence.outvoted = credence.outvoted || credence_.outvoted;
  credence_ = std::move(credence);
  if (credence_.outvoted) MarkForgetful();
}

}  // namespace weir::replica
