#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/base/check.h"
#include "protocol/wire/inventory_calls.h"

namespace weir::control {

// One range's copies, in the order of their nodes' names. It works like a map, but takes no memory
// of its own for the usual three.
class CopiesByNode {
 public:
  using Entry = std::pair<std::string, const wire::ReplicaSummary*>;

  void Set(const std::string& node, const wire::ReplicaSummary* copy) {
    Entry* place = std::ranges::lower_bound(entries_, node, {}, &Entry::first);
    if (place == entries_.end() || place->first != node)
      place = entries_.emplace(place, node, copy);
    place->second = copy;
  }

  const Entry* begin() const { return entries_.begin(); }
  const Entry* end() const { return entries_.end(); }
  size_t size() const { return entries_.size(); }
  bool empty() const { return entries_.empty(); }
  const Entry* find(std::string_view node) const {
    return std::ranges::find(entries_, node, &Entry::first);
  }
  // NOLINTNEXTLINE(readability-container-contains): this is that function.
  bool contains(std::string_view node) const { return find(node) != end(); }
  const wire::ReplicaSummary* at(std::string_view node) const {
    const Entry* found = find(node);
    WEIR_CHECK(found != end());
    return found->second;
  }

 private:
  absl::InlinedVector<Entry, 3> entries_;
};

}  // namespace weir::control
