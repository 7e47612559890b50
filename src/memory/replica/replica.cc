#include "memory/replica/replica.h"

#include <spdlog/spdlog.h>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "memory/store/file_set.h"
#include "protocol/quorum/standing.h"

namespace weir::replica {
namespace {

using wire::Standing;

constexpr Duration kExportPatience = 5s;
constexpr Duration kGrantMemory = 1s;
constexpr double kRoomyPressure = 0.75;
constexpr char kUnknownRecord[] =
    "its log holds a record that this Weir cannot read: use a newer release";

Counter damaged_imports("weir_replica_damaged_imports_total",
                        "Checkpoints copied with their damage, as no copy was whole");
Counter splits("weir_replica_splits_total", "Ranges made by applying a split record");
Counter excerpts("weir_replica_excerpts_total",
                 "Ranges that a recovery made out of a copy from before their split");
Counter discards("weir_replica_discards_total", "Replicas that gave up all they held");

}  // namespace

// An owner names a boot id behind all that has committed. So a copy that has applied one from after
// the node's doubt lacks nothing that an old disk could have cost it.
Standing Replica::standing() const {
  if (standing_ != Standing::kRestarted && standing_ != Standing::kVoter) return standing_;
  const wire::DiskDoubt doubt = node_.evidence_file.doubt();
  // A setback that has come to light since may have brought back the token of an old clean stop.
  const bool vote_in_doubt = resumed_ && doubt.boot_id == node_.continuity.boot_id();
  if (doubt.number == 0 || (standing_ == Standing::kVoter && !vote_in_doubt)) return standing_;
  const log::Identity* named =
      log::FindIdentity(contents_->state().identities.latest, node_.environment.name);
  const bool is_vouched = named != nullptr && !doubt.Covers(named->boot_id);
  return is_vouched ? standing_ : Standing::kUnvouched;
}

// So that a replay applies the record that vouches for it.
void Replica::JournalApplied() {
  if (contents_) Journal(EntryKind::kCommit, Encoded(contents_->state().history.end));
}

bool Replica::IsOutdated(const wire::Fence& fence) const {
  if (fence.take_over) return fence.epoch <= promised_;
  return fence.epoch < promised_ ||
         (fence.serial != 0 && std::pair(fence.epoch, fence.serial) < last_fence_);
}

wire::Fence::Reply Replica::Fence(const wire::Fence& fence) {
  if (IsOutdated(fence)) return {.promised = promised_, .holder = holder_};
  if (!contents_ && fence.found) {
    fence.ancestor == 0 ? Found(*fence.found, fence.phase.value)
                        : FoundFrom(fence.ancestor, *fence.found, fence.phase.value);
  }
  // The others can be filled only from a checkpoint.
  const bool unready = fence.ancestor != 0 && (!contents_ || !durable());
  if (unready || IsOutdated(fence)) {
    return {.promised = promised_, .holder = holder_};
  }
  Revoke();
  Absorb();
  inbox_.Clear();
  const Epoch previous_promise = promised_;
  Promise(fence.epoch);
  holder_ = fence.holder;
  if (fence.serial != 0) last_fence_ = {fence.epoch, fence.serial};
  in_take_over_ = fence.take_over;
  Demote(fence.standing_max);
  wire::Fence::Reply reply{.granted = true,
                           .promised = promised_,
                           .standing = standing(),
                           .forgotten = forgotten(),
                           .continuity = node_.ContinuityWithDoubt(),
                           .removal_mark = removal_mark_,
                           .ack_disk = node_.options.ack_disk,
                           .previous_promise = previous_promise,
                           .outvoted = credence_.outvoted};
  if (fence.take_over) reply.began = {node_.began};
  if (contents_) {
    std::optional<log::RangeState> state = contents_->StateAtEnd();
    if (!state) Fail(absl::DataLossError(kUnknownRecord));
    if (!failure_.empty()) return {};
    reply.applied = contents_->applied();
    reply.history = state->history;
    if (fence.take_over) {
      reply.retries = Encoded(std::exchange(state->retries, {}).ToImage());
      reply.state = state->Serialize();
      reply.tail_start = contents_->StartOfPlainTail(wire::Fence::kTailSizeMax);
      reply.tail = contents_->Copy(reply.tail_start.position, contents_->end());
    }
  }
  ticket_ = node_.regions->Register(std::make_shared<pool::Region>());
  reply.ticket = {id_, ticket_};
  return reply;
}

void Replica::GiveUp(const wire::Fence& fence) {
  if (given_up_at_ || !contents_ || IsOutdated(fence) || checkpoints_.has_dependants()) return;
  given_up_at_ = UINT64_MAX;
  MarkForgetful();
  JournalPromise();
  given_up_at_ = journal_end();
}

void Replica::Demote(Standing standing_max) {
  if (standing_max == Standing::kRestarted && standing_ == Standing::kVoter) {
    standing_ = Standing::kRestarted;
  }
  if (standing_max != Standing::kForgetful || standing_ == standing_max || forgotten()) return;
  MarkForgetful();
  forgotten_ = !contents_;
  forgotten_ ? JournalPromise() : Journal(EntryKind::kForget, "");
}

Standing Replica::JudgeAbsence(const log::RangeState& state) const {
  return quorum::Judge(node_.environment.name,
                       {.forgotten = forgotten(), .continuity = node_.continuity},
                       state.identities);
}

void Replica::Revoke() {
  if (ticket_ != 0) NoteUse(node_.regions->Revoke(std::exchange(ticket_, 0)));
  inbox_.Revoke();
  NoteUse(inbox_.used_at());
}

void Replica::Promise(Epoch epoch) {
  if (epoch <= promised_) return;
  promised_ = epoch;
  JournalPromise();
}

void Replica::JournalPromise() {
  const journal::Offset from = journal_end();
  Journal(EntryKind::kPromise, Encoded(promised_));
  if (forgotten_ || given_up_at_) Journal(EntryKind::kForget, "");
  if (node_.journal == nullptr || (contents_ && !carried_ && !given_up_at_)) return;
  carried_ = {carried_ ? carried_->needed_from : from, from, journal_end()};
}

// If it forgot, and then applied the split that makes it, it would look like any restarted replica.
std::optional<journal::Offset> Replica::CarryPromise(uint64_t journal_lag_max) {
  if (!carried_) return std::nullopt;
  if (node_.journal->durable_end() >= carried_->to) {
    carried_->needed_from = carried_->from;
    if (contents_ && checkpoints_.saved() && !given_up_at_) {
      carried_.reset();
      return std::nullopt;
    }
    if (journal_end() - carried_->from > journal_lag_max ||
        carried_->from < node_.JournalWantedFrom()) {
      JournalPromise();
    }
  }
  return carried_->needed_from;
}

void Replica::Journal(EntryKind kind, std::string bytes) {
  checkpoints_.CountChange();
  if (node_.journal == nullptr) return;
  const auto owner = std::make_shared<std::string>(std::move(bytes));
  node_.journal->Append({id_, static_cast<uint8_t>(kind), *owner}, owner);
  node_.wake_job_scheduler();
}

void Replica::Found(const Descriptor& range, const log::Phase& phase) {
  log::RangeState state = log::RangeState::Found(range);
  state.RecoverIn(phase);
  Become({std::move(state), node_.engine->NewTree(range.bounds, node_.seed ^ id_)},
         forgotten() ? Standing::kForgetful : Standing::kRestarted);
  credence_ = {.origins = {node_.environment.name}};
  Journal(EntryKind::kFound, phase.number == 0 ? Encoded(range) : Encoded(range, phase));
}

// Like a copy from a peer, it is in no journal, and so takes no records until it has a checkpoint.
void Replica::FoundFrom(RangeId ancestor, const Descriptor& range, const log::Phase& phase) {
  Replica* old = ancestor == id_ ? nullptr : node_.Find(ancestor);
  if (old == nullptr || !removal_mark_.empty()) return;
  std::optional<Contents> excerpt;
  wire::Credence credence;
  {
    const std::lock_guard lock(*old);
    const std::optional<Checkpoints::Saved>& saved = old->checkpoints_.saved();
    CheckpointNote note;
    if (!old->contents_ || !old->failure_.empty() || !saved || !Decode(*saved->mark.note, note)) {
      return;
    }
    std::optional<log::RangeState> state = log::RangeState::Parse(note.state);
    if (state)
      excerpt = old->contents_->Excerpt(Open(*std::move(state), saved->files), range, phase);
    credence = old->credence_;
  }
  if (!excerpt) return;
  excerpts.Add();
  Become(*std::move(excerpt), Standing::kForgetful);
  ReplaceCredence(credence);
  credence_.Narrow(range.bounds);
  replaced_ = true;
}

// A merge may have been told of a floor beyond the checkpoint, but had no later version to drop. If
// the log in between is lost for good, that floor would refuse reads at the new end of the log.
Contents Replica::Open(log::RangeState state, std::shared_ptr<const store::FileSet> files) {
  if (const Position position = state.position(); files->retention.floor > position) {
    const auto lowered = std::make_shared<store::FileSet>(*files);
    lowered->retention.floor = position;
    lowered->retention.pins.resize(store::CountPinsBelow(files->retention, position));
    files = lowered;
  }
  Contents contents(std::move(state), node_.engine->OpenTree(std::move(files), node_.seed ^ id_));
  // A checkpoint does not say whether a dispute ended before it.
  contents.DistrustBefore(contents.applied());
  return contents;
}

void Replica::Become(Contents contents, Standing standing) {
  contents_ = std::move(contents);
  recorder_.Restart(contents_->state());
  standing_ = standing;
  resumed_ = false;
  forgotten_ = false;
  ++generation_;
  purge_progress_ = {};
  flush_wanted_ = memtable_rotated_at_ = flushed_at_ = contents_->applied();
  exported_.reset();
  checkpoints_.Restart(journal_end());
  // Again, as its checkpoints answer for the journal only from here on.
  Promise(std::max(std::exchange(promised_, 0), contents_->state().history.epoch()));
  node_.wake_job_scheduler();
}

void Replica::Absorb(log::Progress progress) {
  if (!contents_ || !failure_.empty()) return;
  DrainInbox();
  contents_->Learn(progress);
  ApplyCommitted();
  node_.wake_job_scheduler();
}

void Replica::DrainInbox() {
  bool chained = true;
  inbox_.Drain([&](std::string_view records, const pool::Block& block) {
    checkpoints_.CountChange();
    freshly_replaced_ = false;
    chained = chained && contents_->Add(records, block, /*checked=*/true);
  });
  if (chained) return;
  // The owner may have counted what was dropped here.
  spdlog::warn("range {:016x}: records that do not follow the log arrived", id_);
  Revoke();
  inbox_.Clear();
  standing_ = Standing::kForgetful;
}

void Replica::ApplyCommitted() {
  if (!contents_->Apply([this](Contents child) { OnSplit(std::move(child)); },
                        [this] { checkpoints_.OnJoin(); },
                        [this](const auto&... applied) { OnApplied(applied...); })) {
    Fail(absl::DataLossError(kUnknownRecord));
  }
}

void Replica::OnApplied(const log::Record& record, const pool::Block& block) {
  recorder_.OnApplied(record, block, contents_->state());
  if (record.kind() == log::Kind::kSplit) credence_.Narrow(contents_->state().range.bounds);
  // After a restart, no owner may come to say that the end of the stream has committed.
  if (record.kind() == log::Kind::kSeal && contents_->state().feed.stream() != 0) {
    Journal(EntryKind::kCommit, Encoded(record.end()));
  }
}

// A child that this node holds already was recovered from its own checkpoint or copied from a peer.
void Replica::OnSplit(Contents child) {
  if (child.state().range.id == 0) return checkpoints_.OnKeysGivenUp();
  Journal(EntryKind::kCommit, Encoded(child.state().history.end));
  Replica& upper = node_.Obtain(child.state().range.id);
  checkpoints_.OnSplit(upper.checkpoints_);
  const std::lock_guard lock(upper);
  if (upper.contents_ || !upper.removal_mark_.empty()) return;
  splits.Add();
  upper.Revoke();
  upper.replay_from_ = replay_from_;  // What this one's checkpoint covers, the child has too.
  upper.last_grant_ = last_grant_;
  // A log that release 0.1.0 wrote names no founders.
  const bool judged = upper.forgotten() || !child.state().identities.founders.empty();
  const Standing standing = judged ? upper.JudgeAbsence(child.state()) : standing_;
  upper.Become(std::move(child), standing);
  if (credence_.outvoted) upper.MarkForgetful();
  split_off_.push_back(upper.id_);
  upper.credence_ = credence_;
  upper.credence_.Narrow(upper.contents_->state().range.bounds);
  if (purge_progress_.stage == PurgeProgress::Stage::kClean)
    upper.purge_progress_ = purge_progress_;
}

bool Replica::SplitWouldDropKeys(std::string_view records) {
  while (const std::optional<log::Record> record = log::Record::Peek(records)) {
    records.remove_prefix(record->bytes().size());
    log::Split split;
    if (record->kind() != log::Kind::kSplit || !Decode(record->body(), split)) continue;
    if (split.child == 0) return true;
    Replica* upper = split.child == id_ ? nullptr : node_.Find(split.child);
    if (upper == nullptr) continue;
    const std::lock_guard lock(*upper);
    if (upper->contents_ || !upper->removal_mark_.empty()) return true;
  }
  return false;
}

wire::Room Replica::Grant(const wire::Grant& request, Instant now, Task on_news) {
  copies_.reset();  // Catching up is over, and this would keep its last block for ever.
  wire::Grant sized = request;
  in_take_over_ = in_take_over_ && request.size_wanted == 0;
  if (in_take_over_) {
    // A busy range's new owner would spend round trips on growing its segments, with writes
    // waiting.
    const bool has_room = node_.log_pressure() < kRoomyPressure;
    if (has_room && now < last_grant_.at + kGrantMemory)
      sized.size_wanted = last_grant_.size_wanted;
  }
  if (request.size_wanted > 0) last_grant_ = {now, request.size_wanted};
  inbox_.FollowOn(contents_->tail().end());
  return inbox_.Grant(sized, now, contents_->applied() - flushed_at_, std::move(on_news));
}

void Replica::ReturnSegments() {
  inbox_.Revoke();
  Absorb();
  inbox_.Clear();
  copies_.reset();
}

void Replica::ClearForgetful() {
  if (standing_ == Standing::kVoter) return;
  standing_ = Standing::kRestarted;
  if (node_.evidence_file.doubt().number != 0) JournalApplied();
  Journal(EntryKind::kRejoin, Encoded(contents_->applied(), promised_));
}

absl::Status Replica::AddFetched(std::string_view records) {
  WEIR_TRY(AddCopy(records));
  ApplyCommitted();
  node_.wake_job_scheduler();
  return absl::OkStatus();
}

absl::Status Replica::AddCopy(std::string_view records) {
  if (copies_ == nullptr || copies_->size() - copies_used_ < records.size()) {
    // Grows with the log, so that a short one takes little and a long one has few pieces.
    const size_t size = std::max(
        records.size(), std::clamp<size_t>((contents_->end() - flushed_at_) / 8, 4 * kKiB, kMiB));
    copies_ = node_.environment.arena.Allocate(size, pool::Arena::Use::kLog);
    copies_used_ = 0;
    // Its own uncommitted tail may be what fills the pool, and only more records can free that.
    const bool only_tail_left =
        flushed_at_ == contents_->applied() && contents_->applied() < contents_->end();
    if (copies_ == nullptr && node_.journal != nullptr && records.size() > kSyncReserve &&
        !only_tail_left) {
      node_.wake_job_scheduler();
      return absl::ResourceExhaustedError("the pool is full");
    }
    if (copies_ == nullptr) copies_ = HeapBlock(records.size());
  }
  char* room = copies_->data() + std::exchange(copies_used_, copies_used_ + records.size());
  const std::string_view copy(room, records.copy(room, records.size()));
  checkpoints_.CountChange();
  if (node_.journal != nullptr) {
    node_.journal->Append({id_, static_cast<uint8_t>(EntryKind::kRecords), copy}, copies_);
  }
  return contents_->Add(copy, copies_) ? absl::OkStatus()
                                       : absl::DataLossError("the records do not follow the log");
}

void Replica::Replace(log::RangeState state, std::shared_ptr<const store::FileSet> files) {
  copied_damage_ = !node_.engine->DamagedFiles(*files).empty();
  damaged_imports.Add(copied_damage_ ? 1 : 0);
  const Standing standing = contents_ ? standing_ : JudgeAbsence(state);
  Become(Open(std::move(state), std::move(files)), standing);
  replaced_ = freshly_replaced_ = true;
}

bool Replica::Discard(std::string removal_mark, absl::AnyInvocable<void(bool)> done) {
  if (checkpoints_.has_dependants()) return false;
  discards.Add();
  Revoke();
  inbox_.Clear();
  recorder_.Stop();
  contents_.reset();
  standing_ = Standing::kEmpty;
  ++generation_;
  purge_progress_ = {};
  copies_.reset();
  held_by_all_ = 0;
  credence_ = {};
  freshly_replaced_ = false;
  exported_.reset();
  removal_mark_ = std::move(removal_mark);
  discards_.push_back(std::move(done));
  const CheckpointNote note{
      .promised = promised_, .replay_from = journal_end(), .removal_mark = removal_mark_};
  checkpoints_.OnDiscarded(checkpoints_.MarkNow(Encoded(note), 0, note.replay_from));
  node_.wake_job_scheduler();
  return true;
}

// It first applies what it holds, so that a split in there makes its child.
void Replica::Bury(const log::RemovalMark& removal_mark) {
  Absorb();
  if (!contents_ || !failure_.empty()) return;
  const std::optional<log::RangeState> state = contents_->StateAtEnd();
  if (!state || !removal_mark.Ends(state->history.epoch())) return;
  Absorb({.commit = std::min(log::CommonPrefix(state->history, removal_mark.history),
                             removal_mark.commit)});
  promised_ = std::max(promised_, removal_mark.epoch);
  std::ignore = Discard(Encoded(removal_mark), [](bool /*durable*/) {});
}

void Replica::EndDiscards(bool durable) {
  for (auto& done : std::exchange(discards_, {})) done(durable);
}

const Checkpoints::Saved* Replica::Export(Instant now, bool may_begin) {
  if (may_begin && (!exported_ || exported_->mark.position < contents_->tail().start() ||
                    !node_.engine->DamagedFiles(*exported_->files).empty())) {
    exported_ = checkpoints_.saved();
    purge_progress_.export_cleaned_by = save_pending() ? 0 : purge_progress_.cleaned_by();
  }
  if (!exported_) return nullptr;
  if (may_begin) exported_log_from_ = exported_->mark.position;
  export_ends_ = now + kExportPatience;
  confirmed_to_.clear();
  node_.wake_job_scheduler();
  return &*exported_;
}

std::optional<Position> Replica::LendFiles(const log::History& history, Position position) {
  if (!contents_ || credence_.outvoted) return std::nullopt;
  confirmed_to_.clear();
  const Position shared = log::CommonPrefix(history, contents_->state().history);
  if (shared < position || !FlushTo(position)) return std::nullopt;
  const std::optional<Position> own = checkpoints_.files_position();
  return own <= shared ? own : std::nullopt;
}

wire::ComparisonNote Replica::NoteComparison(const wire::ComparisonNote& note, Instant now) {
  if (note.serial > comparison_note_.serial) {
    comparison_note_ = note;
    comparison_noted_at_ = now;
  }
  wire::ComparisonNote latest = comparison_note_;
  // Each loop has its own reading of the clock.
  const Duration waited = std::max(now - comparison_noted_at_, Duration());
  latest.wait_ms -= std::min<uint64_t>(latest.wait_ms, waited / 1ms);
  return latest;
}

void Replica::Fail(const absl::Status& cause) {
  if (!failure_.empty()) return;
  failure_ = std::string(cause.message());
  spdlog::error("range {:016x} is out of service on this node: {}", id_, failure_);
  Revoke();
  EndDiscards(false);
}

wire::ReplicaSummary Replica::Summary() {
  const store::TreeStats stats = contents_->tree().Stats();
  std::string damage;
  if (stats.damaged) damage = repair_obstacle_.empty() ? "it is being repaired" : repair_obstacle_;
  std::optional<std::string> join_end;
  const log::RangeState logged = contents_->OutlineAtEnd(&join_end);
  const auto& pins = contents_->state().pins;
  const auto oldest = std::ranges::min_element(pins, {}, &log::Pin::position);
  wire::Credence credence = credence_;
  credence.Narrow(contents_->state().range.bounds);
  const bool changes = logged.range != contents_->state().range;
  // However well it compresses, a range must split before its merges take too long.
  const uint64_t bytes = stats.active_bytes + stats.immutable_bytes +
                         std::max(stats.file_bytes, stats.unpacked_bytes / 4);
  return {
      .route = {contents_->state().range, promised_, holder_},
      .standing = standing(),
      .applied = contents_->applied(),
      .bytes = bytes,
      .debt_bytes = stats.debt_bytes,
      .memtables = stats.immutable_count + (stats.active_bytes > 0 ? 1 : 0),
      .runs = stats.run_count,
      .failure = failure_,
      .damage = std::move(damage),
      .immutable_memtables = stats.immutable_count,
      .pool_full = inbox_.PoolIsFull(contents_->applied() - flushed_at_),
      .applied_epoch = contents_->state().history.epoch(),
      .identities = contents_->state().identities,
      .logged_epoch = logged.history.epoch(),
      .logged_end = logged.position(),
      .pending = changes ? std::optional(logged.range) : std::nullopt,
      .sealed = logged.sealed,
      .oldest_snapshot = oldest == pins.end() ? Fixed64{} : oldest->snapshot,
      .settled_epoch = logged.SettledEpoch(),
      .disk_short = node_.disk_refuses_puts() || node_.disk_for_puts < static_cast<double>(bytes),
      .end_epoch = contents_->state().end_epoch,
      .join_end = std::move(join_end),
      .swapping = logged.swapping,
      .credence = std::move(credence),
      .witnesses = {logged.witnesses},
      .whole_until = {contents_->state().WholeUntil()}};
}

}  // namespace weir::replica
