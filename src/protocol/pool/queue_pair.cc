#include "protocol/pool/queue_pair.h"

#include <optional>

#include "common/base/check.h"
#include "common/base/fifo.h"
#include "common/base/histogram.h"
#include "common/rpc/channel.h"
#include "protocol/pool/verb_format.h"

namespace weir::pool {
namespace {

// A batch is cut here, so that the node can start on it while the rest of the turn's verbs travel,
// and so that the buffers in which both ends put it together stay in the cache.
constexpr size_t kBatchBytesGoal = 48 * kKiB;
// A node that leaves this many verbs unanswered is taken for broken.
constexpr size_t kIncompleteVerbsMax = size_t{1} << 20;
constexpr size_t kForeseenCount = 8;
constexpr int kRoundTripSampleCount = 128;
constexpr Duration kRoundTripRiseMax = 5ms;  // In one sample.
constexpr size_t kBulkSize = 2 * kMiB;

constexpr std::string_view kWait = "weir_owner_verbs_wait_seconds";
constexpr std::string_view kWaitHelp = "From posting a batch of verbs to a memory node's answer.";
Histogram execution_waits(kWait, kWaitHelp, {"until", "executed"});
Histogram flush_waits(kWait, kWaitHelp, {"until", "flushed"});

class StreamQueuePair final : public QueuePair, rpc::Channel::Receiver {
 public:
  StreamQueuePair(io::Loop& loop, io::Endpoint endpoint, Listener& listener)
      : loop_(loop), endpoint_(std::move(endpoint)), listener_(listener) {}

  void Read(Handle handle, uint64_t offset, size_t size, const Tag& tag) override {
    // Any larger size would be refused just the same.
    const auto asked = static_cast<uint32_t>(std::min(size, kTransferSizeMax + 1));
    Encode(Post({tag, asked, Verb::kRead}, asked), Verb::kRead, Fixed64(handle), offset, asked);
  }

  void Write(Handle handle, uint64_t offset, std::string_view bytes, const Tag& tag) override {
    WEIR_CHECK(bytes.size() <= kTransferSizeMax);
    Encode(Post({tag, 0, Verb::kWrite}, bytes.size()), Verb::kWrite, Fixed64(handle), offset,
           bytes);
  }

  void CompareAndSwap(Handle handle, uint64_t offset, uint64_t expected, uint64_t desired,
                      const Tag& tag) override {
    Encode(Post({tag, 0, Verb::kCompareAndSwap}), Verb::kCompareAndSwap, Fixed64(handle), offset,
           expected, desired);
  }

  void Flush() override {
    WEIR_CHECK(link_.has_value());
    WEIR_CHECK(link_->batch_verb_count > 0);
    link_->batch_flushes = link_->posted.items().back().flushes = true;
  }

  void Backdate(Duration age) override {
    age_ms_ = static_cast<uint32_t>(std::clamp<int64_t>(age / 1ms, 0, UINT32_MAX));
  }

  size_t unsent() const override {
    return link_ ? link_->batch.size() + link_->channel.stream().unsent() : 0;
  }

  Duration round_trip() const override { return round_trip_; }

  Duration lag() const override {
    if (!link_ || link_->batches.empty() || link_->transfer_size > kBulkSize) return 0ns;
    const Duration wait = loop_.now() - link_->batches.items().front().at;
    return std::max<Duration>(wait - round_trip_, 0ns);
  }

 private:
  struct Posted {
    Tag tag;
    uint32_t read_size = 0;
    Verb verb = Verb::kRead;
    bool flushes = false;

    bool has_result() const { return read_size > 0 || verb == Verb::kCompareAndSwap; }
  };

  struct Sent {
    size_t verb_count = 0;
    bool flushes = false;
    size_t transfer_size = 0;
    Instant at;
  };

  // An executed batch with the flag.
  struct Flushing {
    size_t flush_count = 0;
    Instant sent_at;
  };

  // All that ends with a connection.
  struct Link {
    Link(std::unique_ptr<io::Stream> stream, rpc::Channel::Receiver& receiver)
        : channel(std::move(stream), rpc::Channel::Role::kAsks, receiver) {}

    rpc::Channel channel;
    // Not built in the stream's output, part of which may leave in the middle of a turn.
    Buffer batch;
    size_t batch_verb_count = 0;
    size_t batch_transfer_size = 0;
    bool batch_flushes = false;
    Fifo<Sent> batches;
    size_t transfer_size = 0;  // Of those.
    Fifo<Posted> posted;
    Fifo<Tag> flushes;  // Accepted, and waiting for the disk.
    Fifo<Flushing> flushing;
  };

  // Enters a verb in a batch with room for it, and returns where to encode it.
  Buffer& Post(const Posted& posted, size_t transfer_size = 0) {
    if (!link_) link_.emplace(loop_.Dial(endpoint_), static_cast<rpc::Channel::Receiver&>(*this));
    Link& link = *link_;
    if (link.batch_verb_count == 0) {
      turn_end_.Schedule();
    } else if (link.batch_verb_count == kBatchVerbsMax ||
               (transfer_size > 0 && link.batch_transfer_size + transfer_size > kBatchBytesGoal)) {
      SendBatch();
    }
    ++link.batch_verb_count;
    link.batch_transfer_size += transfer_size;
    link.posted.Push(posted);
    const uint32_t age_ms = std::exchange(age_ms_, 0);
    if (age_ms > 0 && link.channel.stream().wire_version() >= kBackdateWireVersion)
      Encode(link.batch, kBackdateCode, age_ms);
    return link.batch;
  }

  void SendBatch() {
    Link& link = *link_;
    link.channel.Send(kVerbFormatVersion, link.batch.view(), link.batch_flushes);
    link.batches.Push({link.batch_verb_count, std::exchange(link.batch_flushes, false),
                       link.batch_transfer_size, loop_.now()});
    link.transfer_size += link.batch_transfer_size;
    link.batch.Clear();
    if (link.batch.capacity() > 4 * kBatchBytesGoal) link.batch = Buffer();
    link.batch_verb_count = link.batch_transfer_size = 0;
  }

  void EndTurn() {
    if (!link_) return;
    SendBatch();
    if (link_->posted.size() + link_->flushes.size() > kIncompleteVerbsMax) Break();
  }

  void Break() {
    link_.reset();
    listener_.OnBroken();
  }

  bool OnFrame(std::string_view frame) override {
    ReplyKind kind = {};
    std::string_view body;
    if (!Decode(frame, kind, body)) return false;
    if (kind == ReplyKind::kExecuted) return OnExecuted(Reader(body));
    return kind == ReplyKind::kFlushed && OnFlushed(body);
  }

  void OnClose(const absl::Status& /*reason*/) override { Break(); }

  bool OnExecuted(Reader results) {
    if (link_->batches.empty()) return false;
    const Sent batch = link_->batches.Pop();
    link_->transfer_size -= batch.transfer_size;
    execution_waits.Observe(loop_.now() - batch.at);
    round_trip_ += std::min<Duration>(loop_.now() - batch.at - round_trip_, kRoundTripRiseMax) /
                   kRoundTripSampleCount;
    const size_t flushes_before = link_->flushes.size();
    size_t foreseen = 0;
    for (size_t index = 0; index < batch.verb_count;) {
      size_t listed = batch.verb_count;
      if (!results.done() && (!results(listed) || listed < index || listed >= batch.verb_count)) {
        return false;
      }
      for (; index <= listed && index < batch.verb_count; ++index) {
        for (; foreseen < std::min(index + kForeseenCount, batch.verb_count); ++foreseen) {
          listener_.Foresee(link_->posted.items()[foreseen - index].tag);
        }
        const Posted posted = link_->posted.Pop();
        Completion completion{.verb = posted.verb, .tag = posted.tag};
        if (index == listed ? !ReadResult(results, posted, completion) : posted.has_result()) {
          return false;
        }
        if (posted.flushes && completion.status == VerbStatus::kOk) link_->flushes.Push(posted.tag);
        listener_.OnCompletion(completion);
      }
    }
    if (batch.flushes) link_->flushing.Push({link_->flushes.size() - flushes_before, batch.at});
    return results.done();
  }

  static bool ReadResult(Reader& results, const Posted& posted, Completion& completion) {
    if (!results(completion.status)) return false;
    if (completion.status == VerbStatus::kRejected) return posted.verb == Verb::kWrite;
    if (completion.status != VerbStatus::kOk) return completion.status <= VerbStatus::kOutOfBounds;
    if (posted.verb == Verb::kCompareAndSwap) return results(completion.previous);
    return posted.has_result() && results(completion.bytes) &&
           completion.bytes.size() == posted.read_size;
  }

  bool OnFlushed(std::string_view body) {
    bool durable = false;
    size_t batch_count = 0;
    if (!Decode(body, durable, batch_count) || batch_count > link_->flushing.size()) {
      return false;
    }
    const VerbStatus status = durable ? VerbStatus::kOk : VerbStatus::kDiskFailed;
    for (; batch_count > 0; --batch_count) {
      const Flushing batch = link_->flushing.Pop();
      flush_waits.Observe(loop_.now() - batch.sent_at);
      for (size_t left = batch.flush_count; left > 0; --left) {
        if (left > kForeseenCount) listener_.Foresee(link_->flushes.items()[kForeseenCount]);
        listener_.OnCompletion({Verb::kFlush, status, link_->flushes.Pop()});
      }
    }
    return true;
  }

  io::Loop& loop_;
  const io::Endpoint endpoint_;
  Listener& listener_;
  uint32_t age_ms_ = 0;  // Of the next verb.
  std::optional<Link> link_;
  Duration round_trip_{};
  io::Deferred turn_end_{loop_, [this] { EndTurn(); }};
};

}  // namespace

std::unique_ptr<QueuePair> ConnectQueuePair(io::Loop& loop, io::Endpoint endpoint,
                                            QueuePair::Listener& listener) {
  return std::make_unique<StreamQueuePair>(loop, std::move(endpoint), listener);
}

}  // namespace weir::pool
