#pragma once

#include <optional>
#include <vector>

#include "log/history.h"
#include "wire/inventory_calls.h"

namespace weir::quorum {

// A copy that missed a split still has the keys above it, and may be the last that does. This finds
// those of them that no later, sound copy is seen to have. While there are any, the copy is kept.
class LastKeys {
 public:
  // The copy is to drop the keys from `end` on.
  LastKeys(const wire::ReplicaSummary& copy, const std::string& end);

  // Of any range, on any node.
  void Hear(const wire::ReplicaSummary& other);

  // The lowest run of them; nothing if the copy can be spared.
  std::optional<Bounds> first() const;

 private:
  bool IsLater(const wire::ReplicaSummary& other) const;

  Descriptor held_;
  log::Rank applied_;
  std::vector<Bounds> unseen_;  // In key order.
};

}  // namespace weir::quorum
