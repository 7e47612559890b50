#pragma once

#include "commands/backup/backup.h"
#include "commands/backup/continuous/ages.h"
#include "commands/backup/continuous/base_copy.h"
#include "commands/backup/continuous/catalog.h"
#include "commands/backup/continuous/change_sorter.h"

namespace weir::backup {

// Writes one share of a backup: the changes to its keys from each point to the next, and beside
// them a new base now and then. Each file is on disk before a record names it, so the process may
// be killed at any time.
class Recorder {
 public:
  Recorder(const Folder& folder, const Target& target, const Options& options, Points& points,
           WorkerPool& worker_pool, UnixMs whole_until);

  // Carries on from what the folder holds. Once `is_stopping`, it takes one more point, and
  // returns once that or a later one can be restored, or needs only shares that do not run.
  absl::Status Run(absl::FunctionRef<bool()> is_stopping);

  // The last point to which these keys can be restored, or 0. That needs the other shares too.
  UnixMs restorable_until() const { return reach_.point; }
  // That point's age. If it is from before the start, the age may be greater. Thread-safe.
  Duration lag() const { return Now() - reached_at_.load(); }
  Ages& ages() { return ages_; }
  // Of the stop's point. The first is thread-safe.
  bool has_taken_last() const { return last_ != kEndOfTime; }
  bool has_saved_last() const { return whole_until_ >= last_; }
  bool can_restore_last() const { return reach_.point >= last_; }
  // Says which share keeps the saved points from being restored, and what to do.
  std::string BlameLaggard() const;

 private:
  absl::Status Resume();
  absl::Status StartGeneration(const Point& point, std::string_view reason);
  absl::Status StartAnew(std::string_view reason);
  absl::Status CopyBase(BaseRecord base);
  absl::Status RecordBase();
  absl::Status SaveProgress(const Point& point);
  absl::Status NoteWhole();
  absl::StatusOr<bool> HasLostFiles();
  absl::Status RemoveUnrecordedGenerations();
  void NoteReach();
  absl::Status AdvanceTo(const Point& point);
  absl::StatusOr<bool> SaveChanges(const Point& point);
  absl::Status RenewBaseIfDue(const BaseRecord& base);
  std::string Generation() const { return names::Generation(share_, record_.generation); }

  const Folder& folder_;
  const Target& target_;
  const Options& options_;
  Points& points_;
  WorkerPool& worker_pool_;
  const std::string share_;
  // One of each for each job.
  std::deque<Session> sessions_;
  std::deque<ChangeSorter> sorters_;
  ShareRecord record_;
  std::unique_ptr<BaseCopy> base_;
  UnixMs whole_until_;  // Of this share alone.
  std::atomic<UnixMs> last_ = kEndOfTime;
  Catalog::Reach reach_;
  std::atomic<Instant> reached_at_;
  Instant next_warning_;
  Instant next_listing_;
  Ages ages_;
};

}  // namespace weir::backup
