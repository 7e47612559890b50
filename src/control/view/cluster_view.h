#pragma once

#include "common/base/lists.h"
#include "control/etcd/records.h"
#include "control/view/copies_by_node.h"
#include "control/view/survey.h"
#include "protocol/topology/votes.h"

namespace weir::control {

using wire::kReplicaCount;

// All that is known of one range. It points into the survey.
struct RangeView {
  // Its owner's word if it is served, and otherwise the last known owner and the narrowest bounds.
  Route route;
  // Set if a lane serves it and nobody has heard of a later owner.
  const wire::OwnedRange* served = nullptr;
  // That lane has just heard from a quorum, some of which did not answer the survey.
  bool confirmed = false;
  std::vector<LaneId> takers;
  // Only takers speak of it. The split that would make it may never commit.
  bool tentative = false;
  // The log of an unserved range below may hold its join, which no copy has applied yet.
  bool may_be_joined = false;
  // Once a range below has an owner, members that lack this one may yet make it, or it may be gone.
  bool awaits_lower = false;
  // No member has a copy or can still make one. The last in `route` is another node, which has.
  bool only_outsider_has_copy = false;
  // Set if its copies are left over from before a join or a recovery, and stand in for later ranges
  // that have no copy left. These are the members of those.
  std::vector<std::string> later_members;
  // By memory node, whether that is a member or not.
  CopiesByNode replicas;
  // Those of them that are neither filled nor freed for now, with their first quorum::LastKeys.
  std::map<std::string, Bounds> kept;
  // Set for nearly all ranges, so that nobody need look at their copies: it is served, and has
  // three members, all caught up and with its very bounds, and no other copy. This is then its
  // bytes().
  std::optional<uint64_t> bytes_if_plain;

  RangeId id() const { return route.range.id; }
  const Bounds& bounds() const { return route.range.bounds; }
  bool HasMember(const std::string& node) const { return Has(route.range.replicas, node); }
  // Whether a member answers with a copy that has not failed.
  bool HasCopy() const;
  // The one whose log a take-over would prefer; null if none answers.
  const wire::ReplicaSummary* BestCopy() const;
  Votes votes() const {
    const bool four = route.range.replicas.size() == Votes::kSwapSize;
    return {route.range.replicas, four && BestCopy() != nullptr && BestCopy()->swapping};
  }
  // The members that vote, by their own word and their owner's. Needs inventories.
  std::vector<std::string> CaughtUp() const;
  // Whether by its owner's word it has just the usual number of replicas, all caught up.
  bool IsWhole() const {
    return served != nullptr && served->learner.empty() &&
           route.range.replicas.size() == kReplicaCount &&
           served->caught_up.size() == kReplicaCount;
  }
  // Whether it is served, and can commit.
  bool HasQuorum() const { return bytes_if_plain || confirmed || votes().IsQuorum(CaughtUp()); }
  // Whether it cannot, and may be waiting for a member whose copy is kept.
  bool IsHeldUp() const;
  // The memory node with the largest copy among the voters that have these very bounds; or empty.
  std::string LargestReplica() const;
  uint64_t bytes() const;
};

// The ranges in key order and without overlaps, from reports, inventories and the map, any of
// which may be out of date.
struct ClusterView {
  std::vector<RangeView> ranges;
  // Keys of no known range, such as the upper part of a split that no replica has applied yet.
  std::vector<Bounds> gaps;
  // Ranges whose keys another range has since taken.
  std::vector<RangeId> obsolete;

  static ClusterView Draw(const ClusterState& state, const Survey& survey);

  // Null in a gap.
  const RangeView* Find(std::string_view key) const;
};

// Of a copy that is to drop the keys from `end` on. See quorum::LastKeys.
std::optional<Bounds> FindLastKeys(const wire::ReplicaSummary& copy, const std::string& end,
                                   const Survey& survey);

// Even an idle range holds some of its replicas' log memory, and cannot be served without. So a
// node takes one replica for each of these in its pool.
inline constexpr uint64_t kPoolBytesPerReplica = 512 * kKiB;
inline size_t RoomForReplicas(const wire::Inventory::Reply& node) {
  const size_t count_max = node.pool_bytes_max / kPoolBytesPerReplica;
  return count_max - std::min(count_max, node.replicas.size());
}
// A node of the range's that cannot take that many more replicas; empty if none is known.
std::string FullNode(const RangeView& view, const Survey& survey, size_t more_count);

// The latest that any owner or etcd knows of. See docs/secondary.md.
log::Phase LatestPhase(const ClusterState& state, const Survey& survey);

// Such as `from "a" to the end`.
std::string Describe(const Bounds& bounds);

// Whether a split at the key's group would leave keys on both sides.
inline bool CanSplitAt(const Bounds& bounds, std::string_view key) {
  return GroupOf(key) > bounds.start && bounds.Contains(key);
}

// Whether `a` is later news of the same range than `b`. Within an epoch a range only shrinks.
bool Supersedes(const Route& a, const Route& b);

}  // namespace weir::control
