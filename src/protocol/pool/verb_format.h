#pragma once

// What queue pairs and verb servers agree on. docs/formats/verbs.md describes the frames.

#include "common/base/types.h"

namespace weir::pool {

// Opens every batch. Its verbs follow, and then whether it has a FLUSH.
inline constexpr uint8_t kVerbFormatVersion = 2;

// From that wire version, this code and an age in milliseconds may come before a verb.
inline constexpr uint8_t kBackdateCode = 5;
inline constexpr uint16_t kBackdateWireVersion = 15;

inline constexpr size_t kBatchVerbsMax = 4096;
// For one WRITE, and for all the READs of one batch together.
inline constexpr size_t kTransferSizeMax = 24 * kMiB;

enum class ReplyKind : uint8_t {
  kExecuted = 1,  // The verbs of the next batch that failed or found something.
  kFlushed = 2,   // The outcome for the next few batches that had a FLUSH.
};

}  // namespace weir::pool
