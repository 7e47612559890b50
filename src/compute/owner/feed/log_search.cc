#include "compute/owner/feed/log_search.h"

#include <fmt/core.h>

namespace weir::owner {
namespace {

using rpc::Code;

// Then another node is asked as well.
constexpr Duration kNodePatience = 50ms;

}  // namespace

LogSearch::LogSearch(Lane& lane, const Replicator& log, wire::ReadFeed read, std::string& source,
                     Done done)
    : lane_(lane),
      log_(log),
      call_{.read = std::move(read), .commit = log.commit()},
      source_(source),
      done_(std::move(done)),
      deadline_(lane.loop.now() + Replicator::kPatience),
      timer_(lane.loop, [this] { OnTimer(); }) {
  timer_.After(kNodePatience);
  source.empty() ? AskMore() : Ask(lane.PeerNamed(source));
}

LogSearch::~LogSearch() {
  for (const Attempt& attempt : attempts_) attempt.peer->calls().Abandon(attempt.call);
}

const LogSearch::Attempt* LogSearch::Find(const std::string& node) const {
  const auto found = std::ranges::find_if(
      attempts_, [&](const Attempt& attempt) { return attempt.peer->name() == node; });
  return found == attempts_.end() ? nullptr : &*found;
}

bool LogSearch::IsReady(const Follower& follower) const {
  return follower.streaming() && follower.written() >= call_.commit;
}

// It starts behind the replica that the range's lookups favour.
void LogSearch::AskMore() {
  const std::deque<Follower>& followers = log_.followers();
  for (size_t i = 1; i <= followers.size(); ++i) {
    const Follower& follower = followers[(log_.range().id + i) % followers.size()];
    if (IsReady(follower) && Find(follower.peer().name()) == nullptr) return Ask(follower.peer());
  }
  for (const std::string& node : lane_.directory.MemoryNodes()) {
    if (Find(node) == nullptr && !lane_.directory.IsLost(node)) Ask(lane_.PeerNamed(node));
  }
}

void LogSearch::Ask(Peer& peer) {
  call_.ticket.reset();
  // A member that is behind may have yet to apply the records, or the join that leads on from them.
  bool is_final = true;
  for (const Follower& follower : log_.followers()) {
    if (&follower.peer() != &peer) continue;
    if (IsReady(follower)) call_.ticket = follower.ticket();
    is_final = IsReady(follower) || !follower.member();
  }
  const auto call = peer.calls().Call(
      call_, [this, &peer, is_final](const Result& result) { OnAnswer(peer, result, is_final); });
  attempts_.push_back({&peer, call});
}

void LogSearch::OnAnswer(Peer& peer, const Result& result, bool is_final) {
  if (result.ok()) source_ = peer.name();
  if (result.ok() || result.code == Code::kInvalid) return Finish(result);
  const bool lacks = result.code == Code::kExpired && is_final;
  std::ranges::find(attempts_, &peer, &Attempt::peer)->state =
      lacks ? State::kLacks : State::kFailed;
  lacks&& AnyInDoubt().empty() ? Finish(result) : AskMore();
}

void LogSearch::OnTimer() {
  const std::string node = AnyInDoubt();
  if (node.empty()) return Finish({.code = Code::kExpired});
  if (lane_.loop.now() >= deadline_) {
    return Finish({.code = Code::kBusy,
                   .detail = fmt::format("{} may keep the changes after that cursor, but is away "
                                         "or busy. If it is gone for good, declare it lost",
                                         node)});
  }
  timer_.After(kNodePatience);
  // Those that have failed get another turn only when all have had one.
  const size_t count = attempts_.size();
  AskMore();
  if (attempts_.size() > count) return;
  std::erase_if(attempts_, [](const Attempt& attempt) { return attempt.state == State::kFailed; });
  AskMore();
}

std::string LogSearch::AnyInDoubt() const {
  for (const std::string& node : lane_.directory.MemoryNodes()) {
    const Attempt* attempt = Find(node);
    if ((attempt == nullptr || attempt->state != State::kLacks) && !lane_.directory.IsLost(node)) {
      return node;
    }
  }
  return "";
}

void LogSearch::Finish(const Result& result) { std::exchange(done_, nullptr)(result); }

}  // namespace weir::owner
