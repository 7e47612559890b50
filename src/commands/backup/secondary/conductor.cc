#include "commands/backup/secondary/conductor.h"

#include <spdlog/spdlog.h>

#include "commands/backup/stretches.h"

namespace weir::backup {

using log::Phase;
using Kind = Phase::Kind;

// Falling back reads all keys twice, so a load that is under way gets this long to end.
constexpr Duration kLoadPatience = 3s;
constexpr Duration kLoadPause = 10ms;

absl::StatusOr<FolderId> IdOfOthersFolder(const Folder& folder, const Target& target) {
  absl::StatusOr<FolderId> id = folder.ReadId();
  if (absl::IsNotFound(id.status())) {
    return absl::NotFoundError(
        folder.path() + " is not the folder of a `weir backup`, or has lost its file `cluster`");
  }
  if (id.ok() && id->cluster == target.cluster_id)
    return absl::FailedPreconditionError(folder.path() + " is this cluster's own backup");
  return id;
}

absl::StatusOr<FolderId> Conductor::OpenFolder() {
  absl::StatusOr<FolderId> id = IdOfOthersFolder(folder_, target_);
  if (id.ok()) folder_.UseSecret(options_.switch_secret, *id);
  return id;
}

bool Conductor::is_changing_over() const {
  return !phases_.is_spoiled() &&
         (phase().kind == Kind::kHidden ||
          (phase().kind == Kind::kLoading && phases_.first().HasLoaded(Bounds{})));
}

absl::StatusOr<Conductor::Outcome> Conductor::Step(bool may_go_back) {
  const bool is_loading = phase().kind == Kind::kLoading && !phases_.is_spoiled();
  if (is_changing_over()) {
    WEIR_TRY(phases_.Propose({.kind = is_loading ? Kind::kHidden : Kind::kShown,
                              .primary = phase().primary,
                              .point = is_loading ? phase().target : phase().point,
                              .folder = phase().folder}));
    return Outcome::kMoved;
  }
  if (is_loading) {
    if (phases_.first().HasLoaded(options_.keys)) return Outcome::kAwaitsOthers;
    if (phase().falls_back() && phases_.shows_point()) {
      WEIR_TRY(UndoLoad());
      return Outcome::kMoved;
    }
  }
  if (is_loading && !phase().falls_back()) {
    const absl::StatusOr<const Contents*> contents = points_.ContentsOf(phase());
    if (!absl::IsDataLoss(contents.status())) {
      WEIR_TRY(contents.ok() ? Load(**contents) : contents.status());
      return Outcome::kMoved;
    }
  }
  const auto next = points_.Next(phase(), phases_.spoiled(),
                                 is_loading && !may_go_back ? phase().target.number + 1 : 0);
  WEIR_TRY(next.status());
  if (!*next) return Outcome::kNoPoint;
  WEIR_TRY(phases_.Propose(**next));
  return Outcome::kMoved;
}

absl::Status Conductor::Load(const Contents& contents) {
  const Phase loading = phase();
  const absl::Status loaded = LoadContents(loading, contents);
  points_.Release();
  WEIR_TRY(worker_pool_.status());
  if (loaded.ok()) return phases_.NoteLoaded(options_.keys);
  WEIR_TRY(phases_.Refresh());
  // A file that has changed or gone since its check fails the next one.
  const bool may_pass = IsDamage(loaded) || absl::IsNotFound(loaded);
  return may_pass || phase().rank() != loading.rank() ? absl::OkStatus() : loaded;
}

absl::Status Conductor::FallBack() {
  if (phase().falls_back()) return UndoLoad();
  const Phase loading = phase();
  for (const Instant end = Now() + kLoadPatience; Now() < end;) {
    WEIR_TRY(worker_pool_.Sleep(kLoadPause));
    WEIR_TRY(phases_.Refresh());
    if (phase() != loading || is_changing_over()) return absl::OkStatus();
  }
  return phases_.Propose({.kind = Kind::kLoading,
                          .primary = loading.primary,
                          .point = loading.point,
                          .target = loading.point,
                          .folder = loading.folder});
}

absl::Status Conductor::UndoLoad() {
  const Phase undoing = phase();
  spdlog::info("falling back to the point {}", FormatTime(undoing.point.number));
  // Each job gets about as many ranges.
  const size_t step = target_.ranges.size() / target_.ReaderCount(options_.jobs) + 1;
  std::vector<Bounds> stretches = {options_.keys};
  for (size_t index = step; index < target_.ranges.size(); index += step) {
    const std::string& cut = target_.ranges[index].route.range.bounds.start;
    if (cut == stretches.back().start || !stretches.back().Contains(cut)) continue;
    stretches.push_back({cut, std::exchange(stretches.back().end, cut)});
  }
  const absl::Status undone =
      RunJobs(undoing, stretches, nullptr,
              [](PointLoader& loader, const Bounds& keys) { return loader.FallBack(keys); });
  WEIR_TRY(worker_pool_.status());
  if (undone.ok()) return phases_.NoteLoaded(options_.keys);
  WEIR_TRY(phases_.Refresh());
  return phase() != undoing ? absl::OkStatus() : undone;
}

absl::Status Conductor::LoadContents(const Phase& loading, const Contents& contents) {
  const std::vector<Bounds> stretches = CutIntoStretches(contents, target_, options_.jobs);
  std::optional<Progress> progress;
  if (loading.anew) {
    spdlog::info("loading {} anew, as of {}", DescribeKeys(options_.keys),
                 FormatTime(loading.target.number));
    SplitForStretches(target_, stretches);
    progress.emplace("Loading", contents.rows_size());
  }
  Progress* const shown = progress ? &*progress : nullptr;
  WEIR_TRY(RunJobs(loading, stretches, shown, [&](PointLoader& loader, const Bounds& keys) {
    return loader.Load(contents, keys, shown);
  }));
  if (loading.anew) spdlog::info("loaded {}", DescribeRows(progress->keys(), progress->bytes()));
  return absl::OkStatus();
}

// A job's failure must not stop the worker pool.
absl::Status Conductor::RunJobs(const Phase& loading, const std::vector<Bounds>& stretches,
                                Progress* progress, Job job) {
  while (sessions_.size() < stretches.size())
    sessions_.emplace_back(target_, worker_pool_).LearnRoutes();
  RateLimit limit(loading.anew ? options_.rate.value_or(0) : 0);
  std::vector<absl::Status> results(stretches.size());
  const auto work = [&](size_t index) {
    PointLoader loader(target_, worker_pool_, sessions_[index], loading, limit);
    results[index] = job(loader, stretches[index]);
    return absl::OkStatus();
  };
  WEIR_TRY(worker_pool_.Run(stretches.size(), work, [&] {
    if (progress != nullptr) progress->Show();
  }));
  for (const absl::Status& result : results) WEIR_TRY(result);
  return absl::OkStatus();
}

}  // namespace weir::backup
