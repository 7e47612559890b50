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
// tags, and they are linked only once searches have paid as much as that costs. Linking many at a
// time is far cheaper for each, as they share the table's pages.
class MemtableIndex {
 public:
  // The seed varies which keys share a slot.
  MemtableIndex(uint64_t seed, std::pmr::memory_resource* memory)
      : multiplier_((seed * 0x9e3779b97f4a7c15) | 1), slots_(memory) {}

  // For each entry, just after it was appended to the memtable, which is the newest.
  void Add(const std::shared_ptr<Memtable>& memtable, Entry& entry, uint64_t hash);
  // Call it before so many searches.
  void CountSearches(size_t count) {
    search_count_ += count;
    if (search_count_ > kLinkCost) LinkAll();
  }
  void LinkAll();

  // Each of these three starts to fetch what the next needs.
  void PrefetchRoute(uint64_t hash) const { slots_.PrefetchRoute(TagOf(hash)); }
  void PrefetchSlot(uint64_t hash, PrefetchBurst& burst) const {
    slots_.PrefetchSlot(TagOf(hash), burst);
  }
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
  // Linking an entry costs about as much as passing this many tags.
  static constexpr size_t kLinkCost = 256;
  // Bounds a search, and LinkAll() to about half a millisecond.
  static constexpr size_t kUnlinkedMax = 16384;

  struct SheetRef {
    Entry* entries;
    size_t used;
  };

  uint32_t first_unlinked() const { return window_.end - unlinked_.size(); }
  // The entries have the numbers from `number` on. Their `previous` holds their tag until now.
  void Link(std::span<Entry> entries, uint32_t number);
  // Must follow that.
  void InheritSkips(std::span<Entry> entries, uint32_t number);
  bool InSameEra(uint32_t link, uint32_t number) const;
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
  size_t search_count_ = 0;         // Since entries were last linked.
  std::deque<std::shared_ptr<Memtable>> memtables_;
};

}  // namespace weir::store
