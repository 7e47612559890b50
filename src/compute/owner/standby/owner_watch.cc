#include "compute/owner/standby/owner_watch.h"

#include <cmath>

#include "common/base/counter.h"
#include "protocol/wire/replica_calls.h"

namespace weir::owner {
namespace {

// Each beat that was late enough for an alarm adds this share to the patience, and then fades.
constexpr double kPatiencePerLateBeat = 0.1;
constexpr std::chrono::duration<double> kFadingTime = 2s;
// After so many times its patience, a standby that could not act leaves the matter to the leases.
// It was probably cut off itself, and may hear the replicas again before it hears the owner.
constexpr int kPatiencesUntilStale = 4;

Counter suspicions("weir_standby_suspicions_total",
                   "Times that a watched owner's beat was overdue");

}  // namespace

void OwnerWatch::Serve(rpc::ReplyTo to, const wire::Cover& beat) {
  const bool busy = beat.patience_us > 0;
  const bool is_new = !owners_.contains(beat.sender);
  if (is_new) {
    std::erase_if(owners_,
                  [&](const auto& entry) { return !lane_.server.IsOpen(entry.second.last_beat); });
  }
  Owner& owner = owners_.try_emplace(beat.sender, *this).first->second;
  for (const RangeId id : beat.removed) owner.ranges.erase(id);
  for (const wire::CoveredRange& range : beat.added) owner.ranges[range.route.range.id] = range;
  owner.last_beat = to;
  owner.unanswered.push_back(to);
  if (is_new || !busy || owner.unanswered.size() >= wire::Cover::kUnansweredMax) AnswerBeats(owner);

  const Instant now = lane_.loop.now();
  if (owner.heard_at) {
    const Duration gap = now - *owner.heard_at;
    owner.late_beat_count *= std::exp(-(gap / kFadingTime));
    if (gap > owner.least_patience) ++owner.late_beat_count;
  }
  owner.least_patience = beat.patience_us * 1us;
  owner.suspected_at.reset();
  owner.heard_at = busy ? std::optional(now) : std::nullopt;
  busy ? LookAt(owner, now + PatienceWith(owner) / 2) : owner.timer.Cancel();
}

void OwnerWatch::Stop() {
  for (auto& [sender, owner] : owners_) AnswerBeats(owner);
  owners_.clear();
}

void OwnerWatch::AnswerBeats(Owner& owner) {
  for (const rpc::ReplyTo& to : owner.unanswered) lane_.server.Reply(to, rpc::Done{});
  owner.unanswered.clear();
}

Duration OwnerWatch::PatienceWith(const Owner& owner) {
  return duration_cast<Duration>(owner.least_patience *
                                 (1 + kPatiencePerLateBeat * owner.late_beat_count));
}

void OwnerWatch::LookAt(Owner& owner, Instant time) {
  owner.look_due = time;
  owner.timer.At(time);
}

void OwnerWatch::Look(Owner& owner) {
  const Instant now = lane_.loop.ExactNow();
  const Duration patience = PatienceWith(owner);
  const Duration period = owner.least_patience / wire::Cover::kBeatsPerPatience;
  // An owner that closes the connection has chosen another standby, or has died. In that case the
  // memory nodes have offered its ranges already.
  if (!lane_.server.IsOpen(owner.last_beat) ||
      now > *owner.heard_at + kPatiencesUntilStale * patience)
    return;
  const bool has_stalled_too = now > owner.look_due + period;
  if (!owner.suspected_at || has_stalled_too) {
    Suspect(owner);
    return LookAt(owner, has_stalled_too ? now + patience / 2 : *owner.heard_at + patience);
  }
  std::erase_if(owner.untaken, [&](RangeId id) {
    const wire::CoveredRange& range = owner.ranges.at(id);
    if (!MostHaveAnswered(range.route.range.replicas, *owner.suspected_at)) return false;
    alarm_(range);
    return true;
  });
  if (!owner.untaken.empty()) LookAt(owner, now + period / 4);
}

void OwnerWatch::Suspect(Owner& owner) {
  suspicions.Add();
  owner.suspected_at = lane_.loop.now();
  owner.untaken.clear();
  std::set<std::string> replicas;
  for (const auto& [id, range] : owner.ranges) {
    owner.untaken.push_back(id);
    replicas.insert(range.route.range.replicas.begin(), range.route.range.replicas.end());
  }
  // It is refused, having no handle, but any answer will do.
  for (const std::string& node : replicas) {
    lane_.PeerNamed(node).calls().Call(wire::Advance{}, [](const auto& /*result*/) {});
  }
}

bool OwnerWatch::MostHaveAnswered(const std::vector<std::string>& replicas, Instant since) {
  const size_t count = std::ranges::count_if(replicas, [&](const std::string& node) {
    return lane_.peers.at(node).calls().last_heard() > since;
  });
  return count > replicas.size() / 2;
}

}  // namespace weir::owner
