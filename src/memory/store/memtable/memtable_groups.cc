#include "memory/store/memtable/memtable_groups.h"

#include <numeric>
#include <ranges>

#include "memory/store/memtable/find_last.h"

namespace weir::store {
namespace {

// Eight stretches are dealt again as one, so that a search has few to look at.
constexpr std::array<size_t, 3> kStretchSizes = {65536, 8192, 1024};
constexpr size_t kBucketSize = 8;

}  // namespace

void MemtableGroups::Extend(size_t count) {
  if (count <= count_) return;
  while (sheets_.size() * kSheetSize < count) {
    sheets_.push_back(sheets_.empty() ? &memtable_.first_sheet() : sheets_.back()->next);
  }
  if (count / kStretchSizes.back() > count_ / kStretchSizes.back()) {
    size_t place = 0;
    count_ = 0;
    for (const size_t size : kStretchSizes) {
      for (; count_ + size <= count; count_ += size, ++place) {
        if (place < stretches_.size() && stretches_[place].items.size() == size) continue;
        stretches_.resize(place);
        stretches_.push_back(Deal(count_, size));
      }
    }
    rest_.clear();
  }
  for (; count_ < count; ++count_) {
    rest_.push_back(sheets_[count_ / kSheetSize]->group_tags[count_ % kSheetSize]);
  }
}

MemtableGroups::Stretch MemtableGroups::Deal(size_t first, size_t size) const {
  Stretch stretch{first, std::vector<uint32_t>(size / kBucketSize + 1), std::vector<Item>(size)};
  const auto sheets = std::span(sheets_).subspan(first / kSheetSize, size / kSheetSize);
  for (size_t i = 0; i < sheets.size(); ++i) {
    if (i + 2 < sheets.size()) PrefetchObject(sheets[i + 2]->group_tags);
    for (const uint32_t tag : sheets[i]->group_tags) ++stretch.starts[stretch.BucketOf(tag)];
  }
  std::inclusive_scan(stretch.starts.begin(), stretch.starts.end(), stretch.starts.begin());
  uint16_t offset = 0;
  for (const Sheet* sheet : sheets) {
    for (const uint32_t tag : sheet->group_tags) {
      stretch.items[--stretch.starts[stretch.BucketOf(tag)]] = {static_cast<uint16_t>(tag),
                                                                offset++};
    }
  }
  return stretch;
}

bool MemtableGroups::Collect(uint64_t group_hash, Entries& entries) const {
  const uint32_t tag = GroupTag(group_hash);
  const auto take = [&](size_t number) {
    if (entries.size() == kCountMax) return false;
    entries.push_back(&sheets_[number / kSheetSize]->entries[number % kSheetSize]);
    PrefetchObject(*entries.back());
    return true;
  };
  for (const Stretch& stretch : stretches_) PrefetchLine(&stretch.starts[stretch.BucketOf(tag)]);
  for (std::optional<size_t> place = rest_.size(); (place = FindLast(rest_, *place, tag));) {
    if (!take(count_ - rest_.size() + *place)) return false;
  }
  for (const Stretch& stretch : stretches_) PrefetchObjects(stretch.Bucket(tag));
  for (const Stretch& stretch : std::views::reverse(stretches_)) {
    for (const Item item : stretch.Bucket(tag)) {
      if (item.tag == static_cast<uint16_t>(tag) && !take(stretch.first + item.offset))
        return false;
    }
  }
  return true;
}

}  // namespace weir::store
