#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace weir::log {

// The outcomes of one client's writes, by their numbers.
//
// Numbers come nearly in order and leave from the bottom, so they lie in a sorted array. That is
// cut into pieces, since writes that must read are logged late, by any distance.
class NumberedOutcomes {
 public:
  // Valid until the next change.
  std::optional<std::string_view> Find(uint64_t number) const;
  // False if the number is there already. It then keeps its outcomes.
  bool Add(uint64_t number, std::string_view outcomes);
  void DropBelow(uint64_t floor);

  // Calls `visit(number, outcomes)` in order, until that returns false.
  template <class Visit>
  void ForEach(Visit visit) const {
    size_t dropped_count = dropped_count_;
    for (const Piece& piece : pieces_) {
      for (const Entry& entry : std::span(piece.entries).subspan(dropped_count)) {
        if (!visit(entry.number, OutcomesOf(entry))) return;
      }
      dropped_count = 0;
    }
  }

  // Whether outcomes of over 7 bytes, of a write above that number, pass the test.
  template <class Test>
  bool HasLongAbove(uint64_t number, Test test) const {
    return !long_.empty() && std::any_of(long_.upper_bound(number), long_.end(),
                                         [&](const auto& one) { return test(one.second); });
  }

  size_t count() const { return count_; }
  size_t outcomes_size() const { return outcomes_size_; }  // Of all together.

 private:
  static constexpr size_t kPieceSizeMax = 64;
  static constexpr size_t kShortSizeMax = 7;  // Longer outcomes are in `long_`.

  struct Entry {
    Entry(uint64_t of_write, std::string_view outcomes)
        : number(of_write), size(std::min<size_t>(outcomes.size(), UINT8_MAX)) {
      if (size > 0 && !is_long()) std::ranges::copy(outcomes, bytes.begin());
    }

    bool is_long() const { return size > kShortSizeMax; }

    uint64_t number;
    uint8_t size;
    std::array<char, kShortSizeMax> bytes = {};
  };
  struct Piece {
    uint64_t start = 0;  // Its first number, unless it is the first piece.
    std::vector<Entry> entries;
  };

  std::string_view OutcomesOf(const Entry& entry) const {
    if (entry.is_long()) return long_.find(entry.number)->second;
    return {entry.bytes.data(), entry.size};
  }
  // The piece in which the number belongs, and its place there. Requires that there is an entry.
  std::pair<size_t, size_t> PlaceOf(uint64_t number) const;
  void MakeRoomAtEnd(uint64_t number);
  bool InsertLate(uint64_t number, std::string_view outcomes);
  void Compact();

  // None is without an entry, except the only one.
  absl::InlinedVector<Piece, 1> pieces_;
  size_t dropped_count_ = 0;  // At the start of the first piece.
  size_t count_ = 0;
  size_t outcomes_size_ = 0;
  absl::btree_map<uint64_t, std::string> long_;
};

}  // namespace weir::log
