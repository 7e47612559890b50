#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>
#include <vector>

namespace weir {

// A process-wide running total for the metrics page. Define each one at namespace scope.
// Threads add to separate cache lines, so it is cheap enough for the write path.
class Counter {
 public:
  Counter(std::string_view name, std::string_view help) noexcept;

  void Add(uint64_t amount = 1) {
    shares_[ThreadIndex() % kShareCount].total.fetch_add(amount, std::memory_order_relaxed);
  }

  uint64_t value() const;
  std::string_view name() const { return name_; }
  std::string_view help() const { return help_; }

  static std::vector<const Counter*> All();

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
  std::string_view name_;
  std::string_view help_;
  const Counter* next_;
};

}  // namespace weir
