#pragma once

// The calls that a compute node's lane serves. Any call about a key may fail with kElsewhere,
// kBusy or kRetry; a lane answers within a few seconds, if it is running.

#include <optional>

#include "common/base/level.h"
#include "common/rpc/code.h"
#include "protocol/log/secondary.h"
#include "protocol/topology/cluster_role.h"
#include "protocol/topology/route.h"

namespace weir::wire {

enum class OwnerCall : uint8_t {
  kWrite = 1,
  kGet = 2,
  kScan = 3,
  kHold = 4,
  kRelease = 5,
  kHoldLane = 13,
  kReleaseLane = 14,
  kPin = 6,
  kUnpin = 7,
  kRenew = 8,
  kPing = 9,
  kRoster = 10,
  kExtend = 11,
  kVouch = 32,
  kAwaitMoves = 15,
  kCursor = 31,
  kOpenFeed = 40,
  kPollFeed = 41,
  kReadFeed = 42,
  kWriteBatch = 50,
  kGetBatch = 51,
  kOrderedGet = 53,
  // From here on: for the planner and operators.
  kTake = 16,
  kSplit = 17,
  kReport = 18,
  kReconfigure = 19,
  kEvict = 20,
  kJoin = 21,
  kConfirm = 22,
  kPreparePurge = 45,
  kEnterPhase = 46,
  kLoadRows = 47,
  kRecallCommit = 48,
  kRecallUses = 49,
  kHotKeys = 60,
  kAwaitLoad = 61,
  kSampleLoad = 62,
  kCover = 23,
  kIntentBatch = 52,
};

// A range has one more only for the moment in which a replica is replaced.
inline constexpr size_t kReplicaCount = 3;

// A position that an owner has named, with that owner's epoch. Positions of ranges that were
// joined cannot be compared, so a read at a stamp from before a join is kExpired.
struct Stamp {
  Epoch epoch = 0;
  Position position = 0;
  WEIR_FIELDS(epoch, position)

  bool operator==(const Stamp&) const = default;
};

// In place of a stamp: the newest acknowledged state.
inline constexpr Stamp kLatest;

// A read names its party as a write does, so that it does not count against that party's own late
// writes. 0 is nobody's, and counts against all.
using ReadingParty = Since<14, Fixed64, IfUnknown::kOmit>;
// The party of a read that tells no client whether its write has landed, such as a backup's. It
// counts against no write, and waits for none.
inline constexpr uint64_t kBystander = 1;

// When a read was issued: before all the client's writes with higher numbers.
struct Issue {
  Fixed64 client;
  Fixed64 number;
  WEIR_FIELDS(client, number)

  bool operator==(const Issue&) const = default;
};

// For which a client has missed some memory nodes. The times are by the lane's clock.
struct Silence {
  Fixed64 began;
  Fixed64 due;
  WEIR_FIELDS(began, due)

  bool operator==(const Silence&) const = default;
};

// One attempt at a write. All attempts of a write carry the same client and number; it is applied
// at most once, and each attempt that finds it applied gets the first result.
//
// Numbers rise with each write of a client and follow its wall clock, in nanoseconds. A range
// forgets clients whose numbers are old and from then on refuses all such numbers, so a wrong
// clock costs a kStaleNumber and never a second application.
struct Write {
  static constexpr OwnerCall kType = OwnerCall::kWrite;
  // How old that is at least, by the owner's clock. The range refuses all below its horizon.
  static constexpr Duration kHorizonLag = 30s;
  // The detail of the kBusy for a write that may have been overtaken.
  static constexpr std::string_view kOvertaken =
      "the write was delayed, and another connection may have used its keys meanwhile";
  // Likewise, if it is late only by the silence of `unreached`. No later birth helps it then.
  static constexpr std::string_view kOutOfTouch =
      "the node was out of touch with most of the key's copies";
  struct Reply {
    std::string_view outcomes;  // See protocol/wire/operations.h.
    WEIR_FIELDS(outcomes)
  };

  Fixed64 client;  // Random.
  Fixed64 number;
  // `number` minus the lowest number that the client still awaits. Once this write is logged, the
  // range refuses that client's lower numbers.
  uint64_t floor_distance = 0;
  // `number` minus the number of the write to the same group that this one must follow; 0 if
  // there is none. Unless that write is in the log or below this floor: kOutOfOrder.
  uint64_t after_distance = 0;
  std::string_view operations;
  uint64_t party = 0;  // Which of the client's users it is for. Overload is shared out among those.
  // An earlier attempt may yet be logged, so only a refusal that is logged too settles anything.
  // A client that would rather wait does not say so yet.
  bool in_doubt = false;
  // If not 0, the client writes for others, and the write is due `overdue_us` before `deadline`. It
  // is logged only if no other party has read or written its keys since then.
  uint64_t lease_period = 0;
  // By the lane's clock, and within two minutes of now; otherwise kRetry. A lane of wire version 13
  // logs nothing after it.
  uint64_t deadline = 0;
  // Its lease period or its right has ended. Unless an earlier attempt was logged, a refusal is.
  bool withdrawn = false;
  // The memory nodes that the client has missed in that lease period, or since.
  std::vector<std::string> unreached;
  Since<14, uint64_t, IfUnknown::kOmit> overdue_us;
  // If it is overtaken, it will be sent again at once with a later due time. The owner may keep
  // other parties off its keys until then.
  Since<14, bool, IfUnknown::kOmit> insists;
  // Goes with `unreached`. If the range has had no quorum without those at any time since this
  // began, the write is due when it says. A lane of wire version 13 refuses it while it has none.
  Since<14, std::optional<Silence>, IfUnknown::kOmit> silence;
  // The client's wall time, if a horizon has pushed its numbers ahead of that. It dates the write.
  Since<15, UnixMs, IfUnknown::kOmit> sent_at{};
  Since<15, bool> is_marked{};  // See protocol/wire/ordered_calls.h.
  WEIR_FIELDS(client, number, floor_distance, after_distance, operations, party, in_doubt,
              lease_period, deadline, withdrawn, unreached, overdue_us, insists, silence, sent_at,
              is_marked)
};

// Reads the lane's clock. Only a lane of wire version 13 heeds the fields, and moves the deadline
// of all the client's Writes of that lease period.
struct Extend {
  static constexpr OwnerCall kType = OwnerCall::kExtend;
  struct Reply {
    Fixed64 clock;  // In nanoseconds from a random start.
    // If asked: a write of that lease period is in a log of this lane, and has yet to commit.
    Since<13, bool, IfUnknown::kOmit> has_uncommitted;
    WEIR_FIELDS(clock, has_uncommitted)
  };

  Fixed64 client;
  uint64_t lease_period = 0;
  uint64_t deadline = 0;  // 0 moves nothing.
  Since<13, bool, IfUnknown::kOmit> asks_for_uncommitted;
  WEIR_FIELDS(client, lease_period, deadline, asks_for_uncommitted)
};

// Asks for the node's next lease::Contact, which renews a proxy's lease as it does the node's own.
struct Vouch {
  static constexpr OwnerCall kType = OwnerCall::kVouch;
  struct Reply {
    bool in_touch = false;  // Otherwise no contact came, and the rest says nothing.
    // By the lane's clock.
    Fixed64 asked;
    Fixed64 contact;
    Fixed64 answered;
    std::vector<std::string> unreached;
    bool stranded = false;
    Since<14, bool, IfUnknown::kOmit> is_narrow{};  // Only release 0.5 sets or reads it.
    // This only goes with `unreached`.
    Since<14, std::optional<Fixed64>, IfUnknown::kOmit> informed;  // By the lane's clock.
    Since<15, ClusterRole, IfUnknown::kOmit> role{};
    WEIR_FIELDS(in_touch, asked, contact, answered, unreached, stranded, is_narrow, informed, role)
  };

  bool at_once = false;  // A recent contact will do.
  WEIR_FIELDS(at_once)
};

struct Get {
  static constexpr OwnerCall kType = OwnerCall::kGet;
  struct Reply {
    std::optional<std::string_view> value;
    uint32_t omitted_size = 0;  // Of a value that comes back empty.
    UnixMs deadline = 0;
    // The key was in this state there. Of two answers in one epoch, it tells which is the later.
    Stamp at;
    WEIR_FIELDS(value, omitted_size, deadline, at)
  };

  std::string_view key;
  Stamp at = kLatest;
  // kExpired unless the owner can confirm that the key has had no write since `at`.
  bool unchanged = false;
  bool presence_only = false;  // A value that is there comes back empty.
  ReadingParty party;
  WEIR_FIELDS(key, at, unchanged, presence_only, party)
};

// Reads one page, of about 1 MiB at most, from the range that holds the interval's first key, or
// its last if `reverse`. A position that a Scan or a Hold names stays readable, in that range and
// in those split off it later, for at least a second after its last use, unless the range changes
// owner; after that the answer may be kExpired.
struct Scan {
  static constexpr OwnerCall kType = OwnerCall::kScan;
  struct Reply {
    std::string_view rows;
    Stamp at;
    // The range's bounds at `at`, if the request was for kLatest. Only keys inside them may be read
    // at that position.
    Bounds bounds;
    // The part of the interval that this page did not reach, in this range or beyond; nothing if
    // it reached the end. A page may stop before its first row.
    std::optional<Bounds> rest;
    WEIR_FIELDS(rows, at, bounds, rest)
  };

  // It sees all that has been logged, and so waits for that to commit.
  struct Order {
    Fixed64 client;
    // Numbers of the client's blind writes, each a Fixed64. Unless all are logged: kOutOfOrder.
    std::string after;
    WEIR_FIELDS(client, after)

    bool operator==(const Order&) const = default;
  };

  Bounds interval;  // Not empty.
  uint64_t limit = 0;
  bool reverse = false;
  Stamp at = kLatest;
  // If not 0, it reads at that snapshot's Pin instead. kExpired unless one has all that the range
  // holds of the interval.
  Fixed64 snapshot;
  ReadingParty party;
  // Of a secondary: kLatest is what it has loaded so far, and not the point that it shows.
  Since<15, bool> as_loaded;
  Since<15, std::optional<Order>> order{};
  WEIR_FIELDS(interval, limit, reverse, at, snapshot, party, as_loaded, order)
};

// The times by which the keys at a position may be said to have expired: all from `from` up to but
// excluding `until`, which may be none. The positions of a snapshot must have one in common, or
// keys with one deadline could be gone in one range and alive in another.
struct ExpiryTimes {
  UnixMs from = 0;
  UnixMs until = UINT64_MAX;
  // A range that is excused from a TimeStop names all times above, and its true ones here.
  Since<12, UnixMs, IfUnknown::kOmit> excused_from;
  Since<12, std::optional<UnixMs>, IfUnknown::kOmit> excused_until;
  WEIR_FIELDS(from, until, excused_from, excused_until)
};

// Gives ranges such a time in common. In a hold without `freeze`, the owner waits for its clocks to
// reach `time`, and commits just that time. It logs no later one until the same reader's freeze has
// come, or is overdue.
struct TimeStop {
  UnixMs time = 0;      // A little ahead; 0 for no stop.
  UnixMs reached = 0;   // By some range. One whose clocks are far behind that is excused.
  uint64_t reader = 0;  // Random.
  WEIR_FIELDS(time, reached, reader)
};

// A position may be read only if no transaction across groups has one of the keys locked there,
// which a busy range seldom comes to by itself. So a hold without `freeze` that has a drain takes
// the keys from the transactions that are undecided, and is answered once the others have ended. It
// keeps all of them off until a freeze with the same drain comes, or its time is up.
struct Drain {
  Fixed64 id;  // Random; 0 for no drain.
  uint32_t length_ms = 0;
  WEIR_FIELDS(id, length_ms)

  bool operator==(const Drain&) const = default;
};

// The first half of a snapshot. With `freeze`, the range that holds the key acknowledges and shows
// no further write until every holder has released it or a limit is reached. If ranges that cover
// some keys were all held, and all were released with success after the last Hold was answered,
// then there was an instant at which each stood at its position.
//
// Without `freeze` it names a confirmed position of this one range, and needs no Release. It waits
// until its keys are not locked, whereas a freeze fails.
//
// With `watch` it holds and confirms nothing either. If Gets that were sent after the last such
// Hold was answered find their keys `unchanged`, there was an instant at which all had those
// values.
struct Hold {
  static constexpr OwnerCall kType = OwnerCall::kHold;
  // A freeze ends once it has delayed a commit by this much, and otherwise after kLengthMax.
  static constexpr Duration kDelayMax = 20ms;
  static constexpr Duration kLengthMax = 400ms;  // Of a drain too.
  static constexpr size_t kListedCountMax = 32;
  // The detail of a kRetry.
  static constexpr std::string_view kLocked = "a transaction across groups has the keys locked";
  struct Reply {
    Stamp at;
    Route route;  // With the bounds at `at`.
    Fixed64 hold;
    ExpiryTimes times;
    Since<15, bool, IfUnknown::kOmit> met_locks;
    WEIR_FIELDS(at, route, hold, times, met_locks)
  };

  std::string_view key;
  bool freeze = false;
  bool watch = false;
  // Nothing will be read at the position, so flushes need not keep its versions.
  bool route_only = false;
  TimeStop stop;
  ReadingParty party;
  Since<14, Bounds, IfUnknown::kOmit> keys;  // No others will be read at the position.
  // Unless it is empty, only these of them. They are encoded one after another.
  Since<15, std::string, IfUnknown::kOmit> listed;
  Since<15, Drain, IfUnknown::kOmit> drain;
  WEIR_FIELDS(key, freeze, watch, route_only, stop, party, keys, listed, drain)

  bool drains() const { return !freeze && drain.value.id != 0; }
};

// Sent, once, to the lane that answered the Hold. kRetry if the hold did not last.
struct Release {
  static constexpr OwnerCall kType = OwnerCall::kRelease;
  using Reply = rpc::Done;

  RangeId range = 0;
  Fixed64 hold;
  WEIR_FIELDS(range, hold)
};

// A Hold of all the ranges that the key's lane serves of the interval. So a freeze of thousands of
// ranges takes the client no longer than a call for each lane. Without `freeze` it names them,
// once each has had a moment without locks.
struct HoldLane {
  static constexpr OwnerCall kType = OwnerCall::kHoldLane;
  struct Reply {
    Route route;                // Of the key.
    std::vector<Route> others;  // Without `freeze` or a drain. None is confirmed.
    Fixed64 hold;
    Since<15, bool, IfUnknown::kOmit> met_locks;
    WEIR_FIELDS(route, others, hold, met_locks)
  };

  std::string_view key;
  Bounds interval;  // Not empty.
  bool freeze = false;
  TimeStop stop;
  ReadingParty party;
  Since<15, Drain, IfUnknown::kOmit> drain;
  WEIR_FIELDS(key, interval, freeze, stop, party, drain)

  bool drains() const { return !freeze && drain.value.id != 0; }
};

// Only keys inside the bounds may be read at the position.
struct HeldPart {
  Bounds bounds;
  Stamp at;
  ExpiryTimes times;
  WEIR_FIELDS(bounds, at, times)
};

// Sent, once, to the lane that answered the HoldLane.
struct ReleaseLane {
  static constexpr OwnerCall kType = OwnerCall::kReleaseLane;
  struct Reply {
    std::vector<HeldPart> parts;  // The ranges for which a Release would have succeeded.
    WEIR_FIELDS(parts)
  };

  Fixed64 hold;
  WEIR_FIELDS(hold)
};

// Keeps the keys that one range holds of the interval, from its start, readable at a stamp, through
// splits, moves and restarts. Safe to repeat, however late. kExpired if the snapshot has ended, the
// stamp is over a second old, or the keys have since been taken over other than by a split; kBusy
// if the range has too many pins.
struct Pin {
  static constexpr OwnerCall kType = OwnerCall::kPin;
  static constexpr Duration kTtlMax = 24h;
  struct Reply {
    Bounds bounds;  // The range's. The rest of the interval needs another call.
    WEIR_FIELDS(bounds)
  };

  Bounds interval;  // Not empty.
  Stamp at;
  Fixed64 snapshot;  // Random, not 0, and never used with other stamps for the same keys.
  uint64_t ttl_ms = 0;
  // A feed may begin there. kExpired if the log was not kept since; it then is from now on.
  bool needs_log = false;
  WEIR_FIELDS(interval, at, snapshot, ttl_ms, needs_log)
};

// Ends the snapshot's pin in the range that holds the key, also if that has yet to arrive. It finds
// none unless `whole` is all of the snapshot's interval.
struct Unpin {
  static constexpr OwnerCall kType = OwnerCall::kUnpin;
  struct Reply {
    Bounds bounds;  // The range's.
    bool found = false;
    WEIR_FIELDS(bounds, found)
  };

  std::string_view key;
  Fixed64 snapshot;
  Bounds whole;
  Fixed64 salt;  // See SnapshotNumber().
  WEIR_FIELDS(key, snapshot, whole, salt)
};

// Starts the time of the snapshot's pin anew, if there is one, in the range that holds the key.
struct Renew {
  static constexpr OwnerCall kType = OwnerCall::kRenew;
  struct Reply {
    Bounds bounds;  // The range's.
    WEIR_FIELDS(bounds)
  };

  std::string_view key;
  Fixed64 snapshot;
  WEIR_FIELDS(key, snapshot)
};

// Answered in the turn in which it is read.
struct Ping {
  static constexpr OwnerCall kType = OwnerCall::kPing;
  using Reply = rpc::Done;

  WEIR_FIELDS()
};

// The compute nodes that are running, as far as this one has heard.
struct Roster {
  static constexpr OwnerCall kType = OwnerCall::kRoster;
  // How often a client that is in use asks.
  static constexpr Duration kPeriod = 250ms;
  struct Reply {
    std::vector<RunningNode> nodes;
    Since<15, uint32_t, IfUnknown::kOmit> level{};  // The cluster's.
    WEIR_FIELDS(nodes, level)
  };

  WEIR_FIELDS()
};

// Leaves the key at which a cursor of Redis's SCAN goes on with this lane, or asks for it.
struct Cursor {
  static constexpr OwnerCall kType = OwnerCall::kCursor;
  struct Reply {
    std::string_view key;  // Empty if it is unknown, or was not asked for.
    WEIR_FIELDS(key)
  };

  Fixed64 cursor;
  std::string_view key;  // Empty to ask.
  Bounds interval;       // Of a question. A key outside it is given as its nearer bound.
  WEIR_FIELDS(cursor, key, interval)
};

// Makes this lane the range's owner, fencing whoever was. A no-op if the lane serves the range
// already. Answers once it serves, or after a second with kBusy and the cause.
struct Take {
  static constexpr OwnerCall kType = OwnerCall::kTake;
  using Reply = Route;

  // As last heard of. The lane adopts the true bounds and replicas from the log.
  Descriptor range;
  Epoch epoch = 0;
  // Creates the range, empty, on replicas that lack it. Only for a new cluster's first range, and
  // with `accept_loss` for one under a new id.
  bool found = false;
  // Goes on although the replicas cannot prove that they hold every acknowledged write. Whatever
  // the log says, the range then has these replicas. Any other take-over is always safe.
  bool accept_loss = false;
  // Gives up, rather than try a higher epoch, if another lane was quicker.
  bool yields = false;
  // With `accept_loss`: replicas not to wait for, a minority at most.
  std::vector<std::string> absent;
  // The range is well served, so rather kRetry than a wait for connections to its replicas.
  bool optional = false;
  // With `found` and `accept_loss`: only this one of the replicas creates the range, out of its
  // copy of `ancestor`, which stays as it is. The others are filled from it.
  std::string donor;
  Fixed64 ancestor;
  Epoch ancestor_joined = 0;  // By that copy's log. A later join makes the order expire.
  // With `accept_loss`: no other copy that answers has any of these keys, so the empty replicas
  // take this one even if it is damaged.
  bool sole_copy = false;
  // With `accept_loss`: the memory nodes that answered when the order was planned.
  std::vector<std::string> surveyed;
  // Only release 0.4 sets and reads this.
  std::string end_below;
  // With `surveyed`: no other memory node can come back, as the recovery has retired them.
  Since<14, bool> others_retired;
  // With `found` and `accept_loss`: the cluster's latest. The range begins in none before it.
  Since<15, log::Phase> phase{};
  WEIR_FIELDS(range, epoch, found, accept_loss, yields, absent, optional, donor, ancestor,
              ancestor_joined, sole_copy, surveyed, end_below, others_retired, phase)
};

// Splits the range that holds the key, at the start of the key's group; a no-op if a range starts
// there. The lower part keeps the range's id. The same lane then takes the upper part, and answers
// with that part's route.
struct Split {
  static constexpr OwnerCall kType = OwnerCall::kSplit;
  using Reply = Route;

  std::string_view key;
  // The upper part is not joined again until it has been emptied by erasing.
  bool reserved = false;
  WEIR_FIELDS(key, reserved)
};

// Joins a small range to the one below it, and answers once that cannot be stopped any more.
// kElsewhere if all that is amiss is that another lane has the one below; otherwise kRetry.
struct Join {
  static constexpr OwnerCall kType = OwnerCall::kJoin;
  using Reply = rpc::Done;
  // Its live keys and values, which travel in one record.
  static constexpr size_t kRowBytesMax = kMiB;

  RangeId range = 0;
  WEIR_FIELDS(range)
};

// Has the range's owner work towards this replica set, in place of any earlier wish, and without
// pausing writes. It answers at once, and forgets the wish with the range. Report shows the rest.
struct Reconfigure {
  static constexpr OwnerCall kType = OwnerCall::kReconfigure;
  using Reply = rpc::Done;

  RangeId range = 0;
  // kRetry unless this is the set now. A wish made on old news could undo a later one.
  std::vector<std::string> from;
  std::vector<std::string> replicas;  // kReplicaCount of them.
  WEIR_FIELDS(range, from, replicas)
};

// Has the range's owner free what a node holds of it, if quorum::Freeing allows that within some
// seconds. kRetry unless the committed set leaves the node out. It answers at once; the node's
// Inventory shows the rest.
struct Evict {
  static constexpr OwnerCall kType = OwnerCall::kEvict;
  using Reply = rpc::Done;

  RangeId range = 0;
  std::string node;
  // If set, the node's copy stays. This boot id of it is sent a WriteOff instead.
  Fixed64 write_off;
  WEIR_FIELDS(range, node, write_off)
};

// The route of the range that holds the key, once a quorum has shown that this lane still owns it.
struct Confirm {
  static constexpr OwnerCall kType = OwnerCall::kConfirm;
  using Reply = Route;

  std::string_view key;
  WEIR_FIELDS(key)
};

// The keys that occur most in a sample of the range's latest requests.
struct HotKeys {
  static constexpr OwnerCall kType = OwnerCall::kHotKeys;
  struct Key {
    std::string key;
    uint32_t count = 0;
    WEIR_FIELDS(key, count)
  };
  struct Reply {
    uint32_t sample_count = 0;
    std::vector<Key> keys;  // The hottest first. None if the load is spread widely.
    WEIR_FIELDS(sample_count, keys)
  };

  RangeId range = 0;
  WEIR_FIELDS(range)
};

// Keys for which replicas gave different rows at one position.
struct Difference {
  Bounds keys;
  std::vector<std::string> nodes;  // Those with which no other agreed.
  WEIR_FIELDS(keys, nodes)
};

// One of a range's intents or deliveries that has lasted for over a second.
struct StuckTransaction {
  static constexpr size_t kCountMax = 100;  // Of one range.

  std::string own_key;
  std::string other_key;  // Of the group that it waits for.
  WEIR_FIELDS(own_key, other_key)

  bool operator==(const StuckTransaction&) const = default;
};

struct OwnedRange {
  Route route;  // Without replicas until a take-over has adopted a log.
  bool serving = false;
  // Replicas that may vote and follow the log.
  std::vector<std::string> caught_up;
  // Totals since this lane took the range.
  uint64_t writes = 0;
  uint64_t reads = 0;
  // The median of the keys used lately; empty if there were too few.
  std::string busy_key;
  // The node that is being filled to join the set; empty if none is.
  std::string learner;
  // The lane has won the range, and waits for its start record to commit.
  bool starting = false;
  // Neither a snapshot nor an operator's split is known to stand in the way of a Join.
  bool joinable = false;
  // The lane that it should go back to, if this one has it only as a standby.
  std::optional<LaneId> home;
  std::vector<Difference> differences;
  uint32_t level = kFirstLevel;  // Of its log.
  // How far the time by which its keys expire is ahead of its replicas' clocks, and how far it
  // stays behind them because they have leapt.
  uint64_t time_lead_ms = 0;
  uint64_t time_lag_ms = 0;
  Fixed64 blocking_snapshot;  // The oldest, if it has so many that it refuses more; otherwise 0.
  // The silent last owner for which the take-over waits without limit; empty if there is none.
  Since<13, std::string, IfUnknown::kOmit> awaited_owner;
  // Without these braces GCC 12 crashes on a list that leaves the fields out.
  Since<15, log::Phase, IfUnknown::kOmit> phase{};
  Since<15, std::vector<StuckTransaction>, IfUnknown::kOmit> stuck_transactions{};
  WEIR_FIELDS(route, serving, caught_up, writes, reads, busy_key, learner, starting, joinable, home,
              differences, level, time_lead_ms, time_lag_ms, blocking_snapshot, awaited_owner,
              phase, stuck_transactions)
};

// Since the lane started.
struct LaneTotals {
  static constexpr Duration kLateAfter = 50ms;

  uint64_t writes = 0;  // Acknowledged.
  uint64_t late_writes = 0;
  uint64_t refused_writes = 0;
  uint64_t reads = 0;                                   // Lookups and pages of scans.
  Since<15, uint64_t, IfUnknown::kOmit> failed_guards;  // Transactions that a check has ended.
  Since<15, uint64_t, IfUnknown::kOmit> aborts;  // Locks that were given up, to be taken again.
  Since<15, uint64_t, IfUnknown::kOmit> lock_waits;
  WEIR_FIELDS(writes, late_writes, refused_writes, reads, failed_guards, aborts, lock_waits)
};

// The ranges that this lane serves or is taking over.
struct Report {
  static constexpr OwnerCall kType = OwnerCall::kReport;
  static constexpr Duration kStallMemory = 10s;
  struct Reply {
    std::vector<OwnedRange> ranges;
    LaneTotals totals;
    // The node's lease has not been confirmed for a second, or ever.
    bool cut_off = false;
    // How long ago the lane stood still for well longer than its standbys wait, latest last.
    std::vector<uint32_t> stall_ages_ms;
    // The usual one to the median memory node of those that it uses; 0 if it is idle.
    uint64_t round_trip_us = 0;
    uint32_t busy_percent = 0;
    uint64_t behind_for_us = 0;              // Since the lane last had no input left.
    std::vector<std::string> refused_files;  // See io::RefusedFile.
    WEIR_FIELDS(ranges, totals, cut_off, stall_ages_ms, round_trip_us, busy_percent, behind_for_us,
                refused_files)
  };

  WEIR_FIELDS()
};

}  // namespace weir::wire
