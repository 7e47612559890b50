#include "compute/owner/feed/range_feed.h"

#include "common/base/counter.h"

namespace weir::owner {
namespace {

using rpc::Code;

// Longer than a client tries to open a snapshot.
constexpr Duration kSnapshotPatience = 15s;
constexpr uint64_t kCountdownStepCount = 8;
constexpr uint64_t kCountdownStepMsMax = 60'000;
constexpr size_t kReadSize = 2 * kKiB;
constexpr std::string_view kNoRoom = "the range's replicas are full or away";
constexpr std::string_view kNotKept =
    "the changes after that cursor are no longer kept: open a new feed at a snapshot";
constexpr std::string_view kOtherHistory =
    "that cursor is not of this cluster's history, as when a copy of the cluster was put back: "
    "open a new feed at a snapshot";
// Not as kInvalid, on which an old backup would begin one base after another.
constexpr std::string_view kNeedsBatches =
    "the feed has come to a transaction across groups, of which this reader could show half: "
    "upgrade the program or its proxy to Weir 0.6 or later, and read on from the same cursor";

Counter read_bytes("weir_feed_read_bytes_total", "Bytes of changes given to readers of the feed");
Counter expiries("weir_feed_expired_reads_total",
                 "Reads of the feed whose changes were no longer kept");

}  // namespace

RangeFeed::RangeFeed(Lane& lane, Replicator& log)
    : lane_(lane), log_(log), timer_(lane.loop, [this] { CountDown(); }) {
  StartTimer();
}

void RangeFeed::StartTimer() {
  had_reader_ = false;
  if (state().stream() == 0) return;
  const log::Feed& times = state().times;
  timer_ms_ = std::clamp<uint64_t>(
      std::min(times.retention_ms / kCountdownStepCount, std::max<uint64_t>(times.left_ms, 1000)),
      1, kCountdownStepMsMax);
  timer_.After(timer_ms_ * 1ms);
}

void RangeFeed::CountDown() {
  const log::Feed times = state().times;
  if (had_reader_) {
    KeepFor(lane_.options.feed_retention);
  } else if (may_log() && times.left_ms > timer_ms_) {
    log_.Append(log::Kind::kFeed, log::Feed{times.retention_ms, times.left_ms - timer_ms_});
  } else if (may_log() && log_.state().pins.empty()) {
    log_.Append(log::Kind::kFeed, log::Feed{});
  }
  StartTimer();
}

bool RangeFeed::KeepFor(Duration time) {
  const log::Feed wanted{static_cast<uint64_t>(lane_.options.feed_retention / 1ms),
                         static_cast<uint64_t>(time / 1ms)};
  const log::Feed& times = state().times;
  const bool is_for_reader = wanted.left_ms == wanted.retention_ms;
  if (times.left_ms >= wanted.left_ms &&
      (!is_for_reader || times.retention_ms == wanted.retention_ms)) {
    return true;
  }
  if (!may_log()) return false;
  log_.Append(log::Kind::kFeed, wanted);
  StartTimer();
  return true;
}

void RangeFeed::NoteReader() {
  if (state().stream() == 0) return;
  KeepFor(lane_.options.feed_retention);
  had_reader_ = true;
}

void RangeFeed::OnceConfirmed(rpc::ReplyTo to, Task then) {
  log_.AfterRound(log_.NextRound(),
                  [&server = lane_.server, to, then = std::move(then)](bool ours) mutable {
                    ours ? then() : server.Fail(to, Code::kRetry, "ownership is in doubt");
                  });
}

void RangeFeed::OnceCommitted(rpc::ReplyTo to, Task then) {
  log_.AfterCommit([&server = lane_.server, to, then = std::move(then)](bool committed) mutable {
    committed ? then() : server.Fail(to, Code::kRetry, "the range has no quorum");
  });
}

uint64_t RangeFeed::MarkIfLast(Position position) const {
  const log::Point& end = log_.state().history.end;
  return end.position == position ? wire::FeedPlace::MarkAfter(log_.range().id, end.checksum) : 0;
}

bool RangeFeed::PrepareForSnapshot() {
  if (!KeepFor(std::min(kSnapshotPatience, lane_.options.feed_retention))) return false;
  // The step under way might be the last.
  if (state().times.left_ms <= timer_ms_) StartTimer();
  return true;
}

void RangeFeed::Open(rpc::ReplyTo to, Position position, bool is_pinned) {
  wire::OpenFeed::Reply reply{
      log_.range().bounds,
      {.stream = state().StreamAt(position), .position = position, .mark = MarkIfLast(position)},
      state().since};
  if ((reply.place.stream != 0 || !is_pinned) && !KeepFor(lane_.options.feed_retention)) {
    return lane_.server.Fail(to, log_.responsive() ? Code::kBusy : Code::kRetry, kNoRoom);
  }
  had_reader_ = had_reader_ || reply.place.stream != 0;
  OnceCommitted(to, [this, to, reply]() mutable {
    if (reply.place.stream == 0) {
      return lane_.server.Fail(to, Code::kExpired, "the changes since that snapshot were not kept");
    }
    if (reply.place.mark != 0) return lane_.server.Reply(to, reply);
    SearchMark(to, reply.place, /*held_size=*/0, [this, to, reply](const auto& found) mutable {
      reply.place = found.next;
      lane_.server.Reply(to, reply);
    });
  });
}

void RangeFeed::Serve(rpc::ReplyTo to, const wire::ReadFeed& request) {
  // The reader's stream does not lead here, so it would meet a gap sooner or later.
  if (state().stream() == 0 || request.since < state().since) return Expire(to, kNotKept);
  NoteReader();
  if (IsPastUntil(request)) {
    return OnceConfirmed(to,
                         [this, to] { lane_.server.Fail(to, Code::kInvalid, wire::kPastUntil); });
  }
  const Position commit = log_.commit();
  if (request.from.stream != state().stream())
    return ServeChanges(to, request, /*is_confirmed=*/false);
  if (request.from.position > commit ||
      (request.to > commit && request.to != wire::ReadFeed::kCommitPoint)) {
    return Expire(to, kOtherHistory);
  }
  if (request.from.position == commit) return ServeAtEnd(to, request);
  if (request.to <= commit) return ServeChanges(to, request, /*is_confirmed=*/false);
  OnceConfirmed(to, [this, to, request = request, commit]() mutable {
    request.to = commit;
    ServeChanges(to, request, /*is_confirmed=*/true);
  });
}

bool RangeFeed::IsPastUntil(const wire::ReadFeed& request) const {
  if (!request.until || request.until->stream == request.from.stream) return false;
  const wire::FeedPlace& from = request.from;
  // Keys leave a stream that goes on only by a split.
  const auto& splits = log_.state().history.splits;
  if (from.stream == state().stream() && (splits.empty() || splits.back().start <= from.position)) {
    return true;
  }
  // On the way from a stream that this range was split off, positions only rise.
  return from.position > request.until->position &&
         std::ranges::any_of(state().streams,
                             [&](const auto& one) { return one.id == from.stream; });
}

void RangeFeed::ServeAtEnd(rpc::ReplyTo to, const wire::ReadFeed& request) {
  const uint64_t mark = MarkIfLast(request.from.position);
  if (mark == 0) return OnceCommitted(to, [this, to, request] { Serve(to, request); });
  if (!request.CheckMarks([mark](uint64_t given) { return given == mark; })) {
    return Expire(to, kOtherHistory);
  }
  wire::ReadFeed::Reply reply{.next = request.from,
                              .at_end = request.to == wire::ReadFeed::kCommitPoint};
  reply.next.mark = mark;
  OnceConfirmed(to, [this, to, reply] { lane_.server.Reply(to, reply); });
}

void RangeFeed::ServeChanges(rpc::ReplyTo to, const wire::ReadFeed& request, bool is_confirmed) {
  auto answer = [this, to, request = request, is_confirmed](wire::ReadFeed::Reply reply) mutable {
    if (reply.at_link.value && !request.passes_links.value.has_value())
      return lane_.server.Fail(to, Code::kDenied, kNeedsBatches);
    wire::FeedPlace& next = reply.next;
    if (next.position == wire::FeedPlace::kSealed) {
      request.from = next;
      request.to = wire::ReadFeed::kCommitPoint;
      return ServeChanges(to, request, /*is_confirmed=*/false);
    }
    read_bytes.Add(reply.changes.size());
    reply.at_end =
        is_confirmed && next.stream == request.from.stream && next.position == request.to;
    if (next.mark == 0 && next.stream == state().stream()) {
      next.mark = reply.checksum != 0 ? wire::FeedPlace::MarkAfter(log_.range().id, reply.checksum)
                                      : MarkIfLast(next.position);
    }
    if (next.mark != 0) return lane_.server.Reply(to, reply);
    SearchMark(to, next, reply.changes.size(),
               [this, to, held = Encoded(reply)](const auto& found) {
                 wire::ReadFeed::Reply marked;
                 WEIR_CHECK(Decode(held, marked));
                 marked.next = found.next;
                 lane_.server.Reply(to, marked);
               });
  };
  Search(to, request, /*held_size=*/0, std::move(answer));
}

void RangeFeed::SearchMark(rpc::ReplyTo to, const wire::FeedPlace& place, size_t held_size,
                           OnFound found) {
  Task search = [this, to, place, held_size, found = std::move(found)]() mutable {
    Search(to, {.from = place, .to = place.position, .count_wanted = 1, .size_wanted = 1},
           held_size, std::move(found));
  };
  const bool is_due = place.stream == state().stream() && place.position >= log_.commit();
  is_due ? OnceCommitted(to, std::move(search)) : search();
}

void RangeFeed::Search(rpc::ReplyTo to, wire::ReadFeed request, size_t held_size, OnFound found) {
  const size_t size =
      kReadSize + held_size + 4 * (request.interval.start.size() + request.interval.end.size());
  if (!lane_.reads_memory.HasRoom(size)) {
    return lane_.server.Fail(to, Code::kBusy, "too many reads are waiting");
  }
  const auto read = reads_.emplace(reads_.end());
  read->to = to;
  read->memory = {lane_.reads_memory, size};
  read->search.emplace(
      lane_, log_, std::move(request), last_source_,
      [this, to, read, found = std::move(found)](const LogSearch::Result& result) mutable {
        if (result.ok()) {
          found(result.reply);
        } else if (result.code == Code::kExpired || result.code == Code::kInvalid) {
          Expire(to, result.code == Code::kExpired ? kNotKept : kOtherHistory);
        } else {
          lane_.server.Fail(to, result.code, result.detail);
        }
        reads_.erase(read);
      });
}

void RangeFeed::Expire(rpc::ReplyTo to, std::string_view why) {
  OnceConfirmed(to, [&server = lane_.server, to, why] {
    expiries.Add();
    server.Fail(to, Code::kExpired, why);
  });
}

void RangeFeed::Abort() {
  for (const Read& read : reads_) lane_.server.Fail(read.to, Code::kRetry, "the range has moved");
  reads_.clear();
}

}  // namespace weir::owner
