#include "common/base/hash.h"

#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif
#include <xxhash.h>

namespace weir {
namespace {

// The shared library's, which uses the widest vectors that the processor has.
uint64_t HashLong(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace
}  // namespace weir

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace weir {

uint64_t Hash(std::string_view bytes, uint64_t seed) {
  if (bytes.size() > XXH3_MIDSIZE_MAX) return HashLong(bytes, seed);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace weir
