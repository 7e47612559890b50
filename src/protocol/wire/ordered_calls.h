#pragma once

// What lets a client send a command before an earlier one on its keys has been answered.
//
//  - A read names the blind writes that it follows, and is served at the end of the log.
//  - A write that follows a lookup is marked: its outcomes tell where the log ended before it. A
//    lookup that may have seen such a write loses its stamp, and can be repeated at that mark.

#include "protocol/wire/owner_calls.h"

namespace weir::wire {

// From it on, every owner knows all this.
inline constexpr uint32_t kOrderLevel = 4;

// Of the writes that a read names.
inline constexpr size_t kFollowedCountMax = 256;

// A Get that keeps its place among its client's writes. It may be for a mark, where no key is left
// that had expired when that write was logged.
struct OrderedGet {
  static constexpr OwnerCall kType = OwnerCall::kOrderedGet;
  using Reply = Get::Reply;

  Get get;
  Issue issue;
  bool at_end = false;     // It sees all that has been logged, and so waits for that to commit.
  std::string_view after;  // As in Scan::Order.
  WEIR_FIELDS(get, issue, at_end, after)
};

// What a marked write's outcomes begin with. It is too long to be among log::NumberedOutcomes'
// short ones.
struct Mark {
  static constexpr uint8_t kFirstByte = 16;
  static constexpr size_t kSizeMax = 1 + 2 * kVarintSizeMax + sizeof(Fixed64);

  // Tells most writes that pass other lookups from those that may pass this party's, of this key.
  static uint64_t TagOf(uint64_t client_plus_party, uint64_t key_hash) {
    return client_plus_party + key_hash;
  }

  void Put(Buffer& out) const { Encode(out, kFirstByte, at, tag); }
  // Removes it from the outcomes. It is zero if they have none.
  static Mark Take(std::string_view& outcomes) {
    if (!outcomes.starts_with(char{kFirstByte})) return {};
    Mark mark;
    Reader reader(outcomes.substr(1));
    if (!reader(mark.at, mark.tag)) return {};
    outcomes = reader.rest();
    return mark;
  }

  Stamp at;
  Fixed64 tag;
};

}  // namespace weir::wire
