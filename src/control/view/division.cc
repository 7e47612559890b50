#include "control/view/division.h"

#include <algorithm>
#include <cmath>

#include "control/view/cluster_view.h"

namespace weir::control {
namespace {

// A standby that takes a dead lane's piece then gets half as much again at most.
constexpr size_t kPiecesPerLaneMin = 2;
// One copy more or less then changes a memory node's load by a sixth.
constexpr size_t kCopiesPerNodeMin = 6;
constexpr double kUsefulPartMin = 0.1;
// A Spread's cuts lie where they should to within this part of the range that is cut.
constexpr double kSpreadError = 0.004;

}  // namespace

Division::Division(const ClusterState& state, size_t lane_count) : lane_count_(lane_count) {
  const size_t memory_count = std::ranges::count_if(state.members, [](const auto& entry) {
    return entry.second.role == Role::kMemory && !entry.second.lost;
  });
  size_t each = lane_count > 1 ? kPiecesPerLaneMin : 1;
  if (memory_count > wire::kReplicaCount) {
    const size_t count = memory_count * kCopiesPerNodeMin / wire::kReplicaCount;
    each = std::max(each, (count + lane_count - 1) / lane_count);
  }
  piece_count_ = each * lane_count;
}

double Division::LowerPart(double share) const {
  const double lanes = std::round(share * static_cast<double>(lane_count_));
  const double count =
      lanes >= 2 ? lanes : std::max(std::round(share * static_cast<double>(piece_count_)), 2.0);
  return std::floor(count / 2) / count;
}

const Spread* SpreadOf(const ClusterState& state, const Bounds& keys) {
  std::pair<const Spread*, double> best(nullptr, 0);
  for (const auto& [prefix, spread] : state.spreads) {
    if (const double part = spread.PartIn(keys); part > best.second) best = {&spread, part};
  }
  return best.first;
}

std::string FindSpreadCut(const Spread& spread, const Division& division, const Bounds& range) {
  const double part = spread.PartIn(range);
  if (part <= 0) return "";
  for (const std::string& edge : {spread.prefix, spread.bounds().end}) {
    if (CanSplitAt(range, edge)) return edge;
  }
  if (!division.IsHot(part)) return "";
  const double below = spread.PartBelow(range.start) + part * division.LowerPart(part);
  const std::string key = spread.KeyAt(below, part * kSpreadError);
  return CanSplitAt(range, key) ? key : "";
}

std::optional<std::string> FindCut(std::span<const std::string> slices, double lower_part) {
  if (slices.size() < 2) return std::nullopt;
  const auto count = static_cast<double>(slices.size());
  const auto wanted =
      std::clamp<ptrdiff_t>(std::lround(lower_part * count), 1, std::ssize(slices) - 1);
  const auto [first, end] = std::ranges::equal_range(slices, slices[wanted]);
  const auto error = [&](auto cut) {
    return cut == slices.begin() || cut == slices.end() ? PTRDIFF_MAX
                                                        : std::abs(cut - slices.begin() - wanted);
  };
  const auto cut = error(first) <= error(end) ? first : end;
  const double smaller = static_cast<double>(std::min(cut - slices.begin(), slices.end() - cut));
  if (smaller < count * std::min({kUsefulPartMin, lower_part / 2, (1 - lower_part) / 2}))
    return std::nullopt;
  return *cut;
}

}  // namespace weir::control
