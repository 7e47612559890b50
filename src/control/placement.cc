#include "control/placement.h"

#include <set>

namespace weir::control {

std::string Placement::Choose(const RangeView& view, const std::vector<std::string>& company) {
  std::multiset<std::string> zones;
  for (const std::string& node : company) {
    if (state_.members.contains(node)) zones.insert(state_.members.at(node).zone);
  }
  std::optional<std::tuple<bool, size_t, bool, bool, double, std::string>> best;
  for (const auto& [name, member] : state_.members) {
    const wire::Inventory::Reply* node = survey_.FindInventory(name);
    if (node == nullptr || view.HasMember(name) || std::ranges::count(company, name) > 0) continue;
    const auto copy = view.replicas.find(name);
    const bool lacks = copy == view.replicas.end();
    const size_t chosen_count = chosen_counts_[name];
    if (lacks ? RoomForReplicas(*node) <= chosen_count : !copy->second->failure.empty()) continue;
    const bool ailing = std::ranges::any_of(
        node->replicas, [](const wire::ReplicaSummary& other) { return !other.failure.empty(); });
    const double fullness =
        static_cast<double>(node->replicas.size() + chosen_count) / node->pool_bytes_max;
    const std::tuple rank(view.served == nullptr || view.served->learner != name,
                          zones.count(member.zone), ailing, lacks, fullness, name);
    if (!best || rank < *best) best = rank;
  }
  if (!best) return "";
  const std::string& name = std::get<std::string>(*best);
  if (!view.replicas.contains(name)) ++chosen_counts_[name];
  return name;
}

}  // namespace weir::control
