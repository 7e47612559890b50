#include "replica/recovery.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/check.h"
#include "base/counter.h"
#include "base/format_version.h"
#include "replica/replica.h"
#include "store/file_set.h"

namespace weir::replica {
namespace {

constexpr char kCleanStopFile[] = "node-stopped-cleanly";

Counter gaps("weir_replica_journal_gaps_total", "Starts that found durable entries missing");

// Returns the highest journal offset that a checkpoint names.
absl::StatusOr<journal::Offset> RestoreCheckpoints(Node& node) {
  const Environment& environment = node.environment;
  std::vector<store::Engine::Recovered> recovered;
  auto engine = store::Engine::Open(
      node.files_disk, environment.arena, environment.flushers,
      {.file_size = node.options.memtable_size, .on_damage = [&node] { node.wake_upkeep(); }},
      recovered);
  WEIR_TRY(engine.status());
  node.engine = std::move(*engine);
  journal::Offset highest = 0;
  for (auto& [range, checkpoint] : recovered) {
    const std::string what = fmt::format("the checkpoint of range {:016x}", range);
    WEIR_TRY(CheckLeadingVersion(what + ": its note", checkpoint.note, CheckpointNote::kVersion));
    CheckpointNote note;
    if (!Decode(checkpoint.note, note)) return absl::DataLossError(what + " is malformed");
    WEIR_TRY(CheckLeadingVersion(what + ": its state", note.state, log::RangeState::kVersion));
    std::optional<log::RangeState> state = log::RangeState::Parse(note.state);
    if (state ? state->range.id != range || state->range.bounds != checkpoint.files->bounds
              : !note.state.empty()) {
      return absl::DataLossError(what + " is malformed, or is another range's");
    }
    highest = std::max(highest, note.replay_from);
    node.Obtain(range).Restore(note, std::move(state), std::move(checkpoint));
  }
  return highest;
}

// A gap counts where it was noticed, not where it lies: a replica may have rejoined in between.
absl::Status ReplayJournal(Node& node, journal::Offset offset_min) {
  const Environment& environment = node.environment;
  const Options& options = node.options;
  const size_t file_size =
      std::clamp(std::bit_floor(options.journal_size / 16), 64 * kKiB, 64 * kMiB);
  // The journal shrinks in bursts, as many replicas flush together, and then grows back.
  const size_t spare_count_max = options.journal_size / file_size / 2;
  journal::Offset gap_end = 0;  // Of the last gap that no entry has accounted for.
  const auto account = [&](journal::Offset offset, journal::Offset end) {
    for (Replica* replica : node.All()) replica->ReplayGap(offset, end);
    gap_end = 0;
  };
  auto journal = journal::Journal::Open(
      environment.journal, environment.journal_writer, environment.flushers,
      {file_size, offset_min, spare_count_max, /*skip_trimmed=*/!options.ack_disk,
       environment.journal_durable_end, [&node] { node.wake_upkeep(); }},
      [&](journal::Offset offset, const journal::Entry& entry) {
        journal::Offset end = 0;
        if (entry.kind == static_cast<uint8_t>(EntryKind::kGap) && Decode(entry.bytes, end)) {
          return account(offset, std::max(end, gap_end));
        }
        node.Obtain(entry.range).Replay(offset, entry);
      },
      [&](journal::Offset end) { gap_end = end; });
  WEIR_TRY(journal.status());
  node.journal = std::move(*journal);
  if (gap_end == 0) return absl::OkStatus();

  gaps.Add();
  spdlog::warn("the journal is damaged, old or gone: its replicas may have lost writes");
  const auto bytes = std::make_shared<std::string>(Encoded(gap_end));
  account(node.journal->end(), gap_end);
  node.journal->Append({0, static_cast<uint8_t>(EntryKind::kGap), *bytes}, bytes);
  return absl::OkStatus();
}

absl::StatusOr<bool> TakeCleanStopMark(io::Disk& disk) {
  const absl::Status removed = disk.Remove(kCleanStopFile);
  if (absl::IsNotFound(removed)) return false;
  WEIR_TRY(removed);
  WEIR_TRY(disk.Sync());
  return true;
}

}  // namespace

absl::Status Recover(Node& node) {
  const absl::StatusOr<journal::Offset> offset_min = RestoreCheckpoints(node);
  WEIR_TRY(offset_min.status());

  WEIR_TRY(ReplayJournal(node, *offset_min));
  // Last, or a start that is refused would make the stop look like a crash.
  const absl::StatusOr<bool> stopped_cleanly = TakeCleanStopMark(node.environment.files);
  WEIR_TRY(stopped_cleanly.status());
  // The journal may have made it anew, without what was copied from a peer since.
  for (const RangeId range : node.engine->LostRanges()) node.Obtain(range).MarkForgetful();
  if (!node.options.ack_disk && !*stopped_cleanly) {
    for (Replica* replica : node.All()) replica->MarkForgetful();
  }
  return absl::OkStatus();
}

absl::Status MarkCleanStop(io::Disk& disk) { return io::SaveSmallFile(disk, kCleanStopFile, ""); }

}  // namespace weir::replica
