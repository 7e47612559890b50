#pragma once

#include <map>

#include "commands/backup/continuous/folder.h"

namespace weir::backup {

// When the points of all processes have appeared in the folder, by this one's monotonic clock.
class Sightings {
 public:
  // The times in the names of the points' files, from a listing between those two instants.
  void Note(const std::vector<UnixMs>& files, Instant began, Instant ended);

  // When the point was still absent. Nothing if it was there from the start.
  std::optional<Instant> LastAbsent(UnixMs point) const;
  // The points after the result are known to have appeared at most that long before this one.
  UnixMs RecentAfter(UnixMs point, Duration time) const;
  // Of all that were ever seen.
  uint64_t count() const { return count_; }

 private:
  struct Sighting {
    std::optional<Instant> absent;
    Instant present;
  };

  std::map<UnixMs, Sighting> files_;  // Each is named after the point before its own.
  std::optional<Instant> listed_at_;
  uint64_t count_ = 0;
};

}  // namespace weir::backup
