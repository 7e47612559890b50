// `weir restore --follow`, `weir promote` and `weir demote`.

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "commands/backup/backup.h"
#include "commands/backup/secondary/phases.h"
#include "commands/backup/secondary/point_loader.h"
#include "commands/backup/secondary/points_to_load.h"
#include "commands/backup/secondary/promotion_notice.h"
#include "commands/backup/stretches.h"
#include "common/base/units.h"

namespace weir::backup {
namespace {

using log::Phase;
using Kind = Phase::Kind;

constexpr Duration kFolderPause = 50ms;
constexpr Duration kOthersPause = 10ms;
constexpr Duration kTroublePause = 1s;
constexpr Duration kWarningPeriod = 10s;

absl::StatusOr<std::string> PrimaryOf(const Folder& folder, const Target& target) {
  absl::StatusOr<std::string> id = folder.Read<std::string>(names::kCluster);
  if (absl::IsNotFound(id.status()))
    return absl::NotFoundError(folder.path() + " is not the folder of a `weir backup`");
  if (id.ok() && *id == target.cluster_id)
    return absl::FailedPreconditionError(folder.path() + " is this cluster's own backup");
  return id;
}

Phase Writable(const Phase& phase) { return {.primary = phase.primary, .point = phase.point}; }

// Takes a cluster from point to point, and if it `promotes`, to being writable after the last.
class Conductor {
 public:
  Conductor(const Target& target, const Options& options, WorkerPool& worker_pool, bool promotes)
      : target_(target), options_(options), worker_pool_(worker_pool), promotes_(promotes) {}

  Phases& phases() { return phases_; }
  const Phase& phase() const { return phases_.phase(); }

  // Returns once the cluster is writable, or does not follow that one any more.
  absl::Status Run(const std::string& primary) {
    while (phase().read_only() && phase().primary == primary) {
      // A stop must not leave the ranges hidden.
      if (phase().kind != Kind::kHidden) WEIR_TRY(worker_pool_.status());
      if (std::exchange(seen_number_, phase().number) != phase().number) {
        next_warning_ = Now() + kWarningPeriod;
        is_stuck_ = false;
      }
      WEIR_TRY(Step());
    }
    return absl::OkStatus();
  }

 private:
  bool has_folder() const { return !options_.path.empty(); }

  absl::Status Step() {
    const bool is_loading = phase().kind == Kind::kLoading;
    if (phases_.is_spoiled() || (is_loading && phase().target.time < options_.at_least))
      return ChooseNext();
    if (is_loading && phases_.first().HasLoaded(Bounds{})) {
      return phases_.Propose({.kind = Kind::kHidden,
                              .primary = phase().primary,
                              .point = phase().target,
                              .promotes = phase().promotes});
    }
    if (phase().kind == Kind::kHidden) {
      Phase next = Writable(phase());
      if (!phase().promotes) next.kind = Kind::kShown;
      return phases_.Propose(next);
    }
    if (!is_loading || is_stuck_ || (promotes_ && (!phase().promotes || !has_folder())))
      return ChooseNext();
    if (!phases_.first().HasLoaded(options_.keys)) return Load();
    const Bounds& first = phases_.first().loaded.front();
    return Wait(kOthersPause, fmt::format("no process has loaded the keys from {}",
                                          Printable(first.start.empty() ? first.end : "")));
  }

  absl::Status ChooseNext() {
    if (promotes_) return ChooseLast();
    if (phase().promotes) return Wait(kTroublePause, "a promotion is unfinished: run it again");
    // Two processes that find different files damaged must not undo each other's work.
    const UnixMs lowest = phases_.is_spoiled()
                              ? phase().point.number
                              : std::max(phase().point.number, phase().target.number) + 1;
    const auto next = points_.After(phase(), phases_.spoiled(), lowest);
    WEIR_TRY(worker_pool_.status());
    if (!next.ok()) return Wait(kTroublePause, std::string(next.status().message()));
    if (*next) return phases_.Propose(**next);
    if (is_stuck_ || points_.passed_over())
      return Wait(kTroublePause,
                  "the backup's later points are not whole; see `weir restore --verify`");
    return Wait(kFolderPause, "the folder has no later point; see that `weir backup` runs");
  }

  absl::Status ChooseLast() {
    std::optional<Phase> next;
    if (has_folder()) {
      auto found = points_.After(phase(), phases_.spoiled(), phase().point.number);
      WEIR_TRY(found.status());
      next = *std::move(found);
      if (points_.passed_over()) spdlog::warn("the backup has later points, but none is whole");
    }
    const bool is_whole = phase().kind == Kind::kShown && !phases_.is_spoiled() &&
                          (!phase().point.empty() || !phase().follows());
    if (!next && !is_whole) {
      return absl::FailedPreconditionError(
          has_folder() ? "the cluster holds no whole point, and the folder has none to give it"
                       : "the cluster holds no whole point now, so it needs the backup's folder");
    }
    const UnixMs last = (next ? next->target : phase().point).time;
    if (last < options_.at_least) {
      return absl::FailedPreconditionError(
          fmt::format("the last whole point is {}, which is before --at-least", FormatTime(last)));
    }
    if (!next) return phases_.Propose(Writable(phase()));
    next->promotes = true;
    return phases_.Propose(*next);
  }

  absl::Status Load() {
    const Phase loading = phase();
    const absl::StatusOr<const Contents*> contents = points_.ContentsOf(loading);
    WEIR_TRY(worker_pool_.status());
    if (!contents.ok()) {
      spdlog::warn("{}", std::string(contents.status().message()));
      is_stuck_ = true;
      return absl::OkStatus();
    }
    const absl::Status loaded = Load(loading, **contents);
    points_.Release();
    WEIR_TRY(worker_pool_.status());
    if (loaded.ok()) return phases_.NoteLoaded(options_.keys);
    WEIR_TRY(phases_.Refresh());
    // A file that has changed or gone since its check fails the next one.
    const bool may_pass = IsDamage(loaded) || absl::IsNotFound(loaded);
    return may_pass || phase().number != loading.number ? absl::OkStatus() : loaded;
  }

  // A job's failure must not stop the worker pool.
  absl::Status Load(const Phase& loading, const Contents& contents) {
    const std::vector<Bounds> stretches = CutIntoStretches(contents, target_, options_.jobs);
    std::optional<Progress> progress;
    if (loading.anew) {
      spdlog::info("loading {} anew, as of {}", DescribeKeys(options_.keys),
                   FormatTime(loading.target.time));
      SplitForStretches(target_, stretches);
      progress.emplace("Loading", contents.rows_size());
    }
    while (sessions_.size() < stretches.size())
      sessions_.emplace_back(target_, worker_pool_).LearnRoutes();
    RateLimit limit(loading.anew ? options_.rate.value_or(0) : 0);
    std::vector<absl::Status> results(stretches.size());
    const auto work = [&](size_t job) {
      results[job] = PointLoader(target_, worker_pool_, sessions_[job], loading, limit)
                         .Load(contents, stretches[job], progress ? &*progress : nullptr);
      return absl::OkStatus();
    };
    WEIR_TRY(worker_pool_.Run(stretches.size(), work, [&] {
      if (progress) progress->Show();
    }));
    for (const absl::Status& result : results) WEIR_TRY(result);
    if (loading.anew) spdlog::info("loaded {}", DescribeRows(progress->keys(), progress->bytes()));
    return absl::OkStatus();
  }

  absl::Status Wait(Duration pause, const std::string& why) {
    if (Now() >= next_warning_) {
      next_warning_ = Now() + kWarningPeriod;
      spdlog::warn("waiting, as {}", why);
      points_.Forgive();
      is_stuck_ = false;
    }
    WEIR_TRY(worker_pool_.Sleep(pause));
    return phases_.Refresh();
  }

  const Target& target_;
  const Options& options_;
  WorkerPool& worker_pool_;
  const bool promotes_;
  const Folder folder_{options_.path, worker_pool_};
  Phases phases_{target_, worker_pool_};
  PointsToLoad points_{folder_, options_.keys, worker_pool_};
  std::deque<Session> sessions_;  // One for each job.
  uint64_t seen_number_ = 0;
  bool is_stuck_ = false;  // This process lacks files for that phase.
  Instant next_warning_;
};

// Makes a cluster that holds no keys a secondary. It is made read-only first, so that no write can
// slip in behind the look at its keys.
absl::Status AdoptIfEmpty(Phases& phases, const std::string& primary, const std::string& folder) {
  while (phases.phase().number == 0 || (phases.phase().read_only() && !phases.phase().follows())) {
    const Phase before = phases.phase();
    const absl::Status empty = phases.session().ReadLoaded(Bounds{}, [&](const auto& row) {
      return absl::FailedPreconditionError(fmt::format(
          "the cluster is not empty: it has the key {}. To give up all that it holds: weir demote "
          "--to-follow {}",
          Printable(row.key), ShellWord(folder)));
    });
    // Another process of this restore may have loaded that key.
    WEIR_TRY(phases.Refresh());
    if (phases.phase() != before) continue;
    WEIR_TRY(empty);
    WEIR_TRY(phases.Propose({.kind = Kind::kShown, .primary = before.read_only() ? primary : ""}));
  }
  return absl::OkStatus();
}

absl::Status CheckFollows(const Phase& phase, const std::string& primary, const Folder& folder) {
  if (phase.follows() && phase.primary == primary) return absl::OkStatus();
  return absl::FailedPreconditionError(
      phase.read_only()
          ? fmt::format("the cluster does not follow the one whose backup {} is", folder.path())
          : "the cluster has been promoted, and takes nothing more from a backup");
}

// Says what has become of it. The promotion stands in any case.
std::string StopOldPrimary(const Phase& phase, const Target& target, const Options& options,
                           WorkerPool& worker_pool) {
  const Folder folder(options.path, worker_pool);
  const bool has_its_folder =
      !options.path.empty() && PrimaryOf(folder, target).value_or("") == phase.primary;
  const absl::Status stopped = has_its_folder
                                   ? TellOldPrimary(folder, phase.point.time, worker_pool)
                                   : absl::NotFoundError("it is told only through its folder");
  if (stopped.ok()) return "The old primary has been demoted.";
  return fmt::format("The old primary may still take writes, unless you have demoted it: {}.",
                     std::string(stopped.message()));
}

}  // namespace

Summary Follow(const control::Access& access, const Options& options, WorkerPool& worker_pool) {
  const absl::StatusOr<Target> target =
      Target::Find(access, kWarningPeriod, worker_pool, /*persists=*/true);
  WEIR_TRY(target.status());
  const Folder folder(options.path, worker_pool);
  const absl::StatusOr<std::string> primary = PrimaryOf(folder, *target);
  WEIR_TRY(primary.status());
  Conductor conductor(*target, options, worker_pool, /*promotes=*/false);
  WEIR_TRY(conductor.phases().Refresh());
  WEIR_TRY(AdoptIfEmpty(conductor.phases(), *primary, options.path));
  const Phase& phase = conductor.phase();
  WEIR_TRY(CheckFollows(phase, *primary, folder));
  spdlog::info("following {} for {}", folder.path(), DescribeKeys(options.keys));
  const absl::Status status = conductor.Run(*primary);
  if (absl::IsCancelled(status)) {
    return phase.point.empty()
               ? "Stopped before the first point."
               : fmt::format("Stopped at the point {}.", FormatTime(phase.point.time));
  }
  WEIR_TRY(status);
  if (phase.number == 0)
    return absl::DataLossError("a recovery has left the cluster without any keys; run this again");
  if (phase.read_only()) return CheckFollows(phase, *primary, folder);
  return fmt::format("The cluster has been promoted at the point {}.",
                     FormatTime(phase.point.time));
}

Summary Promote(const control::Access& access, const Options& options, WorkerPool& worker_pool) {
  const absl::StatusOr<Target> target = Target::Find(access, options.patience, worker_pool);
  WEIR_TRY(target.status());
  Conductor conductor(*target, options, worker_pool, /*promotes=*/true);
  WEIR_TRY(conductor.phases().Refresh());
  const Phase& phase = conductor.phase();
  if (!phase.read_only() && phase.point.empty()) return "The cluster is writable already.";
  if (phase.follows() && options.path.empty() && !options.as_is) {
    return absl::InvalidArgumentError(
        "name the backup's folder, as it may have later points; if it is lost, give --as-is");
  }
  if (phase.read_only() && !options.path.empty()) {
    const Folder folder(options.path, worker_pool);
    const absl::StatusOr<std::string> primary = PrimaryOf(folder, *target);
    WEIR_TRY(primary.status());
    WEIR_TRY(CheckFollows(phase, *primary, folder));
  }
  WEIR_TRY(conductor.Run(std::string(phase.primary)));
  if (phase.read_only()) return absl::AbortedError("the cluster has been demoted meanwhile");
  if (phase.point.empty()) return "The cluster is writable again.";
  if (phase.point.time < options.at_least) {
    return absl::FailedPreconditionError(
        fmt::format("an earlier promotion has ended at the point {}, which is before --at-least",
                    FormatTime(phase.point.time)));
  }
  return fmt::format("Promoted at the point {}. The cluster is writable. {}",
                     FormatTime(phase.point.time),
                     StopOldPrimary(phase, *target, options, worker_pool));
}

Summary Demote(const control::Access& access, const Options& options, WorkerPool& worker_pool) {
  const absl::StatusOr<Target> target = Target::Find(access, options.patience, worker_pool);
  WEIR_TRY(target.status());
  absl::StatusOr<std::string> primary = "";
  if (!options.path.empty()) primary = PrimaryOf(Folder(options.path, worker_pool), *target);
  WEIR_TRY(primary.status());
  Phases phases(*target, worker_pool);
  WEIR_TRY(phases.Demote(*primary));
  if (primary->empty()) return "The cluster is read-only.";
  return fmt::format("The cluster is read-only. `weir restore {} --follow` will replace its keys.",
                     ShellWord(options.path));
}

}  // namespace weir::backup
