#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <mutex>
#include <set>

#include "common/io/disk/recycling_disk.h"
#include "memory/journal/journal.h"
#include "memory/replica/clock/steady_time.h"
#include "memory/replica/feed/log_archive.h"
#include "memory/replica/maintenance/import_watch.h"
#include "memory/replica/repair/import_shelf.h"
#include "memory/replica/restart/disk_id_file.h"
#include "memory/replica/restart/evidence_file.h"
#include "memory/replica/restart/mark_archive.h"
#include "memory/replica/restart/receipts.h"
#include "memory/replica/service.h"
#include "memory/replica/summons_relay.h"
#include "memory/replica/witness/notes.h"
#include "memory/store/engine.h"
#include "protocol/pool/regions.h"
#include "protocol/topology/seen_marks.h"
#include "protocol/wire/continuity.h"

namespace weir::replica {

class Replica;

// Log memory outside the pool's budget. A sync may take kSyncReserve of it when the pool is full:
// uncommitted records can be freed only after a new owner's start record has found room.
pool::Block HeapBlock(size_t size);
inline constexpr size_t kSyncReserve = 4 * kKiB;

// What the replicas and lanes of one memory node share. Thread-safe.
class Node {
 public:
  Node(const Environment& outside, const Options& settings);
  ~Node();

  // Makes an empty replica if there is none. Replicas last as long as the node.
  Replica& Obtain(RangeId range);
  // Makes one only for a removal mark in the archive.
  Replica* Find(RangeId range);
  // In the order of their ids, and without the empty ones that are at rest.
  std::vector<Replica*> All();
  // Those that came to rest last. A fence wakes one, so any that bars a take-over is among them.
  std::map<RangeId, std::string> RecentRemovalMarks();
  // Of those, and at least 1.
  size_t replica_count() const { return std::max<size_t>(awake_count_, 1); }
  // With the replica's lock held.
  void SetResting(Replica& replica, bool resting);
  // The oldest freed replicas that are at rest, once too many have checkpoints.
  std::vector<Replica*> MarksToArchive();

  // With the spare files and the spools. Without the log archive, which gives way to all of these.
  uint64_t disk_bytes() const {
    return engine->disk_bytes() + files_disk.spare_bytes() + spool_bytes + journal->disk_bytes();
  }
  bool disk_refuses_puts() const { return disk_full || disk_exhausted; }
  // What logs and their indexes use, and its share of the pool's budget for logs.
  uint64_t log_bytes() const;
  double log_pressure() const;
  // Without what is kept for peers alone. No flush frees that, and it goes when room is needed.
  double unsaved_log_pressure() const;

  // Replicas let go of all the journal below this.
  journal::Offset JournalWantedFrom() const {
    return std::max<journal::Offset>(journal_wanted_from, journal ? journal->deleted_below() : 0);
  }

  wire::Continuity ContinuityWithDoubt() const {
    return {continuity.disk_id, continuity.boot_ids, {evidence_file.doubt()}};
  }

  // Books that much of the rate for paced copies, and says when it may be used.
  Instant BookCopy(Instant now, uint64_t bytes);

  const Environment environment;
  const Options options;
  const uint64_t seed;
  const std::unique_ptr<pool::Regions> regions;
  wire::Continuity continuity;  // Without the doubt. It changes only during recovery.
  Beginning began;              // Likewise.
  EvidenceFile evidence_file{environment.files};
  DiskIdFile disk_id_file{environment.files};
  MarkArchive mark_archive{environment.files};
  Notes notes;
  Receipts receipts{&notes};  // Not thread-safe.
  io::RecyclingDisk files_disk{environment.files};
  LogArchive log_archive{files_disk};
  std::unique_ptr<store::Engine> engine;
  std::unique_ptr<journal::Journal> journal;  // Null while it is being replayed.
  // Says that there may be something to flush, merge or save.
  std::function<void()> wake_job_scheduler = [] {};
  // Says that a put waits for the log that is kept for peers to be dropped.
  std::function<void()> hurry_job_scheduler = [] {};
  ImportShelf import_shelf;
  SummonsRelay summons_relay;
  SteadyTime steady_time;
  ReplicaSets replica_sets;
  std::atomic<bool> disk_full = false;       // Ordinary writes are refused.
  std::atomic<bool> disk_exhausted = false;  // Deletes are refused too.
  // What is left under the limit once all log is flushed; negative beyond it.
  std::atomic<double> disk_room = std::numeric_limits<double>::infinity();
  // For operators: what files and journal may take, and what is left for puts.
  std::atomic<double> disk_usable = static_cast<double>(options.disk_limit);
  std::atomic<double> disk_for_puts = std::numeric_limits<double>::infinity();
  // From 0 to 1: how far flushes and merges are behind. 0 under any load that the node sustains.
  std::atomic<double> backlog = 0;
  std::atomic<uint64_t> saved_log_bytes = 0;             // At the last survey.
  std::atomic<journal::Offset> journal_needed_from = 0;  // Likewise.
  std::atomic<uint64_t> journal_lag_max = UINT64_MAX;    // Lowered for a stop.
  std::atomic<uint64_t> flush_count = 0;                 // That have ended.
  std::atomic<uint64_t> fetched_bytes = 0;               // Of log and files, from peers.
  std::atomic<uint64_t> spool_bytes = 0;                 // On disk. See LogSpool.
  std::atomic<uint64_t> outvoted_count = 0;
  // For a purge.
  ImportWatch imports;
  std::atomic<bool> refuses_feed_files = false;
  std::atomic<journal::Offset> journal_wanted_from = 0;
  std::atomic<bool> drops_spares = false;
  std::atomic<bool> rewrite_lacks_room = false;

 private:
  std::mutex mutex_;  // Never held while taking another lock, but the archive's.
  std::map<RangeId, std::unique_ptr<Replica>> replicas_;
  std::map<RangeId, Replica*> awake_;
  static constexpr size_t kRecentRemovalMarkCountMax = 1024;
  static constexpr size_t kArchiveBatchSizeMax = 2048;
  std::deque<std::pair<RangeId, std::string>> recent_removal_marks_;
  std::set<std::pair<journal::Offset, RangeId>> unarchived_;  // Some may have changed since.
  std::atomic<size_t> awake_count_ = 0;
  Instant copies_booked_until_;
};

}  // namespace weir::replica
