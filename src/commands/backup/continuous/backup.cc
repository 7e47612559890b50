#include "commands/backup/backup.h"

#include <spdlog/spdlog.h>

#include "commands/backup/continuous/catalog.h"
#include "commands/backup/continuous/recorder.h"
#include "commands/backup/continuous/retention.h"
#include "common/base/gauge.h"
#include "node/loops.h"
#include "node/metrics.h"

namespace weir::backup {
namespace {

constexpr Duration kWarningPeriod = 10s;
constexpr Duration kStopTimeMax = 10s;
constexpr Duration kDropPeriodMax = 10min;

Gauge lag("weir_backup_lag_seconds",
          "The age of the last point to which this process's keys can be restored.");

// Returns the share's lock.
absl::StatusOr<io::FileDescriptor> Claim(const Folder& folder, const std::string& share) {
  WEIR_TRY(folder.MakeFolder(names::kPoints));
  WEIR_TRY(folder.MakeFolder(share));
  return folder.Lock(share);
}

// Returns the last point to which the share can be restored, or 0.
absl::StatusOr<UnixMs> Inspect(const Folder& folder, const std::string& share,
                               const std::string& cluster_id) {
  WEIR_TRY(folder.MakeFolder(""));
  const absl::StatusOr<Catalog> catalog = Catalog::Read(folder);
  WEIR_TRY(catalog.status());
  // After a disaster, an empty new cluster would otherwise become the latest point.
  if (catalog->HasOtherClusterThan(cluster_id)) {
    return absl::FailedPreconditionError(
        folder.path() +
        " holds the backup of another cluster; did you mean `weir restore`? If not, use a new "
        "folder");
  }
  return catalog->LastPointOf(share);
}

absl::Status KeepDropping(const Folder& folder, const Bounds& keys, Duration keep,
                          const Recorder& recorder, WorkerPool& worker_pool) {
  const UnixMs keep_ms = keep / 1ms;
  while (keep > 0ns) {
    const UnixMs newest = recorder.whole_until();
    if (newest > keep_ms) WEIR_TRY(DropBefore(folder, keys, newest - keep_ms));
    WEIR_TRY(worker_pool.Sleep(std::clamp<Duration>(keep / 10, 1s, kDropPeriodMax)));
  }
  return absl::OkStatus();
}

// Also rereads the credentials' files.
class MetricsPort {
 public:
  explicit MetricsPort(const io::Credentials& credentials)
      : loops_(credentials),
        server_(loops_.Add("metrics"), node::ProcessKind::kBackup, credentials,
                [] { return std::string_view(); }) {}
  ~MetricsPort() { loops_.Stop(); }

  absl::Status Open(const std::string& address) {
    WEIR_TRY(server_.Open(address));
    spdlog::info("metrics are on port {}", server_.port());
    loops_.Start();
    return absl::OkStatus();
  }

 private:
  node::Loops loops_;
  node::MetricsServer server_;
};

}  // namespace

Summary BackUp(const control::Access& access, const Options& options, WorkerPool& worker_pool) {
  const UnixMs began = WallTime();
  io::Credentials credentials = access.credentials;
  if (!options.has_certificate) credentials.tls = nullptr;
  MetricsPort metrics(credentials);
  if (!options.metrics.empty()) WEIR_TRY(metrics.Open(options.metrics));
  absl::StatusOr<Target> target = Target::Find(access, kWarningPeriod);
  WEIR_TRY(target.status());
  target->persists = true;

  // The work outlasts an interruption by one point.
  std::atomic<bool> ended = false;
  WorkerPool workers(ended);
  const Folder folder(options.path, workers);
  const std::string share = names::Share(options.keys);
  const absl::StatusOr<UnixMs> whole_until = Inspect(folder, share, target->cluster_id);
  WEIR_TRY(whole_until.status());
  const absl::StatusOr<io::FileDescriptor> lock = Claim(folder, share);
  WEIR_TRY(lock.status());
  spdlog::info("backing up {} to {}", DescribeKeys(options.keys), folder.File(share).path);

  Points points(folder, share, *target, workers);
  Recorder recorder(folder, *target, options, points, workers, *whole_until);
  const auto is_stopping = [&] { return !worker_pool.status().ok(); };
  const auto work = [&](size_t thread) {
    if (thread == 0) return points.KeepTaking();
    if (thread == 1) return KeepDropping(folder, options.keys, options.keep, recorder, workers);
    WEIR_TRY(recorder.Run(is_stopping));
    return absl::CancelledError("stopped");
  };
  Gauge::Part own_lag(lag);
  Instant stop_deadline = Now() + kStopTimeMax;
  absl::Status status = workers.Run(3, work, [&] {
    const UnixMs since = recorder.whole_until() != 0 ? recorder.whole_until() : began;
    own_lag.Set(static_cast<int64_t>(WallTime() - since) / 1000);
    if (!is_stopping()) stop_deadline = Now() + kStopTimeMax;
    if (Now() > stop_deadline) ended = true;
  });
  if (!absl::IsCancelled(status)) return status;
  if (ended) spdlog::warn("stopping without the last changes, which could not be read in time");
  if (recorder.whole_until() == 0) {
    return fmt::format(
        "Stopped before the base was finished, so {} cannot be restored yet. Run this "
        "again to carry on.",
        folder.path());
  }
  return fmt::format("Stopped. {} has {} up to {}.", folder.path(), DescribeKeys(options.keys),
                     FormatTime(recorder.whole_until()));
}

}  // namespace weir::backup
