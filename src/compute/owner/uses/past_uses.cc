#include "compute/owner/uses/past_uses.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace weir::owner {
namespace {

constexpr size_t kIntervalCountMax = 64;
constexpr size_t kHullCountMax = 16;
constexpr size_t kPrefixSizeMax = 63;

// It differs from the hash of a key that is the prefix.
uint64_t HashOfPrefix(const KeySpan& keys, size_t size) {
  return Hash(keys.start().substr(0, size), /*seed=*/1);
}

}  // namespace

PastUses PastUses::AfterOtherOwner(Instant time, Instant now, std::optional<Source> source) {
  PastUses past;
  past.any_.Note(time, kNobody);
  past.inherited_ = past.any_;
  past.source_ = std::move(source);
  past.worked_out_at_ = now;
  return past;
}

void PastUses::NoteOtherOwner(Instant time, Instant now) {
  any_.Note(time, kNobody);
  floor_.Note(time, kNobody);
  worked_out_at_ = now;
}

void PastUses::NoteInterval(const KeySpan& keys, Instant time, Sender sender, UseMemory& memory) {
  const size_t prefix_size = std::min(keys.shared_size(), kPrefixSizeMax);
  prefix_sizes_ |= uint64_t{1} << prefix_size;
  memory.Note(HashOfPrefix(keys, prefix_size), time, sender);
  any_.Note(time, sender);
  any_interval_.Note(time, sender);
  Interval interval{.span = KeptKeySpan(keys)};
  interval.use.Note(time, sender);
  if (intervals_.empty()) return intervals_.push_back(interval);
  const size_t newest = (oldest_interval_ + intervals_.size() - 1) % kIntervalCountMax;
  WEIR_CHECK(time >= intervals_[newest].use.last());
  if (intervals_.size() < kIntervalCountMax) return intervals_.push_back(interval);
  AddToHulls(std::exchange(intervals_[oldest_interval_++ % kIntervalCountMax], interval));
}

// It makes room by merging the two neighbours that lie closest, in keys and else in time. So the
// scans of one prefix do not come to count for another.
void PastUses::AddToHulls(const Interval& interval) {
  const auto start = [](const Interval& each) { return each.span.view().start(); };
  hulls_.insert(std::ranges::upper_bound(hulls_, start(interval), {}, start), interval);
  if (hulls_.size() <= kHullCountMax) return;
  const auto hull_at = [this](size_t index) {
    return KeySpan::Around(hulls_[index].span.view(), hulls_[index + 1].span.view());
  };
  std::pair<size_t, Duration> best{0, Duration::min()};
  size_t chosen = 0;
  for (size_t index = 0; index < kHullCountMax; ++index) {
    const Duration apart = hulls_[index].use.last() - hulls_[index + 1].use.last();
    const std::pair closeness{hull_at(index).shared_size(), -std::chrono::abs(apart)};
    if (closeness <= best) continue;
    best = closeness;
    chosen = index;
  }
  hulls_[chosen].span = KeptKeySpan(hull_at(chosen));
  hulls_[chosen].use.Merge(hulls_[chosen + 1].use);
  hulls_.erase(hulls_.begin() + static_cast<ptrdiff_t>(chosen) + 1);
}

Instant PastUses::LastOfPrefixes(const KeySpan& keys, Sender sender, Instant since,
                                 const UseMemory& memory) const {
  Instant last = Instant::min();
  for (uint64_t sizes = prefix_sizes_; sizes != 0; sizes &= sizes - 1) {
    const auto size = static_cast<size_t>(std::countr_zero(sizes));
    // One key that is shorter has no such prefix, and several keys may have any.
    if (size > keys.shared_size())
      return keys == KeySpan::Through(keys.start(), keys.start()) ? last : Instant::max();
    last = std::max(last, memory.LastNotBy(HashOfPrefix(keys, size), sender, since));
  }
  return last;
}

Instant PastUses::LastNotBy(const KeySpan& keys, Sender sender, Instant since,
                            const UseMemory& memory) const {
  Instant last = std::max(floor_.LastNotBy(sender), inherited_.LastNotBy(sender));
  if (any_interval_.LastNotBy(sender) < since) return last;
  const auto search = [&](const Interval& interval) {
    const Instant time = interval.use.LastNotBy(sender);
    if (time >= std::max(since, last) && interval.span.view().Overlaps(keys)) last = time;
  };
  for (size_t age = 1; age <= intervals_.size(); ++age) {
    const Interval& interval =
        intervals_[(oldest_interval_ + intervals_.size() - age) % kIntervalCountMax];
    if (interval.use.last() < std::max(since, last)) break;
    search(interval);
  }
  const Instant exact = last;
  std::ranges::for_each(hulls_, search);
  // Where scans are many, the hulls cover every key.
  return last == exact ? exact
                       : std::clamp(LastOfPrefixes(keys, sender, since, memory), exact, last);
}

bool PastUses::SourceMayTell(Sender sender, Instant since) const {
  return source_ && since < known_since_ && inherited_.LastNotBy(sender) >= since &&
         floor_.LastNotBy(sender) < since;
}

void PastUses::Export(Use rest, Instant now, wire::RecallUses::Reply& reply) const {
  rest.Merge(floor_);
  reply.rest = rest.ToWire(now);
  reply.inherited = inherited_.ToWire(now);
  reply.source = source_;
  reply.prefix_sizes = prefix_sizes_;
  for (const std::vector<Interval>* list : {&hulls_, &intervals_}) {
    for (const Interval& interval : *list)
      reply.intervals.push_back({interval.span.view().ToBounds(), interval.use.ToWire(now)});
  }
}

void PastUses::ImportIntervals(const wire::RecallUses::Reply& reply, Instant now) {
  prefix_sizes_ |= reply.prefix_sizes;
  for (const auto& [keys, use] : reply.intervals) {
    if (use.last == 0) continue;
    const Interval interval{Use::FromWire(use, now),
                            KeptKeySpan(KeySpan::UpTo(keys.start, keys.end))};
    any_interval_.Merge(interval.use);
    AddToHulls(interval);
  }
}

void PastUses::EndRecall(const Use& rest, Instant since) {
  known_since_ = since;
  // It may be later, by those lanes' other ranges.
  if (rest.last() < inherited_.last()) inherited_ = rest;
}

}  // namespace weir::owner
