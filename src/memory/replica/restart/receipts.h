#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/base/codec.h"
#include "memory/journal/journal.h"

namespace weir::replica {

// The journal's word that the data disk durably holds something: a disk id, and perhaps a
// checkpoint.
struct Receipt {
  journal::Offset issued_at = 0;  // Orders receipts.
  Fixed64 disk_id;
  Fixed64 range;                    // 0 if it is for the disk id alone.
  journal::Offset replay_from = 0;  // Of that range's checkpoint. Later ones never have less.
  WEIR_FIELDS(issued_at, disk_id, range, replay_from)
};

// Ties the data disk to the journal, which may be on another. A data disk that lacks what a receipt
// names is older than the journal. A receipt is issued only afterwards, so no crash can make a disk
// seem old, and nothing waits for one. The latest is also the journal's note, and outlasts
// trimming.
//
// Only recovery and then the job scheduler's loop use it.
class Receipts {
 public:
  // Recovery calls these in this order.
  void OnRestored(RangeId range, journal::Offset replay_from) { saved_[range] = replay_from; }
  // Its loss is known, and says nothing about the rest of the disk.
  void OnLost(RangeId range) { lost_.insert(range); }
  void Replay(std::string_view encoded);
  // Those that have checkpoints, in order.
  std::vector<RangeId> saved_ranges() const;
  // The disk id of the latest receipt; 0 if there is none.
  uint64_t disk_id() const { return latest_.disk_id; }
  // Whether the disk lacks a checkpoint that was saved in that disk id.
  bool MissesCheckpoint() const { return unmet_lives_.contains(disk_id()); }

  void IssueForDiskId(journal::Journal& journal, uint64_t disk_id);
  void IssueForCheckpoint(journal::Journal& journal, RangeId range, journal::Offset replay_from);

 private:
  void Issue(journal::Journal& journal, Receipt receipt);
  void NoteLatest(journal::Journal& journal);

  std::map<RangeId, journal::Offset> saved_;
  std::set<RangeId> lost_;
  std::set<uint64_t> unmet_lives_;
  Receipt latest_;
};

}  // namespace weir::replica
