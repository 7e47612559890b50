#include "compute/owner/uses/use_table.h"

#include <algorithm>

#include "common/base/check.h"

namespace weir::owner {

void UseTable::Reserve(size_t count) {
  WEIR_CHECK(!full());
  count = std::min(count, kCountMax);
  if (count <= room_) return;
  room_ = count;
  entries_.reserve(count);
  index_.assign(count + count / 3 + 1, {});
  uint16_t number = 0;
  for (const Entry& entry : entries_) index_[Search(entry.hash)] = {TagOf(entry.hash), ++number};
}

void UseTable::Clear() {
  entries_.clear();
  std::ranges::fill(index_, Link());
}

}  // namespace weir::owner
