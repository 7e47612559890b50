#pragma once

#include <map>

#include "protocol/wire/owner_calls.h"

namespace weir::owner {

// The times that one range must not pass yet. See wire::TimeStop.
class TimeStops {
 public:
  struct Entry {
    Instant end;
    bool excused = false;
  };

  void Add(const wire::TimeStop& stop, Instant now) {
    std::erase_if(entries_, [now](const auto& entry) { return entry.second.end <= now; });
    entries_.try_emplace(KeyOf(stop), Entry{now + kLengthMax});
  }
  void Remove(const wire::TimeStop& stop) { entries_.erase(KeyOf(stop)); }
  // Null if it has ended.
  Entry* Find(const wire::TimeStop& stop, Instant now) {
    const auto found = entries_.find(KeyOf(stop));
    return found != entries_.end() && now < found->second.end ? &found->second : nullptr;
  }
  // UINT64_MAX if there is none.
  UnixMs First(Instant now) const {
    for (const auto& [key, entry] : entries_) {
      if (now < entry.end && !entry.excused) return key.first;
    }
    return UINT64_MAX;
  }

 private:
  using Key = std::pair<UnixMs, uint64_t>;
  static constexpr Duration kLengthMax = 500ms;

  static Key KeyOf(const wire::TimeStop& stop) { return {stop.time, stop.reader}; }

  std::map<Key, Entry> entries_;
};

}  // namespace weir::owner
