#include "compute/owner/replication/reconfigurer.h"

#include <spdlog/spdlog.h>

#include "common/base/counter.h"
#include "common/base/lists.h"
#include "protocol/log/removal_mark.h"
#include "protocol/wire/digest_calls.h"
#include "protocol/wire/mark_calls.h"

namespace weir::owner {
namespace {

// Once a learner is added, commits may have to wait for it. It may trail them by this much.
constexpr Duration kLapTimeWanted = 5ms;
// And by 1 ms more for each so many that it has tried, as a slower disk or link trails for good.
constexpr int kLapPatience = 50;
// The planner asks every few seconds, for as long as there is something to free.
constexpr Duration kEvictionPatience = 10s;
constexpr Duration kDisputeQuestionPause = 100ms;
constexpr Duration kApplyCallPause = 100ms;
constexpr Duration kDisputeAnswerLife = 500ms;

Counter changes("weir_owner_replica_changes_total", "Replicas added to or removed from a set");
Counter evictions("weir_owner_evictions_total", "Left-over replicas that were freed");

}  // namespace

void Reconfigurer::Want(std::vector<std::string> replicas) {
  wanted_ = std::move(replicas);
  for (const std::string& node : wanted_) evictions_.erase(node);
  Step();
}

void Reconfigurer::Step() {
  if (wanted_.empty() || !log_.settled()) return;
  const std::vector<std::string>& set = log_.range().replicas;
  if (set.size() > wanted_.size()) return Shrink();
  for (const std::string& node : wanted_) {
    if (!Has(set, node)) return Grow(node);
  }
  log_.SetLearner("");
  wanted_.clear();
}

// A lost member goes first. Its successor may be a damaged copy, which can replace no other.
std::vector<std::string> Reconfigurer::Unwanted() const {
  std::vector<std::string> members = log_.range().replicas;
  std::erase_if(members, [&](const std::string& node) { return Has(wanted_, node); });
  std::ranges::stable_sort(members, {}, [&](const std::string& node) {
    return std::pair(!lane_.directory.IsLost(node), log_.state().votes().Stays(node));
  });
  return members;
}

void Reconfigurer::Shrink() {
  const std::vector<std::string>& members = log_.range().replicas;
  for (const std::string& node : Unwanted()) {
    std::vector<std::string> rest = members;
    std::erase(rest, node);
    if (!IsQuorate({rest, /*swapping=*/false})) continue;
    // One that was to stay must first give up its second vote.
    if (ChangeIfQuorate(log_.state().votes().Stays(node) ? members : rest)) return;
  }
}

void Reconfigurer::Grow(const std::string& node) {
  log_.SetLearner(node);
  if (!log_.learner()->streaming()) first_lap_began_.reset();
  std::vector<std::string> more = log_.range().replicas;
  const std::vector<std::string> unwanted = Unwanted();
  const bool swapping = more.size() + 1 == Votes::kSwapSize && !unwanted.empty();
  if (swapping && !MayLeave(unwanted.front())) return;
  if (!KeepsPace(*log_.learner())) return;
  if (swapping) {
    std::erase(more, unwanted.front());
    more.push_back(unwanted.front());
  }
  more.push_back(node);
  ChangeIfQuorate(std::move(more), swapping);
}

bool Reconfigurer::MayLeave(const std::string& node) {
  if (lane_.directory.IsLost(node)) return true;
  const Instant now = lane_.loop.now();
  const bool asks = now >= next_dispute_question_;
  bool may_leave = false;
  for (const Follower& follower : log_.followers()) {
    if (!follower.member() || !follower.caught_up()) continue;
    const std::string& name = follower.peer().name();
    if (name == node) continue;
    may_leave = may_leave || now < undisputed_until_[name];
    if (!asks) continue;
    next_dispute_question_ = now + kDisputeQuestionPause;
    const auto on_answer = [this, name](const rpc::Result<wire::NoteComparison::Reply>& result) {
      if (!result.ok()) return;
      undisputed_until_.erase(name);
      if (!result.reply.disputed.empty()) return;
      undisputed_until_[name] = lane_.loop.now() + kDisputeAnswerLife;
      Step();
    };
    follower.peer().calls().Call(wire::NoteComparison{follower.ticket(), {}},
                                 calls_.Guard(on_answer));
  }
  if (!may_leave) step_timer_.Within(kDisputeQuestionPause);
  return may_leave;
}

bool Reconfigurer::KeepsPace(const Follower& learner) {
  if (!learner.votes() || !learner.keeps_up() || learner.held() < lap_end_) return false;
  lap_end_ = log_.commit();
  const Duration lap_time = lane_.loop.now() - std::exchange(lap_began_, lane_.loop.now());
  if (!first_lap_began_) first_lap_began_ = lap_began_;
  const Duration allowed = kLapTimeWanted + (lap_began_ - *first_lap_began_) / kLapPatience;
  return learner.held() >= lap_end_ || lap_time <= allowed;
}

bool Reconfigurer::IsQuorate(const Votes& votes) const {
  return votes.QuorumPasses([&](const std::string& node) {
    return std::ranges::any_of(log_.followers(), [&](const Follower& follower) {
      return follower.peer().name() == node && follower.votes() && follower.keeps_up();
    });
  });
}

bool Reconfigurer::QuorumHasAppliedSet() {
  if (log_.state().votes().QuorumPasses(
          [this](const std::string& name) { return next_apply_calls_[name] == Instant::max(); })) {
    return true;
  }
  const Instant now = lane_.loop.now();
  for (const Follower& follower : log_.followers()) {
    if (!follower.member() || !follower.caught_up() || follower.held() < log_.urgent()) continue;
    const std::string& name = follower.peer().name();
    if (now < next_apply_calls_[name]) continue;
    next_apply_calls_[name] = now + kApplyCallPause;
    follower.peer().calls().Call(
        wire::Advance{follower.ticket(),
                      {.commit = std::min(follower.written(), log_.commit())},
                      log_.held_by_all()},
        apply_calls_.Guard([this, &follower, ticket = follower.ticket()](const auto& result) {
          if (result.ok()) OnSetApplied(follower, ticket);
        }));
  }
  step_timer_.Within(kApplyCallPause);
  return false;
}

// Two disks from before a member was added do not name it. The member that leaves may have been the
// third copy of that record, so their marks must take its place.
void Reconfigurer::OnSetApplied(const Follower& follower, const wire::Ticket& ticket) {
  const auto count = [this, &follower] {
    next_apply_calls_[follower.peer().name()] = Instant::max();
    Step();
  };
  const bool one_leaves = log_.range().replicas.size() > wire::kReplicaCount;
  if (!one_leaves || follower.marked() >= log_.urgent()) return count();
  const auto on_answer = [count](const auto& result) {
    if (result.ok()) count();
  };
  follower.peer().calls().Call(wire::LeaveMark{ticket}, apply_calls_.Guard(on_answer));
}

bool Reconfigurer::ChangeIfQuorate(std::vector<std::string> replicas, bool swapping) {
  if (!IsQuorate({replicas, swapping}) || !QuorumHasAppliedSet()) return false;
  changes.Add();
  next_apply_calls_.clear();
  apply_calls_.Renew();
  next_dispute_question_ = {};
  spdlog::debug("range {:016x}: its replicas become {}", log_.range().id, fmt::join(replicas, " "));
  log_.ChangeReplicas(std::move(replicas), swapping);
  return true;
}

bool Reconfigurer::Evict(const wire::Evict& request) {
  const std::string& node = request.node;
  const uint64_t boot_id = request.write_off;
  const Follower* learner = log_.learner();
  const bool needed = !log_.settled() || Has(log_.range().replicas, node) || Has(wanted_, node) ||
                      (learner != nullptr && learner->peer().name() == node);
  if (needed && boot_id == 0) return false;
  Eviction& eviction = boot_id == 0 ? evictions_[node] : write_offs_[{node, boot_id}];
  eviction.asked_at = lane_.loop.now();
  if (eviction.check) {
    eviction.check->Hurry();
  } else if (boot_id == 0) {
    eviction.check.emplace(
        lane_, quorum::Purpose::kLeftOver, log_.range().bounds,
        [this, node] { OnEvictionNews(node); }, node);
  } else if (lane_.loop.now() >= eviction.next_check) {
    eviction.check.emplace(lane_, quorum::Purpose::kLeftOver, Bounds{},
                           [this, node, boot_id] { OnWriteOffNews(node, boot_id); });
  }
  return true;
}

void Reconfigurer::OnEvictionNews(const std::string& node) {
  Eviction& eviction = evictions_.at(node);
  FreeingCheck& check = *eviction.check;
  const auto copy = std::ranges::find_if(check.copies(), [&](const quorum::SeenCopy& seen) {
    return seen.node == node && seen.summary.route.range.id == log_.range().id;
  });
  if (copy == check.copies().end() || !check.Allows(quorum::Freeing::OfLeftOver(copy->summary))) {
    return EndIfForgotten(eviction);
  }
  Fence(node);
  eviction.check.reset();
}

// Nothing tells which keys a lost checkpoint had.
void Reconfigurer::OnWriteOffNews(const std::string& node, uint64_t boot_id) {
  Eviction& eviction = write_offs_.at({node, boot_id});
  if (!eviction.check->Allows({.keys = {}})) return EndIfForgotten(eviction);
  lane_.PeerNamed(node).calls().Call(wire::WriteOff{boot_id}, [](const auto& /*result*/) {});
  // The planner may ask again before it sees the result, which would have all keys read again.
  eviction.next_check = lane_.loop.now() + kEvictionPatience;
  eviction.check.reset();
}

void Reconfigurer::EndIfForgotten(Eviction& eviction) {
  if (eviction.check->reading() || lane_.loop.now() < eviction.asked_at + kEvictionPatience) return;
  eviction.check.reset();
}

// A deposed owner may do this too: a node that a later one has added refuses its fence.
void Reconfigurer::Fence(const std::string& node) {
  Lifetime& attempt = evictions_.at(node).calls;
  attempt.Renew();
  lane_.PeerNamed(node).calls().Call(
      wire::Fence{.range = log_.range().id,
                  .epoch = log_.epoch(),
                  .holder = lane_.options.lane_id,
                  .evicts = true,
                  .serial = ++lane_.fence_count,
                  .known_level = lane_.options.known_level},
      attempt.Guard([this, node](const rpc::Result<wire::Fence::Reply>& result) {
        if (!result.ok() || !log_.settled()) return;
        if (result.reply.granted) return Discard(node, result.reply);
        log_.OnOutranked(result.reply.promised, result.reply.holder);
      }));
}

// The replica first applies what it holds, so that a split in there makes its child.
void Reconfigurer::Discard(const std::string& node, const wire::Fence::Reply& fenced) {
  const Position held = std::min(log::CommonPrefix(fenced.history, log_.history()), log_.commit());
  const std::string removal_mark = Encoded(log::RemovalMark{
      .epoch = log_.epoch(), .commit = log_.commit(), .replicas = log_.range().replicas});
  rpc::Caller& calls = lane_.PeerNamed(node).calls();
  const auto discard = [&calls,
                        call = wire::Discard{fenced.ticket, removal_mark}](const auto& applied) {
    if (!applied.ok()) return;
    calls.Call(call, [](const auto& result) { evictions.Add(result.ok() ? 1 : 0); });
  };
  calls.Call(wire::Advance{fenced.ticket, {.commit = held}},
             evictions_.at(node).calls.Guard(discard));
}

}  // namespace weir::owner
