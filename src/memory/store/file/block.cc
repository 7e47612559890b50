#include "memory/store/file/block.h"

#include <isa-l/crc64.h>

namespace weir::store {
namespace {

constexpr size_t kChecksumSize = sizeof(uint64_t);
constexpr size_t kFooterSize = sizeof(uint16_t) + kChecksumSize;
constexpr size_t kSlotSize = sizeof(uint16_t) + sizeof(uint8_t);
constexpr size_t kWriteAhead = 2 * kKiB;

uint64_t Checksum(std::string_view bytes, uint64_t seed) {
  return crc64_ecma_refl(seed, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

uint8_t Tag(uint64_t hash) { return static_cast<uint8_t>(hash); }

size_t CountOf(std::string_view block) {
  return Load<uint16_t>(block.data() + block.size() - kFooterSize);
}

bool RecordFits(std::string_view bytes) {
  Reader reader(bytes);
  uint32_t key_size = 0;
  uint32_t value_code = 0;
  Position version = 0;
  UnixMs deadline = 0;
  return reader(key_size, value_code, version) && key_size < 2 * kDeadlineMark &&
         (key_size < kDeadlineMark || reader(deadline)) &&
         key_size % kDeadlineMark + std::max(value_code, 1U) - 1 <= reader.rest().size();
}

char* PutHead(const Record& record, char* out) {
  out = PutVarint(out, record.key.size() + (record.deadline != 0 ? kDeadlineMark : 0));
  out = PutVarint(out, record.value ? record.value->size() + 1 : 0);
  out = PutVarint(out, record.version);
  if (record.deadline != 0) out = PutVarint(out, record.deadline);
  return out;
}

}  // namespace

BlockView::BlockView(std::string_view bytes) : data_(bytes.data()) {
  PrefetchTrailer(bytes);
  count_ = CountOf(bytes);
  offsets_ = data_ + bytes.size() - kFooterSize - count_ * kSlotSize;
}

void BlockView::PrefetchTrailer(std::string_view bytes) {
  PrefetchHead(bytes.substr(bytes.size() - std::min(bytes.size(), kCacheLineSize)));
}

size_t BlockView::NextMatch(uint64_t hash, size_t slot) const {
  const std::string_view tags(offsets_ + count_ * sizeof(uint16_t), count_);
  return tags.find(static_cast<char>(Tag(hash)), slot);
}

void BlockView::PrefetchMatch(uint64_t hash) const {
  const size_t slot = NextMatch(hash, 0);
  if (slot >= count_) return;
  const size_t end = slot + 1 < count_ ? OffsetOf(slot + 1) : offsets_ - data_;
  PrefetchHead({data_ + OffsetOf(slot), static_cast<uint16_t>(end - OffsetOf(slot))});
}

std::optional<Record> BlockView::Find(std::string_view key, uint64_t hash, Position at) const {
  for (size_t slot = NextMatch(hash, 0); slot < count_; slot = NextMatch(hash, slot + 1)) {
    const Record record = (*this)[slot];
    if (record.version <= at && record.key == key) return record;
  }
  return std::nullopt;
}

void BlockView::PrefetchKeys() const {
  constexpr size_t kUsualHeadSize = 48;
  for (size_t slot = 0; slot < count_; slot += count_ / 32 + 1) {
    Prefetch(data_ + OffsetOf(slot), kUsualHeadSize);
  }
}

size_t BlockView::LowerBound(std::string_view key, Position at) const {
  PrefetchKeys();
  return PartitionPoint(0, count_, [&](size_t slot) {
    const Record record = (*this)[slot];
    const int order = record.key.compare(key);
    return order < 0 || (order == 0 && record.version > at);
  });
}

bool VerifyBlock(std::string_view bytes, uint64_t seed) {
  if (bytes.size() < kFooterSize) return false;
  const std::string_view covered = bytes.substr(0, bytes.size() - kChecksumSize);
  if (Checksum(covered, seed) != Load<uint64_t>(covered.data() + covered.size())) return false;

  const size_t count = CountOf(bytes);
  if (count == 0 || count * kSlotSize > bytes.size() - kFooterSize) return false;
  const std::string_view records = bytes.substr(0, bytes.size() - kFooterSize - count * kSlotSize);
  for (size_t slot = 0; slot < count; ++slot) {
    const size_t offset = Load<uint16_t>(bytes.data() + records.size() + slot * sizeof(uint16_t));
    if (offset > records.size() || !RecordFits(records.substr(offset))) return false;
  }
  return true;
}

size_t BlockBuilder::SizeAlone(const Record& record) {
  return record.size() + 3 * kVarintSizeMax + kSlotSize + kFooterSize + kBlockAlignment;
}

void BlockBuilder::Add(const Record& record, uint64_t hash) {
  offsets_.push_back(used_);
  tags_.push_back(Tag(hash));
  char* out = PutHead(record, data_ + used_);
  out = CopyBytes(record.key, out);
  if (record.value) out = CopyBytes(*record.value, out);
  PrefetchHead({data_ + used_, out}, kWriteAhead);
  used_ = out - data_;
}

void BlockBuilder::Finish(size_t size, uint64_t seed) {
  const size_t count = offsets_.size();
  char* const trailer = data_ + size - kFooterSize - count * kSlotSize;
  std::fill(data_ + used_, trailer, 0);
  std::memcpy(trailer, offsets_.data(), count * sizeof(uint16_t));
  std::memcpy(trailer + count * sizeof(uint16_t), tags_.data(), count);
  Save(data_ + size - kFooterSize, static_cast<uint16_t>(count));
  Save(data_ + size - kChecksumSize, Checksum({data_, size - kChecksumSize}, seed));
  used_ = 0;
  offsets_.clear();
  tags_.clear();
}

size_t BlockBuilder::SizeWith(const Record& record) const {
  char head[4 * kVarintSizeMax];
  return used_ + (PutHead(record, head) - head) + record.size() +
         (offsets_.size() + 1) * kSlotSize + kFooterSize;
}

size_t BlockBuilder::size() const {
  if (empty()) return 0;
  return RoundUp(used_ + offsets_.size() * kSlotSize + kFooterSize, kBlockAlignment);
}

}  // namespace weir::store
