#pragma once

#include "client/feed/feed_cursor.h"
#include "commands/backup/continuous/change_sorter.h"
#include "commands/backup/session.h"

namespace weir::backup {

// A cursor of the change feed for all keys, at one instant of all ranges.
class Cut {
 public:
  static absl::StatusOr<Cut> Parse(std::string_view text);

  // The keys, divided as the ranges were.
  std::vector<Bounds> RangesOf(const Bounds& keys) const;
  // The changes to the keys from here to a later cut. False if the feed no longer has them.
  absl::StatusOr<bool> ReadUpTo(const Cut& later, const Bounds& keys, Session& session,
                                ChangeSorter& sorter, Session::PointCount point_count) const;
  client::FeedCursor Narrowed(const Bounds& keys) const;

 private:
  client::FeedCursor cursor_;
};

}  // namespace weir::backup
