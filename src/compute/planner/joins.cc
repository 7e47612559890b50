#include "compute/planner/joins.h"

namespace weir::control {
namespace {

// Well below the rate at which a range may be split for load.
constexpr double kQuietRate = 500;
constexpr Duration kQuietTime = 5s;
constexpr Duration kPauseMin = 2s;
constexpr Duration kPauseMax = 5min;
constexpr size_t kJoinsPerLookMax = 16;

}  // namespace

bool Joins::IsSpent(const RangeView& view, const Traffic& traffic) const {
  return (view.bytes_if_plain || !view.LargestReplica().empty()) &&
         traffic.rate(view.id()) < kQuietRate &&
         view.bytes() < std::min<uint64_t>(wire::Join::kRowBytesMax, range_size_ / 8);
}

Joins::Steps Joins::Decide(Instant now, const ClusterState& state, const ClusterView& cluster_view,
                           const Traffic& traffic) {
  Steps steps;
  auto earlier = std::exchange(candidates_, {});
  for (size_t i = 1; i < cluster_view.ranges.size(); ++i) {
    const RangeView& lower = cluster_view.ranges[i - 1];
    const RangeView& upper = cluster_view.ranges[i];
    if (upper.served == nullptr || !upper.served->joinable || !IsSpent(upper, traffic)) continue;
    const auto needs_cut = [&](const auto& entry) {
      const Bounds keys = entry.second.bounds();
      return keys.Contains(upper.bounds().start) || keys.end == upper.bounds().start;
    };
    if (std::ranges::any_of(state.spreads, needs_cut)) continue;
    Candidate& candidate = candidates_[upper.id()] =
        earlier.try_emplace(upper.id(), Candidate{now + kQuietTime}).first->second;
    if (candidate.pause > kPauseMin && upper.bytes() < candidate.tried_bytes / 2) {
      candidate = {now};
    }
    const bool lower_is_going =
        !steps.joins.empty() && steps.joins.back().upper.range.id == lower.id();
    // With room to spare, or the next write might split it again.
    if (!lower.IsWhole() || !upper.IsWhole() || lower.bounds().end != upper.bounds().start ||
        lower.bytes() + upper.bytes() > range_size_ / 4 * 3 || state.IsAssigned(upper.bounds())) {
      continue;
    }
    steps.watchful = steps.watchful || candidate.due <= now + kQuietTime;
    if (now < candidate.due || lower_is_going || steps.joins.size() == kJoinsPerLookMax) continue;
    candidate.pause = std::clamp(2 * candidate.pause, kPauseMin, kPauseMax);
    candidate.due = now + candidate.pause;
    candidate.tried_bytes = upper.bytes();
    steps.joins.push_back({upper.route, lower.route.owner});
  }
  return steps;
}

}  // namespace weir::control
