#pragma once

// A cluster's level says which stored formats its nodes may write. It only rises, by `weir upgrade
// finish`. See docs/formats/changing.md.

#include <cstdint>

namespace weir {

inline constexpr uint32_t kFirstLevel = 1;
// The highest that this program knows.
inline constexpr uint32_t kKnownLevel = 4;

}  // namespace weir
