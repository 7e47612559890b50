#include "store/block_reader.h"

#include "base/check.h"
#include "base/counter.h"

namespace weir::store {
namespace {

Counter cold_reads("weir_store_cold_reads_total", "Disk reads for lookups and scans.");
Counter cold_bytes("weir_store_cold_read_bytes_total", "Bytes read for lookups and scans.");

}  // namespace

absl::Status BlockReader::Read(const SortedFile& file, size_t block, BlockView& view) {
  const SortedFile::Extent extent = file.ExtentOf(block);
  if (pin_.get() != &extent.chunk) pin_ = extent.chunk.TryPin();
  if (pin_) {
    if (access_ <= Access::kBlocking) pin_->Touch();
    view = BlockView({pin_->data() + extent.offset, extent.size});
    return absl::OkStatus();
  }
  if (access_ == Access::kResident) return WouldBlock();
  if (file.stands_in()) return file.stored().Damaged("its index is lost");

  if (buffered_ != &extent.chunk || extent.offset < begin_ || extent.offset + extent.size > end_) {
    WEIR_TRY(Fetch(file, extent));
  }
  const std::string_view bytes = buffer_.view().substr(extent.offset - begin_, extent.size);
  WEIR_TRY(file.Verify(block, bytes));
  view = BlockView(bytes);
  return absl::OkStatus();
}

absl::Status BlockReader::Fetch(const SortedFile& file, const SortedFile::Extent& extent) {
  Chunk& chunk = extent.chunk;
  const bool onward = buffered_ != nullptr && buffered_file_ == &file;
  const bool backward = onward && chunk.offset + extent.offset < buffered_->offset + begin_;
  const size_t extra = access_ == Access::kBulk ? chunk.size : onward ? 2 * (end_ - begin_) : 0;
  const size_t before = backward ? std::min(extra, extent.offset) : 0;
  const size_t after = backward ? 0 : extra;

  buffered_ = nullptr;
  begin_ = (extent.offset - before) / io::kSectorSize * io::kSectorSize;
  end_ =
      std::min<size_t>(RoundUp(extent.offset + extent.size + after, io::kSectorSize), chunk.size);
  const size_t size = end_ - begin_;
  if (buffer_.size() < size) buffer_ = io::SectorBuffer(size);
  WEIR_TRY(file.stored().Read(chunk.offset + begin_, buffer_.span().first(size)));
  buffered_ = &chunk;
  buffered_file_ = &file;
  disk_bytes_ += size;
  if (access_ == Access::kBlocking) {
    cold_reads.Add();
    cold_bytes.Add(size);
    file.Missed(chunk);
  }
  return absl::OkStatus();
}

}  // namespace weir::store
