#include "protocol/pool/verb_server.h"

#include <absl/container/inlined_vector.h>

#include <mutex>
#include <utility>
#include <vector>

#include "common/base/fifo.h"
#include "common/base/slot_table.h"
#include "common/rpc/channel.h"
#include "protocol/pool/verb_batch.h"
#include "protocol/pool/verb_format.h"

namespace weir::pool {
namespace {

// Past this, replies leave early, where the channel's own bound stops the peer.
constexpr size_t kHeldBytesMax = 4 * kMiB;
constexpr size_t kHeldRepliesMax = 65536;
// Past this, batches share the next call, so a stalled disk costs no memory.
constexpr size_t kDurabilityCallsMax = 1024;
// Under load, a batch's reply waits to share a packet with the disk's news: for so many turns of a
// busy loop, or as long as it may if a large batch has just shown that owners are busy.
constexpr int kDiskWaitTurnCount = 3;
constexpr Duration kDiskWaitMax = 1500us;
constexpr size_t kBusyBatchSize = 4 * kKiB;
constexpr Duration kBusyMemory = 10ms;
// For pacing. The count of verbs would not do: it falls as the owners' turns grow longer.
constexpr size_t kRequestSize = 256;

struct Context {
  io::Loop& loop;
  Regions& regions;
  VerbServer::WhenDurable when_durable;
  std::function<void()> after_batches;
  Duration latency;
};

// Holds a connection's replies back, in order, for the injected latency.
class DelayLine {
 public:
  DelayLine(const Context& context, rpc::Channel& channel)
      : context_(context), channel_(channel), timer_(context.loop, [this] { OnTimer(); }) {}

  // `fill` appends the reply's body, and returns how long it may wait for the next reply.
  template <class Fill>
  void Add(ReplyKind kind, Fill fill) {
    // A FLUSH has served its delay with its batch, and only has to stay behind it.
    const bool delayed = kind == ReplyKind::kExecuted && context_.latency > 0ns;
    const Instant due = context_.loop.now() + (delayed ? context_.latency : 0ns);
    const uint64_t arrival = delayed ? context_.loop.WallTime() : 0;
    const size_t start = bodies_.size();
    const Duration patience = fill(bodies_);
    held_.Push({kind, bodies_.size() - start, due, arrival});
    while (bodies_.size() > kHeldBytesMax || held_.size() > kHeldRepliesMax) SendOldest();
    patience > context_.latency ? timer_.Within(patience) : turn_end_.Schedule();
  }

 private:
  struct Held {
    ReplyKind kind;
    size_t size;
    Instant due;
    uint64_t arrival;  // By the wall clock.
  };

  // The loop's clock stands still during a turn, but a turn usually outlasts a latency of
  // microseconds. The wall clock shows that, and saves the timer. Its jumps change no answer.
  void EndTurn() {
    const uint64_t wall_time = context_.loop.WallTime();
    while (!held_.empty() && Duration(wall_time - held_.front().arrival) >= context_.latency) {
      SendOldest();
    }
    OnTimer();
  }

  void OnTimer() {
    while (!held_.empty() && held_.front().due <= context_.loop.now()) SendOldest();
    if (held_.empty()) {
      timer_.Cancel();
    } else {
      timer_.NoLaterThan(held_.front().due);
    }
  }

  void SendOldest() {
    const Held oldest = held_.Pop();
    channel_.Send(oldest.kind, bodies_.view().substr(0, oldest.size));
    bodies_.Consume(oldest.size);
    if (held_.empty() && bodies_.capacity() > kHeldBytesMax) bodies_ = Buffer();
  }

  const Context& context_;
  rpc::Channel& channel_;
  Fifo<Held> held_;
  Buffer bodies_;
  io::Timer timer_;
  io::Deferred turn_end_{context_.loop, [this] { EndTurn(); }};
};

// Carries the disk's outcomes from any thread to a loop, with one posted task for a run of them.
class Mailbox : public std::enable_shared_from_this<Mailbox> {
 public:
  Mailbox(io::Loop& loop, absl::AnyInvocable<void(bool)> deliver)
      : loop_(&loop), deliver_(std::move(deliver)) {}

  void Put(bool durable) {
    const std::lock_guard against_closing(loop_mutex_);
    if (loop_ == nullptr) return;
    std::unique_lock lock(mutex_);
    outcomes_.push_back(durable);
    if (outcomes_.size() > 1) return;
    // The loop may take this thread's core as it wakes, and must not then find the lock held.
    lock.unlock();
    loop_->Post([self = shared_from_this()] { self->Deliver(); });
  }

  // Afterwards nothing is delivered and the loop is left alone, so that it too may go.
  void Close() {
    const std::lock_guard against_posting(loop_mutex_);
    const std::lock_guard lock(mutex_);
    loop_ = nullptr;
    outcomes_.clear();
  }

 private:
  void Deliver() {
    std::unique_lock lock(mutex_);
    const auto outcomes = outcomes_;
    outcomes_.clear();
    lock.unlock();
    for (const bool durable : outcomes) deliver_(durable);
  }

  std::mutex loop_mutex_;
  io::Loop* loop_;
  std::mutex mutex_;
  absl::InlinedVector<bool, 16> outcomes_;
  absl::AnyInvocable<void(bool)> deliver_;
};

// One call to the disk serves the batches of a turn, whatever their connections. So one commit
// takes them all, and the replies to a node's lanes come in one turn and share a packet.
class LoopVerbServer final : public VerbServer {
 public:
  explicit LoopVerbServer(Context context)
      : context_(std::move(context)),
        mailbox_(std::make_shared<Mailbox>(context_.loop, [this](bool ok) { OnDurable(ok); })) {}
  ~LoopVerbServer() override { mailbox_->Close(); }

  void Accept(std::unique_ptr<io::Stream> stream) override {
    const auto id = connections_.Add(*this, std::move(stream));
    connections_[id].id = id;
  }

 private:
  struct Connection final : rpc::Channel::Receiver {
    Connection(LoopVerbServer& owner, std::unique_ptr<io::Stream> stream)
        : server(owner),
          channel(std::move(stream), rpc::Channel::Role::kServes, *this),
          replies(owner.context_, channel) {}

    bool OnFrame(std::string_view batch) override { return server.Execute(*this, batch); }
    void OnClose(const absl::Status& /*reason*/) override { server.Remove(*this); }

    LoopVerbServer& server;
    uint64_t id = 0;
    rpc::Channel channel;
    DelayLine replies;
    size_t batches_without_call = 0;
  };

  // A connection's part in a call to the disk.
  struct Waiter {
    uint64_t connection = 0;
    size_t batch_count = 0;
  };

  bool Execute(Connection& connection, std::string_view batch) {
    context_.loop.CountRequest(batch.size() / kRequestSize);
    if (batch.size() >= kBusyBatchSize) busy_until_ = context_.loop.now() + kBusyMemory;
    BatchOutcome outcome = {};
    connection.replies.Add(ReplyKind::kExecuted, [&](Buffer& results) {
      outcome = ExecuteBatch(context_.regions, batch, context_.loop.ExactNow(), results);
      if (outcome != BatchOutcome::kAwaitsDisk) return 0ns;
      if (context_.loop.now() < busy_until_) return kDiskWaitMax;
      return std::min(kDiskWaitTurnCount * context_.loop.spacing(), kDiskWaitMax);
    });
    if (outcome == BatchOutcome::kAwaitsDisk && connection.batches_without_call++ == 0) {
      without_call_.push_back(connection.id);
    }
    turn_end_.Schedule();
    return outcome != BatchOutcome::kMalformed;
  }

  void Remove(const Connection& connection) {
    context_.after_batches();
    std::erase(without_call_, connection.id);
    connections_.Remove(connection.id);
  }

  void EndTurn() {
    CallDisk();
    context_.after_batches();
  }

  void CallDisk() {
    if (without_call_.empty() || waiters_by_call_.size() == kDurabilityCallsMax) return;
    for (const uint64_t id : without_call_) {
      waiters_.Push({id, std::exchange(connections_[id].batches_without_call, 0)});
    }
    waiters_by_call_.Push(without_call_.size());
    without_call_.clear();
    context_.when_durable([mailbox = mailbox_](bool durable) { mailbox->Put(durable); });
  }

  void OnDurable(bool durable) {
    for (size_t left = waiters_by_call_.Pop(); left > 0; --left) {
      const Waiter waiter = waiters_.Pop();
      Connection* connection = connections_.Find(waiter.connection);
      if (connection == nullptr) continue;
      connection->replies.Add(ReplyKind::kFlushed, [&](Buffer& body) {
        Encode(body, durable, waiter.batch_count);
        return 0ns;
      });
    }
    CallDisk();
  }

  const Context context_;
  std::shared_ptr<Mailbox> mailbox_;
  SlotTable<Connection> connections_;
  Instant busy_until_;
  std::vector<uint64_t> without_call_;
  Fifo<Waiter> waiters_;
  Fifo<size_t> waiters_by_call_;
  io::Deferred turn_end_{context_.loop, [this] { EndTurn(); }};
};

}  // namespace

std::unique_ptr<VerbServer> VerbServer::Create(io::Loop& loop, Regions& regions,
                                               WhenDurable when_durable,
                                               std::function<void()> after_batches,
                                               Duration latency) {
  return std::make_unique<LoopVerbServer>(
      Context{loop, regions, std::move(when_durable), std::move(after_batches), latency});
}

}  // namespace weir::pool
