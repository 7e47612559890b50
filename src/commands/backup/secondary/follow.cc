// `weir restore --follow` and `weir demote`.

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "commands/backup/secondary/conductor.h"
#include "common/base/units.h"

namespace weir::backup {
namespace {

using log::Phase;
using Kind = Phase::Kind;
using Outcome = Conductor::Outcome;

constexpr Duration kFolderPause = 50ms;
constexpr Duration kOthersPause = 10ms;
constexpr Duration kTroublePause = 1s;
constexpr Duration kWarningPeriod = 10s;

// A cluster is bound only to a folder that can give it a point. Shares that have just been started
// get some time to show up.
absl::Status AwaitAllKeys(const Folder& folder, Duration time, WorkerPool& worker_pool) {
  for (const Instant end = Now() + time;;) {
    const absl::StatusOr<Catalog> catalog = Catalog::Read(folder);
    const absl::Status covers = catalog.ok() ? catalog->CheckCovers(Bounds{}) : catalog.status();
    if (covers.ok()) return absl::OkStatus();
    if (Now() >= end) {
      return absl::FailedPreconditionError(std::string(covers.message()) +
                                           ", and a secondary needs a backup of all keys");
    }
    WEIR_TRY(worker_pool.Sleep(kTickPeriod));
  }
}

// Makes a cluster that holds no keys a secondary. It is made read-only first, so that no write can
// slip in behind the look at its keys.
absl::Status AdoptIfEmpty(Phases& phases, const Folder& folder, const FolderId& id,
                          WorkerPool& worker_pool) {
  std::optional<Phase> own_demotion;
  while (phases.phase().read_only() ? !phases.phase().follows() : phases.phase().promoted.empty()) {
    const Phase before = phases.phase();
    const absl::Status covers = AwaitAllKeys(folder, kWarningPeriod, worker_pool);
    WEIR_TRY(worker_pool.status());
    const absl::Status empty = phases.session().ReadLoaded(Bounds{}, [&](const auto& row) {
      return absl::FailedPreconditionError(fmt::format(
          "the cluster is not empty: it has the key {}. To give up all that it holds: weir demote "
          "--to-follow {}",
          Printable(row.key), ShellWord(folder.path())));
    });
    // Another process of this restore may have loaded that key.
    WEIR_TRY(phases.Refresh());
    if (phases.phase() != before) continue;
    if (!empty.ok() && before == own_demotion) WEIR_TRY(phases.Propose({}));
    WEIR_TRY(empty);
    if (!covers.ok()) {
      spdlog::warn("waiting, as {}", std::string(covers.message()));
    } else if (before.read_only()) {
      WEIR_TRY(phases.Propose({.kind = Kind::kShown, .primary = id.cluster, .folder = id.folder}));
    } else {
      own_demotion = before.Demoted();
      WEIR_TRY(phases.Propose({.kind = Kind::kShown}));
    }
  }
  return absl::OkStatus();
}

class Follower {
 public:
  Follower(Conductor& conductor, WorkerPool& worker_pool)
      : conductor_(conductor), worker_pool_(worker_pool) {}

  // Returns once the cluster has another role. It outlasts all trouble but another folder.
  absl::Status Run() {
    for (const uint64_t term = phase().term; phase().follows() && phase().term == term;) {
      // A stop must not leave the ranges hidden.
      if (phase().kind != Kind::kHidden) WEIR_TRY(worker_pool_.status());
      if (std::exchange(seen_, phase().rank()) != phase().rank())
        next_warning_ = Now() + kWarningPeriod;
      // A promotion must find the cluster between two loads.
      if (phase().kind == Kind::kShown && folder().IsPromotionAnnounced()) {
        WEIR_TRY(Wait(kFolderPause, [] { return "`weir promote` is at work"; }));
        continue;
      }
      const bool changes_over = conductor_.is_changing_over();
      const absl::StatusOr<Outcome> outcome = conductor_.Step(/*may_go_back=*/false);
      if (outcome.value_or(Outcome::kNoPoint) == Outcome::kMoved) continue;
      if (changes_over && absl::IsCancelled(outcome.status())) {
        return absl::UnavailableError(
            "stopped amid a change-over, so reads may get BUSY until this runs again");
      }
      WEIR_TRY(worker_pool_.status());
      if (const absl::StatusOr<FolderId> id = folder().ReadId(); id.ok() && phase().term == term)
        WEIR_TRY(CheckFollows(phase(), *id, folder().path()));
      if (!outcome.ok()) {
        next_warning_ = std::min(next_warning_, last_warning_ + kWarningPeriod);
        WEIR_TRY(Wait(kTroublePause, [&] { return std::string(outcome.status().message()); }));
      } else if (*outcome == Outcome::kAwaitsOthers) {
        WEIR_TRY(Wait(kOthersPause, [this] { return WhoIsAwaited(); }));
      } else {
        const bool shows = phase().kind == Kind::kShown && CanBuild(phase(), spoiled());
        WEIR_TRY(Wait(shows ? kFolderPause : kTroublePause / 4, [this] { return WhyNoPoint(); }));
      }
    }
    return absl::OkStatus();
  }

 private:
  const Phase& phase() const { return conductor_.phase(); }
  const Folder& folder() const { return conductor_.folder(); }
  Epoch spoiled() const { return conductor_.phases().spoiled(); }

  std::string WhoIsAwaited() const {
    const Bounds& first = conductor_.phases().first().loaded.front();
    return "no process has loaded the keys from " + Printable(first.start.empty() ? first.end : "");
  }

  std::string WhyNoPoint() const {
    const auto survey = conductor_.points().TakeSurvey(phase(), spoiled(), /*at_least=*/0);
    if (!survey.ok()) return std::string(survey.status().message());
    if (survey->flaw) return "the backup's later points are not whole: " + *survey->flaw;
    return "the folder has no later point; see that `weir backup` runs";
  }

  absl::Status Wait(Duration pause, absl::FunctionRef<std::string()> why) {
    if (Now() >= next_warning_) {
      spdlog::warn("waiting, as {}", why());
      last_warning_ = Now();
      next_warning_ = last_warning_ + kWarningPeriod;
      conductor_.points().Forgive();
    }
    WEIR_TRY(worker_pool_.Sleep(pause));
    return conductor_.phases().Refresh();
  }

  Conductor& conductor_;
  WorkerPool& worker_pool_;
  Phase::Rank seen_;
  Instant last_warning_ = Now() - kWarningPeriod;
  Instant next_warning_;
};

}  // namespace

Summary Follow(const control::Access& access, const Options& options, WorkerPool& worker_pool) {
  const io::Credentials& credentials = access.credentials;
  const std::jthread rereader = io::KeepRereading(
      {credentials.secret, credentials.password, options.switch_secret}, nullptr, credentials.tls);
  const absl::StatusOr<Target> target =
      Target::Find(access, kWarningPeriod, worker_pool, /*persists=*/true);
  WEIR_TRY(target.status());
  Conductor conductor(*target, options, worker_pool);
  const absl::StatusOr<FolderId> id = conductor.OpenFolder();
  WEIR_TRY(id.status());
  const Phase& phase = conductor.phase();
  const absl::Status status = [&] {
    WEIR_TRY(conductor.phases().Refresh());
    WEIR_TRY(AdoptIfEmpty(conductor.phases(), conductor.folder(), *id, worker_pool));
    if (!phase.read_only()) {
      return absl::FailedPreconditionError(
          "the cluster has been promoted, and takes nothing more from a backup");
    }
    WEIR_TRY(CheckFollows(phase, *id, options.path));
    spdlog::info("following {} for {}", options.path, DescribeKeys(options.keys));
    do {
      WEIR_TRY(Follower(conductor, worker_pool).Run());
    } while (CheckFollows(phase, *id, options.path).ok());
    return absl::OkStatus();
  }();
  const std::string point = FormatTime(phase.point.number);
  if (absl::IsCancelled(status)) {
    return phase.point.empty() ? "Stopped before the first point."
                               : fmt::format("Stopped at the point {}.", point);
  }
  WEIR_TRY(status);
  if (phase.number == 0)
    return absl::DataLossError("a recovery has left the cluster without any keys; run this again");
  if (phase.read_only()) return CheckFollows(phase, *id, options.path);
  return phase.point.empty() ? "The cluster has been made writable."
                             : fmt::format("The cluster has been promoted at the point {}.", point);
}

Summary Demote(const control::Access& access, const Options& options, WorkerPool& worker_pool) {
  const absl::StatusOr<Target> target = Target::Find(access, options.patience, worker_pool);
  WEIR_TRY(target.status());
  absl::StatusOr<FolderId> id = FolderId{};
  if (!options.path.empty()) {
    const Folder folder(options.path, worker_pool);
    id = IdOfOthersFolder(folder, *target);
    WEIR_TRY(id.status());
    WEIR_TRY(AwaitAllKeys(folder, std::min(options.patience, kWarningPeriod), worker_pool));
  }
  Phases phases(*target, worker_pool);
  WEIR_TRY(phases.Demote(id->cluster, id->folder));
  WEIR_TRY(phases.RecordRole());
  if (!options.path.empty()) {
    return fmt::format(
        "The cluster is read-only. `weir restore {} --follow` will replace its keys.",
        ShellWord(options.path));
  }
  if (!phases.phase().follows()) return "The cluster is read-only.";
  return absl::FailedPreconditionError(
      fmt::format("this is a secondary, and so read-only already. Its primary, the cluster {}, "
                  "has not been demoted",
                  phases.phase().primary));
}

}  // namespace weir::backup
