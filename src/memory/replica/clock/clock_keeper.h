#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/base/gauge.h"
#include "common/rpc/caller.h"
#include "memory/replica/node.h"
#include "memory/replica/offloader.h"

namespace weir::replica {

// Blocks. A failure, as on a full device, leaves an older time. That makes keys late at worst.
absl::Status TryToSaveTime(Node& node);

// Keeps a node's steady time with its peers' and on its disk. Once a second it asks a few other
// memory nodes, however many there are. It stays with those that answer, and draws others for the
// rest.
class ClockKeeper {
 public:
  ClockKeeper(Node& node, io::Loop& loop, const std::optional<SavedTime>& saved_time);

 private:
  struct Peer {
    Peer(io::Loop& loop, io::Endpoint endpoint, Instant now)
        : caller(loop, std::move(endpoint)), heard_at(now) {}

    rpc::Caller caller;
    Instant heard_at;  // Or when it was drawn.
    bool is_awaited = false;
  };

  void BeginRound();
  void DrawPeers();
  void Ask(Peer& peer);
  void EndRound();
  void Save(Duration time);

  Node& node_;
  io::Loop& loop_;
  const Instant started_at_;
  std::map<std::string, Peer> peers_;
  Instant next_draw_;
  bool keeps_time_ = false;  // Its basis is the best.
  std::vector<SteadyTime::Sample> samples_;
  Duration saved_{};
  Offloader offloader_{loop_};
  Gauge::Part gap_;
  io::Timer begin_timer_{loop_, [this] { BeginRound(); }};
  io::Timer end_timer_{loop_, [this] { EndRound(); }};
};

}  // namespace weir::replica
