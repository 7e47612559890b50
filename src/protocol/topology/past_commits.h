#pragma once

#include <algorithm>
#include <map>
#include <mutex>

#include "common/base/types.h"

namespace weir {

// How far a compute node has seen the logs commit that it no longer serves. Thread-safe.
class PastCommits {
 public:
  using Rank = std::pair<Epoch, Position>;

  void Note(RangeId range, Rank commit) {
    const std::lock_guard lock(mutex_);
    if (latest_.size() >= kCountKept) earlier_ = std::exchange(latest_, {});
    latest_[range] = std::max(latest_[range], commit);
  }

  Rank Of(RangeId range) const {
    const std::lock_guard lock(mutex_);
    const auto in = [&](const auto& map) { return map.contains(range) ? map.at(range) : Rank(); };
    return std::max(in(latest_), in(earlier_));
  }

 private:
  static constexpr size_t kCountKept = 16384;

  mutable std::mutex mutex_;
  std::map<RangeId, Rank> latest_;
  std::map<RangeId, Rank> earlier_;
};

}  // namespace weir
