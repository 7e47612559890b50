#include "protocol/wire/feed_calls.h"

#include "common/base/hash.h"

namespace weir::wire {
namespace {

constexpr uint32_t kDatedFlag = 64;

}  // namespace

uint64_t EdgesOf(const Bounds& keys, const Bounds& within) {
  const std::string& end = keys.EndsBefore(within.end) ? keys.end : within.end;
  return Hash(std::max(keys.start, within.start)) ^ (end.empty() ? 0 : Hash(end));
}

std::optional<uint64_t> ReadFeed::CheckMarks(absl::FunctionRef<bool(uint64_t)> fits) const {
  if (from.mark != 0 && !fits(from.mark)) return std::nullopt;
  if (from.position != to || !until || until->mark == 0) return from.mark.value;
  return fits(until->mark) ? std::optional(until->mark.value) : std::nullopt;
}

void FeedEntry::PutTo(Writer& out) const {
  const bool is_dated = is_first && change.written_at_ms != 0;
  out(2 * static_cast<uint32_t>(change.kind) + (is_first ? 1 : 0) + (is_dated ? kDatedFlag : 0));
  if (is_dated) out(static_cast<UnixMs>(change.written_at_ms));
  if (is_first) out(offset, write_count, mark);
  out(change.key, change.kind == Change::Kind::kPut ? change.value : change.end,
      static_cast<UnixMs>(change.expires_at_ms));
}

bool FeedEntry::GetFrom(Reader& in) {
  uint8_t tag = 0;
  UnixMs time = 0;
  UnixMs written_at = 0;
  if (!in(tag) || ((tag & kDatedFlag) != 0 && !in(written_at))) return false;
  change = {.kind = static_cast<Change::Kind>((tag & ~kDatedFlag) / 2),
            .written_at_ms = static_cast<int64_t>(written_at)};
  is_first = tag % 2 != 0;
  if (change.kind > Change::Kind::kExpire || (is_first && !in(offset, write_count, mark)) ||
      !in(change.key, change.kind == Change::Kind::kPut ? change.value : change.end, time)) {
    return false;
  }
  change.expires_at_ms = static_cast<int64_t>(time);
  return true;
}

}  // namespace weir::wire
