#pragma once

// The calls that a memory node serves as a witness: see protocol/log/witnesses.h.

#include "protocol/log/witnesses.h"
#include "protocol/wire/inventory_calls.h"

namespace weir::wire {

// Answered once the notes are durable. With none it shows that the node could take some.
// kUnsupported until its folders have log::kWitnessLevel.
struct TakeNotes {
  static constexpr ReplicaCall kType = ReplicaCall::kTakeNotes;
  struct Refusal {
    Fixed64 range;
    Epoch promised = 0;
    WEIR_FIELDS(range, promised)
  };
  struct Reply {
    // Its promises end with this. So the notes count only once a quorum has confirmed the owner,
    // in a round that began after the owner had first heard of it.
    Fixed64 boot_id;
    std::vector<Refusal> refusals;
    WEIR_FIELDS(boot_id, refusals)
  };
  static constexpr size_t kNoteCountMax = 4096;

  std::vector<log::Note> notes;
  WEIR_FIELDS(notes)
};

// Returns the range's note, or zeros. Until the node restarts, it then refuses the notes of lower
// epochs. So a take-over calls this only after it has fenced its basis.
struct FenceWitness {
  static constexpr ReplicaCall kType = ReplicaCall::kFenceWitness;
  using Reply = log::Note;

  Fixed64 range;
  Epoch epoch = 0;
  WEIR_FIELDS(range, epoch)
};

// Forgets those that have not risen since. Only as quorum::SpentNotes allows. It answers at once,
// and a restart may bring them back.
struct FreeNotes {
  static constexpr ReplicaCall kType = ReplicaCall::kFreeNotes;
  using Reply = rpc::Done;

  std::vector<log::Note> notes;
  WEIR_FIELDS(notes)
};

}  // namespace weir::wire
