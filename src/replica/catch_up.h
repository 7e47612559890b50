#pragma once

#include "replica/offloader.h"
#include "replica/replica.h"
#include "rpc/caller.h"

namespace weir::replica {

// Carries out one wire::Sync: cuts a replica's log and fills it from a peer, copying the peer's
// checkpoint first if need be. It stops as soon as the owner's ticket is revoked.
class CatchUp {
 public:
  struct Means {
    Node& node;
    io::Loop& loop;
    Offloader& offloader;
    rpc::Caller* source;   // Null if the request names none.
    size_t& import_count;  // The lane's checkpoint copies under way.
  };
  // With the replica's lock held. It may destroy this object.
  using Done = absl::AnyInvocable<void(rpc::Code, std::string_view detail)>;

  CatchUp(const Means& means, Replica& replica, wire::Sync sync, Done done);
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

  void FetchLog();
  void FetchCheckpoint();
  void FetchPiece();
  void FinishImport();
  void EndImport();
  void Finish(rpc::Code code, std::string_view detail = {});

  Means means_;
  Replica& replica_;
  wire::Sync sync_;
  Done done_;
  bool importing_ = false;
  log::RangeState imported_state_;
  std::shared_ptr<store::Import> import_;
  io::Timer retry_;
  Lifetime lifetime_;
};

}  // namespace weir::replica
