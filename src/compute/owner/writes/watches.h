#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "common/base/types.h"

namespace weir::owner {

// The watched keys of all of a lane's ranges. A key has an id from its first watch until its next
// write, so it is unchanged if it still has the id that the watcher was given.
//
// Nothing of this is logged, and it is always safe to forget a key: its watchers then take it for
// changed. So the table needs no timer, and no word from a watcher that has lost interest.
class WatchTable {
 public:
  // A key is remembered until at least so many other keys are being watched.
  static constexpr size_t kKeyCountKept = 100'000;

 private:
  friend class Watches;

  struct Split {
    Position position = 0;
    uint64_t seed = 0;
  };

  struct Watch {
    uint64_t id = 0;
    UnixMs deadline = 0;
  };

  // By the hash of the key. When the newer half is full, the older is dropped.
  absl::flat_hash_map<uint64_t, Watch> newer_;
  absl::flat_hash_map<uint64_t, Watch> older_;
  uint64_t id_count_ = 0;
  std::map<RangeId, Split> splits_;  // By the upper part, until the lane has taken that.
};

// One owner's part of the table. It hashes keys with a seed of its own, so it never finds the
// entries of an earlier owner, who may have missed writes.
class Watches {
 public:
  // `seed` is random. `start` is where this owner's records begin in the range's log.
  Watches(WatchTable& table, uint64_t seed, RangeId range, Position start);

  // Returns the key's id, which is never 0. The deadline is that of its value.
  uint64_t Begin(std::string_view key, UnixMs deadline = 0);
  // It knows of writes only, so the caller must judge the deadline too.
  bool IsUnchanged(std::string_view key, uint64_t id) const;
  // The id of a key whose value has that deadline, or 0 if it has none.
  uint64_t IdOf(std::string_view key, UnixMs deadline) const;
  UnixMs DeadlineOf(std::string_view key) const;
  void OnWrite(std::string_view key) {
    if (used_) Forget(key);
  }
  // `seed` is random.
  void ForgetAll(uint64_t seed) { seed_ = seed; }
  // The watches carry on in the upper part, if this lane takes it with nothing logged in between.
  void OnSplit(RangeId upper, Position position);

 private:
  WatchTable::Watch Find(uint64_t hash) const;
  void Forget(std::string_view key);

  WatchTable& table_;
  uint64_t seed_;
  bool used_ = false;
};

}  // namespace weir::owner
