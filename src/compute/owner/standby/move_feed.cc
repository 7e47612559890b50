#include "compute/owner/standby/move_feed.h"

namespace weir::owner {
namespace {

// Clients that are still in use then ask again, which keeps the lane beating.
constexpr Duration kWaitMax = 3s;
constexpr size_t kWaiterCountMax = 65536;
// A client that is further behind finds the owners by asking.
constexpr Duration kEntryLifetime = 250ms;
constexpr size_t kEntryCountMax = 1024;

}  // namespace

MoveFeed::MoveFeed(io::Loop& loop, rpc::Server& server)
    : loop_(loop),
      server_(server),
      waiters_(loop, kWaitMax, [this](Waiter& waiter) { Answer(waiter); }) {}

void MoveFeed::Serve(rpc::ReplyTo to, const wire::AwaitMoves& request) {
  if (request.sequence != sequence_) return Answer({to, request.sequence});
  if (waiters_.size() >= kWaiterCountMax) {
    return server_.Fail(to, rpc::Code::kBusy, "too many clients wait for news");
  }
  waiters_.Add(0, {to, request.sequence});
}

void MoveFeed::Publish(wire::AwaitMoves::Move move) {
  entries_.push_back({++sequence_, loop_.now(), std::move(move)});
  DropOldEntries();
  answer_all_.Schedule();
}

void MoveFeed::SetStandbys(std::vector<LaneId> standbys) {
  if (standbys == standbys_) return;
  standbys_ = std::move(standbys);
  ++sequence_;
  answer_all_.Schedule();
}

void MoveFeed::Answer(const Waiter& waiter) {
  DropOldEntries();
  wire::AwaitMoves::Reply reply{.sequence = sequence_, .standbys = standbys_};
  auto entry = std::ranges::upper_bound(entries_, waiter.sequence, {}, &Entry::sequence);
  for (; entry != entries_.end(); ++entry) reply.moves.push_back(entry->move);
  server_.Reply(waiter.to, reply);
}

void MoveFeed::DropOldEntries() {
  while (!entries_.empty() && (entries_.size() > kEntryCountMax ||
                               entries_.front().published + kEntryLifetime < loop_.now())) {
    entries_.pop_front();
  }
}

}  // namespace weir::owner
