#pragma once

#include <algorithm>

#include "common/base/types.h"

// A file system mounted with `discard` tells the device of freed space at once, and the journal's
// writes wait behind that. So space is freed in steps, with rests between them.
namespace weir::io {

// On some devices a smaller one takes nearly as long.
inline constexpr uint64_t kDiscardSize = 16 * kMiB;

inline Duration RestAfterDiscard(Duration taken) { return std::min<Duration>(4 * taken, 50ms); }

}  // namespace weir::io
