#pragma once

// A recovery may lose the result of a transaction across groups at its home, and leave its other
// groups changed. So all attempts that may land name the same recovery, and a home that has had
// another since refuses those of which it has no result.

#include <absl/strings/numbers.h>

#include <optional>
#include <string>

#include "protocol/topology/route.h"
#include "weir/types.h"

namespace weir::wire {

// The number of a range's latest recovery, or 0. A join passes on the higher one.
constexpr uint64_t RecoveryOf(Epoch epoch) { return epoch / kEpochLeap; }

// The step that a client puts before its caller's. It does nothing.
inline Operation HomeStep(std::string_view key, uint64_t recovery) {
  return {.key = key, .watch = recovery};
}

inline uint64_t RecoveryNamedBy(const Operation& first_step) {
  return first_step.condition == Operation::Condition::kUnchanged ? 0 : first_step.watch;
}

// The detail of that refusal, which is a kRetry, is this and the home's number.
inline constexpr std::string_view kHomeIsRecovered = "its home has since been through recovery ";

inline std::optional<uint64_t> RecoveryInDetail(std::string_view detail) {
  uint64_t recovery = 0;
  if (!detail.starts_with(kHomeIsRecovered) ||
      !absl::SimpleAtoi(std::string(detail.substr(kHomeIsRecovered.size())), &recovery)) {
    return std::nullopt;
  }
  return recovery;
}

}  // namespace weir::wire
