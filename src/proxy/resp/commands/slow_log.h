#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "common/base/types.h"

namespace weir::resp {

// The latest commands of a process that waited long for the store. Thread-safe.
class SlowLog {
 public:
  static constexpr size_t kEntryCountMax = 128;
  static constexpr size_t kWordSizeMax = 128;

  struct Entry {
    int64_t id = 0;
    int64_t unix_seconds = 0;
    Duration wait{};
    std::vector<std::string> words;
    std::string client_address;
    std::string client_name;
  };

  // No wait is slow if it is negative.
  int64_t threshold_us() const { return threshold_us_.load(std::memory_order_relaxed); }
  void set_threshold_us(int64_t threshold_us) { threshold_us_ = threshold_us; }
  bool IsSlow(Duration wait) const {
    return static_cast<uint64_t>(wait / 1us) >= static_cast<uint64_t>(threshold_us());
  }

  // It gives the entry its id.
  void Add(Entry entry) {
    const std::lock_guard lock(mutex_);
    entry.id = next_id_++;
    entries_.push_front(std::move(entry));
    if (entries_.size() > kEntryCountMax) entries_.pop_back();
  }
  // The latest first.
  std::deque<Entry> entries() const {
    const std::lock_guard lock(mutex_);
    return entries_;
  }
  void Clear() {
    const std::lock_guard lock(mutex_);
    entries_.clear();
  }

 private:
  std::atomic<int64_t> threshold_us_ = 50'000;
  mutable std::mutex mutex_;
  std::deque<Entry> entries_;
  int64_t next_id_ = 0;
};

}  // namespace weir::resp
