#include "memory/replica/restart/recovery.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/base/format_version.h"
#include "common/base/hash.h"
#include "memory/replica/replica.h"
#include "memory/replica/restart/parallel_replay.h"
#include "memory/store/file_set.h"

namespace weir::replica {
namespace {

Counter gaps("weir_replica_journal_gaps_total", "Starts that found durable entries missing");
Counter losses("weir_replica_losses_noticed_total",
               "Starts that found that the node may have lost something");
Counter doubts("weir_replica_unvouched_starts_total",
               "Starts that lacked the evidence that the node's disks are not old ones");
Counter resumptions("weir_replica_resumptions_total", "Starts that resumed from a clean stop");

absl::StatusOr<std::pair<CheckpointNote, std::optional<log::RangeState>>> ParseNote(
    RangeId range, std::string_view encoded, const Bounds& bounds) {
  const std::string what = fmt::format("the checkpoint of range {:016x}", range);
  WEIR_TRY(CheckLeadingVersion(what + ": its note", encoded, CheckpointNote::kVersionMin,
                               CheckpointNote::kVersion));
  CheckpointNote note;
  if (!Decode(encoded, note)) return absl::DataLossError(what + " is malformed");
  WEIR_TRY(CheckLeadingVersion(what + ": its state", note.state, log::RangeState::kVersionMin,
                               log::RangeState::kVersion));
  std::optional<log::RangeState> state = log::RangeState::Parse(note.state);
  if (state ? state->range.id != range || state->range.bounds != bounds : !note.state.empty()) {
    return absl::DataLossError(what + " is malformed, or is another range's");
  }
  return std::pair(note, std::move(state));
}

// Returns the highest journal offset that a checkpoint names.
absl::StatusOr<journal::Offset> RestoreCheckpoints(Node& node, const DiskIdFile::Record& stored) {
  const Environment& environment = node.environment;
  std::vector<RangeId> expected(stored.ranges.begin(), stored.ranges.end());
  expected.insert(expected.end(), stored.lost_ranges.begin(), stored.lost_ranges.end());
  std::vector<store::Engine::Recovered> recovered;
  auto engine = store::Engine::Open(
      node.files_disk, environment.arena, environment.flushers,
      {.file_size = node.options.memtable_size,
       .may_pack =
           [&node] {
             return node.options.compresses && node.environment.level() >= store::kPackingLevel;
           },
       .on_damage = [&node] { node.wake_job_scheduler(); },
       .expected = std::move(expected),
       .tidies = false,
       .check_note = [](auto&&... parts) { return ParseNote(parts...).status(); }},
      recovered);
  WEIR_TRY(engine.status());
  node.engine = std::move(*engine);
  WEIR_TRY(node.mark_archive.Load());
  journal::Offset highest = 0;
  for (const auto& [range, entry] : node.mark_archive.entries()) {
    highest = std::max(highest, entry.replay_from);
  }
  for (const RangeId range : node.engine->LostRanges()) node.mark_archive.Erase(range);
  for (auto& [range, checkpoint] : recovered) {
    auto parsed = ParseNote(range, checkpoint.note, checkpoint.files->bounds);
    WEIR_TRY(parsed.status());
    auto& [note, state] = *parsed;
    highest = std::max(highest, note.replay_from);
    node.receipts.OnRestored(range, note.replay_from);
    if (const auto entry = node.mark_archive.Find(range)) {
      if (note.replay_from < entry->replay_from) node.receipts.OnOverruled(range);
      node.mark_archive.Erase(range);
    }
    node.Obtain(range).Restore(note, std::move(state), std::move(checkpoint));
  }
  for (const auto& [range, entry] : node.mark_archive.entries()) {
    node.receipts.OnRestored(range, entry.replay_from);
  }
  for (const RangeId range : node.engine->LostRanges()) node.receipts.OnLost(range);
  return highest;
}

// What the data folder held.
struct Stored {
  DiskIdFile::Record disk_id;
  std::optional<CleanStop> stop;
  journal::Offset checkpoints_reach = 0;
};

bool NamesOtherDiskId(const Receipts& receipts, const DiskIdFile::Record& stored) {
  return stored.disk_id != 0 && receipts.disk_id() != 0 && receipts.disk_id() != stored.disk_id &&
         receipts.disk_id() != stored.previous_disk_id;
}

// Where the journal is known to have been durable.
journal::Offset DurableEndMin(const Node& node, const Stored& stored) {
  return std::max(node.environment.journal_durable_end, stored.stop ? stored.stop->journal_end : 0);
}

absl::Status SeekApproval(Node& node, const Stored& stored,
                          const journal::Journal::Survey& survey) {
  Receipts& receipts = node.receipts;
  receipts.Replay(survey.note);
  receipts.OnReplayed(survey.start);
  for (const RangeId range : receipts.OldCheckpoints()) {
    spdlog::warn("the checkpoint of range {:016x} is missing or old", range);
  }
  const auto is_forgetful = [](Replica* replica) {
    return replica->contents() != nullptr && replica->standing() == wire::Standing::kForgetful;
  };
  Epoch highest_promise = 0;
  for (Replica* replica : node.All()) {
    if (replica->contents()) highest_promise = std::max(highest_promise, replica->promised());
  }
  return node.environment.approve(
      {.journal_start = survey.start,
       .journal_end = survey.end,
       .checkpoints_reach = stored.checkpoints_reach,
       .journal_is_short = survey.end < DurableEndMin(node, stored),
       .journal_may_lag = !node.options.ack_disk && !stored.stop,
       .has_ranges = !node.All().empty(),
       .lacks_records = std::ranges::any_of(node.All(), is_forgetful),
       .has_receipt = receipts.disk_id() != 0,
       .other_disk_id = NamesOtherDiskId(receipts, stored.disk_id),
       .lacks_checkpoint =
           receipts.disk_id() == stored.disk_id.disk_id && receipts.MissesCheckpoint(),
       .highest_promise = highest_promise});
}

// A gap counts where it was noticed, not where it lies: a replica may have rejoined in between.
// Returns the end of the last gap that no entry has accounted for, or 0.
absl::StatusOr<journal::Offset> ReplayJournal(Node& node, const Stored& stored) {
  const Environment& environment = node.environment;
  // A disk id is stored only once there is a journal, and an offset above 0 says that there was
  // one.
  const auto offset_min =
      std::max<journal::Offset>({stored.checkpoints_reach, environment.journal_offset_min,
                                 stored.disk_id.disk_id != 0 ? 1U : 0U});
  const Options& options = node.options;
  const size_t file_size =
      std::clamp(std::bit_floor(options.journal_size / 16), 64 * kKiB, 64 * kMiB);
  // The journal shrinks in bursts, as many replicas flush together, and then grows back.
  const size_t spare_count_max = options.journal_size / file_size / 2;
  journal::Offset gap_end = 0;
  ParallelReplay replay(node);
  const auto account = [&](journal::Offset offset, journal::Offset end) {
    replay.Finish();
    for (Replica* replica : node.All()) replica->ReplayGap(offset, end);
    gap_end = 0;
  };
  auto journal = journal::Journal::Open(
      environment.journal, environment.journal_writer, environment.journal_files,
      {file_size, offset_min, spare_count_max, /*skip_trimmed=*/!options.ack_disk,
       DurableEndMin(node, stored), [&node] { node.wake_job_scheduler(); },
       /*end_lost=*/environment.missed_run,
       [&](const auto& survey) -> absl::Status {
         replay.Finish();
         // As a witness, it would tell a take-over that it has none.
         if (node.notes.lost_some()) {
           return absl::DataLossError(
               "the journal holds a witness's notes that cannot be decoded; start this node on "
               "empty folders");
         }
         WEIR_TRY(SeekApproval(node, stored, survey));
         return node.engine->Tidy();
       }},
      [&](journal::Offset offset, const journal::Entry& entry) {
        if (entry.kind == static_cast<uint8_t>(EntryKind::kReceipt)) {
          return node.receipts.Replay(entry.bytes);
        }
        if (entry.kind == static_cast<uint8_t>(EntryKind::kNotes)) {
          return node.notes.Replay(entry.bytes);
        }
        journal::Offset end = 0;
        if (entry.kind == static_cast<uint8_t>(EntryKind::kGap) && Decode(entry.bytes, end)) {
          return account(offset, std::max(end, gap_end));
        }
        replay.Add(offset, entry);
      },
      [&](journal::Offset end) { gap_end = end; });
  WEIR_TRY(journal.status());
  node.journal = std::move(*journal);
  return gap_end;
}

void AccountForGap(Node& node, journal::Offset gap_end) {
  for (Replica* replica : node.All()) replica->ReplayGap(node.journal->end(), gap_end);
  const auto bytes = std::make_shared<std::string>(Encoded(gap_end));
  node.journal->Append({0, static_cast<uint8_t>(EntryKind::kGap), *bytes}, bytes);
}

// What a start has noticed.
struct Losses {
  journal::Offset gap_end = 0;
  bool old_data = false;    // The data disk is older than the journal.
  bool memory = false;      // A crash under --ack memory.
  bool checkpoint = false;  // One that this disk id does not know to be lost.
  bool outdated = false;    // Other disks have stood in for some ranges.
  bool marks = false;       // The archive is gone, or older than it was.

  bool any() const { return gap_end != 0 || old_data || memory || checkpoint || outdated || marks; }
};

Losses FindLosses(Node& node, const DiskIdFile::Record& stored,
                  const std::optional<CleanStop>& stop, journal::Offset gap_end,
                  bool ran_under_ack_memory) {
  const uint64_t journal_disk_id = node.receipts.disk_id();
  const bool other_disk_id = NamesOtherDiskId(node.receipts, stored);
  // Each start removes the record of the stop before it adds to the journal.
  const bool stopped_cleanly =
      stop && (stop->token() == 0 || node.journal->durable_end() <= stop->journal_end);
  const bool has_run = stored.disk_id != 0 || !node.All().empty();
  // Releases before 0.1.2 left no record of their --ack. Until its first receipt, the journal of
  // 0.1.0 is all that shows this to the start after an interrupted one.
  const bool ack_unknown = has_run && node.environment.ack_may_have_changed &&
                           (!node.environment.has_run_number || journal_disk_id == 0);
  // Later crashes will not count as losses, so this one must be recorded as an old disk is.
  const bool last_memory_crash =
      (ran_under_ack_memory || ack_unknown) && node.options.ack_disk && !stopped_cleanly;
  return {.gap_end = gap_end,
          .old_data = other_disk_id || node.receipts.MissesCheckpoint() || last_memory_crash,
          .memory = !node.options.ack_disk && has_run && !stopped_cleanly,
          .checkpoint = !std::ranges::includes(stored.lost_ranges, node.engine->LostRanges(), {},
                                               &Fixed64::value),
          .outdated = !node.environment.outdated_ranges.empty(),
          .marks = node.mark_archive.generation() <
                   std::max(stored.archive_generation, node.receipts.archive_generation())};
}

absl::Status SaveDiskId(Node& node, const DiskIdFile::Record& stored, const Losses& found) {
  DiskIdFile::Record record{.disk_id = node.continuity.disk_id,
                            .previous_disk_id = stored.previous_disk_id,
                            .archive_generation = node.mark_archive.generation()};
  // An old disk must still show as one if this start gets no further.
  if (record.disk_id != stored.disk_id) {
    record.previous_disk_id = found.old_data || found.outdated ? 0 : node.receipts.disk_id();
  }
  for (const auto& [range, entry] : node.mark_archive.entries()) node.receipts.OnArchived(range);
  std::ranges::copy(node.receipts.saved_ranges(), std::back_inserter(record.ranges));
  std::ranges::copy(node.engine->LostRanges(), std::back_inserter(record.lost_ranges));
  return node.disk_id_file.Save(std::move(record));
}

void OwnUp(Node& node, const Losses& found) {
  if (found.any()) losses.Add();
  if (found.gap_end != 0) {
    gaps.Add();
    spdlog::warn("the journal is damaged, old or gone: its replicas may have lost writes");
  }
  if (found.old_data) {
    spdlog::warn(
        "the data folder does not match the journal, or a run that may have been under --ack "
        "memory has crashed: its replicas may have lost writes");
  }
  if (found.gap_end != 0 || found.old_data) {
    AccountForGap(node, found.old_data ? UINT64_MAX : found.gap_end);
  }
  // The journal may have made it anew, without what was copied from a peer since.
  for (const RangeId range : node.engine->LostRanges()) node.Obtain(range).MarkForgetful();
  for (const RangeId range : node.environment.outdated_ranges) {
    Replica* replica = node.Find(range);
    if (replica == nullptr || replica->contents() == nullptr) continue;
    const journal::Entry forget{range, static_cast<uint8_t>(EntryKind::kForget)};
    replica->Replay(node.journal->end(), forget);
    node.journal->Append(forget, nullptr);
  }
  if (found.memory) {
    for (Replica* replica : node.All()) replica->MarkForgetful();
  }
  node.receipts.IssueForDiskId(*node.journal, node.continuity.disk_id);
  node.receipts.IssueForArchive(*node.journal, node.mark_archive.generation());
}

uint64_t DrawNonZero(const Node& node) {
  return std::max<uint64_t>(node.environment.call_loops.front()->Random(), 1);
}

// Why the start cannot tell whether the disks are old ones; null if it can.
const char* MissingEvidence(Node& node, const EvidenceFile::Record& evidence, uint64_t setbacks) {
  const Environment& environment = node.environment;
  if (environment.mark_is_missing) return "etcd has no mark of these folders, or was restored";
  if (environment.journal_durable_end < evidence.testimony.marked_end) {
    return "etcd's mark is older than one that it had confirmed, or node-evidence is damaged";
  }
  if (environment.marked_doubt != 0 && environment.marked_doubt != evidence.marked_doubt) {
    return "etcd's mark is from a start on another copy of these folders, which lacked evidence";
  }
  if (setbacks > evidence.testimony.setbacks) return "etcd has gone back since this node last ran";
  const auto is_unchecked = [&](Replica* replica) {
    return replica->contents() != nullptr && node.receipts.IsUnchecked(replica->id());
  };
  return std::ranges::any_of(node.All(), is_unchecked) ? "a checkpoint has no receipt" : nullptr;
}

uint32_t DoubtNumber(uint64_t random) {
  return std::max<uint32_t>(static_cast<uint32_t>(random), 1);
}

absl::Status BeginDoubt(Node& node, const char* cause, uint64_t setbacks) {
  doubts.Add();
  spdlog::warn(
      "{}, so old disks would go unnoticed: each copy counts as lost until it has caught up",
      cause);
  return node.evidence_file.BeginDoubt({DoubtNumber(DrawNonZero(node))},
                                       {setbacks, 0, node.environment.journal_durable_end});
}

void Resume(Node& node, const CleanStop& stop) {
  resumptions.Add();
  std::vector<Fixed64>& boot_ids = node.continuity.boot_ids;
  std::ranges::copy(stop.continuity.boot_ids, std::back_inserter(boot_ids));
  boot_ids.resize(std::min(boot_ids.size(), wire::Continuity::kBootIdCountMax));
  for (const RangeId range : stop.voters) {
    Replica* replica = node.Find(range);
    if (replica == nullptr || replica->contents() == nullptr) continue;
    if (replica->standing() != wire::Standing::kForgetful) replica->Resume();
  }
}

}  // namespace

absl::Status Recover(Node& node) {
  const Environment& environment = node.environment;
  const absl::StatusOr<std::optional<CleanStop>> stop = LoadCleanStop(environment.files);
  WEIR_TRY(stop.status());
  const absl::StatusOr<DiskIdFile::Record> stored = node.disk_id_file.Load();
  WEIR_TRY(stored.status());
  const absl::StatusOr<EvidenceFile::Record> evidence = node.evidence_file.Load();
  WEIR_TRY(evidence.status());
  const absl::StatusOr<uint64_t> setbacks = environment.count_setbacks(evidence->testimony);
  WEIR_TRY(setbacks.status());
  const bool has_disk_id = stored->disk_id != 0;
  node.continuity = {has_disk_id ? stored->disk_id.value : DrawNonZero(node), {DrawNonZero(node)}};

  const absl::StatusOr<journal::Offset> reach = RestoreCheckpoints(node, *stored);
  WEIR_TRY(reach.status());
  WEIR_TRY(node.log_archive.Load());
  const absl::StatusOr<journal::Offset> gap_end = ReplayJournal(node, {*stored, *stop, *reach});
  WEIR_TRY(gap_end.status());

  const absl::StatusOr<bool> ack_memory = LoadAckMemory(environment.files);
  WEIR_TRY(ack_memory.status());
  const Losses found = FindLosses(node, *stored, *stop, *gap_end, *ack_memory);
  // Under a new disk id, no range takes the node for a member that has yet to get its copy.
  const size_t mark_count_max = node.options.archived_mark_count_max;
  const bool forgets_marks = node.mark_archive.entries().size() > mark_count_max;
  const char* missing_evidence = MissingEvidence(node, *evidence, *setbacks);
  // Disks that never held anything need nobody's word, as they can do without their disk id.
  const bool is_blank = node.receipts.disk_id() == 0 && node.All().empty();
  if (found.any() || forgets_marks || (missing_evidence != nullptr && is_blank)) {
    node.continuity.disk_id = DrawNonZero(node);
  }
  // Both before the signs go away.
  if (missing_evidence != nullptr && !is_blank)
    WEIR_TRY(BeginDoubt(node, missing_evidence, *setbacks));
  WEIR_TRY(SaveDiskId(node, *stored, found));
  WEIR_TRY(node.evidence_file.HeedSetbacks(*setbacks, {}).status());
  const uint32_t doubt = node.evidence_file.doubt().number;
  if (doubt != 0) {
    Fixed64& boot_id = node.continuity.boot_ids.front();
    boot_id = uint64_t{doubt} << wire::DiskDoubt::kShift | static_cast<uint32_t>(boot_id.value);
  }
  node.began = {environment.pair_id, environment.start, node.continuity.boot_id(),
                node.journal->end()};
  // The record of a stop becomes that file below, as a full device may give no new one.
  if (*ack_memory == node.options.ack_disk && (*ack_memory || !*stop))
    WEIR_TRY(SaveAckMemory(environment.files, !*ack_memory));
  // Last, so that a start that is refused neither spends the token nor looks like a crash.
  const absl::StatusOr<uint64_t> token =
      environment.take_token(node.began, node.evidence_file.record().marked_doubt);
  WEIR_TRY(token.status());
  if (*stop) WEIR_TRY(RemoveCleanStop(environment.files, !node.options.ack_disk));

  OwnUp(node, found);
  if (forgets_marks) {
    spdlog::info("forgetting the oldest removal marks: the copies catch up before they vote");
    node.mark_archive.KeepNewest(mark_count_max / 2);
  }
  // Old checkpoints have taken the place of their entries, and must not count as old again.
  if (forgets_marks || (found.old_data && node.mark_archive.generation() > 0)) {
    node.mark_archive.Save().IgnoreError();  // Or else the next save has that effect.
  }
  if (*stop && *token != 0 && *token == (*stop)->token() && missing_evidence == nullptr &&
      (*stop)->continuity.disk_id == node.continuity.disk_id) {
    Resume(node, **stop);
  }
  return absl::OkStatus();
}

// This process may have started after the setback, and checked its disks against an old mark.
absl::Status HeedSetbacks(Node& node, uint64_t count) {
  const Fixed64 boot_id = node.continuity.boot_id();
  const absl::StatusOr<bool> is_news =
      node.evidence_file.HeedSetbacks(count, {DoubtNumber(Hash(BytesOf(count), boot_id)), boot_id});
  if (!is_news.ok() || !*is_news) return is_news.status();
  spdlog::warn(
      "etcd has gone back, so old disks may have gone unnoticed: each copy that has not caught up "
      "since this node started counts as lost until it has");
  for (Replica* replica : node.All()) {
    const std::lock_guard lock(*replica);
    replica->JournalApplied();
  }
  return absl::OkStatus();
}

CleanStop PrepareToStop(Node& node) {
  CleanStop stop{.continuity = node.continuity};
  for (Replica* replica : node.All()) {
    const std::lock_guard lock(*replica);
    replica->PrepareToStop();
  }
  for (Replica* replica : node.All()) {
    const std::lock_guard lock(*replica);
    // One whose import is not saved yet returns with all that it was counted for.
    if (replica->standing() == wire::Standing::kVoter && replica->failure().empty()) {
      stop.voters.emplace_back(replica->id());
    }
  }
  node.receipts.PrepareToStop(*node.journal);
  return stop;
}

}  // namespace weir::replica
