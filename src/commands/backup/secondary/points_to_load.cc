#include "commands/backup/secondary/points_to_load.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "commands/backup/secondary/trail.h"

namespace weir::backup {

using Kind = log::Phase::Kind;

absl::StatusOr<std::optional<log::Phase>> PointsToLoad::After(const log::Phase& phase,
                                                              Epoch spoiled, UnixMs lowest) {
  const bool is_loading = phase.kind == Kind::kLoading;
  const bool can_build = phase.point.number != 0 && spoiled == 0 && !(is_loading && phase.anew);
  const auto reach = Catalog::FindReach(folder_, Bounds{}, kEndOfTime);
  WEIR_TRY(reach.status());
  while (true) {
    log::Phase next{phase.number + 1, Kind::kLoading, phase.primary, phase.point};
    if (can_build) {
      const absl::StatusOr<Trail> trail = Trail::Read(folder_, phase.point.number, excluded_);
      WEIR_TRY(trail.status());
      // The changes must include all those that are half loaded.
      if (!is_loading || trail->LastPoint() >= phase.target.number)
        next.target.number = trail->LastPoint();
    }
    const bool has_all = can_build && (!is_loading || next.target.number != 0) &&
                         reach->point <= std::max(next.target.number, phase.point.number);
    if (!has_all && reach->point >= lowest) {
      const absl::StatusOr<Catalog> catalog = ReadCatalog();
      WEIR_TRY(catalog.status());
      const std::vector<UnixMs> points = catalog->Points(Bounds{});
      const UnixMs had = can_build && !is_loading ? phase.point.number : 0;
      if (!points.empty() && points.back() > std::max(next.target.number, had)) {
        next.target.number = points.back();
        next.anew = std::max<Epoch>(spoiled, 1);
      }
    }
    passed_over_ = reach->point > std::max(next.target.number, phase.point.number);
    if (next.target.number == 0 || next.target.number < lowest) return std::nullopt;
    next.target = {phase.primary, 0, next.target.number, next.target.number};
    const size_t excluded_count = excluded_.size();
    absl::Status flaw = ContentsOf(next).status();
    if (flaw.ok()) return next;
    if (excluded_.size() == excluded_count) return flaw;
  }
}

absl::StatusOr<const Contents*> PointsToLoad::ContentsOf(const log::Phase& loading) {
  const std::tuple span(loading.anew ? 0 : loading.point.number, loading.target.number);
  while (!checked_ || checked_->span != span) {
    Release();
    // A lock that was held for each point would leave --keep no time to drop anything.
    io::FileDescriptor hold = loading.anew ? folder_.HoldForRestore() : io::FileDescriptor();
    auto files = FilesOf(loading);
    WEIR_TRY(files.status());
    Contents contents(*std::move(files), keys_, worker_pool_);
    const absl::Status flaw = contents.Check(
        loading.anew ? "Checking the backup as of " + FormatTime(loading.target.number) : "");
    WEIR_TRY(worker_pool_.status());
    if (flaw.ok()) {
      checked_.emplace(Checked{span, std::move(hold), std::move(contents)});
    } else {
      spdlog::warn("{}", std::string(flaw.message()));
      excluded_.insert(contents.bad_path());
    }
  }
  return &checked_->contents;
}

absl::StatusOr<Catalog> PointsToLoad::ReadCatalog() const {
  absl::StatusOr<Catalog> catalog = Catalog::Read(folder_);
  WEIR_TRY(catalog.status());
  for (const std::string& path : excluded_)
    catalog->Exclude(path, absl::DataLossError(path + " is damaged"));
  return catalog;
}

absl::StatusOr<std::vector<Contents::File>> PointsToLoad::FilesOf(const log::Phase& loading) const {
  if (loading.anew) {
    const absl::StatusOr<Catalog> catalog = ReadCatalog();
    WEIR_TRY(catalog.status());
    absl::StatusOr<Catalog::Plan> plan = catalog->PlanRestore(keys_, loading.target.number);
    if (plan.ok() && plan->point == loading.target.number) return std::move(plan->files);
  } else {
    const absl::StatusOr<Trail> trail = Trail::Read(folder_, loading.point.number, excluded_);
    WEIR_TRY(trail.status());
    if (trail->LeadsTo(loading.target.number)) return trail->Files(keys_, loading.target.number);
  }
  return absl::DataLossError(fmt::format("{} lacks whole files for the point {}", folder_.path(),
                                         FormatTime(loading.target.number)));
}

}  // namespace weir::backup
