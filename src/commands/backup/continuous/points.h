#pragma once

#include "commands/backup/continuous/folder.h"
#include "commands/backup/continuous/sightings.h"
#include "commands/backup/session.h"

namespace weir::backup {

// One instant of the whole store.
struct Point {
  UnixMs time = 0;  // Just after that instant, and later than that of the point before.
  std::string cursor;
  WEIR_FIELDS(time, cursor)

  // What the clock read just after that instant, which is less than `time` once a clock has been
  // ahead. Only Points::After() gives it.
  std::optional<UnixMs> clock;
};

// The one sequence of points that all processes of a backup follow. Any of them may add to it: a
// point's file is named after the point before, and only one writer can create it. Thread-safe.
class Points {
 public:
  static constexpr Duration kPeriod = 2s;

  // `share` is this process's. New points come after `reached`, even if the earlier ones' files
  // have gone.
  Points(const Folder& folder, const std::string& share, UnixMs reached, const Target& target,
         WorkerPool& worker_pool);

  // Adds a point whose instant lies within the call.
  absl::StatusOr<Point> Take();
  // Adds one whenever no other process has in time, until the worker pool stops.
  absl::Status KeepTaking();
  // The first later one that the folder still has, if any.
  absl::StatusOr<std::optional<Point>> After(UnixMs time);

  // As in Sightings.
  std::optional<Instant> LastAbsent(UnixMs point);
  absl::StatusOr<UnixMs> RecentAfter(UnixMs point, Duration time);
  uint64_t count();

 private:
  absl::StatusOr<std::vector<UnixMs>> List();
  absl::StatusOr<Point> TryToTake();

  const Folder& folder_;
  const std::string share_;
  const UnixMs reached_;
  WorkerPool& worker_pool_;
  std::mutex mutex_;  // For the session and the draft.
  Session session_;
  std::mutex sightings_mutex_;  // Held through each listing.
  Sightings sightings_;
};

}  // namespace weir::backup
