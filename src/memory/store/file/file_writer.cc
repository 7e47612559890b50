#include "memory/store/file/file_writer.h"

#include <bit>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace weir::store {
namespace {

// A block would rather end between groups, which shortens separators and lets a scan of one group
// read one block, and failing that between keys.
constexpr size_t kBlockSizeBetweenGroups = 4608;
constexpr size_t kBlockSizeBetweenKeys = 6656;
constexpr size_t kBlockSizeBetweenVersions = 8192;
// With sector blocks, one also ends with a sector if that takes no more padding than this.
constexpr size_t kPaddingMax = 512;
// So does any block of this many records, as they are small and leave little to pad.
constexpr size_t kPaddedCountMin = 48;

constexpr size_t kFilterBitsPerHash = 16;
constexpr size_t kFilterBitsPerKeyMax = 20;
// A key must pass with its group too, and few runs hold any one small group. If nearly all keys are
// in such groups, fewer bits do as well.
constexpr size_t kFilterBitsPerGroupedHash = 10;
constexpr size_t kSmallGroupKeyCount = 64;

}  // namespace

FileWriter::FileWriter(Folder& folder, uint64_t seed, FileCache::Demand demand)
    : folder_(folder),
      demand_(demand),
      stored_(std::make_unique<StoredFile>(folder)),
      salt_(Hash(Encoded(stored_->id()), seed)) {}

absl::Status FileWriter::Add(const Record& record, uint64_t hash, bool new_key) {
  const size_t shared_size = SharedPrefixSize(last_key_.view(), record.key);
  const bool new_group = new_key && NoteKey(record.key, shared_size, hash);
  const size_t size_max = new_group ? kBlockSizeBetweenGroups
                          : new_key ? kBlockSizeBetweenKeys
                                    : kBlockSizeBetweenVersions;
  const size_t block_size = block_.size();
  const size_t needed = BlockBuilder::SizeAlone(record);
  if (block_.empty()) {
    first_key_ = record.key;
    StartChunk(needed);
  } else if (const size_t end = BlockEnd(); end + needed > chunk_.size() || end >= kChunkSize) {
    WEIR_TRY(StartNextBlock(record, new_key, true));
  } else if (block_size >= size_max || needed >= kBlockSizeBetweenVersions ||
             (MayPad() && end % io::kSectorSize == 0 &&
              chunk_used_ + block_.SizeWith(record, shared_size) > end)) {
    WEIR_TRY(StartNextBlock(record, new_key, false));
  }
  WEIR_CHECK(chunk_used_ + block_.size() + needed <= chunk_.size());
  const size_t stored_size = block_.Add(record, shared_size, hash);

  if (new_key) {
    last_key_.Set(record.key);
  } else {
    stats_.stale_bytes += stored_size;
  }
  stats_.record_bytes += stored_size;
  last_version_ = record.version;
  chunk_versions_.back() = std::min(chunk_versions_.back(), record.version);
  ++stats_.record_count;
  if (record.value) ++stats_.value_count;
  if (record.deadline != 0) {
    if (stats_.expiring_count++ == 0) stats_.deadline_min = record.deadline;
    stats_.deadline_min = std::min(stats_.deadline_min, record.deadline);
    stats_.deadline_max = std::max(stats_.deadline_max, record.deadline);
  }
  stats_.version_min = std::min(stats_.version_min, record.version);
  stats_.version_max = std::max(stats_.version_max, record.version);
  return absl::OkStatus();
}

absl::StatusOr<FilePtr> FileWriter::Finish() {
  EndBlock(true);
  WEIR_TRY(EndChunk());

  const bool grouped = grouped_key_count_ >= key_count_ - key_count_ / 16;
  const size_t bits = hashes_.size() * (grouped ? kFilterBitsPerGroupedHash : kFilterBitsPerHash);
  const Filter filter(hashes_, std::min(bits, key_count_ * kFilterBitsPerKeyMax));
  const std::string versions = Encoded(Section::kChunkVersions, chunk_versions_);
  const std::string packed = Encoded(Section::kPackedSizes, packed_sizes_);
  std::vector<std::string_view> sections = {versions};
  if (stored_->size() != unpacked_size_) sections.push_back(packed);
  Buffer encoded;
  Encode(encoded, FileMeta{kFileFormat, salt_, first_key_, last_key_.view(), stats_,
                           block_entries_.view(), filter.bytes(), std::move(sections)});
  if (encoded.size() > kMetaSizeMax || memories_.size() > kChunkCountMax) {
    return absl::OutOfRangeError("One key has more retained versions than a file can hold");
  }
  io::SectorBuffer meta(encoded.size());
  CopyBytes(encoded.view(), meta.data());
  ref_ = {stored_->id(), stored_->size(), meta.size(), Hash(meta.view())};
  WEIR_TRY(stored_->Append(meta.view()));
  WEIR_TRY(stored_->Finish());

  absl::StatusOr<FilePtr> file = SortedFile::Parse(stored_, ref_, meta.view());
  WEIR_TRY(file.status());
  for (size_t i = 0; i < memories_.size(); ++i) {
    folder_.cache.FillOutput((*file)->chunks()[i], std::move(memories_[i]), demand_);
  }
  return file;
}

// Returns whether the key starts a group.
bool FileWriter::NoteKey(std::string_view key, size_t shared_size, uint64_t hash) {
  ++key_count_;
  hashes_.push_back(hash);
  if (group_size_ > 0 && shared_size >= group_size_) {
    if (++group_key_count_ <= kSmallGroupKeyCount) ++grouped_key_count_;
    return false;
  }
  const std::string_view group = GroupOf(key);
  group_size_ = group.size() < key.size() ? group.size() : 0;
  group_key_count_ = 1;
  if (group_size_ > 0) {
    hashes_.push_back(Hash(group));
    ++grouped_key_count_;
  }
  return true;
}

absl::Status FileWriter::StartNextBlock(const Record& next, bool new_key, bool ends_chunk) {
  EndBlock(ends_chunk);
  separator_ = next.key.substr(0, SharedPrefixSize(last_key_.view(), next.key) + 1);
  continues_below_ = new_key ? std::nullopt : std::optional(last_version_);
  if (ends_chunk) {
    WEIR_TRY(EndChunk());
    StartChunk(BlockBuilder::SizeAlone(next));
  } else {
    block_.Start(chunk_.data() + chunk_used_);
  }
  return absl::OkStatus();
}

bool FileWriter::MayPad() const { return sector_blocks_ || block_.count() >= kPaddedCountMin; }

size_t FileWriter::BlockEnd() const {
  const size_t end = chunk_used_ + block_.size();
  const size_t padded = RoundUp(end, io::kSectorSize);
  return MayPad() && padded - end <= kPaddingMax ? padded : end;
}

void FileWriter::EndBlock(bool ends_chunk) {
  // A chunk's padding goes inside its last block, so that a checksum covers every byte.
  const size_t end = RoundUp(BlockEnd(), ends_chunk ? io::kSectorSize : 1);
  const auto block_size = static_cast<uint32_t>(end - chunk_used_);
  block_.Finish(block_size, salt_ + stored_->size() + chunk_used_);
  packed_sizes_.back().push_back(block_size);
  Encode(block_entries_, BlockEntry{separator_, continues_below_, block_size, ends_chunk});
  chunk_used_ = end;
}

void FileWriter::StartChunk(size_t size_min) {
  size_t usual = std::clamp(folder_.options.file_size, io::kSectorSize, kChunkSize);
  // That spares a small file the copy into a smaller block.
  if (memories_.empty() && expected_size_ > 0)
    usual = std::min(usual, std::max(expected_size_, 64 * kKiB));
  const size_t size = std::bit_ceil(std::max(usual, size_min));
  const pool::Block& memory = memories_.emplace_back(folder_.cache.AllocateOutput(size, demand_));
  if (!memory && heap_.size() < size) heap_ = io::SectorBuffer(size);
  chunk_ = (memory ? *memory : heap_.span()).first(size);
  block_.Start(chunk_.data());
  chunk_versions_.push_back(UINT64_MAX);
  packed_sizes_.emplace_back();
}

absl::Status FileWriter::EndChunk() {
  const std::string_view bytes(chunk_.data(), std::exchange(chunk_used_, 0));
  unpacked_size_ += bytes.size();
  WEIR_TRY(stored_->Append(
      may_pack_ ? packer_.Pack(bytes, packed_sizes_.back(), salt_ + stored_->size()) : bytes));
  if (bytes.size() <= chunk_.size() / 2) {
    pool::Block smaller = folder_.cache.AllocateOutput(bytes.size(), demand_);
    if (smaller) {
      CopyBytes(bytes, smaller->data());
      memories_.back() = std::move(smaller);
    }
  }
  return absl::OkStatus();
}

}  // namespace weir::store
