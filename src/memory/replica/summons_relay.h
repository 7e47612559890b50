#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "common/rpc/server.h"
#include "protocol/topology/route.h"

namespace weir::replica {

// Serves protocol/wire/summons_calls.h for all loops of a node, as an owner and its standby may
// have different ones. Thread-safe.
class SummonsRelay {
 public:
  void ServeOn(io::Loop& loop, rpc::Server& server);

 private:
  using Answer = absl::AnyInvocable<void(bool succeeded)>;

  struct Calls {
    Answer attendance;
    std::deque<Answer> summonses;
  };

  void Attend(const LaneId& lane_id, Answer answer);
  void Summon(const LaneId& lane_id, Answer answer);

  std::mutex mutex_;
  std::map<std::pair<std::string, uint32_t>, Calls> lanes_;
};

}  // namespace weir::replica
