#pragma once

// The calls that a memory node serves to the planner and to operators.

#include "common/base/level.h"
#include "common/rpc/code.h"
#include "protocol/log/identities.h"
#include "protocol/log/witnesses.h"
#include "protocol/topology/route.h"
#include "protocol/wire/continuity.h"
#include "protocol/wire/credence.h"

namespace weir::wire {

enum class ReplicaCall : uint8_t {
  kFence = 1,
  kSync = 2,
  kGrant = 3,
  kAdvance = 4,
  kLookup = 5,
  kLookupBatch = 55,
  kReadRows = 6,
  kFetchLog = 7,
  kFetchCheckpoint = 8,
  kFetchFile = 9,
  kDiscard = 10,
  kFetchRows = 11,
  kBury = 12,
  kVerify = 13,
  kLeaveMark = 14,
  kCheckMarks = 15,
  kReadLog = 40,
  kListLogFiles = 41,
  kCopyLogFile = 42,
  kFetchLogFile = 43,
  kInventory = 16,
  kMiddleKey = 17,
  kWriteOff = 18,
  kDigest = 20,
  kNoteComparison = 21,
  kPurge = 22,
  kJudgeRows = 23,
  kReadClock = 24,
  kCountClears = 25,
  kRaiseLevel = 26,
  kAttend = 30,
  kSummon = 31,
  kAcceptClock = 60,
  kTrustDisks = 50,
  kTakeNotes = 52,
  kFenceWitness = 53,
  kFreeNotes = 54,
  kTestify = 51,
};

// How far a replica trusts itself. Only a voter answers reads, and others trust it no further than
// quorum::Judge() does.
enum class Standing : uint8_t {
  kVoter = 0,
  kRestarted = 1,  // In quarantine. As far as it knows, it lost nothing.
  kForgetful = 2,  // In quarantine, and known to have perhaps lost acknowledged writes.
  kEmpty = 3,      // It holds nothing of the range.
  // In quarantine, and nothing shows that its disk is not an old one. It counts as lost until it
  // has caught up or an operator vouches for it. Release 0.4.1 counts any unknown value as lost.
  kUnvouched = 4,
};

struct ReplicaSummary {
  // The range as this replica has applied it, and the last owner that fenced it, if any since the
  // node started.
  Route route;
  Standing standing = Standing::kEmpty;
  Position applied = 0;
  uint64_t bytes = 0;  // In files and memtables.
  uint64_t debt_bytes = 0;
  uint64_t memtables = 0;
  uint64_t runs = 0;
  std::string failure;  // Why it is out of service; empty if it is not.
  std::string damage;   // How the repair of its files stands; empty if none is damaged.
  uint64_t immutable_memtables = 0;
  bool pool_full = false;  // Its node's pool has no room for this range's puts.
  // Of the log up to `applied`.
  Epoch applied_epoch = 0;
  log::Identities identities;
  // Of its whole log, applied or not, which is what a take-over would go by.
  Epoch logged_epoch = 0;
  Position logged_end = 0;
  std::optional<Descriptor> pending;    // Only if the range is not as applied.
  Epoch sealed = 0;                     // That of the seal in its whole log; 0 if it has none.
  Fixed64 oldest_snapshot;              // Of those that are open; 0 if none is.
  Epoch settled_epoch = 0;              // Of its whole log. See log::RangeState.
  bool disk_short = false;              // Its node has no room for another copy of this size.
  Epoch end_epoch = 0;                  // That of the split that made its applied end.
  std::optional<std::string> join_end;  // Where the last join that is only logged ends.
  bool swapping = false;                // At the end of its whole log. See Votes.
  Credence credence;
  Since<14, std::vector<log::Witness>, IfUnknown::kOmit>
      witnesses;  // Likewise at the end of its log.
  // Of the log up to `applied`. See log::RangeState.
  Since<15, UnixMs, IfUnknown::kOmit> whole_until;
  WEIR_FIELDS(route, standing, applied, bytes, debt_bytes, memtables, runs, failure, damage,
              immutable_memtables, pool_full, applied_epoch, identities, logged_epoch, logged_end,
              pending, sealed, oldest_snapshot, settled_epoch, disk_short, end_epoch, join_end,
              swapping, credence, witnesses, whole_until)

  const Descriptor& logged() const { return pending ? *pending : route.range; }
};

// A removal mark's word on where its range went on without that copy. Nowhere, if it was joined.
struct Departure {
  RangeId range = 0;
  Epoch epoch = 0;
  Position commit = 0;
  std::vector<std::string> replicas;
  WEIR_FIELDS(range, epoch, commit, replicas)
};

// By how much a node's steady time is behind its wall clock, or ahead of it. See ReadClock.
struct ClockGap {
  uint64_t lag_ms = 0;
  uint64_t lead_ms = 0;
  WEIR_FIELDS(lag_ms, lead_ms)
  bool operator==(const ClockGap&) const = default;
};

// What a node keeps as a witness, and what quorum::SpentNotes needs to know of its journal.
struct KeptNotes {
  std::vector<log::Note> kept;
  uint64_t journal_end = 0;  // Behind all that the inventory shows.
  uint64_t journal_durable_end = 0;
  WEIR_FIELDS(kept, journal_end, journal_durable_end)
  bool operator==(const KeptNotes&) const = default;
};

// Every replica that holds something. The range map can be rebuilt from these.
struct Inventory {
  static constexpr ReplicaCall kType = ReplicaCall::kInventory;
  struct Reply {
    std::vector<ReplicaSummary> replicas;
    uint64_t pool_bytes_used = 0;
    uint64_t pool_bytes_max = 0;
    uint64_t disk_bytes_used = 0;
    uint64_t disk_bytes_max = UINT64_MAX;  // Its --disk-limit.
    // The pool's part for logs. The use includes their indexes.
    uint64_t log_bytes_used = 0;
    uint64_t log_bytes_max = 0;
    uint64_t disk_bytes_usable = UINT64_MAX;    // Within the limit, and on the device.
    uint64_t disk_bytes_for_puts = UINT64_MAX;  // What is left for them. At 0 they are refused.
    Continuity continuity;
    std::vector<RangeId> forgotten;  // It holds nothing of these, and knows that it once may have.
    std::string disk_trouble;    // How its disk hangs, or its journal has failed; empty if neither.
    uint64_t fetched_bytes = 0;  // Copied from peers since it started.
    std::vector<Departure> departures;  // Of those that are forgotten.
    bool lost_checkpoints = false;      // It keeps unlisted files, as those may have named them.
    uint32_t level = kFirstLevel;       // Of its folders.
    uint64_t outvoted_count = 0;        // Copies, since it started.
    std::vector<std::string> refused_files;  // See io::RefusedFile.
    Since<14, ClockGap, IfUnknown::kOmit> clock_gap;
    Since<14, KeptNotes, IfUnknown::kOmit> notes;
    WEIR_FIELDS(replicas, pool_bytes_used, pool_bytes_max, disk_bytes_used, disk_bytes_max,
                log_bytes_used, log_bytes_max, disk_bytes_usable, disk_bytes_for_puts, continuity,
                forgotten, disk_trouble, fetched_bytes, departures, lost_checkpoints, level,
                outvoted_count, refused_files, clock_gap, notes)
  };
  static constexpr size_t kIntervalCountMax = 64;

  // Unless it is empty, the reply may leave out the copies that have none of these keys, applied or
  // logged, and lists no range as forgotten.
  std::vector<Bounds> intervals;
  WEIR_FIELDS(intervals)
};

// A key near the middle of the range's bytes; empty if there is none.
struct MiddleKey {
  static constexpr ReplicaCall kType = ReplicaCall::kMiddleKey;
  struct Reply {
    std::string key;
    WEIR_FIELDS(key)
  };

  RangeId range = 0;
  WEIR_FIELDS(range)
};

// Puts a removal mark in place of each lost checkpoint whose replica is still empty, which frees
// the files that were kept for it. Only as quorum::Freeing allows for all keys. It answers at once.
struct WriteOff {
  static constexpr ReplicaCall kType = ReplicaCall::kWriteOff;
  using Reply = rpc::Done;

  Fixed64 boot_id;  // A later one may have lost more, and ignores the call.
  WEIR_FIELDS(boot_id)
};

// Has the node save that level in its folders, unless they have it. From then on no program that
// lacks it opens them. kUnsupported if this one does.
struct RaiseLevel {
  static constexpr ReplicaCall kType = ReplicaCall::kRaiseLevel;
  using Reply = rpc::Done;

  uint32_t level = kFirstLevel;
  WEIR_FIELDS(level)
};

}  // namespace weir::wire
