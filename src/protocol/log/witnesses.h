#pragma once

// A witness is a memory node that keeps no rows of a range. It notes how far a quorum holds the
// log, in place of a third copy that is late. model/witness.pml checks the rules.

#include <string>
#include <vector>

#include "common/base/codec.h"
#include "common/base/types.h"

namespace weir::log {

// From this level on, logs may name witnesses and journals may hold notes.
inline constexpr uint32_t kWitnessLevel = 3;

// One that a range's log names. A take-over asks all of them, the retired too.
struct Witness {
  std::string node;
  // The end of the record from which it serves. It counts once that has committed. 0 if it is
  // retired, and so counts no more.
  Position since = 0;
  WEIR_FIELDS(node, since)

  bool serves() const { return since != 0; }
  bool operator==(const Witness&) const = default;
};

// Kind::kWitnesses: all that the log names from here on.
struct Witnesses {
  std::vector<std::string> serving;
  std::vector<std::string> retired;
  WEIR_FIELDS(serving, retired)

  static Witnesses Of(const std::vector<Witness>& named) {
    Witnesses lists;
    for (const Witness& one : named) {
      (one.serves() ? lists.serving : lists.retired).push_back(one.node);
    }
    return lists;
  }
  bool operator==(const Witnesses&) const = default;
};

// What a witness keeps: a quorum has held that owner's log so far, its start record included. So no
// log of a lower rank may be adopted.
struct Note {
  Fixed64 range;
  Epoch epoch = 0;
  Position position = 0;
  WEIR_FIELDS(range, epoch, position)

  std::pair<Epoch, Position> rank() const { return {epoch, position}; }
  bool operator==(const Note&) const = default;
};

}  // namespace weir::log
