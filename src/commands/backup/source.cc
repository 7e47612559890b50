#include "commands/backup/source.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "commands/backup/progress.h"
#include "common/base/check.h"
#include "common/base/units.h"

namespace weir::backup {

absl::StatusOr<Source> Source::Open(const Options& options, WorkerPool& worker_pool) {
  Source source(options, worker_pool);
  std::error_code absent;
  if (options.path != "-" && std::filesystem::is_directory(options.path, absent)) {
    absl::StatusOr<Catalog> catalog = Catalog::Read(Folder(options.path, worker_pool));
    WEIR_TRY(catalog.status());
    if (const auto point =
            options.until ? catalog->FindMistimed(options.keys, *options.until) : std::nullopt) {
      return absl::FailedPreconditionError(
          fmt::format("{0} has no point near {1}, and the backup's clock has gone back. It read "
                      "about that time "
                      "at the point named {2}. If it was right then, give --until {2}",
                      options.path, FormatTime(*options.until), FormatTime(*point)));
    }
    source.catalog_ = std::make_unique<Catalog>(*std::move(catalog));
    return source;
  }
  absl::StatusOr<InputFile> file = InputFile::Open(options.path, worker_pool);
  WEIR_TRY(file.status());
  if (options.until) {
    return file->Blame(absl::InvalidArgumentError("--until needs the folder of `weir backup`"));
  }
  source.dump_ = std::make_shared<const InputFile>(*std::move(file));
  return source;
}

std::string Source::DescribePart() const {
  return options_->keys == Bounds{} ? "" : " (only " + DescribeKeys(options_->keys) + ")";
}

absl::Status Source::CheckRestorable() const {
  if (catalog_) return catalog_->CheckSettled(options_->keys, options_->until.value_or(kEndOfTime));
  if (dump_->is_on_disk()) return dump_->Blame(dump_->ReaderAt({}).Start().status());
  return dump_->Blame(absl::InvalidArgumentError(
      "a dump is checked to its end before any of it is loaded, so save it to a file first"));
}

absl::StatusOr<Contents> Source::Check() {
  if (catalog_) return CheckFolder();
  Contents contents({{.path = options_->path, .opened = dump_}}, options_->keys, *worker_pool_);
  WEIR_TRY(contents.Check("Checking the dump"));
  time_ = DescribeTime(contents.taken_at());
  return contents;
}

// Even a refusal names only a point whose files have all been read.
absl::StatusOr<Contents> Source::CheckFolder() {
  while (true) {
    absl::StatusOr<Catalog::Plan> plan =
        catalog_->PlanRestore(options_->keys, options_->until.value_or(kEndOfTime));
    WEIR_TRY(plan.status());
    point_ = plan->point;
    time_ = FormatTime(point_);
    Contents contents(std::move(plan->files), options_->keys, *worker_pool_);
    const absl::Status flaw = contents.Check("Checking the backup as of " + time_);
    WEIR_TRY(worker_pool_->status());
    if (flaw.ok()) {
      WEIR_TRY(plan->refusal);
      return contents;
    }
    spdlog::warn("{}", std::string(flaw.message()));
    catalog_->Exclude(contents.bad_path(), flaw);
  }
}

// A restore needs no right to write to the folder.
void Source::BeginLoading(const std::string& cluster_id) const {
  if (dump_) return;
  const absl::Status marked =
      Folder(name(), *worker_pool_).Touch(names::Resume(cluster_id, options_->keys, point_));
  if (marked.ok()) return;
  spdlog::warn("{}; so if this is interrupted, --keep may drop its point before it is resumed",
               std::string(marked.message()));
}

void Source::EndLoading(const std::string& cluster_id) const {
  if (dump_) return;
  Folder(name(), *worker_pool_)
      .Remove(names::Resume(cluster_id, options_->keys, point_))
      .IgnoreError();
}

Summary Source::VerifyRest(const Contents& contents) const {
  if (dump_) {
    return fmt::format("{} is whole: {}{}, as of {}.", name(),
                       DescribeRows(contents.row_count(), contents.rows_size()), DescribePart(),
                       time_);
  }
  if (!options_->until) {
    const absl::StatusOr<Catalog::Plan> plan = catalog_->PlanRestore(options_->keys, kEndOfTime);
    WEIR_TRY(plan.status());
    const absl::Status flaw = catalog_->CheckOtherFiles(options_->keys, *plan, *worker_pool_);
    WEIR_TRY(worker_pool_->status());
    if (!flaw.ok()) {
      return absl::DataLossError(fmt::format("{}. The last point, {}, can still be restored",
                                             std::string(flaw.message()), time_));
    }
  }
  return fmt::format("{} is whole as of {}, which takes {} of rows{}. Its first point is {}.",
                     name(), time_, FormatSize(contents.rows_size()), DescribePart(),
                     FormatTime(catalog_->Points(options_->keys).front()));
}

Summary Verify(const Options& options, WorkerPool& worker_pool) {
  absl::StatusOr<Source> source = Source::Open(options, worker_pool);
  WEIR_TRY(source.status());
  const absl::StatusOr<Contents> contents = source->Check();
  WEIR_TRY(contents.status());
  return source->VerifyRest(*contents);
}

}  // namespace weir::backup
