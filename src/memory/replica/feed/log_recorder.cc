#include "memory/replica/feed/log_recorder.h"

#include "common/base/check.h"
#include "memory/replica/node.h"
#include "protocol/wire/operations.h"

namespace weir::replica {
namespace {

bool HasOutcomeWithValue(const log::Record& join) {
  log::Join body;
  log::RetryTable::Image retries;
  return Decode(join.body(), body) && Decode(body.retries, retries) &&
         log::RetryTable(retries).HighestWith(wire::OutcomesHoldValue, UINT64_MAX) != 0;
}

// A decision holds values of other groups, which a purge of those must remove too.
void AddGroupsOfParts(const log::Record& record, Bounds& keys) {
  log::EntryCoder coder(record.kind());
  for (Reader reader(record.body()); !reader.done();) {
    log::Entry entry;
    WEIR_CHECK(coder.Get(reader, entry));
    for (log::Mutation mutation; entry.write.mutation_count-- > 0;) WEIR_CHECK(reader(mutation));
    if (entry.kind != log::Entry::Kind::kDecide) continue;
    for (Reader deliveries(entry.bodies); !deliveries.done();) {
      std::string_view bytes;
      log::Delivery delivery;
      WEIR_CHECK(deliveries(bytes) && Decode(bytes, delivery));
      const std::string_view group = GroupOf(wire::FirstKeyOf(delivery.operations));
      if (group < keys.start) keys.start = group;
      if (!keys.end.empty() && std::string_view(keys.end).substr(0, group.size()) <= group)
        keys.end = PrefixEnd(std::string(group));
    }
  }
}

}  // namespace

void LogRecorder::Record(const log::Record& record, const pool::Block& block,
                         const log::RangeState& state) {
  if (stream_ != 0) archive_.Append(piece_, record.bytes(), block);
  if (stream_ != 0 && record.kind() == log::Kind::kEntries) AddGroupsOfParts(record, keys_);
  if (record.kind() == log::Kind::kJoin) {
    if (keys_.EndsBefore(state.range.bounds.end)) keys_.end = state.range.bounds.end;
    // Splits copy retry tables, so that value may be any key's, and any purge must remove it.
    if (HasOutcomeWithValue(record)) keys_ = {};
    Link(record, state);
  }
  retention_ms_ = std::max(retention_ms_, state.feed.times.retention_ms);
  if (state.feed.stream() == stream_) return;
  const log::StreamId ended = stream_;
  Restart(state);
  // Readers of keys that were split off may still need what came before.
  const auto& splits = state.history.splits;
  if (ended != 0) archive_.Drop(ended, splits.empty() ? 0 : splits.back().start);
}

void LogRecorder::Link(const log::Record& join, const log::RangeState& state) {
  log::Join body;
  if (!Decode(join.body(), body) || body.feed.stream() == 0) return;
  const std::string link = LinkRecord({state.feed.stream(), state.position()}, state.time);
  const pool::Block block = HeapBlock(link.size());
  const LogArchive::PieceId piece =
      archive_.Begin(range_, body.feed.stream(), wire::FeedPlace::kSealed);
  archive_.Append(piece, {block->data(), link.copy(block->data(), link.size())}, block);
  // It names no key.
  archive_.Close(piece, {"-", "-"}, state.feed.times.retention_ms);
}

void LogRecorder::Restart(const log::RangeState& state) {
  Stop();
  stream_ = state.feed.stream();
  if (stream_ == 0) return;
  piece_ = archive_.Begin(range_, stream_, state.position());
  keys_ = state.range.bounds;
  retention_ms_ = state.feed.times.retention_ms;
}

void LogRecorder::Stop() {
  if (std::exchange(stream_, 0) != 0) archive_.Close(piece_, keys_, retention_ms_);
}

}  // namespace weir::replica
