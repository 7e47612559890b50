#include "compute/owner/served_range.h"

#include <set>

#include "common/base/counter.h"
#include "common/base/lists.h"
#include "compute/owner/takeover/joiner.h"
#include "protocol/wire/snapshot_number.h"

namespace weir::owner {
namespace {

using rpc::Code;

constexpr size_t kWaitingReadSize = kKiB;
constexpr size_t kSearchedSizeMax = 48 * kKiB;

Counter lookups("weir_owner_lookups_total", "Lookups served by owners");
Counter pages("weir_owner_scan_pages_total", "Pages of scans served by owners");
Counter splits("weir_owner_splits_total", "Split records appended");

// What is left of a scan, given what a page left of the part inside the range.
std::optional<Bounds> RestOf(const Bounds& interval, const Bounds& part, bool reverse,
                             const std::optional<Bounds>& rest_of_part) {
  if (reverse) {
    if (rest_of_part) return Bounds{interval.start, rest_of_part->end};
    if (part.start != interval.start) return Bounds{interval.start, part.start};
  } else {
    if (rest_of_part) return Bounds{rest_of_part->start, interval.end};
    if (part.end != interval.end) return Bounds{part.end, interval.end};
  }
  return std::nullopt;
}

// The deadline that decides whether a scan with this first page is up to date; 0 if none does.
// Nothing if more pages will follow, since those may hold any.
std::optional<UnixMs> FirstDeadline(const wire::ReadRows::Reply& page, uint64_t limit) {
  UnixMs first = 0;
  wire::StoredRow row;
  for (Reader reader(page.rows); GetRow(reader, row.key, row.value, row.deadline); --limit) {
    if (row.deadline != 0 && (first == 0 || row.deadline < first)) first = row.deadline;
  }
  return page.rest && limit > 0 ? std::nullopt : std::optional(first);
}

bool Covers(const log::Pin* pin, const Bounds& keys) {
  return pin != nullptr && pin->bounds.Intersect(keys) == keys;
}

}  // namespace

ServedRange::ServedRange(Lane& lane, LaneQueues& queues, Replicator::Listener& listener,
                         Adoption adoption, KeyUses::Past past)
    : lane_(lane),
      queues_(queues),
      uses_(lane.key_uses, std::move(past)),
      log_(lane, listener, std::move(adoption)),
      time_(lane, log_),
      writes_(lane, queues.writes, log_, time_, queues.lookups, uses_),
      holds_(lane.loop, log_),
      pins_(lane.loop, log_),
      reconfigurer_(lane, log_),
      start_watch_(lane, log_, listener),
      load_(lane.loop, lane.load_watch) {
  log_.set_past(uses_.past());
}

// A stamp that a client got from a deposed owner is never ahead, but this lane may be the deposed
// one.
template <class To>
bool ServedRange::RefuseIfForeign(To to, wire::Stamp at) {
  if (at == wire::kLatest) return false;
  const bool same_lineage = log_.range().joined <= at.epoch && at.epoch <= log_.epoch();
  if (same_lineage && at.position != 0 && at.position <= log_.commit()) return false;
  lane_.replies.Fail(to, Code::kExpired, "that position is not one of this owner's log");
  return true;
}

template <class To, class Request>
Replicator::Waiter ServedRange::ServingAgain(To to, Request request, Bounds bounds, Pass pass,
                                             LookupOrder order) {
  std::string key;
  if constexpr (requires { request.key; }) key = request.key;
  return [this, &replies = lane_.replies, to, pass, order, request = std::move(request),
          bounds = std::move(bounds), key = std::move(key)](bool committed) mutable {
    if (!committed || log_.range().bounds != bounds || log_.state().sealed != 0) {
      return replies.Fail(to, Code::kRetry, "the range's time or a lock held the read up");
    }
    if constexpr (requires { request.key; }) request.key = key;
    if constexpr (std::same_as<Request, wire::Get>) {
      Serve(to, request, Hash(key), order, pass);
    } else {
      std::ignore = order;
      Serve(to, request, pass);
    }
  };
}

template <class To, class Request>
void ServedRange::AwaitLocks(To to, const Request& request, Demand demand, Pass pass,
                             LookupOrder order) {
  const size_t size = kWaitingReadSize + Encoded(request).size();
  if (!lane_.reads_memory.HasRoom(size))
    return lane_.replies.Fail(to, Code::kBusy, "too many reads are waiting");
  demand.rank = lane_.loop.WallTime();
  Locks::Detach(
      locks().Await(demand, [memory = Quota::Charge(lane_.reads_memory, size),
                             again = ServingAgain(to, request, log_.range().bounds, pass, order)](
                                bool is_free) mutable { again(is_free); }));
}

void ServedRange::AwaitTimeToHold(bool freeze, const wire::TimeStop& stop,
                                  Replicator::Waiter waiter) {
  if (stop.time != 0) return time_.StopAt(stop, std::move(waiter));
  if (freeze) return time_.PrepareFreeze(holds_.frozen(), std::move(waiter));
  time_.ReachAndCommit(log_.state().deadline_max, std::move(waiter));
}

// Both closures are small enough to need no allocation.
Reads<wire::Lookup>::Done ServedRange::CheckingDeadline(Item to) {
  return [this, to](const auto& result) {
    if (!result.ok()) return lane_.replies.Fail(to, result.code, result.body);
    if (!time_.MayHavePassedWhenAsked(result.reply.deadline))
      return lane_.replies.Succeed(to, result.body);
    const wire::LookupBatch::Item asked = result.asked();
    const wire::Get request{.key = asked.key, .presence_only = asked.presence_only};
    if (!log_.range().bounds.Contains(request.key)) return lane_.replies.Fail(to, Code::kRetry);
    time_.ReachAndCommit(result.reply.deadline,
                         ServingAgain(to, request, log_.range().bounds, Pass::kSecond,
                                      {.is_passed = result.is_ordered}));
  };
}

Reads<wire::Lookup>::Done ServedRange::CheckingUnexpired(Item to) {
  return [this, to](const auto& result) {
    if (!result.ok()) return lane_.replies.Fail(to, result.code, result.body);
    if (!time_.MayHavePassedWhenAsked(result.reply.deadline))
      return lane_.replies.Succeed(to, result.body);
    lane_.replies.Fail(to, Code::kExpired, "the key may have expired");
  };
}

void ServedRange::Serve(Item to, const wire::Get& request, uint64_t hash, LookupOrder order,
                        Pass pass) {
  using Confirm = Reads<wire::Lookup>::Confirm;
  if (request.at == wire::kLatest && locks().Hides(request.key))
    return AwaitLocks(to, request, {.keys = {{.key = request.key}}}, pass, order);
  const bool is_ordered = order.issue.client != 0;
  if (is_ordered && request.at == wire::kLatest) {
    order.is_passed = order.is_passed || MayBePassed(log_, order.issue, request.party.value, hash);
    if (order.is_passed) log_.KeepMarks();
    const Position mark = order.at_end ? writes_.keys().recent_keys().MarkOf(hash) : 0;
    if (mark > log_.commit() && !log_.state().secondary.follows())
      return ServeAtEnd(to, request, mark, order);
  }
  lookups.Add();
  ++lane_.totals.reads;
  load_.CountRead(request.key);
  if (RefuseIfForeign(to, request.at)) return;
  if (request.unchanged &&
      (request.at.epoch != log_.epoch() || locks().Hides(request.key) ||
       writes_.keys().recent_keys().MayHaveChanged(hash, request.at.position))) {
    return lane_.replies.Fail(to, Code::kExpired, "the key may have changed");
  }
  Position at = request.at.position;
  if (log_.state().secondary.follows() && request.at == wire::kLatest) [[unlikely]] {
    at = ShownPosition(log_);
    if (at == kHidden) return lane_.replies.Fail(to, Code::kRetry, kWhyHidden);
  }
  if (at != 0) log_.KeepReadable(at);
  Reads<wire::Lookup>::Recipient recipient = to;
  const bool must_be_fresh = request.unchanged || (order.at_end && request.at != wire::kLatest);
  if (must_be_fresh) {
    if (time_.has_deadlines() || log_.state().time != 0) recipient = CheckingUnexpired(to);
  } else if (time_.has_deadlines() && pass == Pass::kFirst && request.at == wire::kLatest) {
    recipient = CheckingDeadline(to);
  }
  queues_.lookups.Start(log_,
                        {.point = {.at = at},
                         .key = request.key,
                         .presence_only = request.presence_only,
                         .slack = writes_.SlackOf(hash)},
                        request.at == wire::kLatest || must_be_fresh ? Confirm::kYes : Confirm::kNo,
                        std::move(recipient), lane_.replies.SessionOf(to), {},
                        order.is_passed ? LookupOrder::Stamp::kNever
                        : is_ordered    ? LookupOrder::Stamp::kUnlessPassed
                                        : LookupOrder::Stamp::kAlways);
}

// The key is the same from the end of that record to the end of the log. Usually the record has its
// value, and no replica need be asked.
void ServedRange::ServeAtEnd(Item to, wire::Get request, Position mark, LookupOrder order) {
  const log::Record record = log_.RecordAt(mark);
  request.at = {log_.epoch(), record.end().position};
  const std::optional<log::Mutation> write =
      record.bytes().size() <= kSearchedSizeMax ? LastWriteIn(record, request.key) : std::nullopt;
  const bool is_known = write && write->deadline == 0;
  const size_t size =
      kWaitingReadSize + request.key.size() + (is_known ? write->value.value_or("").size() : 0);
  if (!lane_.reads_memory.HasRoom(size))
    return lane_.replies.Fail(to, Code::kBusy, "too many reads are waiting");
  Quota::Charge memory(lane_.reads_memory, size);
  if (!is_known) {
    log_.KeepReadable(request.at.position);
    return log_.AfterCommit(
        [memory = std::move(memory),
         again = ServingAgain(to, request, log_.range().bounds, Pass::kFirst, order)](
            bool committed) mutable { again(committed); });
  }
  lookups.Add();
  ++lane_.totals.reads;
  load_.CountRead(request.key);
  wire::Get::Reply reply{.value = write->value, .at = order.is_passed ? wire::Stamp() : request.at};
  if (request.presence_only && reply.value)
    reply.omitted_size = std::exchange(*reply.value, "").size();
  Replicator::Waiter answer = [&replies = lane_.replies, to, memory = std::move(memory),
                               body = Encoded(reply)](bool may) {
    may ? replies.Succeed(to, body) : replies.Fail(to, Code::kRetry, "the range has no quorum");
  };
  log_.AfterCommit(
      [this, round = log_.NextRound(), answer = std::move(answer)](bool committed) mutable {
        committed ? log_.AfterRound(round, std::move(answer)) : answer(false);
      });
}

void ServedRange::Serve(Requester to, const wire::Scan& request, Pass pass) {
  using Confirm = Reads<wire::ReadRows>::Confirm;
  if (request.order.value && log_.commit() < log_.appended()) {
    wire::Scan plain = request;
    plain.order = {};
    const size_t size = kWaitingReadSize + Encoded(plain).size();
    if (!lane_.reads_memory.HasRoom(size))
      return lane_.server.Fail(to, Code::kBusy, "too many reads are waiting");
    return log_.AfterCommit([memory = Quota::Charge(lane_.reads_memory, size),
                             again = ServingAgain(to, std::move(plain), log_.range().bounds, pass)](
                                bool committed) mutable { again(committed); });
  }
  pages.Add();
  ++lane_.totals.reads;
  if (RefuseIfForeign(to, request.at)) return;
  const bool latest = request.at == wire::kLatest && request.snapshot == 0;
  const Bounds& bounds = log_.range().bounds;
  const Bounds part = request.interval.Intersect(bounds);
  if (latest && request.party.value != wire::kBystander && locks().Hides(part))
    return AwaitLocks(to, request, {.interval = part}, pass);
  wire::Scan::Reply reply{.at = latest ? stamp() : request.at, .bounds = bounds};
  if (latest && request.as_loaded.value) reply.at.position = log_.commit();
  if (latest && reply.at.position == kHidden)
    return lane_.server.Fail(to, Code::kRetry, kWhyHidden);
  const bool at_commit = latest && reply.at.position == log_.commit();
  if (at_commit) {
    // Most scans end with their first page, and need not make flushes keep old versions.
    log_.floor().BeginRead(reply.at.position);
  } else if (request.snapshot == 0) {
    log_.KeepReadable(reply.at.position);
  } else if (const log::Pin* pin = log_.state().FindPin(request.snapshot); Covers(pin, part)) {
    reply.at = {log_.epoch(), pin->position};
  } else {
    return ExpireOnceConfirmed(to);
  }
  // A backup pays several round trips for each page of its base.
  const bool is_long = !latest || request.party.value == wire::kBystander;
  const wire::ReadRows read{
      {.at = reply.at.position}, part, request.limit, request.reverse, is_long};
  // A later owner may have closed the snapshot.
  const Confirm confirm = latest || request.snapshot != 0 ? Confirm::kYes : Confirm::kNo;
  const bool checks_time = latest && pass == Pass::kFirst && time_.AnyMayHavePassed();
  queues_.scans.Start(
      log_, read, confirm,
      [this, &server = lane_.server, to, request, part, reply, latest, at_commit,
       checks_time](const auto& result) mutable {
        if (at_commit) log_.floor().EndRead(reply.at.position);
        if (!result.ok()) return server.Fail(to, result.code, result.body);
        if (checks_time) {
          const std::optional<UnixMs> first = FirstDeadline(result.reply, request.limit);
          if (!first || time_.MayHavePassed(*first)) {
            return time_.ReachAndCommit(first.value_or(log_.state().deadline_max),
                                        ServingAgain(to, request, reply.bounds));
          }
        }
        // Scans that merely cross an emptied range must not keep it from being joined.
        if (!result.reply.rows.empty()) {
          const std::optional<Bounds>& rest = result.reply.rest;
          load_.CountScan(rest && request.reverse ? rest->end : part.start,
                          rest && !request.reverse ? rest->start : part.end);
        }
        reply.rows = result.reply.rows;
        reply.rest = RestOf(request.interval, part, request.reverse, result.reply.rest);
        if (latest && reply.rest) log_.KeepReadable(reply.at.position);
        scan_waits.Observe(lane_.loop.now() - to.arrived);
        server.Reply(to, reply);
      },
      to.session);
}

template <class Message>
void ServedRange::ReplyOnceConfirmed(rpc::ReplyTo to, Message reply) {
  log_.AfterRound(
      log_.NextRound(), [&server = lane_.server, to, reply = std::move(reply)](bool ours) {
        ours ? server.Reply(to, reply) : server.Fail(to, Code::kRetry, "ownership is in doubt");
      });
}

template <class Message>
void ServedRange::ReplyOnceCommitted(rpc::ReplyTo to, Message reply, Code otherwise) {
  log_.AfterCommit(
      [&server = lane_.server, to, reply = std::move(reply), otherwise](bool committed) {
        committed ? server.Reply(to, reply) : server.Fail(to, otherwise, "the range has no quorum");
      });
}

// A later owner may have the pin.
void ServedRange::ExpireOnceConfirmed(rpc::ReplyTo to) {
  log_.AfterRound(log_.NextRound(), [&server = lane_.server, to](bool ours) {
    ours ? server.Fail(to, Code::kExpired, "the snapshot is gone")
         : server.Fail(to, Code::kRetry, "ownership is in doubt");
  });
}

bool ServedRange::MeetsLocks(rpc::ReplyTo to, const wire::Hold& request) {
  const wire::Drain& drain = request.drain.value;
  if (request.freeze) lock_waits_.EndDrain(drain.id);
  if (locks().empty() && !request.drains()) return false;
  Demand keys = LockWaits::KeysOf(request);
  const bool are_locked = !locks().Admits(keys);
  if (request.drains()) {
    const wire::Hold::Reply reply{.route = route(), .met_locks = {are_locked}};
    lock_waits_.Await(std::move(keys), drain, [&server = lane_.server, to, reply](Code code) {
      code == Code::kOk ? server.Reply(to, reply) : server.Fail(to, code);
    });
    return true;
  }
  if (are_locked && request.freeze) {
    lane_.server.Fail(to, Code::kRetry, wire::Hold::kLocked);
  } else if (are_locked) {
    lock_waits_.Await(std::move(keys), {},
                      [&server = lane_.server, to,
                       again = ServingAgain(to, request, log_.range().bounds)](Code code) mutable {
                        code == Code::kBusy ? server.Fail(to, code, wire::Hold::kLocked)
                                            : again(code == Code::kOk);
                      });
  }
  return are_locked;
}

void ServedRange::Serve(rpc::ReplyTo to, const wire::Hold& request, Pass pass) {
  if (pass == Pass::kFirst && !request.route_only && !request.watch && !request.drains() &&
      NeedsTimeToHold(request.freeze, request.stop)) {
    return AwaitTimeToHold(request.freeze, request.stop,
                           ServingAgain(to, request, log_.range().bounds));
  }
  if (!request.route_only && (request.freeze || !request.watch) && MeetsLocks(to, request)) return;
  wire::Hold::Reply reply{stamp(), route()};
  if (!request.route_only && reply.at.position == kHidden)
    return lane_.server.Fail(to, Code::kRetry, kWhyHidden);
  if (!request.route_only) log_.KeepReadable(reply.at.position);
  if (!request.freeze && !request.watch) return ReplyOnceConfirmed(to, std::move(reply));
  reply.times = time_.TimesAtCommit(request.stop);
  if (request.watch) writes_.keys().recent_keys().Watch();
  if (request.freeze) reply.hold = holds_.Begin(reply.route.range.bounds);
  lane_.server.Reply(to, reply);
}

uint64_t ServedRange::Freeze(const wire::TimeStop& stop, wire::HeldPart& part) {
  part = {log_.range().bounds, stamp(), time_.TimesAtCommit(stop)};
  log_.KeepReadable(part.at.position);
  return holds_.Begin(part.bounds);
}

// The bounds need no check: a split takes effect when it commits, and nothing does during a hold.
void ServedRange::Serve(rpc::ReplyTo to, const wire::Release& request) {
  if (!holds_.End(request.hold)) return lane_.server.Fail(to, Code::kRetry, "the hold ran out");
  ReplyOnceConfirmed(to, rpc::Done{});
}

void ServedRange::Serve(rpc::ReplyTo to, const wire::Pin& request) {
  const log::Pin* pin = log_.state().FindPin(request.snapshot);
  if (!Covers(pin, request.interval.Intersect(log_.range().bounds))) {
    if (RefuseIfForeign(to, request.at)) return;
    // A secondary that loads has no later position to offer, so this one never grows too old.
    const bool is_shown = request.at.position != 0 && request.at.position == PinnedPosition(log_);
    const wire::Stamp age{request.at.epoch, is_shown ? log_.commit() : request.at.position};
    if (pin != nullptr || request.at == wire::kLatest || age.position < log_.floor().highest() ||
        log_.floor().ended_pins().MayHaveEnded(request.snapshot, age)) {
      return lane_.server.Fail(to, Code::kExpired, "that position can no longer be pinned");
    }
    // This lane may just have been deposed.
    if (!log_.responsive()) return lane_.server.Fail(to, Code::kRetry, "the range has no quorum");
    if (!log_.quorum_keeps_up()) {
      return lane_.server.Fail(to, Code::kBusy, "the range's replicas are full");
    }
    if (request.needs_log && !log_.state().secondary.follows() &&
        log_.state().feed.StreamAt(request.at.position) == 0) {
      feed_.PrepareForSnapshot();
      return lane_.server.Fail(to, Code::kExpired, "the log was not kept from that position on");
    }
    if (pins_.IsBacklogged() || !pins_.Add(request)) {
      return lane_.server.Fail(to, Code::kBusy, "a range has too many open snapshots");
    }
  }
  ReplyOnceCommitted(to, wire::Pin::Reply{log_.range().bounds});
}

void ServedRange::Serve(rpc::ReplyTo to, const wire::Unpin& request) {
  const log::Pin* pin = log_.state().FindPin(request.snapshot);
  const bool is_whole = wire::MayBeIntervalOf(request.snapshot, request.salt, request.whole) &&
                        (pin == nullptr || request.whole.Intersect(pin->bounds) == pin->bounds);
  wire::Unpin::Reply reply{log_.range().bounds, is_whole && pins_.Remove(request.snapshot)};
  const Code otherwise = reply.found ? Code::kUncertain : Code::kRetry;
  log_.appended() > log_.commit() ? ReplyOnceCommitted(to, std::move(reply), otherwise)
                                  : ReplyOnceConfirmed(to, std::move(reply));
}

void ServedRange::Serve(rpc::ReplyTo to, const wire::Renew& request) {
  if (!log_.quorum_keeps_up()) {
    return lane_.server.Fail(to, Code::kBusy, "the range's replicas are full or away");
  }
  if (pins_.IsBacklogged()) {
    return lane_.server.Fail(to, Code::kBusy, "too many renewals have yet to commit");
  }
  const wire::Renew::Reply reply{log_.range().bounds};
  pins_.Renew(request.snapshot) ? ReplyOnceCommitted(to, reply) : ReplyOnceConfirmed(to, reply);
}

void ServedRange::Serve(rpc::ReplyTo to, const wire::OpenFeed& request) {
  if (request.snapshot == 0) {
    if (!RefuseIfForeign(to, request.at)) feed_.Open(to, request.at.position, /*is_pinned=*/false);
    return;
  }
  const log::Pin* pin = log_.state().FindPin(request.snapshot);
  Covers(pin, request.interval.Intersect(log_.range().bounds))
      ? feed_.Open(to, pin->position, /*is_pinned=*/true)
      : ExpireOnceConfirmed(to);
}

void ServedRange::Serve(rpc::ReplyTo to, const wire::Reconfigure& request) {
  if (request.replicas.size() != wire::kReplicaCount ||
      std::set(request.replicas.begin(), request.replicas.end()).size() != wire::kReplicaCount ||
      Has(request.replicas, "")) {
    return lane_.server.Fail(to, Code::kInvalid, "a range needs three distinct replicas");
  }
  if (request.from != log_.range().replicas) {
    return lane_.server.Fail(to, Code::kRetry, "the replica set has changed");
  }
  reconfigurer_.Want(request.replicas);
  lane_.server.Reply(to, rpc::Done{});
}

void ServedRange::Serve(rpc::ReplyTo to, const wire::Evict& request) {
  if (reconfigurer_.Evict(request)) return lane_.server.Reply(to, rpc::Done{});
  lane_.server.Fail(to, Code::kRetry, "the range may still need that replica");
}

void ServedRange::OnProgress() {
  holds_.OnProgress();
  writes_.OnProgress();
  reconfigurer_.Step();
  uses_.OnCommit(log_.commit());
}

Descriptor ServedRange::Split(std::string_view key, bool reserved) {
  splits.Add();
  Descriptor child = log_.range();
  child.id = lane_.loop.Random() | RangeId{1} << 63;
  child.bounds.start = key;
  const log::Intents intents = log_.state().intents;
  log_.Append(log::Kind::kSplit, log::Split{key, child.id, reserved});
  log_.MarkUrgent();
  holds_.OnSplit(child.bounds.end);
  for (const log::IntentId id : intents.ids()) {
    if (!log_.state().intents.Has(id)) locks().OnClosed(intents.At(id), log_.appended());
  }
  writes_.keys().watches().OnSplit(child.id, log_.appended());
  return child;
}

void ServedRange::Abort() {
  writes_.Abort();
  uses_.Abort();
  queues_.scans.Abort(log_);
  feed_.Abort();
  time_.GiveUpWaiters();
  log_.GiveUpWaiters();
}

void ServedRange::Serve(rpc::ReplyTo to, const wire::HotKeys& /*request*/) {
  lane_.server.Reply(to, load_.HotKeys(log_.range().bounds));
}

wire::OwnedRange ServedRange::Report() const {
  wire::OwnedRange report{.route = route(),
                          .serving = log_.serving() && log_.state().sealed == 0,
                          .writes = load_.writes(),
                          .reads = load_.reads(),
                          .busy_key = load_.MedianKey(log_.range().bounds),
                          .starting = !log_.serving(),
                          .joinable = IsJoinable(log_.state()),
                          .level = log_.state().level,
                          .time_lead_ms = time_.GuessLead(),
                          .time_lag_ms = time_.GuessLag(),
                          .blocking_snapshot = pins_.Blocking(),
                          .phase = {log_.state().secondary.phase}};
  for (const Follower& follower : log_.followers()) {
    if (follower.member() && follower.caught_up()) {
      report.caught_up.push_back(follower.peer().name());
    }
  }
  if (const Follower* learner = log_.learner()) report.learner = learner->peer().name();
  report.differences = comparer_.differences();
  report.stuck_transactions = {writes_.StuckTransactions()};
  return report;
}

}  // namespace weir::owner
