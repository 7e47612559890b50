#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "memory/replica/feed/changes.h"
#include "memory/replica/feed/log_file.h"
#include "protocol/wire/log_coverage.h"

namespace weir::replica {

// The committed log that a memory node keeps for the change feed. It belongs to the node and not to
// a replica, so it outlasts a copy that is moved, joined or replaced. Thread-safe.
//
// It is made of pieces, each a stretch of one stream:
//
//   open (a LogRecorder adds to it) -> closed (in the pool) -> stored (in a LogFile) -> removed
//
// LogArchiver takes the last two steps. Pieces may overlap after a restart.
//
// A file that any read finds damaged no longer counts as a copy. It stays until others replace it,
// since its sound sectors may be the last.
class LogArchive {
 public:
  // Rises with each piece that is begun.
  using PieceId = uint64_t;

  // A closed piece that is being written.
  struct Unwritten {
    PieceId id = 0;
    LogFile file;
    std::vector<LogSpan> spans;
    Bounds keys;
  };

  explicit LogArchive(io::Disk& disk) : disk_(disk) {}

  // Finds the files of earlier runs. It blocks.
  absl::Status Load();

  PieceId Begin(RangeId range, log::StreamId stream, Position start);
  void Append(PieceId id, std::string_view record, const pool::Block& block);
  void Close(PieceId id, const Bounds& keys, uint64_t retention_ms);
  // Gives up the pieces of a stream that start there or later. None of them is open.
  void Drop(log::StreamId stream, Position from);
  // Whether a checkpoint of the range at that position would let go of the only durable copy of
  // some piece, which is the journal.
  bool NeedsJournal(RangeId range, Position position);

  // It blocks. NotFound if the node lacks that place, and Unavailable if a replica may yet get
  // there.
  absl::StatusOr<Changes> Read(const wire::ReadFeed& read);

  // All that are not open, and so will get no more records.
  std::vector<PieceId> EndedPieces();
  // Removes those of them that may name some of these keys. It blocks. Unavailable if one is being
  // written or removed, and the call must be repeated.
  absl::Status Purge(const Bounds& keys, const std::vector<PieceId>& ended);

  wire::ListLogFiles::Reply List(PieceId after, bool merged = false);
  // As in LogFile. It blocks.
  absl::StatusOr<io::SectorBuffer> ReadSectors(const LogFile& file, uint64_t first);
  // Reads about a MiB, going round all files, and returns how much. It blocks.
  uint64_t ScrubNext();
  // For a peer's file, which it gives the name to write it under. EndWrite() must follow. Nothing
  // if the node has it, or is getting it.
  std::optional<PieceId> BeginCopy(LogFile& file);

  // For LogArchiver. A piece that was taken must be passed to EndWrite() or Remove().
  std::optional<Unwritten> TakeUnwritten(UnixMs now);
  void EndWrite(PieceId id, bool stored);
  // The stored piece whose time is up first, if that is by `time`.
  std::optional<std::pair<PieceId, LogFile>> TakeOldest(UnixMs time);
  // It blocks.
  absl::Status Remove(PieceId id);

  // Of the files, with those that are being written or removed.
  uint64_t disk_bytes() const { return disk_bytes_; }

 private:
  enum class Phase : uint8_t { kOpen, kClosed, kWriting, kStored, kRemoving };

  struct Piece {
    LogFile file;
    Phase phase = Phase::kOpen;
    RangeId range = 0;
    uint64_t retention_ms = 0;
    std::vector<LogSpan> spans;  // Until it is stored.
    Bounds keys;                 // Likewise.
    UnixMs due = 0;              // When it is to be removed.
  };

  PieceId Add(Piece piece);
  void Erase(PieceId id);
  // Erases one that is not to be copied back.
  void GiveUp(PieceId id);
  std::optional<PieceId> FindNamed(const LogFile& file) const;
  void NoteFailure(const LogFile& file, const absl::Status& status);
  void DropReplaced(log::StreamId stream);
  void SetDue(PieceId id, Piece& piece, UnixMs due);
  // Fills in the spans if it is in memory.
  absl::StatusOr<LogFile> Find(const wire::FeedPlace& place, size_t size,
                               std::vector<LogSpan>& spans);

  io::Disk& disk_;
  std::atomic<uint64_t> disk_bytes_ = 0;
  std::mutex mutex_;  // Never held while taking a replica's lock, or while the disk is used.
  PieceId next_id_ = 1;
  std::map<PieceId, Piece> pieces_;
  std::set<std::tuple<log::StreamId, Position, PieceId>> by_start_;
  std::set<std::pair<RangeId, PieceId>> unstored_;  // Closed, or being written.
  std::set<PieceId> closed_;
  std::set<std::pair<UnixMs, PieceId>> stored_;
  std::set<PieceId> damaged_;
  wire::LogCoverage given_up_;                // Forgetting it only costs needless copies.
  std::pair<PieceId, uint64_t> scrubbed_to_;  // With a sector.
};

}  // namespace weir::replica
