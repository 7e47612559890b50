#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "common/rpc/server.h"
#include "memory/replica/feed/feed_server.h"
#include "memory/replica/maintenance/purger.h"
#include "memory/replica/reads/lookup_server.h"
#include "memory/replica/reads/read_gate.h"
#include "memory/replica/repair/catch_up.h"
#include "memory/replica/repair/verifier.h"
#include "memory/replica/writes/indexer.h"
#include "protocol/wire/mark_calls.h"

namespace weir::replica {

// Serves protocol/wire/replica_calls.h and protocol/wire/inventory_calls.h on one loop. It never
// waits for the disk.
class CallServer {
 public:
  CallServer(Node& node, io::Loop& loop);

  void Accept(std::unique_ptr<io::Stream> stream) { server_.Accept(std::move(stream)); }

 private:
  template <class... Requests>
  void Offer();
  template <class... Requests>
  void OfferWithTicket();
  template <class Request>
  void CheckTicket(rpc::ReplyTo to, const Request& request, Replica* replica);
  template <class Reply>
  void ReplyOnceDurable(rpc::ReplyTo to, Reply reply);
  absl::AnyInvocable<void(bool)> ReplyingOnMark(rpc::ReplyTo to);

  // Runs it on another thread, and replies with its outcome.
  void SaveAndReply(rpc::ReplyTo to, absl::AnyInvocable<absl::Status()> save);

  void Handle(rpc::ReplyTo to, const wire::Fence& request);
  void Handle(rpc::ReplyTo to, const wire::Inventory& request);
  void Handle(rpc::ReplyTo to, const wire::MiddleKey& request);
  void Handle(rpc::ReplyTo to, const wire::Bury& request);
  void Handle(rpc::ReplyTo to, const wire::WriteOff& request);
  void Handle(rpc::ReplyTo to, const wire::Purge& request);
  void Handle(rpc::ReplyTo to, const wire::CheckMarks& request);
  void Handle(rpc::ReplyTo to, const wire::TrustDisks& request);
  void Handle(rpc::ReplyTo to, const wire::Testify& request);
  void Handle(rpc::ReplyTo to, const wire::RaiseLevel& request);
  void Handle(rpc::ReplyTo to, const wire::Verify& request) { verifier_.Serve(to, request); }
  void Handle(rpc::ReplyTo to, const wire::FetchRows& request);

  // These get the ticket's replica, locked. All but the first four require its contents.
  void Handle(rpc::ReplyTo to, const wire::Sync& request, Replica& replica);
  void Handle(rpc::ReplyTo to, const wire::Advance& request, Replica& replica);
  void Handle(rpc::ReplyTo to, const wire::Discard& request, Replica& replica);
  void Handle(rpc::ReplyTo to, const wire::JudgeRows& request, Replica& replica);
  void Handle(rpc::ReplyTo to, const wire::Grant& request, Replica& replica);
  void Handle(rpc::ReplyTo to, const wire::LeaveMark& request, Replica& replica);
  void Handle(rpc::ReplyTo to, const wire::Lookup& request, Replica& replica) {
    lookups_.Serve(to, request, replica);
  }
  void Handle(rpc::ReplyTo to, const wire::LookupBatch& request, Replica& replica) {
    lookups_.Serve(to, request, replica);
  }
  void Handle(rpc::ReplyTo to, const wire::ReadRows& request, Replica& replica);
  void Handle(rpc::ReplyTo to, const wire::Digest& request, Replica& replica);
  void Handle(rpc::ReplyTo to, const wire::NoteComparison& request, Replica& replica);
  void Handle(rpc::ReplyTo to, const wire::CountClears& request, Replica& replica);
  void Handle(rpc::ReplyTo to, const wire::FetchLog& request, Replica& replica);
  void Handle(rpc::ReplyTo to, const wire::FetchCheckpoint& request, Replica& replica);
  void Handle(rpc::ReplyTo to, const wire::FetchFile& request, Replica& replica);

  Replica* Find(RangeId range);
  void Rejoin(rpc::ReplyTo to, const wire::Ticket& ticket, Replica& replica);
  wire::Room Grant(Replica& replica, const wire::Grant& request);
  // The position to read at; nothing if the request was refused.
  std::optional<Position> PrepareRead(rpc::ReplyTo to, const wire::ReadPoint& point,
                                      Replica& replica, const Bounds& interval);
  // Once the gate lets it, runs `read` off the loop, and answers with what `reply` makes of its
  // result.
  template <class Read, class MakeReply>
  void ReadFromDisk(const ReadGate::Read& at_gate, Read read, MakeReply reply);

  Node& node_;
  io::Loop& loop_;
  rpc::Server server_;
  ReadGate gate_;
  JobContext context_;
  Verifier verifier_{context_, server_};
  Purger purger_{node_, loop_};
  FeedServer feed_server_{context_, server_, gate_};
  Indexer indexer_;
  LookupServer lookups_{context_, server_, gate_};
  absl::flat_hash_map<RangeId, Replica*> known_;  // Spares the node's lock.
  size_t import_count_ = 0;
  std::map<RangeId, CatchUp> catch_ups_;
};

}  // namespace weir::replica
