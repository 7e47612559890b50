#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace weir::owner {

// Why a write must wait, and in the end is refused as busy.
enum class Refusal : uint8_t {
  kNone,
  kGrant,
  kPace,
  kPool,
  kDisk,
  kBacklog,
  kQuorum,
  kEtcd,
  kQueue,
  kRetries,
  kUnread,
  kClears,
  kClocks,
  kLife,
  kLane,
  kOvertaken,
  kLocked,
};

// What the client is told. Empty for kNone.
std::string_view WordsOf(Refusal why);
// REQUIRES: it is not kNone.
void CountRefusal(Refusal why, size_t count = 1);

}  // namespace weir::owner
