#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>

#include "common/base/types.h"

namespace weir::io {

// Where a loop's time has gone. The loop alone writes them, and any thread may read them all.
class LoopTotals {
 public:
  enum Kind : uint8_t {
    // Nanoseconds.
    kCpu,
    kRunnable,
    kAsleep,
    kSending,
    kReceiving,
    // Counts.
    kSends,
    kReceives,
    kPeriods,
    kKindCount
  };
  using Values = std::array<uint64_t, kKindCount>;

  LoopTotals() = default;
  LoopTotals(const LoopTotals&) = delete;
  LoopTotals& operator=(const LoopTotals&) = delete;
  ~LoopTotals();

  // From now on All() has them.
  void Publish(std::string name);
  static std::map<std::string, Values> All();

  void Add(Kind kind, uint64_t amount = 1) {
    values_[kind].store(values_[kind].load(std::memory_order_relaxed) + amount,
                        std::memory_order_relaxed);
  }
  void Add(Kind kind, Duration time) { Add(kind, std::max(time, Duration()).count()); }

 private:
  std::array<std::atomic<uint64_t>, kKindCount> values_{};
};

}  // namespace weir::io
