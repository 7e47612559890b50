#include "compute/owner/expiry/prepare_purge.h"

#include <algorithm>
#include <iterator>
#include <vector>

#include "compute/owner/writes/number_limit.h"
#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

void NamePosition(Lane& lane, Replicator& log, RangeTime& time, rpc::ReplyTo to,
                  const wire::PreparePurge& request) {
  rpc::Server& server = lane.server;
  if (!log.quorum_keeps_up() || log.state().sealed != 0) {
    return server.Fail(to, rpc::Code::kBusy, "its replicas are full or away");
  }
  uint64_t number = log.retries().HighestWith(wire::OutcomesHoldValue, request.number_max);
  const uint64_t wall = lane.loop.WallTime();
  const bool is_old = number < wall - std::min<uint64_t>(wall, wire::Write::kHorizonLag.count());
  if (number != 0 && (is_old || request.forget) && number <= WriteNumberMax(wall)) {
    log.Append(log::Kind::kHorizon, log::Horizon{std::exchange(number, 0) + 1});
  }

  auto answer = [&server, &log, to, number](bool committed) {
    if (!committed) return server.Fail(to, rpc::Code::kRetry, "it has no quorum");
    const wire::PreparePurge::Reply reply{log.range(), {log.epoch(), log.commit()}, number};
    log.AfterRound(log.NextRound(), [&server, to, reply](bool ours) {
      ours ? server.Reply(to, reply) : server.Fail(to, rpc::Code::kRetry, "it has no quorum");
    });
  };
  time.ReachAndCommit(time.AnyMayHavePassed() ? log.state().deadline_max : 0, std::move(answer));
}

// An intent may stand for a delete that was acknowledged, and a delivery holds values.
void AwaitTransactions(Lane& lane, Replicator& log, RangeTime& time, rpc::ReplyTo to,
                       const wire::PreparePurge& request, std::vector<log::IntentId> ids,
                       Instant end) {
  const log::RangeState& state = log.state();
  while (!ids.empty() && !state.intents.Has(ids.back()) && !state.deliveries.Has(ids.back()))
    ids.pop_back();
  if (ids.empty()) return NamePosition(lane, log, time, to, request);
  time.Pause([&lane, &log, &time, to, request, ids = std::move(ids), end](bool goes_on) mutable {
    if (!goes_on || lane.loop.now() >= end)
      return lane.server.Fail(to, rpc::Code::kRetry, "a transaction across groups has yet to end");
    AwaitTransactions(lane, log, time, to, request, std::move(ids), end);
  });
}

}  // namespace

void PreparePurge(Lane& lane, Replicator& log, RangeTime& time, rpc::ReplyTo to,
                  const wire::PreparePurge& request) {
  std::vector<log::IntentId> ids = log.state().intents.ids();
  std::ranges::copy(log.state().deliveries.ids(), std::back_inserter(ids));
  AwaitTransactions(lane, log, time, to, request, std::move(ids), lane.loop.now() + 500ms);
}

}  // namespace weir::owner
