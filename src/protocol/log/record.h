#pragma once

// A range's log is a chain of records, laid out as in docs/formats/log.md.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/keys.h"
#include "common/base/level.h"
#include "common/base/rows.h"
#include "common/base/types.h"
#include "protocol/log/feed_state.h"

namespace weir::log {

inline constexpr uint8_t kRecordVersion = 3;
inline constexpr uint8_t kRecordVersionMin = 2;
inline constexpr uint32_t kDatesLevel = 4;

enum class Kind : uint8_t {
  kStart = 1,
  kWrites = 2,
  kSplit = 3,
  kHorizon = 4,
  kComplete = 5,
  kReplicas = 6,
  kPin = 7,
  kUnpin = 8,
  kSeal = 9,
  kJoin = 10,
  kIdentity = 11,  // Its body is an Identity.
  kLevel = 12,
  kTime = 13,
  kClear = 14,
  kSwap = 15,
  kFeed = 16,
  kWitnesses = 17,  // See protocol/log/witnesses.h.
  kEntries = 18,    // See protocol/log/entries.h.
  kPhase = 24,      // See protocol/log/secondary.h.
};

// The end of a log: all that is needed to check or make the next record.
struct Point {
  Position position = 0;
  Fixed64 checksum;
  WEIR_FIELDS(position, checksum)
};

// What the owner knew when it wrote a record or made a call.
struct Progress {
  Position commit = 0;
  Position floor = 0;  // The read floor: no read will be below this, except at a pin.
  WEIR_FIELDS(commit, floor)

  bool operator==(const Progress&) const = default;
};

// A view of one record.
class Record {
 public:
  static constexpr size_t kHeaderSize = 32;

  // The record at the front of `bytes`, if it is all there. Nothing else is checked.
  static std::optional<Record> Peek(std::string_view bytes);
  // Fills in the header, for which `bytes` starts with kHeaderSize spare bytes.
  static Record Close(Buffer& bytes, RangeId range, Point previous, Kind kind, Progress progress,
                      uint32_t level = kFirstLevel);

  // Whether it is intact and was written to follow exactly that log of that range. It may be of
  // any version, so that a newer one is not taken for damage.
  bool Follows(RangeId range, Point previous) const;

  uint8_t version() const { return header_.version; }
  Kind kind() const { return header_.kind; }
  // Whether it has a date for each write whose number does not tell its time.
  bool has_dates() const { return header_.has_dates != 0; }
  Position start() const { return header_.position; }
  Point end() const { return {header_.position + header_.size, header_.checksum}; }
  Progress progress() const;
  std::string_view bytes() const { return bytes_; }
  std::string_view body() const { return bytes_.substr(kHeaderSize); }

 private:
  struct Header {
    uint64_t checksum;
    Position position;
    uint32_t size;
    uint8_t version;
    Kind kind;
    uint8_t has_dates;
    uint8_t reserved;
    uint32_t commit_lag;  // Behind `position`.
    uint32_t floor_lag;   // Behind the commit point.
  };
  static_assert(sizeof(Header) == kHeaderSize);

  Record(const Header& header, std::string_view bytes) : header_(header), bytes_(bytes) {}

  Header header_;
  std::string_view bytes_;
};

// Kind::kStart: a new owner's first record. Committing it commits all before it.
struct Start {
  Epoch epoch = 0;
  WEIR_FIELDS(epoch)
};

// Kind::kWrites holds any number of these, each followed by its mutations. See WriteCoder.
struct Write {
  Fixed64 client;
  Fixed64 number;
  uint64_t floor_distance = 0;  // As in wire::Write.
  std::string_view outcomes;
  uint32_t mutation_count = 0;
  WEIR_FIELDS(client, number, floor_distance, outcomes, mutation_count)
};

struct Mutation {
  std::string_view key;
  std::optional<std::string_view> value;  // Nothing erases the key.
  UnixMs deadline = 0;  // Of a value. It is stored right behind it, where memtables look for it.

  enum class Tag : uint8_t { kErase, kPut, kPutWithDeadline };

  void PutTo(Writer& out) const {
    if (!value) return out(key, Tag::kErase);
    deadline == 0 ? out(key, Tag::kPut, *value) : out(key, Tag::kPutWithDeadline, *value, deadline);
  }

  [[nodiscard]] bool GetFrom(Reader& in) {
    Tag tag{};
    value.reset();
    deadline = 0;
    if (!in(key, tag) || key.size() >= kDeadlineMark || tag > Tag::kPutWithDeadline) return false;
    if (tag == Tag::kErase) return true;
    return in(value.emplace()) && (tag == Tag::kPut || (in(deadline) && deadline != 0));
  }
};

// Kind::kLevel: the records behind it may use the formats of that level.
struct Level {
  uint32_t level = 0;
  WEIR_FIELDS(level)
};

// Kind::kTime: from here on, every value whose deadline is up to this time is gone.
struct Time {
  UnixMs time = 0;
  WEIR_FIELDS(time)
};

// Kind::kClear: a write that erases all keys of an interval inside the range.
struct Clear {
  Write write;  // Without mutations.
  Bounds keys;
  Since<15, UnixMs> sent_at{};  // As in an Entry, and so only from kDatesLevel on.
  WEIR_FIELDS(write, keys, sent_at)
};

// Kind::kSplit: the keys from `key` on belong to a new range, whose log starts where this ends.
// With child 0 they are just given up, because another range has them already.
struct Split {
  std::string_view key;
  Fixed64 child;
  bool reserved = false;  // As in RangeState.
  WEIR_FIELDS(key, child, reserved)
};

// Kind::kHorizon: write numbers below this are refused, and need not be remembered.
struct Horizon {
  Fixed64 number;
  WEIR_FIELDS(number)
};

// Kind::kComplete: every member has a copy of this range, and holds the log up to this term.
struct Complete {
  WEIR_FIELDS()
};

// Kind::kReplicas: the range's replica set. Quorums follow it at once, before it commits.
// Kind::kSwap: the same, for a set that is in a swap. See Votes.
struct Replicas {
  std::vector<std::string> names;
  WEIR_FIELDS(names)
};

// Kind::kPin: these keys stay readable at that position, until an Unpin.
struct Pin {
  Fixed64 snapshot;
  Position position = 0;
  Bounds bounds;
  // When any owner may unpin it: at that wall time, in nanoseconds, or once it has itself had the
  // range for that long.
  Fixed64 deadline;
  uint64_t ttl_ms = 0;
  WEIR_FIELDS(snapshot, position, bounds, deadline, ttl_ms)
};

// Kind::kUnpin.
struct Unpin {
  Fixed64 snapshot;
  WEIR_FIELDS(snapshot)
};

// Kind::kSeal: the range serves nothing from here on. Its keys go to the range below.
struct Seal {
  WEIR_FIELDS()
};

// Kind::kJoin: the range takes in all of the sealed range above. Only right behind a start record.
struct Join {
  std::string_view end;
  Epoch end_epoch = 0;
  std::string_view retries;  // An encoded RetryTable::Image.
  std::string_view rows;     // As common/base/rows.h encodes them.
  // The sealed range and the end of its log. Both are 0 if no keys are joined, and a record of
  // version 2 has neither.
  RangeId range = 0;
  Position position = 0;
  FeedState
      feed;  // The sealed range's. It is stored only if that has a stream, or the level follows.
  uint32_t level = kFirstLevel;  // The sealed range's, to which this one rises.

  void PutTo(Writer& out) const {
    out(end, end_epoch, retries, rows, range, position);
    if (feed.stream() != 0 || level != kFirstLevel) out(feed);
    if (level != kFirstLevel) out(level);
  }
  [[nodiscard]] bool GetFrom(Reader& in) {
    return in(end, end_epoch, retries, rows) && (in.done() || in(range, position)) &&
           (in.done() || in(feed)) && (in.done() || in(level));
  }
};

}  // namespace weir::log
