#include "memory/store/file/sorted_file.h"

#include <fmt/core.h>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/format_version.h"
#include "common/base/hash.h"
#include "common/base/quota.h"
#include "memory/store/file/packing.h"

namespace weir::store {
namespace {

Counter loaded_bytes("weir_store_cache_loaded_bytes_total",
                     "Bytes of files brought into memory because they were being read.");
Counter damaged_blocks("weir_store_damaged_blocks_total", "Blocks that failed their checksum.");

constexpr size_t kLoadingCountMax = 4;

absl::Status VerifyMeta(const StoredFile& stored, const FileRef& ref, std::string_view bytes) {
  if (Hash(bytes) == ref.meta_checksum) return absl::OkStatus();
  return stored.Damaged("its index fails its checksum");
}

}  // namespace

absl::StatusOr<FilePtr> SortedFile::Open(std::unique_ptr<StoredFile>& stored, const FileRef& ref) {
  WEIR_TRY(stored->CheckSize());
  io::SectorBuffer meta(ref.meta_size);
  WEIR_TRY(stored->Read(ref.data_size, meta.span()));
  WEIR_TRY(VerifyMeta(*stored, ref, meta.view()));
  return Parse(stored, ref, meta.view());
}

absl::StatusOr<FilePtr> SortedFile::Parse(std::unique_ptr<StoredFile>& stored, const FileRef& ref,
                                          std::string_view meta_bytes) {
  WEIR_TRY(CheckLeadingVersion(stored->name(), meta_bytes, kFileFormatMin, kFileFormat));
  FileMeta meta;
  if (!Reader{meta_bytes}(meta) || meta.first_key > meta.last_key || meta.filter.empty() ||
      meta.filter.size() % kCacheLineSize != 0) {
    return stored->Damaged("its metadata is malformed");
  }
  std::optional<std::vector<Position>> versions;
  PackedSizes packed;
  for (const std::string_view section : meta.sections) {
    bool decoded = false;
    if (section.starts_with(static_cast<char>(Section::kChunkVersions))) {
      decoded = Decode(section.substr(1), versions.emplace());
    } else if (section.starts_with(static_cast<char>(Section::kPackedSizes))) {
      decoded = Decode(section.substr(1), packed);
    } else {
      return absl::FailedPreconditionError(fmt::format(
          "{} has a section that this Weir cannot read: use a newer release", stored->name()));
    }
    if (!decoded) return stored->Damaged("a section of its metadata is malformed");
  }
  auto file = std::make_unique<SortedFile>(ref, meta, stored->folder().index_memory);
  file->ref_.id = stored->id();
  if (!file->IndexBlocks(meta.blocks) || !file->PlaceChunks(packed) ||
      (versions && !file->SetVersions(*versions))) {
    return stored->Damaged("its index is malformed");
  }

  Folder& folder = stored->folder();
  folder.cache.Add(stored->id(), file->chunks_, file->index_bytes());
  file->stored_ = std::move(stored);
  return FilePtr(folder.background_tasks.Share(std::move(file)));
}

FilePtr SortedFile::StandIn(std::unique_ptr<StoredFile> stored, const FileRef& ref) {
  const std::string passes_all(kCacheLineSize, '\xff');
  auto file = std::make_unique<SortedFile>(ref,
                                           FileMeta{.first_key = ref.first_key,
                                                    .last_key = ref.last_key,
                                                    .stats = {.record_bytes = ref.data_size},
                                                    .filter = passes_all},
                                           stored->folder().index_memory);
  file->stands_in_ = true;
  file->ref_.id = stored->id();
  file->separators_ = KeyIndex(std::vector<std::string_view>());
  file->places_.push_back({});
  file->chunks_ = std::vector<Chunk>(1);
  file->chunks_[0].end_block = 1;
  Folder& folder = stored->folder();
  file->stored_ = std::move(stored);
  return folder.background_tasks.Share(std::move(file));
}

SortedFile::SortedFile(FileRef ref, const FileMeta& meta, std::pmr::memory_resource* index_memory)
    : filter_(meta.filter, index_memory),
      separators_(index_memory),
      places_(index_memory),
      packed_offsets_(index_memory),
      stats_(meta.stats),
      salt_(meta.salt),
      ref_(std::move(ref)) {
  ref_.first_key = meta.first_key;
  ref_.last_key = meta.last_key;
}

SortedFile::~SortedFile() {
  if (stored_) stored_->folder().cache.Remove(stored_->id());
}

bool SortedFile::IndexBlocks(std::string_view encoded) {
  std::vector<BlockEntry> entries;
  if (!DecodeEach<BlockEntry>(encoded, [&](const BlockEntry& one) { entries.push_back(one); }) ||
      entries.empty() || entries.front().continues_below || !entries.back().ends_chunk ||
      !std::ranges::is_sorted(entries, {}, &BlockEntry::separator)) {
    return false;
  }
  const size_t chunk_count = std::ranges::count(entries, true, &BlockEntry::ends_chunk);
  if (chunk_count > kChunkCountMax) return false;
  chunks_ = std::vector<Chunk>(chunk_count);
  places_.reserve(entries.size());

  std::vector<std::string_view> separators;
  size_t number = 0;
  uint64_t offset = 0;
  for (const BlockEntry& entry : entries) {
    Chunk& chunk = chunks_[number];
    if (entry.size == 0 || entry.size % kBlockAlignment != 0 || entry.size > kGiB ||
        chunk.size >= kChunkSize) {
      return false;
    }
    if (chunk.size == 0) {
      chunk.unpacked_offset = offset;
      chunk.first_block = places_.size();
    }
    if (!places_.empty()) separators.push_back(entry.separator);
    if (entry.continues_below) continuations_.push_back({places_.size(), *entry.continues_below});
    places_.push_back(
        {static_cast<uint16_t>(number), static_cast<uint16_t>(chunk.size / kBlockAlignment)});
    chunk.size += entry.size;
    block_size_max_ = std::max(block_size_max_, entry.size);
    chunk.end_block = places_.size();
    offset += entry.size;
    if (entry.ends_chunk) {
      if (offset % io::kSectorSize != 0) return false;
      ++number;
    }
  }
  separators_ = KeyIndex(separators);
  return true;
}

bool SortedFile::PlaceChunks(const PackedSizes& packed) {
  if (!packed.empty()) {
    if (packed.size() != chunks_.size()) return false;
    packed_offsets_.resize(places_.size());
  }
  uint64_t offset = 0;
  for (size_t number = 0; number < chunks_.size(); ++number) {
    Chunk& chunk = chunks_[number];
    chunk.offset = offset;
    chunk.stored_size = chunk.size;
    if (!packed.empty() && !packed[number].empty()) {
      if (packed[number].size() != chunk.end_block - chunk.first_block) return false;
      uint64_t end = 0;
      for (size_t block = chunk.first_block; const uint32_t size : packed[number]) {
        if (size == 0 || size % kBlockAlignment != 0 || end >= kChunkSize) return false;
        packed_offsets_[block++] = static_cast<uint16_t>(end / kBlockAlignment);
        end += size;
      }
      if (end >= chunk.size || end % io::kSectorSize != 0) return false;
      chunk.stored_size = static_cast<uint32_t>(end);
    }
    offset += chunk.stored_size;
  }
  stored_share_ =
      static_cast<double>(offset) / static_cast<double>(UnpackedOffsetOf(block_count()));
  return offset == ref_.data_size;
}

bool SortedFile::SetVersions(std::span<const Position> versions) {
  if (versions.size() != chunks_.size()) return false;
  for (size_t i = 0; i < versions.size(); ++i) chunks_[i].version_min = versions[i];
  return true;
}

size_t SortedFile::BlockFor(std::string_view key, Position at,
                            const KeyIndex::Search& search) const {
  const size_t last = separators_.Count(key, search, reinterpret_cast<const char*>(places_.data()));
  static_assert(sizeof(Place) == sizeof(uint32_t));
  const auto end = std::ranges::upper_bound(continuations_, last, {}, &Continuation::block);
  if (end == continuations_.begin() || std::prev(end)->block != last) return last;

  // The blocks whose separator is this very key hold ever older versions of it.
  const auto begin = std::ranges::upper_bound(continuations_.begin(), end, BlockBefore(key), {},
                                              &Continuation::block);
  const auto unneeded =
      std::partition_point(begin, end, [at](const Continuation& one) { return one.below > at; });
  return last - (end - unneeded);
}

std::string SortedFile::StartOf(size_t block) const {
  return block == 0 ? first_key() : separators_.Key(block - 1);
}

std::string SortedFile::EndOf(size_t block) const {
  if (block + 1 == block_count()) return last_key() + '\0';
  const std::string next = StartOf(block + 1);
  // A key's versions may go on in the next block.
  return BlockFor(next, kNewest) <= block ? next + '\0' : next;
}

std::pair<size_t, size_t> SortedFile::BlocksIn(const Bounds& bounds) const {
  const size_t first = bounds.start <= first_key() ? 0 : BlockFor(bounds.start, kNewest);
  const bool to_end = bounds.end.empty() || bounds.end > last_key();
  return {first, std::max(first + 1, to_end ? block_count() : BlockBefore(bounds.end) + 1)};
}

size_t SortedFile::BlockSizeMaxIn(const Bounds& bounds) const {
  if (block_size_max_ <= Quota::kSmallSize) return block_size_max_;
  const auto [first, end] = BlocksIn(bounds);
  return std::min<uint64_t>(block_size_max_, UnpackedOffsetOf(end) - UnpackedOffsetOf(first));
}

SortedFile::Extent SortedFile::ExtentOf(size_t block) const {
  Chunk& chunk = ChunkOf(block);
  const size_t offset = places_[block].offset * kBlockAlignment;
  const size_t end =
      block + 1 == chunk.end_block ? chunk.size : places_[block + 1].offset * kBlockAlignment;
  return {chunk, offset, end - offset};
}

SortedFile::Extent SortedFile::StoredExtentOf(size_t block) const {
  Chunk& chunk = ChunkOf(block);
  if (!chunk.packed()) return ExtentOf(block);
  const size_t offset = packed_offsets_[block] * kBlockAlignment;
  const size_t end = block + 1 == chunk.end_block ? chunk.stored_size
                                                  : packed_offsets_[block + 1] * kBlockAlignment;
  return {chunk, offset, end - offset};
}

uint64_t SortedFile::OffsetOf(size_t block) const {
  if (block == block_count()) return ref_.data_size;
  const Extent extent = StoredExtentOf(block);
  return extent.chunk.offset + extent.offset;
}

uint64_t SortedFile::UnpackedOffsetOf(size_t block) const {
  if (block == block_count()) return chunks_.back().unpacked_offset + chunks_.back().size;
  return ChunkOf(block).unpacked_offset + ExtentOf(block).offset;
}

absl::Status SortedFile::Verify(size_t block, std::string_view stored) const {
  const uint64_t seed = salt_ + OffsetOf(block);
  const bool sound =
      ChunkOf(block).packed() ? ChecksumHolds(stored, seed) : VerifyBlock(stored, seed);
  return sound ? absl::OkStatus() : DamagedAt(block);
}

absl::Status SortedFile::Unpack(size_t block, std::string_view stored, char* into) const {
  WEIR_TRY(Verify(block, stored));
  const auto [chunk, offset, size] = ExtentOf(block);
  const bool sound =
      UnpackBlock(stored, {into, size}) && VerifyBlock({into, size}, salt_ + chunk.offset + offset);
  return sound ? absl::OkStatus() : DamagedAt(block);
}

absl::Status SortedFile::DamagedAt(size_t block) const {
  damaged_blocks.Add();
  return stored_->Damaged(fmt::format("the block at byte {} fails its checksum", OffsetOf(block)));
}

absl::StatusOr<std::string> SortedFile::ReadVerified(uint64_t offset, uint64_t size) const {
  if (stands_in_) return stored_->Damaged("its index is lost");
  const size_t first =
      PartitionPoint(0, block_count(), [&](size_t block) { return OffsetOf(block + 1) <= offset; });
  const size_t end = PartitionPoint(first, block_count(),
                                    [&](size_t block) { return OffsetOf(block) < offset + size; });
  const bool with_meta = offset + size > ref_.data_size;
  const uint64_t from = OffsetOf(first) / io::kSectorSize * io::kSectorSize;
  io::SectorBuffer buffer((with_meta ? ref_.size() : std::max(OffsetOf(end), offset)) - from);
  WEIR_TRY(stored_->Read(from, buffer.span()));
  for (size_t block = first; block < end; ++block) {
    WEIR_TRY(
        Verify(block, buffer.view().substr(OffsetOf(block) - from, StoredExtentOf(block).size)));
  }
  if (with_meta) WEIR_TRY(VerifyMeta(*stored_, ref_, buffer.view().substr(ref_.data_size - from)));
  return std::string(buffer.view().substr(offset - from, size));
}

void SortedFile::Missed(Chunk& chunk) const {
  Folder& folder = stored_->folder();
  if (!folder.cache.CountMiss() || folder.loading_count >= kLoadingCountMax || !chunk.Claim()) {
    return;
  }
  ++folder.loading_count;
  folder.background_tasks.Post([file = shared_from_this(), &folder, &chunk] {
    pool::Block memory = folder.cache.AllocateLoad(chunk);
    if (memory && !file->Load(chunk, memory->data()).ok()) memory = nullptr;
    chunk.Fill(std::move(memory));
    --folder.loading_count;
  });
}

absl::Status SortedFile::Load(const Chunk& chunk, char* into) const {
  io::SectorBuffer packed(chunk.packed() ? chunk.stored_size : 0);
  char* const read = chunk.packed() ? packed.data() : into;
  WEIR_TRY(stored_->Read(chunk.offset, {read, chunk.stored_size}));
  loaded_bytes.Add(chunk.stored_size);
  for (size_t block = chunk.first_block; block < chunk.end_block; ++block) {
    const Extent extent = StoredExtentOf(block);
    const std::string_view stored(read + extent.offset, extent.size);
    WEIR_TRY(chunk.packed() ? Unpack(block, stored, into + ExtentOf(block).offset)
                            : Verify(block, stored));
  }
  return absl::OkStatus();
}

size_t SortedFile::index_bytes() const {
  return sizeof *this + stats_.samples.size() + filter_.bytes().size() +
         separators_.memory_bytes() + places_.capacity() * sizeof(Place) +
         packed_offsets_.capacity() * sizeof(uint16_t) +
         continuations_.capacity() * sizeof(Continuation) + chunks_.size() * sizeof(Chunk);
}

}  // namespace weir::store
