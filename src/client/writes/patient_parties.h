#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/base/types.h"

namespace weir::client {

// The parties whose writes are sent again when an owner is busy, each until some instant. A party
// cannot do that by itself, as its later writes to the key may have landed by then.
class PatientParties {
 public:
  void Set(uint64_t party, Instant until) { until_[party] = until; }
  void Remove(uint64_t party) { until_.erase(party); }
  void ExtendAll(Instant until) { all_until_ = until; }

  bool empty() const { return until_.empty(); }
  bool Contains(uint64_t party, Instant now) const {
    const auto found = until_.find(party);
    return found != until_.end() && now < std::max(found->second, all_until_);
  }

 private:
  absl::flat_hash_map<uint64_t, Instant> until_;
  Instant all_until_;
};

}  // namespace weir::client
