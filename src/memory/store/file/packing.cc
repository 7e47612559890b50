#include "memory/store/file/packing.h"

#include <zstd.h>

#include <algorithm>
#include <memory>

#include "common/base/counter.h"
#include "memory/store/file/block.h"
#include "memory/store/file/file_format.h"

namespace weir::store {
namespace {

Counter saved_bytes("weir_store_compression_saved_bytes_total",
                    "Bytes that flushes and merges did not write, because of compression.");

constexpr int kZstdLevel = 1;
constexpr size_t kProbeSize = 4 * kKiB;

// A smaller gain is not worth what every cold read would pay.
constexpr size_t LimitFor(size_t size) { return size / 4 * 3; }

// 0 if it does not fit.
size_t Compress(std::string_view bytes, std::span<char> into) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const size_t size = ZSTD_compressCCtx(context.get(), into.data(), into.size(), bytes.data(),
                                        bytes.size(), kZstdLevel);
  return ZSTD_isError(size) ? 0 : size;
}

bool SampleShrinks(std::string_view chunk) {
  char out[LimitFor(kProbeSize)];
  return Compress(chunk.substr((chunk.size() - kProbeSize) / 2, kProbeSize), out) > 0;
}

}  // namespace

std::string_view ChunkPacker::Pack(std::string_view chunk, std::vector<uint32_t>& sizes,
                                   uint64_t seed) {
  const size_t limit = LimitFor(chunk.size()) / io::kSectorSize * io::kSectorSize;
  const bool tries = limit > 0 && (packed_last_ || SampleShrinks(chunk));
  const size_t size = tries ? PackBlocks(chunk, sizes, seed, limit) : 0;
  packed_last_ = size > 0;
  if (!packed_last_) {
    sizes.clear();
    return chunk;
  }
  saved_bytes.Add(chunk.size() - size);
  return buffer_.view().substr(0, size);
}

size_t ChunkPacker::PackBlocks(std::string_view chunk, std::vector<uint32_t>& sizes, uint64_t seed,
                               size_t limit) {
  if (buffer_.size() < limit) buffer_ = io::SectorBuffer(limit);
  size_t start = 0;
  for (uint32_t& size : sizes) {
    if (start >= std::min(limit, kChunkSize)) return 0;
    const std::span<char> room = buffer_.span().subspan(start, limit - start);
    const size_t frame_size =
        Compress(chunk.substr(0, size), room.first(room.size() - kChecksumSize));
    if (frame_size == 0) return 0;
    chunk.remove_prefix(size);
    const size_t end = RoundUp(start + frame_size + kChecksumSize,
                               chunk.empty() ? io::kSectorSize : kBlockAlignment);
    size = static_cast<uint32_t>(end - start);
    std::fill(room.begin() + frame_size, room.begin() + size, '\0');
    PutChecksum(room.first(size), seed + start);
    start = end;
  }
  return start;
}

bool UnpackBlock(std::string_view packed, std::span<char> into) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const size_t frame_size =
      ZSTD_findFrameCompressedSize(packed.data(), packed.size() - kChecksumSize);
  return !ZSTD_isError(frame_size) && ZSTD_decompressDCtx(context.get(), into.data(), into.size(),
                                                          packed.data(), frame_size) == into.size();
}

}  // namespace weir::store
