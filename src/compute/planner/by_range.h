#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/view/cluster_view.h"

namespace weir::control {

// What the planner remembers of each range from look to look. It lies in the order of the ranges,
// which is how it is read, and is moved only when they have changed.
template <class Value>
class ByRange {
 public:
  // Ranges that are new get a Value{}, and those that are gone lose theirs.
  void Follow(const ClusterView& cluster_view) {
    if (std::ranges::equal(ids_, cluster_view.ranges, {}, {}, &RangeView::id)) return;
    const auto old_places = std::exchange(places_, {});
    std::vector<Value> old_values = std::exchange(values_, {});
    ids_.clear();
    values_.reserve(cluster_view.ranges.size());
    places_.reserve(cluster_view.ranges.size());
    for (const RangeView& view : cluster_view.ranges) {
      const auto old = old_places.find(view.id());
      places_[view.id()] = ids_.size();
      ids_.push_back(view.id());
      values_.push_back(old == old_places.end() ? Value{} : std::move(old_values[old->second]));
    }
  }

  Value& at(RangeId range) { return values_[places_.at(range)]; }
  const Value& at(RangeId range) const { return values_[places_.at(range)]; }

 private:
  std::vector<RangeId> ids_;
  std::vector<Value> values_;
  absl::flat_hash_map<RangeId, size_t> places_;
};

}  // namespace weir::control
