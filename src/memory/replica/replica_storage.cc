#include <spdlog/spdlog.h>

#include "common/base/counter.h"
#include "common/base/lists.h"
#include "memory/replica/replica.h"
#include "memory/store/file_set.h"

namespace weir::replica {
namespace {

using wire::Standing;
using PurgeStage = PurgeProgress::Stage;

// Above this share of the pool, no log is kept for the sake of peers.
constexpr double kPeerLogPressureMax = 0.7;
// But a peer that is copying a checkpoint would have to start again, so its log goes last.
constexpr double kExportedLogPressureMax = 0.8;

Counter repairs("weir_replica_repairs_total", "Replicas whose damaged files were rebuilt");

}  // namespace

void Replica::Restore(const CheckpointNote& note, std::optional<log::RangeState> state,
                      store::Checkpoint checkpoint) {
  promised_ = note.promised;
  removal_mark_ = note.removal_mark;
  credence_ = note.credence;
  const Position position = state ? state->position() : 0;
  if (state) {
    Become(Open(*std::move(state), checkpoint.files),
           note.forgetful ? Standing::kForgetful : Standing::kRestarted);
    if (!note.records.empty() && !AddCopy(note.records).ok()) MarkForgetful();
  }
  replay_from_ = note.replay_from;
  checkpoints_.Recovered(
      {std::move(checkpoint.files),
       checkpoints_.MarkNow(std::move(checkpoint.note), position, replay_from_)});
}

void Replica::Restore(const MarkArchive::Entry& entry) {
  const CheckpointNote note{.promised = entry.promised,
                            .replay_from = entry.replay_from,
                            .removal_mark = entry.removal_mark};
  Restore(note, std::nullopt, {std::make_shared<store::FileSet>(), Encoded(note)});
  checkpoints_.EndArchiving(/*archived=*/true);
}

std::optional<MarkArchive::Entry> Replica::ArchiveEntry() const {
  CheckpointNote note;
  if (contents_ || !failure_.empty() || !checkpoints_.saved() || checkpoints_.save_pending() ||
      checkpoints_.archived() || !Decode(*checkpoints_.saved()->mark.note, note)) {
    return std::nullopt;
  }
  return MarkArchive::Entry{note.promised, note.replay_from, std::move(note.removal_mark)};
}

std::optional<MarkArchive::Entry> Replica::BeginArchiving() {
  std::optional<MarkArchive::Entry> entry = ArchiveEntry();
  if (entry) checkpoints_.BeginArchiving();
  return entry;
}

// Records that do not fit follow something that is lost: entries, or a checkpoint.
void Replica::Replay(journal::Offset offset, const journal::Entry& entry) {
  if (offset < replay_from_ || !failure_.empty()) return;
  uint64_t number = 0;
  Descriptor range;
  switch (static_cast<EntryKind>(entry.kind)) {
    case EntryKind::kRecords:
      if (contents_ && !AddCopy(entry.bytes).ok()) MarkForgetful();
      forgotten_ = !contents_ && removal_mark_.empty();
      break;
    case EntryKind::kPromise:
      if (Decode(entry.bytes, number)) Promise(number);
      if (!contents_) carried_ = {offset, offset, offset};
      break;
    case EntryKind::kFound:
      if (log::Phase phase; !contents_ &&
                            (Decode(entry.bytes, range) || Decode(entry.bytes, range, phase)) &&
                            range.id == id_) {
        Found(range, phase);
      }
      break;
    case EntryKind::kCommit:
      if (log::Point end; contents_ && Decode(entry.bytes, end) && contents_->Holds(end)) {
        contents_->Learn({.commit = end.position});
      }
      break;
    case EntryKind::kRejoin:
      checkpoints_.CountChange();
      if (Epoch epoch = 0; contents_ && Decode(entry.bytes, number, epoch)) {
        Promise(epoch);
        const bool is_whole = contents_->end() >= number && !credence_.outvoted;
        standing_ = is_whole ? Standing::kRestarted : Standing::kForgetful;
      }
      break;
    case EntryKind::kForget:
      checkpoints_.CountChange();
      MarkForgetful();
      forgotten_ = !contents_;
      break;
    case EntryKind::kCredence:
      ReplayCredence(entry.bytes);
      break;
    default:
      return Fail(absl::DataLossError(
          "the journal holds an entry that this Weir cannot read: use a newer release"));
  }
  if (contents_) ApplyCommitted();
}

void Replica::MarkForgetful() {
  if (contents_) standing_ = Standing::kForgetful;
}

void Replica::ReplayGap(journal::Offset offset, journal::Offset end) {
  if (offset < replay_from_ || end <= replay_from_) return;
  checkpoints_.CountChange();
  MarkForgetful();
}

void Replica::PrepareToStop() {
  Absorb();  // A split that is left to the replay would make its child in quarantine.
  if (standing_ == Standing::kForgetful) Journal(EntryKind::kForget, "");
}

Replica::Survey Replica::Inspect(Instant now, journal::Offset journal_end, uint64_t journal_lag_max,
                                 bool disk_tight) {
  if (!contents_ && checkpoints_.saved()) return {};
  if (given_up_at_ && node_.journal->durable_end() >= *given_up_at_) {
    return {.journal_needed_from = journal_end};
  }
  // Until then a failed replica is restored from the journal at the next start, like any other.
  if (!contents_ || !failure_.empty()) {
    return {.journal_needed_from = checkpoints_.NeedsFrom(journal_end, /*quiet=*/false)};
  }
  if (contents_->applied() - memtable_rotated_at_ >= node_.options.memtable_size) {
    contents_->tree().Rotate();
    memtable_rotated_at_ = contents_->applied();
  }
  if (now >= export_ends_) exported_.reset();
  TrimLog();

  store::TreeStats stats = contents_->tree().Stats();
  if (stats.rebuilt_at) {
    InstallRebuilt(*stats.rebuilt_at);
    stats = contents_->tree().Stats();
  }
  const Position saved = checkpoints_.saved() ? checkpoints_.saved()->mark.position : 0;
  Survey survey{.journal_needed_from = checkpoints_.NeedsFrom(journal_end, !inbox_.has_news()),
                .unflushed_bytes = contents_->applied() - flushed_at_,
                .saved_log_bytes = contents_->tail().MemoryBelow(saved),
                .tree = stats,
                .tidying = reclaim_policy_.Judge(stats, now, disk_tight,
                                                 [&] { return contents_->tree().SampleHidden(); }),
                .can_flush = !flushing_ && !stats.runs_full,
                .flushing = flushing_ || checkpoints_.save_pending(),
                .can_merge = !merge_inputs_,
                .can_rebuild = stats.damaged && CanRebuild()};
  // Each range has its own limit, so that those written evenly do not all flush at once.
  const uint64_t lag_max = journal_lag_max / 64 * (40 + (node_.seed ^ id_) % 16);
  const journal::Offset old =
      std::max(journal_end - std::min(journal_end, lag_max), node_.JournalWantedFrom());
  survey.flush_awaited = checkpoints_.needs_flush() || flush_wanted_ > flushed_at_;
  if (*survey.journal_needed_from < old && checkpoints_.flush_would_free_journal(old))
    survey.journal_overdue = old - *survey.journal_needed_from;
  survey.flush_due = survey.flush_awaited || survey.tidying.flush ||
                     memtable_rotated_at_ > flushed_at_ || survey.journal_overdue > 0;
  survey.purge_stage = purge_progress_.stage;
  survey.wants_another_look = survey.flush_due || survey.flushing || exported_.has_value();
  return survey;
}

bool Replica::NeedsJournalBelow(journal::Offset offset) {
  return contents_ && failure_.empty() && checkpoints_.NeedsFrom(0, /*quiet=*/false) < offset;
}

bool Replica::Rest() {
  if (contents_ || forgotten_ || checkpoints_.save_pending()) return false;
  resting_ = true;
  node_.SetResting(*this, true);
  return true;
}

// Before it can put anything in the journal, which a look would otherwise trim.
void Replica::EndRest() {
  resting_ = false;
  node_.SetResting(*this, false);
  node_.wake_job_scheduler();
}

// The log after the saved checkpoint stays, so that a peer can always be given the two together.
void Replica::TrimLog() {
  if (!checkpoints_.saved()) return;
  const Position saved = checkpoints_.saved()->mark.position;
  const uint64_t kept_max = 2 * node_.options.memtable_size;
  Position keep_from = std::max(held_by_all_, saved - std::min(saved, kept_max));
  const double pressure = node_.log_pressure();
  if (pressure > kPeerLogPressureMax) keep_from = saved;
  if (exported_ && exported_log_from_ >= contents_->tail().start() &&
      pressure <= kExportedLogPressureMax) {
    keep_from = std::min(keep_from, exported_log_from_);
  }
  contents_->tail().DropBelow(std::min(keep_from, saved));
}

Replica::Work Replica::BeginFlush() {
  if (!contents_) return {};
  // Read first: whatever the journal has below this is then in the note.
  CheckpointNote note{.replay_from = journal_end(), .removal_mark = removal_mark_};
  Absorb();
  if (!failure_.empty()) return {};
  note.state = contents_->state().Serialize();
  note.records = contents_->Copy(contents_->applied(), contents_->end());
  note.promised = promised_;
  note.credence = credence_;
  note.forgetful = standing_ == Standing::kForgetful;
  flushed_before_ = flushed_at_;
  memtable_rotated_at_ = flushed_at_ = contents_->applied();
  reclaim_policy_.OnFlush();
  recorder_.Restart(contents_->state());
  checkpoints_.OnFlushBegun(checkpoints_.MarkNow(Encoded(note), flushed_at_, note.replay_from));
  flushing_ = true;
  contents_->tree().Rotate();
  return {contents_->tree().PlanFlush(), generation_};
}

void Replica::EndFlush(Work work) {
  flushing_ = false;
  if (Outdated(work)) return;
  if (work.job) contents_->tree().Install(std::move(work.job));
  checkpoints_.OnFlushed();
  ++node_.flush_count;
}

void Replica::AbandonFlush() {
  flushing_ = false;
  flush_wanted_ = std::max(flush_wanted_, flushed_at_);
  flushed_at_ = std::min(flushed_at_, flushed_before_);
}

Replica::Work Replica::BeginMerge(bool sweep) {
  if (!contents_) return {};
  store::Tree& tree = contents_->tree();
  merge_inputs_ = tree.Files();
  return {sweep ? tree.PlanSweep() : tree.PlanMerge(), generation_};
}

Replica::Work Replica::BeginRewrite() {
  if (!contents_ || purge_progress_.stage != PurgeStage::kRewriteDue) return {};
  merge_inputs_ = contents_->tree().Files();
  purge_progress_.stage = PurgeStage::kRewriting;
  return {contents_->tree().PlanRewrite(), generation_};
}

void Replica::EndMerge(Work work) {
  merge_inputs_.reset();
  if (purge_progress_.stage == PurgeStage::kRewriting) {
    purge_progress_.stage = work.job ? PurgeStage::kClean : PurgeStage::kPreparing;
    purge_progress_.failed_rewrite_count = work.job ? 0 : purge_progress_.failed_rewrite_count + 1;
  }
  if (Outdated(work) || !work.job) return;
  contents_->tree().Install(std::move(work.job));
  checkpoints_.SaveAgain();
}

std::optional<Replica::Saving> Replica::BeginSave() {
  if (!failure_.empty()) return std::nullopt;
  if (checkpoints_.save_pending() &&
      node_.log_archive.NeedsJournal(
          id_, contents_ ? checkpoints_.files_position().value_or(0) : UINT64_MAX)) {
    return std::nullopt;
  }
  std::optional<Checkpoints::Mark> mark = checkpoints_.BeginSave();
  if (!mark) return std::nullopt;
  auto files = contents_ ? contents_->tree().Files() : node_.engine->NewTree({}, 0)->Files();
  return Saving{{std::move(files), std::move(*mark)}, generation_};
}

void Replica::EndSave(Saving saving) {
  if (saving.generation != generation_) return checkpoints_.EndSave(std::nullopt);
  checkpoints_.EndSave(std::move(saving.checkpoint));
  EndDiscards(true);
}

void Replica::AbandonSave() {
  checkpoints_.EndSave(std::nullopt);
  checkpoints_.SaveAgain();
}

void Replica::SaveAgain() {
  checkpoints_.SaveAgain();
  node_.wake_job_scheduler();
}

bool Replica::FlushTo(Position position) {
  if (checkpoints_.files_position() >= position) return true;
  flush_wanted_ = std::max(flush_wanted_, std::min(position, contents_->applied()));
  node_.wake_job_scheduler();
  return false;
}

bool Replica::CanRebuild() {
  if (!contents_ || !failure_.empty() || merge_inputs_ || !checkpoints_.files_position())
    return false;
  const store::TreeStats stats = contents_->tree().Stats();
  return stats.damaged && !stats.rebuilt_at;
}

std::optional<Replica::Rebuilding> Replica::BeginRebuild() {
  if (!CanRebuild()) return std::nullopt;
  const Position position = *checkpoints_.files_position();
  return Rebuilding{contents_->tree().PlanRebuild(position), position, generation_};
}

void Replica::EndRebuild(const Rebuilding& rebuilding) {
  contents_->tree().Keep(*rebuilding.rebuild);
  node_.wake_job_scheduler();
}

// The new files lack the keys that were overwritten by the time that a source read them. So the
// newer runs must hold those writes first.
void Replica::InstallRebuilt(Position position) {
  contents_->DropEndedPins();  // Their end may be unable to commit without this repair.
  if (!FlushTo(position)) return;
  const bool installed = contents_->tree().InstallRebuilt();
  const bool pinned = std::ranges::any_of(
      contents_->state().pins, [&](const log::Pin& pin) { return pin.position < position; });
  repair_obstacle_ = !installed && pinned ? "its repair waits for an open snapshot" : "";
  if (!installed) return;
  repairs.Add();
  purge_progress_ = {};
  spdlog::info("range {:016x} is repaired", id_);
  SaveAgain();
}

bool Replica::IsBestLeft(const std::vector<std::string>& gone) const {
  const std::vector<std::string>& members = contents_->state().range.replicas;
  const auto is_gone = [&](const std::string& node) { return Has(gone, node); };
  return !damaged_peers_.empty() && std::ranges::any_of(members, is_gone) &&
         std::ranges::all_of(members, [&](const std::string& node) {
           return node == node_.environment.name || is_gone(node) || Has(damaged_peers_, node);
         });
}

bool Replica::Outdated(const Rebuilding& rebuilding) {
  return rebuilding.generation != generation_ || !failure_.empty() ||
         !contents_->tree().Stats().rebuilding;
}

}  // namespace weir::replica
