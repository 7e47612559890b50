#pragma once

#include <array>
#include <string>

#include "owner/service.h"
#include "replica/service.h"
#include "sim/chance.h"

namespace weir::sim {

// What the nemesis can do. A run leaves many of these out, so that the rest meet more often.
enum class Action : uint8_t {
  kTake,
  kRacingTakes,
  kSplit,
  kRegroup,
  kExile,
  kCrashCompute,
  kCrashMemory,
  kFailDisk,
  kLoseDisk,
  kStopMemory,
  kStopAll,
  kCutAllPower,
  kRestartClient,
  kPause,
  kStallThread,
  kPartition,
  kScramble,
  kResetConnections,
  kJumpClock,
  kDamageFile,
  kCount,
};

enum class Request : uint8_t { kPut, kErase, kGet, kTransact, kMultiGet, kScan, kChain, kCount };

template <class Enum>
using Weights = std::array<uint64_t, static_cast<size_t>(Enum::kCount)>;

// How the network, the threads and the disks behave while nothing is broken.
struct Physics {
  Duration latency = 100us;  // One way, at most.
  Duration disk_delay = 1ms;
  uint64_t byte_time_ns = 0;
  size_t socket_buffer_size = 256 * kKiB;
  // One in this many sends is cut in pieces, or is very late; so is one in this many tasks.
  uint64_t fragment_odds = 0;
  uint64_t late_send_odds = 0;
  uint64_t late_task_odds = 0;
  Duration lateness = 100ms;
  bool skewed_clocks = false;
};

struct Settings {
  static Settings Draw(Chance& chance);
  std::string Describe() const;

  Physics physics;

  size_t compute_count = 0;
  size_t compute_lanes = 0;
  size_t memory_count = 0;
  size_t memory_lanes = 0;
  Duration lease_timeout{};
  owner::Options owner;
  replica::Options replica;
  pool::Arena::Options arena;
  bool separate_journal_disk = false;

  size_t client_count = 0;
  size_t calls_in_flight_max = 0;  // For each client.
  size_t call_count = 0;           // Roughly, while faults last.
  size_t group_count = 0;
  size_t value_size_max = 0;
  Weights<Request> requests{};

  Duration storm_length{};  // How long faults keep coming.
  Duration fault_length_max{};
  Duration survey_period{};
  Duration news_delay_max{};  // From the planner to a directory.
  size_t episode_count = 0;
  size_t range_count_max = 0;
  bool faults_while_founding = false;
  bool planner_adopts = false;  // Otherwise leases alone must find an orphaned range an owner.
  Weights<Action> actions{};
};

}  // namespace weir::sim
