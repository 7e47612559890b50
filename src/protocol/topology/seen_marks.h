#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <string>

#include "common/base/codec.h"

namespace weir {

// How one process of a memory node began. See docs/formats/etcd.md.
struct Beginning {
  Fixed64 pair_id;
  uint64_t start = 0;
  Fixed64 boot_id;  // 0 if neither it nor the next is known, as with release 0.4.1.
  uint64_t journal_end = 0;
  WEIR_FIELDS(pair_id, start, boot_id, journal_end)

  bool operator==(const Beginning&) const = default;
};

// What a compute node remembers of the memory nodes' marks in etcd. If etcd goes back in time
// together with a disk, only this shows that the disk is old: a process then begins with less than
// the one before it had marked. Thread-safe.
class SeenMarks {
 public:
  // A restored etcd may show any earlier mark.
  void NoteMark(const std::string& node, const Beginning& process, uint64_t durable_end);
  // It has just answered, so it is the latest even if its clock has gone back.
  void NoteRunning(const std::string& node, const Beginning& process);

  // Whether the node's disk is known to have gone back in time since that boot id.
  bool WentBackSince(const std::string& node, uint64_t boot_id) const;
  // How much of its journal the node's latest process has marked.
  uint64_t MarkedEnd(const std::string& node) const;

 private:
  struct Past {
    Beginning latest;
    uint64_t marked_end = 0;      // By that process.
    std::deque<uint64_t> starts;  // Of the last few.
    std::deque<uint64_t>
        boot_ids_since;  // Likewise, since its disk went back; empty if it never did.

    void Succeed(const Beginning& next);
  };

  mutable std::mutex mutex_;
  std::map<std::string, Past> by_node_;
};

}  // namespace weir
