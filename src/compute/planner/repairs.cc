#include "compute/planner/repairs.h"

#include "common/base/lists.h"
#include "control/view/zones.h"

namespace weir::control {
namespace {

// A copy that says it has failed is not about to come back, as a silent node may be.
constexpr Duration kFailurePatience = 5s;
constexpr Duration kLearnerPatienceMin = 10s;
// A copy is behind for a moment after each take-over.
constexpr Duration kBehindTimeMin = 1s;
// A slow node's copies catch up now and then, so its lag ends only after so long without any.
constexpr Duration kLagGapMax = 10s;
constexpr Duration kLagPatienceMin = 10s;
// A node that was relieved gets no more copies for so long.
constexpr Duration kSparingTime = 30min;
constexpr Duration kEvictionPause = 2s;
constexpr size_t kEvictionsPerLookMax = 32;

// Its owner would let no member go, so a learner would only take the turn of another range's.
bool IsHeldByDispute(const ClusterState& state, const RangeView& view,
                     const std::vector<std::string>& keepers) {
  const auto is_lost = [&](const std::string& node) { return state.IsLost(node); };
  bool is_disputed = false;
  for (const auto& [node, copy] : view.replicas) {
    if (!Has(keepers, node) || !Has(view.served->caught_up, node)) continue;
    if (copy->credence.disputed.empty()) return false;
    is_disputed = true;
  }
  return is_disputed && std::ranges::none_of(view.route.range.replicas, is_lost);
}

// Nothing tells which keys a lost checkpoint had, so the owner of the first range has all keys
// read. That is not asked of it while it must fail.
void PlanWriteOffs(const Survey& survey, const ClusterView& cluster_view, Repairs::Steps& steps) {
  const auto is_sound = [](const RangeView& view) {
    return view.IsWhole() && view.CaughtUp().size() == kReplicaCount &&
           std::ranges::all_of(view.replicas,
                               [](const auto& copy) { return copy.second->damage.empty(); });
  };
  for (const auto& [node, inventory] : survey.inventories) {
    if (!inventory.reply || !inventory.reply->lost_checkpoints) continue;
    if (!cluster_view.gaps.empty() || !std::ranges::all_of(cluster_view.ranges, is_sound)) return;
    const RangeView& first = cluster_view.ranges.front();
    steps.write_offs[node] = {first.route.owner,
                              {first.id(), node, inventory.reply->continuity.boot_id()}};
  }
}

// A copy that does not answer the planner counts if both its owner and etcd hear from it.
bool CanCommit(const ClusterState& state, const RangeView& view) {
  std::vector<std::string> voters = view.CaughtUp();
  std::ranges::copy_if(view.served->caught_up, std::back_inserter(voters), [&](const auto& node) {
    return !view.replicas.contains(node) && state.leases.contains(node) && !state.IsLost(node);
  });
  return view.votes().IsQuorum(voters);
}

template <class Key>
bool HasLasted(const std::map<Key, Instant>& since, const Key& key, Instant began_by) {
  const auto it = since.find(key);
  return it != since.end() && it->second <= began_by;
}

}  // namespace

Repairs::Steps Repairs::Decide(Instant now, const ClusterState& state, const Survey& survey,
                               const ClusterView& cluster_view, Placement& placement,
                               IsMoving is_moving) {
  Steps steps;
  if (!survey.inventories.empty()) {
    NoteTroubles(now, survey, cluster_view);
    // Their time starts anew, as the nodes of a zone that returns do not all answer at once.
    for (const auto& [zone, nodes] : FindDownZones(state, placement, cluster_view)) {
      for (const std::string& node : nodes) away_since_[node] = now;
    }
    NoteLags(now, cluster_view, placement);
    NoteFillings(now, survey, cluster_view);
    PlanReconfigures(now, state, cluster_view, placement, is_moving, steps);
    PlanEvictions(now, cluster_view, steps);
    PlanWriteOffs(survey, cluster_view, steps);
  }
  steps.watchful = !away_since_.empty() || !failed_since_.empty() || !lags_.empty() ||
                   !next_evictions_.empty() || !steps.write_offs.empty() ||
                   !std::ranges::all_of(cluster_view.ranges, &RangeView::IsWhole);
  return steps;
}

void Repairs::NoteTroubles(Instant now, const Survey& survey, const ClusterView& cluster_view) {
  auto was_away = std::exchange(away_since_, {});
  auto had_failed = std::exchange(failed_since_, {});
  const bool disks_work = std::ranges::none_of(survey.inventories, [](const auto& entry) {
    return entry.second.reply && !entry.second.reply->disk_trouble.empty();
  });
  for (const RangeView& view : cluster_view.ranges) {
    if (view.bytes_if_plain && disks_work) continue;
    for (const std::string& node : view.route.range.replicas) {
      const wire::Inventory::Reply* inventory = survey.FindInventory(node);
      if (inventory == nullptr || !inventory->disk_trouble.empty()) {
        away_since_[node] = was_away.try_emplace(node, now).first->second;
      }
      if (view.replicas.contains(node) && !view.replicas.at(node)->failure.empty()) {
        const Copy copy{view.id(), node};
        failed_since_[copy] = had_failed.try_emplace(copy, now).first->second;
      }
    }
  }
}

void Repairs::NoteLags(Instant now, const ClusterView& cluster_view, Placement& placement) {
  auto was_behind = std::exchange(behind_since_, {});
  for (const RangeView& view : cluster_view.ranges) {
    if (view.served == nullptr || view.bytes_if_plain) continue;
    const std::vector<std::string>& members = view.route.range.replicas;
    // A replacement that has begun goes on.
    if (!view.served->learner.empty() && !FindLaggard(view, placement).empty())
      lags_.at(FindLaggard(view, placement)).seen_at = now;
    const auto is_behind = [&](const std::string& node) {
      return !Has(view.served->caught_up, node);
    };
    if (std::ranges::count_if(members, is_behind) != 1) continue;
    const std::string& node = *std::ranges::find_if(members, is_behind);
    if (away_since_.contains(node) || view.kept.contains(node)) continue;
    const Copy copy{view.id(), node};
    const Instant since = behind_since_[copy] = was_behind.try_emplace(copy, now).first->second;
    if (now < since + kBehindTimeMin) continue;
    Lag& lag = lags_.try_emplace(node, Lag{since}).first->second;
    lag.seen_at = now;
    lag.ranges.insert(view.id());
    if (IsOverdue(lag)) spared_until_[node] = now + kSparingTime;
  }
  std::erase_if(lags_, [&](const auto& entry) {
    return away_since_.contains(entry.first) || now > entry.second.seen_at + kLagGapMax;
  });
  std::erase_if(spared_until_, [&](const auto& entry) { return entry.second <= now; });
  for (const auto& [node, lag] : lags_) {
    if (lag.seen_at == now || now >= lag.since + kLagGapMax) placement.NoteAiling(node);
  }
  for (const auto& [node, until] : spared_until_) placement.NoteAiling(node);
}

bool Repairs::IsOverdue(const Lag& lag) const {
  return replaces_laggards_ && lag.seen_at >= lag.since + std::max(replace_after_, kLagPatienceMin);
}

// If no node does better, the load is the cause.
std::string Repairs::FindLaggard(const RangeView& view, const Placement& placement) const {
  const auto does_better = [&](const Placement::Node& node) {
    return !node.ailing && !node.draining && !view.HasMember(std::string(node.name));
  };
  for (const auto& [node, lag] : lags_) {
    if (view.HasMember(node) && lag.ranges.contains(view.id()) && IsOverdue(lag) &&
        std::ranges::any_of(placement.nodes(), does_better)) {
      return node;
    }
  }
  return "";
}

void Repairs::NoteFillings(Instant now, const Survey& survey, const ClusterView& cluster_view) {
  auto earlier = std::exchange(fillings_, {});
  for (const RangeView& view : cluster_view.ranges) {
    if (view.IsWhole()) continue;
    Filling& filling = fillings_[view.id()] = std::move(earlier[view.id()]);
    const std::string learner = view.served != nullptr ? view.served->learner : "";
    const wire::Inventory::Reply* inventory = survey.FindInventory(learner);
    const auto copy = view.replicas.find(learner);
    const uint64_t progress = (inventory != nullptr ? inventory->fetched_bytes : 0) +
                              (copy != view.replicas.end() ? copy->second->applied : 0);
    // It gets its full time again.
    if (learner != filling.learner) std::erase(filling.stalled, learner);
    if (learner != filling.learner || progress != filling.progress || learner.empty()) {
      filling = {learner, progress, now, std::move(filling.stalled)};
    } else if (now - filling.progressed_at >= std::max(replace_after_, kLearnerPatienceMin)) {
      std::erase(filling.stalled, learner);
      filling.stalled.push_back(learner);
    }
  }
}

// The members that are to stay. Of four, that leaves out one that is draining, or else one that
// lags, or else one that shares its zone, or else the one that was to leave.
std::vector<std::string> Repairs::Keepers(Instant now, const ClusterState& state,
                                          const RangeView& view) const {
  std::vector<std::string> keepers = view.route.range.replicas;
  std::erase_if(keepers, [&](const std::string& node) {
    return state.IsLost(node) || HasLasted(away_since_, node, now - replace_after_) ||
           HasLasted(failed_since_, {view.id(), node},
                     now - std::min(replace_after_, kFailurePatience));
  });
  while (keepers.size() > kReplicaCount) {
    keepers.erase(std::ranges::min_element(keepers, {}, [&](const std::string& node) {
      return std::tuple(!state.IsDraining(node), std::ranges::count(view.CaughtUp(), node),
                        CountInZoneOf(node, keepers, state) < 2, view.votes().Stays(node));
    }));
  }
  return keepers;
}

void Repairs::PlanReconfigures(Instant now, const ClusterState& state,
                               const ClusterView& cluster_view, Placement& placement,
                               IsMoving is_moving, Steps& steps) const {
  std::vector<std::string> leaving;
  for (const auto& [node, member] : state.members) {
    if (member.lost || state.IsDraining(node) || away_since_.contains(node) || lags_.contains(node))
      leaving.push_back(node);
  }
  std::map<std::string, size_t> learner_counts;
  std::map<std::string, size_t> source_counts;
  const auto sources_of = [](const RangeView& view) {
    return view.bytes() > kLargeCopyBytes ? view.served->caught_up : std::vector<std::string>();
  };
  const auto is_spent = [&](const std::string& node) {
    return source_counts[node] >= kLargeCopiesPerSourceMax;
  };
  std::vector<std::pair<const RangeView*, std::vector<std::string>>> ranges;
  for (const RangeView& view : cluster_view.ranges) {
    if (view.served == nullptr) continue;
    const auto is_member = [&](const std::string& node) { return view.HasMember(node); };
    if (view.bytes_if_plain && std::ranges::none_of(leaving, is_member)) continue;
    ++learner_counts[view.served->learner];
    if (!view.served->learner.empty()) {
      for (const std::string& node : sources_of(view)) ++source_counts[node];
    }
    if (!is_moving(view.id())) ranges.emplace_back(&view, Keepers(now, state, view));
  }
  std::ranges::stable_partition(
      ranges, [](const auto& range) { return range.second.size() < kReplicaCount; });
  for (auto& [range, wanted] : ranges) {
    const RangeView& view = *range;
    const std::vector<std::string>& members = view.route.range.replicas;
    const std::string& learner = view.served->learner;
    // The copy of a node that drains or lags goes only while the other two are sound.
    const std::string laggard = FindLaggard(view, placement);
    const auto leaver = std::ranges::find_if(
        wanted, [&](const std::string& node) { return state.IsDraining(node) || node == laggard; });
    if (leaver != wanted.end() && wanted == members &&
        std::ranges::all_of(members, [&](const std::string& node) {
          return node == *leaver || Has(view.served->caught_up, node);
        })) {
      wanted.erase(leaver);
    }
    std::string newcomer;
    if (wanted.size() < kReplicaCount && CanCommit(state, view) &&
        !IsHeldByDispute(state, view, wanted)) {
      if (learner.empty() && std::ranges::any_of(sources_of(view), is_spent)) continue;
      const auto filling = fillings_.find(view.id());
      newcomer = placement.Choose(
          view, wanted, filling != fillings_.end() ? filling->second.stalled : Filling().stalled);
    }
    if (!newcomer.empty()) {
      if (newcomer != learner && learner_counts[newcomer]++ >= kLearnersPerNodeMax) continue;
      if (learner.empty()) {
        for (const std::string& node : sources_of(view)) ++source_counts[node];
      }
      wanted.push_back(newcomer);
    }
    // A member stays until it can be replaced.
    for (const std::string& node : members) {
      if (wanted.size() < kReplicaCount && !Has(wanted, node)) {
        wanted.push_back(node);
      }
    }
    if (learner.empty() && std::ranges::is_permutation(wanted, members)) continue;
    steps.reconfigures.push_back({view.route.owner,
                                  {view.id(), members, std::move(wanted)},
                                  newcomer != learner || learner.empty()});
  }
}

void Repairs::PlanEvictions(Instant now, const ClusterView& cluster_view, Steps& steps) {
  auto earlier = std::exchange(next_evictions_, {});
  for (const RangeView& view : cluster_view.ranges) {
    if (view.bytes_if_plain) continue;
    for (const auto& [node, copy] : view.replicas) {
      if (view.HasMember(node)) continue;
      Instant& next = next_evictions_[{view.id(), node}] = earlier[{view.id(), node}];
      if (now < next || steps.evictions.size() == kEvictionsPerLookMax) continue;
      if (view.served == nullptr) continue;
      next = now + kEvictionPause;
      steps.evictions.push_back({view.route.owner, {view.id(), node}});
    }
  }
}

}  // namespace weir::control
