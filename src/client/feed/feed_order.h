#pragma once

#include <map>
#include <tuple>

#include "protocol/wire/feed_calls.h"

namespace weir::client {

// Which places were found to lead to places in other streams, so that not each page of a feed has
// to follow the log that far.
class FeedOrder {
 public:
  void Add(const wire::FeedPlace& from, const wire::FeedPlace& to) {
    if (last_.size() >= kEntryCountMax) last_.clear();
    Position& last = last_[{from.stream, to.stream, to.position}];
    last = std::max(last, from.position);
  }

  bool Leads(const wire::FeedPlace& from, const wire::FeedPlace& to) const {
    const auto found = last_.find({from.stream, to.stream, to.position});
    return found != last_.end() && from.position <= found->second;
  }

 private:
  static constexpr size_t kEntryCountMax = 16384;

  std::map<std::tuple<log::StreamId, log::StreamId, Position>, Position> last_;
};

}  // namespace weir::client
