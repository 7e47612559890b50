#pragma once

#include "commands/backup/backup.h"
#include "commands/backup/secondary/phases.h"
#include "commands/backup/secondary/point_loader.h"
#include "commands/backup/secondary/points_to_load.h"

namespace weir::backup {

// Fails for a folder that is no backup's, or is that cluster's own.
absl::StatusOr<FolderId> IdOfOthersFolder(const Folder& folder, const Target& target);

// Takes a cluster that follows a folder from point to point. It never makes it writable.
class Conductor {
 public:
  enum class Outcome : uint8_t {
    kMoved,         // There may be more to do at once.
    kAwaitsOthers,  // Other processes have yet to load their keys.
    kNoPoint,       // The folder has nothing to load.
  };

  Conductor(const Target& target, const Options& options, WorkerPool& worker_pool)
      : target_(target), options_(options), worker_pool_(worker_pool) {}

  // As IdOfOthersFolder(). It must come before any other use of the folder.
  absl::StatusOr<FolderId> OpenFolder();

  Phases& phases() { return phases_; }
  const log::Phase& phase() const { return phases_.phase(); }
  const Folder& folder() const { return folder_; }
  PointsToLoad& points() { return points_; }

  // Whether all keys are loaded, but are not shown yet. Step() then needs no folder.
  bool is_changing_over() const;
  // Only if it `may_go_back` does it replace a half-loaded point that it lacks files for by an
  // earlier one. Two processes that both did so could undo each other's work for ever.
  absl::StatusOr<Outcome> Step(bool may_go_back);
  // Undoes a half-loaded point, unless another process ends that load soon. It needs no folder, but
  // phases().shows_point().
  absl::Status FallBack();

 private:
  absl::Status Load(const Contents& contents);
  absl::Status LoadContents(const log::Phase& loading, const Contents& contents);
  absl::Status UndoLoad();
  using Job = absl::FunctionRef<absl::Status(PointLoader&, const Bounds&)>;
  absl::Status RunJobs(const log::Phase& loading, const std::vector<Bounds>& stretches,
                       Progress* progress, Job job);

  const Target& target_;
  const Options& options_;
  WorkerPool& worker_pool_;
  Folder folder_{options_.path, worker_pool_};
  Phases phases_{target_, worker_pool_};
  PointsToLoad points_{folder_, options_.keys, worker_pool_};
  std::deque<Session> sessions_;  // One for each job.
};

}  // namespace weir::backup
