#include "control/chart.h"

#include <algorithm>

namespace weir::control {
namespace {

using Views = std::map<RangeId, RangeView>;
using Copy = decltype(RangeView::replicas)::value_type;

// A replica may know the newest epoch and still lag in its bounds, so the two are merged apart.
RangeView& Hear(Views& views, const Route& route) {
  const auto [it, is_new] = views.try_emplace(route.range.id);
  Route& known = it->second.route;
  const Epoch joined = std::max(known.range.joined, route.range.joined);
  Bounds bounds = route.range.joined == joined ? route.range.bounds : known.range.bounds;
  if (!is_new && known.range.joined == joined) bounds = bounds.Intersect(known.range.bounds);
  const bool names_owner = route.epoch == known.epoch && known.owner.node.empty();
  if (is_new || route.epoch > known.epoch || names_owner) known = route;
  known.range.bounds = std::move(bounds);
  known.range.joined = joined;
  return it->second;
}

template <class Visit>
void ForEachOwned(const Survey& survey, Visit visit) {
  for (const LaneAnswer& lane : survey.lanes) {
    if (!lane.reply) continue;
    for (const wire::OwnedRange& owned : lane.reply->ranges) visit(lane.seat, owned);
  }
}

// A copy that was taken out of the set may have the newest epoch and an old set. The one that has
// applied the most knows best, unless even that one is older than the map.
void SettleReplicaSet(const ClusterState& state, RangeView& view) {
  if (view.replicas.empty()) return;
  const auto progress = [](const auto& entry) {
    return std::pair(entry.second->route.epoch / kEpochLeap, entry.second->applied);
  };
  const wire::ReplicaSummary* best = std::ranges::max_element(view.replicas, {}, progress)->second;
  const auto mapped = state.routes.find(view.id());
  if (mapped != state.routes.end() && mapped->second.epoch > best->route.epoch) return;
  view.route.range.replicas = best->route.range.replicas;
}

Views Gather(const ClusterState& state, const Survey& survey) {
  Views views;
  if (state.record && state.record->first_range) Hear(views, {*state.record->first_range});
  for (const auto& [id, route] : state.routes) Hear(views, route);
  for (const auto& [node, inventory] : survey.inventories) {
    if (!inventory.reply) continue;
    for (const wire::ReplicaSummary& replica : inventory.reply->replicas) {
      Hear(views, replica.route).replicas[node] = &replica;
    }
  }
  ForEachOwned(survey, [&](const Seat& seat, const wire::OwnedRange& owned) {
    if (owned.serving) {
      Hear(views, owned.route);
    } else {
      // The epoch that a lane is trying for may never have reached a replica.
      Hear(views, {owned.route.range}).takers.push_back(seat);
    }
  });
  for (auto& [id, view] : views) SettleReplicaSet(state, view);
  ForEachOwned(survey, [&](const Seat& seat, const wire::OwnedRange& owned) {
    RangeView& view = views.at(owned.route.range.id);
    if (!owned.serving) {
      // It has seen the end of the log, which may hold a change that no replica has applied.
      const std::vector<std::string>& replicas = owned.route.range.replicas;
      if (view.served == nullptr && !replicas.empty()) view.route.range.replicas = replicas;
      return;
    }
    if (owned.route.epoch < view.route.epoch) return;  // Fenced, and not yet aware of it.
    view.served = &owned;
    view.route = {owned.route.range, owned.route.epoch, seat};
  });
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

}  // namespace

std::vector<std::string> RangeView::CaughtUp() const {
  if (served == nullptr) return {};
  std::vector<std::string> nodes = served->caught_up;
  std::erase_if(nodes, [&](const std::string& node) {
    const auto copy = replicas.find(node);
    return copy == replicas.end() || copy->second->standing != wire::Standing::kVoter ||
           !copy->second->failure.empty();
  });
  return nodes;
}

std::string RangeView::LargestReplica() const {
  const Copy* largest = LargestCopy(*this);
  return largest == nullptr ? "" : largest->first;
}

uint64_t RangeView::bytes() const {
  const Copy* largest = LargestCopy(*this);
  return largest == nullptr ? 0 : largest->second->bytes;
}

Chart Chart::Draw(const ClusterState& state, const Survey& survey) {
  std::vector<RangeView> sorted;
  for (auto& [id, view] : Gather(state, survey)) {
    if (!view.bounds().empty()) sorted.push_back(std::move(view));
  }
  std::ranges::sort(sorted, [](const RangeView& a, const RangeView& b) {
    return std::tie(a.bounds().start, b.route.range.joined, b.route.epoch, a.route.range.id) <
           std::tie(b.bounds().start, a.route.range.joined, a.route.epoch, b.route.range.id);
  });

  Chart chart;
  for (RangeView& view : sorted) {
    const std::string& start = view.bounds().start;
    if (chart.ranges.empty()) {
      if (!start.empty()) chart.gaps.push_back({"", start});
    } else if (RangeView& lower = chart.ranges.back(); !lower.bounds().Contains(start)) {
      if (lower.bounds().end != start) chart.gaps.push_back({lower.bounds().end, start});
    } else if (lower.bounds().start == start ||
               lower.route.range.joined > view.route.range.joined ||
               (lower.served != nullptr && lower.route.epoch > view.route.epoch)) {
      chart.obsolete.push_back(view.id());
      continue;
    } else {
      lower.route.range.bounds.end = start;
    }
    chart.ranges.push_back(std::move(view));
  }
  if (chart.ranges.empty()) {
    chart.gaps.emplace_back();
  } else if (const std::string& end = chart.ranges.back().bounds().end; !end.empty()) {
    chart.gaps.push_back({end, ""});
  }
  return chart;
}

const RangeView* Chart::Find(std::string_view key) const {
  const auto above = std::partition_point(ranges.begin(), ranges.end(), [&](const RangeView& view) {
    return view.bounds().start <= key;
  });
  if (above == ranges.begin() || !std::prev(above)->bounds().Contains(key)) return nullptr;
  return &*std::prev(above);
}

namespace {

// The members that cannot vote, unless most can.
std::optional<Closure> WithoutVote(const RangeView& view, const Survey& survey) {
  if (view.HasQuorum()) return std::nullopt;
  const std::vector<std::string>& members = view.route.range.replicas;
  Closure closure;
  size_t voter_count = 0;
  for (const std::string& node : members) {
    const auto it = view.replicas.find(node);
    const wire::ReplicaSummary copy =
        it == view.replicas.end() ? wire::ReplicaSummary{} : *it->second;
    if (survey.FindInventory(node) == nullptr || !copy.failure.empty()) {
      closure.absent.push_back(node);
    } else if (copy.standing == wire::Standing::kVoter) {
      ++voter_count;
    } else {
      const bool intact = copy.standing == wire::Standing::kRestarted;
      (intact ? closure.restarted : closure.forgetful).push_back(node);
    }
  }
  if (voter_count > members.size() / 2) return std::nullopt;
  return closure;
}

}  // namespace

std::optional<Closure> WhyClosed(const RangeView& view, const Survey& survey) {
  std::optional<Closure> closure = WithoutVote(view, survey);
  if (closure && closure->absent.empty() && closure->forgetful.size() < 2) return std::nullopt;
  return closure;
}

std::vector<std::string> SearchAwaits(const RangeView& view, const ClusterState& state,
                                      const Survey& survey) {
  const std::optional<Closure> closure = WithoutVote(view, survey);
  if (!closure || closure->forgetful.empty()) return {};
  std::vector<std::string> silent;
  for (const auto& [name, member] : state.members) {
    if (member.role == Role::kMemory && !member.lost && survey.FindInventory(name) == nullptr) {
      silent.push_back(name);
    }
  }
  if (silent.size() < 2) silent.clear();
  return silent;
}

std::string FullNode(const RangeView& view, const Survey& survey, size_t more_count) {
  for (const std::string& node : view.route.range.replicas) {
    const auto* inventory = survey.FindInventory(node);
    if (inventory != nullptr && RoomForReplicas(*inventory) < more_count) return node;
  }
  return "";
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
