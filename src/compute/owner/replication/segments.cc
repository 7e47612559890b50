#include "compute/owner/replication/segments.h"

#include <algorithm>
#include <bit>
#include <span>

namespace weir::owner {
namespace {

using wire::Priority;
using wire::Shortage;

constexpr size_t kSizeMax = 2 * kMiB;
constexpr Duration kBackoffMin = 1ms;
constexpr Duration kBackoffMax = 32ms;
constexpr Duration kSinglePatience = 100ms;

}  // namespace

void Segments::Add(const wire::Room& room, Priority priority, Instant now) {
  const Duration pause = room.pause_us * 1us;
  paced_ = pause > 0us;
  const bool is_full = room.shortage > Shortage::kPace;
  if (!room.segment) {
    if (is_full) lowest_ = Priority::kErase;
    State& own = states_[static_cast<size_t>(priority)];
    own.backoff = paced_ ? 0ns : std::clamp(2 * own.backoff, kBackoffMin, kBackoffMax);
    own.next_request = now + own.backoff + pause;
    for (State& state : std::span(states_.data(), &own + 1)) state.shortage = room.shortage;
    return;
  }
  // A take-over's first segment has the size that the range's last owner had come to.
  if (current_since_ == Instant() && !room.segment->single && room.segment->size > size_wanted_) {
    size_wanted_ = std::min<size_t>(std::bit_floor(room.segment->size), kSizeMax);
    current_since_ = now;
  }
  granted_.push_back(*room.segment);
  OnGrantedChanged();
  if (room.segment->single) single_since_ = now;
  lowest_ = is_full                            ? Priority::kErase
            : room.shortage == Shortage::kPace ? Priority::kModestPut
                                               : Priority::kPut;
  for (size_t i = 0; i < states_.size(); ++i) {
    if (i < static_cast<size_t>(lowest_)) {
      states_[i].shortage = room.shortage;
    } else {
      states_[i] = {};
    }
  }
  states_.front().next_request = std::max(states_.front().next_request, now + pause);
}

size_t Segments::Find(size_t size) const {
  size_t index = 0;
  for (const wire::Segment& segment : granted_) {
    const bool suits = !segment.single || size > wire::kLargeRecordSize / 2;
    if (suits && segment.size - (index == 0 ? used_ : 0) >= size) break;
    ++index;
  }
  return index;
}

void Segments::OnGrantedChanged() {
  const wire::Segment first = granted_.empty() ? wire::Segment{} : granted_.front();
  handle_ = first.handle;
  left_ = first.single ? 0 : first.size - used_;
  has_single_ = std::ranges::any_of(granted_, &wire::Segment::single);
}

std::optional<Segments::Place> Segments::Take(size_t size, Instant now) {
  if (size < left_) {
    left_ -= size;
    return Place{handle_, std::exchange(used_, used_ + size)};
  }
  const size_t index = Find(size);
  if (index == granted_.size()) return std::nullopt;
  if (index > 0) {
    const Duration lasted = now - std::exchange(current_since_, now);
    if (lasted < 50ms) size_wanted_ = std::min(2 * size_wanted_, kSizeMax);
    if (lasted > 400ms) size_wanted_ = std::max(size_wanted_ / 2, wire::kSegmentSizeMin);
    brisk_ = lasted <= 400ms;
    granted_.erase(granted_.begin(), granted_.begin() + index);
    used_ = 0;
  }
  const Place place{granted_.front().handle, used_};
  if (granted_.front().single) {
    granted_.erase(granted_.begin());
  } else {
    used_ += size;
  }
  OnGrantedChanged();
  return place;
}

Shortage Segments::ShortageFor(Priority priority, Instant now) const {
  const State& state = StateOf(priority);
  if (state.shortage != Shortage::kNone) return state.shortage;
  return now < state.next_request ? Shortage::kPace : Shortage::kNone;
}

// A range that is hardly written needs no spare, and one that is refused asks only when in need.
size_t Segments::spares_wanted() const {
  if (lowest_ != Priority::kPut) return 0;
  const size_t idle_count = used_ > wire::kSegmentSizeMin / 2 ? 2 : 1;
  const size_t count = size_wanted_ > wire::kSegmentSizeMin ? 4 : idle_count + (brisk_ ? 1 : 0);
  return std::min(count - std::min(count, granted_.size()), paced_ ? 1 : count);
}

bool Segments::oversized() const {
  return granted_.size() > 2 || std::ranges::any_of(granted_, [](const wire::Segment& segment) {
           return segment.size > wire::kSegmentSizeMin;
         });
}

std::optional<Instant> Segments::single_expiry() const {
  if (!has_single_) return std::nullopt;
  return single_since_ + kSinglePatience;
}

}  // namespace weir::owner
