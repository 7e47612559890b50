#include "topology/key_ranks.h"

#include "base/codec.h"

namespace weir {
namespace {

constexpr size_t kStep = 7;

// The next bytes, and then how many are left, up to 8. Words sort as their keys do, and two keys
// with one word either both go on or are equal.
uint64_t WordAt(std::string_view key, size_t depth) {
  const size_t left = key.size() - depth;
  if (left > kStep) {
    return (__builtin_bswap64(Load<uint64_t>(&key[depth])) & ~uint64_t{0xff}) | (kStep + 1);
  }
  uint64_t word = left;
  for (size_t i = 0; i < left; ++i) {
    word |= uint64_t{static_cast<uint8_t>(key[depth + i])} << 8 * (kStep - i);
  }
  return word;
}

}  // namespace

KeyRanks::KeyRanks(std::vector<std::string_view> keys) : keys_(std::move(keys)) {
  root_ = Build(0, keys_.size(), 0);
}

KeyRanks::Level KeyRanks::Build(uint32_t begin, uint32_t end, size_t depth) {
  Level level = {.first = static_cast<uint32_t>(words_.size()), .rank = begin};
  for (uint32_t i = begin; i < end; ++i) {
    const uint64_t word = WordAt(keys_[i], depth);
    if (i == begin || word != words_.back()) {
      words_.push_back(word);
      ranks_.emplace_back();
      ++level.count;
    }
    ranks_.back() = i + 1;
  }
  next_.resize(words_.size());
  for (uint32_t at = level.first; at < level.first + level.count; begin = ranks_[at++]) {
    if (ranks_[at] - begin > 1) next_[at] = Build(begin, ranks_[at], depth + kStep);
  }
  return level;
}

size_t KeyRanks::Rank(std::string_view key) const {
  if (keys_.empty()) return 0;
  Level level = root_;
  for (size_t depth = 0;; depth += kStep) {
    const uint64_t word = WordAt(key, depth);
    size_t at = level.first;
    if (word < words_[at]) return level.rank;
    // Without branches, which would be guessed wrong half of the time.
    for (size_t count = level.count; count > 1; count -= count / 2) {
      at += words_[at + count / 2] <= word ? count / 2 : 0;
    }
    if (words_[at] != word) return ranks_[at];
    level = next_[at];
    if (level.count == 0) return ranks_[at] - (key < keys_[ranks_[at] - 1] ? 1 : 0);
  }
}

}  // namespace weir
