#pragma once

#include "commands/backup/worker_pool.h"
#include "control/membership/cluster.h"

namespace weir::backup {

inline constexpr uint64_t kDumpRatePerMemoryNode = 32 * kMiB;

struct Options {
  std::string path;
  // Bytes of rows a second; 0 is no limit. By default only a dump has one.
  std::optional<uint64_t> rate;
  size_t jobs = 0;  // 0 is to suit the cluster.
  Duration patience = 2min;
  bool resume = false;
};

// Each blocks, shows its progress on standard error, and returns a summary for people.
using Summary = absl::StatusOr<std::string>;
Summary Dump(const control::Access& access, const Options& options, WorkerPool& worker_pool);
Summary Restore(const control::Access& access, const Options& options, WorkerPool& worker_pool);
Summary Verify(const std::string& path, WorkerPool& worker_pool);

}  // namespace weir::backup
