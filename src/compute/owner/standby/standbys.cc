#include "compute/owner/standby/standbys.h"

#include "compute/owner/standby/choice.h"
#include "protocol/wire/summons_calls.h"

namespace weir::owner {
namespace {

constexpr Duration kReviewPeriod = 500ms;
// What stalled the last owner may be a request, which its client now sends here. If that moved the
// range again, the request might never end. So nobody covers the range until so many beats in a row
// were on time.
constexpr uint32_t kProbationBeats = 32;
// A range that has not gone back by then stays.
constexpr Duration kHomeLifetime = 30s;
constexpr Duration kIdleAfter = 3s;
constexpr size_t kRetryBytesMax = 2 * kMiB;
// A take-over takes about so many round trips, and a write that it has held up one more.
constexpr int kRoundTripsPerTakeOver = 4;
// A write that waits for longer is late.
constexpr Duration kWaitMax = 50ms;
constexpr int kPatiencePerLateness = 4;
// It outlasts one lost packet.
constexpr Duration kPatienceMax = 250ms;
constexpr size_t kStallCountMax = 64;
// After an Attend has failed, as each does at a node of release 0.3.
constexpr Duration kAttendancePause = 250ms;

// A shorter wait than a take-over's would cost more in false alarms than it could save. Where the
// two together are too long, a take-over hides no stall, and it and the way back make writes late
// by themselves. See journal/patient-standbys.md.
Duration PatienceFor(Duration round_trip) {
  const Duration take_over = kRoundTripsPerTakeOver * round_trip;
  const Duration lateness = std::max(2 * take_over + round_trip - kWaitMax, Duration());
  return std::min(take_over + kPatiencePerLateness * lateness, kPatienceMax);
}

}  // namespace

Duration MedianRoundTrip(const Lane& lane) {
  std::vector<Duration> times;
  for (const auto& [name, peer] : lane.peers) {
    if (const std::optional<Duration> time = peer.round_trip()) times.push_back(*time);
  }
  std::ranges::sort(times);
  return times.empty() ? 0ns : times[(times.size() - 1) / 2];
}

Standbys::Standbys(Lane& lane, MoveFeed& feed) : lane_(lane), feed_(feed) {
  review_timer_.After(kReviewPeriod);
}

void Standbys::NoteRequestCount(RangeId id, uint64_t count) {
  const auto found = ranges_.find(id);
  if (found == ranges_.end()) return;
  Range& range = found->second;
  const Instant now = lane_.loop.now();
  // It starts again with each epoch.
  if (std::exchange(range.request_count, count) != count && count > 0) range.used_at = now;
  const bool is_idle = range.used_at < now - kIdleAfter;
  if (std::exchange(range.is_idle, is_idle) == is_idle || range.standby == nullptr) return;
  range.standby->changed.insert(id);
  send_changes_.Schedule();
}

void Standbys::NoteLargeWrite() {
  for (auto& [id, range] : ranges_) {
    if (!range.home || std::exchange(range.has_large_writes, true)) continue;
    range.home = lane_.options.lane_id;
    Assign(id, range);
  }
}

void Standbys::NoteRetryBytes(RangeId id, size_t size) {
  const auto found = ranges_.find(id);
  if (size <= kRetryBytesMax || found == ranges_.end()) return;
  Range& range = found->second;
  range.has_large_writes = true;
  range.home = lane_.options.lane_id;
  range.taken_at = lane_.loop.now();
  Assign(id, range);
}

void Standbys::Cover(const Route& route) {
  const RangeId id = route.range.id;
  Range& range = ranges_[id];
  if (range.route == route) return;
  if (range.on_probation && !range.route) probation_beats_left_ = kProbationBeats;
  range.route = route;
  Assign(id, range);
  if (standbys_.empty()) review_timer_.Within(0ns);
  if (range.standby == nullptr) return;
  range.standby->changed.insert(id);
  send_changes_.Schedule();
}

void Standbys::Uncover(RangeId range) {
  const auto found = ranges_.find(range);
  if (found == ranges_.end()) return;
  found->second.route.reset();
  Assign(range, found->second);
}

void Standbys::Forget(RangeId range) {
  Uncover(range);
  ranges_.erase(range);
}

void Standbys::StandIn(RangeId range, const LaneId& home) {
  Forget(range);
  ranges_[range] = {.home = home, .taken_at = lane_.loop.now(), .on_probation = true};
}

bool Standbys::HasRoom() const {
  const size_t count = std::ranges::count_if(ranges_, [&](const auto& entry) {
    return entry.second.home && entry.second.home != lane_.options.lane_id;
  });
  return count * std::max<size_t>(standbys_.size(), 1) <= ranges_.size() - count;
}

void Standbys::SettleIn(RangeId range) {
  const auto found = ranges_.find(range);
  if (found == ranges_.end() || !found->second.home) return;
  const std::optional<Route> route = found->second.route;
  Forget(range);
  if (route) Cover(*route);
}

void Standbys::Annotate(wire::Report::Reply& report) {
  const Instant now = lane_.loop.now();
  for (const Instant stall : stalls_) {
    if (now - stall < wire::Report::kStallMemory)
      report.stall_ages_ms.push_back((now - stall) / 1ms);
  }
  for (wire::OwnedRange& owned : report.ranges) {
    const RangeId id = owned.route.range.id;
    const auto found = ranges_.find(id);
    if (found == ranges_.end() || !found->second.home) continue;
    Range& range = found->second;
    range.has_learner = !owned.learner.empty();
    if (now > range.taken_at + kHomeLifetime && !range.has_learner) {
      SettleIn(id);
      continue;
    }
    if (range.home != lane_.options.lane_id) owned.home = range.home;
    Assign(id, range);
  }
}

void Standbys::Dismiss() {
  dismissed_ = true;
  Review();
}

void Standbys::Beat() {
  const Instant now = lane_.loop.now();
  const Duration delay = std::max(now - beat_at_.value_or(now), FindStuckRanges());
  const bool was_stalled = std::exchange(stalled_, delay > patience_ * 3 / 2);
  if (stalled_) {
    if (was_stalled && now - stalls_.back() < patience_) stalls_.pop_back();
    stalls_.push_back(now);
    if (stalls_.size() > kStallCountMax) stalls_.pop_front();
  }
  const bool is_late = delay > patience_;
  if (probation_beats_left_ > 0) {
    probation_beats_left_ = is_late ? kProbationBeats : probation_beats_left_ - 1;
  }
  if (probation_beats_left_ == 1) {
    for (auto& [id, range] : ranges_) range.on_probation &= !range.route;
    AssignAll();
  }
  beats_left_ = standbys_.empty() ? 0 : beats_left_ - 1;
  beat_at_ = beats_left_ > 0 ? std::optional(now) : std::nullopt;
  if (beat_at_) beat_timer_.After(lane_.options.standby_patience / wire::Cover::kBeatsPerPatience);
  for (Standby& standby : standbys_) {
    if (!standby.ranges.empty()) Send(standby);
    if (standby.caller.waiting() > 2 * wire::Cover::kUnansweredMax) SetAnswers(standby, false);
  }
  if (!beat_at_) return;
  for (auto& [name, peer] : lane_.peers) Attend(peer);
}

Duration Standbys::FindStuckRanges() {
  for (Standby& standby : standbys_) standby.stuck.clear();
  std::vector<std::pair<Duration, std::string_view>> lagging;
  for (const auto& [name, peer] : lane_.peers) {
    const Duration lag = peer.lag();
    if (lag > patience_ / 2) lagging.emplace_back(lag, name);
  }
  Duration longest{};
  if (lagging.size() <= wire::kReplicaCount / 2) return longest;
  std::ranges::sort(lagging, std::greater());
  for (const auto& [id, range] : ranges_) {
    if (!range.route) continue;
    const std::vector<std::string>& replicas = range.route->range.replicas;
    size_t count = 0;
    for (const auto& [lag, name] : lagging) {
      count += std::ranges::count(replicas, name);
      if (count <= replicas.size() / 2) continue;
      longest = std::max(longest, lag);
      if (range.standby != nullptr) {
        range.standby->stuck.push_back({id, static_cast<uint64_t>(lag / 1us)});
      }
      break;
    }
  }
  return longest;
}

void Standbys::Send(Standby& standby) {
  if (!standby.caller.open()) {
    standby.sender = lane_.loop.Random();
    standby.changed = standby.ranges;
  }
  wire::Cover beat{.sender = standby.sender, .stuck = standby.stuck};
  if (beat_at_ && !standby.ranges.empty()) beat.patience_us = patience_ / 1us;
  for (const RangeId id : std::exchange(standby.changed, {})) {
    if (standby.ranges.contains(id)) {
      const Range& range = ranges_.at(id);
      beat.added.push_back(
          {*range.route, range.home.value_or(lane_.options.lane_id), {range.is_idle}});
    } else {
      beat.removed.push_back(id);
    }
  }
  standby.sent_at = lane_.loop.now();
  standby.caller.Call(beat,
                      [this, &standby](const auto& result) { SetAnswers(standby, result.ok()); });
}

void Standbys::SendChanges() {
  for (Standby& standby : standbys_) {
    if (!standby.changed.empty()) Send(standby);
  }
}

void Standbys::Attend(Peer& peer) {
  Instant& next = next_attendances_[&peer];
  if (lane_.loop.now() < next || !peer.calls().connected()) return;
  next = Instant::max();
  peer.calls().Call(wire::Attend{lane_.options.lane_id}, [this, &peer, &next](const auto& result) {
    next = lane_.loop.now() + (result.ok() ? 0ns : kAttendancePause);
    if (result.ok()) Attend(peer);
  });
}

void Standbys::SetAnswers(Standby& standby, bool answers) {
  if (std::exchange(standby.answers, answers) != answers) AssignAll();
}

void Standbys::Review() {
  review_timer_.After(kReviewPeriod);
  patience_ = std::max(PatienceFor(MedianRoundTrip(lane_)), lane_.options.standby_patience);
  std::vector<LaneId> chosen;
  if (!dismissed_) chosen = ChooseStandbys(lane_.options.lane_id, lane_.directory.Roster());
  // Closing its connection relieves a standby.
  standbys_.remove_if([&](Standby& standby) {
    if (std::ranges::count(chosen, standby.lane_id) > 0) return false;
    SetAnswers(standby, false);
    return true;
  });
  for (const LaneId& lane_id : chosen) {
    if (std::ranges::count(standbys_, lane_id, &Standby::lane_id) == 0) {
      standbys_.emplace_back(lane_.loop, lane_id);
    }
  }
  for (Standby& standby : standbys_) {
    // It may be stuck in TCP's back-off.
    if (standby.caller.waiting() > 0 &&
        lane_.loop.now() > standby.sent_at + 2 * kReviewPeriod + lane_.options.standby_patience) {
      standby.caller.Reset();
    }
    if (!standby.caller.open()) Send(standby);
  }
  feed_.SetStandbys(std::move(chosen));
}

void Standbys::Assign(RangeId id, Range& range) {
  Standby* chosen = nullptr;
  // Each take-over makes a learner start again, so stalls may cost it only one.
  if (range.route && !range.on_probation && !range.has_learner && !range.has_large_writes) {
    const auto rank = [id](const Standby& standby) { return Hash(standby.lane_id.node, id); };
    for (Standby& standby : standbys_) {
      if (standby.answers && (chosen == nullptr || rank(standby) < rank(*chosen)))
        chosen = &standby;
    }
  }
  if (chosen == range.standby) return;
  if (Standby* former = std::exchange(range.standby, chosen)) {
    former->ranges.erase(id);
    former->changed.insert(id);
  }
  if (chosen != nullptr) {
    chosen->ranges.insert(id);
    chosen->changed.insert(id);
  }
  send_changes_.Schedule();
}

void Standbys::AssignAll() {
  for (auto& [id, range] : ranges_) Assign(id, range);
}

}  // namespace weir::owner
