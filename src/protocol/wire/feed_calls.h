#pragma once

// The calls behind the change feed. See log::StreamId, and journal/change-feed.md.

#include <absl/functional/function_ref.h>

#include "protocol/log/feed_state.h"
#include "protocol/wire/replica_calls.h"
#include "weir/feed.h"

namespace weir::wire {

// How far a reader has come.
struct FeedPlace {
  // It has passed the stream's seal, and goes on behind the join that took the keys.
  static constexpr Position kSealed = Position{1} << 62;

  Fixed64 stream;
  Position position = 0;     // The start of a record.
  uint32_t write_count = 0;  // Of that record, those that it has had.
  // Tells its history from any other, such as that of a copy of the cluster that was started in its
  // stead. It is the checksum of that record, or MarkAfter() the one before; each covers the whole
  // log so far. 0 in the cursors of releases before 0.3.0.
  Fixed64 mark;
  WEIR_FIELDS(stream, position, write_count, mark)

  // The seed of the next record's checksum, which so can be checked without the records before it.
  static uint64_t MarkAfter(RangeId range, uint64_t checksum) { return range ^ checksum; }

  // Orders the places of one stream.
  std::pair<Position, uint32_t> offset() const { return {position, write_count}; }
  bool operator==(const FeedPlace& other) const { return Fields() == other.Fields(); }
};

inline constexpr std::string_view kPastUntil = "the cursor is past the one to read up to";

// Names the place of a stamp or of a snapshot's pin, in the range that holds the interval's start,
// and has the log kept for a reader. kExpired if it was not kept from there on. It then is from now
// on, if a stamp was given.
struct OpenFeed {
  static constexpr OwnerCall kType = OwnerCall::kOpenFeed;
  struct Reply {
    Bounds bounds;  // The range's. The rest of the interval needs another call.
    FeedPlace place;
    Epoch since = 0;  // As in log::FeedState.
    WEIR_FIELDS(bounds, place, since)
  };

  Bounds interval;  // Not empty.
  Stamp at = kLatest;
  Fixed64 snapshot;  // If not 0, `at` is unused.
  WEIR_FIELDS(interval, at, snapshot)

  bool valid() const { return !interval.empty() && (snapshot != 0 || at != kLatest); }
};

// Tells all the ranges that the key's lane serves of the interval that they have a reader, and asks
// how far their streams have come. So an idle range costs no call of its own.
struct PollFeed {
  static constexpr OwnerCall kType = OwnerCall::kPollFeed;
  // With the last two, the reply leaves out the ranges that a quorum has not shown to be the
  // lane's.
  enum class Purpose : uint8_t {
    kLook,
    kConfirm,
    // There is no reader. The log is kept for some seconds, and then while the range has pins, so
    // that a feed can begin at a snapshot that is about to be taken.
    kPrepare,
  };
  struct Head {
    Fixed64 stream;
    Position commit = 0;
    Fixed64 mark;  // Of the place there, or 0 while later records have yet to commit.
    WEIR_FIELDS(stream, commit, mark)
  };
  struct Reply {
    std::vector<Head> heads;
    Fixed64 edges;  // The XOR of EdgesOf() each range's part of the interval.
    std::vector<Route> routes;
    WEIR_FIELDS(heads, edges, routes)
  };

  std::string_view key;
  Bounds interval;  // Not empty.
  Purpose purpose = Purpose::kLook;
  bool wants_routes = false;
  WEIR_FIELDS(key, interval, purpose, wants_routes)

  bool valid() const { return !interval.empty() && purpose <= Purpose::kPrepare; }
};

// The XOR of this over parts that cover an interval exactly is that of the interval.
uint64_t EdgesOf(const Bounds& keys, const Bounds& within);

// Reads some changes to the interval from one stream. It goes to the owner of the interval's first
// key, whichever range the stream was of. kExpired if no memory node has them, or if a place is of
// another history.
struct ReadFeed {
  static constexpr OwnerCall kType = OwnerCall::kReadFeed;
  static constexpr bool kNeedsHints = true;
  static constexpr Position kCommitPoint = UINT64_MAX;
  // Of the records that one call goes through, unless the first is larger.
  static constexpr size_t kSizeMax = 512 * kKiB;
  struct Reply {
    std::string_view changes;  // Each a FeedEntry.
    FeedPlace next;
    // If not 0, the keys from `split_key` on continue in this stream, at the same position.
    Fixed64 split_stream;
    std::string_view split_key;
    // Only for kCommitPoint: `next` is there, and the owner was confirmed after the call arrived.
    bool at_end = false;
    // Of the record before `next`, if that was just read. Only owners know whose log a stream is,
    // so a memory node may leave it to them to mark `next`.
    Fixed64 checksum;
    Since<15, bool, IfUnknown::kOmit> at_link;  // It has stopped for that.
    WEIR_FIELDS(changes, next, split_stream, split_key, at_end, checksum, at_link)
  };

  Bounds interval;  // Not empty.
  FeedPlace from;
  Epoch since = 0;  // As OpenFeed gave it.
  // Or else a commit point of that stream. If `from` is there, only the marks are checked.
  Position to = kCommitPoint;
  // It ends with the transaction that reaches either.
  uint64_t count_wanted = 0;
  uint64_t size_wanted = 0;
  // Where the reader will stop, in this stream or in one that it leads to.
  std::optional<FeedPlace> until;
  // A link is a trace of a transaction across groups among its keys. It stops before the first,
  // unless it is reading a batch. A reader that says neither knows no batches, and gets kDenied.
  Since<15, std::optional<bool>, IfUnknown::kOmit> passes_links;
  Since<15, bool, IfUnknown::kOmit> wants_times;
  WEIR_FIELDS(interval, from, since, to, count_wanted, size_wanted, until, passes_links,
              wants_times)

  // Checks the marks that are given for the place `from`, and returns the one to go on with, or 0
  // if there is none. Nothing if one does not fit.
  std::optional<uint64_t> CheckMarks(absl::FunctionRef<bool(uint64_t)> fits) const;

  bool valid() const {
    return !interval.empty() && from.position <= to && count_wanted > 0 && size_wanted > 0;
  }
};

struct FeedEntry {
  Change change;  // Without `ends_transaction`. Only a first one has `written_at_ms`, if wanted.
  // Only for a transaction's first change: its place, with the position counted from the call's.
  bool is_first = false;
  uint64_t offset = 0;
  uint32_t write_count = 0;
  std::optional<Fixed64> mark;  // Unless it is that of the transaction before, or the call's.

  void PutTo(Writer& out) const;
  [[nodiscard]] bool GetFrom(Reader& in);
};

// A ReadFeed, passed on to any memory node. Only committed records are kept, so no ticket is
// needed. kExpired if the node lacks them, and kRetry if it may yet get them.
struct ReadLog {
  static constexpr ReplicaCall kType = ReplicaCall::kReadLog;
  static constexpr bool kNeedsHints = true;
  using Reply = ReadFeed::Reply;

  ReadFeed read;
  // The ticket's replica first applies its log up to `commit`.
  std::optional<Ticket> ticket;
  Position commit = 0;
  WEIR_FIELDS(read, ticket, commit)
};

// Names one of the files in which a memory node keeps the log.
struct LogExtent {
  log::StreamId stream = 0;
  Position start = 0;
  Position end = 0;
  UnixMs kept_until = 0;
  WEIR_FIELDS(stream, start, end, kept_until)

  bool operator==(const LogExtent&) const = default;
};

// The rest keeps three copies of the log. This one gives a page of the files that are not known to
// be damaged, and none at their end.
struct ListLogFiles {
  static constexpr ReplicaCall kType = ReplicaCall::kListLogFiles;
  struct Reply {
    std::vector<LogExtent> extents;
    uint64_t last = 0;
    bool has_unstored = false;  // More are about to be written.
    Since<14, std::vector<LogExtent>, IfUnknown::kOmit> damaged;
    // What the node needs no copy of: it will write that itself, or has removed it on purpose.
    Since<14, std::vector<LogExtent>, IfUnknown::kOmit> excused;
    Since<14, std::optional<uint64_t>, IfUnknown::kOmit> room;  // For more files, if it is limited.
    WEIR_FIELDS(extents, last, has_unstored, damaged, excused, room)
  };

  uint64_t after = 0;  // The `last` of the page before.
  // The extents may then be any that have the same positions as the files, and so far fewer.
  Since<15, bool, IfUnknown::kOmit> merged;
  WEIR_FIELDS(after, merged)
};

// Has the node copy a peer's file. kExpired if that is gone, and kTooLarge if there is no room.
struct CopyLogFile {
  static constexpr ReplicaCall kType = ReplicaCall::kCopyLogFile;
  using Reply = rpc::Done;

  LogExtent extent;
  std::string node;
  std::string address;
  WEIR_FIELDS(extent, node, address)
};

struct FetchLogFile {
  static constexpr ReplicaCall kType = ReplicaCall::kFetchLogFile;
  struct Reply {
    std::string_view sectors;  // They have passed their checksums. None at the file's end.
    WEIR_FIELDS(sectors)
  };

  LogExtent extent;
  uint64_t first_sector = 0;
  WEIR_FIELDS(extent, first_sector)
};

}  // namespace weir::wire
