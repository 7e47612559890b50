#pragma once

// A chunk that shrinks enough is stored packed: each block as a zstd frame, padding and a checksum.
// In memory it is as it was built, so only reads from the disk pay for this.
// journal/compression.md has the reasons.

#include <span>
#include <vector>

#include "common/io/disk/disk.h"

namespace weir::store {

// Packs the chunks of one file in turn.
class ChunkPacker {
 public:
  // What to store: the chunk itself, or something smaller that lasts until the next call. `sizes`
  // are those of its blocks. It leaves them as packed, or else empty. `seed` is the first block's.
  std::string_view Pack(std::string_view chunk, std::vector<uint32_t>& sizes, uint64_t seed);

 private:
  // The size of all, or 0 if that would be above the limit.
  size_t PackBlocks(std::string_view chunk, std::vector<uint32_t>& sizes, uint64_t seed,
                    size_t limit);

  io::SectorBuffer buffer_;
  bool packed_last_ = false;
};

// Requires that the checksum holds. False unless the frame fills `into` exactly.
bool UnpackBlock(std::string_view packed, std::span<char> into);

}  // namespace weir::store
