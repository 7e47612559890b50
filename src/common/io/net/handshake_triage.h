#pragma once

#include <absl/status/status.h>

#include <mutex>

#include "common/base/types.h"

namespace weir::io {

// Keeps a storm of TLS handshakes from feeding itself. Without it, a node would sign only for the
// callers at the head of a long queue, which have given up or are about to. Thread-safe.
class HandshakeTriage {
 public:
  // Whether to begin a handshake whose hello has waited so long, or else why not.
  absl::Status Judge(Instant now, Duration waited, bool hung_up) {
    if (waited < kWaitMin) return absl::OkStatus();
    const std::lock_guard lock(mutex_);
    if (now >= expiry_) wait_max_ = Duration::max();
    if (hung_up) {
      wait_max_ = std::min(wait_max_, waited / 2);
      expiry_ = now + kMemory;
    }
    if (waited <= wait_max_) return absl::OkStatus();
    return absl::ResourceExhaustedError(
        "TLS handshakes are queueing for longer than their callers wait, so the oldest are "
        "dropped");
  }

 private:
  static constexpr Duration kWaitMin = 250ms;
  static constexpr Duration kMemory = 2s;

  std::mutex mutex_;
  Duration wait_max_ = Duration::max();  // While all callers are patient, none is dropped.
  Instant expiry_;
};

}  // namespace weir::io
