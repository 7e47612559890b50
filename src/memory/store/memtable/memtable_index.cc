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

// It goes a stride of entries at a time, and fetches for the next ones meanwhile: their slots, the
// routes of those after, and then the entries themselves.
void MemtableIndex::LinkAll() {
  constexpr uint32_t kStride = 16;
  static_assert(kSheetSize % kStride == 0);
  const uint32_t first = first_unlinked() - window_.first;
  // The unlinked entries among those from that offset on. One before the window has wrapped around.
  const auto stride_at = [&](uint32_t offset) -> std::span<Entry> {
    if (offset >= entry_count()) return {};
    const SheetRef& sheet = sheets_[offset / kSheetSize];
    const size_t end = std::min<size_t>(offset % kSheetSize + kStride, sheet.used);
    const size_t skipped = first - std::min(first, offset);
    return {sheet.entries + std::min(offset % kSheetSize + skipped, end), sheet.entries + end};
  };
  const uint32_t start = first / kStride * kStride;
  const uint32_t span = (entry_count() - start + kStride - 1) / kStride * kStride;
  for (uint32_t offset = start - 4 * kStride; offset != start + span + kStride; offset += kStride) {
    PrefetchObjects(stride_at(offset + 4 * kStride));
    for (const Entry& entry : stride_at(offset + 3 * kStride)) slots_.PrefetchRoute(entry.previous);
    PrefetchBurst burst;
    for (const Entry& entry : stride_at(offset + 2 * kStride))
      slots_.PrefetchSlot(entry.previous, burst);
    burst.Issue();
    const std::span<Entry> entries = stride_at(offset);
    Link(entries, window_.first + std::max(offset, first));
    InheritSkips(stride_at(offset - kStride), window_.first + std::max(offset - kStride, first));
  }
  unlinked_.clear();
  search_count_ = 0;
}

bool MemtableIndex::InSameEra(uint32_t link, uint32_t number) const {
  return link / kEraSize == number / kEraSize && Precedes(link, number);
}

void MemtableIndex::Link(std::span<Entry> entries, uint32_t number) {
  for (Entry& entry : entries) {
    entry.previous = entry.skip = slots_.Exchange(entry.previous, number, window_);
    if (InSameEra(entry.previous, number++)) PrefetchLine(&At(entry.previous));
  }
}

void MemtableIndex::InheritSkips(std::span<Entry> entries, uint32_t number) {
  for (Entry& entry : entries) {
    if (InSameEra(entry.previous, number++)) entry.skip = At(entry.previous).skip;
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
  for (const SheetRef& sheet : sheets_) {
    for (Entry& entry : std::span(sheet.entries, sheet.used))
      entry.previous = TagOf(Hash(entry.key()));
  }
  unlinked_.resize(entry_count());  // Only its size matters.
  LinkAll();
  return old;
}

}  // namespace weir::store
