#include "commands/backup/backup.h"

#include <spdlog/spdlog.h>

#include "commands/backup/continuous/catalog.h"
#include "commands/backup/continuous/recorder.h"
#include "commands/backup/continuous/retention.h"
#include "commands/backup/secondary/promotion_notice.h"
#include "common/base/gauge.h"
#include "common/base/hash.h"
#include "common/base/units.h"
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

// The first process to come gives the folder to its cluster.
absl::StatusOr<std::string> ClusterOf(const Folder& folder, const std::string& share,
                                      const std::string& own_id) {
  absl::StatusOr<std::string> id = folder.Read<std::string>(names::kCluster);
  if (IsDamage(id.status())) {
    return absl::DataLossError(std::string(id.status().message()) +
                               "; if the folder is this cluster's, remove that file");
  }
  if (!absl::IsNotFound(id.status())) return id;
  const absl::Status written = folder.WriteOnce(
      names::kCluster, fmt::format("draft-{:016x}", Hash(own_id + share)), Encoded(own_id));
  if (!absl::IsAlreadyExists(written)) WEIR_TRY(written);
  return folder.Read<std::string>(names::kCluster);
}

struct Found {
  UnixMs whole_until = 0;  // The last point to which the share can be restored, or 0.
  UnixMs reached = 0;      // By any share.
};

absl::StatusOr<Found> Inspect(const Folder& folder, const std::string& share,
                              const std::string& cluster_id) {
  WEIR_TRY(folder.MakeFolder(""));
  const absl::StatusOr<Catalog> catalog = Catalog::Read(folder);
  WEIR_TRY(catalog.status());
  // After a disaster, an empty new cluster would otherwise become the latest point.
  if (!catalog->HasOtherClusterThan(cluster_id)) {
    const absl::StatusOr<std::string> owner = ClusterOf(folder, share, cluster_id);
    WEIR_TRY(owner.status());
    if (*owner == cluster_id) {
      const absl::StatusOr<UnixMs> whole_until = catalog->LastPointOf(share);
      WEIR_TRY(whole_until.status());
      return Found{*whole_until, catalog->Reached()};
    }
  }
  return absl::FailedPreconditionError(folder.path() +
                                       " holds the backup of another cluster; did you mean `weir "
                                       "restore`? If not, use a new folder");
}

absl::Status KeepDropping(const Folder& folder, const Bounds& keys, Duration keep, const Ages& ages,
                          WorkerPool& worker_pool) {
  Retention retention(folder, keys, worker_pool);
  while (keep > 0ns) {
    WEIR_TRY(retention.DropBefore(ages.LastOlderThan(keep)));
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
  io::Credentials credentials = access.credentials;
  if (!options.switch_secret.empty() && credentials.secret.empty() &&
      !credentials.password.empty()) {
    return absl::InvalidArgumentError(
        "--switch-secret-file needs --secret-file, as the password cannot demote the cluster");
  }
  const std::jthread rereader = io::KeepRereading({options.switch_secret}, nullptr, nullptr);
  if (!options.has_certificate) credentials.tls = nullptr;
  MetricsPort metrics(credentials);
  absl::StatusOr<Target> target =
      Target::Find(access, kWarningPeriod, worker_pool, /*persists=*/true);
  WEIR_TRY(target.status());
  // Any sooner, the port would show no lag while there is no cluster to back up.
  if (!options.metrics.empty()) WEIR_TRY(metrics.Open(options.metrics));

  // The work outlasts an interruption by one point.
  std::atomic<bool> ended = false;
  WorkerPool workers(ended);
  // --keep also counts the points that were signed with another secret, or with none.
  const Folder unchecked(options.path, workers);
  const std::string share = names::Share(options.keys);
  const absl::StatusOr<Found> found = Inspect(unchecked, share, target->cluster_id);
  WEIR_TRY(found.status());
  const absl::StatusOr<FolderId> id = unchecked.ReadId();
  WEIR_TRY(id.status());
  Folder folder = unchecked;
  folder.UseSecret(options.switch_secret, *id);
  const absl::StatusOr<io::FileDescriptor> lock = Claim(folder, share);
  WEIR_TRY(lock.status());
  spdlog::info("backing up {} to {}", DescribeKeys(options.keys), folder.File(share).path);
  if (options.keep > 0ns)
    spdlog::info("--keep drops what no point of the last {} needs", FormatDuration(options.keep));

  Points points(folder, share, found->reached, *target, workers);
  Recorder recorder(folder, *target, options, points, workers, found->whole_until);
  const auto is_stopping = [&] { return !worker_pool.status().ok(); };
  const auto work = [&](size_t thread) {
    if (thread == 0) return points.KeepTaking();
    if (thread == 1)
      return KeepDropping(unchecked, options.keys, options.keep, recorder.ages(), workers);
    if (thread == 2) {
      return options.switch_secret.empty() ? folder.Remove(names::Answer(share))
                                           : HeedPromotions(folder, share, access, points, workers);
    }
    WEIR_TRY(recorder.Run(is_stopping));
    WEIR_TRY(recorder.ages().Save());
    return absl::CancelledError("stopped");
  };
  Gauge::Part own_lag(lag);
  Instant stop_deadline = Now() + kStopTimeMax;
  io::FileDescriptor announcement;
  absl::Status status = workers.Run(4, work, [&] {
    // The recorder may be busy for a long time yet.
    announcement = is_stopping() && !recorder.has_taken_last() ? folder.AnnounceLastPoint()
                                                               : io::FileDescriptor();
    own_lag.Set(recorder.lag() / 1s);
    if (!is_stopping()) stop_deadline = Now() + kStopTimeMax;
    if (Now() > stop_deadline) ended = true;
  });
  if (!absl::IsCancelled(status)) return status;
  const std::string state =
      recorder.restorable_until() == 0
          ? folder.path() + " cannot be restored yet" +
                (recorder.has_saved_last() ? "" : ", since the base is not finished")
          : fmt::format("{} has {} up to {}", folder.path(), DescribeKeys(options.keys),
                        FormatTime(recorder.restorable_until()));
  if (recorder.can_restore_last()) return fmt::format("Stopped. {}.", state);
  if (recorder.has_saved_last()) {
    return absl::FailedPreconditionError(fmt::format(
        "stopped with the last changes saved, but they cannot be restored yet, as {}. {}",
        recorder.BlameLaggard(), state));
  }
  return absl::DeadlineExceededError(fmt::format(
      "stopped without the last changes, which could not be saved in time. {}. Run this again to "
      "carry on",
      state));
}

}  // namespace weir::backup
