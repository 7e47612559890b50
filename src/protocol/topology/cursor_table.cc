#include "protocol/topology/cursor_table.h"

namespace weir {

CursorTable& CursorTable::Shared() {
  static CursorTable table;
  return table;
}

uint64_t CursorTable::Add(std::string key, uint64_t random) {
  const std::lock_guard lock(mutex_);
  uint64_t cursor = random % kCursorMax + 1;
  while (by_cursor_.contains(cursor)) cursor = cursor % kCursorMax + 1;
  Keep(cursor, std::move(key));
  return cursor;
}

void CursorTable::Keep(uint64_t cursor, std::string key) {
  const std::lock_guard lock(mutex_);
  if (by_cursor_.contains(cursor)) return;
  const auto entry = unused_.entries.insert(unused_.entries.end(), {cursor, std::move(key)});
  by_cursor_[cursor] = entry;
  unused_.size += entry->size();
  Trim(unused_);
}

std::optional<std::string> CursorTable::Use(uint64_t cursor) {
  const std::lock_guard lock(mutex_);
  const auto found = by_cursor_.find(cursor);
  if (found == by_cursor_.end()) return std::nullopt;
  const auto entry = found->second;
  std::string key = entry->key;
  if (!entry->used) {
    entry->used = true;
    used_.entries.splice(used_.entries.end(), unused_.entries, entry);
    unused_.size -= entry->size();
    used_.size += entry->size();
    Trim(used_);
  }
  return key;
}

void CursorTable::Trim(Queue& queue) {
  for (; queue.size > size_max_; queue.entries.pop_front()) {
    queue.size -= queue.entries.front().size();
    by_cursor_.erase(queue.entries.front().cursor);
  }
}

}  // namespace weir
