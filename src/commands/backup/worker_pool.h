#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <atomic>
#include <mutex>

#include "common/base/clock.h"
#include "common/base/latch.h"

namespace weir::backup {

// How soon a waiting thread notices an interruption.
inline constexpr Duration kTickPeriod = 100ms;

// The threads of one dump, backup or restore. The first failure stops them all. Thread-safe.
class WorkerPool {
 public:
  // A signal handler may set `interrupted`.
  explicit WorkerPool(const std::atomic<bool>& interrupted) : interrupted_(interrupted) {}

  // Runs `work` on so many threads, with their numbers. Meanwhile this one calls `tick` often.
  absl::Status Run(size_t thread_count, absl::FunctionRef<absl::Status(size_t)> work,
                   absl::FunctionRef<void()> tick);

  // Not OK once the work is to stop.
  absl::Status status();
  // Ends early if the work is to stop, and returns status().
  absl::Status Sleep(Duration time);

 private:
  void Note(const absl::Status& status);

  const std::atomic<bool>& interrupted_;
  std::mutex mutex_;
  absl::Status status_;
  Latch failed_;
};

// Spaces out the bytes of several threads.
class RateLimit {
 public:
  // 0 is no limit.
  explicit RateLimit(uint64_t bytes_per_second) : rate_(bytes_per_second) {}

  // How long to wait for these bytes.
  Duration Charge(size_t size);

 private:
  const uint64_t rate_;
  std::mutex mutex_;
  Instant paid_until_;
};

}  // namespace weir::backup
