#include "compute/owner/secondary/secondary_range.h"

#include "common/base/counter.h"
#include "compute/owner/secondary/shown.h"
#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

using rpc::Code;
using Kind = log::Phase::Kind;

// Each process of a shared restore has one.
constexpr size_t kLoadedCountMax = 256;

Counter loaded_rows("weir_secondary_rows_total", "Rows that a secondary's owners have loaded");

// Nothing if the rows are malformed.
std::optional<std::vector<log::Mutation>> MutationsIn(std::string_view rows, const Bounds& keys) {
  std::vector<log::Mutation> mutations;
  wire::StoredRow row;
  for (Reader reader(rows); !reader.done();) {
    if (!GetRow(reader, row.key, row.value, row.deadline) || row.key.size() > kKeySizeMax ||
        row.value.size() > kValueSizeMax) {
      return std::nullopt;
    }
    if (!keys.Contains(row.key)) continue;
    mutations.push_back(row.deadline == wire::LoadRows::kErased
                            ? log::Mutation{row.key}
                            : log::Mutation{row.key, row.value, row.deadline});
  }
  return mutations;
}

}  // namespace

// A proposal may ask for a later time, or show a later point. The clocks say how far that goes.
void SecondaryRange::Serve(rpc::ReplyTo to, const wire::EnterPhase& request) {
  wire::EnterPhase proposal = request;
  UnixMs& wanted = proposal.phase.expired;
  if (request.phase.kind == Kind::kHidden) wanted = std::max(wanted, request.phase.point.time);
  if (!request.after || wanted <= log_.state().secondary.phase.expired) return Enter(to, request);
  proposal.key = {};
  const Moment moment = lane_.clocks.Now();
  time_.clocks().Await(
      moment, lifetime_.Guard([this, to, moment, proposal](std::optional<TimeSpan> now) mutable {
        if (now) now = time_.clocks().TrueTimeSince(moment);
        if (!now || !log_.serving())
          return lane_.server.Fail(to, Code::kRetry, "the range has no quorum");
        log::Phase& phase = proposal.phase;
        phase.expired =
            std::max(log_.state().secondary.phase.expired, std::min(phase.expired, now->earliest));
        Enter(to, proposal);
      }));
}

// A take-over may cut the log between any two of these records, so each call adds what is missing.
void SecondaryRange::Enter(rpc::ReplyTo to, const wire::EnterPhase& request) {
  const log::RangeState& state = log_.state();
  log::Secondary next = state.secondary;
  if (!request.after || *request.after == next.phase.rank())
    next.Enter(request.phase, log_.epoch());
  if (request.loaded && next.phase == request.phase) next.NoteLoaded(*request.loaded);
  const bool changes = next != state.secondary;
  if (changes && (!next.valid() || next.loaded.size() > kLoadedCountMax))
    return lane_.server.Fail(to, Code::kInvalid, "the phase is malformed, or has too many parts");
  if (changes && lane_.directory.level() < log::kSecondaryLevel)
    return lane_.server.Fail(to, Code::kInvalid, wire::kNeedsUpgrade.message);
  if (state.sealed != 0 || (changes && state.level < log::kSecondaryLevel))
    return lane_.server.Fail(to, Code::kRetry, "the range is being joined or upgraded");
  // Those of a primary that was demoted would be closed over the rows that are loaded.
  if (changes && next.phase.kind == Kind::kLoading && !state.intents.empty())
    return lane_.server.Fail(to, Code::kRetry, "a transaction has yet to end");
  if (changes && !log_.quorum_keeps_up())
    return lane_.server.Fail(to, Code::kBusy, "the range's replicas are full or away");

  // Rows are loaded in no order, so a reader of the feed would see halves of transactions.
  if (next.phase.kind == Kind::kLoading && state.feed.stream() != 0)
    log_.Append(log::Kind::kFeed, log::Feed{});

  // A range that was joined to this one had yet to enter the phase, so nothing is loaded so far.
  const log::Pin* pin = state.FindPin(log::kShownPin);
  const bool is_whole = state.secondary.phase.kind == Kind::kShown
                            ? state.secondary.spoiled == 0 && !next.phase.point.empty() &&
                                  next.phase.point == state.secondary.phase.point
                            : pin != nullptr && pin->bounds != state.range.bounds;
  if (next.phase.kind == Kind::kLoading && next.spoiled == 0 && is_whole) Pin();
  if (changes) {
    const bool is_new = next.phase != state.secondary.phase;
    log_.Append(log::Kind::kPhase, next);
    if (is_new) writes_.keys().OnPhase(log_.appended());
  }
  if ((next.phase.kind != Kind::kLoading || next.spoiled != 0) &&
      state.FindPin(log::kShownPin) != nullptr)
    log_.Append(log::Kind::kUnpin, log::Unpin{log::kShownPin});

  // Keys expire here while the range is hidden, and so at one time in all ranges.
  const bool expires = next.phase.kind == Kind::kHidden && state.deadline_max != 0;
  time_.ReachAndCommit(
      expires ? next.phase.expired : 0,
      lifetime_.Guard([this, to,
                       reply = wire::EnterPhase::Reply{state.range.bounds, route(), next,
                                                       ShownPosition(log_) != kHidden}](
                          bool committed) {
        if (!committed) return lane_.server.Fail(to, Code::kRetry, "the range has no quorum");
        log_.AfterRound(log_.NextRound(), [&server = lane_.server, to, reply](bool ours) {
          ours ? server.Reply(to, reply) : server.Fail(to, Code::kRetry, "ownership is in doubt");
        });
      }));
}

void SecondaryRange::Pin() {
  log_.KeepReadable(log_.commit());
  log_.Append(log::Kind::kPin, log::Pin{log::kShownPin, log_.commit(), log_.range().bounds});
  log_.MarkUrgent();
}

void SecondaryRange::Serve(rpc::ReplyTo to, const wire::LoadRows& request) {
  if (RefuseIfOutOfPlace(to, request)) return;
  // A mutation takes one byte more than its row.
  const size_t size = log::Record::kHeaderSize + kKiB + request.rows.size() * 3 / 2 +
                      request.interval.start.size() + request.interval.end.size();
  Admission& admission = writes_.admission();
  // Falling back ends the pin, which may be what has filled the disks.
  const bool frees = request.rows.empty() || log_.state().secondary.phase.falls_back();
  const Admission::Applicant applicant{
      .need = {size, frees ? wire::Priority::kErase : wire::Priority::kPut}};
  if (admission.Passes(applicant)) return Log(to, request);
  if (lane_.waiting_bytes >= lane_.options.shares.waiting_writes)
    return lane_.server.Fail(to, Code::kBusy, WordsOf(Refusal::kQueue));
  lane_.waiting_bytes += size;
  admission.Wait(applicant, [this, to, size, request = request, rows = std::string(request.rows)](
                                Code code, Refusal why) mutable {
    lane_.waiting_bytes -= size;
    if (code != Code::kOk) return lane_.server.Fail(to, code, WordsOf(why));
    request.rows = rows;
    if (!RefuseIfOutOfPlace(to, request)) Log(to, request);
  });
}

bool SecondaryRange::RefuseIfOutOfPlace(rpc::ReplyTo to, const wire::LoadRows& request) {
  const log::RangeState& state = log_.state();
  const log::Phase& phase = state.secondary.phase;
  if (phase.rank() != request.phase || phase.kind != Kind::kLoading) {
    // A later owner may have entered it.
    log_.AfterRound(log_.NextRound(), [&server = lane_.server, to](bool ours) {
      ours ? server.Fail(to, Code::kInvalid, wire::LoadRows::kPhaseIsOver)
           : server.Fail(to, Code::kRetry, "ownership is in doubt");
    });
  } else if (!state.range.bounds.Contains(request.interval.start)) {
    lane_.server.Fail(to, Code::kRetry, "the range was split");
  } else {
    return false;
  }
  return true;
}

// The writes have no client, as nothing need be remembered to repeat them.
void SecondaryRange::Log(rpc::ReplyTo to, const wire::LoadRows& request) {
  const Bounds keys = request.interval.Intersect(log_.range().bounds);
  if (request.rows.empty()) {
    if (!clear_limit_.Admits(log_))
      return lane_.server.Fail(to, Code::kInvalid, wire::LoadRows::kTooManyClears);
    log_.Append(log::Kind::kClear, log::Clear{{}, keys});
  } else if (const auto mutations = MutationsIn(request.rows, keys)) {
    log_.AppendEntry({.write = {.mutation_count = static_cast<uint32_t>(mutations->size())}},
                     *mutations);
    for (const log::Mutation& mutation : *mutations) {
      load_.CountWrite(mutation.key);
      if (mutation.deadline != 0) time_.OnDeadlineLogged(mutation.deadline);
    }
    loaded_rows.Add(mutations->size());
  } else {
    return lane_.server.Fail(to, Code::kInvalid, "the rows are malformed");
  }
  writes_.keys().recent_keys().AddAll(log_.appended());
  log_.AfterCommit([&server = lane_.server, to, reply = route()](bool committed) {
    committed ? server.Reply(to, reply) : server.Fail(to, Code::kRetry, "the range has no quorum");
  });
}

}  // namespace weir::owner
