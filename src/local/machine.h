#pragma once

#include <cstdint>

namespace weir::local {

// What this process may use, within its CPU affinity and its control groups' limits.
struct Machine {
  uint64_t core_count = 1;
  uint64_t memory_size = 0;
};

Machine ThisMachine();

}  // namespace weir::local
