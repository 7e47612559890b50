#include "client/reads/snapshot.h"

#include <absl/container/flat_hash_set.h>

#include "client/routing/backoff.h"
#include "common/base/counter.h"

namespace weir::client {
namespace {

// To give up, the patience must have run out too.
constexpr int kFailureCountMax = 12;
// A first freeze that meets a move or a slow owner lets go early.
constexpr Duration kFirstFreezeMax = 5ms;
constexpr Duration kFreezeTimePerRange = 5us;
// A drain takes a call between owners and up to two commits.
constexpr Duration kDrainLengthMin = 40ms;
// A split that the routes did not show costs another round, during which writes stay held.
constexpr int kFreezeRoundsMax = 3;
constexpr size_t kUnroutedKeysPerRound = 64;
constexpr Duration kReleaseWait = 250ms;
// Stops lie at multiples of this, so that readers share them. It doubles with each failure.
constexpr UnixMs kStopSpacingMin = 8;
constexpr int kStopDoublingCountMax = 4;
constexpr Duration kClockPatience = 2s;
// Owners keep a position for a second after its last use.
constexpr Duration kRenewInterval = 300ms;

Counter failures("weir_client_snapshot_failures_total", "Snapshots that had to be taken again.");

template <class Callback>
void Release(Link& link, const wire::Release& release, Callback done) {
  if (release.range == 0) {
    link.caller().Call(wire::ReleaseLane{release.hold}, std::move(done));
  } else {
    link.caller().Call(release, std::move(done));
  }
}

std::span<const wire::HeldPart> PartsOf(const rpc::Done& /*reply*/) { return {}; }
std::span<const wire::HeldPart> PartsOf(const wire::ReleaseLane::Reply& reply) {
  return reply.parts;
}

wire::ExpiryTimes Common(const wire::ExpiryTimes& a, const wire::ExpiryTimes& b) {
  return {std::max(a.from, b.from), std::min(a.until, b.until)};
}

wire::ExpiryTimes Unexcused(const wire::ExpiryTimes& times) {
  const std::optional<UnixMs>& until = times.excused_until.value;
  return until ? wire::ExpiryTimes{times.excused_from.value, *until} : times;
}

void ReleaseUnheard(Link& link, const wire::Release& release) {
  Release(link, release, [&link](const auto& result) { link.Note(result.code); });
}

}  // namespace

// Ranges begin at keys, so none begins between a bound and the nearest valid key below it.
std::string LeadingKey(const Bounds& interval, bool reverse) {
  if (!reverse) return interval.start.substr(0, kKeySizeMax);
  std::string key = interval.end;
  if (!key.empty() && key.back() == '\0') {
    key.pop_back();
    return key;
  }
  if (!key.empty()) key.back() = static_cast<char>(key.back() - 1);
  key.resize(kKeySizeMax, '\xff');
  return key;
}

Snapshot::Snapshot(Reads& reads, Reader& reader, Scope scope)
    : reads_(reads),
      reader_(reader),
      scope_(std::move(scope)),
      timer_(reads.loop(), [this] { OnTimer(); }) {}

void Snapshot::Take() {
  timer_.Cancel();
  by_lane_ = scope_.by_lane;
  stop_ = {};
  stop_count_ = 0;
  taking_.Renew();
  Begin(Phase::kWarm);
}

void Snapshot::Retake() {
  failures.Add();
  Abort();
  if (failure_count_++ == 0) first_failure_ = reads_.loop().now();
  timer_.After(Backoff(reads_.loop().now() - first_failure_));
}

void Snapshot::AwaitClocks() {
  if (!awaits_clocks_since_) awaits_clocks_since_ = reads_.loop().now();
  stop_ = {};
  stop_count_ = 0;
  Retake();
}

void Snapshot::OnTimer() {
  if (phase_ == Phase::kRead) return Renew();
  if (phase_ != Phase::kPause) return Retake();
  if (awaits_clocks_since_ && reads_.loop().now() >= *awaits_clocks_since_ + kClockPatience) {
    return Fail(kClocksApart);
  }
  if (failure_count_ >= kFailureCountMax &&
      reads_.loop().now() >= first_failure_ + scope_.patience) {
    return Fail({Status::Code::kBusy, "the ranges kept changing during the read"});
  }
  if (stop_.reached != 0) ChooseStop();
  // Waits out a dead owner, and learns every split, before any write is held again.
  Begin(Phase::kConfirm);
}

// No range should have passed it when it hears of it.
void Snapshot::ChooseStop() {
  const UnixMs spacing = kStopSpacingMin << std::min(stop_count_++, kStopDoublingCountMax);
  const auto age = static_cast<UnixMs>((reads_.loop().now() - stop_reached_at_) / 1ms);
  stop_.time = ((stop_.reached + age + spacing / 4) / spacing + 1) * spacing;
  stop_.reader = reads_.loop().Random();
}

void Snapshot::Begin(Phase phase) {
  phase_ = phase;
  began_ = reads_.loop().now();
  round_count_ = 0;
  heard_.clear();
  times_ = true_times_ = {};
  Advance();
}

void Snapshot::Advance() {
  const size_t range_count = Walk();
  if (unanswered_count_ > 0) {
    if (phase_ == Phase::kFreeze && ++round_count_ > kFreezeRoundsMax) Retake();
    return;
  }
  if (phase_ == Phase::kDrain) return Freeze();
  if (phase_ == Phase::kFreeze) return ReleaseAll();
  if (phase_ == Phase::kWatch) return Succeed();
  if (range_count > 1) return scope_.watch ? Begin(Phase::kWatch) : AwaitFreeze(range_count);
  // One range's position is a snapshot by itself.
  if (!std::exchange(by_lane_, false) && parts_.size() == 1) return Succeed();
  Begin(Phase::kConfirm);
}

void Snapshot::AwaitFreeze(size_t range_count) {
  const Duration first = kFirstFreezeMax + kFreezeTimePerRange * static_cast<int64_t>(range_count);
  // A later freeze follows kConfirm, which has just shown how long the owners take to answer.
  freeze_limit_ = failure_count_ == 0 ? std::min(first, wire::Hold::kDelayMax)
                                      : std::clamp(2 * (reads_.loop().now() - began_),
                                                   wire::Hold::kDelayMax, wire::Hold::kLengthMax);
  phase_ = Phase::kWait;
  by_lane_ = scope_.by_lane;
  reads_.freeze_gate().Enter(range_count, [this](bool admitted) {
    if (!admitted) return Fail({Status::Code::kBusy, "too many reads across ranges are waiting"});
    if (!reads_.freeze_gate().NeedsDrain()) return Freeze();
    const Duration length =
        std::clamp(std::max(freeze_limit_, 2 * reads_.freeze_gate().drain_time()), kDrainLengthMin,
                   wire::Hold::kLengthMax);
    drain_ = {reads_.loop().Random() | 1, static_cast<uint32_t>(length / 1ms)};
    timer_.After(length);
    Begin(Phase::kDrain);
  });
}

void Snapshot::Freeze() {
  if (phase_ == Phase::kDrain) reads_.freeze_gate().NoteDrainTime(reads_.loop().now() - began_);
  timer_.After(freeze_limit_);
  Begin(Phase::kFreeze);
}

// Goes through the scope range by range, and returns how many it met. Those that have answered in
// this phase become the parts. The others are guessed from the routes, and asked all at once.
size_t Snapshot::Walk() {
  parts_.clear();
  complete_ = false;
  size_t range_count = 0;
  absl::flat_hash_set<std::pair<std::string, uint32_t>> asked_lanes;
  for (Bounds rest = scope_.interval; !complete_ && range_count < scope_.range_count_max;
       ++range_count) {
    const std::string key = LeadingKey(rest, scope_.reverse);
    if (const Part* part = FindHeard(key)) {
      parts_.push_back({part->bounds.Intersect(rest), part->at, Unexcused(part->times)});
      complete_ = !MovePast(part->bounds, rest);
    } else if (phase_ == Phase::kRelease) {
      break;
    } else if (const RouteMap::Entry route = reads_.locator().routes().Find(key)) {
      if (phase_ != Phase::kWarm &&
          (!by_lane_ || asked_lanes.emplace(route->owner.node, route->owner.lane).second)) {
        Hold(key);
      }
      complete_ = !MovePast(route->range.bounds, rest);
    } else {
      Hold(key);
      if (scope_.keys.empty() || unanswered_count_ >= kUnroutedKeysPerRound) break;
      complete_ = !MovePast({key, key + '\0'}, rest);
    }
  }
  return range_count;
}

// False if nothing is left.
bool Snapshot::MovePast(const Bounds& range, Bounds& rest) const {
  if (scope_.reverse) {
    rest.end = range.start;
    return range.start > rest.start;
  }
  if (range.end.empty()) return false;
  rest.start = range.end;
  if (scope_.keys.empty()) return !rest.empty();
  const auto next = std::ranges::lower_bound(scope_.keys, std::string_view(range.end));
  if (next == scope_.keys.end()) return false;
  rest.start = *next;
  return true;
}

const Snapshot::Part* Snapshot::FindHeard(std::string_view key) const {
  const auto above = heard_.upper_bound(key);
  if (above == heard_.begin()) return nullptr;
  const Part& part = std::prev(above)->second;
  return part.bounds.Contains(key) ? &part : nullptr;
}

void Snapshot::Hold(const std::string& key) {
  ++unanswered_count_;
  if (by_lane_) return HoldLane(key);
  const bool watch = phase_ == Phase::kWatch;
  const bool freeze = phase_ == Phase::kFreeze;
  wire::Hold hold{.freeze = freeze,
                  .watch = watch,
                  .stop = phase_ == Phase::kDrain ? wire::TimeStop() : stop_,
                  .party = scope_.party,
                  .drain = {drain_}};
  if (!watch) NameKeys(key, hold);
  reads_.Ask(key, hold,
             [this, attempt = attempt_.watch(), taking = taking_.watch(), asked = began_, key,
              keys = scope_.keys.empty() ? Bounds() : hold.keys.value,
              freeze](const auto& result, Link* link) {
               if (freeze && result.ok()) {
                 const wire::Release release{result.reply.route.range.id, result.reply.hold};
                 if (!taking.expired()) NoteIfExpiring(result.reply.times, asked);
                 if (attempt.expired()) return ReleaseUnheard(*link, release);
                 held_.push_back({link, release});
               }
               if (!attempt.expired()) OnHeld(key, keys, result);
             });
}

// As few as it can, since the owner waits for their locks. `key` is the first in its range.
void Snapshot::NameKeys(const std::string& key, wire::Hold& hold) const {
  hold.keys = {scope_.interval};
  const RouteMap::Entry route = reads_.locator().routes().Find(key);
  if (scope_.keys.empty() || route == nullptr) return;
  const auto first = std::ranges::lower_bound(scope_.keys, std::string_view(key));
  const auto end = std::partition_point(first, scope_.keys.end(), [&](std::string_view other) {
    return route->range.bounds.Contains(other);
  });
  hold.keys = {{key, std::string(*std::prev(end)) + '\0'}};
  if (std::cmp_greater(end - first, wire::Hold::kListedCountMax)) return;
  for (const std::string_view listed : std::span(first, end)) hold.listed.value += Encoded(listed);
}

template <class Reply>
bool Snapshot::Accept(std::string_view key, const rpc::Result<Reply>& result) {
  if (result.ok() ? result.reply.met_locks.value : result.detail == wire::Hold::kLocked)
    reads_.freeze_gate().NoteLocks();
  if (result.ok() && result.reply.route.range.bounds.Contains(key)) {
    reads_.locator().Confirm(key, result.reply.route);
    return true;
  }
  const bool may_pass = result.ok() || (result.code == rpc::Code::kRetry && is_inside_gate());
  may_pass ? Retake() : Fail(ToStatus(result.code, result.detail));
  return false;
}

void Snapshot::OnHeld(std::string_view key, const Bounds& keys,
                      const rpc::Result<wire::Hold::Reply>& result) {
  if (!Accept(key, result)) return;
  Hear({result.reply.route.range.bounds.Intersect(keys), result.reply.at, result.reply.times});
  if (--unanswered_count_ == 0) Advance();
}

void Snapshot::HoldLane(const std::string& key) {
  const bool freeze = phase_ == Phase::kFreeze;
  reads_.Ask(key,
             wire::HoldLane{.interval = scope_.interval,
                            .freeze = freeze,
                            .stop = phase_ == Phase::kDrain ? wire::TimeStop() : stop_,
                            .party = scope_.party,
                            .drain = {drain_}},
             [this, attempt = attempt_.watch(), taking = taking_.watch(), asked = began_, key,
              freeze](const auto& result, Link* link) {
               if (freeze && result.ok()) {
                 const wire::Release release{.hold = result.reply.hold};
                 if (taking.expired()) return ReleaseUnheard(*link, release);
                 if (attempt.expired()) return ReleaseUnused({link, release}, asked);
                 held_.push_back({link, release});
               }
               if (!attempt.expired()) OnLaneHeld(key, result);
             });
}

// Positions come only with the releases, so that no work for each range is done while writes wait.
void Snapshot::OnLaneHeld(std::string_view key, const rpc::Result<wire::HoldLane::Reply>& result) {
  if (!Accept(key, result)) return;
  Locator& locator = reads_.locator();
  if (!is_inside_gate()) Hear({result.reply.route.range.bounds});
  for (const Route& route : result.reply.others) {
    const std::string& start = route.range.bounds.start;
    // The lane may have lost the range unawares.
    const RouteMap::Entry known = locator.routes().Find(start);
    if (known && known->epoch > route.epoch && known->owner != route.owner) continue;
    locator.Confirm(start, route);
    if (FindHeard(start) == nullptr) heard_.emplace(start, Part{route.range.bounds});
  }
  if (--unanswered_count_ > 0) return;
  phase_ == Phase::kDrain ? Freeze() : phase_ == Phase::kFreeze ? ReleaseAll() : Advance();
}

void Snapshot::Hear(const Part& part) {
  const Bounds& bounds = part.bounds;
  // Earlier answers from inside these bounds, before a join, would hide this one.
  heard_.erase(heard_.lower_bound(bounds.start),
               bounds.end.empty() ? heard_.end() : heard_.lower_bound(bounds.end));
  heard_.emplace(bounds.start, part);
  times_ = Common(times_, part.times);
  true_times_ = Common(true_times_, Unexcused(part.times));
}

// An owner names so short a span only if that is about the present time.
void Snapshot::NoteIfExpiring(const wire::ExpiryTimes& times, Instant asked) {
  if (stop_.time != 0 || times.until > times.from + 1 || times.from <= stop_.reached) return;
  stop_.reached = times.from;
  stop_reached_at_ = asked;
}

void Snapshot::ReleaseUnused(const Held& held, Instant asked) {
  Release(*held.link, held.release,
          [this, taking = taking_.watch(), link = held.link, asked](const auto& result) {
            link->Note(result.code);
            if (taking.expired() || !result.ok()) return;
            for (const Part& part : PartsOf(result.reply)) NoteIfExpiring(part.times, asked);
          });
}

void Snapshot::ReleaseAll() {
  reads_.freeze_gate().Leave();
  phase_ = Phase::kRelease;
  drain_ = {};
  timer_.After(kReleaseWait);
  unanswered_count_ = held_.size();
  for (const Held& held : std::exchange(held_, {})) {
    Release(*held.link, held.release,
            [this, attempt = attempt_.watch(), link = held.link](const auto& result) {
              link->Note(result.code);
              if (attempt.expired()) return;
              if (!result.ok()) return Retake();
              for (const Part& part : PartsOf(result.reply)) {
                NoteIfExpiring(part.times, began_);
                Hear(part);
              }
              if (--unanswered_count_ == 0) OnReleased();
            });
  }
}

// A range is missing if it was on a lane that was not asked, or if its hold did not last.
void Snapshot::OnReleased() {
  if (by_lane_) Walk();
  const bool times_differ = times_.from >= times_.until;
  if (times_differ && times_.from > stop_.reached) {
    stop_.reached = times_.from;
    stop_reached_at_ = began_;
  }
  times_differ || (by_lane_ && !complete_) ? Retake() : Succeed();
}

void Snapshot::Succeed() {
  watched_ = std::exchange(phase_, Phase::kRead) == Phase::kWatch;
  read_count_ = 0;
  timer_.After(kRenewInterval);
  reader_.OnSnapshot({});
}

// Holds that are still to be answered are released as their answers come.
void Snapshot::Abort() {
  if (is_inside_gate()) reads_.freeze_gate().Leave();
  phase_ = Phase::kPause;
  drain_ = {};
  timer_.Cancel();
  attempt_.Renew();
  unanswered_count_ = 0;
  for (const Held& held : std::exchange(held_, {})) ReleaseUnused(held, began_);
}

void Snapshot::Fail(Status status) {
  Abort();
  reader_.OnSnapshot(status);
}

// A position that is lost all the same is noticed when its part is read.
void Snapshot::Renew() {
  timer_.After(kRenewInterval);
  for (size_t i = read_count_; i < parts_.size(); ++i) {
    reads_.Ask(LeadingKey(parts_[i].bounds, false),
               wire::Get{.at = parts_[i].at, .presence_only = true},
               [](const auto& /*result*/, Link* /*link*/) {});
  }
}

}  // namespace weir::client
