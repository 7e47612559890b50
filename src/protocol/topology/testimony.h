#pragma once

#include <optional>

#include "common/base/codec.h"

namespace weir {

// What a memory node has last seen of etcd. A **setback** is a time at which etcd has lost some of
// that, and with it perhaps the marks of other nodes. The cluster's record counts them.
struct Testimony {
  uint64_t setbacks = 0;
  // Of the last mark that etcd has confirmed. 0 if there has been none since the last setback.
  uint64_t revision = 0;
  uint64_t marked_end = 0;
  WEIR_FIELDS(setbacks, revision, marked_end)

  // By a later reading of etcd's revision, and of the node's mark if it has one.
  bool ShowsSetback(uint64_t later_revision, std::optional<uint64_t> later_end) const {
    return revision != 0 && (later_revision < revision || !later_end || *later_end < marked_end);
  }
};

}  // namespace weir
