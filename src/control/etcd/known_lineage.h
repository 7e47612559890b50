#pragma once

#include <mutex>

#include "control/etcd/lineage.h"

namespace weir::control {

// The lineage as far as this process knows it. It only grows. Thread-safe.
class KnownLineage {
 public:
  Lineage get() const;
  bool IsRivalOf(const Lineage& other) const;
  // Does nothing with a rival's.
  void Learn(const Lineage& other);

 private:
  mutable std::mutex mutex_;
  Lineage lineage_;
};

}  // namespace weir::control
