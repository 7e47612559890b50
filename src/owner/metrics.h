#pragma once

// What several of the owner's parts count.

#include "base/histogram.h"
#include "rpc/server.h"

namespace weir::owner {

// Where a reply goes, and when its request reached the lane.
struct Asker : rpc::ReplyTo {
  Instant arrived;
};

inline Histogram WaitHistogram(std::string_view operation) noexcept {
  return {"weir_owner_wait_seconds",
          "Time from a request's arrival at its owner to a successful answer",
          {"operation", operation}};
}

inline const Histogram write_waits = WaitHistogram("write");
inline const Histogram lookup_waits = WaitHistogram("lookup");
inline const Histogram scan_waits = WaitHistogram("scan");

}  // namespace weir::owner
