#pragma once

// What a connection and its pipeline count together.

#include "base/counter.h"

namespace weir::resp {

inline Counter RefusalCounter(std::string_view reason) noexcept {
  return {"weir_resp_refused_total", "Commands answered with BUSY.", {"reason", reason}};
}

inline Counter refused_for_flood = RefusalCounter("flood");
inline Counter refused_for_memory = RefusalCounter("memory");
inline Counter refused_by_store = RefusalCounter("store");

}  // namespace weir::resp
