#include "replica/inbox.h"

#include <algorithm>
#include <bit>

#include "base/counter.h"
#include "replica/stored.h"

namespace weir::replica {
namespace {

constexpr size_t kSegmentCountMax = 64;
// Above this, segments are made just large enough, so that the rest of the pool goes round.
constexpr double kThriftyPressure = 0.75;

Counter refusals("weir_replica_grants_refused_total", "Requests for a segment that found no room");

}  // namespace

std::optional<wire::Segment> Inbox::Grant(size_t size_needed, size_t size_wanted, Task on_news) {
  const size_t budget = node_.environment.arena.budget(pool::Arena::Use::kLog);
  // A segment is freed only with the last memtable in it, so it must be small beside one.
  size_t size =
      std::min({size_wanted, std::bit_floor(node_.options.memtable_size / 4), budget / 256});
  if (node_.log_pressure() > kThriftyPressure) size /= 8;
  const bool for_one_record = size_needed > std::max(size, wire::kLargeRecordSize);
  // An idle range keeps a segment, which no flush can free. Together they must leave room.
  const size_t share = std::bit_floor(budget / 4 / node_.replica_count());
  size = std::max({size, size_needed, std::clamp(share, kSyncReserve, wire::kSegmentSizeMin)});

  auto region = std::make_shared<pool::Region>();
  if (!node_.disk_full && segments_.size() < kSegmentCountMax) {
    region->block = node_.environment.arena.Allocate(size, pool::Arena::Use::kLog);
  }
  if (region->block == nullptr && size_wanted == 0 && segments_.empty()) {
    region->block = HeapBlock(kSyncReserve);
  }
  if (region->block == nullptr) {
    refusals.Add();
    node_.wake_upkeep();
    return std::nullopt;
  }
  region->on_append = [this, on_news = std::move(on_news)](const pool::Block& block,
                                                           std::string_view bytes) mutable {
    if (!has_news_.exchange(true)) on_news();
    node_.journal->Append({range_, static_cast<uint8_t>(EntryKind::kRecords), bytes}, block);
  };
  const wire::Segment segment{node_.regions->Register(region),
                              for_one_record ? size_needed : region->block->size()};
  segments_.push_back({segment.handle, segment.size, std::move(region)});
  return segment;
}

void Inbox::Drain(absl::FunctionRef<void(std::string_view, const pool::Block&)> take) {
  has_news_.exchange(false);
  while (!segments_.empty()) {
    // Looked at first: once a later segment has been written, this one has all it will get.
    const bool moved_on =
        std::any_of(segments_.begin() + 1, segments_.end(),
                    [](const Granted& later) { return later.region->filled > 0; });
    const pool::Region& region = *segments_.front().region;
    const size_t filled = region.filled;
    if (filled > drained_) take({region.block->data() + drained_, filled - drained_}, region.block);
    drained_ = filled;
    if (!moved_on && filled < segments_.front().size) return;
    node_.regions->Revoke(segments_.front().handle);
    segments_.pop_front();
    drained_ = 0;
  }
}

void Inbox::Peek(absl::FunctionRef<void(std::string_view)> visit) const {
  size_t from = drained_;
  for (const Granted& segment : segments_) {
    const pool::Region& region = *segment.region;
    visit(std::string_view(region.block->data(), region.filled).substr(std::exchange(from, 0)));
  }
}

void Inbox::Revoke() {
  // Newest first, so that no WRITE can land after one before it has failed.
  std::for_each(segments_.rbegin(), segments_.rend(),
                [&](const Granted& segment) { node_.regions->Revoke(segment.handle); });
}

void Inbox::Clear() {
  segments_.clear();
  drained_ = 0;
}

}  // namespace weir::replica
