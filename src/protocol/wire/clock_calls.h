#pragma once

// The calls about a memory node's steady time, by which keys expire.

#include "protocol/wire/inventory_calls.h"

namespace weir::wire {

// What a steady time rests on, the best first.
enum class TimeBasis : uint8_t {
  kKept = 0,     // It has met the wall clocks, and some node has run ever since.
  kResumed = 1,  // A time that was saved on disk.
  kGuessed = 2,  // A wall clock alone.
};

// For owners, and for the node's peers.
struct ReadClock {
  static constexpr ReplicaCall kType = ReplicaCall::kReadClock;
  struct Reply {
    // No honest time is later, and sums of two such times do not overflow.
    static constexpr uint64_t kTimeMax = INT64_MAX / 2;

    Fixed64 wall_time;    // In nanoseconds since 1970.
    Fixed64 steady_time;  // The same, but it follows a leap of that clock only slowly.
    // Only a node of 0.4.1 sets it. By 0, an owner of that release trusts the steady time.
    Since<12, uint64_t, IfUnknown::kOmit> start_time;
    Since<14, TimeBasis, IfUnknown::kOmit> basis;
    // The node has yet to ask its peers, so no owner may go by its time.
    Since<14, bool, IfUnknown::kOmit> starting;
    WEIR_FIELDS(wall_time, steady_time, start_time, basis, starting)

    bool IsSane() const {
      return wall_time.value <= kTimeMax && steady_time.value <= kTimeMax &&
             basis.value <= TimeBasis::kGuessed;
    }
  };
  WEIR_FIELDS()
};

// Sets the steady time to the wall clock. kInvalid unless that clock bears the operator's out.
struct AcceptClock {
  static constexpr ReplicaCall kType = ReplicaCall::kAcceptClock;
  static constexpr Duration kSkewMax = 10s;
  using Reply = rpc::Done;

  Fixed64 wall_time;  // The operator's.
  WEIR_FIELDS(wall_time)
};

}  // namespace weir::wire
