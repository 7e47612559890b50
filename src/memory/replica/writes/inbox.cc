#include "memory/replica/writes/inbox.h"

#include <algorithm>
#include <bit>

#include "common/base/counter.h"
#include "memory/replica/restart/stored.h"

namespace weir::replica {
namespace {

using wire::Priority;
using wire::Shortage;

constexpr auto kLog = pool::Arena::Use::kLog;
constexpr size_t kSegmentCountMax = 64;
constexpr size_t kPrefetchedSizeMax = 4 * kKiB;
// Puts are paced from the first share of the budget on, and end at the second. The rest is kept
// for erasures, and records that are logged already may take a little more than all.
constexpr double kPacedPressure = 0.65;
constexpr double kFullPressure = 0.9;
constexpr size_t kLoggedReserve = 16 * kMiB;
// A range's own memtables count so much more against it, so that one that cannot be flushed is
// stopped before the others are.
constexpr double kOwnWeight = 0.15;

Counter refusals("weir_replica_grants_refused_total", "Requests for a segment that found no room");
Counter delays("weir_replica_grants_paced_total", "Requests for a segment that were slowed down");

}  // namespace

bool Inbox::IndexesOverflow() const {
  return node_.environment.arena.heap_bytes(pool::Arena::Use::kFiles) >
         node_.options.index_memory_size;
}

GrantPacer::Strain Inbox::Strain(uint64_t unflushed_bytes) const {
  constexpr double kPacedShare = kFullPressure - kPacedPressure;
  const auto budget = static_cast<double>(node_.environment.arena.budget(kLog));
  const double pressure =
      node_.unsaved_log_pressure() + kOwnWeight * static_cast<double>(unflushed_bytes) / budget;
  return {.pool = (pressure - kPacedPressure) / kPacedShare,
          .pool_bytes = kPacedShare * budget / static_cast<double>(node_.replica_count()),
          .backlog = node_.backlog};
}

size_t Inbox::OrdinarySize(size_t size_wanted) const {
  const size_t budget = node_.environment.arena.budget(kLog);
  // A segment is freed only with the last memtable in it, so it must be small beside one.
  const size_t size = std::min({size_wanted, std::bit_floor(node_.options.memtable_size / 4),
                                budget / 256, std::bit_floor(pacer_.size_max())});
  // An idle range keeps a segment, which no flush can free. Together they must leave room.
  const size_t share = std::bit_floor(budget / 4 / node_.replica_count());
  return std::max(size, std::clamp(share, kSyncReserve, wire::kSegmentSizeMin));
}

pool::Block Inbox::Allocate(size_t size, Priority priority) const {
  pool::Arena& arena = node_.environment.arena;
  const size_t budget = arena.budget(kLog);
  switch (priority) {
    case Priority::kPut:
    case Priority::kModestPut:
      return arena.AllocateUpTo(static_cast<size_t>(kFullPressure * static_cast<double>(budget)),
                                size, kLog);
    case Priority::kErase:
      return node_.disk_exhausted ? nullptr : arena.Allocate(size, kLog);
    default:
      return arena.AllocateUpTo(budget + kLoggedReserve, size, kLog);
  }
}

wire::Room Inbox::Grant(const wire::Grant& request, Instant now, uint64_t unflushed_bytes,
                        Task on_news) {
  if (segments_.size() >= kSegmentCountMax) return {.shortage = Shortage::kPace};
  const GrantPacer::Strain strain = Strain(unflushed_bytes);
  pacer_.Update(now, strain);
  const size_t ordinary_size = OrdinarySize(request.size_wanted);
  const size_t size = std::max(ordinary_size, request.size_needed);

  wire::Room room;
  auto region = std::make_shared<pool::Region>();
  if (node_.disk_refuses_puts()) {
    room.shortage = Shortage::kDisk;
  } else if (IndexesOverflow()) {
    room.shortage = Shortage::kPool;
  } else {
    const bool paced = strain.pool < 1 && (strain.backlog >= 1 || pacer_.pause() > 0us);
    if (strain.pool < 1 && (!paced || request.priority == Priority::kModestPut)) {
      region->block = Allocate(size, Priority::kPut);
      if (region->block == nullptr && node_.saved_log_bytes > 0) node_.hurry_job_scheduler();
    }
    if (paced || region->block == nullptr)
      room.shortage = paced ? Shortage::kPace : Shortage::kPool;
  }
  if (room.shortage != Shortage::kNone) {
    (room.shortage == Shortage::kPace ? delays : refusals).Add();
    node_.wake_job_scheduler();
    if (request.priority >= Priority::kErase) region->block = Allocate(size, request.priority);
  }
  if (region->block == nullptr && request.size_wanted == 0 && segments_.empty()) {
    region->block = HeapBlock(kSyncReserve);
  }
  if (region->block != nullptr && strain.pool < 1) pacer_.Charge(region->block->size());
  room.pause_us = static_cast<uint32_t>(pacer_.pause() / 1us);
  if (region->block == nullptr) return room;

  region->accepts = [this](std::string_view records) { return Accept(records); };
  if (segments_.empty()) on_news_ = std::move(on_news);
  region->context = this;
  const uint64_t number = ++granted_count_;
  region->on_append = [this, number](const pool::Block& block, std::string_view bytes) {
    if (number > written_number_) written_number_ = number;
    const size_t before = news_size_.fetch_add(bytes.size());
    if (before == 0 || (before < kMuch && before + bytes.size() >= kMuch)) on_news_();
    node_.journal->Enqueue({range_, static_cast<uint8_t>(EntryKind::kRecords), bytes}, block);
  };
  const bool single = size > std::max(ordinary_size, wire::kLargeRecordSize);
  room.segment = {node_.regions->Register(region), region->block->size(), single};
  segments_.push_back({number, *room.segment, std::move(region)});
  return room;
}

bool Inbox::Accept(std::string_view records) {
  log::Point end = end_;
  while (!records.empty()) {
    const std::optional<log::Record> record = log::Record::Peek(records);
    if (!record || !record->Follows(range_, end)) return false;
    end = record->end();
    records.remove_prefix(record->bytes().size());
  }
  end_ = end;
  return true;
}

void Inbox::Drain(absl::FunctionRef<void(std::string_view, const pool::Block&)> take) {
  news_size_.exchange(0);
  while (!segments_.empty()) {
    // Looked at first: once a later segment has been written, this one has all it will get.
    const bool moved_on = written_number_ > segments_.front().number;
    const pool::Region& region = *segments_.front().region;
    const size_t filled = region.filled;
    // Short records would each miss the cache in turn.
    Prefetch(region.block->data(), std::min(filled - drained_, kPrefetchedSizeMax), drained_);
    if (filled > drained_) take({region.block->data() + drained_, filled - drained_}, region.block);
    drained_ = filled;
    const wire::Segment& segment = segments_.front().segment;
    if (!moved_on && filled < (segment.single ? 1 : segment.size)) return;
    Revoke(segment);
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
                [&](const Granted& granted) { Revoke(granted.segment); });
}

void Inbox::Revoke(const wire::Segment& segment) {
  used_at_ = std::max(used_at_, node_.regions->Revoke(segment.handle));
}

void Inbox::Clear() {
  segments_.clear();
  drained_ = 0;
}

}  // namespace weir::replica
