#pragma once

#include "memory/replica/feed/log_copy.h"
#include "memory/replica/reads/read_gate.h"

namespace weir::replica {

// Serves a memory node's part of protocol/wire/feed_calls.h on one loop. Threads go through the
// records, also through those in memory, so a reader never holds up a grant or a lookup.
class FeedServer {
 public:
  FeedServer(JobContext& context, rpc::Server& server, ReadGate& gate);

 private:
  void Serve(rpc::ReplyTo to, const wire::ReadLog& request);
  void Serve(rpc::ReplyTo to, const wire::CopyLogFile& request);
  void Serve(rpc::ReplyTo to, const wire::FetchLogFile& request);
  // Whether the replica has applied its log that far.
  bool Advance(const wire::Ticket& ticket, Position commit);

  JobContext& context_;
  rpc::Server& server_;
  ReadGate& gate_;
  std::map<LogArchive::PieceId, LogCopy> copies_;
};

}  // namespace weir::replica
