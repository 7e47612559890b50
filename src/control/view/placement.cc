#include "control/view/placement.h"

#include <set>

#include "common/base/lists.h"

namespace weir::control {
namespace {

constexpr double kLinkAllowance = 0.05;
// A copy that is under way goes on up to this, so that it is not called off and begun in turn.
constexpr double kFillMaxUnderWay = 0.92;
// Setting a copy up takes about as long as sending this much.
constexpr double kSetUpBytes = kMiB;

const wire::ReplicaSummary* CopyOn(const RangeView& view, std::string_view node) {
  const auto copy = view.replicas.find(node);
  return copy == view.replicas.end() ? nullptr : copy->second;
}

double Missing(uint64_t bytes, const wire::ReplicaSummary* held) {
  return static_cast<double>(bytes - std::min(bytes, held != nullptr ? held->bytes : 0));
}

// What a copy takes of a node's room for puts.
double Cost(const Placement::Node& node, uint64_t bytes, const wire::ReplicaSummary* held) {
  return Missing(bytes, held) + std::max(static_cast<double>(bytes) - node.largest, 0.0);
}

}  // namespace

double Placement::Node::Fill(uint64_t more_bytes, size_t more_count) const {
  return std::max((bytes + static_cast<double>(more_bytes)) / capacity,
                  static_cast<double>(count + more_count) / count_max);
}

RelativeLoad Placement::Node::LoadFor(const RelativeLoad& copy) const {
  const auto found = expected.find(copy.spread);
  return {relative_load.bytes, relative_load.load, found == expected.end() ? 0 : found->second,
          copy.spread};
}

Placement::Placement(const ClusterState& state, const Survey& survey) : state_(state) {
  for (const auto& [name, member] : state.members) {
    const wire::Inventory::Reply* inventory = survey.FindInventory(name);
    if (inventory == nullptr || !inventory->disk_trouble.empty()) continue;
    Node node{.number = nodes_.size(),
              .name = name,
              .zone = member.zone,
              .draining = state.IsDraining(name),
              .count = inventory->replicas.size(),
              .count_max = inventory->pool_bytes_max / kPoolBytesPerReplica,
              .room = static_cast<double>(inventory->disk_bytes_for_puts),
              .room_to_limit = static_cast<double>(inventory->disk_bytes_usable) -
                               static_cast<double>(inventory->disk_bytes_used)};
    for (const wire::ReplicaSummary& copy : inventory->replicas) {
      node.ailing = node.ailing || !copy.failure.empty();
      node.bytes += static_cast<double>(copy.bytes);
      node.largest = std::max(node.largest, static_cast<double>(copy.bytes));
    }
    node.room_now = node.room;
    node.capacity = std::max(node.bytes + node.room, 1.0);
    indexes_[name] = nodes_.size();
    nodes_.push_back(node);
  }
  ExpectCopiesUnderWay(survey);
}

// A node counts a copy only once it has all of it. Those of learners and of members that are being
// refilled are known to the owners alone.
void Placement::ExpectCopiesUnderWay(const Survey& survey) {
  struct Filling {
    std::map<size_t, const wire::ReplicaSummary*> held;  // By the numbers of the nodes that lag.
    uint64_t bytes = 0;
  };
  std::map<RangeId, Filling> fillings;
  for (const LaneAnswer& lane : survey.lanes) {
    if (!lane.reply) continue;
    for (const wire::OwnedRange& owned : lane.reply->ranges) {
      if (!owned.serving) continue;
      const auto note = [&](const std::string& name) {
        if (Has(owned.caught_up, name)) return;
        if (const Node* node = Find(name)) fillings[owned.route.range.id].held[node->number] = {};
      };
      note(owned.learner);
      std::ranges::for_each(owned.route.range.replicas, note);
    }
  }
  if (fillings.empty()) return;
  for (const Node& node : nodes_) {
    for (const auto& copy : survey.FindInventory(std::string(node.name))->replicas) {
      const auto filling = fillings.find(copy.route.range.id);
      if (filling == fillings.end()) continue;
      auto& [held, bytes] = filling->second;
      if (held.contains(node.number)) {
        held[node.number] = &copy;
      } else if (copy.standing == wire::Standing::kVoter) {
        bytes = std::max(bytes, copy.bytes);
      }
    }
  }
  for (const auto& [range, filling] : fillings) {
    for (const auto& [number, held] : filling.held)
      Expect(nodes_[number], range, filling.bytes, held);
  }
}

void Placement::Expect(Node& node, RangeId range, uint64_t bytes,
                       const wire::ReplicaSummary* held) {
  if (!expected_.emplace(range, node.number).second) return;
  const double missing = Missing(bytes, held);
  node.count += held == nullptr;
  node.bytes += missing;
  node.room -= Cost(node, bytes, held);
  node.room_to_limit -= missing;
  node.queued += missing + kSetUpBytes;
  node.largest = std::max(node.largest, static_cast<double>(bytes));
}

const Placement::Node* Placement::Find(std::string_view name) const {
  const auto it = indexes_.find(name);
  return it == indexes_.end() ? nullptr : &nodes_[it->second];
}

void Placement::Weigh(const RangeView& view, const RelativeLoad& relative_load) {
  relative_loads_[view.id()] = relative_load;
  for (const std::string& name : view.route.range.replicas) {
    if (const auto it = indexes_.find(name); it != indexes_.end())
      Bear(nodes_[it->second], view, 1);
  }
}

RelativeLoad Placement::RelativeLoadOf(const RangeView& view) const {
  const auto it = relative_loads_.find(view.id());
  return it == relative_loads_.end() ? RelativeLoad{} : it->second;
}

void Placement::Bear(Node& node, const RangeView& view, int sign) {
  const RelativeLoad relative_load = RelativeLoadOf(view);
  node.relative_load.bytes += sign * relative_load.bytes;
  node.relative_load.load += sign * relative_load.load;
  if (relative_load.spread != nullptr)
    node.expected[relative_load.spread] += sign * relative_load.expected;
  links_[view.route.owner.node].Add(node.number, sign);
  lane_links_[LaneOf(view)].Add(node.number, sign);
}

bool Placement::HasRoom(const Node& node, const RangeView& view) const {
  const wire::ReplicaSummary* held = CopyOn(view, node.name);
  if (expected_.contains({view.id(), node.number})) {
    // Not by `room`: the files that have arrived may be counted in that twice.
    return held != nullptr ||
           node.room_now - Missing(view.bytes(), held) >= (1 - kFillMaxUnderWay) * node.capacity;
  }
  if (held == nullptr && node.count >= node.count_max) return false;
  const uint64_t bytes = view.bytes();
  if (held != nullptr && held->bytes >= bytes) return true;
  if (view.served == nullptr || !view.votes().IsQuorum(view.served->caught_up)) {
    return node.room_to_limit >= Missing(bytes, held);
  }
  return node.room - Cost(node, bytes, held) >= (1 - kFillMax) * node.capacity;
}

void Placement::NoteAiling(std::string_view name) {
  if (const auto it = indexes_.find(name); it != indexes_.end()) nodes_[it->second].ailing = true;
}

void Placement::Add(const RangeView& view, std::string_view name) {
  const auto it = indexes_.find(name);
  if (it == indexes_.end()) return;
  Bear(nodes_[it->second], view, 1);
  Expect(nodes_[it->second], view.id(), view.bytes(), CopyOn(view, name));
}

void Placement::Remove(const RangeView& view, std::string_view name) {
  const auto it = indexes_.find(name);
  if (it == indexes_.end()) return;
  Node& node = nodes_[it->second];
  Bear(node, view, -1);
  node.count -= std::min<size_t>(node.count, 1);
  node.bytes -= std::min(node.bytes, static_cast<double>(view.bytes()));
}

std::string Placement::Choose(const RangeView& view, const std::vector<std::string>& company,
                              const std::vector<std::string>& stalled) {
  std::multiset<std::string_view> zones;
  for (const std::string& node : company) {
    if (state_.members.contains(node)) zones.insert(state_.members.at(node).zone);
  }
  const RelativeLoad relative_load = RelativeLoadOf(view);
  const Links& links = LaneLinksOf(view);
  const uint64_t bytes = view.bytes();
  // A node takes copies at a fixed rate, so a repair is over soonest if all nodes share it.
  const bool is_short = view.CaughtUp().size() < kReplicaCount;
  std::optional<std::tuple<ptrdiff_t, size_t, bool, bool, bool, bool, bool, double, double, double,
                           std::string>>
      best;
  for (const Node& node : nodes_) {
    const std::string name(node.name);
    if (node.draining || view.HasMember(name) || Has(company, name) || view.kept.contains(name))
      continue;
    const auto copy = view.replicas.find(name);
    const bool lacks = copy == view.replicas.end();
    const double fill = node.Fill(bytes, 1);
    if (!HasRoom(node, view) || (!lacks && !copy->second->failure.empty())) continue;
    const double weight =
        relative_load.Rate(node.LoadFor(relative_load)) -
        (relative_load.bytes > 0 && links.To(node.number) > 0 ? kLinkAllowance : 0);
    const bool wider = !lacks && view.bounds().EndsBefore(copy->second->route.range.bounds.end);
    const auto place = std::ranges::find(stalled, name);
    const std::tuple rank(
        place == stalled.end() ? -1 : place - stalled.begin(), zones.count(node.zone),
        view.served == nullptr || view.served->learner != name, node.ailing, wider, lacks,
        fill > kRoomyFillMax, is_short ? node.queued : 0, weight, fill, name);
    if (!best || rank < *best) best = rank;
  }
  if (!best) return "";
  const std::string& name = std::get<std::string>(*best);
  Add(view, name);
  return name;
}

bool Placement::Replace(const RangeView& view, const std::string& member) {
  std::vector<std::string> company = view.route.range.replicas;
  std::erase(company, member);
  return company.size() >= kReplicaCount || !Choose(view, company).empty();
}

std::vector<std::string> Placement::FindIrreplaceable(const ClusterView& cluster_view) const {
  std::vector<std::string> names;
  const size_t open_count = std::ranges::count(nodes_, false, &Node::draining);
  if (open_count <= kReplicaCount) return names;
  for (const Node& node : nodes_) {
    const std::string name(node.name);
    Placement without = *this;
    const auto is_safe = [&](const RangeView& view) {
      return !view.HasMember(name) || without.Replace(view, name);
    };
    if (!std::ranges::all_of(cluster_view.ranges, is_safe)) names.push_back(name);
  }
  return names;
}

}  // namespace weir::control
