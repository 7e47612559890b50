#pragma once

// What lookups and scans both check.

#include <algorithm>
#include <optional>
#include <string_view>

#include "common/io/disk/file_error.h"
#include "common/rpc/code.h"
#include "memory/replica/replica.h"

namespace weir::replica {

inline constexpr std::string_view kDisputed =
    "the copies of a key differ, and none is known to be right";

struct Refusal {
  rpc::Code code;
  std::string_view detail = {};
};

inline Position PositionOf(const wire::ReadPoint& point) {
  return point.at == 0 ? store::kNewest : point.at;
}

// Nothing if the replica, which is locked and has contents, may answer a read at that point.
inline std::optional<Refusal> CheckRead(Replica& replica, const wire::ReadPoint& point,
                                        const Bounds* interval = nullptr) {
  Contents& contents = *replica.contents();
  if (replica.standing() != wire::Standing::kVoter || !replica.Honours(point.ticket) ||
      contents.applied() < std::max(point.commit, point.at)) {
    return Refusal{rpc::Code::kRetry, "the replica has not caught up"};
  }
  // Before the position is judged: a split takes the pins along with the keys.
  if (interval != nullptr && interval->Intersect(contents.state().range.bounds) != *interval) {
    return Refusal{rpc::Code::kElsewhere};
  }
  if (!contents.tree().Readable(PositionOf(point)) || !contents.Trusts(PositionOf(point))) {
    return Refusal{rpc::Code::kExpired, "the position is no longer kept"};
  }
  return std::nullopt;
}

// A read that is given to such a disk may never end.
inline bool DiskIsStuck(const Node& node) { return node.environment.files.LongestWait() > 100ms; }

inline rpc::Code CodeOfFailedRead(const absl::Status& failure) {
  return io::IsShortage(failure) ? rpc::Code::kBusy : rpc::Code::kDamaged;
}

// Counts a read that is left to another replica, and returns the code for that.
rpc::Code Declined();

}  // namespace weir::replica
