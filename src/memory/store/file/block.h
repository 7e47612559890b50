#pragma once

// A block of a sorted file: records, padding, each record's offset and one byte of its key's hash,
// their count, and a checksum. docs/formats/sorted-files.md has the details.

#include <vector>

#include "common/base/rows.h"
#include "memory/store/record.h"

namespace weir::store {

inline constexpr size_t kBlockAlignment = 16;

// Reads a block that was built here or has passed VerifyBlock().
class BlockView {
 public:
  BlockView() = default;
  explicit BlockView(std::string_view bytes);

  static void PrefetchTrailer(std::string_view bytes);
  // The first record that Find() will look at.
  void PrefetchMatch(uint64_t hash) const;
  // Of all records, or of some if they are many.
  void PrefetchKeys() const;

  size_t count() const { return count_; }

  Record operator[](size_t slot) const {
    Record record;
    Decode(slot, record);
    return record;
  }
  // A cursor uses this, since copying a record that was just written stalls the processor.
  void Decode(size_t slot, Record& record) const {
    const char* next = data_ + OffsetOf(slot);
    const size_t key_code = TakeVarint(next);
    const size_t value_code = TakeVarint(next);
    const size_t key_size = key_code % kDeadlineMark;
    record.version = TakeVarint(next);
    record.deadline = key_code >= kDeadlineMark ? TakeVarint(next) : 0;
    record.key = {next, key_size};
    if (value_code != 0) {
      record.value.emplace(next + key_size, value_code - 1);
    } else {
      record.value.reset();
    }
  }

  // The key's newest version up to `at`.
  std::optional<Record> Find(std::string_view key, uint64_t hash, Position at) const;
  // The first slot that does not sort before that version.
  size_t LowerBound(std::string_view key, Position at) const;

 private:
  size_t OffsetOf(size_t slot) const { return Load<uint16_t>(offsets_ + slot * sizeof(uint16_t)); }

  // From `slot` on, the first whose key may have that hash; at least count() if there is none.
  size_t NextMatch(uint64_t hash, size_t slot) const;

  const char* data_ = nullptr;
  const char* offsets_ = nullptr;
  size_t count_ = 0;
};

// Whether the checksum is right and every record lies inside the block.
bool VerifyBlock(std::string_view bytes, uint64_t seed);

// Builds blocks in the caller's memory.
class BlockBuilder {
 public:
  // No less than a block that holds only this record.
  static size_t SizeAlone(const Record& record);

  // About what the record adds to a block.
  static size_t UsualSize(const Record& record) { return record.size() + 10; }

  void Start(char* out) { data_ = out; }
  // Requires size() below 64 KiB.
  void Add(const Record& record, uint64_t hash);
  // Pads the block to `size`, which is at least size(), and leaves the builder empty.
  void Finish(size_t size, uint64_t seed);

  bool empty() const { return offsets_.empty(); }
  // If it were finished now; a multiple of the alignment.
  size_t size() const;
  // With that record too, and not rounded up.
  size_t SizeWith(const Record& record) const;

 private:
  char* data_ = nullptr;
  size_t used_ = 0;
  std::vector<uint16_t> offsets_;
  std::vector<uint8_t> tags_;
};

inline size_t RoundUp(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

}  // namespace weir::store
