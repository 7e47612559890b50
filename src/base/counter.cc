#include "base/counter.h"

#include <utility>

namespace weir {
namespace {

constinit const Counter* newest = nullptr;

}  // namespace

Counter::Counter(std::string_view name, std::string_view help) noexcept
    : name_(name), help_(help), next_(std::exchange(newest, this)) {}

uint64_t Counter::value() const {
  uint64_t sum = 0;
  for (const Share& share : shares_) sum += share.total.load(std::memory_order_relaxed);
  return sum;
}

std::vector<const Counter*> Counter::All() {
  std::vector<const Counter*> all;
  for (const Counter* counter = newest; counter != nullptr; counter = counter->next_) {
    all.push_back(counter);
  }
  return all;
}

}  // namespace weir
