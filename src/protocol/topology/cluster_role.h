#pragma once

#include <cstdint>

#include "common/base/codec.h"

namespace weir {

// Whether a cluster takes writes, as etcd has noted it. Of two, the one with the higher term holds.
struct ClusterRole {
  uint64_t term = 0;
  bool is_read_only = false;
  WEIR_FIELDS(term, is_read_only)

  bool operator==(const ClusterRole&) const = default;
};

}  // namespace weir
