#pragma once

#include <array>
#include <string>

#include "compute/owner/service.h"
#include "memory/replica/service.h"
#include "testing/sim/world/chance.h"

namespace weir::sim {

// Whether the faults keep to what Weir promises to survive. Beyond that, a range may close.
enum class Faults : uint8_t { kBySeed, kPromised, kBeyond };

// What the nemesis can do. A run leaves many of these out, so that the rest meet more often.
enum class Action : uint8_t {
  kTake,
  kRacingTakes,
  kSplit,
  kJoin,
  kReconfigure,  // Up to here, no faults.
  kExile,
  kCrashCompute,
  kCrashMemory,
  kFailDisk,
  kFillDisk,
  kLoseDisk,
  kLoseDisks,  // Of several nodes at once, so only beyond the promises.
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

// The steps of the protocol at which the nemesis may lie in wait.
enum class Phase : uint8_t {
  kFenced,       // The first replica has promised a new epoch.
  kAdopted,      // A lane has won a range, and has logged its start record.
  kStarted,      // That record has committed.
  kReshaping,    // An owner has logged a split, a pin or a new replica set.
  kReshaped,     // That record has committed.
  kQuarantined,  // A replica has restarted, or has been given a first copy.
  kRejoined,     // It has left quarantine.
  kFreed,        // A former member has given up its copy.
  kSealing,      // An owner has logged a seal, or adopted one.
  kSealed,       // That record has committed.
  kJoining,      // A lane has won the range below, and has logged the join.
  kJoined,       // That record has committed.
  kBuried,       // A replica of the upper range has given up its copy.
  kPreparing,    // An owner has logged an intent. These last three are far more frequent.
  kDeciding,     // One has logged a decision.
  kClosing,      // One has logged the close of an intent.
  kCount,
};

// What it then does to the range and the nodes that took the step.
enum class Blow : uint8_t {
  kMuteOwner,  // What it has sent reaches one replica only.
  kEraseStep,  // The same, and that replica answers and then forgets.
  kHoldBackOwner,
  kCrashOwner,
  kRival,
  kIsolateReplica,
  kHoldBackReplica,
  kCrashReplica,
  kWipeReplica,
  kExileReplica,
  kCrashReplicas,
  kWipeReplicas,  // Likewise only beyond the promises.
  kReconfigure,
  kRivalNextDoor,
  kSplit,
  kJoin,
  kCount,
};

enum class Request : uint8_t {
  kPut,
  kErase,
  kGet,
  kTransact,
  kTransfer,
  kMultiGet,
  kScan,
  kChain,
  kSnapshot,  // Opens, reads or closes a lasting one.
  kCount,
};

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
  // One in this many closed connections goes on delivering what was on its way, up to so late.
  uint64_t linger_odds = 0;
  Duration linger_max = 1s;
  bool skewed_clocks = false;
  // The first compute node and the first memory node share clocks that step, drift and pause. All
  // others are right, so no key may expire early.
  bool one_wrong_machine = false;
};

struct Settings {
  static Settings Draw(Chance& chance, Faults faults);
  std::string Describe() const;
  bool HasWitnesses() const;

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
  uint32_t level = kFirstLevel;  // The cluster's.

  size_t client_count = 0;
  size_t calls_in_flight_max = 0;  // For each client.
  size_t call_count = 0;           // Roughly, while faults last.
  size_t group_count = 0;
  size_t linked_group_count = 1;  // A transaction may have so many of the shared groups.
  size_t wallet_count = 0;        // In each of them.
  size_t value_size_max = 0;
  Weights<Request> requests{};
  size_t snapshot_count = 0;  // Of lasting ones, roughly, while faults last.
  uint64_t close_odds = 0;
  Duration ttl_max = 1h;
  bool has_feed_reader = false;

  bool beyond_promises = false;
  size_t excess_loss_count = 0;  // At most so many losses come before the last has been made up.
  Duration storm_length{};       // How long faults keep coming.
  Duration fault_length_max{};
  Duration survey_period{};
  Duration news_delay_max{};  // From the planner to a directory.
  size_t episode_count = 0;
  size_t range_count_max = 0;
  uint64_t resplit_odds = 0;  // One in so many joins is undone as soon as the planner hears of it.
  bool faults_while_founding = false;
  bool purges = false;          // An operator runs a purge, from some time in the storm on.
  bool planner_adopts = false;  // Otherwise leases alone must find an orphaned range an owner.
  // The left-over copies on so many memory nodes are not freed until the storm is over.
  size_t untidy_count = 0;
  Weights<Action> actions{};
  size_t ambush_count = 0;       // At most.
  Weights<Phase> ambush_odds{};  // One in so many of those steps is ambushed.
  Weights<Blow> blows{};
};

}  // namespace weir::sim
