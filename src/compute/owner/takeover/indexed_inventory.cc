#include "compute/owner/takeover/indexed_inventory.h"

#include <algorithm>

namespace weir::owner {
namespace {

bool IsBelowEnd(std::string_view key, std::string_view end) { return end.empty() || key < end; }

std::string_view LaterEnd(std::string_view a, std::string_view b) {
  return !a.empty() && IsBelowEnd(a, b) ? b : a;
}

}  // namespace

IndexedInventory::IndexedInventory(const std::vector<wire::ReplicaSummary>& copies) {
  entries_.reserve(copies.size());
  for (const wire::ReplicaSummary& copy : copies) {
    std::string_view end = LaterEnd(copy.route.range.bounds.end, copy.logged().bounds.end);
    if (copy.join_end) end = LaterEnd(end, *copy.join_end);
    entries_.push_back({&copy, copy.route.range.bounds.start, end, end});
  }
  std::ranges::sort(entries_, {}, &Entry::start);
  for (size_t i = 1; i < entries_.size(); ++i) {
    entries_[i].highest_end = LaterEnd(entries_[i].end, entries_[i - 1].highest_end);
  }
}

std::vector<const wire::ReplicaSummary*> IndexedInventory::CopiesOf(const Bounds& keys) const {
  std::vector<const wire::ReplicaSummary*> copies;
  auto entry = std::ranges::partition_point(
      entries_, [&](const Entry& lower) { return !IsBelowEnd(keys.start, lower.highest_end); });
  for (; entry != entries_.end() && IsBelowEnd(entry->start, keys.end); ++entry) {
    if (IsBelowEnd(keys.start, entry->end)) copies.push_back(entry->copy);
  }
  std::ranges::sort(copies);
  return copies;
}

}  // namespace weir::owner
