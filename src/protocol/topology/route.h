#pragma once

#include <string>
#include <vector>

#include "common/base/keys.h"
#include "common/base/types.h"

namespace weir {

// One lane of one compute node: the unit that owns ranges.
struct LaneId {
  std::string node;
  uint32_t lane = 0;
  std::string address;
  WEIR_FIELDS(node, lane, address)

  bool operator==(const LaneId&) const = default;
};

// A compute node that holds a lease in etcd.
struct RunningNode {
  std::string address;
  uint16_t lane_count = 0;
  uint64_t run = 0;  // Differs each time that it starts or comes back. Not 0.
  WEIR_FIELDS(address, lane_count, run)

  // Clients are not told these.
  std::string name;
  std::string zone;
  bool draining = false;
};

// What a range covers and where its copies are. The range's log is the authority on this.
struct Descriptor {
  RangeId id = 0;
  Bounds bounds;
  std::vector<std::string> replicas;  // Names of memory nodes.
  // The epoch that began with its last join or reopening, or with an ancestor's. Any older range
  // whose first key it holds is no more. Between joins it only shrinks.
  Epoch joined = 0;
  WEIR_FIELDS(id, bounds, replicas, joined)

  bool operator==(const Descriptor&) const = default;
};

// Accepting a loss raises a range's epoch by this much, above any that its absent copies have seen.
inline constexpr Epoch kEpochLeap = 1 << 24;
constexpr bool RecoveredBetween(Epoch from, Epoch to) {
  return from / kEpochLeap < to / kEpochLeap;
}

// Who was seen to own a range. Always a hint. For any one key, a later owner has a higher epoch.
struct Route {
  Descriptor range;
  Epoch epoch = 0;
  LaneId owner;
  WEIR_FIELDS(range, epoch, owner)

  bool operator==(const Route&) const = default;
};

// Whether a recovery that logged no join, as most by release 0.1.0, gave `served` the first key of
// `other`, which has reached `epoch`. A log alone will not do: a recovery that is half
// done has leapt too, and may have yet to split off the keys of a live range.
inline bool HasLeaptOver(const Route& served, const Descriptor& other, Epoch epoch) {
  return served.range.id != other.id && served.range.bounds.Contains(other.bounds.start) &&
         RecoveredBetween(served.range.joined, served.epoch) && epoch != 0 &&
         RecoveredBetween(epoch, served.epoch);
}

}  // namespace weir
