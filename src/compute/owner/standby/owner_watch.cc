#include "compute/owner/standby/owner_watch.h"

#include <cmath>

#include "common/base/counter.h"
#include "protocol/wire/replica_calls.h"
#include "protocol/wire/summons_calls.h"

#include "protocol/topology/votes.h"

namespace weir::owner {
namespace {

// Each beat that has used up most of the patience adds this share to it, and then fades. So the
// patience rises above the usual delays before those raise an alarm.
constexpr double kPatiencePerLateBeat = 0.1;
constexpr std::chrono::duration<double> kFadingTime = 2s;
// A busy lane that takes more ranges makes its own writes late too. Between these shares of its
// time, its patience grows by up to this much.
constexpr double kBusyShareLow = 0.5;
constexpr double kBusyShareHigh = 0.7;
constexpr double kPatienceWhenBusy = 1.5;
// After so many times its patience, a standby that could not act leaves the matter to the leases.
// It was probably cut off itself, and may hear the replicas again before it hears the owner.
constexpr int kPatiencesUntilStale = 4;
// A lane that is silent for so long may hang, and one that is stuck may have lost its way to the
// replicas. The leases notice neither.
constexpr int kPatiencesUntilHung = 64;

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
  owner.sender = beat.sender;
  owner.last_beat = to;
  owner.unanswered.push_back(to);
  if (is_new || !busy || owner.unanswered.size() >= wire::Cover::kUnansweredMax) AnswerBeats(owner);

  const Instant now = lane_.loop.now();
  if (owner.heard_at) {
    const Duration gap = now - *owner.heard_at;
    owner.late_beat_count *= std::exp(-(gap / kFadingTime));
    if (IsLate(owner, gap)) ++owner.late_beat_count;
  }
  owner.least_patience = beat.patience_us * 1us;
  owner.suspected_at.reset();
  std::erase_if(owner.offered, [&](const auto& offer) {
    return !busy || std::ranges::count(beat.stuck, offer.first, &wire::StuckRange::id) == 0 ||
           !owner.ranges.contains(offer.first);
  });
  owner.heard_at = busy ? std::optional(now) : std::nullopt;
  busy ? LookAt(owner, now + PatienceWith(owner) / 2) : owner.timer.Cancel();
  HearOfStuckRanges(owner, busy ? beat.stuck : std::span<const wire::StuckRange>());
}

bool OwnerWatch::TakeOffered(absl::FunctionRef<bool(const Bounds&)> has_request) {
  for (auto& [sender, owner] : owners_) {
    for (const auto& [id, cause] : owner.offered) {
      const wire::CoveredRange& range = owner.ranges.at(id);
      if (!has_request(range.route.range.bounds)) continue;
      alarm_(range, cause, Step::kTake);
      owner.offered.erase(range.route.range.id);
      return true;
    }
  }
  return false;
}

void OwnerWatch::Raise(Owner& owner, const wire::CoveredRange& range, Cause cause) {
  if (!range.is_idle.value) return alarm_(range, cause, Step::kTake);
  const auto [offer, is_new] = owner.offered.emplace(range.route.range.id, cause);
  if (std::exchange(offer->second, cause) != cause || is_new) alarm_(range, cause, Step::kOffer);
}

void OwnerWatch::Stop() {
  for (auto& [sender, owner] : owners_) AnswerBeats(owner);
  owners_.clear();
}

void OwnerWatch::AnswerBeats(Owner& owner) {
  for (const rpc::ReplyTo& to : owner.unanswered) lane_.server.Reply(to, rpc::Done{});
  owner.unanswered.clear();
}

Duration OwnerWatch::PatienceWith(const Owner& owner) const {
  const double busyness = std::clamp(
      (lane_.loop.busy_share() - kBusyShareLow) / (kBusyShareHigh - kBusyShareLow), 0.0, 1.0);
  return duration_cast<Duration>(
      owner.least_patience *
      (1 + kPatienceWhenBusy * busyness + kPatiencePerLateBeat * owner.late_beat_count));
}

bool OwnerWatch::IsLate(const Owner& owner, Duration delay) const {
  return delay > PatienceWith(owner) * 2 / 3;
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
  if (!lane_.server.IsOpen(owner.last_beat)) return owner.offered.clear();
  if (now > *owner.heard_at + kPatiencesUntilStale * patience) return AwaitRequests(owner);
  const bool has_stalled_too = now > owner.look_due + period;
  if (!owner.suspected_at || has_stalled_too) {
    Suspect(owner);
    return LookAt(owner, has_stalled_too ? now + patience / 2 : *owner.heard_at + patience);
  }
  std::erase_if(owner.untaken, [&](RangeId id) {
    const wire::CoveredRange& range = owner.ranges.at(id);
    const std::vector<std::string>& replicas = range.route.range.replicas;
    const auto hears_owner = [&](const auto& node) { return owner.heard_through.contains(node); };
    if (Votes::Presumed(replicas).QuorumPasses(hears_owner)) return true;
    if (!MostHaveAnswered(replicas, *owner.suspected_at)) return false;
    Raise(owner, range, Cause::kSilent);
    return true;
  });
  owner.untaken.empty() ? AwaitRequests(owner) : LookAt(owner, now + period / 4);
}

// After a stall of its own, the owner's beats may be about to come.
void OwnerWatch::AwaitRequests(Owner& owner) {
  if (owner.offered.empty()) return;
  const Instant now = lane_.loop.ExactNow();
  const Duration wait = kPatiencesUntilHung * lane_.options.standby_patience;
  if (now < *owner.heard_at + wait || now > owner.look_due + owner.least_patience)
    return LookAt(owner, std::max(*owner.heard_at + wait, now + owner.least_patience));
  for (const auto& [id, cause] : std::exchange(owner.offered, {})) {
    alarm_(owner.ranges.at(id), cause, Step::kTake);
  }
}

void OwnerWatch::Suspect(Owner& owner) {
  suspicions.Add();
  owner.suspected_at = lane_.loop.now();
  owner.untaken.clear();
  owner.heard_through.clear();
  std::set<std::string> replicas;
  for (const auto& [id, range] : owner.ranges) {
    owner.untaken.push_back(id);
    replicas.insert(range.route.range.replicas.begin(), range.route.range.replicas.end());
  }
  // It is refused, having no handle, but any answer will do.
  for (const std::string& node : replicas) {
    lane_.PeerNamed(node).calls().Call(wire::Advance{}, [](const auto& /*result*/) {});
    Summon(owner, node);
  }
}

void OwnerWatch::Summon(const Owner& owner, const std::string& node) {
  const auto note = [this, node, sender = owner.sender,
                     since = owner.suspected_at](const auto& result) {
    const auto found = owners_.find(sender);
    if (!result.ok() || found == owners_.end() || found->second.suspected_at != since) return;
    found->second.heard_through.insert(node);
  };
  lane_.PeerNamed(node).calls().Call(wire::Summon{owner.ranges.begin()->second.route.owner}, note);
}

void OwnerWatch::HearOfStuckRanges(Owner& owner, std::span<const wire::StuckRange> stuck) {
  if (stuck.empty()) {
    owner.asked_at.clear();
    owner.late_beat_count += std::exchange(owner.counts_as_late, false) ? 1 : 0;
  }
  for (const auto& [id, lag_us] : stuck) {
    const auto covered = owner.ranges.find(id);
    if (covered == owner.ranges.end()) continue;
    const std::vector<std::string>& replicas = covered->second.route.range.replicas;
    const size_t prompt_count = std::ranges::count_if(
        replicas, [&](const std::string& node) { return IsPrompt(owner, node); });
    owner.counts_as_late |= IsLate(owner, std::min<uint64_t>(lag_us, UINT32_MAX) * 1us);
    if (prompt_count > replicas.size() / 2 && std::cmp_greater(lag_us, PatienceWith(owner) / 1us)) {
      // That is no slow machine, so it loses as many ranges as a silent one.
      const bool is_hung =
          std::cmp_greater(lag_us, kPatiencesUntilHung * lane_.options.standby_patience / 1us);
      Raise(owner, covered->second, is_hung ? Cause::kSilent : Cause::kStuck);
    }
  }
}

bool OwnerWatch::IsPrompt(Owner& owner, const std::string& node) {
  const Instant now = lane_.loop.now();
  Peer& peer = lane_.PeerNamed(node);
  Instant& asked_at = owner.asked_at.try_emplace(node, now).first->second;
  // When a node wakes from a stall, the owner needs a moment to hear so and to say so.
  if (peer.lag() > owner.least_patience / 2) asked_at = now + owner.least_patience;
  const bool has_answered = peer.completed_at() > std::max(asked_at, now - owner.least_patience);
  if (peer.lag() == 0ns) peer.Ping();
  return has_answered;
}

bool OwnerWatch::MostHaveAnswered(const std::vector<std::string>& replicas, Instant since) {
  return Votes::Presumed(replicas).QuorumPasses(
      [&](const std::string& node) { return lane_.peers.at(node).calls().last_heard() > since; });
}

}  // namespace weir::owner
