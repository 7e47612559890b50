#include "compute/owner/takeover/joiner.h"

#include <spdlog/spdlog.h>

#include "common/base/counter.h"
#include "compute/owner/takeover/cleanup.h"
#include "compute/owner/takeover/successor_range.h"
#include "protocol/quorum/latest_copy.h"

namespace weir::owner {
namespace {

using rpc::Code;

// A range's keys wait while its rows are read again after the seal, dead ones included.
constexpr size_t kTrialPageCountMax = 3;
constexpr size_t kGrowthMax = 64 * kKiB;
constexpr size_t kRetryBytesMax = 256 * kKiB;
constexpr Duration kGapPatience = 1s;
constexpr Duration kBackoffMin = 2ms;
constexpr Duration kBackoffMax = 500ms;
constexpr Duration kSuccessorRangeLookPeriod = 5s;

Counter seals("weir_owner_seals_total", "Seal records appended");
Counter joins("weir_owner_joins_total", "Sealed ranges seen to have been joined");

}  // namespace

Joiner::Joiner(Lane& lane, Reads<wire::ReadRows>& scans, Replicator& log, ReplicaClocks& clocks,
               Neighbours& neighbours, Listener& listener)
    : lane_(lane),
      scans_(scans),
      log_(log),
      clocks_(clocks),
      neighbours_(neighbours),
      listener_(listener),
      backoff_(kBackoffMin),
      timer_(lane.loop, [this] { Step(); }),
      successor_range_timer_(lane.loop, [this] { LookForSuccessorRange(); }) {}

void Joiner::ReadRows(Bounds rest, size_t page_count_max, std::string rows, OnRows done) {
  scans_.Start(log_, {.interval = std::move(rest), .limit = UINT64_MAX, .continued = true},
               Reads<wire::ReadRows>::Confirm::kNo,
               [this, alive = lifetime_.watch(), page_count_max, rows = std::move(rows),
                done = std::move(done)](const auto& result) mutable {
                 if (alive.expired() || !result.ok()) return done(std::nullopt);
                 rows += result.reply.rows;
                 if (!result.reply.rest) return done(std::move(rows));
                 if (page_count_max == 1) return done(std::nullopt);
                 ReadRows(*result.reply.rest, page_count_max - 1, std::move(rows), std::move(done));
               });
}

void Joiner::Try(rpc::ReplyTo to) {
  if (agreement_ && !agreement_->ended()) {
    return lane_.server.Fail(to, Code::kRetry, "it is being joined already");
  }
  agreement_.emplace(lane_, log_, [this, &server = lane_.server, to](bool agree) {
    agree ? TryAgreed(to) : server.Fail(to, Code::kRetry, "its copies are not known to agree");
  });
}

void Joiner::TryAgreed(rpc::ReplyTo to) {
  const auto on_rows = [this, &server = lane_.server, alive = lifetime_.watch(), to,
                        read_from = log_.commit()](std::optional<std::string> rows) {
    auto decide = [this, &server, alive, to, read_from,
                   rows = std::move(rows)](std::optional<TimeSpan> now) mutable {
      auto seal = [this, &server, alive, to, read_from, rows = std::move(rows), now] {
        const std::string_view obstacle =
            alive.expired() ? "the range has moved" : Obstacle(rows, read_from);
        if (!obstacle.empty()) return server.Fail(to, Code::kRetry, obstacle);
        Seal(to, std::max(log_.state().time, now ? now->earliest : 0));
      };
      alive.expired() ? seal() : AwaitGap(lane_.loop.now() + kGapPatience, std::move(seal));
    };
    const Replicator* lower =
        alive.expired() ? nullptr : neighbours_.ServedBelow(log_.range().bounds.start);
    if (lower == nullptr || lower->state().time <= log_.state().time) return decide(std::nullopt);
    clocks_.Await(lane_.clocks.Now(), std::move(decide));
  };
  ReadRows(log_.range().bounds, kTrialPageCountMax, "", on_rows);
}

void Joiner::AwaitGap(Instant deadline, absl::AnyInvocable<void()> then) {
  if (!log_.state().has_transactions() || lane_.loop.now() >= deadline) return then();
  log_.AfterRound(log_.NextRound(), [this, alive = lifetime_.watch(), deadline,
                                     then = std::move(then)](bool ours) mutable {
    ours && !alive.expired() ? AwaitGap(deadline, std::move(then)) : then();
  });
}

std::string_view Joiner::Obstacle(const std::optional<std::string>& rows,
                                  Position read_from) const {
  const log::RangeState& state = log_.state();
  if (sealed()) return "it is being joined already";
  if (!rows || rows->size() > wire::Join::kRowBytesMax) return "it holds too much";
  if (!MayBeSealed(state) || (state.reserved && !rows->empty())) {
    return "a snapshot, a transaction or an operator's split needs it";
  }
  if (log_.appended() - read_from > kGrowthMax || state.retries.bytes() > kRetryBytesMax) {
    return "it is being written";
  }
  if (!log_.settled() || !log_.quorum_keeps_up()) return "its replicas are full or away";
  return "";
}

// The join works from any lane. The range below is looked at to keep the pause short, and because
// its time will hold for these keys.
void Joiner::Seal(rpc::ReplyTo to, UnixMs now) {
  const Replicator* lower = neighbours_.ServedBelow(log_.range().bounds.start);
  if (lower == nullptr) return lane_.server.Fail(to, Code::kElsewhere);
  if (!lower->settled() || !lower->quorum_keeps_up()) {
    return lane_.server.Fail(to, Code::kRetry, "the replicas below are full or away");
  }
  if (lower->state().time > now) {
    return lane_.server.Fail(to, Code::kRetry, "the time of the range below is ahead");
  }
  seals.Add();
  sealed_by_ = lane_.loop.ExactNow();
  cleared_in_ = lower->epoch();
  log_.Append(log::Kind::kSeal, log::Seal{});
  log_.MarkUrgent();
  listener_.OnSealed();
  lane_.server.Reply(to, rpc::Done{});
}

const JoinPayload* Joiner::JoinPayloadFor(const log::RangeState& lower) const {
  if (!join_payload_ || !join_payload_->Fits(lower) || lower.history.epoch() != cleared_in_)
    return nullptr;
  if (unclaimed_.EndsBefore(join_payload_->end)) return nullptr;
  return IsBarredBySuccessorRange(lane_.directory, log_.state()) ? nullptr : &*join_payload_;
}

void Joiner::OnProgress() {
  successor_range_timer_.Within(kSuccessorRangeLookPeriod);
  if (log_.settled() && !std::exchange(stepping_, true)) timer_.After(0s);
}

void Joiner::Hurry() {
  if (join_payload_) timer_.After(0s);
}

void Joiner::Step() {
  const log::RangeState& state = log_.state();
  const Bounds bounds = state.range.bounds.Intersect(unclaimed_);
  if (join_payload_ && join_payload_->end != bounds.end) join_payload_.reset();
  if (!join_payload_) return ReadJoinPayload(bounds);
  // A range that is served has committed any join in its log.
  const Replicator* lower = neighbours_.ServedBelow(bounds.start);
  if (lower != nullptr && lower->epoch() > state.sealed && !join_payload_->Fits(lower->state())) {
    return Finish();
  }
  // The next take-over asks the successor range's owner, and buries the copies.
  if (replaced_ || IsBarredBySuccessorRange(lane_.directory, state)) return listener_.OnJoined();
  if (lower != nullptr && lower->epoch() != cleared_in_) {
    Clear(lower->epoch(), lower->range().joined);
  } else {
    neighbours_.TakeBelow(*join_payload_);
  }
  log_.NextRound();  // Or it would not notice that another lane has taken over from it.
  StepLater();
}

void Joiner::ReadJoinPayload(const Bounds& bounds) {
  if (!sealed_rows_ || sealed_rows_->keys() != bounds) {
    sealed_rows_.emplace(log_, bounds, [this, bounds](std::string rows) {
      const log::RangeState& state = log_.state();
      join_payload_ = {bounds.start,
                       state.sealed,
                       bounds.end,
                       bounds == state.range.bounds ? state.end_epoch : 0,
                       Encoded(state.retries.ToImage()),
                       std::move(rows),
                       state.range.id,
                       state.position(),
                       state.feed,
                       state.level,
                       sealed_by_};
      backoff_ = kBackoffMin;
      timer_.After(0s);
    });
  }
  sealed_rows_->Ask();
  StepLater();
}

void Joiner::StepLater() {
  timer_.After(backoff_);
  backoff_ = std::min(2 * backoff_, kBackoffMax);
}

void Joiner::Clear(Epoch lower_epoch, Epoch lower_joined) {
  if (std::exchange(clearing_, true)) return;
  const auto visit = [this, lower_joined](const std::string& /*node*/,
                                          const wire::ReplicaSummary& copy) {
    replaced_ =
        replaced_ || IsBarredByCopy(copy.route, log_.state()) ||
        quorum::HasOrphanedJoin(copy, log_.range().bounds.start, log_.state().sealed, lower_joined);
    YieldTo(copy.route.range);
  };
  const auto done = [this, lower_epoch](const std::set<std::string>& /*missing*/) {
    const Bounds& bounds = log_.range().bounds;
    for (std::optional<Route> route = lane_.directory.FindBelow(bounds.end);
         route && route->range.bounds.start > bounds.start;
         route = lane_.directory.FindBelow(route->range.bounds.start)) {
      YieldTo(route->range);
    }
    clearing_ = false;
    cleared_in_ = replaced_ ? 0 : lower_epoch;
    Hurry();
  };
  log_.AfterRound(log_.NextRound(), lifetime_.Guard([this, visit, done](bool ours) {
    clearing_ = ours;
    if (ours) search_.emplace(lane_, log_.range().bounds, std::vector<std::string>(), visit, done);
  }));
}

void Joiner::YieldTo(const Descriptor& other) {
  if (HasLaterPart(other, log_.state()))
    unclaimed_ = unclaimed_.Intersect({"", other.bounds.start});
}

// Another lane may have done the join, and left this one too few copies for a quorum. While this
// claim lasts, nobody else would bury them. A take-over asks the successor range's owner, and needs
// no quorum.
void Joiner::LookForSuccessorRange() {
  if (HintedSuccessorRange(lane_.directory, log_.state())) return listener_.OnStuck(log_.epoch());
  successor_range_timer_.After(kSuccessorRangeLookPeriod);
}

void Joiner::Finish() {
  joins.Add();
  spdlog::debug("range {:016x} is joined to the one below", log_.range().id);
  const log::RemovalMark removal_mark{
      .epoch = log_.epoch(), .commit = log_.commit(), .history = log_.history()};
  Cleanup::Begin(lane_, {log_.state(), log_.range().bounds, removal_mark}, nullptr);
  listener_.OnJoined();
}

}  // namespace weir::owner
