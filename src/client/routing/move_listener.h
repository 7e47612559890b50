#pragma once

#include <absl/container/node_hash_map.h>

#include "client/routing/link.h"
#include "protocol/wire/standby_calls.h"

namespace weir::client {

// Keeps an AwaitMoves waiting at each lane that the client uses, and at those lanes' standbys. So
// when a standby takes over, the client hears of it in one hop and has a connection already.
class MoveListener {
 public:
  using OnMove = absl::AnyInvocable<void(const wire::AwaitMoves::Move&)>;
  using OnStandby = absl::AnyInvocable<void(Link&)>;

  MoveListener(io::Loop& loop, Links& links, OnMove on_move)
      : loop_(loop), links_(links), on_move_(std::move(on_move)) {}

  // It runs every so often for each standby that is connected, while the client is in use.
  void set_on_standby(OnStandby on_standby) { on_standby_ = std::move(on_standby); }

  // Called every few milliseconds while anything is in flight.
  void Watch();

 private:
  struct Lane {
    bool asked = false;
    uint64_t sequence = 0;
    std::vector<Link*> standbys;
  };

  void Ask(Link& link);
  void AskStandbysOf(Link& link);
  void OnAnswer(Link& link, const rpc::Result<wire::AwaitMoves::Reply>& result);

  io::Loop& loop_;
  Links& links_;
  OnMove on_move_;
  OnStandby on_standby_;
  absl::node_hash_map<Link*, Lane> lanes_;
  Instant next_round_;
};

}  // namespace weir::client
