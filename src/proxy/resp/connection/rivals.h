#pragma once

#include <cstdlib>

namespace weir::resp {

// Switches for a comparison: see journal/one-rule-for-the-port.md.
inline int Rival(const char* name, int otherwise) noexcept {
  const char* const value = std::getenv(name);
  return value != nullptr ? std::atoi(value) : otherwise;
}

inline const int kRivalStallMs = Rival("RIVAL_STALL_MS", 100);
inline const int kRivalReadsFirst = Rival("RIVAL_READS_FIRST", 1);
inline const int kRivalDeadlineMs = Rival("RIVAL_DEADLINE_MS", 0);
inline const int kRivalCalmMs = Rival("RIVAL_CALM_MS", 50);
inline const int kRivalRun = Rival("RIVAL_RUN", 3);
inline const int kRivalTargetMs = Rival("RIVAL_TARGET_MS", 6);

}  // namespace weir::resp
