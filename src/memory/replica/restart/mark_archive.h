#pragma once

#include <absl/container/btree_map.h>

#include <mutex>

#include "common/io/disk/disk.h"
#include "memory/replica/restart/stored.h"

namespace weir::replica {

// The older removal marks of a node, together in one file in place of a checkpoint each.
// Find() is thread-safe. The other calls must not overlap with each other.
class MarkArchive {
 public:
  static constexpr uint8_t kVersion = 1;

  // All that a freed replica's checkpoint says.
  struct Entry {
    Epoch promised = 0;
    journal::Offset replay_from = 0;
    std::string removal_mark;
    WEIR_FIELDS(promised, replay_from, removal_mark)
  };
  using Entries = absl::btree_map<RangeId, Entry>;

  explicit MarkArchive(io::Disk& disk) : disk_(disk) {}

  // Both block. It is no error if the file is missing or damaged, which leaves generation 0.
  absl::Status Load();
  absl::Status Save();
  // Rises with each save.
  uint64_t generation() const { return generation_; }

  std::optional<Entry> Find(RangeId range);
  const Entries& entries() const { return entries_; }
  void Add(const Entries& entries);
  void Erase(RangeId range);
  void KeepNewest(size_t count);

 private:
  io::Disk& disk_;
  uint64_t generation_ = 0;
  std::mutex mutex_;  // For changes to the entries, and for Find().
  Entries entries_;
};

}  // namespace weir::replica
