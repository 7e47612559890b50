#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <string>

#include "common/base/codec.h"

namespace weir {

// How far one process of a memory node had its journal. See docs/formats/etcd.md.
struct JournalPoint {
  Fixed64 pair_id;
  uint64_t start = 0;
  uint64_t end = 0;
  WEIR_FIELDS(pair_id, start, end)

  bool operator==(const JournalPoint&) const = default;
};

// What a compute node remembers of the memory nodes' marks in etcd. If etcd goes back in time
// together with a disk, only this shows that the disk is old. Thread-safe.
class SeenMarks {
 public:
  void Note(const std::string& node, const JournalPoint& mark) {
    const std::lock_guard lock(mutex_);
    auto& [latest, previous] = by_node_[node];
    if (mark.start > latest.start) previous = std::exchange(latest, mark);
    if (mark.start == latest.start) latest.end = std::max(latest.end, mark.end);
  }

  // Whether a process began with less than the one before it had marked on the same folders.
  bool ShowOldDisk(const std::string& node, const JournalPoint& began) const {
    const std::lock_guard lock(mutex_);
    const auto found = by_node_.find(node);
    if (found == by_node_.end()) return false;
    const auto& [latest, previous] = found->second;
    const JournalPoint& before = latest.start < began.start ? latest : previous;
    return before.start < began.start && before.pair_id == began.pair_id && began.end < before.end;
  }

 private:
  // Of the last two processes.
  struct Marks {
    JournalPoint latest;
    JournalPoint previous;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Marks> by_node_;
};

}  // namespace weir
