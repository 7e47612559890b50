#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/hash.h"
#include "base/types.h"

namespace weir::owner {

// The keys of a range's uncommitted writes, and of some that have committed lately.
class RecentKeys {
 public:
  // The write has committed once the commit point reaches `mark`.
  void Add(std::string_view key, Position mark) {
    newer_.keys.insert(Hash(key));
    newer_.mark = mark;
  }

  bool MayContain(std::string_view key) const {
    const uint64_t hash = Hash(key);
    return newer_.keys.contains(hash) || older_.keys.contains(hash);
  }

  // Keys are forgotten a generation at a time, which costs far less than one by one.
  void OnCommit(Position commit) {
    if (commit < older_.mark) return;
    older_.keys.clear();
    std::swap(older_, newer_);
    if (commit >= older_.mark) older_.keys.clear();
  }

 private:
  struct Generation {
    absl::flat_hash_set<uint64_t> keys;
    Position mark = 0;
  };

  Generation older_;
  Generation newer_;
};

}  // namespace weir::owner
