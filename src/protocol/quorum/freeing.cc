#include "protocol/quorum/freeing.h"

#include <map>

#include "common/base/check.h"
#include "common/base/lists.h"
#include "protocol/quorum/last_keys.h"
#include "protocol/quorum/latest_copy.h"
#include "protocol/wire/owner_calls.h"

namespace weir::quorum {
namespace {

// The keys that it holds for a confirmed owner, from whom it has had all that came before.
std::optional<Bounds> KeysServed(const SeenCopy& other, const Route* route) {
  const wire::ReplicaSummary& copy = other.summary;
  if (route == nullptr || !Has(route->range.replicas, other.node) ||
      copy.standing != wire::Standing::kVoter || copy.applied_epoch < route->epoch) {
    return std::nullopt;
  }
  return route->range.bounds.Intersect(copy.route.range.bounds);
}

}  // namespace

Freeing Freeing::OfLeftOver(const wire::ReplicaSummary& copy) {
  return {Purpose::kLeftOver, copy, KeysOf(copy)};
}

Freeing Freeing::OfUpperKeys(const wire::ReplicaSummary& copy, const std::string& end) {
  const Bounds& held = copy.route.range.bounds;
  WEIR_CHECK(!end.empty());
  return {Purpose::kCatchUp, copy, held.Intersect({end, ""})};
}

std::vector<CopyPart> Freeing::LaterParts(std::span<const SeenCopy> seen,
                                          std::span<const Route> confirmed) const {
  std::map<RangeId, const Route*> routes;
  for (const Route& route : confirmed) routes[route.range.id] = &route;
  std::vector<CopyPart> parts;
  for (const SeenCopy& other : seen) {
    const wire::ReplicaSummary& summary = other.summary;
    const RangeId range = summary.route.range.id;
    std::optional<Bounds> held;
    if (purpose == Purpose::kCatchUp) {
      if (IsLaterCopy(summary, copy)) held = summary.route.range.bounds;
    } else if (range != copy.route.range.id || AppliedRank(summary) >= AppliedRank(copy)) {
      held = KeysServed(other, routes[range]);
    }
    if (!held || !IsUsable(summary) || held->Intersect(keys).empty()) continue;
    parts.push_back({other.node, range, held->Intersect(keys)});
  }
  return parts;
}

bool Freeing::IsCoveredBy(std::span<const CopyPart> parts) const {
  if (keys.empty()) return true;
  const int needed = purpose == Purpose::kCatchUp
                         ? 1
                         : static_cast<int>(wire::kReplicaCount) - (copy.disk_short ? 1 : 0);
  // By how much the number of copies changes at each key.
  std::map<std::string_view, int> steps = {{keys.start, 0}};
  for (const CopyPart& part : parts) {
    WEIR_CHECK(!part.keys.empty());
    WEIR_CHECK(part.keys.Intersect(keys) == part.keys);
    ++steps[part.keys.start];
    if (part.keys.end != keys.end) --steps[part.keys.end];
  }
  int count = 0;
  return std::ranges::all_of(steps, [&](const auto& step) {
    count += step.second;
    return count >= needed;
  });
}

}  // namespace weir::quorum
