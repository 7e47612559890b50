#pragma once

#include <set>

#include "commands/backup/continuous/catalog.h"
#include "protocol/log/secondary.h"

namespace weir::backup {

// Finds in a backup's folder what a secondary is to load next, and the files for one process's
// keys. A file that fails its check is left out of all choices, until Forgive().
class PointsToLoad {
 public:
  PointsToLoad(const Folder& folder, Bounds keys, WorkerPool& worker_pool)
      : folder_(folder), keys_(std::move(keys)), worker_pool_(worker_pool) {}

  // The phase that loads the last whole point, if that is `lowest` or later. Its files have been
  // checked. It builds on the point that is shown if it can, and loads all keys anew otherwise.
  absl::StatusOr<std::optional<log::Phase>> After(const log::Phase& phase, Epoch spoiled,
                                                  UnixMs lowest);
  // DataLoss if files are missing or damaged. The result lasts until the next call or Release().
  absl::StatusOr<const Contents*> ContentsOf(const log::Phase& loading);
  void Release() { checked_.reset(); }
  void Forgive() { excluded_.clear(); }

  // Whether the last After() has passed over a point that the folder claims to have.
  bool passed_over() const { return passed_over_; }

 private:
  struct Checked {
    std::tuple<UnixMs, UnixMs> span;  // From 0 if it is anew.
    io::FileDescriptor hold;
    Contents contents;
  };

  absl::StatusOr<Catalog> ReadCatalog() const;
  absl::StatusOr<std::vector<Contents::File>> FilesOf(const log::Phase& loading) const;

  const Folder& folder_;
  const Bounds keys_;
  WorkerPool& worker_pool_;
  std::set<std::string> excluded_;
  std::optional<Checked> checked_;
  bool passed_over_ = false;
};

}  // namespace weir::backup
