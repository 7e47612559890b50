#pragma once

#include <map>

#include "common/base/slot_table.h"
#include "common/rpc/caller.h"
#include "protocol/topology/route.h"
#include "proxy/resp/server.h"

namespace weir::node {

// Leaves a copy of each SCAN cursor on two compute nodes, which the cursor's number picks. So any
// Redis port can find it, also after the one that issued it has gone.
class CursorCopies final : public resp::CursorExchange {
 public:
  // The compute nodes that are running. It is asked on `loop`.
  using Roster = std::function<std::vector<RunningNode>()>;

  CursorCopies(io::Loop& loop, Roster roster) : loop_(loop), roster_(std::move(roster)) {}

  void Share(uint64_t cursor, std::string key) override;
  void Find(uint64_t cursor, io::Loop& answer_on, OnFound done) override;

 private:
  struct Search {
    uint64_t cursor = 0;
    io::Loop* answer_on = nullptr;
    OnFound done;
    int round_count = 0;
    size_t denial_count = 0;  // In this round.
    std::optional<io::Timer> timer;
  };

  // The best first.
  std::vector<rpc::Caller*> HomesOf(uint64_t cursor, size_t count);
  void Ask(uint64_t id);
  void Finish(uint64_t id, Status status, std::string key = "");

  io::Loop& loop_;
  Roster roster_;
  std::map<std::string, rpc::Caller> callers_;
  SlotTable<Search> searches_;
};

}  // namespace weir::node
