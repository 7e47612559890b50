#pragma once

#include <atomic>
#include <cstdint>

#include "common/base/metric.h"

namespace weir {

// A total that only rises. Its name ends in _total.
// Threads add to separate cache lines, so it is cheap enough for the write path.
class Counter : public Metric<Counter> {
 public:
  Counter(std::string_view name, std::string_view help, Label label = {}) noexcept
      : Metric(name, help, label) {}

  void Add(uint64_t amount = 1) {
    shares_[ThreadIndex() % kShareCount].total.fetch_add(amount, std::memory_order_relaxed);
  }

  uint64_t value() const;

 private:
  static constexpr size_t kShareCount = 32;

  struct alignas(64) Share {
    std::atomic<uint64_t> total = 0;
  };

  static size_t ThreadIndex() {
    static std::atomic<size_t> next = 0;
    thread_local const size_t index = next++;
    return index;
  }

  Share shares_[kShareCount];
};

}  // namespace weir
