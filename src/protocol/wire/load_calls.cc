#include "protocol/wire/load_calls.h"

#include <algorithm>
#include <numeric>

namespace weir::wire {
namespace {

// A scan across two ranges freezes both, which holds up their writes too. A place is no good for a
// cut if over one in so many operations would do that.
constexpr size_t kOperationsPerCrossing = 64;

}  // namespace

std::vector<SampleLoad::Slice> SampleLoad::SlicesOf(const std::vector<std::string>& groups,
                                                    std::span<const Bounds> scans) {
  std::vector<size_t> order(groups.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) { return std::string_view(groups[i]); });
  std::vector<Slice> slices(std::min(groups.size(), kSliceCountMax));
  for (size_t i = 0; i < slices.size(); ++i) {
    const auto first = order.begin() + static_cast<ptrdiff_t>(i * order.size() / slices.size());
    const auto end = order.begin() + static_cast<ptrdiff_t>((i + 1) * order.size() / slices.size());
    const size_t lateness = 100 * std::reduce(first, end) / (end - first) / order.size();
    const std::string& group = groups[*first];
    const size_t crossing_count = std::ranges::count_if(
        scans, [&](const Bounds& scan) { return scan.start != group && scan.Contains(group); });
    const bool is_crossed = i > 0 && crossing_count * kOperationsPerCrossing > groups.size();
    slices[i] = {is_crossed ? slices[i - 1].first_group : group, static_cast<uint32_t>(lateness)};
  }
  return slices;
}

}  // namespace weir::wire
