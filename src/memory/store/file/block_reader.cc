#include "memory/store/file/block_reader.h"

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/quota.h"

namespace weir::store {
namespace {

Counter cold_reads("weir_store_cold_reads_total", "Disk reads for lookups and scans.");
Counter cold_bytes("weir_store_cold_read_bytes_total", "Bytes read for lookups and scans.");

// On an event loop, which it would hold up.
bool TooLargeToUnpack(const SortedFile::Extent& extent) {
  return extent.chunk.packed() && extent.size > Quota::kSmallSize;
}

}  // namespace

absl::Status BlockReader::Read(const SortedFile& file, size_t block, BlockView& view,
                               size_t ahead) {
  if (Chunk& chunk = file.ChunkOf(block); pin_.get() != &chunk) pin_ = chunk.TryPin();
  if (pin_) {
    const SortedFile::Extent extent = file.ExtentOf(block);
    if (access_ <= Access::kBlocking) pin_->Touch();
    const std::string_view bytes(pin_->data() + extent.offset, extent.size);
    PrefetchHead(BlockView::TrailerOf(bytes));
    view = BlockView(bytes);
    return absl::OkStatus();
  }
  const SortedFile::Extent extent = file.StoredExtentOf(block);
  if (buffered_ != &extent.chunk || extent.offset < begin_ || extent.offset + extent.size > end_) {
    if (access_ == Access::kResident) return Miss(file, block);
    if (file.stands_in()) return file.stored().Damaged("its index is lost");
    const bool reads_ahead = ahead > 0 || (access_ != Access::kBulk && IsOnward(file));
    const io::ReadRequest request = Prepare(file, extent, ahead);
    if (absl::Status read = file.stored().Read(request.offset, request.Allocate()); !read.ok()) {
      buffered_ = nullptr;
      // The damage may be in what it read ahead. This time it reads the block alone.
      return reads_ahead && absl::IsDataLoss(read) ? Read(file, block, view) : read;
    }
  }
  std::string_view bytes = buffer_.view().substr(extent.offset - begin_, extent.size);
  if (extent.chunk.packed()) {
    const SortedFile::Extent unpacked = file.ExtentOf(block);
    if (access_ == Access::kResident && TooLargeToUnpack(unpacked)) return Miss(file, block);
    unpacked_.Clear();
    WEIR_TRY(file.Unpack(block, bytes, unpacked_.Extend(unpacked.size)));
    bytes = unpacked_.view();
  } else {
    WEIR_TRY(file.Verify(block, bytes));
  }
  view = BlockView(bytes);
  return absl::OkStatus();
}

absl::Status BlockReader::Miss(const SortedFile& file, size_t block) {
  missed_file_ = &file;
  missed_block_ = block;
  return WouldBlock();
}

void BlockReader::PrefetchTrailer(const SortedFile& file, size_t block) const {
  if (!pin_ || block < pin_->first_block || block >= pin_->end_block) return;
  const SortedFile::Extent extent = file.ExtentOf(block);
  // It will pass all heads, and tombstones make those longer than usual.
  const size_t size = std::min(extent.size, 8 * kCacheLineSize);
  Prefetch(pin_->data() + extent.offset + extent.size - size, size);
}

std::optional<io::ReadRequest> BlockReader::RequestMissed() {
  const SortedFile* file = std::exchange(missed_file_, nullptr);
  if (file == nullptr || file->stands_in()) return std::nullopt;
  if (TooLargeToUnpack(file->ExtentOf(missed_block_))) return std::nullopt;
  requested_ = file->stored().IfOpen();
  if (!requested_) return std::nullopt;
  buffer_ = io::SectorBuffer();  // The read may have to wait.
  io::ReadRequest request = Prepare(*file, file->StoredExtentOf(missed_block_));
  request.file = requested_.get();
  return request;
}

io::ReadRequest BlockReader::Prepare(const SortedFile& file, const SortedFile::Extent& extent,
                                     size_t ahead) {
  Chunk& chunk = extent.chunk;
  const bool onward = IsOnward(file);
  const bool backward = onward && chunk.offset + extent.offset < buffered_->offset + begin_;
  const size_t extra = access_ == Access::kBulk ? bulk_size_ : onward ? 2 * (end_ - begin_) : 0;
  const size_t before = backward ? std::min(extra, extent.offset) : 0;
  const size_t after = backward ? 0 : std::max(extra, ahead);

  begin_ = (extent.offset - before) / io::kSectorSize * io::kSectorSize;
  end_ = std::min<size_t>(RoundUp(extent.offset + extent.size + after, io::kSectorSize),
                          chunk.stored_size);
  const size_t size = end_ - begin_;
  buffered_ = &chunk;
  buffered_file_ = &file;
  disk_bytes_ += size;
  if (access_ <= Access::kBlocking) {
    cold_reads.Add();
    cold_bytes.Add(size);
    chunk.Touch();
    file.Missed(chunk);
  }
  return {.offset = chunk.offset + begin_, .size = size, .into = &buffer_};
}

}  // namespace weir::store
