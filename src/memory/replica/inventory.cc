#include "memory/replica/inventory.h"

#include <fmt/core.h>

#include "memory/replica/replica.h"

#include "common/io/security/refused_file.h"

namespace weir::replica {
namespace {

using Use = pool::Arena::Use;

constexpr Duration kUpdatePeriod = 1s;
// Far beyond what a busy disk takes for one call.
constexpr Duration kHungAfter = 10s;

Gauge pool_used("weir_pool_used_bytes", "Pool memory in use, by logs or by cached files", "use");
Gauge pool_limit("weir_pool_limit_bytes", "The pool's budget for logs, and for cached files",
                 "use");
Gauge disk_used("weir_replica_disk_used_bytes", "Disk that files and the journal take");
Gauge disk_limit("weir_replica_disk_limit_bytes",
                 "The most that they may take: --disk-limit, or what the device leaves them");
Gauge disk_room("weir_replica_disk_room_bytes", "What can be written before puts are refused");
Gauge copies("weir_replica_copies", "Copies of ranges on this node, by their state", "state");
Gauge kept_notes("weir_witness_kept_notes", "Ranges of which this node keeps a note");
Gauge debt("weir_store_merge_debt_bytes", "What the merges that are due would read");
Gauge waiting("weir_store_memtables_waiting", "Sealed memtables that are not flushed yet");

const char* StateOf(const wire::ReplicaSummary& replica) {
  if (!replica.failure.empty()) return "failed";
  if (replica.standing != wire::Standing::kVoter) return "quarantined";
  return replica.damage.empty() ? "sound" : "damaged";
}

bool IsAskedFor(const Contents& contents, const wire::Inventory& request) {
  const Bounds& held = contents.state().range.bounds;
  const auto overlaps = [&](const Bounds& keys) {
    return held.Contains(keys.start) || keys.Contains(held.start);
  };
  return request.intervals.empty() || contents.may_widen() ||
         std::ranges::any_of(request.intervals, overlaps);
}

uint64_t WholeBytes(double bytes) { return static_cast<uint64_t>(std::clamp(bytes, 0.0, 0x1p53)); }

}  // namespace

std::string DiskTrouble(const Node& node) {
  if (const absl::Status failure = node.journal->failure(); !failure.ok()) {
    return "has failed: " + std::string(failure.message());
  }
  if (node.journal->deleted_below() > 0)
    return "has lost a journal file, whose writes are being saved";
  const Duration wait =
      std::max(node.environment.files.LongestWait(), node.environment.journal.LongestWait());
  return wait < kHungAfter ? ""
                           : fmt::format("hangs: a read or write has waited for {} s", wait / 1s);
}

wire::Inventory::Reply TakeInventory(Node& node, const wire::Inventory& request) {
  const pool::Arena& arena = node.environment.arena;
  wire::Inventory::Reply reply{
      .pool_bytes_used = arena.used(Use::kLog) + arena.used(Use::kFiles),
      .pool_bytes_max = arena.budget(Use::kLog) + arena.budget(Use::kFiles),
      .disk_bytes_used = node.disk_bytes(),
      .disk_bytes_max = node.options.disk_limit,
      .log_bytes_used = node.log_bytes(),
      .log_bytes_max = arena.budget(Use::kLog),
      .disk_bytes_usable = WholeBytes(node.disk_usable),
      .disk_bytes_for_puts = node.disk_refuses_puts() ? 0 : WholeBytes(node.disk_for_puts),
      .continuity = node.ContinuityWithDoubt(),
      .disk_trouble = DiskTrouble(node),
      .fetched_bytes = node.fetched_bytes,
      .lost_checkpoints = !node.engine->LostRanges().empty(),
      .level = node.environment.level(),
      .outvoted_count = node.outvoted_count,
      .refused_files = io::RefusedFile::All()};
  const auto add_forgotten = [&reply](RangeId range, std::string_view bytes) {
    reply.forgotten.push_back(range);
    const std::optional<log::RemovalMark> removal_mark = log::RemovalMark::Parse(bytes);
    if (!removal_mark) return;
    reply.departures.push_back(
        {range, removal_mark->epoch, removal_mark->commit, removal_mark->replicas});
  };
  for (Replica* replica : node.All()) {
    const std::lock_guard lock(*replica);
    if (replica->contents() != nullptr && IsAskedFor(*replica->contents(), request)) {
      reply.replicas.push_back(replica->Summary());
    }
    // It has no summary to say so, and may keep the journal from shrinking.
    if (replica->contents() == nullptr && !replica->failure().empty() &&
        reply.disk_trouble.empty()) {
      reply.disk_trouble = "has failed: " + replica->failure();
    }
    if (replica->forgotten() && request.intervals.empty()) {
      add_forgotten(replica->id(), replica->removal_mark());
    }
  }
  if (!request.intervals.empty()) return reply;
  // After the others, as one may come to rest meanwhile.
  for (const auto& [range, removal_mark] : node.RecentRemovalMarks())
    add_forgotten(range, removal_mark);
  reply.clock_gap = {node.steady_time.Gap()};
  reply.notes = {{node.notes.All(), node.journal->end(), node.journal->durable_end()}};
  return reply;
}

Gauges::Gauges(Node& node, io::Loop& loop) : node_(node), timer_(loop, [this] { Update(); }) {
  timer_.After(0s);
}

void Gauges::Update() {
  timer_.After(kUpdatePeriod);
  // An idle node would not measure its device, whose room the planner goes by.
  node_.wake_job_scheduler();
  const auto part = [this](Gauge& gauge) -> Gauge::Part& {
    return parts_.try_emplace(&gauge, gauge).first->second;
  };
  const wire::Inventory::Reply inventory = TakeInventory(node_);
  const pool::Arena& arena = node_.environment.arena;
  part(pool_used).SetAll({{"log", inventory.log_bytes_used}, {"files", arena.used(Use::kFiles)}});
  part(pool_limit).SetAll({{"log", inventory.log_bytes_max}, {"files", arena.budget(Use::kFiles)}});
  part(disk_used).Set(inventory.disk_bytes_used);
  part(disk_limit).Set(inventory.disk_bytes_usable);
  part(disk_room).Set(inventory.disk_bytes_for_puts);

  Gauge::Levels states = {{"sound", 0}, {"damaged", 0}, {"quarantined", 0}, {"failed", 0}};
  uint64_t debt_bytes = 0;
  uint64_t immutable_count = 0;
  for (const wire::ReplicaSummary& replica : inventory.replicas) {
    ++states[StateOf(replica)];
    debt_bytes += replica.debt_bytes;
    immutable_count += replica.immutable_memtables;
  }
  part(copies).SetAll(std::move(states));
  part(kept_notes).Set(inventory.notes.value.kept.size());
  part(debt).Set(debt_bytes);
  part(waiting).Set(immutable_count);
}

}  // namespace weir::replica
