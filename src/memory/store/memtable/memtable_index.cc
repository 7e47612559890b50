#include "memory/store/memtable/memtable_index.h"

#include "common/base/hash.h"
#include "memory/store/memtable/find_last.h"

namespace weir::store {
namespace {

constexpr size_t kSparseRatio = 16;
constexpr size_t kRelinkedCountMax = 4096;

// Never 0, which stands for the unused end of a sheet.
uint16_t ShortTag(uint64_t hash) { return std::max<uint16_t>(hash, 1); }

}  // namespace

void MemtableIndex::Add(const std::shared_ptr<Memtable>& memtable, Entry& entry, uint64_t hash) {
  if (memtables_.empty() || memtables_.back() != memtable) {
    memtables_.push_back(memtable);
    const uint32_t end = window_.first + sheets_.size() * kSheetSize;
    unlinked_.resize(unlinked_.size() + (end - window_.end));
    window_.end = end;
  }
  if (window_.end++ % kSheetSize == 0) sheets_.push_back({&entry, 0});
  ++sheets_.back().used;
  entry.previous = TagOf(hash);
  unlinked_.push_back(ShortTag(hash));
  if (unlinked_.size() >= kUnlinkedMax) LinkAll();
}

void MemtableIndex::LinkAll() {
  for (uint32_t offset = first_unlinked() - window_.first; offset < entry_count();) {
    const SheetRef& sheet = sheets_[offset / kSheetSize];
    const size_t slot = offset % kSheetSize;
    Link(std::span(sheet.entries, sheet.used).subspan(std::min(slot, sheet.used)),
         window_.first + offset);
    offset += kSheetSize - slot;
  }
  unlinked_.clear();
  search_count_ = 0;
}

void MemtableIndex::Link(std::span<Entry> entries, uint32_t first) {
  constexpr size_t kStride = 32;
  const auto prefetch = [&](size_t from) {
    PrefetchBurst burst;
    for (size_t i = from; i < std::min(from + kStride, entries.size()); ++i) {
      slots_.PrefetchSlot(entries[i].previous, burst);
    }
  };
  prefetch(0);
  const auto in_same_era = [this](uint32_t previous, uint32_t number) {
    return previous / kEraSize == number / kEraSize && Precedes(previous, number);
  };
  std::array<uint8_t, kSheetSize> inheriting;  // The entries that take the skip of the one before.
  size_t inheriting_count = 0;
  PrefetchBurst burst;
  for (size_t i = 0; i < entries.size(); ++i) {
    if (i % kStride == 0) prefetch(i + kStride);
    Entry& entry = entries[i];
    entry.previous = entry.skip = slots_.Exchange(entry.previous, first + i, window_);
    if (!in_same_era(entry.previous, first + i)) continue;
    inheriting[inheriting_count++] = i;
    burst.Add(&At(entry.previous));
  }
  burst.Issue();
  for (const size_t i : std::span(inheriting).first(inheriting_count)) {
    entries[i].skip = At(entries[i].previous).skip;
  }
}

std::optional<uint32_t> MemtableIndex::Guess(uint64_t hash) const {
  uint32_t number = window_.end;
  if (const std::optional<size_t> place = FindLast(unlinked_, unlinked_.size(), ShortTag(hash))) {
    number = first_unlinked() + *place;
  } else if (const uint32_t* newest = slots_.Find(TagOf(hash))) {
    number = *newest;
  }
  if (!window_.Contains(number)) return std::nullopt;
  PrefetchLine(&sheets_[(number - window_.first) / kSheetSize]);
  return number;
}

// A slot that was left alone while the numbers wrapped around leads into another key's chain.
// That costs a detour, since keys are compared.
const Entry* MemtableIndex::Find(std::string_view key, uint64_t hash, Position at) const {
  const auto answers = [&](const Entry& entry) {
    return entry.version <= at && entry.key() == key;
  };
  for (std::optional<size_t> place = unlinked_.size();
       (place = FindLast(unlinked_, *place, ShortTag(hash)));) {
    const uint32_t number = first_unlinked() + *place;
    if (answers(At(number))) return &At(number);
    // A read at an old position passes a hot key's versions a sheet at a time.
    const uint32_t slot = number % kSheetSize;
    if (At(number - slot).version > at) *place -= std::min<size_t>(*place, slot);
  }
  const uint32_t* newest = slots_.Find(TagOf(hash));
  if (newest == nullptr || !Names(*newest)) return nullptr;
  for (uint32_t number = *newest;;) {
    const Entry& entry = At(number);
    if (answers(entry)) return &entry;
    const bool skips =
        entry.version > at && Precedes(entry.skip, number) && At(entry.skip).version > at;
    const uint32_t next = skips ? entry.skip : entry.previous;
    if (!Precedes(next, number)) return nullptr;
    number = next;
  }
}

void MemtableIndex::DropOldest() {
  const size_t sheet_count = (memtables_.front()->count() + kSheetSize - 1) / kSheetSize;
  sheets_.erase(sheets_.begin(), sheets_.begin() + sheet_count);
  window_.first += sheet_count * kSheetSize;
  if (sheets_.empty()) window_.end = window_.first;
  if (unlinked_.size() > entry_count()) {
    unlinked_.erase(unlinked_.begin(), unlinked_.end() - static_cast<ptrdiff_t>(entry_count()));
  }
  memtables_.pop_front();
}

std::unique_ptr<SlotDirectory> MemtableIndex::Shrink(size_t peak_count) {
  if (slots_.capacity() <= kSparseRatio * peak_count || entry_count() > kRelinkedCountMax) {
    return nullptr;
  }
  auto old = std::make_unique<SlotDirectory>(std::exchange(slots_, SlotDirectory(slots_.memory())));
  for (size_t i = 0; i < sheets_.size(); ++i) {
    const std::span<Entry> entries(sheets_[i].entries, sheets_[i].used);
    for (Entry& entry : entries) entry.previous = TagOf(Hash(entry.key()));
    Link(entries, window_.first + i * kSheetSize);
  }
  unlinked_.clear();
  return old;
}

}  // namespace weir::store
