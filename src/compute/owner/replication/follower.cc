#include "compute/owner/replication/follower.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/base/counter.h"
#include "compute/owner/replication/replicator.h"
#include "protocol/quorum/standing.h"
#include "protocol/wire/mark_calls.h"

namespace weir::owner {
namespace {

using wire::Standing;

constexpr Duration kBackoffMin = 500us;
constexpr Duration kBackoffMax = 200ms;
constexpr Duration kPumpRetry = 2ms;
constexpr Duration kMarkRetry = 50ms;
constexpr Duration kIdleMarkRetry = 500ms;  // No write waits for it.
constexpr Duration kSilentAfter = 250ms;
// A founder that lacks a range this new is probably about to apply the split, which beats a copy.
constexpr Duration kSplitGrace = 500ms;

constexpr size_t kBytesPendingMax = 4 * kMiB;
constexpr size_t kVerbsPendingMax = 4096;
constexpr size_t kMarksPendingMax = 32;
constexpr size_t kPeerUnsentMax = 16 * kMiB;

Counter detaches("weir_owner_replica_detaches_total", "Times that a replica stopped following");
Counter old_disks("weir_owner_old_replicas_total",
                  "Replicas that came back with less than they held");
Counter rejections("weir_owner_rejected_records_total",
                   "Records that failed their checksum on arriving at a replica");
Counter rejoins("weir_owner_replica_rejoins_total", "Replicas taken out of quarantine");

}  // namespace

Follower::Follower(Lane& lane, Replicator& log, const std::string& name, Role role)
    : lane_(lane),
      log_(log),
      peer_(lane.PeerNamed(name)),
      role_(role),
      backoff_(kBackoffMin),
      attach_timer_(lane.loop, [this] { Attach(); }),
      pump_timer_(lane.loop, [this] { Pump(); }) {}

Follower::~Follower() {
  if (attached()) peer_.Unsubscribe(link_.subscription);
}

void Follower::Attach(Standing standing_max) {
  wire::Fence fence{log_.range().id, log_.epoch(), lane_.options.lane_id};
  fence.standing_max = standing_max;
  fence.serial = ++lane_.fence_count;
  fence.wants_room = true;
  fence.known_level = lane_.options.known_level;
  lane_.PeerNamed(peer_.name())
      .calls()
      .Call(fence, link_lifetime_.Guard([this](const auto& result) { OnFenced(result); }));
}

void Follower::AttachLater() {
  attach_timer_.After(backoff_);
  backoff_ = std::min(2 * backoff_, kBackoffMax);
}

void Follower::OnFenced(const rpc::Result<wire::Fence::Reply>& result) {
  if (!result.ok()) return AttachLater();
  const wire::Fence::Reply& fenced = result.reply;
  outranked_ = !fenced.granted;
  if (outranked_) return log_.OnOutranked(fenced.promised, fenced.holder);
  if (fenced.level < log_.state().level) {
    peer_.calls().Call(wire::RaiseLevel{log_.state().level},
                       link_lifetime_.Guard([this](const auto& /*result*/) { AttachLater(); }));
    return;
  }
  const bool empty = fenced.standing == Standing::kEmpty;
  const Standing standing = Judge(fenced);
  if (member() && empty && standing != Standing::kForgetful && MayYetApplySplit()) {
    return AttachLater();
  }
  empty_since_.reset();
  // What it cannot know by itself it must hear first, or it would tell another owner otherwise.
  if (empty ? standing == Standing::kForgetful && !fenced.forgotten : standing != fenced.standing) {
    return Attach(standing);
  }
  if (standing == Standing::kForgetful) once_held_ = 0;
  Begin(fenced, /*votes=*/standing == Standing::kVoter);
  if (standing != Standing::kVoter) link_.attached_round = log_.NextRound();
  log_.OnFollowerChanged();
}

Standing Follower::Judge(const wire::Fence::Reply& fenced) const {
  const Standing standing =
      quorum::Judge(peer_.name(), {fenced.standing, fenced.forgotten, fenced.continuity},
                    log_.state().identities);
  if (standing == Standing::kForgetful ||
      log::CommonPrefix(fenced.history, log_.history()) >= once_held_) {
    return standing;
  }
  old_disks.Add();
  spdlog::debug("range {:016x}: {} held {} and is back with {}", log_.range().id, peer_.name(),
                once_held_, fenced.history.end.position);
  return Standing::kForgetful;
}

// One that has just returned keeps its own rows that way, which a comparison may need as a witness.
bool Follower::MayYetApplySplit() {
  if (!empty_since_) empty_since_ = lane_.loop.now();
  return log_.age() < kSplitGrace ||
         (lane_.loop.now() < *empty_since_ + kSplitGrace && log_.CanSpare(*this));
}

void Follower::Inherit(const wire::Fence::Reply& fenced, bool votes) {
  if (fenced.level < log_.state().level) return Attach();
  Begin(fenced, votes);
  link_.counts = true;
}

// The reply may be older than the adopted log, so it must not demote or enrol a node that has since
// restarted.
void Follower::Await(OnFenceReply& on_reply) {
  on_reply = link_lifetime_.Guard([this](const rpc::Result<wire::Fence::Reply>& result) {
    const bool votes =
        result.ok() && result.reply.standing == Standing::kVoter &&
        quorum::Judge(peer_.name(),
                      {.standing = Standing::kVoter, .continuity = result.reply.continuity},
                      log_.state().identities) == Standing::kVoter;
    votes ? OnFenced(result) : Attach();
  });
}

void Follower::Begin(const wire::Fence::Reply& fenced, bool votes) {
  link_.phase = Phase::kFenced;
  link_.ticket = fenced.ticket;
  link_.level = fenced.level;
  link_.subscription = peer_.Subscribe(*this, &log_);
  link_.ack_disk = lane_.options.ack_disk || fenced.ack_disk;
  link_.counts = votes;
  // The checkpoint that an empty one copies may no longer name it as a founder.
  link_.votes = votes && fenced.standing != Standing::kEmpty;
  link_.keep = log::CommonPrefix(fenced.history, log_.history());
  // Without a shared term, a cut might take records for which it was counted.
  const bool may_cut =
      link_.keep == fenced.history.end.position || log::ShareTerm(fenced.history, log_.history());
  // Not sooner, as it may be the only one with the end of the adopted log, which has checksums.
  const bool is_replaced = fenced.outvoted && log_.serving();
  link_.needs_checkpoint =
      fenced.standing == Standing::kEmpty || link_.keep < fenced.applied || !may_cut || is_replaced;
  link_.written = link_.needs_checkpoint ? 0 : link_.keep;
  link_.rejoin_target = std::max(log_.commit(), log_.first_commit());
  link_.enrolled_at = log_.Enrol(peer_.name(), fenced.continuity);
  const LogWindow& window = log_.window();
  const bool is_prefix = !link_.needs_checkpoint && link_.keep == fenced.history.end.position;
  if (is_prefix && fenced.room.segment &&
      (link_.keep == window.end() || !window.At(link_.keep).empty())) {
    Stream(fenced.room);
  }
}

void Follower::Detach(std::string_view why) {
  if (!attached()) return;
  spdlog::debug("range {:016x}: {} stops following: {}", log_.range().id, peer_.name(), why);
  detaches.Add();
  peer_.Unsubscribe(link_.subscription);
  // Before that, it may show an import that a restart would undo.
  if (streaming()) once_held_ = std::max(once_held_, held());
  link_ = {};
  upper_keys_.reset();
  link_lifetime_.Renew();
  AttachLater();
  log_.OnFollowerChanged();
}

void Follower::Become(Role role) {
  const Role before = std::exchange(role_, role);
  if (role == before) return;
  if (before == Role::kRetired) return Attach();
  if (role != Role::kRetired) return;
  Detach("it was retired");
  link_lifetime_.Renew();
  attach_timer_.Cancel();
  outranked_ = false;
}

bool Follower::Reach(uint32_t level) {
  if (link_.level >= level) return true;
  if (std::exchange(link_.raising_level, true)) return false;
  peer_.calls().Call(wire::RaiseLevel{level},
                     link_lifetime_.Guard([this, level](const auto& result) {
                       link_.raising_level = false;
                       if (result.ok()) link_.level = level;
                     }));
  return false;
}

uint64_t Follower::lag() const {
  const Position known = std::max({held(), once_held_, log_.first_commit()});
  return log_.commit() - std::min(log_.commit(), known);
}

std::optional<Position> Follower::needs_from() const {
  if (link_.phase < Phase::kSyncing) return std::nullopt;
  return link_.sent;
}

void Follower::Pump() {
  if (!attached()) return;
  const bool catching_up = link_.phase == Phase::kSyncing || (!streaming() && upper_keys_);
  if (catching_up && link_.paced && counts() && !log_.CanSpare(*this)) {
    return Detach("the quorum now waits for its paced copy");
  }
  if (link_.phase == Phase::kSyncing && link_.source != nullptr && votes()) {
    const Follower* other = link_.source->silent() ? log_.SourceFor(*this, link_.sent) : nullptr;
    if (other != nullptr && !other->silent()) return Detach("its source has fallen silent");
    pump_timer_.Within(kSilentAfter / 4);
  }
  if (link_.phase == Phase::kFenced) Sync();
  if (streaming() && link_.sent < log_.window().start()) return Detach("it fell too far behind");
  Book();
  PostVerbs();
  // Under --ack memory one mark covers the node's whole run. It is left while etcd is there.
  if (!link_.ack_disk || log_.wants_marks()) RequestMark();
  if (!streaming()) return;
  if (const std::optional<Instant> expiry = link_.segments.single_expiry()) {
    lane_.loop.now() < *expiry ? pump_timer_.NoLaterThan(*expiry) : void(Shrink());
  }
  RequestSegments();
  if (!link_.votes) EndQuarantineIfDue();
  const Position urgent = log_.urgent();
  if (link_.told.commit < urgent && std::min(link_.written, log_.commit()) >= urgent) Tell();
}

void Follower::Sync() {
  if (upper_keys_) return;
  wire::Sync sync{link_.ticket, link_.keep, log_.window().start()};
  sync.may_drop_from = link_.may_drop_from;
  if (link_.needs_checkpoint || sync.keep < sync.target) {
    // It may hold most of its last source's files, and holds none of another's.
    const Follower*& source = link_.source;
    if (source == nullptr || !source->CanSupply(sync.target)) {
      source = log_.SourceFor(*this, sync.target);
    }
    if (source == nullptr) return;
    sync.source = {source->peer().address(), source->ticket(), source->peer().name()};
    sync.sole_copy = log_.starts_from_sole_copy();
    for (const std::string& node : log_.range().replicas) {
      if (lane_.directory.IsLost(node)) sync.lost.push_back(node);
    }
  }
  link_.phase = Phase::kSyncing;
  link_.paced = sync.paced = log_.CanSpare(*this);
  sync.start_over = link_.needs_checkpoint;
  sync.unused_for_ms.value = std::min<int64_t>(log_.UnusedFor() / 1ms, UINT32_MAX);
  link_.sent = sync.target;
  pump_timer_.Within(kSilentAfter / 4);
  peer_.calls().Call(sync, link_lifetime_.Guard([this](const auto& result) { OnSynced(result); }));
}

// Only those that the copy would drop. The log may end lower, by a split that waits for this copy.
void Follower::CheckUpperKeys(const wire::ReplicaSummary& kept, const std::string& from) {
  const std::string& end = log_.range().bounds.end;
  // A join may have brought some or all of them back.
  const std::string& first = std::max(from, end);
  if (end.empty() || !kept.route.range.bounds.Contains(first)) {
    link_.may_drop_from = from;
    return;
  }
  const quorum::Freeing freeing = quorum::Freeing::OfUpperKeys(kept, first);
  upper_keys_.emplace(lane_, freeing.purpose, freeing.keys, [this, freeing, from] {
    if (!upper_keys_->Allows(freeing, /*urgent=*/!link_.paced)) return;
    link_.may_drop_from = from;
    log_.OnFollowerProgress();
    upper_keys_.reset();
  });
}

void Follower::OnSynced(const rpc::Result<wire::Sync::Reply>& result) {
  if (!result.ok()) return Detach(result.detail);
  const Position end = result.reply.end;
  // It keeps its ticket, without which a replica in quarantine would no longer count.
  if (const std::optional<wire::ReplicaSummary>& kept = result.reply.kept) {
    link_.phase = Phase::kFenced;
    CheckUpperKeys(*kept, result.reply.kept_from);
    if (!link_.needs_checkpoint) link_.keep = end;
    return log_.OnFollowerProgress();
  }
  const LogWindow& window = log_.window();
  if (end >= window.start() && end != window.end() && window.At(end).empty()) {
    return Detach("its log does not end at a record");
  }
  link_.needs_checkpoint = false;
  link_.keep = link_.sent = link_.written = end;
  if (end < window.start()) {
    link_.phase = Phase::kFenced;
  } else {
    Stream(result.reply.room);
  }
  log_.OnFollowerChanged();
}

void Follower::Stream(const wire::Room& room) {
  link_.phase = Phase::kStreaming;
  link_.booked = link_.sent = link_.keep;
  link_.segments.Add(room, wire::Priority::kErase, lane_.loop.now());
  backoff_ = kBackoffMin;
}

bool Follower::silent() const {
  return link_.verbs_pending > 0 && lane_.loop.now() - link_.awaited_since >= kSilentAfter;
}

void Follower::Book() {
  const LogWindow& window = log_.window();
  while (streaming() && link_.booked < window.end()) {
    const size_t size = window.At(link_.booked).size();
    const auto place = size > 0 ? link_.segments.Take(size, lane_.loop.now()) : std::nullopt;
    if (!place) return;
    link_.places.Push(*place);
    link_.booked += size;
    link_.starved = false;
  }
}

bool Follower::HasRoom(Need need) const {
  return streaming() && link_.booked == log_.window().end() && link_.segments.Fits(need);
}

void Follower::PostVerbs() {
  const LogWindow& window = log_.window();
  const uint64_t round = log_.round();
  const auto must_flush = [&] {
    return streaming() && link_.ack_disk && link_.flushed < link_.sent;
  };
  const bool must_write = !link_.places.empty();
  if (!must_write && link_.probed_round == round && !must_flush()) return;
  pool::QueuePair& verbs = peer_.verbs();
  if (link_.verbs_pending >= kVerbsPendingMax || verbs.unsent() > kPeerUnsentMax) {
    return pump_timer_.Within(kPumpRetry);
  }
  if (link_.verbs_pending == 0) link_.awaited_since = lane_.loop.now();
  const size_t pending_before = link_.verbs_pending;
  const Duration unused_for = log_.UnusedFor();
  // A WRITE that completes shows that the ticket worked, so it doubles as the round's probe.
  while (!link_.places.empty() && link_.sent - link_.written < kBytesPendingMax) {
    const std::string_view record = window.At(link_.sent);
    const Segments::Place place = link_.places.Pop();
    link_.sent += record.size();
    link_.probed_round = round;
    if (unused_for > 0ns) verbs.Backdate(unused_for);
    verbs.Write(place.handle, place.offset, record, {link_.subscription, link_.sent, round});
    ++link_.verbs_pending;
  }
  // A FLUSH needs a verb before it, or a node that has restarted since the sync would complete it.
  if (link_.probed_round < round || (must_flush() && link_.verbs_pending == pending_before)) {
    link_.probed_round = round;
    if (unused_for > 0ns) verbs.Backdate(unused_for);
    verbs.Read(link_.ticket.handle, 0, 0,
               {link_.subscription, streaming() ? link_.sent : 0, round});
    ++link_.verbs_pending;
  }
  if (must_flush()) {
    link_.flushed = link_.sent;
    verbs.Flush();
    ++link_.verbs_pending;
  }
}

void Follower::RequestMark() {
  const Position beyond = link_.ack_disk ? log_.commit() : 0;
  if (!counts() || held() <= std::max(link_.mark_asked, beyond)) return;
  if (link_.marks_pending >= kMarksPendingMax) return;
  const Instant allowed = link_.mark_failed_at + (log_.wants_marks() ? kMarkRetry : kIdleMarkRetry);
  if (lane_.loop.now() < allowed) return pump_timer_.NoLaterThan(allowed);
  ++link_.marks_pending;
  link_.mark_asked = link_.ack_disk ? held() : UINT64_MAX;
  const auto done = [this, asked = link_.mark_asked](const auto& result) {
    if (result.code == rpc::Code::kRevoked) return Detach(result.detail);
    --link_.marks_pending;
    if (result.ok()) {
      link_.marked = std::max(link_.marked, asked);
    } else {
      link_.mark_asked = link_.marked;
      link_.mark_failed_at = lane_.loop.now();
    }
    log_.OnFollowerProgress();
  };
  peer_.calls().Call(wire::LeaveMark{link_.ticket}, link_lifetime_.Guard(done));
}

void Follower::OnCompletion(const pool::Completion& completion) {
  if (completion.status == pool::VerbStatus::kRejected) {
    rejections.Add();
    spdlog::warn("range {:016x}: a record reached {} damaged", log_.range().id, peer_.name());
    log_.OnRecordRejected();
  }
  if (completion.status != pool::VerbStatus::kOk) return Detach("a verb failed");
  --link_.verbs_pending;
  link_.awaited_since = lane_.loop.now();
  Position& reached = completion.verb == pool::Verb::kFlush ? link_.durable : link_.written;
  reached = std::max(reached, completion.tag.position);
  link_.confirmed_round = std::max(link_.confirmed_round, completion.tag.round);
  log_.OnFollowerProgress();
}

std::optional<Need> Follower::UnmetNeed() const {
  if (link_.booked < log_.window().end()) {
    return Need{log_.window().At(link_.booked).size(), log_.PriorityAt(link_.booked)};
  }
  for (const std::optional<Need>& want : log_.wants() | std::views::reverse) {
    if (want && !HasRoom(*want)) return want;
  }
  return std::nullopt;
}

void Follower::RequestSegments() {
  const std::optional<Need> need = UnmetNeed();
  const bool is_large = need && need->size > wire::kLargeRecordSize;
  const size_t spare_count = is_large ? 0 : link_.segments.spares_wanted();
  const size_t count = std::max<size_t>(spare_count, need ? 1 : 0);
  while (link_.grants_pending < count) {
    const Need next = link_.grants_pending == 0 ? need.value_or(Need{}) : Need{};
    const Instant allowed = link_.segments.next_request(next.priority);
    if (lane_.loop.now() < allowed) return pump_timer_.NoLaterThan(allowed);
    Request(next);
  }
}

void Follower::Request(Need need) {
  ++link_.grants_pending;
  link_.told_held_by_all = log_.held_by_all();
  const wire::Grant grant{link_.ticket, need.size, link_.segments.size_wanted(),
                          link_.told_held_by_all, need.priority};
  peer_.calls().Call(grant, link_lifetime_.Guard([this, need](const auto& result) {
    if (!result.ok()) return Detach(result.detail);
    --link_.grants_pending;
    link_.segments.Add(result.reply, need.priority, lane_.loop.now());
    Book();
    link_.starved = !result.reply.segment && link_.booked < log_.window().end();
    log_.OnFollowerProgress();
  }));
}

void Follower::EndQuarantineIfDue() {
  if (link_.rejoining || held() < link_.rejoin_target) return;
  if (written() < link_.enrolled_at || log_.commit() < link_.enrolled_at) return;
  link_.rejoining = true;
  wire::Advance advance = NextAdvance();
  advance.end_quarantine = true;
  Send(advance);
}

wire::Advance Follower::NextAdvance() {
  link_.told = log_.progress();
  // No floor goes with it then, as the records that the replica lacks may hold a pin.
  if (link_.told.commit > link_.written) link_.told = {.commit = link_.written};
  link_.told_held_by_all = log_.held_by_all();
  return {link_.ticket, link_.told, link_.told_held_by_all};
}

void Follower::Send(const wire::Advance& advance) {
  const bool rejoins_now = advance.end_quarantine;
  peer_.calls().Call(advance, link_lifetime_.Guard([this, rejoins_now](const auto& result) {
    if (!result.ok()) return Detach(result.detail);
    if (!rejoins_now) return;
    rejoins.Add();
    link_.votes = link_.counts = true;
    log_.OnFollowerChanged();
  }));
}

bool Follower::Tell() {
  if (!streaming()) return true;
  const log::Progress before = link_.told;
  const Position held_before = link_.told_held_by_all;
  const wire::Advance advance = NextAdvance();
  if (advance.progress != before || advance.held_by_all > held_before) Send(advance);
  return link_.told.floor == log_.commit();
}

bool Follower::Shrink() {
  if (!streaming() || !link_.segments.oversized()) return true;
  if (link_.written < link_.booked || link_.grants_pending > 0) return false;
  wire::Advance advance = NextAdvance();
  advance.return_segments = true;
  Send(advance);
  const Segments none;
  link_.segments = none;
  RequestSegments();
  return true;
}

}  // namespace weir::owner
