#include "protocol/pool/verb_server.h"

#include <absl/container/inlined_vector.h>

#include <mutex>
#include <utility>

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
// Past this, a connection's batches share the next call, so a stalled disk costs no memory.
constexpr size_t kDurabilityCallsMax = 1024;
// Under load, a batch's reply waits to share a packet with the disk's news: for so many turns of a
// busy loop, or as long as it may if the batch shows that its owner is busy.
constexpr int kDiskWaitTurnCount = 3;
constexpr Duration kDiskWaitMax = 1500us;
constexpr size_t kBusyBatchSize = 4 * kKiB;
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

class Connection final : rpc::Channel::Receiver {
 public:
  Connection(const Context& context, std::unique_ptr<io::Stream> stream)
      : context_(context),
        channel_(std::move(stream), rpc::Channel::Role::kServes, *this),
        replies_(context, channel_),
        mailbox_(std::make_shared<Mailbox>(context.loop, [this](bool ok) { OnDurable(ok); })) {}
  ~Connection() { mailbox_->Close(); }

  // The task destroys the connection.
  void set_on_close(Task on_close) { on_close_ = std::move(on_close); }

 private:
  bool OnFrame(std::string_view batch) override {
    context_.loop.CountRequest(batch.size() / kRequestSize);
    BatchOutcome outcome = {};
    replies_.Add(ReplyKind::kExecuted, [&](Buffer& results) {
      outcome = ExecuteBatch(context_.regions, batch, context_.loop.ExactNow(), results);
      const Duration patience =
          batch.size() >= kBusyBatchSize
              ? kDiskWaitMax
              : std::min(kDiskWaitTurnCount * context_.loop.spacing(), kDiskWaitMax);
      return outcome == BatchOutcome::kAwaitsDisk ? patience : 0ns;
    });
    if (outcome == BatchOutcome::kAwaitsDisk) ++batches_without_call_;
    turn_end_.Schedule();
    return outcome != BatchOutcome::kMalformed;
  }

  void OnClose(const absl::Status& /*reason*/) override {
    context_.after_batches();
    std::exchange(on_close_, nullptr)();
  }

  // Not sooner, so that one commit takes the batches of all connections.
  void EndTurn() {
    CallDisk();
    context_.after_batches();
  }

  void CallDisk() {
    if (batches_without_call_ == 0 || batches_by_call_.size() == kDurabilityCallsMax) return;
    batches_by_call_.Push(std::exchange(batches_without_call_, 0));
    context_.when_durable([mailbox = mailbox_](bool durable) { mailbox->Put(durable); });
  }

  void OnDurable(bool durable) {
    replies_.Add(ReplyKind::kFlushed, [&](Buffer& body) {
      Encode(body, durable, batches_by_call_.Pop());
      return 0ns;
    });
    CallDisk();
  }

  const Context& context_;
  rpc::Channel channel_;
  DelayLine replies_;
  std::shared_ptr<Mailbox> mailbox_;
  Fifo<size_t> batches_by_call_;
  size_t batches_without_call_ = 0;
  io::Deferred turn_end_{context_.loop, [this] { EndTurn(); }};
  Task on_close_;
};

class LoopVerbServer final : public VerbServer {
 public:
  explicit LoopVerbServer(Context context) : context_(std::move(context)) {}

  void Accept(std::unique_ptr<io::Stream> stream) override {
    const auto id = connections_.Add(context_, std::move(stream));
    connections_.Find(id)->set_on_close([this, id] { connections_.Remove(id); });
  }

 private:
  const Context context_;
  SlotTable<Connection> connections_;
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
