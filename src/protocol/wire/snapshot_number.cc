#include "protocol/wire/snapshot_number.h"

#include "common/base/codec.h"
#include "common/io/security/credentials.h"

namespace weir::wire {

uint64_t SnapshotNumber(uint64_t salt, const Bounds& interval) {
  const std::string hash = io::Sign(BytesOf(salt), Encoded(interval));
  return std::max<uint64_t>(Load<uint64_t>(hash.data()) << 1, 2);
}

bool MayBeIntervalOf(uint64_t number, uint64_t salt, const Bounds& interval) {
  return interval == Bounds() || number % 2 == 1 || number == SnapshotNumber(salt, interval);
}

}  // namespace weir::wire
