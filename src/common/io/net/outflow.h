#pragma once

#include <cstdint>

#include "common/base/types.h"

namespace weir::io {

// What a stream over a network can tell of its output's way to the peer's kernel.
class Outflow {
 public:
  struct State {
    uint64_t arrived_size = 0;  // At least so much of the output has been acknowledged,
    Instant acknowledged_by;    // and no later than this.
    Duration least_round_trip{};
    bool is_backed_up = false;  // Some of it waits for the link or for the peer.
    bool peer_is_full = false;  // The peer has left so much unread that it takes no more.
  };

  // Of all that was ever added to the output.
  virtual uint64_t output_size() const = 0;
  // It takes system calls.
  virtual State AskKernel() const = 0;

 protected:
  ~Outflow() = default;
};

}  // namespace weir::io
