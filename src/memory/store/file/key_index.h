#pragma once

#include <array>
#include <cstdint>
#include <memory_resource>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/prefetch_burst.h"

namespace weir::store {

// An immutable sorted list of keys, searched in few cache lines. The prefix that all share is kept
// once, and a key that differs within the next 7 bytes takes 8 bytes.
class KeyIndex {
 public:
  KeyIndex() = default;
  // Whatever is assigned to it is kept in that memory.
  explicit KeyIndex(std::pmr::memory_resource* memory)
      : levels_(memory), tail_counts_(memory), tail_ends_(memory), tails_(memory) {}
  // The keys never fall, and come to less than 4 GiB.
  explicit KeyIndex(std::span<const std::string_view> keys);

  // A search that goes one dependent cache miss at a time.
  struct Search {
    uint64_t word = 0;   // It counts the words below this one.
    uint32_t first = 0;  // Of the stride that it has reached, or at last that count.
    uint8_t depth = 0;
    bool with_equal = false;
  };

  size_t CountBelow(std::string_view key) const { return Count(key, Begin(key, false)); }
  size_t CountUpTo(std::string_view key) const { return Count(key, Begin(key, true)); }

  Search Begin(std::string_view key, bool with_equal) const;
  // Both fetch what the next step needs. `beside` has 4 bytes for each key, if it is given, and
  // those near the result are fetched too. False if there is no more to fetch.
  void PrefetchTop(PrefetchBurst& burst) const;
  bool Step(Search& search, const char* beside, PrefetchBurst& burst) const;
  // After any number of steps.
  size_t Count(std::string_view key, Search search, const char* beside = nullptr) const;

  std::string Key(size_t index) const;
  size_t size() const { return words().size(); }
  size_t memory_bytes() const;

 private:
  static constexpr size_t kStride = 16;
  static constexpr size_t kLevelCount = 4;
  // A level of up to so many words is searched whole, and needs none above it.
  static constexpr size_t kTopSizeMax = 56;

  void Descend(Search& search, const char* beside, PrefetchBurst& burst) const;
  std::span<const uint64_t> Level(size_t depth) const {
    return {levels_.data() + level_starts_[depth], levels_.data() + level_starts_[depth + 1]};
  }
  std::span<const uint64_t> StrideOf(const Search& search) const;
  std::span<const uint64_t> words() const { return Level(kLevelCount - 1); }
  size_t TailRank(size_t index) const;
  std::string_view Tail(size_t index) const;

  std::string prefix_;
  // The last level has each key's abbreviation, after the prefix. Each other has the last word of
  // every whole stride of the next.
  std::pmr::vector<uint64_t> levels_;
  std::array<uint32_t, kLevelCount + 1> level_starts_ = {};
  uint8_t top_ = kLevelCount - 1;  // The levels above it are empty.
  // Only keys with partial words have tails. How many do before each stride; empty if none does.
  std::pmr::vector<uint32_t> tail_counts_;
  std::pmr::vector<uint32_t> tail_ends_;
  std::pmr::string tails_;
};

}  // namespace weir::store
