#pragma once

#include <deque>

#include "memory/store/memtable/memtable.h"
#include "memory/store/memtable/slot_directory.h"

namespace weir::store {

// One hash index over a series of memtables. It numbers their entries, maps a key's hash to the
// newest, and chains each to the one before it with that hash. Dropping the oldest memtable only
// moves the window of numbers that count.
//
// The newest entries are not linked into the table yet. A search reads through a list of their
// tags, and they are linked, many at a time, only once searches have paid as much as that costs.
// So a replica that serves few reads links few entries.
class MemtableIndex {
 public:
  // The seed varies which keys share a slot.
  explicit MemtableIndex(uint64_t seed) : multiplier_((seed * 0x9e3779b97f4a7c15) | 1) {}

  // For each entry, just after it was appended to the memtable, which is the newest.
  void Add(const std::shared_ptr<Memtable>& memtable, Entry& entry, uint64_t hash);
  // Call it for each search.
  void CountSearch() {
    searched_count_ += unlinked_.size();
    if (searched_count_ > kLinkCost * std::min(unlinked_.size(), kLinkedAtOnce)) LinkSome();
  }
  void LinkAll() {
    while (!unlinked_.empty()) LinkSome();
  }

  // Each of these three starts to fetch what the next needs.
  void PrefetchRoute(uint64_t hash) const {
    slots_.PrefetchRoute(TagOf(hash));
    PrefetchObjects(std::span(unlinked_));
  }
  void PrefetchSlot(uint64_t hash) const { slots_.Prefetch(TagOf(hash)); }
  // The number of the newest entry that may have the hash.
  std::optional<uint32_t> Guess(uint64_t hash) const;
  // Null unless there is such an entry, which this does not touch.
  const Entry* EntryOf(uint32_t number) const { return Names(number) ? &At(number) : nullptr; }

  // The key's newest entry up to `at`, or null.
  const Entry* Find(std::string_view key, uint64_t hash, Position at) const;

  void DropOldest();
  // If the table has room for far more than `peak_count` entries, and few are left, builds a
  // smaller one and returns the old one.
  std::unique_ptr<SlotDirectory> Shrink(size_t peak_count);

  // Visits one in `stride` of the entries.
  template <class Visit>
  void Sample(size_t stride, Visit visit) const {
    const uint32_t span = window_.end - window_.first;
    for (uint32_t offset = 0; offset < span; offset += stride) {
      // A memtable's last sheet is only partly used.
      if (offset % kSheetSize < sheets_[offset / kSheetSize].used)
        visit(At(window_.first + offset));
    }
  }

  // Oldest first.
  const std::deque<std::shared_ptr<Memtable>>& memtables() const { return memtables_; }
  size_t entry_count() const { return window_.end - window_.first; }

 private:
  // An entry's skip leads to the newest entry of its chain in an earlier era, so a read at an old
  // position passes a hot key's versions an era at a time.
  static constexpr uint32_t kEraSize = 2048;
  // Linking an entry costs about as much as passing this many tags that are not in the cache.
  static constexpr size_t kLinkCost = 48;
  static constexpr size_t kLinkedAtOnce = 4096;
  // Bounds a search, and LinkAll() to about a millisecond.
  static constexpr size_t kUnlinkedMax = 32768;

  struct SheetRef {
    Entry* entries;
    size_t used;
  };

  void LinkSome();
  // The entries from that number on, whose `previous` holds their tag until now.
  void Link(uint32_t first, uint32_t count);
  uint32_t first_unlinked() const { return window_.end - unlinked_.size(); }
  uint32_t TagOf(uint64_t hash) const { return std::max<uint32_t>((hash * multiplier_) >> 32, 1); }
  const Entry& At(uint32_t number) const {
    return sheets_[(number - window_.first) / kSheetSize].entries[number % kSheetSize];
  }
  bool Names(uint32_t number) const {
    return window_.Contains(number) &&
           number % kSheetSize < sheets_[(number - window_.first) / kSheetSize].used;
  }
  // Links point to older entries. One that does not ends the chain.
  bool Precedes(uint32_t link, uint32_t number) const {
    return Window{window_.first, number}.Contains(link) && Names(link);
  }

  const uint64_t multiplier_;
  std::vector<SheetRef> sheets_;
  // It starts just short of wrapping around, so that wrapping is not a rare event.
  Window window_{0 - kEraSize, 0 - kEraSize};
  SlotDirectory slots_;
  std::vector<uint16_t> unlinked_;  // A short tag for each of the window's last numbers.
  size_t searched_count_ = 0;       // Tags passed since entries were last linked.
  std::deque<std::shared_ptr<Memtable>> memtables_;
};

}  // namespace weir::store
