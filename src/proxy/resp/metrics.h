#pragma once

// What a connection and its pipeline count together.

#include "common/base/counter.h"

namespace weir::resp {

struct RefusalCounter : Counter {
  explicit RefusalCounter(std::string_view reason) noexcept
      : Counter("weir_resp_refused_total", "Commands answered with BUSY.", {"reason", reason}) {}
};

inline RefusalCounter refused_for_memory("memory");
inline RefusalCounter refused_for_lease("lease");
inline RefusalCounter refused_for_overload("overload");
inline RefusalCounter refused_by_store("store");

}  // namespace weir::resp
