#include "protocol/wire/load_calls.h"

#include <algorithm>
#include <numeric>

namespace weir::wire {

std::vector<SampleLoad::Slice> SampleLoad::SlicesOf(const std::vector<std::string>& groups) {
  std::vector<size_t> order(groups.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) { return std::string_view(groups[i]); });
  std::vector<Slice> slices(std::min(groups.size(), kSliceCountMax));
  for (size_t i = 0; i < slices.size(); ++i) {
    const auto first = order.begin() + static_cast<ptrdiff_t>(i * order.size() / slices.size());
    const auto end = order.begin() + static_cast<ptrdiff_t>((i + 1) * order.size() / slices.size());
    const size_t lateness = 100 * std::reduce(first, end) / (end - first) / order.size();
    slices[i] = {groups[*first], static_cast<uint32_t>(lateness)};
  }
  return slices;
}

}  // namespace weir::wire
