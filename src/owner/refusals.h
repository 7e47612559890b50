#pragma once

// Why a write is refused as busy, in the words that its client gets.

#include <string_view>

namespace weir::owner::refusal {

inline constexpr std::string_view kBacklog = "the range is overloaded";
inline constexpr std::string_view kGrant = "the range's replicas are slow to grant room";
inline constexpr std::string_view kPace = "the range's replicas are behind with flushes or merges";
inline constexpr std::string_view kPool = "the pool of the range's replicas is full";
inline constexpr std::string_view kDisk = "the disks of the range's replicas are full";
inline constexpr std::string_view kQuorum = "the range has no quorum";
inline constexpr std::string_view kQueue = "too many writes are waiting for the range";
inline constexpr std::string_view kRetries = "the range remembers too many unacknowledged writes";
inline constexpr std::string_view kUnread = "the keys could not be read";

// `why` is one of those.
void Count(std::string_view why);

}  // namespace weir::owner::refusal
