#include "control/admin/spread_prefix.h"

#include <fmt/ranges.h>

#include <set>

#include "common/base/check.h"
#include "control/view/division.h"

namespace weir::control {
namespace {

// The planner waits 2 s before it evens out a small difference between memory nodes.
constexpr Duration kRestTime = 3s;
// It rests for longer during a repair, or after many moves.
constexpr Duration kUnevenTimeMax = 30s;

std::vector<const RangeView*> PartsOf(const Spread& spread, const ClusterView& cluster_view) {
  std::vector<const RangeView*> parts;
  for (const RangeView& view : cluster_view.ranges) {
    if (spread.PartIn(view.bounds()) > 0) parts.push_back(&view);
  }
  return parts;
}

size_t CountLanes(const Console& console) {
  return std::ranges::count_if(console.survey().lanes, [&](const LaneAnswer& lane) {
    return lane.reply && !console.state().IsDraining(lane.lane_id.node);
  });
}

// Those that have under half of their share of the parts. A zone's memory nodes share its copies.
std::vector<std::string> FindLeftOut(const std::vector<const RangeView*>& parts,
                                     const Console& console) {
  struct Group {
    std::map<std::string, std::pair<size_t, size_t>> nodes;  // Each one's weight and count.
    size_t weight = 0;
    size_t count = 0;
  };
  std::map<std::pair<Role, std::string>, Group> groups;
  for (const auto& [name, member] : console.state().members) {
    const bool is_compute = member.role == Role::kCompute;
    const auto answers = [&name = name](const LaneAnswer& lane) {
      return lane.reply && lane.lane_id.node == name;
    };
    const size_t weight = is_compute ? std::ranges::count_if(console.survey().lanes, answers)
                                     : console.survey().FindInventory(name) != nullptr;
    if (weight == 0 || console.state().IsDraining(name)) continue;
    const size_t count = std::ranges::count_if(parts, [&, &name = name](const RangeView* view) {
      return is_compute ? view->route.owner.node == name : view->HasMember(name);
    });
    Group& group = groups[{member.role, is_compute ? "" : member.zone}];
    group.nodes[name] = {weight, count};
    group.weight += weight;
    group.count += count;
  }
  std::vector<std::string> names;
  for (const auto& [kind, group] : groups) {
    for (const auto& [name, node] : group.nodes) {
      if (node.second < group.count * node.first / group.weight / 2) names.push_back(name);
    }
  }
  return names;
}

}  // namespace

absl::Status SpreadPrefix(const Access& access, const Spread& spread, Tell tell) {
  Console console(access);
  WEIR_TRY(console.Refresh());
  const Etcd::Entry entry{SpreadKey(spread.prefix), ToValue(spread)};
  WEIR_TRY(console.etcd().Commit({}, {&entry, 1}).status());
  std::vector<Route> layout;
  Instant changed_at = Now();
  const auto look = [&]() -> absl::StatusOr<Progress> {
    const Division division(console.state(), std::max<size_t>(CountLanes(console), 1));
    const std::vector<Route> earlier = std::exchange(layout, {});
    Progress progress;
    const std::vector<const RangeView*> parts = PartsOf(spread, console.cluster_view());
    for (const RangeView* view : parts) {
      const bool needs_cut = !FindSpreadCut(spread, division, view->bounds()).empty();
      if (const std::string node = FullNode(*view, console.survey(), 1);
          needs_cut && !node.empty()) {
        return absl::ResourceExhaustedError(
            node + " has no room for another range; give it a larger --pool-size");
      }
      const bool is_copied = view->served != nullptr && !view->served->learner.empty();
      progress.ranges += needs_cut || is_copied || view->served == nullptr;
      progress.copying |= is_copied;
      // A fail-over is no step of the spread, and they may never cease.
      layout.push_back({view->route.range});
    }
    if (layout != earlier || progress.ranges > 0) changed_at = Now();
    progress.unsure = layout.empty() || Now() < changed_at + kRestTime;
    const std::vector<std::string> left_out = FindLeftOut(parts, console);
    if (progress.unsure || left_out.empty()) return progress;
    if (Now() >= changed_at + kUnevenTimeMax) {
      return absl::FailedPreconditionError(fmt::format(
          "the keys are in {}, but these nodes have under half of their share: {}. Weir goes on "
          "spreading them when it can; see `{}`",
          CountRanges(layout.size()), fmt::join(left_out, ", "),
          Command("status", access.local_dir)));
    }
    console.RenewPatience();
    return Progress{.unsure = true};
  };
  WEIR_TRY(Follow(access, console, "Spreading " + Printable(spread.prefix), tell, look));
  std::set<std::string> owners;
  std::set<std::string> holders;
  for (const RangeView* view : PartsOf(spread, console.cluster_view())) {
    owners.insert(view->route.owner.node);
    holders.insert(view->route.range.replicas.begin(), view->route.range.replicas.end());
  }
  tell(fmt::format("The keys that start with {} are in {}, on {} compute and {} memory nodes.",
                   Printable(spread.prefix), CountRanges(layout.size()), owners.size(),
                   holders.size()));
  return absl::OkStatus();
}

absl::Status UndoSpread(const Access& access, const std::string& prefix, Tell tell) {
  Console console(access);
  WEIR_TRY(console.Look());
  if (!console.state().spreads.contains(prefix)) {
    tell(Printable(prefix) + " is not spread; nothing was changed.");
    return absl::OkStatus();
  }
  const Etcd::Entry deletion{SpreadKey(prefix)};
  WEIR_TRY(console.etcd().Commit({}, {&deletion, 1}).status());
  tell(Printable(prefix) + " is no longer kept spread.");
  return absl::OkStatus();
}

}  // namespace weir::control
