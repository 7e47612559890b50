#include "protocol/wire/log_coverage.h"

namespace weir::wire {

void LogCoverage::Add(LogExtent extent) {
  std::map<Position, Position>& ends = streams_[extent.stream];
  // Files mostly come in the order of their stream.
  if (const auto last = ends.rbegin(); last != ends.rend() && last->second == extent.start) {
    last->second = extent.end;
    return;
  }
  for (auto it = ends.upper_bound(extent.end); it != ends.begin(); it = ends.erase(it)) {
    if ((--it)->second < extent.start) break;
    extent.start = std::min(extent.start, it->first);
    extent.end = std::max(extent.end, it->second);
  }
  ends[extent.start] = extent.end;
}

uint64_t LogCoverage::Missing(const LogExtent& extent) const {
  uint64_t missing = extent.end - extent.start;
  const auto stream = streams_.find(extent.stream);
  if (stream == streams_.end()) return missing;
  for (auto it = stream->second.lower_bound(extent.end); it != stream->second.begin();) {
    if ((--it)->second <= extent.start) break;
    missing -= std::min(extent.end, it->second) - std::max(extent.start, it->first);
  }
  return missing;
}

std::vector<LogExtent> LogCoverage::Extents() const {
  std::vector<LogExtent> extents;
  for (const auto& [stream, ends] : streams_) {
    for (const auto& [start, end] : ends) extents.push_back({stream, start, end});
  }
  return extents;
}

}  // namespace weir::wire
