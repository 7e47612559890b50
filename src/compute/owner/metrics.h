#pragma once

// What several of the owner's parts count.

#include "common/base/histogram.h"
#include "common/rpc/server.h"

namespace weir::owner {

// Where a reply goes, and when its request reached the lane.
struct Requester : rpc::ReplyTo {
  Instant arrived;
  Instant noted = Instant::min();  // When KeyUses noted it, if it has.
};

struct RequestWaits : Histogram {
  explicit RequestWaits(std::string_view operation) noexcept
      : Histogram("weir_owner_wait_seconds",
                  "Time from a request's arrival at its owner to a successful answer",
                  {"operation", operation}) {}
};

inline const RequestWaits write_waits("write");
inline const RequestWaits lookup_waits("lookup");
inline const RequestWaits scan_waits("scan");

}  // namespace weir::owner
