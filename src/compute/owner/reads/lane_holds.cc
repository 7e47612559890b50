#include "compute/owner/reads/lane_holds.h"

namespace weir::owner {
namespace {

// Of one reply, and of all holds that are under way.
constexpr size_t kSizeMax = 16 * kMiB;
constexpr size_t kOverhead = 512;

size_t SizeOf(ServedRange& range) {
  const Bounds& bounds = range.log().range().bounds;
  return kOverhead + bounds.start.size() + bounds.end.size();
}

}  // namespace

void LaneHolds::Serve(rpc::ReplyTo to, const wire::HoldLane& request, const ServedRange& of_key,
                      std::span<ServedRange* const> ranges) {
  size_t size = kOverhead;
  for (ServedRange* range : ranges) size += SizeOf(*range);
  if (size > kSizeMax) {
    return lane_.server.Fail(to, rpc::Code::kBusy, "a lane has too many ranges for one snapshot");
  }
  wire::HoldLane::Reply reply{.route = of_key.route()};
  if (!request.freeze) {
    for (const ServedRange* range : ranges) {
      if (range != &of_key && !request.drains()) reply.others.push_back(range->route());
    }
    return ReplyOnceUnlocked(to, request, std::move(reply), ranges);
  }
  bool is_locked = false;
  for (ServedRange* range : ranges) {
    range->lock_waits().EndDrain(request.drain.value.id);
    is_locked = is_locked || range->locks().Hides(request.interval);
  }
  if (is_locked) return lane_.server.Fail(to, rpc::Code::kRetry, wire::Hold::kLocked);
  for (; !holds_.empty() && holds_.front().expiry < lane_.loop.now(); holds_.pop_front()) {
    size_ -= holds_.front().size;
  }
  if (size_ + size > kSizeMax) {
    return lane_.server.Fail(to, rpc::Code::kRetry, "too many snapshots are being taken");
  }
  size_ += size;
  Hold hold{
      .id = lane_.loop.Random(), .expiry = lane_.loop.now() + wire::Hold::kLengthMax, .size = size};
  for (ServedRange* range : ranges) {
    if (ShownPosition(range->log()) == kHidden) continue;
    wire::HeldPart part;
    const uint64_t own = range->Freeze(request.stop, part);
    hold.ranges.push_back({range->log().range().id, own, std::move(part)});
  }
  reply.hold = hold.id;
  holds_.push_back(std::move(hold));
  lane_.server.Reply(to, reply);
}

void LaneHolds::ReplyOnceUnlocked(rpc::ReplyTo to, const wire::HoldLane& request,
                                  wire::HoldLane::Reply reply,
                                  std::span<ServedRange* const> ranges) {
  struct Answer {
    wire::HoldLane::Reply reply;
    size_t awaited_count = 1;  // The loop below is one.
    bool has_failed = false;
  };
  const auto answer = std::make_shared<Answer>(Answer{std::move(reply)});
  const auto count_down = [&server = lane_.server, to, answer](rpc::Code code) {
    if (answer->has_failed) return;
    answer->has_failed = code != rpc::Code::kOk;
    if (answer->has_failed)
      return server.Fail(to, code, code == rpc::Code::kBusy ? wire::Hold::kLocked : "");
    if (--answer->awaited_count == 0) server.Reply(to, answer->reply);
  };
  for (ServedRange* range : ranges) {
    const bool is_locked = range->locks().Hides(request.interval);
    if (!is_locked && !request.drains()) continue;
    answer->reply.met_locks.value |= is_locked;
    ++answer->awaited_count;
    range->lock_waits().Await({.interval = request.interval}, request.drain.value, count_down);
  }
  count_down(rpc::Code::kOk);
}

void LaneHolds::Serve(rpc::ReplyTo to, const wire::ReleaseLane& request) {
  const auto found = std::ranges::find(holds_, uint64_t{request.hold}, &Hold::id);
  if (found == holds_.end()) return lane_.server.Fail(to, rpc::Code::kRetry, "the hold ran out");
  Hold hold = std::move(*found);
  holds_.erase(found);
  size_ -= hold.size;

  struct Answer {
    wire::ReleaseLane::Reply reply;
    size_t awaited_count = 1;  // The loop below is one.
  };
  const auto answer = std::make_shared<Answer>();
  const auto count_down = [&server = lane_.server, to](Answer& sum) {
    if (--sum.awaited_count == 0) server.Reply(to, sum.reply);
  };
  for (HeldRange& held : hold.ranges) {
    ServedRange* range = find_(held.range);
    if (range == nullptr || !range->Thaw(held.hold)) continue;
    ++answer->awaited_count;
    Replicator& log = range->log();
    log.AfterRound(log.NextRound(),
                   [answer, count_down, part = std::move(held.part)](bool ours) mutable {
                     if (ours) answer->reply.parts.push_back(std::move(part));
                     count_down(*answer);
                   });
  }
  count_down(*answer);
}

}  // namespace weir::owner
