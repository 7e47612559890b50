#include "memory/store/file/block.h"

#include <isa-l/crc64.h>

namespace weir::store {
namespace {

constexpr size_t kFooterSize = sizeof(uint16_t) + kChecksumSize;
// Added to the count, unless the block is plain.
constexpr uint16_t kPrefixedMark = 0x8000;
constexpr uint32_t kRestartShift = 4;
constexpr size_t kRestartInterval = 1 << kRestartShift;
constexpr size_t kRestartSize = 2 * sizeof(uint16_t);
constexpr size_t kPlainRestartSize = sizeof(uint16_t);
constexpr size_t kHeadSizeMax = 5 * kVarintSizeMax;  // Without the key.
constexpr size_t kWriteAhead = 2 * kKiB;

uint64_t Checksum(std::string_view bytes, uint64_t seed) {
  return crc64_ecma_refl(seed, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

uint8_t Tag(uint64_t hash) { return static_cast<uint8_t>(hash); }

struct Footer {
  explicit Footer(std::string_view block) {
    const auto code = Load<uint16_t>(block.data() + block.size() - kFooterSize);
    count = code % kPrefixedMark;
    plain = code < kPrefixedMark;
  }

  size_t restarts_size() const {
    return plain ? count * kPlainRestartSize
                 : RoundUp(count, kRestartInterval) / kRestartInterval * kRestartSize;
  }

  uint32_t count;
  bool plain;
};

// The start of a head, which both kinds of block have.
bool GetSizes(Reader& reader, size_t& key_size, size_t& value_size) {
  uint32_t key_code = 0;
  uint32_t value_code = 0;
  Position version = 0;
  UnixMs deadline = 0;
  if (!reader(key_code, value_code, version)) return false;
  key_size = key_code % kDeadlineMark;
  value_size = std::max(value_code, 1U) - 1;
  return key_code < kDeadlineMark || (key_code < 2 * kDeadlineMark && reader(deadline));
}

char* PutHead(const Record& record, size_t shared_size, char* out) {
  out =
      PutVarint(out, record.key.size() - shared_size + (record.deadline != 0 ? kDeadlineMark : 0));
  out = PutVarint(out, record.value ? record.value->size() + 1 : 0);
  out = PutVarint(out, record.version);
  if (record.deadline != 0) out = PutVarint(out, record.deadline);
  return PutVarint(out, shared_size);
}

}  // namespace

void PutChecksum(std::span<char> block, uint64_t seed) {
  const size_t size = block.size() - kChecksumSize;
  Save(block.data() + size, Checksum({block.data(), size}, seed));
}

bool ChecksumHolds(std::string_view block, uint64_t seed) {
  const size_t size = block.size() - kChecksumSize;
  return Checksum(block.substr(0, size), seed) == Load<uint64_t>(block.data() + size);
}

BlockView::BlockView(std::string_view bytes) : data_(bytes.data()) {
  const Footer footer(bytes);
  count_ = footer.count;
  restart_shift_ = footer.plain ? 0 : kRestartShift;
  tags_ = data_ + bytes.size() - kFooterSize - count_;
  restarts_ = tags_ - footer.restarts_size();
}

BlockView::Place BlockView::Restart(size_t number) const {
  if (plain()) return {data_ + Load<uint16_t>(restarts_ + number * kPlainRestartSize), nullptr};
  const char* const entry = restarts_ + number * kRestartSize;
  return {restarts_ - Load<uint16_t>(entry), data_ + Load<uint16_t>(entry + sizeof(uint16_t))};
}

size_t BlockView::NextMatch(uint64_t hash, size_t slot) const {
  return std::string_view(tags_, count_).find(static_cast<char>(Tag(hash)), slot);
}

bool BlockView::PrefetchHeadsFor(uint64_t hash, PrefetchBurst& burst) const {
  if (count_ <= kRestartInterval && !plain()) return false;
  const size_t slot = NextMatch(hash, 0);
  if (slot < count_) burst.Add(Restart(slot >> restart_shift_).head, kUsualTrailerSize);
  return slot < count_;
}

std::optional<Record> BlockView::Find(std::string_view key, uint64_t hash, Position at) const {
  BlockCursor cursor;
  cursor.Enter(*this);
  for (size_t slot = NextMatch(hash, 0); slot < count_; slot = NextMatch(hash, slot + 1)) {
    cursor.MoveTo(slot);
    const Record& record = cursor.record();
    if (record.version <= at && record.key == key) {
      return Record{key, record.value, record.version, record.deadline};
    }
  }
  return std::nullopt;
}

bool BlockView::RecordsFit() const {
  const size_t size = restarts_ - data_;
  const size_t heads_size = Load<uint16_t>(restarts_);
  if (heads_size > size) return false;
  Reader heads({restarts_ - heads_size, heads_size});
  size_t values_size = 0;
  size_t key_size = 0;
  for (size_t slot = 0; slot < count_; ++slot) {
    if (slot % kRestartInterval == 0) {
      const char* const entry = restarts_ + slot / kRestartInterval * kRestartSize;
      if (Load<uint16_t>(entry) != heads.rest().size() ||
          Load<uint16_t>(entry + sizeof(uint16_t)) != values_size) {
        return false;
      }
      key_size = 0;
    }
    size_t rest_size = 0;
    size_t value_size = 0;
    size_t shared_size = 0;
    if (!GetSizes(heads, rest_size, value_size) || !heads(shared_size) || shared_size > key_size ||
        rest_size > std::min(heads.rest().size(), KeyBuffer::kSizeMax - shared_size)) {
      return false;
    }
    heads = Reader(heads.rest().substr(rest_size));
    key_size = shared_size + rest_size;
    values_size += value_size;
  }
  return values_size <= size - heads_size;
}

bool BlockView::PlainRecordsFit() const {
  const std::string_view records(data_, restarts_);
  for (size_t slot = 0; slot < count_; ++slot) {
    const size_t offset = Load<uint16_t>(restarts_ + slot * kPlainRestartSize);
    if (offset > records.size()) return false;
    Reader reader(records.substr(offset));
    size_t key_size = 0;
    size_t value_size = 0;
    if (!GetSizes(reader, key_size, value_size) || key_size + value_size > reader.rest().size()) {
      return false;
    }
  }
  return true;
}

bool VerifyBlock(std::string_view bytes, uint64_t seed) {
  if (bytes.size() < kFooterSize || !ChecksumHolds(bytes, seed)) return false;

  const Footer footer(bytes);
  if (footer.count == 0 || footer.restarts_size() + footer.count > bytes.size() - kFooterSize) {
    return false;
  }
  return footer.plain ? BlockView(bytes).PlainRecordsFit() : BlockView(bytes).RecordsFit();
}

void BlockCursor::MoveTo(size_t slot) {
  // A plain block tells a key's newest version only by the key before.
  const size_t restart = block_.plain() ? std::max<size_t>(slot, 1) - 1 : slot / kRestartInterval;
  if (slot_ > slot || slot_ < restart << block_.restart_shift_) {
    slot_ = restart << block_.restart_shift_;
    next_ = block_.Restart(restart);
    Decode();
    at_newest_ = false;
  }
  while (slot_ < slot) Next();
}

size_t BlockCursor::LowerBound(std::string_view key, Position at) {
  const auto below = [&](size_t slot) {
    MoveTo(slot);
    const int order = record_.key.compare(key);
    return order < 0 || (order == 0 && record_.version > at);
  };
  const uint32_t shift = block_.restart_shift_;
  const size_t end = PartitionPoint(1, block_.restart_count(),
                                    [&](size_t restart) { return below(restart << shift); });
  size_t slot = (end - 1) << shift;
  while (slot < count() && below(slot)) ++slot;
  return slot;
}

size_t BlockBuilder::SizeAlone(const Record& record) {
  return record.size() + kHeadSizeMax + kRestartSize + 1 + kFooterSize + kBlockAlignment;
}

size_t BlockBuilder::Add(const Record& record, size_t shared_size, uint64_t hash) {
  const size_t before = exact_size();
  if (at_restart()) {
    restarts_.push_back(
        {static_cast<uint16_t>(heads_.size()), static_cast<uint16_t>(values_size_)});
    shared_size = 0;
  }
  tags_.push_back(Tag(hash));
  char* const head = heads_.Reserve(kHeadSizeMax + record.key.size());
  heads_.Commit(CopyShort(record.key.substr(shared_size), PutHead(record, shared_size, head)) -
                head);
  if (record.value) {
    char* const out = data_ + values_size_;
    PrefetchHead({out, CopyShort(*record.value, out)}, kWriteAhead);
    values_size_ += record.value->size();
  }
  size_ = RoundUp(exact_size(), kBlockAlignment);
  return exact_size() - before;
}

void BlockBuilder::Finish(size_t size, uint64_t seed) {
  char* out = std::fill_n(data_ + values_size_, size - exact_size(), '\0');
  out = CopyBytes(heads_.view(), out);
  for (const auto [head, value] : restarts_) {
    Save(out, Restart{static_cast<uint16_t>(heads_.size() - head), value});
    out += kRestartSize;
  }
  std::memcpy(out, tags_.data(), count());
  Save(out + count(), static_cast<uint16_t>(count() + kPrefixedMark));
  PutChecksum({data_, size}, seed);
  values_size_ = size_ = 0;
  heads_.Clear();
  restarts_.clear();
  tags_.clear();
}

size_t BlockBuilder::SizeWith(const Record& record, size_t shared_size) const {
  if (at_restart()) shared_size = 0;
  char head[kHeadSizeMax];
  return exact_size() + (PutHead(record, shared_size, head) - head) + record.size() - shared_size +
         (at_restart() ? kRestartSize : 0) + 1;
}

bool BlockBuilder::at_restart() const { return count() % kRestartInterval == 0; }

size_t BlockBuilder::exact_size() const {
  return values_size_ + heads_.size() + restarts_.size() * kRestartSize + count() + kFooterSize;
}

}  // namespace weir::store
