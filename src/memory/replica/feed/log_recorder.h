#pragma once

#include "memory/replica/feed/log_archive.h"
#include "protocol/log/range_state.h"

namespace weir::replica {

// Hands the records that one replica applies to the archive, while its log has a stream. Nothing
// is copied. The replica's lock guards it.
class LogRecorder {
 public:
  LogRecorder(LogArchive& archive, RangeId range) : archive_(archive), range_(range) {}

  // `state` has the record applied.
  void OnApplied(const log::Record& record, const pool::Block& block,
                 const log::RangeState& state) {
    if (stream_ != 0 || state.feed.stream() != 0) Record(record, block, state);
  }
  // Has the records so far written out, and goes on from that state.
  void Restart(const log::RangeState& state);
  // The same for a replica that holds nothing any more.
  void Stop();

 private:
  void Record(const log::Record& record, const pool::Block& block, const log::RangeState& state);
  void Link(const log::Record& join, const log::RangeState& state);

  LogArchive& archive_;
  const RangeId range_;
  // Of the open piece.
  log::StreamId stream_ = 0;
  LogArchive::PieceId piece_ = 0;
  Bounds keys_;
  uint64_t retention_ms_ = 0;
};

}  // namespace weir::replica
