#pragma once

#include <bit>
#include <memory_resource>
#include <span>
#include <string_view>
#include <vector>

#include "memory/store/record.h"

namespace weir::store {

// A Bloom filter in which a hash picks one cache line, and one bit in each of the line's words.
class Filter {
 public:
  struct alignas(kCacheLineSize) Line {
    bool MayContain(uint64_t hash) const {
      uint64_t picks = Picks(hash);
      uint64_t all = 1;
#pragma GCC unroll 8
      for (const uint64_t word : words) {
        all &= word >> (picks % 64);
        picks /= 64;
      }
      return all != 0;
    }

    uint64_t words[8];
  };

  static size_t LineOf(uint64_t hash, size_t line_count) {
    return ((hash >> 32) * line_count) >> 32;
  }

  Filter(std::span<const uint64_t> hashes, size_t bit_count)
      : lines_(bit_count / (8 * sizeof(Line)) + 1) {
    for (const uint64_t hash : hashes) {
      uint64_t picks = Picks(hash);
      for (uint64_t& word : lines_[LineOf(hash)].words) {
        word |= uint64_t{1} << (picks % 64);
        picks /= 64;
      }
    }
  }
  // Requires one or more whole lines.
  Filter(std::string_view bytes, std::pmr::memory_resource* memory)
      : lines_(bytes.size() / sizeof(Line), memory) {
    std::memcpy(lines_.data(), bytes.data(), bytes.size());
  }

  void Prefetch(uint64_t hash) const { PrefetchLine(&lines_[LineOf(hash)]); }

  bool MayContain(uint64_t hash) const { return lines_[LineOf(hash)].MayContain(hash); }

  // The share of absent hashes that pass, judged by the first lines.
  double FalseMatchRate() const {
    const auto sample = lines().first(std::min<size_t>(lines_.size(), 32));
    double sum = 0;
    for (const Line& line : sample) {
      double rate = 1;
      for (const uint64_t word : line.words) rate *= std::popcount(word) / 64.0;
      sum += rate;
    }
    return sum / static_cast<double>(sample.size());
  }

  std::span<const Line> lines() const { return lines_; }
  std::string_view bytes() const {
    return {reinterpret_cast<const char*>(lines_.data()), lines_.size() * sizeof(Line)};
  }

 private:
  static uint64_t Picks(uint64_t hash) { return (hash * 0x9e3779b97f4a7c15) >> 16; }
  size_t LineOf(uint64_t hash) const { return LineOf(hash, lines_.size()); }

  std::pmr::vector<Line> lines_;
};

}  // namespace weir::store
