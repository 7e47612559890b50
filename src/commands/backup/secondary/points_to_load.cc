#include "commands/backup/secondary/points_to_load.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

namespace weir::backup {
namespace {

using Kind = log::Phase::Kind;

constexpr int kReadTryCount = 3;
constexpr Duration kReadPause = 500ms;
constexpr Duration kCatalogPause = 1s;
constexpr size_t kBatchSize = 16;

uint64_t LastOf(const std::vector<UnixMs>& points) { return points.empty() ? 0 : points.back(); }

}  // namespace

absl::StatusOr<std::optional<log::Phase>> PointsToLoad::Next(const log::Phase& phase, Epoch spoiled,
                                                             uint64_t lowest) {
  while (true) {
    absl::StatusOr<Trail> trail = ReadTrail(phase);
    WEIR_TRY(trail.status());
    std::optional<Load> load = ChooseLoad(phase, spoiled, {.built = LastOf(trail->Points())});
    // The catalog takes longer to read, so a follower that merely waits does without it.
    const bool merely_waits = phase.kind == Kind::kShown && CanBuild(phase, spoiled) &&
                              (trail->ends_at_start() || Now() < next_catalog_);
    if (!load && !merely_waits) {
      const absl::StatusOr<Survey> survey = TakeSurvey(phase, spoiled, /*at_least=*/0);
      WEIR_TRY(survey.status());
      load = ChooseLoad(phase, spoiled, survey->offer);
      if (load && load->anew == 0) continue;
      if (!load) next_catalog_ = Now() + kCatalogPause;
    }
    if (!load || load->target < lowest) return std::nullopt;

    std::vector<UnixMs> targets = load->anew == 0 ? trail->Points() : std::vector{load->target};
    const uint64_t least = load->anew == 0 ? std::max(lowest, phase.target.number) : 0;
    std::erase_if(targets, [least](UnixMs target) { return target < least; });
    const size_t count = std::min(step_count_, targets.size());
    log::Phase next{.kind = Kind::kLoading,
                    .primary = phase.primary,
                    .point = phase.point,
                    .target = {phase.primary, phase.folder, targets[count - 1]},
                    .anew = load->anew,
                    .folder = phase.folder};
    const size_t excluded_count = excluded_.size();
    const absl::StatusOr<const Contents*> contents = ContentsOf(next);
    if (!contents.ok() && excluded_.size() != excluded_count) continue;
    WEIR_TRY(contents.status());
    const uint64_t size = (*contents)->rows_size();
    if (size > kStepSizeMax && count > 1) {
      step_count_ = count / 2;
      continue;
    }
    if (size < kStepSizeMax / 2 && count < targets.size()) step_count_ = 2 * count;
    // A file of changes has what the clock read at its later point.
    next.target.time = std::min<UnixMs>(next.target.number, (*contents)->taken_at() / (1ms / 1ns));
    return next;
  }
}

absl::StatusOr<Survey> PointsToLoad::TakeSurvey(const log::Phase& phase, Epoch spoiled,
                                                UnixMs at_least) {
  while (true) {
    const absl::StatusOr<Catalog> catalog = ReadCatalog();
    WEIR_TRY(catalog.status());
    // It is read second, so that a point which has just come does not seem to need a base.
    const absl::StatusOr<Trail> trail = ReadTrail(phase);
    WEIR_TRY(trail.status());
    const std::vector<UnixMs> based = catalog->Points(Bounds{});
    Survey survey{.path = folder_.path(),
                  .offer = {LastOf(trail->Points()), LastOf(based)},
                  .reached = catalog->Reached(),
                  .has_at_least = std::ranges::binary_search(based, at_least)};
    const std::optional<Load> load = ChooseLoad(phase, spoiled, survey.offer);
    survey.flaw = catalog->FlawAfter(load ? load->target : phase.point.number);
    survey.has_later_writes = load.has_value();
    if (load && load->anew == 0) {
      const size_t excluded_count = excluded_.size();
      const absl::StatusOr<bool> has_writes = HasWrites(trail->Files(keys_, load->target));
      WEIR_TRY(has_writes.status());
      if (excluded_.size() != excluded_count) continue;
      survey.has_later_writes = *has_writes;
    }
    const absl::StatusOr<FolderId> id = folder_.ReadId();
    WEIR_TRY(id.status());
    survey.id = *id;
    return survey;
  }
}

absl::StatusOr<bool> PointsToLoad::HasWrites(const std::vector<Contents::File>& files) {
  for (auto first = files.begin(); first != files.end();) {
    const auto end = first + std::min<ptrdiff_t>(kBatchSize, files.end() - first);
    const auto contents = Check({std::exchange(first, end), end}, /*stage=*/"");
    WEIR_TRY(contents.status());
    // A cluster ends values by their deadlines itself.
    const auto is_write = [](const auto& entry) { return entry.second.expired_by == 0; };
    if (!*contents || (*contents)->row_count() > 0 ||
        std::ranges::any_of((*contents)->range_deletes().map(), is_write)) {
      return true;
    }
  }
  return false;
}

absl::StatusOr<const Contents*> PointsToLoad::ContentsOf(const log::Phase& loading) {
  const std::tuple span(loading.anew ? 0 : loading.point.number, loading.target.number);
  while (!checked_ || checked_->span != span) {
    Release();
    // A lock that was held for each point would leave --keep no time to drop anything.
    io::FileDescriptor hold = loading.anew ? folder_.HoldForRestore() : io::FileDescriptor();
    const auto files = FilesOf(loading);
    WEIR_TRY(files.status());
    auto contents =
        Check(*files,
              loading.anew ? "Checking the backup as of " + FormatTime(loading.target.number) : "");
    WEIR_TRY(contents.status());
    // Another folder may have taken the path. Later reads are tied to the files that were checked.
    const absl::StatusOr<FolderId> id = folder_.ReadId();
    WEIR_TRY(id.status());
    WEIR_TRY(CheckFollows(loading, *id, folder_.path()));
    if (*contents) checked_.emplace(Checked{span, std::move(hold), **std::move(contents)});
  }
  return &checked_->contents;
}

absl::StatusOr<std::optional<Contents>> PointsToLoad::Check(
    const std::vector<Contents::File>& files, const std::string& stage) {
  for (int count = 1;; ++count) {
    Contents contents(files, keys_, worker_pool_);
    const absl::Status flaw = contents.Check(stage);
    WEIR_TRY(worker_pool_.status());
    if (flaw.ok()) return std::optional(std::move(contents));
    spdlog::warn("{}", std::string(flaw.message()));
    if (!IsFailedRead(flaw) || count == kReadTryCount) {
      excluded_[contents.bad_path()] = flaw;
      return std::nullopt;
    }
    WEIR_TRY(worker_pool_.Sleep(kReadPause));
  }
}

absl::StatusOr<Catalog> PointsToLoad::ReadCatalog() const {
  absl::StatusOr<Catalog> catalog = Catalog::Read(folder_);
  WEIR_TRY(catalog.status());
  const absl::StatusOr<FolderId> id = folder_.ReadId();
  WEIR_TRY(id.status());
  if (catalog->HasOtherClusterThan(id->cluster)) {
    return absl::FailedPreconditionError(
        folder_.path() + " also has files of another cluster's backup; move those away");
  }
  for (const auto& [path, flaw] : excluded_) catalog->Exclude(path, flaw);
  return catalog;
}

absl::StatusOr<Trail> PointsToLoad::ReadTrail(const log::Phase& phase) const {
  return Trail::Read(folder_, phase.point.number,
                     [this](const std::string& path) { return excluded_.contains(path); });
}

absl::StatusOr<std::vector<Contents::File>> PointsToLoad::FilesOf(const log::Phase& loading) const {
  const uint64_t target = loading.target.number;
  if (loading.anew) {
    const absl::StatusOr<Catalog> catalog = ReadCatalog();
    WEIR_TRY(catalog.status());
    absl::StatusOr<Catalog::Plan> plan = catalog->PlanRestore(keys_, target);
    if (plan.ok() && plan->point == target) return std::move(plan->files);
  } else {
    const absl::StatusOr<Trail> trail = ReadTrail(loading);
    WEIR_TRY(trail.status());
    if (trail->LeadsTo(target)) return trail->Files(keys_, target);
  }
  return absl::DataLossError(
      fmt::format("{} lacks whole files for the point {}", folder_.path(), FormatTime(target)));
}

}  // namespace weir::backup
