#include "control/placement.h"

#include <set>

#include "base/lists.h"

namespace weir::control {
namespace {

constexpr double kLinkAllowance = 0.05;

}  // namespace

double Placement::Node::Fill(uint64_t more_bytes, size_t more_count) const {
  return std::max(static_cast<double>(disk_bytes + more_bytes) / disk_bytes_max,
                  static_cast<double>(count + more_count) / count_max);
}

Placement::Placement(const ClusterState& state, const Survey& survey) : state_(state) {
  for (const auto& [name, member] : state.members) {
    const wire::Inventory::Reply* inventory = survey.FindInventory(name);
    if (inventory == nullptr || !inventory->disk_trouble.empty()) continue;
    const auto failed = [](const wire::ReplicaSummary& copy) { return !copy.failure.empty(); };
    indexes_[name] = nodes_.size();
    nodes_.push_back({.number = nodes_.size(),
                      .name = name,
                      .zone = member.zone,
                      .draining = state.IsDraining(name),
                      .ailing = std::ranges::any_of(inventory->replicas, failed),
                      .count = inventory->replicas.size(),
                      .count_max = inventory->pool_bytes_max / kPoolBytesPerReplica,
                      .disk_bytes = inventory->disk_bytes_used,
                      .disk_bytes_max = inventory->disk_bytes_max / 5 * 4});
  }
}

const Placement::Node* Placement::Find(std::string_view name) const {
  const auto it = indexes_.find(name);
  return it == indexes_.end() ? nullptr : &nodes_[it->second];
}

void Placement::Weigh(const RangeView& view, const Burden& burden) {
  burdens_[view.id()] = burden;
  for (const std::string& name : view.route.range.replicas) {
    if (const auto it = indexes_.find(name); it != indexes_.end())
      Bear(nodes_[it->second], view, 1);
  }
}

Burden Placement::BurdenOf(const RangeView& view) const {
  const auto it = burdens_.find(view.id());
  return it == burdens_.end() ? Burden{} : it->second;
}

void Placement::Bear(Node& node, const RangeView& view, int sign) {
  const Burden burden = BurdenOf(view);
  node.burden.bytes += sign * burden.bytes;
  node.burden.load += sign * burden.load;
  links_[LaneOf(view)].Add(node.number, sign);
}

void Placement::Count(const RangeView& view, std::string_view name, int sign) {
  const auto it = indexes_.find(name);
  if (it == indexes_.end()) return;
  Node& node = nodes_[it->second];
  Bear(node, view, sign);
  if (sign < 0) {
    node.count -= std::min<size_t>(node.count, 1);
    node.disk_bytes -= std::min(node.disk_bytes, view.bytes());
  } else if (!view.replicas.contains(std::string(name))) {
    ++node.count;
    node.disk_bytes += view.bytes();
  }
}

std::string Placement::Choose(const RangeView& view, const std::vector<std::string>& company,
                              const std::vector<std::string>& stalled) {
  std::multiset<std::string_view> zones;
  for (const std::string& node : company) {
    if (state_.members.contains(node)) zones.insert(state_.members.at(node).zone);
  }
  const Burden burden = BurdenOf(view);
  const Links& links = LinksOf(view);
  const uint64_t bytes = view.bytes();
  std::optional<
      std::tuple<ptrdiff_t, bool, size_t, bool, bool, bool, bool, double, double, std::string>>
      best;
  for (const Node& node : nodes_) {
    const std::string name(node.name);
    if (node.draining || view.HasMember(name) || Has(company, name) || view.kept.contains(name))
      continue;
    const auto copy = view.replicas.find(name);
    const bool lacks = copy == view.replicas.end();
    const double fill = node.Fill(bytes, 1);
    if (lacks ? fill > 1 : !copy->second->failure.empty()) continue;
    const double weight = burden.Rate(node.burden) -
                          (burden.bytes > 0 && links.To(node.number) > 0 ? kLinkAllowance : 0);
    const bool wider = !lacks && view.bounds().EndsBefore(copy->second->route.range.bounds.end);
    const auto place = std::ranges::find(stalled, name);
    const std::tuple rank(place == stalled.end() ? -1 : place - stalled.begin(),
                          view.served == nullptr || view.served->learner != name,
                          zones.count(node.zone), node.ailing, wider, lacks, fill > kRoomyFillMax,
                          weight, fill, name);
    if (!best || rank < *best) best = rank;
  }
  if (!best) return "";
  const std::string& name = std::get<std::string>(*best);
  Add(view, name);
  return name;
}

}  // namespace weir::control
