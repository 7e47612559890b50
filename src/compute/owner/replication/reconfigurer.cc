#include "compute/owner/replication/reconfigurer.h"

#include <spdlog/spdlog.h>

#include "common/base/counter.h"
#include "common/base/lists.h"
#include "protocol/log/removal_mark.h"

namespace weir::owner {
namespace {

// Once a learner is added, commits may have to wait for it. It may trail them by this much.
constexpr Duration kLapTimeMax = 5ms;
// The planner asks every few seconds, for as long as there is something to free.
constexpr Duration kEvictionPatience = 10s;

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
void Reconfigurer::Shrink() {
  std::vector<std::string> members = log_.range().replicas;
  std::ranges::stable_partition(
      members, [&](const std::string& node) { return lane_.directory.IsLost(node); });
  for (const std::string& node : members) {
    std::vector<std::string> rest = log_.range().replicas;
    std::erase(rest, node);
    if (!Has(wanted_, node) && ChangeIfQuorate(std::move(rest))) return;
  }
}

void Reconfigurer::Grow(const std::string& node) {
  log_.SetLearner(node);
  if (!KeepsPace(*log_.learner())) return;
  std::vector<std::string> more = log_.range().replicas;
  more.push_back(node);
  ChangeIfQuorate(std::move(more));
}

bool Reconfigurer::KeepsPace(const Follower& learner) {
  if (!learner.votes() || !learner.keeps_up() || learner.held() < lap_end_) return false;
  lap_end_ = log_.commit();
  const Duration lap_time = lane_.loop.now() - std::exchange(lap_began_, lane_.loop.now());
  return learner.held() >= lap_end_ || lap_time <= kLapTimeMax;
}

bool Reconfigurer::ChangeIfQuorate(std::vector<std::string> replicas) {
  const size_t willing = std::ranges::count_if(log_.followers(), [&](const Follower& follower) {
    return Has(replicas, follower.peer().name()) && follower.votes() && follower.keeps_up();
  });
  if (willing <= replicas.size() / 2) return false;
  changes.Add();
  spdlog::debug("range {:016x}: its replicas become {}", log_.range().id, fmt::join(replicas, " "));
  log_.ChangeReplicas(std::move(replicas));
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
    eviction.check.emplace(lane_, quorum::Purpose::kLeftOver, log_.range().bounds,
                           [this, node] { OnEvictionNews(node); });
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
                  .serial = ++lane_.fence_count},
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
