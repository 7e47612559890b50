#pragma once

#include <algorithm>
#include <set>

#include "common/base/codec.h"
#include "common/base/types.h"

namespace weir::control {

// One plan of `weir recover`.
struct RecoveryId {
  Epoch epoch = 0;
  uint32_t draw = 0;  // Random, as two plans that know nothing of each other may share an epoch.
  WEIR_FIELDS(epoch, draw)

  auto operator<=>(const RecoveryId&) const = default;
};

// The recoveries that a history of the cluster has been through. A plan leaps above all that it
// knows, so epochs order two histories only if one's lineage includes the other's.
using Lineage = std::set<RecoveryId>;

// Below this, no recovery is recorded.
inline constexpr uint32_t kLineageLevel = 2;

inline bool AreRivals(const Lineage& a, const Lineage& b) {
  return !std::ranges::includes(a, b) && !std::ranges::includes(b, a);
}

// The operator's word, in a memory node's data folder, that epochs may order rivals after all.
inline constexpr const char* kMergeFile = "merge-histories";

}  // namespace weir::control
