#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "client/reads/reads.h"
#include "protocol/wire/feed_calls.h"

namespace weir::client {

// For each stream, the place up to which it is to be read.
using FeedHeads = absl::flat_hash_map<log::StreamId, wire::FeedPlace>;

// Sends a wire::PollFeed to each lane that the routes name for an interval. If their ranges do not
// cover it exactly, it goes through the interval from lane to lane, and so learns the routes.
//
// It never fails. A stream whose range could not be reached is just left out.
class FeedPoll {
 public:
  // `on_done` never runs inside Start(), and may destroy the poll or start it again.
  FeedPoll(Reads& reads, Bounds interval, Task on_done)
      : reads_(reads),
        interval_(std::move(interval)),

        on_done_(std::move(on_done)) {}

  using Purpose = wire::PollFeed::Purpose;
  void Start(Purpose purpose);
  FeedHeads& heads() { return heads_; }
  const FeedHeads& heads() const { return heads_; }
  // If an owner has found that the user may not read the whole interval.
  const std::optional<std::string>& denial() const { return denial_; }

 private:
  void Ask(const std::string& key);
  void Note(const rpc::Result<wire::PollFeed::Reply>& result);
  void WalkFrom(std::string key);

  Reads& reads_;
  const Bounds interval_;
  FeedHeads heads_;
  std::optional<std::string> denial_;
  Task on_done_;
  Purpose purpose_ = Purpose::kLook;
  bool failed_ = false;
  size_t unanswered_count_ = 0;
  uint64_t edges_ = 0;  // 0 once the answers cover the interval.
  std::map<std::string, std::string>
      ends_;  // Of the ranges that the walk has met, by their starts.
  Lifetime lifetime_;
};

}  // namespace weir::client
