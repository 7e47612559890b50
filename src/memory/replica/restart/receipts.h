#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/base/codec.h"
#include "memory/journal/journal.h"

namespace weir::replica {

class Notes;

// The journal's word that the data disk durably holds something: a disk id, and perhaps a
// checkpoint.
struct Receipt {
  journal::Offset issued_at = 0;  // Orders receipts.
  Fixed64 disk_id;
  Fixed64 range;  // 0 if it is for the disk id alone.
  // Of that range's checkpoint, or else the MarkArchive's generation. Later ones never have less.
  journal::Offset replay_from = 0;
  WEIR_FIELDS(issued_at, disk_id, range, replay_from)
};

// Ties the data disk to the journal, which may be on another. A data disk that lacks what a receipt
// names is older than the journal. A receipt is issued only afterwards, so no crash can make a disk
// seem old, and nothing waits for one. The latest is also the journal's note, and outlasts
// trimming. The others are issued again, in a round, before the journal is trimmed past them. So
// there is always one for each checkpoint, however long its range has been quiet. A round also
// repeats the node's Notes.
//
// Only recovery and then the job scheduler's loop use it.
class Receipts {
 public:
  explicit Receipts(Notes* notes = nullptr) : notes_(notes) {}

  // Recovery calls these in this order.
  void OnRestored(RangeId range, journal::Offset replay_from);
  // Its loss is known, and says nothing about the rest of the disk.
  void OnLost(RangeId range) { lost_.insert(range); }
  // Its checkpoint has been put back, over a later removal mark in the archive.
  void OnOverruled(RangeId range) { overruled_.insert(range); }
  void Replay(std::string_view encoded);
  // The journal has been trimmed below `start`.
  void OnReplayed(journal::Offset start);
  // Its removal mark has stood in for a checkpoint until here.
  void OnArchived(RangeId range) { saved_.erase(range); }
  // Those that have checkpoints, in order.
  std::vector<RangeId> saved_ranges() const;
  // The disk id of the latest receipt; 0 if there is none.
  uint64_t disk_id() const { return latest_.disk_id; }
  // The ranges of which the disk lacks a checkpoint that was saved in that disk id.
  std::set<RangeId> OldCheckpoints() const;
  bool MissesCheckpoint() const { return !OldCheckpoints().empty(); }
  // Whether the start had no way to tell if that range's checkpoint is old. Release 0.2 issued no
  // rounds, and a journal without room is trimmed before its round is durable.
  bool IsUnchecked(RangeId range) const { return unchecked_.contains(range); }
  // What the MarkArchive has reached in that disk id.
  uint64_t archive_generation() { return archive_generations_[disk_id()]; }

  void IssueForDiskId(journal::Journal& journal, uint64_t disk_id);
  void IssueForArchive(journal::Journal& journal, uint64_t generation);
  void IssueForCheckpoint(journal::Journal& journal, RangeId range, journal::Offset replay_from);
  // An entry that changes nothing.
  void RepeatLatest(journal::Journal& journal) const;

  struct Trimming {
    journal::Offset needed_from = 0;  // By the replicas.
    journal::Offset wanted_from = 0;  // All below this must go.
    uint64_t lag_max = 0;             // How much more it should keep at most.
    bool waits_for_round = true;      // Until that is durable.
  };
  // Issues a round if one is due, and says how far the journal may be trimmed.
  journal::Offset Carry(journal::Journal& journal, const Trimming& trimming);
  // Issues a round if the last has been trimmed.
  void PrepareToStop(journal::Journal& journal);
  bool IsCarrying(journal::Journal& journal) const { return journal.durable_end() < round_end_; }

 private:
  void Issue(journal::Journal& journal, Receipt receipt);
  void IssueRound(journal::Journal& journal);
  void NoteLatest(journal::Journal& journal);

  Notes* notes_;
  std::map<RangeId, journal::Offset> saved_;
  std::set<RangeId> lost_;
  std::set<RangeId> overruled_;
  std::set<RangeId> unchecked_;
  // By disk id.
  std::map<uint64_t, std::set<RangeId>> unmet_;
  std::map<uint64_t, uint64_t> archive_generations_;
  Receipt latest_;
  journal::Offset previous_round_start_ = 0;
  journal::Offset round_start_ = 0;
  journal::Offset round_end_ = 0;
  journal::Offset trimmed_ = 0;
};

}  // namespace weir::replica
