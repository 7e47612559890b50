#pragma once

#include <cstdlib>

namespace weir::resp {

// Switches for a comparison: see journal/one-rule-for-the-port.md.
inline int Rival(const char* name, int otherwise) noexcept {
  const char* const value = std::getenv(name);
  return value != nullptr ? std::atoi(value) : otherwise;
}

inline const int kRivalLimits = Rival("RIVAL_LIMITS", 0);
inline const int kRivalDeadlineMs = Rival("RIVAL_DEADLINE_MS", 0);
inline const int kRivalCalmMs = Rival("RIVAL_CALM_MS", 400);
inline const int kRivalTargetMs = Rival("RIVAL_TARGET_MS", 6);
inline const int kRivalRelapses = Rival("RIVAL_RELAPSES", 1);

}  // namespace weir::resp
