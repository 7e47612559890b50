#pragma once

#include <optional>
#include <vector>

#include "protocol/log/history.h"
#include "protocol/wire/inventory_calls.h"

namespace weir::quorum {

inline log::Rank AppliedRank(const wire::ReplicaSummary& copy) {
  return {copy.applied_epoch, copy.applied};
}
// As far as its node knows.
inline bool IsUsable(const wire::ReplicaSummary& copy) {
  return copy.failure.empty() && copy.damage.empty() && !copy.credence.outvoted &&
         copy.credence.disputed.empty();
}
// Whether `other` has later values than `copy` for the keys above a split that `copy` has missed.
bool IsLaterCopy(const wire::ReplicaSummary& other, const wire::ReplicaSummary& copy);

// A copy that missed a split still has the keys above it, and may be the last that does. This finds
// those of them that no later, usable copy is seen to have. While there are any, Freeing keeps it.
class LastKeys {
 public:
  // The copy is to drop the keys from `end` on.
  LastKeys(const wire::ReplicaSummary& copy, const std::string& end);

  // Of any range, on any node.
  void Hear(const wire::ReplicaSummary& other);

  // The lowest run of them; nothing if the copy can be spared.
  std::optional<Bounds> first() const;

 private:
  wire::ReplicaSummary copy_;
  std::vector<Bounds> unseen_;  // In key order.
};

}  // namespace weir::quorum
