#pragma once

#include <deque>

#include "store/memtable.h"
#include "store/slot_directory.h"

namespace weir::store {

// A memtable's entries by the hash of their key's group. It serves a scan inside one small group,
// and costs far less to keep up than a full order.
class MemtableGroups {
 public:
  explicit MemtableGroups(const Memtable& memtable) : feed_(memtable) {}

  size_t count() const { return feed_.count(); }
  // Takes in the memtable's entries up to this count.
  void Extend(size_t count);

  // Appends the group's entries, newest first, and perhaps those of another with a similar hash.
  // False if there are more than `count_max`.
  bool Collect(uint64_t group_hash, size_t count_max, std::vector<const Entry*>& entries) const;

 private:
  struct Link {
    const Entry* entry;
    uint32_t previous;  // Its own number if there is none.
  };

  EntryFeed feed_;
  SlotDirectory slots_;
  std::deque<Link> links_;
};

}  // namespace weir::store
