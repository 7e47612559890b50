#include "compute/owner/takeover/claim.h"

#include <spdlog/spdlog.h>

#include "common/base/counter.h"
#include "common/base/histogram.h"
#include "compute/owner/takeover/successor_range.h"

namespace weir::owner {
namespace {

using rpc::Code;

constexpr Duration kTakerPatience = 1s;
constexpr Duration kTakeoverPatience = 5s;
constexpr Duration kParkingPatience = 100ms;
// Each half of a take-over is a few round trips, which should not wait for spaced turns.
constexpr Duration kHurryLength = 5ms;

Counter takeovers("weir_owner_takeovers_total", "Ranges taken over");
Counter failovers("weir_owner_failovers_total",
                  "Take-overs begun because no lease covered a range");
Counter depositions("weir_owner_depositions_total", "Ranges lost to a later epoch");
Histogram takeover_lengths("weir_owner_takeover_seconds",
                           "Time from starting a take-over to serving the range");

bool HasOtherLanes(const Directory& directory) {
  const std::vector<RunningNode> nodes = directory.Roster();
  return nodes.size() > 1 || (!nodes.empty() && nodes.front().lane_count > 1);
}

}  // namespace

Claim::Claim(Lane& lane, LaneQueues& queues, Host& host, wire::Take take)
    : lane_(lane),
      queues_(queues),
      host_(host),
      take_(std::move(take)),
      takers_(lane.loop, kTakerPatience,
              [this](rpc::ReplyTo to) {
                const bool expired = takeover_ && takeover_->expired();
                lane_.server.Fail(to, expired ? Code::kExpired : Code::kBusy, Obstacle());
              }),
      parked_(lane.loop, kParkingPatience, [this](Parked& request) { TurnAway(request); }),
      parked_writes_(lane.loop, kParkingPatience, [this](Parked& request) { TurnAway(request); }),
      give_up_(lane.loop, [this] {
        spdlog::warn("range {:016x}: {}", id(), Obstacle());
        takeover_ && takeover_->sole_witness() ? give_up_.After(kTakeoverPatience) : End();
      }) {}

std::string Claim::Obstacle() const {
  if (takeover_) return "the range cannot be taken over: " + takeover_->obstacle();
  if (joiner_ && joiner_->sealed()) return "the range is being joined to the one below";
  return serving_ ? "the range has no quorum" : "the range is waiting for a quorum";
}

void Claim::Take(rpc::ReplyTo to, const wire::Take& take) {
  takers_.Add(0, to);
  const bool new_recovery_order =
      take.accept_loss && (!take_.accept_loss || take.epoch > take_.epoch);
  const bool outdated = served_range_
                            ? take.epoch > served_range_->log().epoch()
                            : !takeover_ || new_recovery_order || take.found > take_.found;
  // Only a recovery's own fence makes a new copy count, so one that was interrupted needs another.
  const bool stalled =
      take.accept_loss && served_range_ && ordered_ && served_range_->log().CannotStart();
  if (outdated || stalled) {
    // The start record of its own first attempt must not make the recovery order expire.
    const bool repeats = !outdated && !RecoveredBetween(take.epoch, served_range_->log().epoch());
    const Epoch epoch = repeats ? served_range_->log().epoch() : take.epoch;
    DropServedRange();
    take_ = take;
    take_.epoch = epoch;
    TakeOver();
  } else if (serving_) {
    // An idle lane does not know that it was deposed. If so, OnDeposed() sees the taker.
    Replicator& log = served_range_->log();
    log.AfterRound(log.NextRound(), served_range_lifetime_.Guard([this](bool ours) {
      if (!ours) return;
      takers_.Release(
          0, [this](rpc::ReplyTo taker) { lane_.server.Reply(taker, served_range_->route()); });
    }));
  }
}

void Claim::TakeVacant(const wire::Take& take) {
  if (takeover_ || (served_range_ && take.epoch <= served_range_->log().epoch())) return;
  failovers.Add();
  DropServedRange();
  take_ = take;
  TakeOver();
}

// A take-over that went on would keep the rival's clients waiting here, and later depose it for
// nothing. One that has tried a higher epoch may have deposed it already, and must finish.
void Claim::HearOfRival(Epoch epoch) {
  if (takeover_ && takeover_->epoch() <= epoch) return End();
  // After a recovery, the replicas that could tell this lane so may be gone.
  if (served_range_ && epoch > served_range_->log().epoch()) OnDeposed({});
}

// The take-over is barred too, and leaves a mark on the copies that outlasts this node.
void Claim::HeedRecovery() {
  if (serving_ && IsBarred()) OnStuck(served_range_->log().epoch());
}

bool Claim::IsBarred() {
  return IsBarredBySuccessorRange(lane_.directory, served_range_->log().state());
}

void Claim::HearOfEpoch(Epoch epoch) {
  if (served_range_ && epoch > served_range_->log().epoch()) served_range_->log().NextRound();
}

void Claim::AwaitSplit(rpc::ReplyTo to, const Floor& parents_floor,
                       const KeyUses::Past& parents_past) {
  past_ = parents_past;
  past_epoch_ = take_.epoch;
  lane_.key_uses.Bequeath(id(), take_.epoch, past_);  // Another lane may start on it first.
  parents_floor_ = parents_floor;
  parents_epoch_ = take_.epoch;
  takers_.Add(0, to);
  Register(take_.epoch + 1);
}

void Claim::Register(Epoch epoch) {
  lane_.lease_holder.Claim({id(), lane_.options.lane_id.lane, epoch}, take_.range.replicas);
}

void Claim::Announce() {
  const Route route = served_range_->route();
  announced_ = route.range;
  lane_.directory.Learn(route);
  lane_.lease_holder.Announce(route);
}

void Claim::Proceed(bool split_committed) {
  if (takeover_ || served_range_) return;
  split_committed ? TakeOver() : give_up_.After(0s);
}

void Claim::TakeOver() {
  if (!takeover_began_) takeover_began_ = lane_.loop.now();
  lane_.loop.Hurry(kHurryLength);
  Register(take_.epoch + 1);
  give_up_.After(kTakeoverPatience);
  const std::optional<Route> route = lane_.directory.Find(take_.range.bounds.start);
  const bool is_known = route && !route->owner.node.empty();
  if (is_known && route->owner != lane_.options.lane_id) {
    source_ = {.lane = route->owner};
  } else if (!source_ && HasOtherLanes(lane_.directory)) {
    source_ = {.lane = lane_.options.lane_id};  // The first guess.
  }
  const auto on_move = [this](const Route& coming) {
    // A move on old news might send the clients of other keys here too.
    const std::optional<Route> known = lane_.directory.Find(coming.range.bounds.start);
    if (known && known->epoch < coming.epoch && known->range.bounds == coming.range.bounds)
      host_.OnArriving(coming);
  };
  takeover_.emplace(lane_, take_, commit_, on_move, [this](std::optional<Adoption> adoption) {
    adoption ? Adopt(*std::move(adoption)) : End();
  });
}

void Claim::Adopt(Adoption adoption) {
  lane_.loop.Hurry(kHurryLength);
  give_up_.Cancel();
  takeover_.reset();
  // Unless another lane has started on the range since the split.
  if (adoption.state.history.epoch() == parents_epoch_) adoption.floor = parents_floor_;
  // Reads from before a recovery are given up. If the last copy is damaged, its repair waits for
  // the floor, and the range for that repair.
  if (adoption.recovery_order) adoption.floor = Floor::WithoutReaders(lane_.loop.now());
  if (!adoption.floor) adoption.floor = Floor::After(adoption.state.history, lane_.loop.now());
  if (adoption.recovery_order || adoption.state.history.epoch() != past_epoch_) {
    if (adoption.recovery_order) source_.reset();
    if (source_) {
      source_->range = adoption.state.range.id;
      source_->epoch = adoption.state.history.epoch();
    }
    past_ = PastUses::AfterOtherOwner(adoption.used_until, lane_.loop.ExactNow(), source_);
  }
  const JoinPayload* join_payload = host_.JoinPayloadFor(adoption.state);
  if (join_payload != nullptr && adoption.epoch > join_payload->sealed &&
      !adoption.recovery_order && adoption.state.sealed == 0) {
    adoption.join = join_payload->record();
    past_.NoteOtherOwner(join_payload->served_until, lane_.loop.ExactNow());
  }
  ordered_ = adoption.recovery_order.has_value();
  adoption.sole_copy = ordered_ && take_.sole_copy;
  take_ = {adoption.state.range, adoption.epoch};
  served_range_.emplace(lane_, queues_, static_cast<Replicator::Listener&>(*this),
                        std::move(adoption), past_);
  joiner_.emplace(lane_, queues_.scans, served_range_->log(), served_range_->time().clocks(), host_,
                  static_cast<Joiner::Listener&>(*this));
  if (joiner_->sealed()) host_.OnSealed(*this);
  ResumeWritesIfStarting();
}

void Claim::RecallUses(Instant since) {
  PastUses& past = served_range_->uses().past();
  WEIR_CHECK(past.source().has_value());
  if (!recall_ || !recall_->is_running()) recall_.emplace(lane_, past, *past.source(), since);
}

// Without a quorum that takes records they would be refused, where parking lets them be sent again.
ServedRange* Claim::StartingForWrites() {
  if (!served_range_) return nullptr;
  const Replicator& log = served_range_->log();
  const bool keeps_its_keys = log.state().sealed == 0 && log.range().joined != log.epoch();
  const bool takes_writes = !log.serving() && keeps_its_keys && log.responsive();
  return takes_writes ? &*served_range_ : nullptr;
}

void Claim::ResumeWritesIfStarting() {
  if (StartingForWrites() == nullptr) return;
  for (Task& resume : Unpark(/*only_writes=*/true)) resume();
}

void Claim::Inherit(const wire::Take& take) {
  if (takeover_ || (served_range_ && !serving_)) return;
  DropServedRange();
  take_ = take;
  TakeOver();
}

void Claim::OnSealed() {
  StopServing();
  host_.OnSealed(*this);
}

void Claim::OnJoined() {
  DropServedRange();
  End();
}

void Claim::Park(const Asker& to, size_t size, bool is_write, Task resume) {
  if (lane_.parked_bytes >= lane_.options.shares.parked_calls)
    return lane_.replies.FailAny(to, Code::kRetry, Obstacle());
  lane_.parked_bytes += size;
  (is_write ? parked_writes_ : parked_).Add(0, {to, size, std::move(resume)});
}

void Claim::TurnAway(Parked& request) {
  lane_.parked_bytes -= request.size;
  lane_.replies.FailAny(request.to, Code::kRetry, Obstacle());
}

std::vector<Task> Claim::Unpark(bool only_writes) {
  std::vector<Task> requests;
  const auto take = [&](Parked& request) {
    lane_.parked_bytes -= request.size;
    requests.push_back(std::move(request.resume));
  };
  if (!only_writes) parked_.Release(0, take);
  parked_writes_.Release(0, take);
  return requests;
}

void Claim::OnProgress() {
  const bool starts = !serving_ && !joiner_->sealed() && served_range_->log().serving();
  // Before the writes behind the start record are answered.
  if (starts && IsBarred()) return OnStuck(served_range_->log().epoch());
  served_range_->OnProgress();
  if (joiner_->sealed()) return joiner_->OnProgress();
  if (Replicator& log = served_range_->log(); serving_ && log.TakeRangeNews()) {
    if (log.range() != announced_) Announce();
  }
  if (!starts) return ResumeWritesIfStarting();
  serving_ = true;
  takeovers.Add();
  takeover_lengths.Observe(lane_.loop.now() - *std::exchange(takeover_began_, std::nullopt));
  const Route route = served_range_->route();
  spdlog::debug("range {:016x}: serving from {} at epoch {}", id(),
                Printable(route.range.bounds.start), route.epoch);
  Announce();
  host_.OnServing(*this);
  takers_.Release(0, [&](rpc::ReplyTo to) { lane_.server.Reply(to, route); });
  for (Task& resume : Unpark()) resume();
}

void Claim::OnDeposed(const LaneId& rival) {
  lane_.loop.Defer(served_range_lifetime_.Guard([this, rival] {
    depositions.Add();
    const bool served = serving_;
    DropServedRange();
    if (served && !takers_.empty()) return TakeOver();
    // The rival's true epoch may be higher, but it may also have split the range since. One above
    // this lane's own gives way to any route that is really newer. But a log that was never
    // served may lack a split from an earlier epoch, whose upper part this would hide.
    if (served && !rival.node.empty()) lane_.directory.Learn({take_.range, take_.epoch + 1, rival});
    End();
  }));
}

void Claim::OnStuck(Epoch epoch) {
  lane_.loop.Defer(served_range_lifetime_.Guard([this, epoch] {
    DropServedRange();
    take_.epoch = epoch;
    TakeOver();
  }));
}

void Claim::StopServing() {
  if (!std::exchange(serving_, false)) return;
  commit_ = {served_range_->log().epoch(), served_range_->log().commit()};
  lane_.directory.past_commits().Note(id(), commit_);
  host_.OnStoppedServing(*this);
}

void Claim::DropServedRange() {
  if (!served_range_) return;
  StopServing();
  joiner_.reset();
  recall_.reset();
  take_.range = served_range_->log().range();
  past_ = served_range_->uses().past();
  past_epoch_ = served_range_->log().epoch();
  lane_.key_uses.Bequeath(id(), *past_epoch_, past_);
  served_range_->Abort();
  served_range_.reset();
  served_range_lifetime_.Renew();
}

void Claim::End() {
  Register(0);
  takers_.GiveUpAll();
  std::vector<Task> requests = Unpark();
  host_.OnEnded(*this);
  for (Task& resume : requests) resume();
}

wire::OwnedRange Claim::Report() {
  if (!served_range_) {
    // One that may never be founded must not hide the range that it is to replace.
    const Epoch joined = take_.found ? 0 : take_.range.joined;
    const Descriptor range{.id = id(), .bounds = bounds(), .joined = joined};
    return {.route = {range, take_.epoch, lane_.options.lane_id}};
  }
  if (const std::optional<Route> heard = lane_.directory.Find(bounds().start)) {
    HearOfEpoch(heard->epoch);
  }
  return served_range_->Report();
}

}  // namespace weir::owner
