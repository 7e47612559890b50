#pragma once

#include <deque>

#include "memory/replica/job_context.h"
#include "memory/replica/repair/log_spool.h"
#include "memory/replica/replica.h"

namespace weir::replica {

// Carries out one wire::Sync: cuts a replica's log and fills it from a peer, copying the peer's
// checkpoint first if need be. It stops as soon as the owner's ticket is revoked.
class CatchUp {
 public:
  // With the replica's lock held. It may destroy this object. kElsewhere is for a copy that is
  // kept, and its detail is the first key that it would have dropped.
  using Done = absl::AnyInvocable<void(rpc::Code, std::string_view detail)>;

  // `import_count` is the loop's count of checkpoint copies under way.
  CatchUp(JobContext& context, size_t& import_count, Replica& replica, wire::Sync sync, Done done);
  CatchUp(const CatchUp&) = delete;
  CatchUp& operator=(const CatchUp&) = delete;
  ~CatchUp();

  // With the replica's lock held.
  void Start();
  void Cancel() { Finish(rpc::Code::kRevoked, "a later sync replaced this one"); }

 private:
  // Wraps a step so that it runs under the lock, and only while the ticket works.
  template <class Step>
  auto Resume(Step step);
  template <class Request, class Step>
  void Ask(const Request& request, Step step);
  template <class Work, class Step>
  void Offload(Work work, Step step);

  bool slow() const { return sync_.paced && !outrun_; }
  void FetchLog();
  void TakeSpooledLog();
  bool AddLog(std::string_view records);
  void FetchNextLog();
  void FetchLogAfter(Duration delay);
  void FetchLogAfterPaying(size_t bytes);
  void OnLogExpired();
  void FetchCheckpoint();
  // For wire::FetchCheckpoint.
  std::vector<std::string> Gone();
  void BeginSpool();
  bool WouldDropKeys(const log::RangeState& state);
  bool MayDropFrom(std::string_view key) const;
  // The lowest key that the splits in these would drop without leave.
  std::optional<std::string> FirstKeyToKeep(std::string_view records);
  void KeepUpperKeys(std::string_view from);
  bool Fits(const log::RangeState& state, uint64_t bytes);
  void FetchPieces();
  void AddPiece();
  void FinishImport();
  void FailImport(const absl::Status& status);
  void EndImport();
  void Finish(rpc::Code code, std::string_view detail = {});

  JobContext& context_;
  size_t& import_count_;
  Replica& replica_;
  wire::Sync sync_;
  Done done_;
  bool importing_ = false;              // Until the spool has been emptied too.
  std::optional<uint64_t> cleaned_by_;  // While the node's ImportWatch knows of the import.
  // The last checkpoint was too old by the time that it had been copied. At that pace all would be.
  bool outrun_ = false;
  // The owner keeps less log than the source can, so an import is followed past the target, until
  // little is left.
  bool chasing_ = false;
  size_t ungated_bytes_ = 0;  // Of log, since it last waited for the journal.
  log::RangeState imported_state_;
  wire::Credence imported_credence_;
  std::shared_ptr<store::Import> import_;
  std::deque<std::optional<std::string>> pieces_;  // Asked for and not yet added, in order.
  bool awaits_piece_ = false;
  std::optional<LogSpool> spool_;  // The log behind a checkpoint, once the writes have outrun one.
  StepTimer next_step_;
  Lifetime lifetime_;
};

}  // namespace weir::replica
