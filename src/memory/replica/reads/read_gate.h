#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <tuple>

#include "common/base/quota.h"
#include "common/io/loop/loop.h"
#include "common/rpc/server.h"
#include "memory/store/tree.h"

namespace weir::replica {

// Keeps one lane's reads within their share of the node's memory: their buffers, their unsent
// replies, and the requests that wait.
//
// A large read begins only when there is room for it, and when little is under way or unsent on its
// connection, so that grants, fences, small reads and the journal are not stuck behind it. Until
// then it holds no buffer. It waits in a line with its connection's reads of its size, and the
// lines take turns. A read that has waited a second, or finds too many waiting, fails with kBusy.
class ReadGate {
 public:
  // A large read has one from its beginning until it has replied.
  class Pass {
   public:
    Pass() = default;
    Pass(Pass&& other) noexcept
        : gate_(std::exchange(other.gate_, nullptr)),
          reply_size_(other.reply_size_),
          memory_(std::move(other.memory_)) {}
    ~Pass() {
      if (gate_ != nullptr) gate_->OnEnded(*this);
    }

    explicit operator bool() const { return gate_ != nullptr; }

   private:
    friend class ReadGate;
    Pass(ReadGate& gate, const store::ReadCost& cost);

    ReadGate* gate_ = nullptr;
    size_t reply_size_ = 0;
    Quota::Charge memory_;
  };

  struct Read {
    rpc::ReplyTo to;
    store::ReadCost cost;
    size_t request_size = 0;  // Of its keys.
    bool for_write = false;
  };
  using Begin = absl::AnyInvocable<void(Pass)>;
  using Refuse = absl::AnyInvocable<void(std::string_view detail)>;

  static constexpr std::string_view kRefused = "too many large reads wait for a memory node";

  // The gate must outlive its passes and charges.
  ReadGate(io::Loop& loop, rpc::Server& server, size_t memory_size);

  // Empty if the read would have to wait.
  Pass TryPass(const Read& read);
  // Calls `begin` in a later turn, unless the read fails or its connection closes.
  // `refuse` fails a read that is not all of its call.
  void Wait(const Read& read, Begin begin, Refuse refuse = nullptr);
  // How long the first in the read's line has waited.
  Duration delay(const Read& read) const;

  // For a small read that waits for the disk. Empty if too many do.
  Quota::Charge ChargeSmall(size_t request_size, bool for_write);

  // Whether a reply must not be sent, as its connection is backed up and replies fill the lane's
  // share. That counts as a refusal.
  bool Refuses(rpc::ReplyTo to);
  // Counts what `send` adds to that connection.
  void Send(rpc::ReplyTo to, auto send) {
    const size_t before = server_.unsent(to);
    send();
    unsent_ += server_.unsent(to) - before;
  }
  template <class Message>
  void Reply(rpc::ReplyTo to, const Message& reply) {
    if (Refuses(to)) return server_.Fail(to, rpc::Code::kBusy, kRefused);
    Send(to, [&] { server_.Reply(to, reply); });
  }

 private:
  static constexpr size_t kBackedUpSize = 256 * kKiB;

  // The connection, whether writes wait for the reads, and the magnitude of their replies.
  using LineName = std::tuple<uint64_t, bool, int>;
  struct Waiting {
    Read read;
    Begin begin;
    Refuse refuse;
    Instant since;
    Quota::Charge memory;
  };
  struct Line {
    LineName name;
    std::deque<Waiting> reads;
  };

  static LineName NameOf(const Read& read);
  size_t Unsent();
  bool HasMemory(const Read& read);
  bool HasLittleAhead(rpc::ReplyTo to) const;
  void OnEnded(const Pass& pass);
  void Fail(rpc::ReplyTo to, Refuse& refuse);
  void Review();

  io::Loop& loop_;
  rpc::Server& server_;
  Quota working_;  // Unsent replies count against it too.
  Quota small_waiting_;
  Quota small_waiting_for_writes_;
  Quota large_waiting_;
  size_t unsent_ = 0;  // On all connections, in the turn in which they were last counted.
  std::optional<Instant> counted_at_;
  size_t under_way_ = 0;   // The replies that have passes.
  std::list<Line> turns_;  // None is empty.
  absl::flat_hash_map<LineName, std::list<Line>::iterator> lines_;
  bool awaits_memory_ = false;  // The read whose turn it is does, so none may overtake it.
  io::Timer timer_;
};

}  // namespace weir::replica
