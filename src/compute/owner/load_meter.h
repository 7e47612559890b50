#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include <map>
#include "common/base/keys.h"
#include "common/io/loop/loop.h"
#include "compute/owner/load_watch.h"
#include "protocol/wire/owner_calls.h"

namespace weir::owner {

// Counts a range's requests and samples their keys, so that the planner can split it by load.
class LoadMeter {
 public:
  LoadMeter(io::Loop& loop, LoadWatch& watch) : loop_(loop), watch_(watch) {}

  void CountWrite(std::string_view key) { Count(writes_, key); }
  void CountRead(std::string_view key) { Count(reads_, key); }
  void CountScan(std::string_view start, std::string_view end) { Count(reads_, start, end); }

  uint64_t writes() const { return writes_; }
  uint64_t reads() const { return reads_; }

  // Empty if too few of the sampled keys are inside the bounds.
  std::string MedianKey(const Bounds& bounds) const {
    if (bounds != bounds_) {
      bounds_ = bounds;
      median_ = FindMedian();
    }
    return median_;
  }

  wire::HotKeys::Reply HotKeys(const Bounds& bounds) const {
    wire::HotKeys::Reply reply;
    std::map<std::string_view, uint32_t> counts;
    for (const std::string& key : samples_) {
      if (bounds.Contains(key)) ++counts[key];
    }
    for (const auto& [key, count] : counts) {
      reply.sample_count += count;
      if (count >= kHotCountMin) reply.keys.push_back({std::string(key), count});
    }
    std::ranges::sort(reply.keys, std::greater(), &wire::HotKeys::Key::count);
    return reply;
  }

 private:
  static constexpr size_t kSampleCount = 128;
  static constexpr uint32_t kHotCountMin = 6;

  void Count(uint64_t& total, std::string_view key, std::optional<std::string_view> scan_end = {}) {
    ++total;
    if (gap_-- > 0) return;
    gap_ = loop_.Random() % watch_.gap_max();
    watch_.Note(key, scan_end, gap_ + 1);
    if (samples_.size() < kSampleCount) samples_.emplace_back();
    samples_[sampled_++ % kSampleCount] = key;
    // Not when it is asked for, since one turn asks all the lane's ranges.
    if (sampled_ % (kSampleCount / 2) == kSampleCount / 4) median_ = FindMedian();
  }

  std::string FindMedian() const {
    std::vector<std::string_view> keys(samples_.begin(), samples_.end());
    for (const std::string_view key : keys) __builtin_prefetch(key.data());
    std::erase_if(keys, [&](std::string_view key) { return !bounds_.Contains(key); });
    if (keys.size() < kSampleCount / 4) return "";
    const auto median = keys.begin() + std::ssize(keys) / 2;
    std::ranges::nth_element(keys, median);
    return std::string(*median);
  }

  io::Loop& loop_;
  LoadWatch& watch_;
  uint64_t writes_ = 0;
  uint64_t reads_ = 0;
  uint64_t gap_ = 0;
  uint64_t sampled_ = 0;
  std::vector<std::string> samples_;
  mutable Bounds bounds_;
  mutable std::string median_;
};

}  // namespace weir::owner
