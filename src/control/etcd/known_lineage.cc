#include "control/etcd/known_lineage.h"

namespace weir::control {

Lineage KnownLineage::get() const {
  const std::lock_guard lock(mutex_);
  return lineage_;
}

bool KnownLineage::IsRivalOf(const Lineage& other) const {
  const std::lock_guard lock(mutex_);
  return lineage_.IsRivalOf(other);
}

void KnownLineage::Learn(const Lineage& other) {
  const std::lock_guard lock(mutex_);
  if (!lineage_.IsRivalOf(other)) lineage_.Extend(other);
}

}  // namespace weir::control
