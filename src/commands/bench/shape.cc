#include "commands/bench/shape.h"

#include "weir/types.h"

namespace weir::bench {
namespace {

Shape OfTransfers(Shape::Transfers transfers) {
  return {.lookups_per_write = 0, .scans_per_write = 0, .trip_keys = 1, .transfers = transfers};
}

}  // namespace

const std::map<std::string, Shape>& Shapes() {
  static const std::map<std::string, Shape> shapes = {
      {"ledger", {}},
      {"expiring", {.expiring = true}},
      {"time-ordered", {.open_trips = 1, .ordered = true, .hot_share = 0}},
      {"scan-heavy", {.scans_per_write = 0.5, .trip_keys = 50}},
      {"cold-reads", {.hot_share = 0, .uniform_share = 1, .deleted_share = 0}},
      {"absent-reads",
       {.hot_share = 0, .uniform_share = 0, .deleted_share = 0.1, .unwritten_share = 0.9}},
      {"mixed-sizes",
       {.rate = 200, .keys = 2000, .value_size = 10, .value_size_max = kValueSizeMax}},
      // A key's writes share a connection, so a hot key would only measure that one's queue.
      {"connections", {.hot_share = 0, .connections = 2000, .pipeline = 1}},
      {"surge", {.surge_share = 0.5}},
      {"transfers", OfTransfers(Shape::Transfers::kSpread)},
      {"transfers-to-one", OfTransfers(Shape::Transfers::kToOne)},
      {"transfers-from-one", OfTransfers(Shape::Transfers::kFromOne)},
  };
  return shapes;
}

}  // namespace weir::bench
