#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "protocol/topology/route.h"

namespace weir {

// The best route heard of for each key: the one with the highest epoch. A route's own bounds may
// be wider than the keys for which it is still the best.
class RouteMap {
 public:
  using Entry = std::shared_ptr<const Route>;

  RouteMap() { pieces_.emplace("", nullptr); }

  // On equal epochs the newly learnt route wins.
  void Learn(const Route& route);

  // Null if none is known. The reference lasts until the next Learn().
  const Entry& Find(std::string_view key) const;
  // The route of the keys just below `end`; an empty `end` is the end of the key space.
  const Entry& FindBelow(std::string_view end) const;

  // Shows each run of keys that share a known route and reach into the interval, by its first key.
  template <class Visitor>
  void Visit(const Bounds& interval, Visitor visit) const {
    for (auto it = std::prev(pieces_.upper_bound(interval.start));
         it != pieces_.end() && (interval.end.empty() || it->first < interval.end); ++it) {
      if (it->second != nullptr) visit(it->first, *it->second);
    }
  }

  // The first key of each run of keys that share a route. They last until the next Learn().
  std::vector<std::string_view> Edges() const;
  size_t edge_count() const { return pieces_.size(); }

 private:
  // Each piece runs up to the next one's key.
  absl::btree_map<std::string, Entry, KeyLess> pieces_;
};

}  // namespace weir
