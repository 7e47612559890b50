#pragma once

#include <deque>
#include <list>
#include <map>
#include <vector>

#include "common/base/types.h"

namespace weir::owner {

// Items of several parties. Each party's leave in order, and the parties take turns, so that all
// who keep waiting get about the same number of bytes (deficit round robin).
template <class T>
class FairQueue {
 public:
  void Push(uint64_t party, size_t size, Instant now, T item) {
    const auto [known, is_new] = parties_.try_emplace(party);
    if (is_new) known->second = turns_.insert(turns_.end(), Line{party});
    known->second->entries.push_back({size, now, std::move(item)});
  }

  bool empty() const { return turns_.empty(); }

  // These require that the queue is not empty.
  Instant oldest() const {
    Instant oldest = Instant::max();
    for (const Line& line : turns_) oldest = std::min(oldest, line.entries.front().since);
    return oldest;
  }
  T& front() {
    for (; turns_.front().credit <= 0; turns_.splice(turns_.end(), turns_, turns_.begin())) {
      turns_.front().credit += kTurnSize;
    }
    return turns_.front().entries.front().item;
  }
  T Pop() {
    T item = std::move(front());
    Line& line = turns_.front();
    line.credit -= static_cast<int64_t>(line.entries.front().size);
    line.entries.pop_front();
    if (line.entries.empty()) Remove(turns_.begin());
    return item;
  }

  // Takes out what has waited too long. A party that has lost an item asks for more than it gets,
  // so until its line has emptied, waiting would only delay its answers: it gets `short_patience`.
  std::vector<T> Expire(Instant now, Duration patience, Duration short_patience) {
    std::vector<T> expired;
    for (auto next = turns_.begin(); next != turns_.end();) {
      const auto line = next++;
      std::deque<Entry>& entries = line->entries;
      while (!entries.empty() &&
             now - entries.front().since >= (line->greedy ? short_patience : patience)) {
        expired.push_back(std::move(entries.front().item));
        entries.pop_front();
        line->greedy = true;
      }
      if (entries.empty()) Remove(line);
    }
    return expired;
  }

 private:
  static constexpr int64_t kTurnSize = 4 * kKiB;

  struct Entry {
    size_t size;
    Instant since;
    T item;
  };
  struct Line {
    uint64_t party;
    std::deque<Entry> entries;
    int64_t credit = kTurnSize;
    bool greedy = false;
  };
  using Place = typename std::list<Line>::iterator;

  void Remove(Place line) {
    parties_.erase(line->party);
    turns_.erase(line);
  }

  std::list<Line> turns_;  // None is empty.
  std::map<uint64_t, Place> parties_;
};

}  // namespace weir::owner
