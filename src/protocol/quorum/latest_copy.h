#pragma once

// Which copy has the latest rows of a key, among the copies of all ranges that ever had that key.

#include <span>
#include <vector>

#include "protocol/wire/inventory_calls.h"

namespace weir::quorum {

struct NodeCopy {
  std::string node;
  const wire::ReplicaSummary* summary = nullptr;
  std::string trouble;  // Why it cannot be read at all; empty if it can.

  RangeId range() const { return summary->route.range.id; }
};

// A recovery has made it, and it has taken no write. It ranks as the copy that it was made from.
inline bool IsBeingFounded(const wire::ReplicaSummary& copy) {
  return copy.applied_epoch < copy.route.range.joined;
}

// A copy has the keys of its applied range, and those of a join that it has only logged, even if
// a split follows that.
Bounds KeysOf(const wire::ReplicaSummary& copy);

// Whether the copy has logged the join of a sealed range, and a recovery has since founded the keys
// below without it. It may then hold later writes, so the sealed range must not be joined again.
bool HasOrphanedJoin(const wire::ReplicaSummary& copy, std::string_view sealed_start, Epoch sealed,
                     Epoch joined_below);

// Null if none has the key. Of equal ones it prefers a sound one, and then the first.
const NodeCopy* LatestCopy(std::span<const NodeCopy> copies, std::string_view key);

struct Part {
  Bounds keys;
  const NodeCopy* latest = nullptr;
};

// Cuts the keys wherever their latest copy changes. The parts are in key order.
std::vector<Part> DivideByLatestCopy(std::span<const NodeCopy> copies, const Bounds& keys);

}  // namespace weir::quorum
