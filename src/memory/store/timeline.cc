#include "memory/store/timeline.h"

#include "memory/store/file_set.h"

namespace weir::store {
namespace {

std::string_view StartOf(const Timeline::Clear& clear) { return clear.keys.start; }

}  // namespace

// Not one for all, whose count of users every reading thread would write.
TimelinePtr Timeline::Empty() { return std::make_shared<Timeline>(); }

void Timeline::Add(Tick tick) { ticks_.push_back(tick); }

void Timeline::Add(Clear clear) {
  last_clear_ = clear.version;
  const auto above = std::ranges::upper_bound(clears_, StartOf(clear), {}, StartOf);
  clears_.insert(above, std::move(clear));
  IndexClears();
}

void Timeline::DropTicks(const Retention& retention) {
  size_t kept = 0;
  for (size_t i = 0; i < ticks_.size(); ++i) {
    if (i + 1 == ticks_.size() || Sees(retention, ticks_[i].version, ticks_[i + 1].version)) {
      ticks_[kept++] = ticks_[i];
    }
  }
  ticks_.resize(kept);
}

void Timeline::DropClears(absl::FunctionRef<bool(const Clear&)> is_spent) {
  std::erase_if(clears_, is_spent);
  IndexClears();
}

size_t Timeline::CountClears(Position up_to) const {
  size_t count = 0;
  for (const auto& [version, keys] : clears_) {
    if (version <= up_to) count += 1 + (keys.start.size() + keys.end.size()) / 256;
  }
  return count;
}

bool Timeline::GetFrom(Reader& in) {
  if (!in(ticks_, clears_)) return false;
  for (const Clear& clear : clears_) last_clear_ = std::max(last_clear_, clear.version);
  IndexClears();
  const auto falls = [](Tick a, Tick b) { return a.version >= b.version || a.time >= b.time; };
  return std::ranges::adjacent_find(ticks_, falls) == ticks_.end() &&
         std::ranges::is_sorted(clears_, {}, StartOf);
}

Position Timeline::FindClear(const Record& record) const {
  Position first = kNewest;
  size_t count = std::ranges::upper_bound(clears_, record.key, {}, StartOf) - clears_.begin();
  for (; count > 0 && clears_[furthest_[count - 1]].keys.Contains(record.key); --count) {
    const Clear& clear = clears_[count - 1];
    if (clear.version > record.version && clear.version < first &&
        clear.keys.Contains(record.key)) {
      first = clear.version;
    }
  }
  return first;
}

Position Timeline::FindTick(UnixMs deadline) const {
  return std::ranges::lower_bound(ticks_, deadline, {}, &Tick::time)->version;
}

void Timeline::IndexClears() {
  furthest_.resize(clears_.size());
  for (uint32_t i = 0, best = 0; i < clears_.size(); furthest_[i++] = best) {
    if (clears_[best].keys.EndsBefore(clears_[i].keys.end)) best = i;
  }
}

}  // namespace weir::store
