#include "common/base/histogram.h"

#include <absl/cleanup/cleanup.h>

#include <mutex>
#include <vector>

#include "common/base/check.h"

namespace weir {
namespace {

constinit size_t histogram_count = 0;

}  // namespace

Histogram::Histogram(std::string_view name, std::string_view help, Label label) noexcept
    : Metric(name, help, label), index_(histogram_count++) {
  WEIR_CHECK(index_ < kHistogramCountMax);
}

Histogram::Sheet& Histogram::AddSheet() {
  // Those of threads that have ended. A program may make any number of threads that use a client.
  struct Spares {
    std::mutex mutex;
    std::vector<Sheet*> sheets;
  };
  static auto* const spares = new Spares;
  thread_local const absl::Cleanup give_back = [] {
    const std::lock_guard lock(spares->mutex);
    spares->sheets.push_back(std::exchange(own_sheet, nullptr));
  };
  if (const std::lock_guard lock(spares->mutex); !spares->sheets.empty()) {
    own_sheet = spares->sheets.back();
    spares->sheets.pop_back();
    return *own_sheet;
  }
  own_sheet = new Sheet{.next = newest_sheet};
  while (!newest_sheet.compare_exchange_weak(own_sheet->next, own_sheet)) {
  }
  return *own_sheet;
}

Histogram::Totals Histogram::totals() const {
  Totals totals;
  for (const Sheet* sheet = newest_sheet; sheet != nullptr; sheet = sheet->next) {
    const Share& share = sheet->shares[index_];
    for (size_t i = 0; i < totals.counts.size(); ++i) totals.counts[i] += share.counts[i];
    totals.seconds += share.nanoseconds / 1e9;
  }
  return totals;
}

}  // namespace weir
