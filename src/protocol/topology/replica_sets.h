#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <string>
#include <vector>

namespace weir {

// The replica sets that a memory node's copies have, by their own logs. Thread-safe.
class ReplicaSets {
 public:
  using Members = std::vector<std::string>;
  static constexpr uint64_t kVersionAtStart = 1;

  // `counted` is one copy's part in it. Without members it has none.
  void Change(Members& counted, const Members& members) {
    if (counted == members) return;
    const std::lock_guard lock(mutex_);
    if (!members.empty() && ++copy_counts_[members] == 1) ++version_;
    if (!counted.empty() && --copy_counts_[counted] == 0) {
      copy_counts_.erase(counted);
      ++version_;
    }
    if (members.empty()) NoteFreed(counted);
    counted = members;
  }

  // Rises whenever All() or Freed() changes. It is never 0.
  uint64_t version() const { return version_; }
  std::vector<Members> All() const {
    const std::lock_guard lock(mutex_);
    std::vector<Members> sets;
    sets.reserve(copy_counts_.size());
    for (const auto& [members, count] : copy_counts_) sets.push_back(members);
    return sets;
  }
  // The last sets of the latest copies that have gone, each with the version at which one last did.
  // The empty set stands for all that are forgotten, by the node's start or for lack of room.
  std::map<Members, uint64_t> Freed() const {
    const std::lock_guard lock(mutex_);
    return freed_;
  }

 private:
  static constexpr size_t kFreedCountMax = 256;

  void NoteFreed(const Members& members) {
    freed_[members] = ++version_;
    if (freed_.size() <= kFreedCountMax) return;
    const auto oldest = std::ranges::min_element(std::next(freed_.begin()), freed_.end(), {},
                                                 [](const auto& set) { return set.second; });
    freed_.begin()->second = oldest->second;
    freed_.erase(oldest);
  }

  std::atomic<uint64_t> version_ = kVersionAtStart;
  mutable std::mutex mutex_;
  std::map<Members, size_t> copy_counts_;
  std::map<Members, uint64_t> freed_ = {{Members(), kVersionAtStart}};
};

}  // namespace weir
