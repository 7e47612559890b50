#pragma once

#include <optional>

#include "common/io/loop/loop.h"
#include "compute/owner/expiry/time_span.h"
#include "compute/owner/replication/peer.h"

namespace weir::owner {

// What a lane knows of one memory node's wall clock. It asks only while somebody wants to know.
class NodeClock {
 public:
  // Nothing until the node has answered lately. The peer must not outlive this.
  std::optional<TimeSpan> Read(io::Loop& loop, Peer& peer);

 private:
  struct Reading {
    Duration wall_time;
    Instant asked;
    Instant answered;
    Duration own_wall_time;  // When it was answered.
  };

  std::optional<Reading> reading_;
  bool asking_ = false;
  Instant next_question_;
};

// Rounds outwards.
inline TimeSpan SpanOf(Duration earliest, Duration latest) {
  return {static_cast<UnixMs>(earliest / 1ms), static_cast<UnixMs>(latest / 1ms) + 1};
}

}  // namespace weir::owner
