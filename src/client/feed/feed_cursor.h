#pragma once

#include "protocol/wire/feed_calls.h"

namespace weir::client {

// A cursor also moves past other keys' changes, and its reader must get it before those are gone.
// So a wait in which it has moved ends after this time.
inline constexpr Duration kMovedCursorWaitMax = 10s;

// All that any client needs to go on reading a feed. No node keeps anything for a reader.
struct FeedCursor {
  // Keys that were in one range at their place.
  struct Part {
    Bounds keys;
    wire::FeedPlace place;
    Epoch since = 0;  // As in wire::OpenFeed.
  };

  // Sorts the parts, and merges neighbours that have come to the same place. The one that then has
  // `next_key` is read first.
  void Tidy(std::string_view next_key = {});
  // Keeps only these keys. Requires that it has some of them.
  void Narrow(const Bounds& keys);
  Bounds interval() const { return {parts.front().keys.start, parts.back().keys.end}; }
  // The index of the part that has the key, or else of the nearest.
  size_t IndexOf(std::string_view key) const;
  size_t held_size() const;
  bool has_goal() const { return goal && !goal->empty(); }

  // Letters, digits, '-' and '_', with a checksum. Requires that it is tidy.
  std::string Text() const;
  // Takes the fields from the text, or else says why not.
  [[nodiscard]] Status Parse(std::string_view text);
  // Reads no further than the interval, so the rest may still be wrong.
  [[nodiscard]] static Status ParseInterval(std::string_view text, Bounds& interval);

  std::vector<Part> parts;  // They cover an interval exactly.
  size_t next = 0;          // The part that is read first, so that each gets its turn.
  // Set while it is inside a batch: see FeedReading. It is the text of the cursor at which that
  // ends, or empty if that is still to be chosen.
  std::optional<std::string> goal;
};

}  // namespace weir::client
