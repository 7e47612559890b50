#pragma once

// The two clusters share only the folder. So a promotion puts a request there, and the old
// primary's backup demotes its cluster, takes a last point and answers. Before the secondary
// becomes writable it leaves a notice, which names it as the one successor. That may also order a
// demotion, which a backup heeds once, whenever it can. All are for one term of the primary, and
// count only in a folder that has the switch secret.

#include "commands/backup/continuous/points.h"

namespace weir::backup {

// The promotion's end.
class Messenger {
 public:
  Messenger(const Folder& folder, std::string own_cluster, WorkerPool& worker_pool)
      : folder_(folder), own_cluster_(std::move(own_cluster)), worker_pool_(worker_pool) {}

  // Says why no answer can come, if that is plain without asking.
  absl::Status CheckListens() const;
  // Returns a point with all of the demoted primary's writes. The request ends with the call. The
  // backup tries again after a failure, which this waits for unless it `takes_no`.
  absl::StatusOr<uint64_t> Ask(Duration patience, bool takes_no);
  // Whether that answer says that a backup into another folder had demoted it first.
  bool was_replaced() const { return was_replaced_; }
  // Whether its backup has reported since that it was made writable again.
  bool IsAnswerVoid() const;
  // Succeeds if the notice names this cluster afterwards. AlreadyExists if it names another.
  absl::Status LeaveNotice(bool demotes) const;
  // Of any secondary. True if that cannot be told.
  bool HasNotice() const;

 private:
  const Folder& folder_;
  const std::string own_cluster_;
  WorkerPool& worker_pool_;
  uint64_t answered_term_ = 0;
  bool was_replaced_ = false;
};

// The backup's end. It goes on until the worker pool stops, and only warns of any trouble.
absl::Status HeedPromotions(const Folder& folder, const std::string& share,
                            const control::Access& access, Points& points, WorkerPool& worker_pool);

}  // namespace weir::backup
