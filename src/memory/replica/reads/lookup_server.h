#pragma once

#include <array>
#include <concepts>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/io/disk/read_queue.h"
#include "memory/replica/job_context.h"
#include "memory/replica/reads/read_gate.h"
#include "memory/replica/replica.h"
#include "memory/store/lookup_batch.h"
#include "protocol/wire/batches.h"

namespace weir::replica {

// Answers one lane's lookups. A single one is a batch of one, but for the form of its reply.
//
// A call is checked, and searched in the memtables, under one hold of its replica's lock. The rest
// of all calls' keys are searched in the files together, at the end of the turn or once there are
// enough. One that needs the disk, or has a large value, goes on by itself and delays no other.
class LookupServer {
 public:
  LookupServer(JobContext& context, rpc::Server& server, ReadGate& gate)
      : context_(context), server_(server), gate_(gate), reads_(context.loop) {}

  // The replica is locked, has contents, and honours the ticket.
  void Serve(rpc::ReplyTo to, const wire::LookupBatch& request, Replica& replica);
  void Serve(rpc::ReplyTo to, const wire::Lookup& request, Replica& replica);

 private:
  using Item = wire::LookupBatch::Item;

  struct Call : std::enable_shared_from_this<Call> {
    template <class Request>
    Call(rpc::ReplyTo reply_to, const Request& request, Replica& asked)
        : to(reply_to),
          replica(&asked),
          point(request.point),
          declinable(request.declinable),
          is_batch(std::same_as<Request, wire::LookupBatch>) {}

    rpc::ReplyTo to;
    Replica* const replica;
    const wire::ReadPoint point;
    const bool declinable;
    const bool is_batch;
    size_t unanswered_count = is_batch ? 0 : 1;
    Buffer answers;        // Not sent yet.
    bool is_held = false;  // It is in `held_`.
  };

  // One lookup.
  struct Asked {
    Call* call = nullptr;
    uint32_t index = 0;
    Item item;  // Without its key, once it is in the batch.
    wire::Stamp at;
    bool has_pass = false;  // For a large value.
  };

  struct ColdRead {
    std::shared_ptr<Call> call;
    Asked asked;
    std::unique_ptr<store::ColdLookup> lookup;
    size_t key_size = 0;
  };

  // For `asked_`, which all belong to the call. Its replica is locked.
  void Begin(Call& call);
  void Hold(Call& call);
  void FinishBatch();
  void EndTurn();
  void OnFound(size_t number, store::Lookup& found);
  void AwaitPass(const Asked& asked, std::string_view key, const ReadGate::Read& at_gate);

  // Each step that needs the disk is left to the kernel, or failing that to a thread.
  void Pursue(ColdRead read);
  // `memory` is a pass or a charge.
  template <class Memory>
  void ReadBlock(ColdRead read, const std::optional<io::ReadRequest>& request, Memory memory);
  // For the gate, to end the lookup with.
  ReadGate::Refuse RefusalOf(const Asked& asked);

  // Exactly one of these two ends each lookup.
  void Reply(const Asked& asked, Value value, UnixMs deadline);
  void Fail(const Asked& asked, rpc::Code code, std::string_view detail = {});
  void AddAnswer(Call& call, const wire::Answer& answer);
  void SendAnswers(Call& call);

  JobContext& context_;
  rpc::Server& server_;
  ReadGate& gate_;
  io::ReadQueue reads_;
  std::vector<Asked> asked_;
  store::LookupBatch batch_;
  std::array<Asked, store::LookupBatch::kSizeMax> in_batch_;
  std::vector<std::shared_ptr<Call>> held_;  // Until the end of the turn.
  std::vector<Buffer> spare_buffers_;
  Buffer body_;
  io::Deferred turn_end_{context_.loop, [this] { EndTurn(); }};
};

}  // namespace weir::replica
