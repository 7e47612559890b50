#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "commands/bench/resp_connection.h"

namespace weir::bench {

// Chooses connections as an application with a pool does: it takes one that has room, and sends a
// batch of commands on it. A write whose key has another in flight follows that one, since only a
// connection orders them.
class RespPool {
 public:
  // The results below are places in `connections`.
  RespPool(std::vector<const RespConnection*> connections, size_t batch_size)
      : connections_(std::move(connections)), batch_size_(batch_size) {}

  // The command must be sent before the next call.
  size_t ForRead();
  size_t ForWrite(uint64_t key_hash);
  // What has been chosen so far is leaving.
  void EndBatch() { batch_left_ = 0; }

 private:
  struct LastWrite {
    size_t place = 0;
    uint64_t number = 0;  // Among its connection's commands.
  };

  bool InFlight(const LastWrite& write) const {
    return write.number >= connections_[write.place]->ended_count();
  }
  void BeginBatch();

  std::vector<const RespConnection*> connections_;
  size_t batch_size_;
  size_t current_ = 0;
  size_t batch_left_ = 0;
  absl::flat_hash_map<uint64_t, LastWrite> last_writes_;  // Ended ones stay until a sweep.
  size_t sweep_size_ = 0;
};

}  // namespace weir::bench
