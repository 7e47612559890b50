#pragma once

#include <set>

#include "memory/replica/offloader.h"
#include "memory/replica/replica.h"
#include "protocol/wire/purge_calls.h"

namespace weir::replica {

// Rids a node's disks of an interval's dead values. It runs on the job scheduler's loop.
//
//   1. Each copy applies its log up to the mark and saves a checkpoint. If one of its files has
//      keys of the interval, even outside its bounds, or one that a running merge reads, it waits
//      for older reads to end and then rewrites them all.
//   2. The log that is kept of those keys for the change feed goes, once its readers have had
//      some seconds to get past it.
//   3. The journal leaves and removes all its files. Copies are flushed as that needs.
//   4. The folder is listed until each file that was there is gone, or is in use by a clean copy.
//
// A copy that is not clean, at any time, sends it back to the first step. One that is filled from a
// clean checkpoint of a peer is clean.
class Purger {
 public:
  Purger(Node& node, io::Loop& loop) : node_(node), loop_(loop) {}

  wire::Purge::Reply Serve(const wire::Purge& request);

 private:
  using Reply = wire::Purge::Reply;
  using Names = std::set<std::string>;
  enum class Stage : uint8_t { kCopies, kSyncing, kJournal, kFiles, kClean };

  void End();
  void Look();
  // No wait ends by itself on a disk that hangs.
  Reply CheckDisk(Reply reply) const;
  bool HasFetchedLately();
  // Each returns what it waits for, or nothing once its step is done.
  std::optional<Reply> CleanCopies();
  std::optional<std::string> Advance(Replica& replica);
  std::optional<Reply> EraseFeedLog();
  std::optional<Reply> EraseJournal();
  std::optional<Reply> AwaitOldFiles();
  // Nothing unless the copy has a mark, and has applied its log that far.
  std::optional<Position> ReachedMark(const Contents& contents) const;
  void ListFiles();
  // Whether the pace allows that much more log to be flushed now.
  bool BookFlush(uint64_t bytes);

  Node& node_;
  io::Loop& loop_;
  wire::Purge purge_;  // Its id is 0 if there is none.
  Instant asked_at_;
  Stage stage_ = Stage::kCopies;
  uint64_t attempt_ = 0;    // Random, and new at each end of the first step.
  bool importing_ = false;  // And getting on with it.
  uint64_t fetched_bytes_ = 0;
  Instant fetched_at_;
  // The archive's pieces that may hold dead values, once the copies are clean. Those that were open
  // then had begun after the marks.
  std::optional<std::vector<LogArchive::PieceId>> feed_pieces_;
  std::optional<Instant> feed_due_;  // Until those are gone.
  journal::Offset journal_end_ = 0;
  Instant flushes_booked_until_;
  size_t listing_count_ = 0;        // In this attempt.
  std::optional<Names> old_files_;  // From the attempt's first listing on.
  absl::Status listing_failure_;
  Reply reply_;
  Offloader offloader_{loop_};
  io::Timer timer_{loop_, [this] { Look(); }};
};

}  // namespace weir::replica
