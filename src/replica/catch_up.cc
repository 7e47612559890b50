#include "replica/catch_up.h"

#include "base/counter.h"

namespace weir::replica {
namespace {

using rpc::Code;

constexpr Duration kRetryPeriod = 2ms;
// Each copy has one piece in flight, which paces it.
constexpr size_t kImportCountMax = 2;

Counter imports("weir_replica_imports_total", "Checkpoints copied from a peer");
Counter fetched("weir_replica_fetched_bytes_total", "Bytes of log and files copied from peers");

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
  if (means_.source == nullptr) return Finish(Code::kRetry, "the replica needs a source");
  means_.source->Call(request, Resume([this, step = std::move(step)](const auto& result) mutable {
                        if (result.code == Code::kExpired && !importing_) return FetchCheckpoint();
                        result.ok() ? step(result.reply) : Finish(Code::kRetry, result.detail);
                      }));
}

template <class Work, class Step>
void CatchUp::Offload(Work work, Step step) {
  means_.offloader.Run(means_.node.environment.flushers, std::move(work), Resume(std::move(step)));
}

CatchUp::CatchUp(const Means& means, Replica& replica, wire::Sync sync, Done done)
    : means_(means),
      replica_(replica),
      sync_(std::move(sync)),
      done_(std::move(done)),
      retry_(means.loop, [this] { Resume([this] { FetchLog(); })(); }) {}

CatchUp::~CatchUp() { EndImport(); }

void CatchUp::Start() {
  replica_.ReturnSegments();
  Contents* contents = replica_.contents();
  if (contents == nullptr || sync_.keep < contents->applied()) return FetchCheckpoint();
  if (!contents->CutAt(sync_.keep)) return Finish(Code::kInvalid, "the log cannot be cut there");
  FetchLog();
}

void CatchUp::FetchLog() {
  if (!replica_.durable()) return retry_.After(kRetryPeriod);
  const Position end = replica_.contents()->end();
  if (end >= sync_.target) return Finish(Code::kOk);
  Ask(wire::FetchLog{sync_.source.value_or(wire::Source{}).ticket, end, sync_.target},
      [this](const wire::FetchLog::Reply& reply) {
        fetched.Add(reply.records.size());
        const absl::Status added = replica_.AddFetched(reply.records);
        if (absl::IsResourceExhausted(added)) return retry_.After(10 * kRetryPeriod);
        added.ok() ? FetchLog() : Finish(Code::kDamaged, std::string(added.message()));
      });
}

void CatchUp::FetchCheckpoint() {
  if (means_.import_count >= kImportCountMax) return Finish(Code::kBusy, "other copies go first");
  ++means_.import_count;
  importing_ = true;
  Ask(wire::FetchCheckpoint{sync_.source.value_or(wire::Source{}).ticket},
      [this](const wire::FetchCheckpoint::Reply& reply) {
        std::optional<log::RangeState> state = log::RangeState::Parse(reply.state);
        auto import = means_.node.shelf->BeginImport(reply.listing);
        if (!state || state->range.id != replica_.id() || !import.ok()) {
          return Finish(Code::kDamaged, "the source's checkpoint is malformed");
        }
        imported_state_ = std::move(*state);
        import_ = std::move(*import);
        FetchPiece();
      });
}

void CatchUp::FetchPiece() {
  const std::optional<store::Import::Piece> piece = import_->Next();
  if (!piece) return FinishImport();
  Ask(wire::FetchFile{sync_.source->ticket, piece->file, piece->offset, piece->size},
      [this](const wire::FetchFile::Reply& reply) {
        fetched.Add(reply.bytes.size());
        Offload([import = import_, bytes = std::string(reply.bytes)] { return import->Add(bytes); },
                [this](const absl::Status& added) {
                  added.ok() ? FetchPiece() : Finish(Code::kDamaged, std::string(added.message()));
                });
      });
}

void CatchUp::FinishImport() {
  Offload([import = import_] { return import->Finish(); },
          [this](absl::StatusOr<std::shared_ptr<const store::FileSet>> files) {
            if (!files.ok()) return Finish(Code::kDamaged, std::string(files.status().message()));
            // It must never hold less of the owner's log than it did: it may have been counted.
            Contents* old = replica_.contents();
            if (old != nullptr && sync_.keep >= old->applied() &&
                imported_state_.position() <= old->end()) {
              return Finish(Code::kRetry, "the source's checkpoint is too old");
            }
            // What it kept has committed. A split in there must make its child, or the child
            // might be left with a single copy.
            if (old != nullptr) replica_.Absorb({.commit = sync_.keep});
            imports.Add();
            replica_.Replace(std::move(imported_state_), std::move(*files));
            sync_.keep = replica_.contents()->applied();
            EndImport();
            FetchLog();
          });
}

void CatchUp::EndImport() {
  if (std::exchange(importing_, false)) --means_.import_count;
  import_.reset();
}

void CatchUp::Finish(Code code, std::string_view detail) {
  std::exchange(done_, nullptr)(code, detail);
}

}  // namespace weir::replica
