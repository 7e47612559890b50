#include "control/view/cluster_view.h"

#include <algorithm>
#include <ranges>

#include "common/base/prefetch.h"
#include "control/view/closure.h"
#include "protocol/quorum/last_keys.h"
#include "protocol/quorum/latest_copy.h"

namespace weir::control {
namespace {

using Views = std::vector<std::pair<RangeId, RangeView>>;  // In order.
using Copy = CopiesByNode::Entry;

const Bounds kNoKeys{"-", "-"};
constexpr ptrdiff_t kPrefetchDistance = 15;

// A replica may know the newest epoch and still lag in its bounds, so the two are merged apart.
void Hear(std::optional<Route>& heard, const Route& route) {
  if (!heard) heard = route;
  Route& known = *heard;
  const bool is_later =
      route.epoch > known.epoch || (route.epoch == known.epoch && known.owner.node.empty());
  if (!is_later && route.range.joined == known.range.joined &&
      route.range.bounds == known.range.bounds) {
    return;
  }
  const Epoch joined = std::max(known.range.joined, route.range.joined);
  Bounds bounds = route.range.joined == joined ? route.range.bounds : known.range.bounds;
  if (known.range.joined == joined) bounds = bounds.Intersect(known.range.bounds);
  if (is_later) known = route;
  known.range.bounds = std::move(bounds);
  known.range.joined = joined;
}

// One word on a range: a route in etcd, a node's copy, or a lane's claim.
struct Mention {
  RangeId range;
  const Route* route;
  const std::string* node = nullptr;
  const wire::ReplicaSummary* copy = nullptr;
  const LaneId* lane_id = nullptr;
  const wire::OwnedRange* owned = nullptr;
};

// By range, so that each view is drawn at once, while its sources are in the cache.
std::vector<Mention> ListMentions(const std::optional<Route>& first, const ClusterState& state,
                                  const Survey& survey) {
  std::vector<Mention> mentions;
  mentions.reserve((kReplicaCount + 2) * (state.routes.size() + 1));
  if (first) mentions.push_back({first->range.id, &*first});
  for (const auto& [id, route] : state.routes) mentions.push_back({route.range.id, &route});
  for (const auto& [node, inventory] : survey.inventories) {
    if (!inventory.reply) continue;
    for (const wire::ReplicaSummary& copy : inventory.reply->replicas) {
      mentions.push_back({copy.route.range.id, &copy.route, &node, &copy});
    }
  }
  for (const LaneAnswer& lane : survey.lanes) {
    if (!lane.reply) continue;
    for (const wire::OwnedRange& owned : lane.reply->ranges) {
      mentions.push_back(
          {owned.route.range.id, &owned.route, nullptr, nullptr, &lane.lane_id, &owned});
    }
  }
  std::ranges::stable_sort(mentions, {}, &Mention::range);
  return mentions;
}

bool MayHaveCopy(const std::vector<std::string>& nodes, const RangeView& view,
                 const ClusterState& state, const Survey& survey) {
  return std::ranges::any_of(nodes, [&](const std::string& node) {
    return view.replicas.contains(node) || (!survey.FindInventory(node) && !state.IsLost(node));
  });
}

// A copy that was taken out of the set may have promised the newest epoch, and have an old set. So
// the best log decides, unless even that one is older than the map, whose set may still have a
// copy.
void SettleReplicaSet(const ClusterState& state, const Survey& survey, RangeView& view) {
  const wire::ReplicaSummary* best = view.BestCopy();
  if (best == nullptr) return;
  const auto mapped = state.routes.find(view.id());
  const bool outdated = mapped != state.routes.end() && mapped->second.epoch > best->logged_epoch &&
                        MayHaveCopy(mapped->second.range.replicas, view, state, survey);
  view.route.range.replicas = outdated ? mapped->second.range.replicas : best->logged().replicas;
}

// If no member can have a copy, a recovery must still find that of a learner or a former member.
void AddLastCopy(const ClusterState& state, const Survey& survey, RangeView& view) {
  std::vector<std::string>& members = view.route.range.replicas;
  if (view.confirmed || view.replicas.empty() || MayHaveCopy(members, view, state, survey)) return;
  const auto may_split_it_off = [&start = view.bounds().start](const wire::ReplicaSummary& copy) {
    const Bounds& bounds = copy.route.range.bounds;
    return copy.standing != wire::Standing::kForgetful && bounds.start < start &&
           bounds.Contains(start);
  };
  view.only_outsider_has_copy = std::ranges::none_of(members, [&](const std::string& node) {
    const wire::Inventory::Reply* inventory = survey.FindInventory(node);
    return inventory != nullptr && std::ranges::any_of(inventory->replicas, may_split_it_off);
  });
  members.push_back(std::ranges::find(view.replicas, view.BestCopy(), &Copy::second)->first);
}

void FindKeptCopies(const Survey& survey, RangeView& view) {
  if (view.replicas.empty()) return;
  const std::string& end = view.BestCopy()->route.range.bounds.end;
  for (const auto& [node, copy] : view.replicas) {
    if (const auto keys = FindLastKeys(*copy, end, survey)) view.kept[node] = *keys;
  }
}

void Fill(RangeView& view, std::span<const Mention> mentions, const ClusterState& state,
          const Survey& survey) {
  std::optional<Route> heard;
  for (const Mention& mention : mentions) {
    if (mention.copy != nullptr) view.replicas.Set(*mention.node, mention.copy);
    if (mention.owned == nullptr || mention.owned->serving) {
      Hear(heard, *mention.route);
    } else {
      // The epoch that a lane is trying for may never have reached a replica.
      Hear(heard, {mention.route->range});
      view.takers.push_back(*mention.lane_id);
    }
  }
  view.route = *std::move(heard);
  for (const Mention& mention : mentions) {
    const wire::OwnedRange* owned = mention.owned;
    // An owner may be fenced, and not yet aware of it.
    if (owned == nullptr || !owned->serving || owned->route.epoch < view.route.epoch) continue;
    view.served = owned;
    view.confirmed = survey.confirmed.contains({view.id(), owned->route.epoch});
    view.route.range = owned->route.range;
    view.route.owner = *mention.lane_id;
  }
  if (view.served == nullptr) SettleReplicaSet(state, survey, view);
  AddLastCopy(state, survey, view);
  FindKeptCopies(survey, view);
}

Views Gather(const ClusterState& state, const Survey& survey) {
  std::optional<Route> first;
  if (state.record && state.record->first_range) first = Route{*state.record->first_range};
  const std::vector<Mention> mentions = ListMentions(first, state, survey);
  Views views;
  views.reserve(state.routes.size());
  auto prefetched = mentions.begin();
  for (auto begin = mentions.begin(); begin != mentions.end();) {
    for (; prefetched != mentions.end() && prefetched - begin < kPrefetchDistance; ++prefetched) {
      Prefetch(prefetched->route, prefetched->copy ? sizeof(wire::ReplicaSummary) : sizeof(Route));
    }
    const auto end = std::find_if(begin, mentions.end(),
                                  [&](const Mention& next) { return next.range != begin->range; });
    auto& [id, view] = views.emplace_back();
    id = begin->range;
    Fill(view, {begin, end}, state, survey);
    begin = end;
  }
  return views;
}

const Copy* LargestCopy(const RangeView& view) {
  const Copy* largest = nullptr;
  for (const Copy& copy : view.replicas) {
    const wire::ReplicaSummary& replica = *copy.second;
    if ((largest == nullptr || replica.bytes > largest->second->bytes) &&
        replica.standing == wire::Standing::kVoter && replica.route.range.bounds == view.bounds()) {
      largest = &copy;
    }
  }
  return largest;
}

// Once nothing changes the view any more.
void NoteIfPlain(RangeView& view) {
  const auto is_plain = [&](const Copy& copy) {
    return Has(view.served->caught_up, copy.first) && view.HasMember(copy.first) &&
           copy.second->standing == wire::Standing::kVoter && copy.second->failure.empty() &&
           copy.second->route.range.bounds == view.bounds();
  };
  if (view.IsWhole() && view.replicas.size() == kReplicaCount &&
      std::ranges::all_of(view.replicas, is_plain)) {
    view.bytes_if_plain = view.bytes();
  }
}

bool HasAppliedJoin(const RangeView& lower, const RangeView& upper) {
  return std::ranges::any_of(lower.replicas, [&](const Copy& copy) {
    const Descriptor& range = copy.second->route.range;
    return range.joined > upper.route.range.joined && range.bounds.Contains(upper.bounds().start);
  });
}

// A route alone does not outweigh copies of both ranges: their disks may have been restored.
bool HasJoined(const RangeView& lower, const RangeView& upper) {
  if (lower.served != nullptr || !lower.HasCopy() || upper.replicas.empty()) {
    return lower.route.range.joined > upper.route.range.joined;
  }
  return HasAppliedJoin(lower, upper);
}

// The map holds only routes that were served. As above, a copy must bear the route out. etcd may
// have lost the route, so it is enough that a copy holds all of a recovery that has committed.
bool HasLeftBehind(const RangeView& lower, const RangeView& upper, const ClusterState& state) {
  const auto has_leapt = [&](const Route& served) {
    return HasLeaptOver(served, upper.route.range, upper.route.epoch);
  };
  const auto mapped = state.routes.find(lower.id());
  const bool by_map = mapped != state.routes.end() && has_leapt(mapped->second);
  return std::ranges::any_of(lower.replicas, [&](const Copy& copy) {
    const wire::ReplicaSummary& held = *copy.second;
    return (by_map && RecoveredBetween(upper.route.epoch, held.applied_epoch)) ||
           (has_leapt({held.route.range, std::min(held.applied_epoch, held.settled_epoch)}) &&
            held.logged().bounds.Contains(upper.bounds().start));
  });
}

bool HasLoggedJoin(const RangeView& lower, const RangeView& upper) {
  const wire::ReplicaSummary* best = lower.BestCopy();
  return best != nullptr && best->logged().joined > upper.route.range.joined &&
         best->logged().bounds.Contains(upper.bounds().start);
}

// A split at its first key after its seal shows that it was joined, and it cannot be joined again.
// Unless the range that this split made is known, the keys are a gap, which a recovery can fill.
bool WasSplitOffAgain(const RangeView& lower, const RangeView& upper) {
  const wire::ReplicaSummary* below = lower.BestCopy();
  const wire::ReplicaSummary* above = upper.BestCopy();
  return below != nullptr && above != nullptr && above->sealed != 0 &&
         below->route.range.bounds.end == upper.bounds().start && below->end_epoch > above->sealed;
}

// An owner that has lost its quorum is no better than a route.
bool OnlyOwnerKnowsOfJoin(const RangeView& lower, const RangeView& upper) {
  return lower.route.range.joined > upper.route.range.joined && !lower.HasQuorum() &&
         lower.HasCopy() && !upper.replicas.empty() && !HasAppliedJoin(lower, upper) &&
         lower.bounds().Contains(upper.bounds().start);
}

// No copy of it is left, and none can turn up.
bool IsHollow(const RangeView& view, const ClusterState& state, const Survey& survey) {
  return !view.tentative && !view.confirmed &&
         !MayHaveCopy(view.route.range.replicas, view, state, survey);
}

// Unless release 0.1.3 or an earlier one has reopened it in place, which raised only its epoch.
bool AwaitsJoin(const RangeView& view) {
  const wire::ReplicaSummary& best = *view.BestCopy();
  return best.sealed != 0 && !RecoveredBetween(best.route.range.joined, best.logged_epoch);
}

// Its keys are then a gap too, which a recovery fills from the copy that has the join.
bool HasOrphanedJoin(const RangeView& lower, const RangeView& upper, const Survey& survey) {
  if (upper.BestCopy() == nullptr || !AwaitsJoin(upper)) return false;
  const auto has_join = [&](const wire::ReplicaSummary& copy) {
    return quorum::HasOrphanedJoin(copy, upper.bounds().start, upper.BestCopy()->sealed,
                                   lower.route.range.joined);
  };
  return std::ranges::any_of(survey.inventories, [&](const auto& entry) {
    return entry.second.reply && std::ranges::any_of(entry.second.reply->replicas, has_join);
  });
}

// The join of a closed or sealed range may show only in a copy from before a later split. A
// recovery then takes the keys from that.
void DropJoinedAway(Views& views, const ClusterState& state, const Survey& survey,
                    std::vector<RangeId>& obsolete) {
  std::vector<const Descriptor*> unsplit;
  for (const auto& [id, view] : views) {
    for (const auto& [node, copy] : view.replicas) {
      if (view.bounds().EndsBefore(copy->route.range.bounds.end) && copy->sealed == 0) {
        unsplit.push_back(&copy->route.range);
      }
    }
  }
  for (auto& [id, view] : views) {
    Descriptor& range = view.route.range;
    const auto has_joined_it = [&range](const Descriptor* other) {
      return other->joined > range.joined && other->bounds.start < range.bounds.start &&
             other->bounds.Contains(range.bounds.start);
    };
    if (view.HasCopy() && std::ranges::any_of(unsplit, has_joined_it) &&
        (WhyClosed(view, state, survey) || AwaitsJoin(view))) {
      obsolete.push_back(id);
      range.bounds = kNoKeys;
    }
  }
}

// A hollow range would be started empty, so it yields the keys that another has copies of. Its
// route stays in the map until those are served, as it may be all that says that they are old.
void YieldToCopies(RangeView& hollow, Views& views, std::vector<RangeId>& obsolete) {
  const auto sealed = [](const Copy& copy) { return copy.second->sealed != 0; };
  Bounds& bounds = hollow.route.range.bounds;
  const Bounds keys = bounds;
  for (auto& [id, other] : views) {
    const std::string& start = other.bounds().start;
    if (!other.HasCopy() || other.bounds().empty()) continue;
    // A sealed range needs keys below it to be joined to.
    if (start <= bounds.start && std::ranges::any_of(other.replicas, sealed)) continue;
    if (other.HasQuorum() && hollow.served == nullptr && other.bounds().Contains(bounds.start)) {
      obsolete.push_back(hollow.id());
      bounds = kNoKeys;
      return;
    }
    if (keys.Contains(start) && hollow.route.range.joined > other.route.range.joined)
      std::ranges::copy(hollow.route.range.replicas, std::back_inserter(other.later_members));
    if (!bounds.Contains(start)) continue;
    hollow.served = nullptr;
    bounds = start == bounds.start ? kNoKeys : Bounds{bounds.start, start};
  }
}

// The logs of the unserved ranges just below may hold a split or a join that is not applied.
void LookBelow(RangeView& view, const std::vector<RangeView>& below, const ClusterState& state,
               const Survey& survey) {
  if (view.served != nullptr) return;
  for (const RangeView& lower : below | std::views::reverse) {
    if (lower.served != nullptr) return;
    // A copy that is kept waits for this range in turn.
    const auto may_make_it = [&](const Copy& copy) {
      return view.HasMember(copy.first) && !view.replicas.contains(copy.first) &&
             copy.second->route.range.bounds.Contains(view.bounds().start) &&
             (view.HasCopy() || !lower.kept.contains(copy.first));
    };
    view.may_be_joined = HasLoggedJoin(lower, view);
    if (view.may_be_joined || std::ranges::any_of(lower.replicas, may_make_it)) {
      view.awaits_lower = !WhyClosed(lower, state, survey);
      return;
    }
    if (!lower.awaits_lower && !lower.may_be_joined) return;
  }
}

}  // namespace

bool RangeView::HasCopy() const {
  return std::ranges::any_of(replicas, [&](const Copy& copy) {
    return HasMember(copy.first) && copy.second->failure.empty();
  });
}

const wire::ReplicaSummary* RangeView::BestCopy() const {
  const auto best = std::ranges::max_element(replicas, {}, [](const Copy& copy) {
    return std::pair(copy.second->logged_epoch, copy.second->logged_end);
  });
  return best == replicas.end() ? nullptr : best->second;
}

std::vector<std::string> RangeView::CaughtUp() const {
  if (served == nullptr) return {};
  if (bytes_if_plain) return served->caught_up;
  std::vector<std::string> nodes = served->caught_up;
  std::erase_if(nodes, [&](const std::string& node) {
    const auto copy = replicas.find(node);
    return copy == replicas.end() || copy->second->standing != wire::Standing::kVoter ||
           !copy->second->failure.empty();
  });
  return nodes;
}

bool RangeView::IsHeldUp() const {
  return !HasQuorum() &&
         std::ranges::any_of(kept, [&](const auto& copy) { return HasMember(copy.first); });
}

std::string RangeView::LargestReplica() const {
  const Copy* largest = LargestCopy(*this);
  return largest == nullptr ? "" : largest->first;
}

uint64_t RangeView::bytes() const {
  if (bytes_if_plain) return *bytes_if_plain;
  const Copy* largest = LargestCopy(*this);
  return largest == nullptr ? 0 : largest->second->bytes;
}

ClusterView ClusterView::Draw(const ClusterState& state, const Survey& survey) {
  ClusterView cluster_view;
  Views views = Gather(state, survey);
  DropJoinedAway(views, state, survey, cluster_view.obsolete);
  for (auto& [id, view] : views) {
    const bool first =
        state.record && state.record->first_range && state.record->first_range->id == id;
    view.tentative =
        view.replicas.empty() && view.served == nullptr && !first && !state.routes.contains(id);
    if (IsHollow(view, state, survey)) YieldToCopies(view, views, cluster_view.obsolete);
  }
  std::vector<RangeView*> sorted;
  for (auto& [id, view] : views) {
    if (!view.bounds().empty()) sorted.push_back(&view);
  }
  std::ranges::sort(sorted, [](const RangeView* first, const RangeView* second) {
    const RangeView& a = *first;
    const RangeView& b = *second;
    return std::tie(a.bounds().start, b.route.range.joined, a.tentative, b.route.epoch,
                    a.route.range.id) < std::tie(b.bounds().start, a.route.range.joined,
                                                 b.tentative, a.route.epoch, b.route.range.id);
  });

  cluster_view.ranges.reserve(sorted.size());
  for (RangeView* next : sorted) {
    RangeView& view = *next;
    const std::string& start = view.bounds().start;
    if (!cluster_view.ranges.empty() &&
        (WasSplitOffAgain(cluster_view.ranges.back(), view) ||
         HasOrphanedJoin(cluster_view.ranges.back(), view, survey))) {
      cluster_view.obsolete.push_back(view.id());
      continue;
    }
    if (!cluster_view.ranges.empty() && OnlyOwnerKnowsOfJoin(cluster_view.ranges.back(), view)) {
      cluster_view.ranges.back().served = nullptr;
    }
    if (cluster_view.ranges.empty()) {
      if (!start.empty()) cluster_view.gaps.push_back({"", start});
    } else if (RangeView& lower = cluster_view.ranges.back();
               !lower.bounds().Contains(start) && !HasAppliedJoin(lower, view)) {
      if (lower.bounds().end != start) cluster_view.gaps.push_back({lower.bounds().end, start});
    } else if ((view.tentative && !lower.tentative) || lower.bounds().start == start ||
               HasJoined(lower, view) || HasLeftBehind(lower, view, state) ||
               (lower.served != nullptr && lower.route.epoch > view.route.epoch)) {
      cluster_view.obsolete.push_back(view.id());
      continue;
    } else {
      lower.route.range.bounds.end = start;
    }
    LookBelow(view, cluster_view.ranges, state, survey);
    if (!cluster_view.ranges.empty()) NoteIfPlain(cluster_view.ranges.back());
    cluster_view.ranges.push_back(std::move(view));
  }
  if (!cluster_view.ranges.empty()) NoteIfPlain(cluster_view.ranges.back());
  if (cluster_view.ranges.empty()) {
    cluster_view.gaps.emplace_back();
  } else if (const std::string& end = cluster_view.ranges.back().bounds().end; !end.empty()) {
    cluster_view.gaps.push_back({end, ""});
  }
  return cluster_view;
}

const RangeView* ClusterView::Find(std::string_view key) const {
  const auto above = std::partition_point(ranges.begin(), ranges.end(), [&](const RangeView& view) {
    return view.bounds().start <= key;
  });
  if (above == ranges.begin() || !std::prev(above)->bounds().Contains(key)) return nullptr;
  return &*std::prev(above);
}

std::optional<Bounds> FindLastKeys(const wire::ReplicaSummary& copy, const std::string& end,
                                   const Survey& survey) {
  if (end.empty() || !copy.route.range.bounds.Contains(end) || !copy.failure.empty()) return {};
  quorum::LastKeys keys(copy, end);
  for (const auto& [node, inventory] : survey.inventories) {
    if (!inventory.reply) continue;
    for (const wire::ReplicaSummary& other : inventory.reply->replicas) keys.Hear(other);
  }
  return keys.first();
}

std::string FullNode(const RangeView& view, const Survey& survey, size_t more_count) {
  for (const std::string& node : view.route.range.replicas) {
    const auto* inventory = survey.FindInventory(node);
    if (inventory != nullptr && RoomForReplicas(*inventory) < more_count) return node;
  }
  return "";
}

log::Phase LatestPhase(const ClusterState& state, const Survey& survey) {
  const log::Phase* latest = &state.phase;
  for (const LaneAnswer& lane : survey.lanes) {
    if (!lane.reply) continue;
    for (const wire::OwnedRange& range : lane.reply->ranges) {
      if (range.phase.value.rank() > latest->rank()) latest = &range.phase.value;
    }
  }
  return *latest;
}

std::string Describe(const Bounds& bounds) {
  return "from " + (bounds.start.empty() ? "the start" : Printable(bounds.start)) + " to " +
         (bounds.end.empty() ? "the end" : Printable(bounds.end));
}

bool Supersedes(const Route& a, const Route& b) {
  if (a.epoch != b.epoch) return a.epoch > b.epoch;
  return a != b && a.range.bounds.Intersect(b.range.bounds) == a.range.bounds;
}

}  // namespace weir::control
