#pragma once

// What several of the owner's parts count.

#include "base/histogram.h"
#include "rpc/server.h"

namespace weir::owner {

// Where a reply goes, and when its request reached the lane.
struct Asker : rpc::ReplyTo {
  Instant arrived;
};

struct WaitHistogram : Histogram {
  explicit WaitHistogram(std::string_view operation) noexcept
      : Histogram("weir_owner_wait_seconds",
                  "Time from a request's arrival at its owner to a successful answer",
                  {"operation", operation}) {}
};

inline const WaitHistogram write_waits("write");
inline const WaitHistogram lookup_waits("lookup");
inline const WaitHistogram scan_waits("scan");

}  // namespace weir::owner
