#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace weir::store {

// An immutable sorted list of keys, searched in few cache lines. The prefix that all share is kept
// once, and a key that differs within the next 7 bytes takes 8 bytes.
class KeyIndex {
 public:
  KeyIndex() = default;
  // The keys never fall, and come to less than 4 GiB.
  explicit KeyIndex(std::span<const std::string_view> keys);

  size_t CountBelow(std::string_view key) const { return Count(key, false, nullptr); }
  // `beside` has 4 bytes for each key, if it is given. Those near the result are fetched meanwhile.
  size_t CountUpTo(std::string_view key, const char* beside = nullptr) const {
    return Count(key, true, beside);
  }

  std::string Key(size_t index) const;
  size_t size() const { return words_.size(); }
  size_t memory_bytes() const;

 private:
  static constexpr size_t kStride = 32;

  size_t Count(std::string_view key, bool with_equal, const char* beside) const;
  size_t CountWordsBelow(uint64_t word, const char* beside = nullptr) const;
  std::string_view Tail(size_t index) const;

  std::string prefix_;
  std::vector<uint64_t> words_;      // Each key's abbreviation, after the prefix.
  std::vector<uint64_t> summary_;    // The last word of each whole stride.
  std::vector<uint32_t> tail_ends_;  // Empty if no key has a tail.
  std::string tails_;
};

}  // namespace weir::store
