#pragma once

#include <absl/status/statusor.h>

#include <span>

#include "protocol/wire/feed_calls.h"

namespace weir::replica {

// What some records of a stream mean for one reader.
struct Changes {
  wire::ReadFeed::Reply reply() const {
    return {entries.view(), next, split_stream, split_key, /*at_end=*/false, checksum, {at_link}};
  }

  Buffer entries;
  wire::FeedPlace next;
  log::StreamId split_stream = 0;
  std::string split_key;
  uint64_t checksum = 0;
  bool at_link = false;
};

// Each run starts with a record, and the first not after the reader's place. Only the last may end
// inside one. InvalidArgument if no record starts at that place, or one of another history.
absl::StatusOr<Changes> FindChanges(const wire::ReadFeed& read,
                                    std::span<const std::string_view> runs);

// The record that stands at FeedPlace::kSealed of a stream whose keys a join has taken. `time` is
// that of the range that they came to.
std::string LinkRecord(const wire::FeedPlace& behind_join, UnixMs time);

}  // namespace weir::replica
