#include "store/memtable_groups.h"

#include "base/hash.h"
#include "base/keys.h"

namespace weir::store {
namespace {

// Cache misses overlap within a batch.
constexpr size_t kBatchSize = 16;

uint32_t TagOf(uint64_t hash) { return std::max<uint32_t>(hash >> 32, 1); }

}  // namespace

void MemtableGroups::Extend(size_t count) {
  while (feed_.count() < count) {
    const size_t size = std::min(kBatchSize, count - feed_.count());
    std::array<const Entry*, kBatchSize> entries;
    std::array<uint32_t, kBatchSize> tags;
    for (size_t i = 0; i < size; ++i) {
      entries[i] = &feed_.Take();
      Prefetch(entries[i]->key());
    }
    for (size_t i = 0; i < size; ++i) {
      tags[i] = TagOf(Hash(GroupOf(entries[i]->key())));
      slots_.Prefetch(tags[i]);
    }
    for (size_t i = 0; i < size; ++i) {
      const auto number = static_cast<uint32_t>(links_.size());
      links_.push_back({entries[i], slots_.Exchange(tags[i], number, {0, number})});
    }
  }
}

bool MemtableGroups::Collect(uint64_t group_hash, size_t count_max,
                             std::vector<const Entry*>& entries) const {
  const uint32_t* newest = slots_.Find(TagOf(group_hash));
  if (newest == nullptr) return true;
  for (uint32_t number = *newest; count_max > 0; --count_max) {
    const Link& link = links_[number];
    PrefetchLine(link.entry);
    entries.push_back(link.entry);
    if (link.previous == number) return true;
    number = link.previous;
  }
  return false;
}

}  // namespace weir::store
