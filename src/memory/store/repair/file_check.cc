#include "memory/store/repair/file_check.h"

#include "common/base/check.h"
#include "common/base/counter.h"

namespace weir::store {
namespace {

Counter checked_bytes("weir_store_verified_bytes_total",
                      "Bytes of files that were read so that an older copy could be freed.");

}  // namespace

FileCheck::FileCheck(const FileSet& files, const Bounds& keys) {
  for (const RunPtr& run : files.runs) {
    const Bounds part = run->bounds().Intersect(keys);
    for (const FilePtr& file : run->files()) {
      if (part.empty() || !file->Overlaps(part)) continue;
      const auto [first, end] = file->BlocksIn(part);
      spans_.push_back({file, file->OffsetOf(first), file->OffsetOf(end)});
      spans_.push_back({file, file->ref().data_size, file->ref().size()});
    }
  }
}

absl::StatusOr<uint64_t> FileCheck::Step() {
  Span& span = spans_.back();
  // The index has one checksum, so a piece of it costs as much as all.
  const bool is_index = span.from >= span.file->ref().data_size;
  const uint64_t size =
      is_index ? span.to - span.from : std::min<uint64_t>(kChunkSize, span.to - span.from);
  if (is_index) WEIR_TRY(span.file->stored().CheckSize());
  WEIR_TRY(span.file->ReadVerified(span.from, size).status());
  checked_bytes.Add(size);
  span.from += size;
  if (span.from == span.to) spans_.pop_back();
  return size;
}

}  // namespace weir::store
