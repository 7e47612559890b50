#pragma once

// A block of a sorted file: the values, padding, and then all that a search needs, in few cache
// lines. That is each record's head, with the part of its key that differs from the key before; the
// restarts, at which a key is stored whole; one byte of each key's hash; the count; and a checksum.
//
// Earlier releases wrote plain blocks, in which every record is a restart and its value follows its
// key. docs/formats/sorted-files.md has the details.

#include <span>
#include <vector>

#include "common/base/prefetch_burst.h"
#include "common/base/rows.h"
#include "memory/store/key_buffer.h"

namespace weir::store {

inline constexpr size_t kBlockAlignment = 16;
inline constexpr size_t kChecksumSize = sizeof(uint64_t);

// A block, packed or not, ends with the checksum of its other bytes.
void PutChecksum(std::span<char> block, uint64_t seed);
bool ChecksumHolds(std::string_view block, uint64_t seed);

// A block that was built here or has passed VerifyBlock().
class BlockView {
 public:
  BlockView() = default;
  explicit BlockView(std::string_view bytes);

  // With values of a usual size, that covers the heads.
  static std::string_view TrailerOf(std::string_view bytes) {
    return bytes.substr(bytes.size() - std::min(bytes.size(), kUsualTrailerSize));
  }
  // The heads that Find() will pass. False if they came with the trailer.
  bool PrefetchHeadsFor(uint64_t hash, PrefetchBurst& burst) const;

  size_t count() const { return count_; }

  // The key's newest version up to `at`. Its key is the caller's.
  std::optional<Record> Find(std::string_view key, uint64_t hash, Position at) const;

 private:
  friend class BlockCursor;
  friend bool VerifyBlock(std::string_view bytes, uint64_t seed);

  static constexpr size_t kUsualTrailerSize = 4 * kCacheLineSize;

  // Where a record's two parts lie.
  struct Place {
    const char* head;
    const char* value;
  };

  bool plain() const { return restart_shift_ == 0; }
  size_t restart_count() const { return ((count_ - 1) >> restart_shift_) + 1; }
  Place Restart(size_t number) const;
  // From `slot` on, the first whose key may have that hash; at least count() if there is none.
  size_t NextMatch(uint64_t hash, size_t slot) const;
  bool RecordsFit() const;
  bool PlainRecordsFit() const;

  const char* data_ = nullptr;
  const char* restarts_ = nullptr;
  const char* tags_ = nullptr;
  uint32_t count_ = 0;
  uint32_t restart_shift_ = 0;
};

// A position among a block's records.
class BlockCursor {
 public:
  BlockCursor() = default;
  BlockCursor(const BlockCursor&) = delete;

  // It is then at no record. The block's bytes must last while it is used.
  void Enter(const BlockView& block) {
    block_ = block;
    slot_ = block.count();
  }

  size_t count() const { return block_.count(); }
  size_t slot() const { return slot_; }
  // Lasts until the cursor moves.
  const Record& record() const { return record_; }
  // True only if this is the newest version of its key. It may be false even so.
  bool AtNewest() const { return at_newest_; }

  // Both require that there is such a record.
  void MoveTo(size_t slot);
  void Next() {
    ++slot_;
    if (block_.plain()) next_ = block_.Restart(slot_);
    Decode();
  }
  // The first slot that does not sort before that version. It moves there, unless that is count().
  size_t LowerBound(std::string_view key, Position at);

 private:
  // In place, since copying a record that was just written stalls the processor.
  void Decode() {
    const char* head = next_.head;
    const size_t key_code = TakeVarint(head);
    const size_t value_code = TakeVarint(head);
    record_.version = TakeVarint(head);
    record_.deadline = key_code >= kDeadlineMark ? TakeVarint(head) : 0;
    const size_t shared_size = block_.plain() ? 0 : TakeVarint(head);
    const std::string_view rest(head, key_code % kDeadlineMark);
    at_newest_ = shared_size > 0 ? !rest.empty() : rest != key_.view();
    key_.SetFrom(shared_size, rest);
    record_.key = key_.view();
    next_.head = head + rest.size();
    if (value_code == 0) return record_.value.reset();
    if (block_.plain()) next_.value = next_.head;
    record_.value.emplace(next_.value, value_code - 1);
    next_.value += value_code - 1;
  }

  BlockView block_;
  size_t slot_ = 0;
  BlockView::Place next_{};
  bool at_newest_ = false;
  Record record_;
  KeyBuffer key_;
};

// Whether the checksum is right and every record lies inside the block.
bool VerifyBlock(std::string_view bytes, uint64_t seed);

// Builds blocks in the caller's memory.
class BlockBuilder {
 public:
  // No less than a block that holds only this record.
  static size_t SizeAlone(const Record& record);

  // About the work of passing the record, in bytes.
  static size_t UsualSize(const Record& record) { return record.size() + 10; }

  void Start(char* out) { data_ = out; }
  // The key begins with exactly `shared_size` bytes of the last. Requires size() below 32 KiB.
  // Returns what the record takes in the block.
  size_t Add(const Record& record, size_t shared_size, uint64_t hash);
  // Pads the block to `size`, which is at least size(), and leaves the builder empty.
  void Finish(size_t size, uint64_t seed);

  size_t count() const { return tags_.size(); }
  bool empty() const { return tags_.empty(); }
  // If it were finished now; a multiple of the alignment.
  size_t size() const { return size_; }
  // With that record too, and not rounded up.
  size_t SizeWith(const Record& record, size_t shared_size) const;

 private:
  struct Restart {
    uint16_t head;
    uint16_t value;
  };

  bool at_restart() const;
  size_t exact_size() const;

  char* data_ = nullptr;
  size_t values_size_ = 0;
  size_t size_ = 0;
  Buffer heads_;
  std::vector<Restart> restarts_;
  std::vector<uint8_t> tags_;
};

inline size_t RoundUp(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

}  // namespace weir::store
