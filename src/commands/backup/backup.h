#pragma once

#include "commands/backup/worker_pool.h"
#include "control/membership/cluster.h"

namespace weir::backup {

inline constexpr uint64_t kDumpRatePerMemoryNode = 32 * kMiB;

struct PromotionFlags {
  bool as_is = false;
  bool without_primary = false;
  UnixMs at_least = 0;
  uint64_t accept_loss_after = 0;  // A point's number.
};

struct Options {
  std::string path;
  // Bytes of rows a second; 0 is no limit. By default a restore has none.
  std::optional<uint64_t> rate;
  size_t jobs = 0;  // 0 is to suit the cluster.
  Duration patience = 2min;
  Bounds keys;  // Not for a dump.

  // For a restore.
  bool resume = false;
  std::optional<UnixMs> until;

  // For a promotion.
  PromotionFlags promotion;
  io::Secret switch_secret;  // Also for a continuous backup.

  // For a continuous backup.
  Duration base_period = 24h;
  Duration keep{};      // 0 is for ever.
  std::string metrics;  // HOST:PORT, or empty.
  bool has_certificate = false;
};

// Each blocks, shows its progress on standard error, and returns a summary for people.
using Summary = absl::StatusOr<std::string>;
Summary Dump(const control::Access& access, const Options& options, WorkerPool& worker_pool);
// Goes on until the worker pool is interrupted.
Summary BackUp(const control::Access& access, const Options& options, WorkerPool& worker_pool);
// These two take a dump or a backup's folder.
Summary Restore(const control::Access& access, const Options& options, WorkerPool& worker_pool);
Summary Verify(const Options& options, WorkerPool& worker_pool);
// For a secondary cluster. The first goes on until it is interrupted or the cluster is promoted.
Summary Follow(const control::Access& access, const Options& options, WorkerPool& worker_pool);
Summary Promote(const control::Access& access, const Options& options, WorkerPool& worker_pool);
Summary Demote(const control::Access& access, const Options& options, WorkerPool& worker_pool);

}  // namespace weir::backup
