#pragma once

#include "control/records.h"
#include "control/survey.h"

namespace weir::control {

inline constexpr size_t kReplicaCount = 3;

// All that is known of one range. It points into the survey.
struct RangeView {
  // Its owner's word if it is served, and otherwise the last known owner and the narrowest bounds.
  Route route;
  // Set if a lane serves it and nobody has heard of a later owner.
  const wire::OwnedRange* served = nullptr;
  std::vector<Seat> takers;
  std::map<std::string, const wire::ReplicaSummary*> replicas;  // By memory node.

  RangeId id() const { return route.range.id; }
  const Bounds& bounds() const { return route.range.bounds; }
  // The memory node with the largest copy among the voters that have these very bounds; or empty.
  std::string LargestReplica() const;
  uint64_t bytes() const;
};

// The ranges in key order and without overlaps, from reports, inventories and the map, any of
// which may be out of date.
struct Chart {
  std::vector<RangeView> ranges;
  // Keys of no known range, such as the upper part of a split that no replica has applied yet.
  std::vector<Bounds> gaps;
  // Ranges whose keys another range has since taken.
  std::vector<RangeId> obsolete;

  static Chart Draw(const ClusterState& state, const Survey& survey);

  // Null in a gap.
  const RangeView* Find(std::string_view key) const;
};

// The replicas that are known to have lost writes, or the whole range. With two of them, no owner
// can prove that it has every acknowledged write.
std::vector<std::string> LostReplicas(const RangeView& view, const Survey& survey);

// Even an idle range holds some of its replicas' log memory, and cannot be served without. So a
// node takes one replica for each of these in its pool.
inline constexpr uint64_t kPoolBytesPerReplica = 512 * kKiB;
inline size_t RoomForReplicas(const wire::Inventory::Reply& node) {
  const size_t count_max = node.pool_bytes_max / kPoolBytesPerReplica;
  return count_max - std::min(count_max, node.replicas.size());
}
// A node of the range's that cannot take that many more replicas; empty if none is known.
std::string FullNode(const RangeView& view, const Survey& survey, size_t more_count);

// Such as `from "a" to the end`.
std::string Describe(const Bounds& bounds);

// Whether a split at the key's group would leave keys on both sides.
inline bool CanSplitAt(const Bounds& bounds, std::string_view key) {
  return GroupOf(key) > bounds.start && bounds.Contains(key);
}

// Whether `a` is later news of the same range than `b`. Within an epoch a range only shrinks.
bool Supersedes(const Route& a, const Route& b);

}  // namespace weir::control
