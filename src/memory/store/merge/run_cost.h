#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace weir::store {

// What one more run has cost a tree lately, in nanoseconds at fixed prices. A merge is worth its
// own cost only if it saves more than that. "Lately" is while half of the tree's bytes were
// flushed, so the costs of a tree that is only read add up without end.
// journal/merge-policy.md has the reasons for the prices.
class RunCost {
 public:
  static constexpr double kMergedByte = 2;
  static constexpr uint64_t kFilterProbe = 8;
  static constexpr uint64_t kSeek = 2000;  // Twice its time, as lookups and grants wait behind it.
  static constexpr uint64_t kDiskRead = 20'000;

  // What a read paid for all runs together.
  void Add(uint64_t cost) { unshared_ += cost; }

  void OnFlush(uint64_t flushed_bytes, uint64_t tree_bytes) {
    each_ *=
        std::exp(-2 * static_cast<double>(flushed_bytes) / static_cast<double>(tree_bytes + 1));
    each_ += kUpkeep;
  }

  // For each part of a split.
  void Halve() { each_ /= 2; }

  // Shares out what was added since the last call.
  double Each(size_t run_count) {
    each_ += static_cast<double>(unshared_) / static_cast<double>(std::max<size_t>(run_count, 1));
    unshared_ = 0;
    return each_;
  }

 private:
  // After each flush every run is assessed, and named in a checkpoint.
  static constexpr double kUpkeep = 8000;

  uint64_t unshared_ = 0;
  double each_ = 0;
};

}  // namespace weir::store
