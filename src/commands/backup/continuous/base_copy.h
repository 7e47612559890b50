#pragma once

#include <deque>
#include <thread>

#include "commands/backup/continuous/cut.h"
#include "commands/backup/continuous/points.h"

namespace weir::backup {

// Copies what a base lacks, on threads of its own. It reads the latest rows, so it holds no
// snapshot.
//
// A page counts only once the feed has led from its mark to a point that the share has saved. All
// later points of the generation follow from that one, so they are of the page's history.
class BaseCopy {
 public:
  struct Setting {
    const Folder& folder;
    const Target& target;
    Points& points;
    size_t job_count = 0;
    uint64_t rate = 0;
  };

  BaseCopy(const Setting& setting, std::string generation, BaseRecord record);
  ~BaseCopy() { cancelled_ = true; }

  // Records the files whose pages count as of that saved point, and in the end that the base is
  // finished. False if some page never will: a new copy must then go on from record().
  absl::StatusOr<bool> RecordUpTo(const Point& saved, Session& session);
  const BaseRecord& record() const { return record_; }

 private:
  class Job;

  // Pages that one job has read in a row.
  struct Batch {
    std::optional<uint64_t> file;  // Unless they have no rows.
    uint64_t rows_size = 0;
    std::map<size_t, std::optional<Bounds>> unread;  // What they leave of their sections.
    std::vector<client::FeedCursor> marks;           // Without those that lead to another.
  };

  absl::StatusOr<UnixMs> Run();
  // Gives up the marks that lead to the cut.
  absl::StatusOr<Session::Way> FollowMarks(Batch& batch, const Cut& cut, Session& session) const;
  void Add(const Batch& batch);
  absl::Status WriteRecord();

  const Setting setting_;
  const std::string generation_;
  const std::vector<Bounds> sections_;  // Each is read by one job.
  std::atomic<size_t> next_section_ = 0;
  std::atomic<uint64_t> last_file_;
  RateLimit limit_;
  std::atomic<bool> cancelled_ = false;
  WorkerPool worker_pool_{cancelled_};

  // Only for the caller's thread.
  BaseRecord record_;
  std::vector<std::optional<Bounds>> unread_;  // By section.
  std::deque<Batch> waiting_;
  UnixMs blocked_at_ = 0;  // The point that the first of those was last found to be past.

  std::mutex mutex_;  // For the next two.
  std::vector<Batch> written_;
  absl::StatusOr<UnixMs> read_by_ = kEndOfTime;  // A point that was taken after the last page.
  std::jthread thread_;
};

}  // namespace weir::backup
