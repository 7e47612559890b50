#include "commands/backup/secondary/promotion_notice.h"

#include <spdlog/spdlog.h>

#include "commands/backup/secondary/phases.h"

namespace weir::backup {
namespace {

constexpr Duration kBackupPatience = 3s;
constexpr Duration kWarningPeriod = 10s;

struct Notice {
  UnixMs point = 0;     // At which a secondary was promoted.
  bool heeded = false;  // The folder's cluster has been demoted since.
  WEIR_FIELDS(point, heeded)
};

absl::Status HeedOnce(const Folder& folder, const Target& target, WorkerPool& worker_pool) {
  const absl::StatusOr<Notice> notice = folder.Read<Notice>(names::kPromoted);
  if (absl::IsNotFound(notice.status())) return absl::OkStatus();
  if (!notice.ok() || notice->heeded) return notice.status();
  Phases phases(target, worker_pool);
  const absl::StatusOr<log::Phase> phase = phases.Peek();
  WEIR_TRY(phase.status());
  // The roles have been switched back since.
  if (phase->promoted.time > notice->point) return folder.Remove(names::kPromoted);
  WEIR_TRY(phases.Demote(/*primary=*/""));
  spdlog::warn("a secondary was promoted at the point {}, so this cluster is now read-only",
               FormatTime(notice->point));
  return folder.Write(names::kPromoted, Notice{notice->point, /*heeded=*/true});
}

}  // namespace

absl::Status TellOldPrimary(const Folder& folder, UnixMs point, WorkerPool& worker_pool) {
  const auto read = [&] { return folder.Read<Notice>(names::kPromoted).value_or(Notice{}); };
  if (read().point != point) WEIR_TRY(folder.Write(names::kPromoted, Notice{point}));
  for (const Instant end = Now() + kBackupPatience; !read().heeded;) {
    const absl::StatusOr<bool> runs = folder.AnyShareRuns();
    WEIR_TRY(runs.status());
    if (!*runs) return absl::UnavailableError("its backup, which would demote it, does not run");
    if (Now() > end) return absl::DeadlineExceededError("its backup has yet to demote it");
    WEIR_TRY(worker_pool.Sleep(kTickPeriod));
  }
  return absl::OkStatus();
}

absl::Status HeedPromotions(const Folder& folder, const Target& target, WorkerPool& worker_pool) {
  while (true) {
    const absl::Status status = HeedOnce(folder, target, worker_pool);
    WEIR_TRY(worker_pool.status());
    if (!status.ok()) {
      spdlog::warn(
          "cannot heed {}: {}. If a secondary was promoted, run `{}`, and remove that file",
          folder.File(names::kPromoted).path, std::string(status.message()),
          control::Command("demote", target.access.local_dir));
    }
    WEIR_TRY(worker_pool.Sleep(status.ok() ? kTickPeriod : kWarningPeriod));
  }
}

}  // namespace weir::backup
