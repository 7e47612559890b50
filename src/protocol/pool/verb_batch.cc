#include "protocol/pool/verb_batch.h"

#include <algorithm>
#include <array>

#include "common/base/codec.h"
#include "common/base/copy.h"
#include "common/base/counter.h"
#include "protocol/pool/verb_format.h"

namespace weir::pool {
namespace {

Counter batches("weir_pool_batches_total", "Batches of verbs executed.");
Counter verbs("weir_pool_verbs_total", "One-sided verbs executed.");
Counter written_bytes("weir_pool_written_bytes_total", "Bytes taken in by WRITE verbs.");
Counter read_bytes("weir_pool_read_bytes_total", "Bytes handed out by READ verbs.");

std::span<char> MemoryOf(const Region& region) {
  return region.block ? *region.block : std::span<char>();
}

bool Fits(uint64_t offset, uint64_t size, size_t limit) {
  return offset <= limit && size <= limit - offset;
}

// A verb with its arguments.
struct Request {
  Verb verb = {};
  uint32_t age_ms = 0;
  Fixed64 handle;
  uint64_t offset = 0;
  uint64_t size = 0;
  std::string_view bytes;
  uint64_t expected = 0;
  uint64_t desired = 0;
};

bool Parse(Reader& batch, Request& request) {
  if (!batch(request.verb)) return false;
  if (request.verb == Verb{kBackdateCode} && !batch(request.age_ms, request.verb)) return false;
  if (!batch(request.handle)) return false;
  switch (request.verb) {
    case Verb::kRead:
      return batch(request.offset, request.size);
    case Verb::kWrite:
      return batch(request.offset, request.bytes);
    case Verb::kCompareAndSwap:
      return batch(request.offset, request.expected, request.desired);
    case Verb::kFlush:
      break;
  }
  return false;
}

class Execution {
 public:
  Execution(Regions& regions, std::string_view batch, Instant now, Buffer& results)
      : regions_(regions), batch_(batch), now_(now), results_(results) {}

  bool Run() {
    while (!batch_.done()) {
      if (!RunGroup()) return false;
    }
    batches.Add();
    verbs.Add(verb_count_);
    written_bytes.Add(written_size_);
    if (read_size_ > 0) read_bytes.Add(read_size_);
    return true;
  }

 private:
  static constexpr size_t kGroupSize = 16;

  // Most verbs are for different regions, whose cache misses a group takes side by side.
  bool RunGroup() {
    std::array<Request, kGroupSize> requests;
    std::array<Regions::Target, kGroupSize> targets;
    size_t count = 0;
    bool well_formed = true;
    for (; count < kGroupSize && !batch_.done(); ++count) {
      well_formed = ++verb_count_ <= kBatchVerbsMax && Parse(batch_, requests[count]);
      if (!well_formed) break;
      targets[count] = {requests[count].handle, requests[count].offset,
                        requests[count].bytes.size()};
    }
    regions_.Prefetch(std::span(targets).first(count));
    for (const Request& request : std::span(requests).first(count)) {
      RunVerb(request);
      ++executed_count_;
    }
    return well_formed;
  }

  void RunVerb(const Request& request) {
    used_at_ = now_ - request.age_ms * 1ms;
    switch (request.verb) {
      case Verb::kRead:
        return Read(request.handle, request.offset, request.size);
      case Verb::kWrite:
        return Write(request.handle, request.offset, request.bytes);
      case Verb::kCompareAndSwap:
        return CompareAndSwap(request.handle, request.offset, request.expected, request.desired);
      case Verb::kFlush:
        break;
    }
  }

  void Read(Handle handle, uint64_t offset, uint64_t size) {
    Access(handle, [&](Region& region) {
      const size_t limit = region.on_append ? region.filled.load() : MemoryOf(region).size();
      if (!Fits(offset, size, limit) || !Fits(read_size_, size, kTransferSizeMax)) return false;
      read_size_ += size;
      if (size > 0) List(VerbStatus::kOk, std::string_view(MemoryOf(region).data() + offset, size));
      return true;
    });
  }

  void Write(Handle handle, uint64_t offset, std::string_view bytes) {
    Access(handle, [&](Region& region) {
      if (!Fits(offset, bytes.size(), MemoryOf(region).size())) return false;
      if (region.on_append && offset != region.filled) return false;
      char* place = MemoryOf(region).data() + offset;
      CopyBytes(bytes, place);
      if (region.accepts && !region.accepts({place, bytes.size()})) {
        List(VerbStatus::kRejected);
        return true;
      }
      written_size_ += bytes.size();
      if (region.on_append && !bytes.empty()) {
        region.filled.store(offset + bytes.size(), std::memory_order_release);
        region.on_append(region.block, {place, bytes.size()});
      }
      return true;
    });
  }

  void CompareAndSwap(Handle handle, uint64_t offset, uint64_t expected, uint64_t desired) {
    Access(handle, [&](Region& region) {
      if (region.on_append || offset % sizeof desired != 0) return false;
      if (!Fits(offset, sizeof desired, MemoryOf(region).size())) return false;
      char* word = MemoryOf(region).data() + offset;
      const auto previous = Load<uint64_t>(word);
      if (previous == expected) Save(word, desired);
      List(VerbStatus::kOk, previous);
      return true;
    });
  }

  template <class... Values>
  void List(VerbStatus status, const Values&... values) {
    Encode(results_, executed_count_, status, values...);
  }

  // `verb` lists any result of its own, or returns false if it is out of bounds.
  template <class Body>
  void Access(Handle handle, Body verb) {
    bool in_bounds = false;
    const auto use = [&](Region& region) {
      region.used_at = std::max(region.used_at, used_at_);
      in_bounds = verb(region);
    };
    if (!regions_.Access(handle, use)) {
      List(VerbStatus::kRevoked);
    } else if (!in_bounds) {
      List(VerbStatus::kOutOfBounds);
    }
  }

  Regions& regions_;
  Reader batch_;
  const Instant now_;
  Instant used_at_;  // As the present verb has it.
  Buffer& results_;
  size_t verb_count_ = 0;
  size_t executed_count_ = 0;
  size_t read_size_ = 0;
  size_t written_size_ = 0;
};

}  // namespace

BatchOutcome ExecuteBatch(Regions& regions, std::string_view frame, Instant now, Buffer& results) {
  uint8_t version = 0;
  std::string_view batch;
  bool flushes = false;
  if (!Decode(frame, version, batch, flushes) || version != kVerbFormatVersion ||
      !Execution(regions, batch, now, results).Run()) {
    return BatchOutcome::kMalformed;
  }
  return flushes ? BatchOutcome::kAwaitsDisk : BatchOutcome::kDone;
}

}  // namespace weir::pool
