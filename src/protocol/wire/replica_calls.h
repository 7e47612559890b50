#pragma once

// The calls that a memory node serves to owners, and to peers that catch up or are repaired.

#include <optional>

#include "protocol/log/removal_mark.h"
#include "protocol/topology/seen_marks.h"
#include "protocol/wire/inventory_calls.h"
#include "protocol/wire/owner_calls.h"
#include "weir/types.h"

namespace weir::wire {

// What a fence gives its caller, and every later call shows. It is also a pool handle, for READ
// and FLUSH. The next fence or a restart revokes it.
struct Ticket {
  Fixed64 range;
  Fixed64 handle;
  WEIR_FIELDS(range, handle)
};

// An append-only region for the log. A replica's segments are used in the order of their grants,
// and each WRITE holds whole records. Moving on to one gives up those before it.
struct Segment {
  Fixed64 handle;
  uint64_t size = 0;
  bool single = false;  // It takes one large record and no more.
  WEIR_FIELDS(handle, size, single)
};

// What a segment is wanted for. Each may dig deeper into a node's reserves than the one before.
enum class Priority : uint8_t {
  kPut,
  kModestPut,  // Of a party that writes little. It is not paced.
  kErase,
  kLogged,  // A record that is in the log already, and cannot commit without the segment.
};

enum class Shortage : uint8_t { kNone, kPace, kPool, kDisk };

// The answer to a request for a segment.
struct Room {
  std::optional<Segment> segment;
  // Why a put would have been refused. If a segment was granted nonetheless, the owner admits only
  // what outranks that shortage, until the next.
  Shortage shortage = Shortage::kNone;
  uint32_t pause_us = 0;  // Before the next request for puts.
  WEIR_FIELDS(segment, shortage, pause_us)
};

// Unless a node has too many replicas for its pool to give each that much.
inline constexpr size_t kSegmentSizeMin = 16 * kKiB;
// A record above this size that fits no ordinary segment gets one of its own, and no spares.
inline constexpr size_t kLargeRecordSize = 128 * kKiB;
// The largest transaction with the largest answer, after other writes.
inline constexpr size_t kRecordSizeMax = 2 * kTransactionSizeMax + kMiB;

// Revokes all earlier tickets and segments of the range, unless the replica has promised a higher
// epoch. Under --ack disk the promise is durable before the reply.
struct Fence {
  static constexpr ReplicaCall kType = ReplicaCall::kFence;
  struct Reply {
    bool granted = false;
    Epoch promised = 0;
    LaneId holder;  // Who holds that promise; no one if it is from before a restart.
    // The rest only if granted.
    Ticket ticket;
    Standing standing = Standing::kEmpty;
    Position applied = 0;
    log::History history;
    bool forgotten = false;  // It is empty, and knows that it may not always have been.
    Continuity continuity;
    // For a take-over: the log::RangeState at the end of the log. The image of its retry table
    // comes apart, as only that of the adopted log is read.
    std::string state;
    std::string retries;
    std::string removal_mark;  // Of the replica's last Discard, even if it has been filled since.
    // It will not count a crash as a loss, so it holds only what a FLUSH has covered.
    bool ack_disk = true;
    Epoch previous_promise = 0;
    // For a take-over: the last unapplied records, as far back as a split or kTailSizeMax.
    log::Point tail_start;
    std::string tail;
    // It follows the end of the log. Without a segment, the replica needs a Sync.
    Room room;
    uint32_t level = kFirstLevel;  // Of the node's folders. It may be given no log of a higher one.
    bool outvoted = false;         // See Credence.
    Since<13, bool, IfUnknown::kOmit> started_unmarked;  // Only release 0.4.1 sets or reads it.
    Since<14, Beginning, IfUnknown::kOmit> began;        // Only for a take-over.
    // For so long at least, no request has come that an owner has answered by this copy.
    Since<14, uint64_t, IfUnknown::kOmit> unused_for_us;
    WEIR_FIELDS(granted, promised, holder, ticket, standing, applied, history, forgotten,
                continuity, state, retries, removal_mark, ack_disk, previous_promise, tail_start,
                tail, room, level, outvoted, started_unmarked, began, unused_for_us)
  };

  static constexpr size_t kTailSizeMax = 64 * kKiB;

  Fixed64 range;
  Epoch epoch = 0;
  LaneId holder;
  // A take-over needs an epoch above the promised one. The owner who won that epoch attaches
  // further replicas with an equal one.
  bool take_over = false;
  // Creates the range, in quarantine, if the node holds nothing of it.
  std::optional<Descriptor> found;
  // The caller knows that the replica deserves no better standing than this.
  Standing standing_max = Standing::kVoter;
  // A committed record has taken the replica out of the set. A failed one, which refuses the fence
  // and so cannot be discarded, then lets go of the journal.
  bool evicts = false;
  // With `found`: the range is made out of the node's copy of this one, which
  // stays as it is. The fence is not granted until the new copy has a checkpoint.
  Fixed64 ancestor;
  // If not 0, it orders one owner's fences, which share an epoch. One that a later one has
  // overtaken is refused.
  uint64_t serial = 0;
  bool wants_room = false;  // The caller means to append to the log.
  // The highest that the caller knows. A node at a higher one promises nothing: kUnsupported.
  uint32_t known_level = kKnownLevel;
  // With `found`, as in Take. kRetry unless the node has the level that it needs.
  Since<15, log::Phase> phase{};
  WEIR_FIELDS(range, epoch, holder, take_over, found, standing_max, evicts, ancestor, serial,
              wants_room, known_level, phase)
};

// A replica that holds the owner's log, with the owner's ticket for it.
struct Source {
  std::string address;
  Ticket ticket;
  std::string node;
  WEIR_FIELDS(address, ticket, node)
};

// Cuts the log at `keep`, then fills it from the source up to `target` at least. A replica that is
// empty, has applied more than `keep`, or lacks more than the source's log holds, first replaces
// all it has with the source's checkpoint.
struct Sync {
  static constexpr ReplicaCall kType = ReplicaCall::kSync;
  struct Reply {
    Position end = 0;
    Room room;
    // Set if it has stopped short, as it would drop keys that it has from before a split.
    std::optional<ReplicaSummary> kept;
    std::string kept_from;  // The first of those keys.
    WEIR_FIELDS(end, room, kept, kept_from)
  };

  Ticket ticket;
  Position keep = 0;
  Position target = 0;
  std::optional<Source> source;
  // No quorum waits for this replica, so the copy may be slowed to spare other work.
  bool paced = false;
  // It takes the checkpoint in any case, and is not cut before.
  bool start_over = false;
  std::vector<std::string> lost;  // The members that are declared lost.
  // As quorum::Freeing allows, the keys from this one on, if the range no longer has them.
  std::optional<std::string> may_drop_from;
  bool sole_copy = false;                               // As in Take.
  Since<15, uint32_t, IfUnknown::kOmit> unused_for_ms;  // As in Fence::Reply.
  WEIR_FIELDS(ticket, keep, target, source, paced, start_over, lost, may_drop_from, sole_copy,
              unused_for_ms)
};

// Durably frees all that the replica holds, and revokes the ticket. Only for a replica that a
// committed record has taken out of the range's set. kRetry while a range that was split off still
// depends on this one's checkpoint.
struct Discard {
  static constexpr ReplicaCall kType = ReplicaCall::kDiscard;
  using Reply = rpc::Done;

  Ticket ticket;
  // Kept for good, with the promised epoch. No split re-creates a replica that has one. Not empty.
  std::string removal_mark;
  WEIR_FIELDS(ticket, removal_mark)
};

// Like Discard, for any copy of a range that was joined to its neighbour. That is never undone, so
// it needs no ticket. It answers at once. A copy that stays is offered as vacant, which leads here.
struct Bury {
  static constexpr ReplicaCall kType = ReplicaCall::kBury;
  using Reply = rpc::Done;

  Fixed64 range;
  log::RemovalMark removal_mark;  // A final one.
  WEIR_FIELDS(range, removal_mark)
};

// Reads from the disk all that the replica's files hold of these keys, and waits until its journal
// has the rest. kDamaged if some cannot be read. It changes nothing, but the damage is then known.
struct Verify {
  static constexpr ReplicaCall kType = ReplicaCall::kVerify;
  using Reply = rpc::Done;

  Fixed64 range;
  Bounds keys;
  bool urgent = false;  // A quorum waits for it, so it is not paced.
  WEIR_FIELDS(range, keys, urgent)

  bool operator==(const Verify&) const = default;
};

struct Grant {
  static constexpr ReplicaCall kType = ReplicaCall::kGrant;
  using Reply = Room;

  Ticket ticket;
  uint64_t size_needed = 0;
  uint64_t size_wanted = 0;
  Position held_by_all = 0;  // No peer will fetch the log below this.
  Priority priority = Priority::kPut;
  WEIR_FIELDS(ticket, size_needed, size_wanted, held_by_all, priority)
};

// Applies the log up to the commit point, which the replica must be known to hold. With nothing
// but a ticket, it shows that the ticket still works.
struct Advance {
  static constexpr ReplicaCall kType = ReplicaCall::kAdvance;
  using Reply = rpc::Done;

  Ticket ticket;
  log::Progress progress;
  Position held_by_all = 0;
  bool end_quarantine = false;
  bool return_segments = false;  // Gives up all that were granted so far.
  WEIR_FIELDS(ticket, progress, held_by_all, end_quarantine, return_segments)
};

// How many clears the replica still keeps. One with long bounds counts as several.
struct CountClears {
  static constexpr ReplicaCall kType = ReplicaCall::kCountClears;
  struct Reply {
    uint64_t count = 0;
    WEIR_FIELDS(count)
  };
  Ticket ticket;
  WEIR_FIELDS(ticket)
};

// What a read needs: a voter that has applied the log up to `commit`.
struct ReadPoint {
  Ticket ticket;
  Position commit = 0;
  Position at = 0;  // 0 reads the newest applied state.
  WEIR_FIELDS(ticket, commit, at)
};

// Both reads fail with kElsewhere if a split has taken their keys away.
struct Lookup {
  static constexpr ReplicaCall kType = ReplicaCall::kLookup;
  using Reply = Get::Reply;  // The owner passes it on.

  ReadPoint point;
  std::string_view key;
  bool presence_only = false;  // A value is then sent as an empty one.
  // No write to the key has committed within this distance below `point.commit`.
  uint64_t slack = 0;
  // Others have yet to be asked, so kBusy is better than a long wait for the disk.
  bool declinable = false;
  // A write waits for the answer.
  bool for_write = false;
  WEIR_FIELDS(point, key, presence_only, slack, declinable, for_write)
};

struct ReadRows {
  static constexpr ReplicaCall kType = ReplicaCall::kReadRows;
  struct Reply {
    std::string_view rows;
    std::optional<Bounds> rest;
    WEIR_FIELDS(rows, rest)
  };

  ReadPoint point;
  Bounds interval;
  uint64_t limit = 0;
  bool reverse = false;
  bool continued = false;   // Part of a long scan, for which a large page beats a quick one.
  bool declinable = false;  // As in Lookup.
  WEIR_FIELDS(point, interval, limit, reverse, continued, declinable)
};

// Some whole records from `from` on, not past `to`. kExpired if they are no longer kept.
struct FetchLog {
  static constexpr ReplicaCall kType = ReplicaCall::kFetchLog;
  struct Reply {
    std::string_view records;
    bool more = false;  // The reply was full.
    WEIR_FIELDS(records, more)
  };

  Ticket ticket;
  Position from = 0;
  Position to = 0;
  // From a peer that has just copied the checkpoint: it also takes all that is applied beyond `to`,
  // and the export need no longer keep the log before `from`.
  bool after_import = false;
  WEIR_FIELDS(ticket, from, to, after_import)
};

// The replica keeps these files, and the log after them, for as long as they are being fetched.
// It gives damaged files only in place of a copy that is gone, and only if its repair has found all
// other copies damaged in the same place, or a recovery has found no other. An outvoted
// copy gives its files only to such a recovery.
struct FetchCheckpoint {
  static constexpr ReplicaCall kType = ReplicaCall::kFetchCheckpoint;
  struct Reply {
    std::string listing;
    std::string state;  // The log::RangeState that goes with the files.
    std::vector<uint64_t> damaged_files;
    Credence credence;
    Fixed64 cleaned_by;  // The id of a purge under way that has cleaned it; or 0.
    WEIR_FIELDS(listing, state, damaged_files, credence, cleaned_by)
  };

  Ticket ticket;
  // Nodes with nothing to give: the caller and the lost members. None if the caller has a copy.
  std::vector<std::string> gone;
  bool sole_copy = false;  // As in Take.
  WEIR_FIELDS(ticket, gone, sole_copy)
};

struct FetchFile {
  static constexpr ReplicaCall kType = ReplicaCall::kFetchFile;
  struct Reply {
    std::string_view bytes;
    WEIR_FIELDS(bytes)
  };

  Ticket ticket;
  uint64_t file = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  bool as_is = false;  // As in store::Import::Piece.
  WEIR_FIELDS(ticket, file, offset, size, as_is)
};

// For a peer that rebuilds its damaged files: a store::Salvage from the start of the interval. It
// needs no ticket, as files hold only what is committed. kRetry until this replica's files stand
// between `position` and the end of `history`.
struct FetchRows {
  static constexpr ReplicaCall kType = ReplicaCall::kFetchRows;
  struct Reply {
    std::string_view salvage;
    Position position = 0;  // Where the files stand.
    Credence credence;
    WEIR_FIELDS(salvage, position, credence)
  };

  Fixed64 range;
  log::History history;   // What the caller has applied.
  Position position = 0;  // Where the caller's files stand. Later versions are left out.
  Bounds interval;
  // The caller must answer reads from the floor on, and at each pin.
  Position floor = 0;
  std::vector<Position> pins;  // Ascending.
  WEIR_FIELDS(range, history, position, interval, floor, pins)
};

}  // namespace weir::wire
