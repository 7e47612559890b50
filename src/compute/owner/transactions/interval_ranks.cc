#include "compute/owner/transactions/interval_ranks.h"

#include <algorithm>

namespace weir::owner {

using wire::Rank;

void IntervalRanks::Add(const Bounds& keys, Rank rank) {
  intervals_.emplace(rank, &keys);
  pieces_.clear();
}

void IntervalRanks::Remove(const Bounds& keys, Rank rank) {
  intervals_.erase({rank, &keys});
  pieces_.clear();
}

Rank IntervalRanks::OldestAt(std::string_view key) const {
  if (intervals_.empty()) return UINT64_MAX;
  if (pieces_.empty()) Sort();
  return std::prev(std::ranges::upper_bound(pieces_, std::pair(key, Rank{UINT64_MAX})))->second;
}

void IntervalRanks::Sort() const {
  struct Edge {
    std::string_view key;
    Rank rank;
    bool is_start;
  };
  std::vector<Edge> edges;
  for (const auto& [rank, keys] : intervals_) {
    if (keys->empty()) continue;
    edges.push_back({keys->start, rank, true});
    if (!keys->end.empty()) edges.push_back({keys->end, rank, false});
  }
  std::ranges::sort(edges, {}, &Edge::key);
  std::multiset<Rank> open = {UINT64_MAX};
  pieces_.emplace_back("", UINT64_MAX);
  for (const auto& [key, rank, is_start] : edges) {
    is_start ? open.insert(rank) : open.erase(open.find(rank));
    if (pieces_.back().first == key) pieces_.pop_back();
    pieces_.emplace_back(key, *open.begin());
  }
}

}  // namespace weir::owner
