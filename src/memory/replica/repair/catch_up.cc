#include "memory/replica/repair/catch_up.h"

#include "common/base/counter.h"
#include "common/io/disk/file_error.h"
#include "memory/store/file_set.h"

namespace weir::replica {
namespace {

using rpc::Code;

constexpr Duration kRetryPeriod = 2ms;
// Paced copies leave room for those that a quorum waits for.
constexpr size_t kImportCountMax = 4;
constexpr size_t kPacedImportCountMax = 2;
// A copy has one piece in flight, or this many once the writes have outrun it.
constexpr size_t kOutrunPieceCount = 4;
constexpr size_t kUngatedBytesMax = 2 * kMiB;
// A byte of log is written to the journal, and again by a flush.
constexpr size_t kLogCost = 2;
constexpr std::string_view kMalformedCheckpoint = "the source's checkpoint is malformed";

Counter imports("weir_replica_imports_total", "Checkpoints copied from a peer");
Counter kept("weir_replica_refused_imports_total",
             "Catch-ups put off, as the copy had keys from before a split");
Counter fetched("weir_replica_fetched_bytes_total", "Bytes of log and files copied from peers");

void CountFetched(Node& node, size_t size) {
  fetched.Add(size);
  node.fetched_bytes += size;
}

}  // namespace

template <class Step>
auto CatchUp::Resume(Step step) {
  return lifetime_.Guard([this, step = std::move(step)](auto&&... results) mutable {
    const std::lock_guard lock(replica_);
    if (!replica_.Honours(sync_.ticket)) return Finish(Code::kRevoked, "the ticket was revoked");
    step(std::forward<decltype(results)>(results)...);
  });
}

template <class Request, class Step>
void CatchUp::Ask(const Request& request, Step step) {
  if (!sync_.source) return Finish(Code::kRetry, "the replica needs a source");
  context_.sources.Call(sync_.source->node, sync_.source->address, request,
                        Resume([this, step = std::move(step)](const auto& result) mutable {
                          if (result.code == Code::kExpired && !importing_) return OnLogExpired();
                          // A take-over has reached the source first.
                          if (result.code == Code::kRevoked) import_.reset();
                          result.ok() ? step(result.reply) : Finish(Code::kRetry, result.detail);
                        }));
}

template <class Work, class Step>
void CatchUp::Offload(Work work, Step step) {
  const Environment& environment = context_.node.environment;
  context_.offloader.Run(slow() ? environment.mergers : environment.flushers, std::move(work),
                         Resume(std::move(step)));
}

CatchUp::CatchUp(JobContext& context, size_t& import_count, Replica& replica, wire::Sync sync,
                 Done done)
    : context_(context),
      import_count_(import_count),
      replica_(replica),
      sync_(std::move(sync)),
      done_(std::move(done)),
      next_step_(context) {}

CatchUp::~CatchUp() { EndImport(); }

void CatchUp::Start() {
  replica_.ReturnSegments();
  Contents* contents = replica_.contents();
  sync_.start_over = sync_.start_over || contents == nullptr || sync_.keep < contents->applied();
  if (sync_.start_over) return FetchCheckpoint();
  if (!contents->CutAt(sync_.keep)) return Finish(Code::kInvalid, "the log cannot be cut there");
  if (const auto key = FirstKeyToKeep(contents->Copy(contents->applied(), contents->end()))) {
    return KeepUpperKeys(*key);
  }
  FetchLog();
}

void CatchUp::FetchLog() {
  if (!replica_.durable()) return FetchLogAfter(kRetryPeriod);
  if (spool_ && !spool_->ended()) return TakeSpooledLog();
  EndImport();
  const Position end = replica_.contents()->end();
  if (end >= sync_.target && !chasing_) return Finish(Code::kOk);
  // Beyond its limit the node takes only a checkpoint, and only if that leaves it with less.
  if (sync_.paced && context_.node.disk_room < 0) return FetchCheckpoint();
  Ask(wire::FetchLog{sync_.source.value_or(wire::Source{}).ticket, end, sync_.target, chasing_},
      [this](const wire::FetchLog::Reply& reply) {
        CountFetched(context_.node, reply.records.size());
        if (!AddLog(reply.records)) return;
        chasing_ = chasing_ && reply.more;
        FetchNextLog();
      });
}

void CatchUp::TakeSpooledLog() {
  const std::string* records = spool_->Front();
  if (records == nullptr) return FetchLogAfter(kRetryPeriod);
  if (!AddLog(*records)) return;
  spool_->Pop();
  FetchNextLog();
}

// If it fails, it has seen to what comes next, which may have destroyed this object.
bool CatchUp::AddLog(std::string_view records) {
  if (const auto key = FirstKeyToKeep(records)) {
    KeepUpperKeys(*key);
    return false;
  }
  const absl::Status added = records.empty() ? absl::OkStatus() : replica_.AddFetched(records);
  if (added.ok()) {
    ungated_bytes_ += records.size();
  } else if (absl::IsResourceExhausted(added)) {
    FetchLogAfter(10 * kRetryPeriod);
  } else {
    Finish(Code::kDamaged, std::string(added.message()));
  }
  return added.ok();
}

void CatchUp::FetchNextLog() {
  if (sync_.paced && ungated_bytes_ >= kUngatedBytesMax) {
    return FetchLogAfterPaying(std::exchange(ungated_bytes_, 0));
  }
  // The spool answers at once, and the loop has other work.
  spool_ ? FetchLogAfter({}) : FetchLog();
}

// The log from a checkpoint to the target is a fixed amount that the source keeps, so it is paced
// like the files. Only the journal holds any other back, as it must gain on the owner's writes.
void CatchUp::FetchLogAfterPaying(size_t bytes) {
  Task step = Resume([this] { FetchLog(); });
  if (slow() && chasing_ && replica_.contents()->end() < sync_.target) {
    next_step_.AfterBytes(kLogCost * bytes, std::move(step));
  } else {
    next_step_.AfterJournal(std::move(step));
  }
}

void CatchUp::FetchLogAfter(Duration delay) {
  next_step_.After(delay, Resume([this] { FetchLog(); }));
}

// The owner may well have kept the log from the target on. Another checkpoint would again be too
// old by the time that it had been copied.
void CatchUp::OnLogExpired() {
  replica_.contents()->end() >= sync_.target ? Finish(Code::kOk) : FetchCheckpoint();
}

void CatchUp::FetchCheckpoint() {
  if (import_count_ >= (sync_.paced ? kPacedImportCountMax : kImportCountMax)) {
    return Finish(Code::kBusy, "other copies go first");
  }
  if (sync_.paced && sync_.source &&
      context_.node.import_shelf.PrefersOtherSource(replica_.id(), sync_.source->node)) {
    return Finish(Code::kRetry, "the replica has begun to copy another source");
  }
  ++import_count_;
  importing_ = true;
  outrun_ = replica_.freshly_replaced();
  Ask(wire::FetchCheckpoint{sync_.source.value_or(wire::Source{}).ticket, Gone(), sync_.sole_copy},
      [this](const wire::FetchCheckpoint::Reply& reply) {
        std::optional<log::RangeState> state = log::RangeState::Parse(reply.state);
        // What is wrong with an outvoted copy may lie in the cache of a file that both have.
        Contents* old = replica_.credence().outvoted ? nullptr : replica_.contents();
        auto import = context_.node.engine->BeginImport(
            reply.listing, old != nullptr ? old->tree().Files().get() : nullptr,
            reply.damaged_files);
        if (!state || state->range.id != replica_.id() || !import.ok()) {
          return Finish(Code::kDamaged, kMalformedCheckpoint);
        }
        const std::string& end = state->range.bounds.end;
        if (!MayDropFrom(end) && WouldDropKeys(*state)) return KeepUpperKeys(end);
        const std::shared_ptr<store::Import> next = *std::move(import);
        if (!context_.node.import_shelf.Put(replica_.id(), sync_.source->node, next,
                                            context_.loop.now())) {
          return Finish(Code::kBusy, "its last catch-up has yet to end");
        }
        import_ = next;
        if (sync_.paced && !Fits(*state, import_->missing_bytes())) {
          context_.node.wake_job_scheduler();  // An idle node does not measure its room.
          return Finish(Code::kBusy, "the disk is full");
        }
        context_.node.imports.Begin(cleaned_by_.emplace(reply.cleaned_by));
        imported_state_ = std::move(*state);
        imported_credence_ = reply.credence;
        if (outrun_) BeginSpool();
        FetchPieces();
      });
}

// The source lets go of what a spool takes. So one that could hold less than a pool would do harm.
void CatchUp::BeginSpool() {
  const Node& node = context_.node;
  const uint64_t pool_bytes = node.environment.arena.budget(pool::Arena::Use::kLog);
  const uint64_t file_bytes = import_->missing_bytes();
  const auto room_needed = static_cast<double>(file_bytes + 2 * pool_bytes);
  if (node.disk_refuses_puts() || node.disk_for_puts < room_needed) return;
  // A copy that is faster than the writes has less log than files to fetch.
  spool_.emplace(context_, *sync_.source, imported_state_.position(), sync_.target,
                 2 * (file_bytes + pool_bytes));
}

// Whatever this replica holds may have the keys that a damaged checkpoint lacks, unless it is only
// an earlier such checkpoint.
std::vector<std::string> CatchUp::Gone() {
  Contents* own = replica_.contents();
  if (own != nullptr && !replica_.freshly_copied_damage()) return {};
  std::vector<std::string> gone = sync_.lost;
  gone.push_back(context_.node.environment.name);
  return gone;
}

// It first applies what has committed, as a split in there takes those keys to a child.
bool CatchUp::WouldDropKeys(const log::RangeState& state) {
  const Contents* old = replica_.contents();
  const auto drops = [&] { return state.range.bounds.EndsBefore(old->state().range.bounds.end); };
  if (old == nullptr || !drops()) return false;
  const Position shared = sync_.start_over ? sync_.keep : old->end();
  replica_.Absorb({.commit = std::min(shared, state.position())});
  return drops();
}

bool CatchUp::MayDropFrom(std::string_view key) const {
  return sync_.may_drop_from && key >= *sync_.may_drop_from;
}

std::optional<std::string> CatchUp::FirstKeyToKeep(std::string_view records) {
  std::optional<std::string> first;
  while (const std::optional<log::Record> record = log::Record::Peek(records)) {
    records.remove_prefix(record->bytes().size());
    log::Split split;
    if (!replica_.SplitWouldDropKeys(record->bytes()) || !Decode(record->body(), split)) continue;
    if (!MayDropFrom(split.key) && (!first || split.key < *first)) first = split.key;
  }
  return first;
}

void CatchUp::KeepUpperKeys(std::string_view from) {
  kept.Add();
  Finish(Code::kElsewhere, from);
}

bool CatchUp::Fits(const log::RangeState& state, uint64_t bytes) {
  if (static_cast<double>(bytes) <= context_.node.disk_room) return true;
  Contents* old = replica_.contents();
  return old != nullptr && (sync_.start_over || state.position() > old->end()) &&
         bytes < old->tree().Stats().file_bytes;
}

void CatchUp::FetchPieces() {
  while (pieces_.size() < (outrun_ ? kOutrunPieceCount : 1)) {
    const std::optional<store::Import::Piece> piece = import_->Ahead(pieces_.size());
    if (!piece) break;
    Ask(wire::FetchFile{sync_.source->ticket, piece->file, piece->offset, piece->size,
                        piece->as_is},
        [this, &bytes = pieces_.emplace_back()](const wire::FetchFile::Reply& reply) {
          CountFetched(context_.node, reply.bytes.size());
          bytes = reply.bytes;
          if (awaits_piece_) AddPiece();
        });
  }
  pieces_.empty() ? FinishImport() : AddPiece();
}

void CatchUp::AddPiece() {
  awaits_piece_ = !pieces_.front();
  if (awaits_piece_) return;
  std::string bytes = *std::move(pieces_.front());
  pieces_.pop_front();
  const size_t size = bytes.size();
  Offload([import = import_, bytes = std::move(bytes)] { return import->Add(bytes); },
          [this, size](const absl::Status& added) {
            if (!added.ok()) return FailImport(added);
            if (!sync_.paced) return FetchPieces();
            Task step = Resume([this] { FetchPieces(); });
            slow() ? next_step_.AfterBytes(size, std::move(step))
                   : next_step_.AfterJournal(std::move(step));
          });
}

void CatchUp::FinishImport() {
  Offload([import = import_] { return import->Finish(); },
          [this](absl::StatusOr<std::shared_ptr<const store::FileSet>> files) {
            if (!files.ok()) return FailImport(files.status());
            if ((*files)->bounds != imported_state_.range.bounds) {
              return Finish(Code::kDamaged, kMalformedCheckpoint);
            }
            // It must never hold less of the owner's log than it did: it may have been counted.
            Contents* old = replica_.contents();
            if (old != nullptr && !sync_.start_over && imported_state_.position() <= old->end()) {
              return Finish(Code::kRetry, "the source's checkpoint is too old");
            }
            // One that shares no term with the owner has to go back, perhaps to a replica set that
            // it has since left. It must not vote there, and its owner must be told.
            if (old != nullptr && imported_state_.position() < old->end() &&
                replica_.standing() != wire::Standing::kForgetful) {
              replica_.MarkForgetful();
              return Finish(Code::kRetry, "the replica starts again from an older checkpoint");
            }
            // What it kept has committed. A split in there must make its child, or the child
            // might be left with a single copy.
            if (old != nullptr) replica_.Absorb({.commit = sync_.keep});
            imports.Add();
            const bool stays_clean = old == nullptr
                                         ? !replica_.save_pending()
                                         : replica_.purge_progress().cleaned_by() == cleaned_by_;
            replica_.Replace(std::move(imported_state_), std::move(*files));
            if (stays_clean && *cleaned_by_ != 0) {
              replica_.purge_progress() = {.purge = *cleaned_by_,
                                           .stage = PurgeProgress::Stage::kClean};
            }
            replica_.ReplaceCredence(imported_credence_);
            sync_.keep = replica_.contents()->applied();
            sync_.start_over = false;
            chasing_ = true;
            replica_.PutOffMerges(lifetime_.watch());
            import_.reset();
            context_.node.import_shelf.Drop(replica_.id());
            if (!spool_) EndImport();
            FetchLog();
          });
}

// An empty replica has no service to be taken out of, and every attempt writes new files.
void CatchUp::FailImport(const absl::Status& status) {
  if (io::IsShortage(status)) return Finish(Code::kBusy, std::string(status.message()));
  const bool bad_input = absl::IsDataLoss(status) || absl::IsInvalidArgument(status);
  if (!bad_input && replica_.contents() != nullptr) replica_.Fail(status);
  Finish(Code::kDamaged, std::string(status.message()));
}

void CatchUp::EndImport() {
  if (cleaned_by_) {
    context_.node.imports.End(*std::exchange(cleaned_by_, std::nullopt),
                              /*failed=*/import_ != nullptr);
  }
  if (std::exchange(importing_, false)) --import_count_;
  import_.reset();
  spool_.reset();
}

void CatchUp::Finish(Code code, std::string_view detail) {
  if (spool_) spool_->End();
  if (import_ && code != Code::kRevoked) context_.node.import_shelf.Drop(replica_.id());
  std::exchange(done_, nullptr)(code, detail);
}

}  // namespace weir::replica
