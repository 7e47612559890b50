#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

namespace weir::bench {

// What a load consists of. The defaults are the main workload. Totals are over all threads of all
// machines.
struct Shape {
  // A write is then a transfer among three accounts, and the keys are accounts instead of trips.
  enum class Transfers : uint8_t { kNone, kSpread, kToOne, kFromOne };

  double rate = 10'000;  // SETs a second.
  double lookups_per_write = 1;
  double scans_per_write = 0.01;
  uint64_t keys = 100'000;  // Live at any time.

  uint32_t trip_keys = 5;
  // How many trips of one thread gain keys in turn, at most. A power of two.
  uint32_t open_trips = 256;
  bool ordered = false;    // Trip ids rise with time instead of being scrambled.
  bool ungrouped = false;  // No braces in keys, so that a range may split inside a trip.

  bool expiring = false;  // New keys get a time to live, and so need no delete.
  // Sizes between the two are spread evenly on a logarithmic scale.
  size_t value_size = 300;
  size_t value_size_max = 300;
  bool json_values = false;  // Trip events instead of random bytes.

  // Shares of SETs. The rest overwrite the status of a recent trip.
  double new_share = 0.5;
  double hot_share = 0.03;  // Of lookups too.
  // Shares of lookups. The rest read the keys of recent trips.
  double uniform_share = 0.5;
  double deleted_share = 0.01;
  double unwritten_share = 0;

  // What one otherwise quiet prefix takes of all operations in the middle third of the run.
  double surge_share = 0;

  // For RESP. Zero means a few connections for each server, and no limit.
  uint32_t connections = 0;
  uint32_t pipeline = 0;
  // With a limit, how many commands go to a connection together. Zero for half of the limit.
  uint32_t batch = 0;

  Transfers transfers = Transfers::kNone;

  bool operator==(const Shape&) const = default;
};

// The shapes that the command line can name.
const std::map<std::string, Shape>& Shapes();

}  // namespace weir::bench
