#pragma once

#include <string_view>

#include "common/base/buffer.h"
#include "protocol/pool/regions.h"

namespace weir::pool {

enum class BatchOutcome : uint8_t {
  kDone,
  kAwaitsDisk,  // It has a FLUSH.
  kMalformed,   // The verbs before the flaw have been executed.
};

// Executes a batch's verbs in order, and lists those that failed or found something. `now` must
// have been read after the batch came.
BatchOutcome ExecuteBatch(Regions& regions, std::string_view frame, Instant now, Buffer& results);

}  // namespace weir::pool
