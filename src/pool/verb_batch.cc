#include "pool/verb_batch.h"

#include "base/codec.h"
#include "base/counter.h"
#include "pool/verb_format.h"

namespace weir::pool {
namespace {

Counter batches("weir_pool_batches_total", "Batches of verbs executed.");
Counter verbs("weir_pool_verbs_total", "One-sided verbs executed.");
Counter written_bytes("weir_pool_written_bytes_total", "Bytes taken in by WRITE verbs.");
Counter read_bytes("weir_pool_read_bytes_total", "Bytes handed out by READ verbs.");

std::span<char> BytesOf(const Region& region) {
  return region.block ? *region.block : std::span<char>();
}

bool Fits(uint64_t offset, uint64_t size, size_t limit) {
  return offset <= limit && size <= limit - offset;
}

// Each verb's method reads its arguments and appends its result; false means malformed.
class Execution {
 public:
  Execution(Regions& regions, std::string_view batch, Buffer& results)
      : regions_(regions), batch_(batch), results_(results) {}

  BatchOutcome Run() {
    size_t verb_count = 0;
    for (; !batch_.done(); ++verb_count) {
      if (verb_count == kBatchVerbsMax || !RunVerb()) return BatchOutcome::kMalformed;
    }
    batches.Add();
    verbs.Add(verb_count);
    written_bytes.Add(written_size_);
    if (read_size_ > 0) read_bytes.Add(read_size_);
    return awaits_disk_ ? BatchOutcome::kAwaitsDisk : BatchOutcome::kDone;
  }

 private:
  bool RunVerb() {
    Verb verb = {};
    Fixed64 handle;
    if (!batch_(verb, handle)) return false;
    switch (verb) {
      case Verb::kRead:
        return Read(handle);
      case Verb::kWrite:
        return Write(handle);
      case Verb::kCompareAndSwap:
        return CompareAndSwap(handle);
      case Verb::kFlush:
        return Flush(handle);
    }
    return false;
  }

  bool Read(Handle handle) {
    uint64_t offset = 0;
    uint64_t size = 0;
    if (!batch_(offset, size)) return false;
    Access(handle, [&](Region& region) {
      const size_t limit = region.on_append ? region.filled.load() : BytesOf(region).size();
      if (!Fits(offset, size, limit) || !Fits(read_size_, size, kTransferSizeMax)) return false;
      read_size_ += size;
      Encode(results_, VerbStatus::kOk, std::string_view(BytesOf(region).data() + offset, size));
      return true;
    });
    return true;
  }

  bool Write(Handle handle) {
    uint64_t offset = 0;
    std::string_view bytes;
    if (!batch_(offset, bytes)) return false;
    Access(handle, [&](Region& region) {
      if (!Fits(offset, bytes.size(), BytesOf(region).size())) return false;
      if (region.on_append && offset != region.filled) return false;
      char* place = BytesOf(region).data() + offset;
      bytes.copy(place, bytes.size());
      written_size_ += bytes.size();
      if (region.on_append && !bytes.empty()) {
        region.filled.store(offset + bytes.size(), std::memory_order_release);
        region.on_append(region.block, {place, bytes.size()});
      }
      Encode(results_, VerbStatus::kOk);
      return true;
    });
    return true;
  }

  bool CompareAndSwap(Handle handle) {
    uint64_t offset = 0;
    uint64_t expected = 0;
    uint64_t desired = 0;
    if (!batch_(offset, expected, desired)) return false;
    Access(handle, [&](Region& region) {
      if (region.on_append || offset % sizeof desired != 0) return false;
      if (!Fits(offset, sizeof desired, BytesOf(region).size())) return false;
      char* word = BytesOf(region).data() + offset;
      const auto previous = Load<uint64_t>(word);
      if (previous == expected) Save(word, desired);
      Encode(results_, VerbStatus::kOk, previous);
      return true;
    });
    return true;
  }

  bool Flush(Handle handle) {
    Access(handle, [&](Region& /*region*/) {
      awaits_disk_ = true;
      Encode(results_, VerbStatus::kOk);
      return true;
    });
    return true;
  }

  // `verb` appends its own result, or returns false if it is out of bounds.
  template <class Body>
  void Access(Handle handle, Body verb) {
    bool in_bounds = false;
    if (!regions_.Access(handle, [&](Region& region) { in_bounds = verb(region); })) {
      Encode(results_, VerbStatus::kRevoked);
    } else if (!in_bounds) {
      Encode(results_, VerbStatus::kOutOfBounds);
    }
  }

  Regions& regions_;
  Reader batch_;
  Buffer& results_;
  size_t read_size_ = 0;
  size_t written_size_ = 0;
  bool awaits_disk_ = false;
};

}  // namespace

BatchOutcome ExecuteBatch(Regions& regions, std::string_view frame, Buffer& results) {
  uint8_t version = 0;
  std::string_view batch;
  if (!Decode(frame, version, batch) || version != kVerbFormatVersion) {
    return BatchOutcome::kMalformed;
  }
  return Execution(regions, batch, results).Run();
}

}  // namespace weir::pool
