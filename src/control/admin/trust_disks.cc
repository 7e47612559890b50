#include "control/admin/trust_disks.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "common/base/check.h"
#include "control/view/closure.h"
#include "protocol/wire/mark_calls.h"

namespace weir::control {
namespace {

absl::Status Trust(Console& console, const std::string& node) {
  const wire::TrustDisks call{console.survey().FindInventory(node)->continuity.boot_id()};
  return console.Ask(NodeClient::EndpointOf(console.state().members.at(node)), call).status();
}

// Any two copies that are vouched for can reopen their range. In case they are old disks after all,
// the nodes whose logs are behind come last, and only one at a time.
std::vector<std::string> NextToTrust(const std::set<std::string>& nodes, const ClusterView& seen) {
  const auto rank = [](const wire::ReplicaSummary* copy) {
    return std::pair(copy->logged_epoch, copy->logged_end);
  };
  std::map<std::string, ptrdiff_t> behind_counts;
  for (const RangeView& view : seen.ranges) {
    for (const auto& one : view.replicas) {
      behind_counts[one.first] += std::ranges::count_if(
          view.replicas, [&](const auto& other) { return rank(other.second) > rank(one.second); });
    }
  }
  std::vector<std::string> ordered(nodes.begin(), nodes.end());
  std::ranges::stable_sort(ordered, {},
                           [&](const std::string& node) { return behind_counts[node]; });
  const auto behind = std::ranges::find_if(
      ordered, [&](const std::string& node) { return behind_counts[node] > 0; });
  if (behind != ordered.end()) ordered.erase(behind + 1, ordered.end());
  return ordered;
}

}  // namespace

absl::Status TrustDisks(const Access& access, Tell tell) {
  Console console(access);
  bool has_vouched = false;
  size_t closed_count = 0;
  // A range that opens may bring to light another, which a split in its log makes.
  const auto look = [&]() -> absl::StatusOr<Progress> {
    const ClusterView& seen = console.cluster_view();
    const std::set<std::string> nodes = NodesToTrust(console.state(), console.survey(), seen);
    for (const std::string& node : NextToTrust(nodes, seen)) {
      WEIR_TRY(Trust(console, node));
      tell(fmt::format("Vouched for the disks of {}.", node));
      has_vouched = true;
    }
    Progress left{.unsure = !nodes.empty()};
    closed_count = seen.gaps.size();
    const bool awaits_nodes = !AwaitedAfterFullStop(console.state(), console.survey()).empty();
    for (const RangeView& view : seen.ranges) {
      if (view.HasQuorum() || view.tentative) continue;
      const bool is_closed = awaits_nodes || WhyClosed(view, console.state(), console.survey()) ||
                             !SearchAwaits(view, console.state(), console.survey()).empty();
      ++(is_closed ? closed_count : left.ranges);
    }
    return has_vouched && !console.survey().lanes.empty() ? left : Progress{.unsure = left.unsure};
  };
  WEIR_TRY(Follow(access, console, "Reopening", tell, look));
  if (!has_vouched) tell("No range waits for that, so nothing was changed.");
  if (closed_count > 0) {
    tell(fmt::format("Some keys are closed for another cause; `{}` says which.",
                     Command("status", access.local_dir)));
  }
  return absl::OkStatus();
}

}  // namespace weir::control
