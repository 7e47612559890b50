#include "compute/owner/replication/start_watch.h"

#include <algorithm>

namespace weir::owner {
namespace {

constexpr Duration kLookPeriod = 250ms;

}  // namespace

StartWatch::StartWatch(Lane& lane, Replicator& log, Replicator::Listener& listener)
    : log_(log), listener_(listener), timer_(lane.loop, [this] { Look(); }) {
  lane.lease_holder.NoteReplicas(log.range());
  timer_.After(kLookPeriod);
}

void StartWatch::Look() {
  if (log_.serving()) return;
  if (WaitsForSilentHolder()) return listener_.OnStuck(log_.epoch());
  // Only one that is asked something can be found silent.
  if (log_.confirmed(round_)) round_ = log_.NextRound();
  timer_.After(kLookPeriod);
}

bool StartWatch::WaitsForSilentHolder() const {
  std::vector<std::string> voters;
  for (const Follower& follower : log_.followers()) {
    if (follower.silent()) continue;
    if (follower.CanSupply(log_.window().start())) return false;
    if (follower.votes()) voters.push_back(follower.peer().name());
  }
  return log_.state().votes().IsQuorum(voters);
}

}  // namespace weir::owner
