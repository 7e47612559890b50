#pragma once

#include <bitset>
#include <variant>
#include <vector>

#include "common/base/slab.h"
#include "common/io/loop/loop.h"
#include "common/rpc/server.h"
#include "protocol/wire/batches.h"

namespace weir::owner {

// One write or lookup of a call. It must be answered once, even if its caller has left.
struct Item {
  uint32_t call = 0;
  uint32_t index = 0;
};

// Who waits for an answer: an item, or a call of any other kind.
using Asker = std::variant<rpc::ReplyTo, Item>;

// Gathers the answers to a lane's writes and lookups. A batch gets one reply in each turn that
// answers any of its items. A single call is a batch of one, with a reply of its own form.
class Replies {
 public:
  Replies(io::Loop& loop, rpc::Server& server, wire::LaneTotals& totals)
      : loop_(loop), server_(server), totals_(totals) {}

  // Returns the first of the call's items. The others have the next indexes.
  Item Open(rpc::ReplyTo to, wire::OwnerCall type, size_t item_count);

  // The body is that of a wire::Answer.
  void Succeed(Item item, std::string_view body);
  void Fail(Item item, rpc::Code code, std::string_view detail = {});
  void Fail(rpc::ReplyTo to, rpc::Code code, std::string_view detail = {}) {
    server_.Fail(to, code, detail);
  }
  void FailAny(const Asker& asker, rpc::Code code, std::string_view detail = {}) {
    std::visit([&](auto to) { Fail(to, code, detail); }, asker);
  }

  // Whether anybody would get the answer.
  bool IsOpen(Item item) { return !calls_[item.call].ended && IsOpen(calls_[item.call].to); }
  bool IsOpen(rpc::ReplyTo to) { return server_.IsOpen(to); }
  uint64_t SessionOf(Item item) const { return calls_[item.call].to.session; }
  Instant ArrivalOf(Item item) const { return calls_[item.call].arrived; }

 private:
  struct Call {
    bool is_batch() const {
      return type != wire::OwnerCall::kWrite && type != wire::OwnerCall::kGet;
    }
    bool writes() const {
      return type == wire::OwnerCall::kWriteBatch || type == wire::OwnerCall::kWrite;
    }

    rpc::ReplyTo to;
    Instant arrived;
    wire::OwnerCall type;
    bool ended = false;  // It has failed as a whole.
    uint32_t unanswered_count = 0;
    std::bitset<wire::kBatchItemCountMax> answered;
    Buffer unsent;
  };

  void Answer(Call& call, Item item, rpc::Code code, std::string_view body);
  void AnswerSingle(const Call& call, rpc::Code code, std::string_view body);
  void Send(uint32_t index);

  io::Loop& loop_;
  rpc::Server& server_;
  wire::LaneTotals& totals_;
  Slab<Call> calls_;
  std::vector<uint32_t> due_;  // These calls may have answers to send, if they still exist.
  std::vector<Buffer> spares_;
  io::Deferred turn_end_{loop_, [this] {
                           for (const uint32_t index : due_) Send(index);
                           due_.clear();
                         }};
};

}  // namespace weir::owner
