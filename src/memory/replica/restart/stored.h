#pragma once

// What a replica puts in the journal and in its checkpoints. See docs/formats/log.md.

#include "common/base/codec.h"
#include "memory/journal/journal.h"
#include "protocol/wire/credence.h"

namespace weir::replica {

enum class EntryKind : uint8_t {
  kRecords = 1,  // Whole log records. One that differs from the log replaces the log from there on.
  kPromise = 2,  // An Epoch.
  kFound = 3,    // The Descriptor of a range that begins empty, and its log::Phase if any.
  kCommit = 4,   // The log::Point after a split, so that replay makes the child in time.
  kRejoin = 5,   // The replica left quarantine: the Position it had applied, and its promise.
  kForget = 6,   // Nothing. The replica may have lost writes.
  kGap = 7,      // For all ranges: the Offset below which the journal was found to lack entries.
  kReceipt = 8,  // For the node: a Receipt.
  kCredence = 9,  // The wire::Credence of the replica's rows.
  kNotes = 10,    // For the node, as a witness: a list of log::Note.
};

struct CheckpointNote {
  static constexpr uint8_t kVersion = 2;
  static constexpr uint8_t kVersionMin = 1;

  // The log::RangeState at the position that the files reach. Empty for a discarded replica.
  std::string state;
  // The records after that, which were not known to be committed. Keeping them here lets the
  // journal go.
  std::string records;
  Epoch promised = 0;
  bool forgetful = false;
  journal::Offset replay_from = 0;
  std::string removal_mark;
  wire::Credence credence;

  void PutTo(Writer& out) const {
    out(kVersion, state, records, promised, forgetful, replay_from, removal_mark, credence);
  }
  [[nodiscard]] bool GetFrom(Reader& in) {
    uint8_t version = 0;
    return in(version, state, records, promised, forgetful, replay_from, removal_mark) &&
           (version < 2 || in(credence));
  }
};

}  // namespace weir::replica
