#pragma once

#include <map>

#include "commands/backup/continuous/catalog.h"
#include "commands/backup/secondary/choice.h"
#include "commands/backup/secondary/trail.h"

namespace weir::backup {

// Reads from a backup's folder what a secondary could load, and the files for one process's keys.
// A file that fails its check is left out of all offers, until Forgive().
class PointsToLoad {
 public:
  // Of the rows that one phase loads, unless they are of one point or are loaded anew. The values
  // that they replace keep their space until it ends.
  static constexpr uint64_t kStepSizeMax = 8 * kMiB;

  PointsToLoad(const Folder& folder, Bounds keys, WorkerPool& worker_pool)
      : folder_(folder), keys_(std::move(keys)), worker_pool_(worker_pool) {}

  // The phase that loads the next step towards the last whole point, if that is `lowest` or later.
  // Its files have been checked.
  absl::StatusOr<std::optional<log::Phase>> Next(const log::Phase& phase, Epoch spoiled,
                                                 uint64_t lowest);
  // Reads the whole catalog.
  absl::StatusOr<Survey> TakeSurvey(const log::Phase& phase, Epoch spoiled, UnixMs at_least);
  // DataLoss if files are missing or damaged. The result lasts until the next call or Release().
  absl::StatusOr<const Contents*> ContentsOf(const log::Phase& loading);
  void Release() { checked_.reset(); }
  void Forgive() { excluded_.clear(); }

 private:
  struct Checked {
    std::tuple<uint64_t, uint64_t> span;  // From 0 if it is anew.
    io::FileDescriptor hold;
    Contents contents;
  };

  absl::StatusOr<Catalog> ReadCatalog() const;
  absl::StatusOr<Trail> ReadTrail(const log::Phase& phase) const;
  absl::StatusOr<std::vector<Contents::File>> FilesOf(const log::Phase& loading) const;
  // Nothing if one of them has been excluded instead.
  absl::StatusOr<std::optional<Contents>> Check(const std::vector<Contents::File>& files,
                                                const std::string& stage);
  absl::StatusOr<bool> HasWrites(const std::vector<Contents::File>& files);

  const Folder& folder_;
  const Bounds keys_;
  WorkerPool& worker_pool_;
  std::map<std::string, absl::Status> excluded_;  // By their paths.
  std::optional<Checked> checked_;
  size_t step_count_ = 1;  // Of points.
  Instant next_catalog_;
};

}  // namespace weir::backup
