#include "protocol/log/numbered_outcomes.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/base/fetch_ahead.h"

namespace weir::log {

// Most numbers are near the end, which is also the likeliest part to be in the cache.
std::pair<size_t, size_t> NumberedOutcomes::PlaceOf(uint64_t number) const {
  size_t index = pieces_.size() - 1;
  if (index > 0 && number < pieces_[index].start) {
    index =
        std::ranges::upper_bound(pieces_.begin() + 1, pieces_.end(), number, {}, &Piece::start) -
        pieces_.begin() - 1;
  }
  const std::vector<Entry>& entries = pieces_[index].entries;
  const size_t first = index == 0 ? dropped_count_ : 0;
  // Two rounds of loads that do not wait for each other, where halving would take six.
  constexpr size_t kStride = 8;
  size_t place = first;
  for (size_t i = first + kStride - 1; i < entries.size(); i += kStride) {
    place += entries[i].number < number ? kStride : 0;
  }
  const size_t end = std::min(place + kStride, entries.size());
  for (size_t i = place; i < end; ++i) place += entries[i].number < number ? 1 : 0;
  return {index, place};
}

std::optional<std::string_view> NumberedOutcomes::Find(uint64_t number) const {
  if (count_ == 0) return std::nullopt;
  const auto [index, place] = PlaceOf(number);
  const std::vector<Entry>& entries = pieces_[index].entries;
  if (place == entries.size() || entries[place].number != number) return std::nullopt;
  return OutcomesOf(entries[place]);
}

void NumberedOutcomes::Compact() {
  std::vector<Entry>& first = pieces_.front().entries;
  first.erase(first.begin(),
              first.begin() + static_cast<ptrdiff_t>(std::exchange(dropped_count_, 0)));
}

bool NumberedOutcomes::Add(uint64_t number, std::string_view outcomes) {
  if (pieces_.empty()) pieces_.emplace_back();
  if (count_ > 0 && number <= pieces_.back().entries.back().number) {
    if (!InsertLate(number, outcomes)) return false;
  } else {
    if (const auto& last = pieces_.back().entries;
        last.size() >= std::min(last.capacity(), kPieceSizeMax)) {
      MakeRoomAtEnd(number);
    }
    PrefetchAhead(&pieces_.back().entries.emplace_back(number, outcomes));
  }
  if (outcomes.size() > kShortSizeMax) long_.try_emplace(long_.end(), number, outcomes);
  ++count_;
  outcomes_size_ += outcomes.size();
  return true;
}

void NumberedOutcomes::MakeRoomAtEnd(uint64_t number) {
  const size_t size = pieces_.back().entries.size();
  // A client with few writes under way goes round in one short array.
  if (pieces_.size() == 1 && 2 * dropped_count_ >= size) return Compact();
  if (size == kPieceSizeMax) pieces_.emplace_back(Piece{number}).entries.reserve(kPieceSizeMax);
}

bool NumberedOutcomes::InsertLate(uint64_t number, std::string_view outcomes) {
  auto [index, place] = PlaceOf(number);
  std::vector<Entry>* entries = &pieces_[index].entries;
  if (place < entries->size() && (*entries)[place].number == number) return false;
  if (entries->size() == kPieceSizeMax) {
    Compact();
    if (entries->size() > kPieceSizeMax / 2) {
      const auto middle = entries->begin() + std::ssize(*entries) / 2;
      Piece upper{middle->number, {middle, entries->end()}};
      entries->erase(middle, entries->end());
      pieces_.insert(pieces_.begin() + index + 1, std::move(upper));
    }
    std::tie(index, place) = PlaceOf(number);
    entries = &pieces_[index].entries;
  }
  entries->emplace(entries->begin() + static_cast<ptrdiff_t>(place), number, outcomes);
  return true;
}

void NumberedOutcomes::DropBelow(uint64_t floor) {
  size_t index = 0;
  // Without outcomes, whole pieces go unread. They have mostly left the cache.
  while (outcomes_size_ == 0 && index + 1 < pieces_.size() && pieces_[index + 1].start <= floor) {
    count_ -= pieces_[index++].entries.size() - std::exchange(dropped_count_, 0);
  }
  for (; count_ > 0 && pieces_[index].entries[dropped_count_].number < floor; --count_) {
    const Entry& entry = pieces_[index].entries[dropped_count_];
    outcomes_size_ -= entry.is_long() ? long_.begin()->second.size() : entry.size;
    if (entry.is_long()) long_.erase(long_.begin());
    if (++dropped_count_ == pieces_[index].entries.size() && index + 1 < pieces_.size()) {
      ++index;
      dropped_count_ = 0;
    }
  }
  if (index > 0) pieces_.erase(pieces_.begin(), pieces_.begin() + index);
  if (count_ == 0 && !pieces_.empty()) Compact();
}

}  // namespace weir::log
