#include "protocol/topology/witness_choice.h"

#include <algorithm>

#include "common/base/hash.h"
#include "common/base/lists.h"

namespace weir {

std::vector<std::string> ChooseWitnesses(const Descriptor& range, std::string_view owner,
                                         const std::vector<WitnessCandidate>& candidates,
                                         absl::FunctionRef<bool(const std::string&)> qualifies) {
  using Entry = std::pair<uint64_t, const WitnessCandidate*>;
  std::vector<Entry> order;
  for (const WitnessCandidate& one : candidates) {
    if (!Has(range.replicas, one.node)) order.emplace_back(Hash(one.node, Hash(owner)), &one);
  }
  std::ranges::sort(order, {}, &Entry::first);
  const auto first = std::ranges::find_if(
      order, [&](const Entry& entry) { return qualifies(entry.second->node); });
  if (first == order.end()) return {};
  for (const bool same_zone : {false, true}) {
    for (auto next = first + 1; next != order.end(); ++next) {
      const WitnessCandidate& second = *next->second;
      if ((second.zone == first->second->zone) == same_zone && qualifies(second.node)) {
        return {first->second->node, second.node};
      }
    }
  }
  return {first->second->node};
}

}  // namespace weir
