#include "protocol/wire/batches.h"

#include "common/base/zigzag.h"

#include <cstring>

namespace weir::wire {
namespace {

// An item's first byte holds its flags, and says which other fields follow.
enum WriteFlag : uint8_t {
  kHasFloor = 1,
  kHasAfter = 2,
  kHasParty = 4,
  kHasDeadline = 8,
  kIsOverdue = 16,
  kInDoubt = 32,
  kWithdrawn = 64,
  kInsists = 128,
};
enum ReadFlag : uint8_t {
  kPresenceOnly = 1,
  kForWrite = 2,
  kHasReadingParty = 4,
  kHasStamp = 8,
  kUnchanged = 16,
};

// Writes one item, with a single look at the buffer's room.
class ItemOut {
 public:
  ItemOut(Buffer& out, std::string_view last_field)
      : out_(out),
        last_field_(last_field),
        start_(out.Reserve(8 * kVarintSizeMax + last_field.size())) {}

  void Flag(uint8_t flag, bool is_set) { flags_ |= is_set ? flag : 0; }
  void Number(uint64_t number) { next_ = PutVarint(next_, number); }
  void NumberIf(uint8_t flag, bool is_set, uint64_t number) {
    Flag(flag, is_set);
    if (is_set) Number(number);
  }
  void FixedIf(uint8_t flag, bool is_set, uint64_t number) {
    Flag(flag, is_set);
    Save(next_, number);
    next_ += is_set ? sizeof number : 0;
  }
  void Finish() {
    Save(start_, flags_);
    Number(last_field_.size());
    if (!last_field_.empty()) std::memcpy(next_, last_field_.data(), last_field_.size());
    out_.Commit(next_ + last_field_.size() - start_);
  }

 private:
  Buffer& out_;
  std::string_view last_field_;
  char* start_;
  char* next_ = start_ + sizeof(uint8_t);
  uint8_t flags_ = 0;
};

bool GetFlags(Reader& reader, uint8_t& flags) {
  const std::string_view rest = reader.rest();
  if (rest.size() < sizeof flags) return false;
  flags = Load<uint8_t>(rest.data());
  reader = Reader(rest.substr(sizeof flags));
  return true;
}

bool GetFixed(Reader& reader, uint64_t& number) {
  Fixed64 fixed;
  if (!reader(fixed)) return false;
  number = fixed;
  return true;
}

}  // namespace

void WriteBatch::Item::Put(Buffer& out, Context& last) const {
  const uint64_t floor = number - floor_distance;
  ItemOut item(out, operations);
  item.Number(ZigZag(number - last.number));
  item.NumberIf(kHasFloor, floor != last.floor, floor_distance);
  item.NumberIf(kHasAfter, after_distance != 0, after_distance);
  item.FixedIf(kHasParty, party != last.party, party);
  item.NumberIf(kHasDeadline, deadline != last.deadline, ZigZag(deadline - last.deadline));
  item.NumberIf(kIsOverdue, overdue_us != 0, overdue_us);
  item.Flag(kInDoubt, in_doubt);
  item.Flag(kWithdrawn, withdrawn);
  item.Flag(kInsists, insists);
  item.Finish();
  last = {number, floor, party, deadline};
}

bool WriteBatch::Item::Get(Reader& reader, Context& last) {
  uint8_t flags = 0;
  uint64_t step = 0;
  if (!GetFlags(reader, flags) || !reader(step)) return false;
  number = last.number + UnZigZag(step);
  floor_distance = number - last.floor;
  party = last.party;
  step = 0;
  if (((flags & kHasFloor) != 0 && !reader(floor_distance)) ||
      ((flags & kHasAfter) != 0 && !reader(after_distance)) ||
      ((flags & kHasParty) != 0 && !GetFixed(reader, party)) ||
      ((flags & kHasDeadline) != 0 && !reader(step)) ||
      ((flags & kIsOverdue) != 0 && !reader(overdue_us))) {
    return false;
  }
  deadline = last.deadline + UnZigZag(step);
  in_doubt = (flags & kInDoubt) != 0;
  withdrawn = (flags & kWithdrawn) != 0;
  insists = (flags & kInsists) != 0;
  last = {number, number - floor_distance, party, deadline};
  return reader(operations);
}

void GetBatch::Item::Put(Buffer& out, Context& last) const {
  ItemOut item(out, key);
  item.FixedIf(kHasReadingParty, party != last.party, party);
  item.NumberIf(kHasStamp, at != kLatest, at.epoch);
  item.NumberIf(kHasStamp, at != kLatest, at.position);
  item.Flag(kUnchanged, unchanged);
  item.Flag(kPresenceOnly, presence_only);
  item.Finish();
  last.party = party;
}

bool GetBatch::Item::Get(Reader& reader, Context& last) {
  uint8_t flags = 0;
  if (!GetFlags(reader, flags) ||
      (flags & ~(kHasReadingParty | kHasStamp | kUnchanged | kPresenceOnly)) != 0 ||
      ((flags & kHasReadingParty) != 0 && !GetFixed(reader, last.party)) ||
      ((flags & kHasStamp) != 0 && !reader(at))) {
    return false;
  }
  party = last.party;
  unchanged = (flags & kUnchanged) != 0;
  presence_only = (flags & kPresenceOnly) != 0;
  return reader(key);
}

void LookupBatch::Item::Put(Buffer& out, Context& /*last*/) const {
  ItemOut item(out, key);
  item.Number(slack);
  item.Flag(kPresenceOnly, presence_only);
  item.Flag(kForWrite, for_write);
  item.Finish();
}

bool LookupBatch::Item::Get(Reader& reader, Context& /*last*/) {
  uint8_t flags = 0;
  if (!GetFlags(reader, flags) || (flags & ~(kPresenceOnly | kForWrite)) != 0) return false;
  presence_only = (flags & kPresenceOnly) != 0;
  for_write = (flags & kForWrite) != 0;
  return reader(slack, key);
}

}  // namespace weir::wire
