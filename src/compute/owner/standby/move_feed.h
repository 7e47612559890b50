#pragma once

#include <deque>

#include "common/rpc/server.h"
#include "compute/owner/wait_queue.h"
#include "protocol/wire/standby_calls.h"

namespace weir::owner {

// Serves AwaitMoves: tells a lane's clients which ranges come to it, and who its standbys are.
class MoveFeed {
 public:
  MoveFeed(io::Loop& loop, rpc::Server& server);

  void Serve(rpc::ReplyTo to, const wire::AwaitMoves& request);
  // The news of one turn go out together.
  void Publish(wire::AwaitMoves::Move move);
  void SetStandbys(std::vector<LaneId> standbys);
  void AnswerAll() { waiters_.GiveUpAll(); }

 private:
  struct Entry {
    uint64_t sequence;
    Instant published;
    wire::AwaitMoves::Move move;
  };
  struct Waiter {
    rpc::ReplyTo to;
    uint64_t sequence;
  };

  void Answer(const Waiter& waiter);
  void DropOldEntries();

  io::Loop& loop_;
  rpc::Server& server_;
  uint64_t sequence_ = 1;
  std::deque<Entry> entries_;
  std::vector<LaneId> standbys_;
  WaitQueue<Waiter> waiters_;
  io::Deferred answer_all_{loop_, [this] { AnswerAll(); }};
};

}  // namespace weir::owner
