#include "protocol/topology/key_ranks.h"

#include "common/base/key_words.h"

namespace weir {

KeyRanks::KeyRanks(std::vector<std::string_view> keys) : keys_(std::move(keys)) {
  root_ = Build(0, keys_.size(), 0);
}

KeyRanks::Level KeyRanks::Build(uint32_t begin, uint32_t end, size_t depth) {
  Level level = {.first = static_cast<uint32_t>(words_.size()), .rank = begin};
  for (uint32_t i = begin; i < end; ++i) {
    const uint64_t word = Abbreviate(keys_[i].substr(depth));
    if (i == begin || word != words_.back()) {
      words_.push_back(word);
      ranks_.emplace_back();
      ++level.count;
    }
    ranks_.back() = i + 1;
  }
  next_.resize(words_.size());
  for (uint32_t at = level.first; at < level.first + level.count; begin = ranks_[at++]) {
    if (ranks_[at] - begin > 1) next_[at] = Build(begin, ranks_[at], depth + kAbbreviatedSize);
  }
  return level;
}

size_t KeyRanks::Rank(std::string_view key) const {
  if (keys_.empty()) return 0;
  Level level = root_;
  for (size_t depth = 0;; depth += kAbbreviatedSize) {
    const uint64_t word = Abbreviate(key.substr(depth));
    size_t at = level.first;
    if (word < words_[at]) return level.rank;
    // Without branches, which would be guessed wrong half of the time.
    for (size_t count = level.count; count > 1; count -= count / 2) {
      size_t mask = words_[at + count / 2] <= word ? SIZE_MAX : 0;
      asm("" : "+r"(mask));  // Otherwise Clang makes a branch of it.
      at += count / 2 & mask;
    }
    if (words_[at] != word) return ranks_[at];
    level = next_[at];
    if (level.count == 0) return ranks_[at] - (key < keys_[ranks_[at] - 1] ? 1 : 0);
  }
}

}  // namespace weir
