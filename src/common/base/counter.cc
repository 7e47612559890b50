#include "common/base/counter.h"

namespace weir {

uint64_t Counter::value() const {
  uint64_t sum = 0;
  for (const Share& share : shares_) sum += share.total.load(std::memory_order_relaxed);
  return sum;
}

}  // namespace weir
