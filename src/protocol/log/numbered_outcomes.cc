#include "protocol/log/numbered_outcomes.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/base/fetch_ahead.h"

namespace weir::log {

// Most numbers are near the end, which is also the likeliest part to be in the cache.
std::pair<size_t, size_t> NumberedOutcomes::PlaceOf(uint64_t number) const {
  const auto place_in = [&](size_t index) {
    const Piece& piece = pieces_[index];
    const size_t first = index == 0 ? dropped_count_ : 0;
    size_t place = piece.size();
    while (place > first && piece[place - 1].number >= number) --place;
    return std::pair(index, place);
  };
  const auto is_below = [number](const Piece& piece) { return piece.back().number < number; };
  const auto in_last = place_in(pieces_.size() - 1);
  if (pieces_.size() == 1 || in_last.second > 0) return in_last;
  return place_in(std::partition_point(pieces_.begin(), pieces_.end() - 1, is_below) -
                  pieces_.begin());
}

std::optional<std::string_view> NumberedOutcomes::Find(uint64_t number) const {
  if (count_ == 0) return std::nullopt;
  const auto [index, place] = PlaceOf(number);
  const Piece& piece = pieces_[index];
  if (place == piece.size() || piece[place].number != number) return std::nullopt;
  return OutcomesOf(piece[place]);
}

void NumberedOutcomes::Compact() {
  Piece& first = pieces_.front();
  first.erase(first.begin(),
              first.begin() + static_cast<ptrdiff_t>(std::exchange(dropped_count_, 0)));
}

bool NumberedOutcomes::Add(uint64_t number, std::string_view outcomes) {
  if (pieces_.empty()) pieces_.emplace_back();
  // A client with few writes under way goes round in one short array.
  if (const Piece& first = pieces_.front();
      first.size() >= std::min(first.capacity(), kPieceSizeMax) &&
      2 * dropped_count_ >= first.size()) {
    Compact();
  }
  Entry entry{number, static_cast<uint8_t>(std::min<size_t>(outcomes.size(), UINT8_MAX))};
  if (!entry.is_long()) std::ranges::copy(outcomes, entry.bytes.begin());
  if (count_ == 0 || pieces_.back().back().number < number) {
    if (pieces_.back().size() == kPieceSizeMax) pieces_.emplace_back().reserve(kPieceSizeMax);
    PrefetchAhead(&pieces_.back().emplace_back(entry));
  } else {
    auto [index, place] = PlaceOf(number);
    if (pieces_[index][place].number == number) return false;
    if (pieces_[index].size() == kPieceSizeMax) {
      // More than half of it is in use, or it would have been compacted.
      Compact();
      Piece& full = pieces_[index];
      Piece upper(full.begin() + std::ssize(full) / 2, full.end());
      full.resize(full.size() - upper.size());
      pieces_.insert(pieces_.begin() + index + 1, std::move(upper));
      std::tie(index, place) = PlaceOf(number);
    }
    pieces_[index].insert(pieces_[index].begin() + static_cast<ptrdiff_t>(place), entry);
  }
  if (entry.is_long()) long_.try_emplace(long_.end(), number, outcomes);
  ++count_;
  outcomes_size_ += outcomes.size();
  return true;
}

void NumberedOutcomes::DropBelow(uint64_t floor) {
  size_t index = 0;
  for (; count_ > 0 && pieces_[index][dropped_count_].number < floor; --count_) {
    const Entry& entry = pieces_[index][dropped_count_];
    outcomes_size_ -= entry.is_long() ? long_.begin()->second.size() : entry.size;
    if (entry.is_long()) long_.erase(long_.begin());
    if (++dropped_count_ == pieces_[index].size() && index + 1 < pieces_.size()) {
      ++index;
      dropped_count_ = 0;
    }
  }
  if (index > 0) pieces_.erase(pieces_.begin(), pieces_.begin() + index);
  if (count_ == 0 && !pieces_.empty()) Compact();
}

}  // namespace weir::log
