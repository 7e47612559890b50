#include "compute/owner/takeover/takeover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/lists.h"
#include "compute/owner/takeover/cleanup.h"
#include "compute/owner/takeover/successor_range.h"
#include "compute/owner/transactions/locks.h"
#include "protocol/quorum/latest_copy.h"
#include "protocol/wire/witness_calls.h"

namespace weir::owner {
namespace {

using log::RemovalMark;
using wire::Standing;
using Kind = quorum::Verdict::Kind;

constexpr Duration kBackoffMax = 500ms;
// How many back-offs an attempt that has met trouble still waits for its other replies.
constexpr int kStragglerPatience = 10;
// The second round trip may take this much, and so many times what the first one did. A replica
// that falls silent between the two is then left out of the next attempt.
constexpr Duration kRecheckPatienceMin = 20ms;
constexpr int kRecheckPatience = 4;
// Until the back-off has grown to this, replicas that lack a new range are given time to apply the
// split, which is far quicker than a copy.
constexpr Duration kSplitBackoff = 256ms;
// Until it has grown to this, voters that have all restarted wait for the witnesses too.
constexpr Duration kWitnessBackoff = 8ms;

Counter rechecks("weir_owner_takeover_rechecks_total",
                 "Attempts at a take-over that needed a round trip to check their fences");

// Whether the replica knows of an owner or a recovery that a plan with that epoch did not. A mere
// promise within the same leap may be from an earlier attempt, or from a take-over that failed.
bool IsLaterThan(Epoch planned, const wire::Fence::Reply& reply) {
  if (!reply.granted) return RecoveredBetween(planned, reply.promised);
  const RemovalMark removal_mark = RemovalMark::Parse(reply.removal_mark).value_or(RemovalMark{});
  return std::max(reply.history.epoch(), removal_mark.epoch) > planned;
}

// Less what the two clocks may differ in pace.
Duration UnusedFor(const wire::Fence::Reply& reply) {
  constexpr uint64_t kUsMax = std::chrono::years(1) / 1us;
  return static_cast<int64_t>(std::min(reply.unused_for_us.value, kUsMax)) * 999ns;
}

// Replicas would reject a damaged one, in every attempt anew.
bool HasIntactTail(RangeId range, const wire::Fence::Reply& reply) {
  log::Point end = reply.tail_start;
  for (std::string_view rest = reply.tail; !rest.empty();) {
    const std::optional<log::Record> record = log::Record::Peek(rest);
    if (!record || !record->Follows(range, end)) return false;
    end = record->end();
    rest.remove_prefix(record->bytes().size());
  }
  return reply.tail_start.position >= reply.applied && end.position == reply.history.end.position;
}

}  // namespace

Takeover::Takeover(Lane& lane, wire::Take take, log::Rank own_commit, OnMove on_move, Done done)
    : lane_(lane),
      take_(std::move(take)),
      planned_epoch_(take_.epoch),
      own_commit_(own_commit),
      on_move_(std::move(on_move)),
      done_(std::move(done)),
      nodes_(take_.range.replicas),
      evidence_{.replicas = take_.range.replicas, .committed = own_commit},
      retry_(lane.loop, [this] {
        if (take_.yields && met_rival_) return std::exchange(done_, nullptr)(std::nullopt);
        backoff_ = std::min(2 * backoff_, kBackoffMax);
        Attempt();
      }) {
  std::erase_if(nodes_, [&](const auto& node) { return Has(take_.absent, node); });
  if (take_.accept_loss) {
    CheckRecoveryOrder();
  } else if (HintedSuccessorRange(lane_.directory, {.range = take_.range})) {
    Attempt();  // Founded or not, it is over, and only an attempt has its copies freed.
  } else {
    MayBeBeingFounded(lane_.directory, take_.range) ? CheckFounded() : AttemptIfAbleToCommit();
  }
}

void Takeover::AttemptIfAbleToCommit() {
  using enum CommitCheck::Step;
  const auto in_touch = [this](const auto& node) { return lane_.lease_holder.InTouch({node}); };
  const bool has_no_other_owner = take_.found || own_commit_ != log::Rank{};
  if (has_no_other_owner || (!take_.optional && std::ranges::all_of(nodes_, in_touch))) {
    return Attempt();
  }
  epoch_ = take_.epoch + 1;
  std::string usual = std::exchange(obstacle_, CommitCheck::kObstacle);
  Descriptor range = take_.range;
  range.replicas = nodes_;
  commit_check_.emplace(lane_, std::move(range), take_.optional ? kMove : kFailOver,
                        [this, usual = std::move(usual)](bool passed) {
                          if (!passed) return std::exchange(done_, nullptr)(std::nullopt);
                          commit_check_.reset();
                          obstacle_ = usual;
                          if (take_.optional)
                            on_move_({take_.range, epoch_, lane_.options.lane_id});
                          Attempt();
                        });
}

// A fence would break off the copying that the recovery waits for.
void Takeover::CheckFounded() {
  epoch_ = take_.epoch + 1;
  obstacle_ = "a recovery has yet to found it";
  const auto visit = [this](const std::string& /*node*/, const wire::ReplicaSummary& copy) {
    founded_ = founded_ || (copy.route.range.id == take_.range.id && !quorum::IsBeingFounded(copy));
  };
  search_.emplace(lane_, take_.range.bounds, Names(), visit,
                  [this](const std::set<std::string>& /*missing*/) {
                    founded_ ? Attempt() : std::exchange(done_, nullptr)(std::nullopt);
                  });
}

// Another recovery or a join may have given the keys to other replicas, of which a fence would show
// nothing.
void Takeover::CheckRecoveryOrder() {
  epoch_ = take_.epoch + 1;
  const auto visit = [this](const std::string& node, const wire::ReplicaSummary& copy) {
    const Bounds& keys = take_.range.bounds;
    const Descriptor& logged = copy.logged();
    const bool is_later =
        copy.logged_epoch > planned_epoch_ || RecoveredBetween(planned_epoch_, copy.route.epoch);
    expired_ = expired_ || (is_later && !logged.bounds.Intersect(keys).empty());
    if (copy.route.range.id != take_.range.id && !quorum::KeysOf(copy).Intersect(keys).empty()) {
      old_copies_.emplace_back(node, copy);
    }
  };
  search_.emplace(
      lane_, take_.range.bounds, Names(), visit, [this](const std::set<std::string>& missing) {
        const auto fell_silent = [&](const std::string& node) { return missing.contains(node); };
        const bool may_hide_copy = std::ranges::any_of(take_.surveyed, fell_silent);
        if (expired_ || HasLaterSource() || may_hide_copy) return Expire();
        RetireOldCopies();
        Attempt();
      });
}

bool Takeover::HasLaterSource() const {
  std::vector<quorum::NodeCopy> copies;
  copies.reserve(old_copies_.size());
  for (const auto& [node, copy] : old_copies_) copies.push_back({node, &copy});
  const auto is_source = [this](const quorum::NodeCopy& copy) {
    return copy.node == take_.donor && copy.range() == take_.ancestor;
  };
  if (!take_.found || (!take_.donor.empty() && std::ranges::none_of(copies, is_source)))
    return false;
  const quorum::NodeCopy* latest = quorum::LatestCopy(copies, take_.range.bounds.start);
  return latest != nullptr && (latest->range() != take_.ancestor ||
                               latest->summary->logged().joined > take_.ancestor_joined);
}

// They keep all that they hold, but no longer help an owner that has missed the recovery to a
// quorum.
void Takeover::RetireOldCopies() {
  for (const auto& [node, copy] : std::exchange(old_copies_, {})) {
    if (!take_.range.bounds.Contains(copy.route.range.bounds.start)) continue;
    wire::Fence fence{copy.route.range.id, planned_epoch_, lane_.options.lane_id};
    fence.standing_max = Standing::kForgetful;
    fence.known_level = lane_.options.known_level;
    lane_.PeerNamed(node).calls().Call(fence, [](const auto& /*result*/) {});
  }
}

void Takeover::Expire() {
  expired_ = true;
  obstacle_ = "it has changed since the recovery was planned";
  std::exchange(done_, nullptr)(std::nullopt);
}

void Takeover::Attempt() {
  phase_.Renew();
  retry_.Cancel();
  // Old disks that caught up with each other would pass for the latest ones.
  if (lane_.directory.isolation().barred()) {
    epoch_ = take_.epoch + 1;
    obstacle_ = "its node has yet to hear from the memory nodes";
    return retry_.After(backoff_);
  }
  epoch_ = ++take_.epoch;
  began_ = lane_.loop.now();
  prior_route_ = lane_.directory.Find(take_.range.bounds.start);
  evidence_.copies.clear();
  fenced_.clear();
  receivers_.clear();
  logs_.clear();
  joined_.reset();
  unanswered_ = 0;
  Ask(std::exchange(nodes_, {}));
  Ask(later_logs_on_);
  stale_.clear();
}

void Takeover::Ask(const Names& nodes) {
  for (const std::string& node : nodes) {
    if (Has(nodes_, node)) continue;
    nodes_.push_back(node);
    ++unanswered_;
    wire::Fence fence{take_.range.id, epoch_, lane_.options.lane_id, /*take_over=*/true};
    if (take_.found &&
        (take_.donor.empty() ? Has(take_.range.replicas, node) : node == take_.donor)) {
      fence.found = take_.range;
      fence.ancestor = take_.ancestor;
      fence.phase = take_.phase;
      if (fence.phase.value.number != 0) {
        lane_.PeerNamed(node).calls().Call(wire::RaiseLevel{log::kSecondaryLevel},
                                           [](const auto& /*result*/) {});
      }
    }
    if (Has(stale_, node)) fence.standing_max = Standing::kForgetful;
    fence.wants_room = true;
    fence.known_level = lane_.options.known_level;
    const auto receiver = receivers_[node] = std::make_shared<OnFenceReply>(
        phase_.Guard([this, node](const auto& result) { OnFenced(node, result); }));
    lane_.PeerNamed(node).calls().Call(
        fence, [receiver](const auto& result) { std::exchange(*receiver, nullptr)(result); });
  }
}

void Takeover::OnFenced(const std::string& node, const rpc::Result<wire::Fence::Reply>& result) {
  --unanswered_;
  if (!result.ok()) {
    obstacle_ = fmt::format("{} cannot be fenced: {}", node, result.detail);
  } else if (take_.accept_loss && IsLaterThan(planned_epoch_, result.reply)) {
    return Expire();
  } else if (!result.reply.granted || result.reply.promised != epoch_) {
    obstacle_ = node + (result.reply.promised < epoch_ ? " has yet to make it from an older copy"
                                                       : " has promised a later epoch");
    take_.epoch = std::max(take_.epoch, result.reply.promised);
    const LaneId& holder = result.reply.holder;
    met_rival_ = met_rival_ || (!holder.node.empty() && holder != lane_.options.lane_id);
  } else {
    const std::optional<RemovalMark> removal_mark = RemovalMark::Parse(result.reply.removal_mark);
    if (removal_mark && removal_mark->Ends(joined_ ? joined_->epoch : 0)) joined_ = removal_mark;
    Hear(node, result.reply);
  }
  // A new attempt may do better: an empty replica, say, may just not have applied a split yet.
  // But a recovery order expects empty ones, and needs every answer however slow.
  if (take_.accept_loss ? !fenced_.contains(node) : !logs_.contains(node))
    retry_.Within(kStragglerPatience * backoff_);
  Decide();
}

void Takeover::Hear(const std::string& node, const wire::Fence::Reply& reply) {
  const bool empty = reply.standing == Standing::kEmpty;
  std::optional<log::RangeState> state =
      empty ? log::RangeState{} : log::RangeState::Parse(reply.state);
  const std::optional<RemovalMark> removal_mark =
      reply.removal_mark.empty() ? RemovalMark{} : RemovalMark::Parse(reply.removal_mark);
  if (!state || !removal_mark || state->range.replicas.empty() != empty) {
    obstacle_ = fmt::format("{} holds it in an unknown format", node);
    return;
  }
  const quorum::Copy& copy = evidence_.copies[node] = {
      reply.standing,        reply.forgotten,   reply.continuity,       reply.history.rank(),
      state->range.replicas, state->identities, reply.previous_promise, state->swapping};
  fenced_[node] = reply;
  used_until_ = std::max(used_until_, lane_.loop.ExactNow() - UnusedFor(reply));
  if (!empty) logs_[node] = *std::move(state);
  if (take_.accept_loss) return;
  evidence_.committed =
      std::max({evidence_.committed, removal_mark->rank(), reply.history.RankAt(reply.applied)});
  Ask(copy.replicas);
  Ask(removal_mark->replicas);
}

void Takeover::Decide() {
  const log::RangeState* best = BestLog();
  // A recovery reopens what missed the join, as the range that has the keys may be lost.
  if (!take_.accept_loss && joined_ && joined_->Ends(best != nullptr ? best->history.epoch() : 0)) {
    // After a recovery, a node that has yet to answer may hold the reopened range.
    if (unanswered_ > 0 && !joined_->Ends(epoch_)) return;
    Bury(best != nullptr ? *best : log::RangeState{.range = take_.range}, joined_);
    return std::exchange(done_, nullptr)(std::nullopt);
  }
  evidence_.declared_lost.clear();
  for (const std::string& node : nodes_) {
    if (lane_.directory.IsLost(node)) evidence_.declared_lost.insert(node);
  }
  const auto says_it_votes = [&](const std::string& node) {
    return fenced_.at(node).standing == Standing::kVoter;
  };
  quorum::Verdict verdict = quorum::Decide(evidence_);
  if (take_.accept_loss) {
    verdict.best = quorum::BestOf(evidence_, nodes_);
    verdict.basis = nodes_;
    if (AllFenced(nodes_) && !verdict.best.empty()) {
      // A new copy counts only by this fence, which is of no use until its folders have the level.
      const uint32_t level = logs_.at(verdict.best).level;
      bool have_level = true;
      for (const auto& [node, fenced] : fenced_) {
        if (fenced.level >= level) continue;
        have_level = false;
        lane_.PeerNamed(node).calls().Call(wire::RaiseLevel{level}, [](const auto& /*result*/) {});
      }
      return have_level ? Recheck(verdict) : RetrySoon("some folders have yet to reach its level");
    }
  } else if (verdict.adoptable()) {
    const log::RangeState& log = logs_.at(verdict.best);
    const bool most_hold = log.votes().IsQuorum(HoldersAmong(verdict.basis));
    // A recovery may have given up those that have answered, for a member that has yet to, or for
    // nodes that their logs do not name.
    const bool leaps = RecoveredBetween(log.history.epoch(), epoch_);
    const bool awaits_rest = leaps && unanswered_ > 0;
    if (awaits_rest) retry_.Within(kStragglerPatience * backoff_);
    if ((most_hold && !awaits_rest) || backoff_ >= kSplitBackoff) {
      if (IsBarredBySuccessorRange(lane_.directory, log)) return GiveUpAttempt(verdict);
      // Those that a recovery gave up lose their votes at a restart, and else the route bars them.
      const bool unvouched = !take_.found && (verdict.kind == Kind::kAll || !prior_route_);
      if (verdict.kind == Kind::kAllButLost || leaps || unvouched) return SearchAllNodes(verdict);
      if (MustAskLastOwner(verdict)) return AskLastOwner(verdict);
      return quorum::NeedsRecheck(evidence_, verdict) ? Recheck(verdict) : Adopt(verdict);
    }
  } else if (std::ranges::any_of(verdict.restarted, says_it_votes)) {
    // It has restarted and rejoined since it answered.
    retry_.Within(kStragglerPatience * std::max(backoff_, lane_.loop.now() - began_));
  }
  if (unanswered_ == 0) GiveUpAttempt(verdict);
}

bool Takeover::AllFenced(const Names& nodes) const {
  return std::ranges::all_of(nodes, [&](const auto& node) { return fenced_.contains(node); });
}

bool Takeover::AllAccountedFor(const Names& nodes) const {
  return std::ranges::all_of(nodes, [&](const auto& node) {
    return fenced_.contains(node) || evidence_.declared_lost.contains(node);
  });
}

Takeover::Names Takeover::HoldersAmong(Names nodes) const {
  std::erase_if(nodes, [&](const std::string& node) { return !logs_.contains(node); });
  return nodes;
}

const log::RangeState* Takeover::BestLog() const {
  const std::string best = quorum::BestOf(evidence_, nodes_);
  return best.empty() ? nullptr : &logs_.at(best);
}

void Takeover::GiveUpAttempt(const quorum::Verdict& verdict) {
  if (take_.accept_loss) {
    return RetrySoon(AllFenced(nodes_) ? "no replica holds it" : obstacle_);
  }
  const log::RangeState* best = BestLog();
  const bool all_heard = verdict.silent.empty();
  // If no member has a log, a copy on some other node may be what keeps the range on offer.
  const log::RangeState unseen{.range = take_.range};
  const log::RangeState& log = best != nullptr ? *best : unseen;
  if (HintedSuccessorRange(lane_.directory, log)) Bury(log, std::nullopt);

  if (best != nullptr && !verdict.adoptable() && backoff_ >= kSplitBackoff &&
      !std::exchange(looked_for_later_log_, true)) {
    LookForLaterLog(best->history.rank());
  }

  const bool falls_short = best != nullptr && best->history.rank() < evidence_.committed;
  const bool of_own_commit = falls_short && evidence_.committed == own_commit_;
  // One replica may merely have lagged, so it is not marked until the rest have been heard.
  sole_witness_ = of_own_commit && verdict.surely_lost_count() < 2 &&
                  verdict.silent.size() <= (best->range.replicas.size() - 1) / 2;
  if ((falls_short && AllAccountedFor(of_own_commit ? take_.range.replicas : nodes_)) ||
      (verdict.adoptable() && (IsBarredBySuccessorRange(prior_route_, log) ||
                               IsBarredByRecoveryOrder(lane_.directory, log)))) {
    MarkStale(verdict);
  } else if (verdict.adoptable() && IsBarredBySuccessorRange(lane_.directory, log)) {
    return RetrySoon("a join or a recovery has come between");
  } else if (verdict.adoptable()) {
    return RetrySoon("most of its replicas have yet to apply the split that makes it");
  } else if (!all_heard) {
    return RetrySoon(obstacle_);
  } else if (verdict.surely_lost_count() < 2 && !verdict.unvouched.empty()) {
    return RetrySoon("nothing shows that its replicas' disks are not old ones; see `weir status`");
  }
  RetrySoon("most of its replicas may have lost writes; `weir recover --accept-loss` reopens it");
}

// Every replica that knew of a later set may be away or have forgotten it. The status, which asks
// all nodes, would then judge the range by a set that is never fenced.
void Takeover::LookForLaterLog(log::Rank rank) {
  const auto visit = [this, rank](const std::string& node, const wire::ReplicaSummary& copy) {
    const bool later = log::Rank{copy.logged_epoch, copy.logged_end} > rank;
    if (copy.route.range.id == take_.range.id && later) later_logs_on_.push_back(node);
  };
  search_.emplace(lane_, BestLog()->range.bounds, Names(), visit,
                  [](const std::set<std::string>& /*missing*/) {});
}

// They must remember it, or the next lane would serve what is left, and the status could not say
// why the range is closed. A voter has most likely just lagged, so it is spared if the rest
// suffice.
void Takeover::MarkStale(const quorum::Verdict& verdict) {
  stale_ = verdict.restarted;
  stale_.insert(stale_.end(), verdict.unvouched.begin(), verdict.unvouched.end());
  if (stale_.size() + verdict.surely_lost_count() >= 2) return;
  stale_.insert(stale_.end(), verdict.voters.begin(), verdict.voters.end());
}

// Every final removal mark may have gone with its disk, and the best log then stands in for one.
void Takeover::Bury(const log::RangeState& log, const std::optional<RemovalMark>& found) {
  const std::string best = quorum::BestOf(evidence_, nodes_);
  const RemovalMark own{.epoch = log.history.epoch(),
                        .commit = best.empty() ? 0 : fenced_.at(best).applied,
                        .history = log.history};
  const Bounds& offered = take_.range.bounds;
  const Bounds& keys = log.range.bounds.EndsBefore(offered.end) ? offered : log.range.bounds;
  Cleanup::Begin(lane_, {log, keys, found.value_or(own), /*proven=*/found.has_value()},
                 lifetime_.Guard([this] { std::exchange(done_, nullptr)(std::nullopt); }));
}

// What it finds only bars the log: a copy on a node that was given up must not bury a live range.
void Takeover::SearchAllNodes(const quorum::Verdict& verdict) {
  phase_.Renew();
  retry_.Cancel();
  successor_range_on_.clear();
  const log::RangeState& log = logs_.at(verdict.best);
  const auto visit = [this, &log](const std::string& node, const wire::ReplicaSummary& copy) {
    if (IsBarredByCopy(copy.route, log)) successor_range_on_ = node;
    if (log.sealed == 0 && copy.logged().bounds.Contains(log.range.bounds.start) &&
        HasLeaptOver({copy.route.range, copy.applied_epoch}, log.range, log.history.epoch())) {
      successor_range_on_ = node;
    }
    const log::Rank applied{copy.applied_epoch, copy.applied};
    if (copy.route.range.id != take_.range.id || applied <= log.history.rank()) return;
    evidence_.committed = std::max(evidence_.committed, applied);
    if (!Has(nodes_, node)) nodes_.push_back(node);
  };
  const auto done = [this, verdict, &log](const std::set<std::string>& missing) {
    // The mere chance of a recovery must not close a range whose members have lost nothing.
    if (!missing.empty() && verdict.kind == Kind::kAllButLost) {
      return RetrySoon(fmt::format("a replica has lost data, and no answer comes from {}",
                                   fmt::join(missing, ", ")));
    }
    if (!successor_range_on_.empty()) {
      // That range may be a left-over too, and stay for as long as a node is away.
      if (HintedSuccessorRange(lane_.directory, log)) Bury(log, std::nullopt);
      return RetrySoon(successor_range_on_ + " holds a later range with its keys");
    }
    if (log.history.rank() < evidence_.committed) return RetrySoon("another node has a later log");
    MustAskLastOwner(verdict) ? AskLastOwner(verdict) : Recheck(verdict);
  };
  search_.emplace(lane_, log.range.bounds, verdict.basis, visit, done);
}

bool Takeover::HasRunOn(const std::string& node, const log::RangeState& log) const {
  const log::Identity* named = log::FindIdentity(log.identities.latest, node);
  return named != nullptr && named->boot_id == fenced_.at(node).continuity.boot_id();
}

// Even voters will not do, as a restored etcd may have the tokens of old clean stops.
bool Takeover::MustAskLastOwner(const quorum::Verdict& verdict) const {
  const log::RangeState& log = logs_.at(verdict.best);
  const auto has_run_on = [&](const std::string& node) {
    return Has(verdict.basis, node) && HasRunOn(node, log);
  };
  return !asked_last_owner_ && !take_.found && !log.votes().QuorumPasses(has_run_on);
}

Takeover::Names Takeover::OldDisksIn(const quorum::Verdict& verdict) const {
  SeenMarks& seen = lane_.directory.seen_marks();
  Names old;
  for (const std::string& node : verdict.basis) {
    seen.NoteRunning(node, fenced_.at(node).began.value);
    const log::Identity* named = log::FindIdentity(logs_.at(verdict.best).identities.latest, node);
    const bool knows = Has(verdict.lost, node) && !Has(verdict.unvouched, node);
    if (!knows && !HasRunOn(node, logs_.at(verdict.best)) &&
        seen.WentBackSince(node, named != nullptr ? named->boot_id.value : 0)) {
      old.push_back(node);
    }
  }
  return old;
}

void Takeover::AskLastOwner(const quorum::Verdict& verdict) {
  stale_ = OldDisksIn(verdict);
  if (!stale_.empty()) return RetrySoon("some of its replicas have old disks");
  phase_.Renew();
  retry_.Cancel();
  const log::RangeState& log = logs_.at(verdict.best);
  const auto done = [this, verdict, rank = log.history.rank()](log::Rank commit) {
    asked_last_owner_ = true;
    commit = std::max(commit, lane_.directory.past_commits().Of(take_.range.id));
    if (commit <= rank) return Recheck(verdict);
    evidence_.committed = std::max(evidence_.committed, commit);
    RetrySoon("its replicas lack what an owner has committed");
  };
  const std::optional<Route> route = lane_.directory.Find(log.range.bounds.start);
  if (!route || route->range.id != take_.range.id || route->owner.node.empty() ||
      route->owner == lane_.options.lane_id) {
    return done({});
  }
  obstacle_ = "its replicas have restarted, and its last owner has yet to answer";
  last_owner_.emplace(lane_, *route, phase_.Guard(done));
}

void Takeover::Recheck(const quorum::Verdict& verdict) {
  rechecks.Add();
  phase_.Renew();
  retry_.After(std::max({kRecheckPatienceMin, kStragglerPatience * backoff_,
                         kRecheckPatience * (lane_.loop.now() - began_)}));
  unanswered_ = verdict.basis.size();
  for (const std::string& node : verdict.basis) {
    const auto on_checked = [this, verdict](const auto& result) {
      met_rival_ = met_rival_ || result.code == rpc::Code::kRevoked;
      if (!result.ok()) return RetrySoon("a replica was fenced again or restarted");
      if (--unanswered_ == 0) Adopt(verdict);
    };
    lane_.PeerNamed(node).calls().Call(wire::Advance{fenced_.at(node).ticket},
                                       phase_.Guard(on_checked));
  }
  const bool doubts_voters = asked_last_owner_ && backoff_ < kWitnessBackoff;
  if (!take_.accept_loss && (quorum::NeedsWitnesses(verdict) || doubts_voters)) {
    AskWitnesses(verdict);
  }
}

// The basis is fenced by now. So if a witness restarts and forgets its promise, no earlier owner
// gets the confirmation that it would need to count it again.
void Takeover::AskWitnesses(const quorum::Verdict& verdict) {
  const log::RangeState& log = logs_.at(verdict.best);
  // A range that was joined replaces no witness, so its copies must not wait for one.
  if (backoff_ >= kWitnessBackoff && HintedSuccessorRange(lane_.directory, log)) {
    Bury(log, std::nullopt);
  }
  for (const log::Witness& witness : log.witnesses) {
    if (lane_.directory.IsLost(witness.node)) continue;
    ++unanswered_;
    obstacle_ = "its replicas have restarted, and a witness has yet to answer";
    const auto on_note = [this, verdict, node = witness.node,
                          rank = log.history.rank()](const rpc::Result<log::Note>& result) {
      if (!result.ok()) {
        return RetrySoon(fmt::format("its witness {} cannot be fenced: {}", node, result.detail));
      }
      evidence_.committed = std::max(evidence_.committed, result.reply.rank());
      if (rank < evidence_.committed)
        return RetrySoon("its replicas lack what a witness has noted");
      if (--unanswered_ == 0) Adopt(verdict);
    };
    lane_.PeerNamed(witness.node)
        .calls()
        .Call(wire::FenceWitness{take_.range.id, epoch_}, phase_.Guard(on_note));
  }
}

void Takeover::Adopt(const quorum::Verdict& verdict) {
  log::RetryTable::Image retries;
  if (!Decode(fenced_.at(verdict.best).retries, retries)) {
    return RetrySoon(verdict.best + " holds it in an unknown format");
  }
  if (!Locks::CanHoldAll(lane_.loop, logs_.at(verdict.best).intents))
    return RetrySoon("its log has transactions whose locks conflict");
  logs_.at(verdict.best).retries = log::RetryTable(retries);
  retry_.Cancel();
  Adoption adoption{.epoch = epoch_,
                    .state = std::move(logs_.at(verdict.best)),
                    .commit = fenced_.at(verdict.best).applied,
                    .voters = verdict.voters};
  // Each answer needed a majority, and so one of these.
  const bool most_vote = !take_.accept_loss && verdict.kind == Kind::kVoters;
  adoption.used_until = most_vote ? used_until_ : lane_.loop.ExactNow();
  WEIR_CHECK(adoption.state.history.epoch() < epoch_);
  WEIR_CHECK(adoption.commit <= adoption.state.position());
  // One that is short of room must keep what it has for the start record. A Sync finds more.
  const bool roomy = std::ranges::all_of(verdict.basis, [&](const std::string& node) {
    return fenced_.at(node).room.shortage <= wire::Shortage::kPace;
  });
  if (wire::Fence::Reply& best = fenced_.at(verdict.best);
      roomy && HasIntactTail(take_.range.id, best)) {
    adoption.tail = std::move(best.tail);
  }
  adoption.unanswered = std::move(receivers_);
  std::erase_if(adoption.unanswered, [](const auto& entry) { return *entry.second == nullptr; });
  // If the holders suffice, the others can wait for the split that makes the range.
  const Names holders = HoldersAmong(verdict.basis);
  const bool suffice = !take_.accept_loss && adoption.state.votes().IsQuorum(holders);
  for (const std::string& node : suffice ? holders : verdict.basis) {
    WEIR_CHECK(fenced_.at(node).promised == epoch_);
    adoption.fenced[node] = std::move(fenced_.at(node));
  }
  if (take_.accept_loss) adoption.recovery_order = take_.range;
  std::exchange(done_, nullptr)(std::move(adoption));
}

void Takeover::RetrySoon(std::string obstacle) {
  obstacle_ = std::move(obstacle);
  spdlog::debug("range {:016x}: epoch {} is not won: {}", take_.range.id, epoch_, obstacle_);
  phase_.Renew();
  // At random, so that two contenders do not keep fencing each other.
  retry_.After(Duration(lane_.loop.Random() % backoff_.count()));
}

}  // namespace weir::owner
