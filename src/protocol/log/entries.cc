#include "protocol/log/entries.h"

namespace weir::log {

void EntryCoder::PutAny(Buffer& out, const Entry& entry) {
  using enum Entry::Kind;
  if (entry.sent_at != 0) Encode(out, kDated, entry.sent_at);
  const bool is_numbered = entry.kind == kClose && entry.write.number != 0;
  is_numbered ? Encode(out, kNumberedClose, entry.write.number) : Encode(out, entry.kind);
  switch (entry.kind) {
    case kWrite:
      return writes_.Put(out, entry.write);
    case kDecide:
      writes_.Put(out, entry.write);
      [[fallthrough]];
    case kOpen:
      return Encode(out, entry.bodies);
    case kClose:
    case kNumberedClose:
      return Encode(out, entry.id, entry.write.mutation_count);
    case kForget:
      return Encode(out, entry.id);
    case kDated:
      WEIR_CHECK(false);
  }
}

bool EntryCoder::GetAny(Reader& reader, Entry& entry) {
  using enum Entry::Kind;
  if (!reader(entry.kind) || (entry.kind == kDated && !reader(entry.sent_at, entry.kind)))
    return false;
  switch (entry.kind) {
    case kWrite:
      return writes_.Get(reader, entry.write);
    case kDecide:
      return writes_.Get(reader, entry.write) && reader(entry.bodies);
    case kOpen:
      return reader(entry.bodies);
    case kNumberedClose:
      entry.kind = kClose;
      return reader(entry.write.number, entry.id, entry.write.mutation_count);
    case kClose:
      return reader(entry.id, entry.write.mutation_count);
    case kForget:
      return reader(entry.id);
    case kDated:
      break;
  }
  return false;
}

}  // namespace weir::log
