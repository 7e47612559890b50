#include "control/view/closure.h"

#include "protocol/quorum/last_keys.h"
#include "protocol/quorum/latest_copy.h"
#include "protocol/quorum/verdict.h"

namespace weir::control {
namespace {

// Copies rank by the ends of their logs, as in a take-over. They show only the identities that they
// have applied, so those come from the member that has applied most.
quorum::Evidence Gather(const RangeView& view, const ClusterState& state, const Survey& survey) {
  quorum::Evidence evidence{.replicas = view.route.range.replicas};
  const wire::ReplicaSummary* furthest = nullptr;
  for (const std::string& node : evidence.replicas) {
    if (state.IsLost(node)) evidence.declared_lost.insert(node);
    const wire::Inventory::Reply* inventory = survey.FindInventory(node);
    if (inventory == nullptr) continue;
    const auto held = view.replicas.find(node);
    if (held == view.replicas.end()) {
      evidence.copies[node] = {.forgotten = Has(inventory->forgotten, view.id()),
                               .continuity = inventory->continuity};
    } else if (const wire::ReplicaSummary& copy = *held->second; copy.failure.empty()) {
      if (furthest == nullptr || quorum::AppliedRank(copy) > quorum::AppliedRank(*furthest))
        furthest = &copy;
      evidence.copies[node] = {
          .standing = copy.standing,
          .continuity = inventory->continuity,
          .rank = {copy.logged_epoch, copy.logged_end},
          .replicas = evidence.replicas,
          .swapping = copy.swapping && copy.logged().replicas == evidence.replicas};
    }
  }
  if (furthest != nullptr) {
    for (auto& [node, copy] : evidence.copies) copy.identities = furthest->identities;
  }
  return evidence;
}

std::vector<std::string> NamedElsewhere(const RangeView& view, const ClusterState& state,
                                        const Survey& survey) {
  std::set<std::string> named(view.later_members.begin(), view.later_members.end());
  const auto add = [&](const Descriptor& range) {
    named.insert(range.replicas.begin(), range.replicas.end());
  };
  for (const auto& [node, copy] : view.replicas) {
    add(copy->route.range);
    add(copy->logged());
  }
  if (state.routes.contains(view.id())) add(state.routes.at(view.id()).range);
  const wire::ReplicaSummary* best = view.BestCopy();
  const log::Rank reached = best ? log::Rank{best->logged_epoch, best->logged_end} : log::Rank{};
  for (const auto& [node, inventory] : survey.inventories) {
    if (!inventory.reply) continue;
    for (const wire::Departure& departure : inventory.reply->departures) {
      if (departure.range != view.id()) continue;
      if (log::Rank{departure.epoch, departure.commit} > reached) {
        named.insert(departure.replicas.begin(), departure.replicas.end());
      }
      // It was joined, and its keys may since have gone to any node.
      if (departure.replicas.empty() && best && !RecoveredBetween(departure.epoch, reached.first)) {
        std::ranges::copy(SilentMemoryNodes(state, survey), std::inserter(named, named.end()));
      }
    }
  }
  std::erase_if(named, [&](const std::string& node) {
    return view.HasMember(node) || survey.FindInventory(node) != nullptr;
  });
  return {named.begin(), named.end()};
}

}  // namespace

std::optional<Closure> WhyClosed(const RangeView& view, const ClusterState& state,
                                 const Survey& survey) {
  if (view.HasQuorum() || view.tentative || view.awaits_lower) return std::nullopt;
  quorum::Evidence evidence = Gather(view, state, survey);
  const quorum::Verdict verdict = quorum::Decide(evidence);
  const wire::ReplicaSummary* best = view.BestCopy();
  const bool ordered =
      best != nullptr && (state.recovery_orders.GiveUp(best->logged(), best->logged_epoch) ||
                          std::ranges::all_of(view.replicas, [](const auto& copy) {
                            return quorum::IsBeingFounded(*copy.second);
                          }));
  if (verdict.adoptable() && !ordered && !view.only_outsider_has_copy) return std::nullopt;
  Closure closure{.absent = verdict.silent,
                  .unvouched = verdict.unvouched,
                  .restarted = verdict.restarted,
                  .elsewhere = NamedElsewhere(view, state, survey),
                  .ordered = ordered};
  for (const std::string& node : verdict.lost) {
    (evidence.copies.contains(node) ? closure.forgetful : closure.absent).push_back(node);
  }
  if (!ordered && verdict.silent.size() == 1 && !survey.Answers(verdict.silent.front())) {
    evidence.declared_lost.insert(verdict.silent.front());
    closure.awaits_one_node = quorum::Decide(evidence).adoptable();
  }
  closure.awaits_trust = !ordered && !view.only_outsider_has_copy && !verdict.unvouched.empty() &&
                         verdict.surely_lost_count() + verdict.silent.size() <= 1;
  return closure;
}

std::set<std::string> NodesToTrust(const ClusterState& state, const Survey& survey,
                                   const ClusterView& cluster_view) {
  std::set<std::string> nodes;
  for (const RangeView& view : cluster_view.ranges) {
    const std::optional<Closure> closure = WhyClosed(view, state, survey);
    if (!closure || !closure->awaits_trust) continue;
    nodes.insert(closure->unvouched.begin(), closure->unvouched.end());
  }
  return nodes;
}

std::vector<std::string> SearchAwaits(const RangeView& view, const ClusterState& state,
                                      const Survey& survey) {
  const quorum::Verdict verdict = quorum::Decide(Gather(view, state, survey));
  if (view.HasQuorum() || verdict.kind != quorum::Verdict::Kind::kAllButLost) return {};
  std::vector<std::string> silent = SilentMemoryNodes(state, survey);
  if (quorum::HeardEnough(silent.size())) silent.clear();
  return silent;
}

std::set<RangeId> RangesWitnessedBy(const std::string& node, const ClusterView& cluster_view,
                                    const Survey& survey) {
  std::set<RangeId> ranges;
  if (const wire::Inventory::Reply* inventory = survey.FindInventory(node)) {
    for (const log::Note& note : inventory->notes.value.kept) ranges.insert(note.range);
  }
  for (const RangeView& view : cluster_view.ranges) {
    if (view.CaughtUp().size() >= kReplicaCount) ranges.erase(view.id());
    for (const auto& [holder, copy] : view.replicas) {
      const bool names_it =
          std::ranges::count(copy->witnesses.value, node, &log::Witness::node) > 0;
      if (names_it && view.HasMember(holder) && copy->failure.empty()) ranges.insert(view.id());
    }
  }
  return ranges;
}

std::vector<std::string> AwaitedWitnesses(const RangeView& view, const ClusterState& state,
                                          const Survey& survey) {
  std::vector<std::string> awaited;
  if (view.HasQuorum()) return awaited;
  const quorum::Verdict verdict = quorum::Decide(Gather(view, state, survey));
  if (!quorum::NeedsWitnesses(verdict)) return awaited;
  for (const log::Witness& witness : view.replicas.find(verdict.best)->second->witnesses.value) {
    if (state.IsLost(witness.node) || survey.FindInventory(witness.node) != nullptr) continue;
    awaited.push_back(witness.node);
  }
  std::ranges::sort(awaited);
  return awaited;
}

std::vector<Bounds> SettledRecoveryOrders(const ClusterState& state,
                                          const ClusterView& cluster_view) {
  std::vector<Bounds> settled;
  for (const auto& [keys, epoch] : state.recovery_orders.epochs()) {
    if (epoch == 0) continue;  // It has ended already.
    const Bounds bounds{keys.first, keys.second};
    const auto is_settled = [&](const RangeView& view) {
      if (view.bounds().Intersect(bounds).empty()) return true;
      const auto mapped = state.routes.find(view.id());
      return view.HasQuorum() &&
             !state.recovery_orders.GiveUp(view.route.range, view.route.epoch) &&
             mapped != state.routes.end() && mapped->second.range.joined == view.route.range.joined;
    };
    if (cluster_view.gaps.empty() && std::ranges::all_of(cluster_view.ranges, is_settled))
      settled.push_back(bounds);
  }
  return settled;
}

std::vector<std::string> SilentMemoryNodes(const ClusterState& state, const Survey& survey) {
  std::vector<std::string> silent;
  for (const auto& [name, member] : state.members) {
    if (member.role == Role::kMemory && !member.lost && survey.FindInventory(name) == nullptr) {
      silent.push_back(name);
    }
  }
  return silent;
}

bool HasServed(const wire::Inventory::Reply& node) {
  return std::ranges::any_of(node.replicas, [](const wire::ReplicaSummary& copy) {
    return !copy.route.owner.node.empty();
  });
}

std::vector<std::string> AwaitedAfterFullStop(const ClusterState& state, const Survey& survey) {
  const auto has_served = [](const auto& entry) {
    return entry.second.reply && HasServed(*entry.second.reply);
  };
  if (std::ranges::any_of(survey.inventories, has_served)) return {};
  std::vector<std::string> silent = SilentMemoryNodes(state, survey);
  std::erase_if(silent, [&](const std::string& node) { return state.IsDraining(node); });
  return silent;
}

}  // namespace weir::control
