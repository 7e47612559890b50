#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <list>
#include <optional>
#include <span>
#include <vector>

#include "common/base/types.h"

namespace weir::client {

// Keeps the order that chains cannot: that of a write across groups with the other writes of its
// groups. An owner orders only the writes of one chain, so the others take turns here.
//
// Each party has a line for each group in which it has such a write. A write may begin once all
// ahead of it in its lines have begun, and those that have yet to end are of its own chain.
class Turns {
 public:
  using Serial = uint64_t;  // Names a write.

  bool empty() const { return members_.empty(); }
  // Groups and chains are hashes. A collision only makes a write wait.
  size_t LengthOf(uint64_t party, uint64_t group) const;

  // Requires distinct groups.
  void Add(Serial serial, uint64_t party, std::span<const uint64_t> groups, uint64_t chain);
  // It also waits until a write of some chain, and all before that, have left the chain.
  void Follow(Serial serial, Serial earlier);
  // True at most once.
  bool TryToBegin(Serial serial);
  // These two return whether another may be able to begin now.
  bool Remove(Serial serial);
  // For every write that leaves a chain while this is not empty, with the one before it there.
  bool OnUnchained(Serial serial, std::optional<Serial> before);
  // One of the writes that those three may have enabled to begin, with its party.
  std::optional<std::pair<uint64_t, Serial>> TakeCandidate();

  // A write may wait for as long as its party's other writes in the lines keep succeeding.
  void NoteProgress(uint64_t party, Instant now);
  Instant ProgressOf(uint64_t party) const { return parties_.at(party).progress; }

 private:
  struct Line {
    uint64_t chain = 0;  // Of those that have begun.
    size_t begun_count = 0;
    std::list<Serial> waiting;
  };
  struct Place {
    uint64_t line;
    std::list<Serial>::iterator in_line;  // Until it has begun.
  };
  struct Member {
    uint64_t party = 0;
    uint64_t chain = 0;
    absl::InlinedVector<Place, 4> places;
    size_t followed_count = 0;
    bool has_begun = false;
  };
  struct Party {
    size_t member_count = 0;
    Instant progress = Instant::min();
  };

  void NoteFirstOf(const Line& line);

  std::vector<Serial> candidates_;
  absl::flat_hash_map<uint64_t, Line> lines_;
  absl::flat_hash_map<Serial, Member> members_;
  absl::flat_hash_map<uint64_t, Party> parties_;
  // By the write that they follow. Some may have ended.
  absl::flat_hash_map<Serial, absl::InlinedVector<Serial, 2>> followers_;
};

// One hash for a party's share of a group.
uint64_t PartyInGroup(uint64_t party, uint64_t group);

}  // namespace weir::client
