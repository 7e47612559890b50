#include "common/base/counter.h"

#include <absl/cleanup/cleanup.h>

#include "common/base/check.h"

namespace weir {
namespace {

constinit size_t counter_count = 0;

}  // namespace

Counter::Counter(std::string_view name, std::string_view help, Label label) noexcept
    : Metric(name, help, label), index_(counter_count++) {
  WEIR_CHECK(index_ < kCounterCountMax);
}

Counter::Sheet& Counter::TakeSheet() {
  thread_local const absl::Cleanup give_back = [] {
    std::exchange(own_sheet, nullptr)->taken = false;
  };
  for (own_sheet = newest_sheet; own_sheet != nullptr; own_sheet = own_sheet->next) {
    if (!own_sheet->taken.exchange(true)) return *own_sheet;
  }
  own_sheet = new Sheet{.next = newest_sheet};
  while (!newest_sheet.compare_exchange_weak(own_sheet->next, own_sheet)) {
  }
  return *own_sheet;
}

uint64_t Counter::value() const {
  uint64_t sum = 0;
  for (const Sheet* sheet = newest_sheet; sheet != nullptr; sheet = sheet->next) {
    sum += sheet->shares[index_].load(std::memory_order_relaxed);
  }
  return sum;
}

}  // namespace weir
