#pragma once

#include <map>

#include "common/base/gauge.h"
#include "memory/replica/node.h"
#include "protocol/wire/inventory_calls.h"

namespace weir::replica {

// How the node's disk hangs, or its journal has failed; empty if neither.
std::string DiskTrouble(const Node& node);

// Takes each replica's lock in turn.
wire::Inventory::Reply TakeInventory(Node& node, const wire::Inventory& request = {});

// Shows the node's inventory on the metrics page, anew every second.
class Gauges {
 public:
  Gauges(Node& node, io::Loop& loop);

 private:
  void Update();

  Node& node_;
  std::map<Gauge*, Gauge::Part> parts_;
  io::Timer timer_;
};

}  // namespace weir::replica
