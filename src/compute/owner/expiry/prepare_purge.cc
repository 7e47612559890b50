#include "compute/owner/expiry/prepare_purge.h"

#include "compute/owner/writes/number_limit.h"
#include "protocol/wire/operations.h"

namespace weir::owner {

void PreparePurge(Lane& lane, Replicator& log, RangeTime& time, rpc::ReplyTo to,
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

}  // namespace weir::owner
