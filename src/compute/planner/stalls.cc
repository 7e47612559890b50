#include "compute/planner/stalls.h"

namespace weir::control {
namespace {

// Of the stalls that a lane remembers: so many, beyond a multiple of the median node's.
constexpr size_t kStallCountMin = 3;
constexpr size_t kMedianFactor = 3;
constexpr Duration kCalmTime = 5s;
// At most one node in so many, which adds a third to the others' load.
constexpr size_t kNodesPerShunned = 4;

}  // namespace

void Stalls::Observe(const ClusterState& state, const Survey& survey) {
  std::map<std::string, size_t> stall_counts;
  std::set<std::string> restless;
  for (const LaneAnswer& lane : survey.lanes) {
    const std::string& node = lane.lane_id.node;
    if (lane.refused || !state.leases.contains(node) || state.IsDraining(node)) continue;
    size_t& count = stall_counts[node];
    if (!lane.reply) {
      restless.insert(node);
      continue;
    }
    const std::vector<uint32_t>& ages = lane.reply->stall_ages_ms;
    count = std::max(count, ages.size());
    if (!ages.empty() && ages.back() * 1ms < kCalmTime) restless.insert(node);
  }
  const size_t count_max = stall_counts.size() / kNodesPerShunned;
  std::erase_if(shunned_, [&](const std::string& node) { return !restless.contains(node); });
  if (shunned_.size() > count_max) shunned_.clear();

  std::vector<std::pair<size_t, std::string>> ranking;
  ranking.reserve(stall_counts.size());
  for (const auto& [node, count] : stall_counts) ranking.emplace_back(count, node);
  std::ranges::sort(ranking, std::greater());
  for (const auto& [count, node] : ranking) {
    const size_t median = ranking[ranking.size() / 2].first;
    if (shunned_.size() == count_max || count < kStallCountMin + kMedianFactor * median) break;
    if (restless.contains(node)) shunned_.insert(node);
  }
}

}  // namespace weir::control
