#pragma once

#include <cstdint>

namespace weir::replica {

// How the data folder and the journal fit together. A start knows this once it has read both, and
// before it has changed the journal or recorded any loss.
struct Findings {
  // Offsets in the journal.
  uint64_t journal_start = 0;  // What lay below has been trimmed.
  uint64_t journal_end = 0;
  uint64_t checkpoints_reach = 0;  // The highest that a checkpoint names.

  bool journal_is_short = false;  // It ends below the mark in etcd, or the record of a stop.
  bool journal_may_lag = false;   // Behind the checkpoints, as after a crash under --ack memory.
  bool has_ranges = false;
  bool lacks_records = false;     // The replay has left a copy that may have lost writes.
  bool has_receipt = false;       // See Receipts.
  bool other_disk_id = false;     // The latest is of a disk id that the data folder does not know.
  bool lacks_checkpoint = false;  // One that was saved in the data folder's own disk id.
  uint64_t highest_promise = 0;   // The epoch, of any copy.
};

}  // namespace weir::replica
