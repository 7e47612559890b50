#pragma once

// The calls by which the planner learns of a surge, and of where a lane's load divides.

#include <span>

#include "protocol/wire/owner_calls.h"

namespace weir::wire {

// Answered once the lane has had more operations a second than this for some milliseconds. It is
// kRetry after kPatience, and when a later call takes its place.
struct AwaitLoad {
  static constexpr OwnerCall kType = OwnerCall::kAwaitLoad;
  static constexpr Duration kPatience = 30s;
  using Reply = rpc::Done;

  uint64_t rate = 0;
  WEIR_FIELDS(rate)
};

// How the lane's operations of the next 40 to 320 ms lie among the keys.
struct SampleLoad {
  static constexpr OwnerCall kType = OwnerCall::kSampleLoad;
  static constexpr size_t kSliceCountMax = 128;

  // Each has the same number of operations.
  struct Slice {
    std::string first_group;
    uint32_t lateness = 0;  // Of its mean operation within the sample, from 0 to 100.
    WEIR_FIELDS(first_group, lateness)
  };
  struct Reply {
    std::vector<Slice> slices;  // In key order.
    uint32_t busy_percent = 0;  // Meanwhile.
    WEIR_FIELDS(slices, busy_percent)
  };

  // Of groups in the order of their use, and of what the scans among those operations have read.
  // Keys that many scans read together count as one group, so that no range is cut among them.
  static std::vector<Slice> SlicesOf(const std::vector<std::string>& groups,
                                     std::span<const Bounds> scans = {});

  WEIR_FIELDS()
};

}  // namespace weir::wire
