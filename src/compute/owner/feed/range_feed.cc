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

bool RangeFeed::PrepareForSnapshot() {
  if (!KeepFor(std::min(kSnapshotPatience, lane_.options.feed_retention))) return false;
  // The step under way might be the last.
  if (state().times.left_ms <= timer_ms_) StartTimer();
  return true;
}

void RangeFeed::Open(rpc::ReplyTo to, Position position, bool is_pinned) {
  const wire::OpenFeed::Reply reply{
      log_.range().bounds, {state().StreamAt(position), position}, state().since};
  if ((reply.place.stream != 0 || !is_pinned) && !KeepFor(lane_.options.feed_retention)) {
    return lane_.server.Fail(to, log_.responsive() ? Code::kBusy : Code::kRetry, kNoRoom);
  }
  had_reader_ = had_reader_ || reply.place.stream != 0;
  log_.AfterCommit([&server = lane_.server, to, reply](bool committed) {
    if (!committed) return server.Fail(to, Code::kRetry, "the range has no quorum");
    reply.place.stream != 0
        ? server.Reply(to, reply)
        : server.Fail(to, Code::kExpired, "the changes since that snapshot were not kept");
  });
}

void RangeFeed::Serve(rpc::ReplyTo to, const wire::ReadFeed& request) {
  // The reader's stream does not lead here, so it would meet a gap sooner or later.
  if (state().stream() == 0 || request.since < state().since) return Expire(to);
  NoteReader();
  const bool is_own = request.from.stream == state().stream();
  if (!is_own || request.to <= log_.commit()) return Search(to, request, /*is_confirmed=*/false);
  OnceConfirmed(to, [this, to, request = request, commit = log_.commit()]() mutable {
    if (request.from.position > commit || request.to != wire::ReadFeed::kCommitPoint) {
      return lane_.server.Fail(to, Code::kInvalid, "the cursor names no place in the log");
    }
    if (request.from.position == commit) {
      return lane_.server.Reply(to, wire::ReadFeed::Reply{.next = request.from, .at_end = true});
    }
    request.to = commit;
    Search(to, std::move(request), /*is_confirmed=*/true);
  });
}

void RangeFeed::Search(rpc::ReplyTo to, wire::ReadFeed request, bool is_confirmed) {
  const size_t size = kReadSize + 3 * (request.interval.start.size() + request.interval.end.size());
  if (!lane_.reads_memory.HasRoom(size)) {
    return lane_.server.Fail(to, Code::kBusy, "too many reads are waiting");
  }
  const auto read = reads_.emplace(reads_.end());
  read->to = to;
  read->memory = {lane_.reads_memory, size};
  const wire::FeedPlace end{request.from.stream, request.to};
  read->search.emplace(
      lane_, log_, std::move(request), last_source_,
      [this, to, read, end, is_confirmed](rpc::Result<wire::ReadFeed::Reply> result) {
        if (result.ok()) {
          read_bytes.Add(result.reply.changes.size());
          result.reply.at_end = is_confirmed && result.reply.next == end;
          lane_.server.Reply(to, result.reply);
        } else if (result.code == Code::kExpired) {
          Expire(to);
        } else {
          lane_.server.Fail(to, result.code, result.detail);
        }
        reads_.erase(read);
      });
}

void RangeFeed::Expire(rpc::ReplyTo to) {
  OnceConfirmed(to, [&server = lane_.server, to] {
    expiries.Add();
    server.Fail(to, Code::kExpired,
                "the changes after that cursor are no longer kept: open a new feed at a snapshot");
  });
}

void RangeFeed::Abort() {
  for (const Read& read : reads_) lane_.server.Fail(read.to, Code::kRetry, "the range has moved");
  reads_.clear();
}

}  // namespace weir::owner
