#pragma once

#include <map>

#include "protocol/wire/feed_calls.h"

namespace weir::wire {

// The positions of each stream that some extents have between them.
class LogCoverage {
 public:
  void Add(LogExtent extent);
  // How many of its positions none has.
  uint64_t Missing(const LogExtent& extent) const;
  // As few as have the same positions.
  std::vector<LogExtent> Extents() const;
  size_t stream_count() const { return streams_.size(); }

 private:
  std::map<log::StreamId, std::map<Position, Position>> streams_;  // Ends by their starts.
};

}  // namespace weir::wire
