#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/keys.h"
#include "common/io/loop/loop.h"
#include "common/rpc/server.h"

namespace weir::owner {

// Serves a lane's calls in protocol/wire/load_calls.h, from the keys that its LoadMeters sample.
class LoadWatch {
 public:
  LoadWatch(io::Loop& loop, rpc::Server& server);

  // A meter passes over fewer operations than this between two samples.
  uint64_t gap_max() const { return samplers_.empty() ? 32 : 8; }
  // One sample, which stands for so many operations. A scan has read from the key to `scan_end`.
  void Note(std::string_view key, std::optional<std::string_view> scan_end, uint64_t operations);
  // Answers the calls that wait.
  void Stop();

 private:
  void Dismiss();
  void BeginSample();
  void EndSampleIfFull();

  io::Loop& loop_;
  rpc::Server& server_;

  std::optional<rpc::ReplyTo> waiter_;
  uint64_t awaited_rate_ = 0;
  Instant window_start_;
  uint64_t window_operations_ = 0;
  io::Timer patience_{loop_, [this] { Dismiss(); }};

  std::vector<rpc::ReplyTo> samplers_;
  std::vector<std::string> groups_;
  std::vector<Bounds> scans_;
  size_t sample_bytes_ = 0;
  Instant sample_start_;
  double busy_share_at_start_ = 0;
  io::Timer sample_timer_{loop_, [this] { EndSampleIfFull(); }};
};

}  // namespace weir::owner
