#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <mutex>
#include <optional>
#include <string>

#include "common/base/types.h"

namespace weir {

// The keys at which SCAN's cursors go on. Stock clients hold a cursor in a double, so it cannot be
// the key itself. Thread-safe. The oldest cursors are forgotten; used ones are counted apart, so
// that a long scan does not push out the cursor of a slow one.
class CursorTable {
 public:
  static constexpr uint64_t kCursorMax = (uint64_t{1} << 53) - 1;

  // `size_max` bounds the bytes of the unused cursors, and those of the used ones.
  explicit CursorTable(size_t size_max = 8 * kMiB) : size_max_(size_max) {}

  // The table that all of this process's Redis servers share.
  static CursorTable& Shared();

  // Cursors are random, so that those of different nodes and runs differ. None is 0.
  uint64_t Add(std::string key, uint64_t random);
  // For a cursor that another table has issued.
  void Keep(uint64_t cursor, std::string key);
  std::optional<std::string> Use(uint64_t cursor);

 private:
  struct Entry {
    uint64_t cursor = 0;
    std::string key;
    bool used = false;

    size_t size() const { return sizeof(Entry) + key.size(); }
  };
  struct Queue {
    std::list<Entry> entries;
    size_t size = 0;
  };

  void Trim(Queue& queue);

  const size_t size_max_;
  std::recursive_mutex mutex_;
  Queue unused_;
  Queue used_;
  absl::flat_hash_map<uint64_t, std::list<Entry>::iterator> by_cursor_;
};

}  // namespace weir
