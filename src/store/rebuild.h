#pragma once

#include "store/run_job.h"

namespace weir::store {

// For Tree::PlanRebuild(). Its output replaces the runs of `files`.
class RunRebuild final : public Rebuild {
 public:
  // `files` is not without runs.
  RunRebuild(Folder& folder, std::shared_ptr<const FileSet> files, Position position,
             RunWriter::Setting setting);
  ~RunRebuild() override { folder_.chores.Dispose(std::move(writer_)); }

  const std::optional<Bounds>& rest() const override { return rest_; }
  Position position() const override { return position_; }
  absl::StatusOr<uint64_t> AddOwn() override;
  absl::StatusOr<uint64_t> Add(const Salvage& salvage, Position position) override;

  // Requires that it is finished.
  Change TakeChange();

 private:
  Folder& folder_;
  const std::shared_ptr<const FileSet> files_;
  const Position version_max_;
  Position position_;
  std::optional<Bounds> rest_;
  std::unique_ptr<RunWriter> writer_;
};

}  // namespace weir::store
