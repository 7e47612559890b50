#pragma once

#include <algorithm>
#include <vector>

#include "common/base/codec.h"
#include "common/base/types.h"

namespace weir::log {

// A stream is a stretch of one range's log that replicas keep for the change feed. No id is used
// twice, even after a recovery, so a stream and a position name one committed record for good.
using StreamId = uint64_t;

// Kind::kFeed: begins a stream behind this record unless there is one, or ends it.
struct Feed {
  uint64_t retention_ms = 0;  // How long its records are kept. 0 ends it.
  uint64_t left_ms = 0;       // How long it still lasts without a reader.
  WEIR_FIELDS(retention_ms, left_ms)
};

struct FeedState {
  struct Stream {
    Fixed64 id;
    Position start = 0;
    WEIR_FIELDS(id, start)
  };

  // The last is the range's own. Those before it are of the ranges that it was split off, where a
  // snapshot's position may lie. Empty if the log is not kept.
  std::vector<Stream> streams;
  Feed times;
  // The earliest epoch in which a stream began that leads here, through splits and joins.
  Epoch since = 0;
  WEIR_FIELDS(streams, times, since)

  // Both give 0 if there is none.
  StreamId stream() const { return streams.empty() ? 0 : streams.back().id.value; }
  StreamId StreamAt(Position position) const {
    StreamId found = 0;
    for (const Stream& each : streams) {
      if (each.start <= position) found = each.id;
    }
    return found;
  }

  // `next` begins if a stream is needed.
  void Apply(const Feed& record, Stream next, Epoch epoch) {
    if (streams.empty()) *this = {.streams = {next}, .since = epoch};
    times = record;
    if (record.retention_ms == 0) *this = {};
  }

  void Join(const FeedState& upper, Stream next) {
    if (upper.streams.empty()) return;
    Apply({std::max(times.retention_ms, upper.times.retention_ms),
           std::max(times.left_ms, upper.times.left_ms)},
          next, upper.since);
    since = std::min(since, upper.since);
  }

  // For the upper part of a split. A pin may yet arrive for a position a few splits back.
  void Branch(Stream next, Position lowest_pin) {
    constexpr size_t kUnpinnedCountMax = 8;
    if (streams.empty()) return;
    streams.push_back(next);
    while (streams.size() > kUnpinnedCountMax && streams[1].start <= lowest_pin) {
      streams.erase(streams.begin());
    }
  }
};

}  // namespace weir::log
