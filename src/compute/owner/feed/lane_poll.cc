#include "compute/owner/feed/lane_poll.h"

namespace weir::owner {
namespace {

using enum wire::PollFeed::Purpose;

constexpr size_t kRangesPerTurnMax = 64;

class LanePoll : public std::enable_shared_from_this<LanePoll> {
 public:
  LanePoll(Lane& lane, rpc::ReplyTo to, wire::PollFeed request, std::span<RangeFeed* const> ranges)
      : lane_(lane), to_(to), request_(std::move(request)) {
    ranges_.reserve(ranges.size());
    for (RangeFeed* range : ranges) ranges_.emplace_back(range, range->watch());
  }

  void Step() {
    for (size_t busy_count = 0; !ranges_.empty(); ranges_.pop_back()) {
      if (busy_count == kRangesPerTurnMax) {
        return lane_.loop.Post([self = shared_from_this(), alive = lane_.lifetime.watch()] {
          if (!alive.expired()) self->Step();
        });
      }
      const auto& [range, alive] = ranges_.back();
      if (alive.expired()) continue;
      const Position before = range->log().appended();
      Visit(*range);
      busy_count += request_.purpose != kLook || range->log().appended() != before ? 1 : 0;
    }
    CountDown();
  }

 private:
  void Visit(RangeFeed& range) {
    if (request_.purpose != kPrepare) {
      range.NoteReader();
    } else if (!range.PrepareForSnapshot()) {
      return;
    }
    Replicator& log = range.log();
    if (request_.wants_routes) {
      reply_.routes.push_back({log.range(), log.epoch(), lane_.options.lane_id});
    }
    const uint64_t edges = wire::EdgesOf(log.range().bounds, request_.interval);
    const wire::PollFeed::Head head{log.state().feed.stream(), log.commit(),
                                    range.MarkIfLast(log.commit())};
    if (request_.purpose == kLook) return Add(head, edges);
    ++awaited_count_;
    auto done = [self = shared_from_this(), head, edges](bool ours) {
      if (ours) self->Add(head, edges);
      self->CountDown();
    };
    if (request_.purpose == kPrepare && log.appended() > log.commit()) {
      log.AfterCommit(std::move(done));
    } else {
      log.AfterRound(log.NextRound(), std::move(done));
    }
  }

  void Add(const wire::PollFeed::Head& head, uint64_t edges) {
    reply_.heads.push_back(head);
    reply_.edges.value ^= edges;
  }

  void CountDown() {
    if (--awaited_count_ == 0) lane_.server.Reply(to_, reply_);
  }

  Lane& lane_;
  const rpc::ReplyTo to_;
  const wire::PollFeed request_;                                          // Its key does not last.
  std::vector<std::pair<RangeFeed*, std::weak_ptr<const void>>> ranges_;  // Yet to be visited.
  wire::PollFeed::Reply reply_;
  size_t awaited_count_ = 1;  // The visits together are one.
};

}  // namespace

void PollLane(Lane& lane, rpc::ReplyTo to, const wire::PollFeed& request,
              std::span<RangeFeed* const> ranges) {
  std::make_shared<LanePoll>(lane, to, request, ranges)->Step();
}

}  // namespace weir::owner
