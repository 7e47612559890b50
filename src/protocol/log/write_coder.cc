#include "protocol/log/write_coder.h"

#include "common/base/zigzag.h"

namespace weir::log {
namespace {

// The low bits of a write's first number say which fields follow. The rest counts its mutations.
constexpr uint64_t kHasClient = 1;
constexpr uint64_t kHasFloor = 2;
constexpr uint64_t kHasOutcomes = 4;
constexpr int kFlagCount = 3;

}  // namespace

void WriteCoder::Put(Buffer& out, const Write& write) {
  if (!started_) {
    Encode(out, write);
    return Remember(write);
  }
  const uint64_t flags = (write.client != client_ ? kHasClient : 0) |
                         (write.number - write.floor_distance != floor_ ? kHasFloor : 0) |
                         (!write.outcomes.empty() ? kHasOutcomes : 0);
  Encode(out, uint64_t{write.mutation_count} << kFlagCount | flags, ZigZag(write.number - number_));
  if ((flags & kHasClient) != 0) Encode(out, write.client);
  if ((flags & kHasFloor) != 0) Encode(out, write.floor_distance);
  if ((flags & kHasOutcomes) != 0) Encode(out, write.outcomes);
  Remember(write);
}

bool WriteCoder::Get(Reader& reader, Write& write) {
  if (!started_) {
    if (!reader(write)) return false;
    Remember(write);
    return true;
  }
  uint64_t flags = 0;
  uint64_t step = 0;
  if (!reader(flags, step) || flags >> kFlagCount > UINT32_MAX) return false;
  const uint64_t number = number_ + UnZigZag(step);
  write = {client_, number, number - floor_, {}, static_cast<uint32_t>(flags >> kFlagCount)};
  if ((flags & kHasClient) != 0 && !reader(write.client)) return false;
  if ((flags & kHasFloor) != 0 && !reader(write.floor_distance)) return false;
  if ((flags & kHasOutcomes) != 0 && !reader(write.outcomes)) return false;
  Remember(write);
  return true;
}

void WriteCoder::Remember(const Write& write) {
  started_ = true;
  client_ = write.client;
  number_ = write.number;
  floor_ = write.number - write.floor_distance;
}

}  // namespace weir::log
