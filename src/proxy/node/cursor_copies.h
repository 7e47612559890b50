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

  void Share(uint64_t cursor, std::string key, io::Loop& answer_on, Task done) override;
  void Find(uint64_t cursor, Bounds interval, io::Loop& answer_on, OnFound done) override;

 private:
  struct Home {
    Home(io::Loop& loop, const std::string& address) : caller(loop, io::Endpoint{address}) {}

    rpc::Caller caller;
    bool is_late = false;  // No page waits for it until it has answered again.
  };

  struct Sharing {
    io::Loop* answer_on = nullptr;
    Task done;
    std::vector<Home*> awaited;
    std::optional<io::Timer> timer;
  };

  struct Search {
    uint64_t cursor = 0;
    Bounds interval;
    io::Loop* answer_on = nullptr;
    OnFound done;
    int round_count = 0;
    size_t denial_count = 0;  // In this round.
    std::optional<io::Timer> timer;
  };

  // The best first.
  std::vector<Home*> HomesOf(uint64_t cursor, size_t count);
  void EndSharing(uint64_t id);
  void Ask(uint64_t id);
  void Finish(uint64_t id, Status status, std::string key = "");

  io::Loop& loop_;
  Roster roster_;
  std::map<std::string, Home> homes_;
  SlotTable<Sharing> sharings_;
  SlotTable<Search> searches_;
};

}  // namespace weir::node
