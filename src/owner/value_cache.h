#pragma once

#include <cstdlib>
#include <optional>
#include <vector>

#include "base/hash.h"
#include "log/record.h"

namespace weir::owner {

// An experiment: a lane's newest writes, as values or as places in the log. WEIR_LOOKUPS chooses
// "values" or "places". Every write replaces its key's slot, so what is found is the newest.
class ValueCache {
 public:
  struct Entry {
    uint64_t hash = 0;
    uint64_t log = 0;     // Which tenure's.
    Position record = 0;  // Its start.
    uint64_t offset = 0;  // Of the mutation, in the ring or in the record.
    uint32_t size = 0;
  };

  ValueCache() {
    const char* setting = std::getenv("WEIR_LOOKUPS");
    if (setting == nullptr) return;
    slots_.resize(kSlotCount);
    if (std::string_view(setting) == "values") ring_.resize(kRingSize);
  }

  bool has_values() const { return !ring_.empty(); }

  void Add(uint64_t log, std::string_view key, Position record, size_t offset,
           std::string_view mutation) {
    if (slots_.empty()) return;
    const uint64_t hash = Hash(key);
    Entry& slot = slots_[hash % kSlotCount];
    if (mutation.size() > kMutationSizeMax) return void(slot = {});
    if (has_values()) {
      if (end_ % kRingSize + mutation.size() > kRingSize) end_ += kRingSize - end_ % kRingSize;
      mutation.copy(&ring_[end_ % kRingSize], mutation.size());
      offset = std::exchange(end_, end_ + mutation.size());
    }
    slot = {hash, log, record, offset, static_cast<uint32_t>(mutation.size())};
  }

  // It may be another key's with the same hash.
  std::optional<Entry> Find(uint64_t log, std::string_view key, Position commit) const {
    if (slots_.empty()) return std::nullopt;
    const uint64_t hash = Hash(key);
    const Entry& slot = slots_[hash % kSlotCount];
    if (slot.hash != hash || slot.log != log || slot.record >= commit) return std::nullopt;
    if (has_values() && BytesOf(slot).empty()) return std::nullopt;
    return slot;
  }

  // Empty once the ring has come round.
  std::string_view BytesOf(const Entry& entry) const {
    if (end_ - entry.offset > kRingSize) return {};
    return {&ring_[entry.offset % kRingSize], entry.size};
  }

  void Prefetch(const Entry& entry) const {
    for (size_t i = 0; i < entry.size; i += 64) __builtin_prefetch(BytesOf(entry).data() + i);
  }

 private:
  static constexpr size_t kSlotCount = 256 * kKiB;
  static constexpr size_t kRingSize = 16 * kMiB;
  static constexpr size_t kMutationSizeMax = 4 * kKiB;

  std::vector<Entry> slots_;
  std::vector<char> ring_;
  uint64_t end_ = 0;
};

}  // namespace weir::owner
