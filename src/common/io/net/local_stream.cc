#include "common/io/net/local_stream.h"

#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <deque>
#include <mutex>

#include "common/base/lifetime.h"
#include "common/io/loop/epoll_loop.h"

namespace weir::io {
namespace {

// Output is handed over in parcels of about this size. It is also what a stream reads in a turn,
// and what may wait for the reader and yet count as sent, as in a socket's buffer.
constexpr size_t kParcelSize = 256 * kKiB;
// A loop's own bytes reach it in the same turn, but only so often, or a turn might never end.
constexpr int kEchoCountMax = 4;

class LocalStream;

struct Parcel {
  Buffer bytes;
  Instant arrival;
};

struct End {
  EpollLoop& loop;
  LocalStream* stream = nullptr;     // Once started. Only for the loop's thread.
  std::atomic<bool> called = false;  // A task to serve it has been posted.

  // The rest is written under the pair's mutex.
  std::deque<Parcel> input;
  std::atomic<size_t> input_size = 0;
  Buffer spare;            // An emptied parcel, on its way back to the writer.
  bool backed_up = false;  // It is to be told when its output has been read.
  bool finished = false;
  bool gone = false;
};

struct Pair {
  Pair(EventLoop& first, EventLoop& second)
      : ends{{{EpollLoop::Of(first)}, {EpollLoop::Of(second)}}} {}

  std::atomic<uint16_t> wire_version = 0;
  std::mutex mutex;
  std::array<End, 2> ends;
  bool connected = true;
  // Not a Status, whose copies share a count that TSan cannot see into.
  absl::StatusCode close_code = absl::StatusCode::kUnavailable;
  std::string close_message = "the peer closed the connection";
};

// It is a watcher without a socket, so that it shares the loop's turns as sockets do.
class LocalStream final : public RelayEnd, Watcher {
 public:
  // Side 0 is the one that dials.
  LocalStream(std::shared_ptr<Pair> pair, size_t side, Service service, bool connected)
      : Watcher(pair->ends[side].loop, /*in_crowd=*/false,
                side == 0 ? RankOfAnswers(service) : Rank::kOther),
        pair_(std::move(pair)),
        own_(pair_->ends[side]),
        peer_(pair_->ends[1 - side]),
        connected_(connected) {}

  ~LocalStream() override {
    own_.stream = nullptr;
    {
      const std::lock_guard lock(pair_->mutex);
      own_.gone = true;
    }
    Call(peer_);
  }

  void Start(Receiver& receiver) override {
    receiver_ = &receiver;
    own_.stream = this;
    Revisit();
  }

  Buffer& Output() override {
    if (output_.size() >= kParcelSize) HandOver();
    turn_end_.Schedule();
    return output_;
  }

  size_t unsent() const override {
    return output_.size() + std::max(peer_.input_size.load(), kParcelSize) - kParcelSize;
  }

  void Pause(bool paused) override {
    if (std::exchange(paused_, paused) == paused || paused) return;
    offer_due_ = true;
    Revisit();
  }

  void Finish() override {
    if (!peer_.loop.relays()) return;
    Pause(false);
    HandOver();
    {
      const std::lock_guard lock(pair_->mutex);
      own_.finished = true;
    }
    Call(peer_);
  }

  bool ShouldYield() override {
    if (closed_ || !own_.loop.ShareIsUsed()) return false;
    yielded_ = offer_due_ = true;
    Revisit();
    return true;
  }

  Duration input_age() const override {
    return std::max<Duration>(own_.loop.now() - arrival_, 0ns);
  }

  bool ever_connected() const override { return connected_; }
  uint16_t wire_version() const override { return pair_->wire_version; }

  void Connect(uint16_t wire_version) override {
    pair_->wire_version = wire_version;
    {
      const std::lock_guard lock(pair_->mutex);
      pair_->connected = true;
    }
    Call(peer_);
  }

  void Forward(std::string_view bytes, Duration age) override {
    Output().Append(bytes);
    output_age_ = age;
  }

  bool AwaitDrain() override {
    if (peer_.input_size <= kParcelSize) return false;
    const std::lock_guard lock(pair_->mutex);
    own_.backed_up |= peer_.input_size > kParcelSize;
    return peer_.input_size > kParcelSize;
  }

  void Explain(const absl::Status& reason, bool ever_connected) override {
    HandOver();
    const std::lock_guard lock(pair_->mutex);
    pair_->close_code = reason.code();
    pair_->close_message = std::string(reason.message());
    pair_->connected = ever_connected;
  }

 private:
  void OnEvents(uint32_t /*events*/) override { Serve(); }

  // Has the end served in a later turn of its loop.
  void Call(End& end) {
    if (!end.called.exchange(true)) end.loop.Post(VisitOf(end));
  }

  Task VisitOf(End& end) {
    return [pair = pair_, &end] {
      end.called = false;
      if (end.stream != nullptr) end.stream->Revisit();
    };
  }

  void HandOver() {
    if (!connected_) return;
    const std::lock_guard lock(pair_->mutex);
    if (peer_.gone) output_.Clear();
    if (output_.empty()) return;
    peer_.input_size += output_.size();
    peer_.input.push_back(
        {std::exchange(output_, std::move(peer_.spare)), own_.loop.now() - output_age_});
    own_.backed_up |= paused_ || unsent() > 0;
  }

  void Send() {
    HandOver();
    if (&peer_.loop != &own_.loop) {
      if (!peer_.called.exchange(true)) own_.loop.PostSoon(peer_.loop, VisitOf(peer_));
      return;
    }
    if (peer_.stream == nullptr) return Call(peer_);
    if (std::exchange(echoed_at_, own_.loop.now()) != own_.loop.now()) echo_count_ = 0;
    ++echo_count_ <= kEchoCountMax ? peer_.stream->Serve() : Call(peer_);
  }

  void Serve() {
    if (closed_) return;
    absl::InlinedVector<Buffer, 4> parcels;
    std::unique_lock lock(pair_->mutex);
    const bool takes_more = !std::exchange(yielded_, false) && !paused_;
    for (size_t size = 0; takes_more && size < kParcelSize && !own_.input.empty();) {
      size += parcels.emplace_back(std::move(own_.input.front().bytes)).size();
      arrival_ = own_.input.front().arrival;
      own_.input.pop_front();
      own_.input_size -= parcels.back().size();
    }
    if (own_.spare.capacity() == 0) own_.spare = std::move(emptied_);
    const bool more = !paused_ && !own_.input.empty();
    const bool peer_drained = !parcels.empty() && peer_.backed_up && own_.input_size <= kParcelSize;
    const bool drained = peer_.input_size <= kParcelSize &&
                         (output_.empty() || own_.loop.relays()) &&
                         std::exchange(own_.backed_up, false);
    const bool input_ended = own_.input.empty() && std::exchange(peer_.finished, false);
    const bool was_connected = std::exchange(connected_, pair_->connected);
    closed_ = peer_.gone && !more;
    const absl::Status reason =
        closed_ ? absl::Status(pair_->close_code, pair_->close_message) : absl::OkStatus();
    lock.unlock();
    if (closed_) connected_ &= was_connected;
    if (connected_ && !was_connected) Output();
    if (more) Revisit();
    if (peer_drained) Call(peer_);

    const auto alive = lifetime_.watch();
    for (Buffer& parcel : parcels) Join(std::move(parcel));
    if (!paused_ && std::exchange(offer_due_, false) && !unused_.empty()) Offer();
    if (alive.expired()) return;
    if (closed_) return receiver_->OnClose(reason);
    if (input_ended) receiver_->OnEndOfInput();
    if (drained) receiver_->OnDrained();
  }

  void Join(Buffer parcel) {
    offer_due_ = true;
    if (unused_.empty()) {
      unused_ = std::move(parcel);
    } else {
      unused_.Append(parcel.view());
    }
  }

  void Offer() {
    const auto alive = lifetime_.watch();
    // The bytes must outlast the stream, if the receiver destroys it.
    Buffer bytes = std::move(unused_);
    bytes.Consume(receiver_->OnData(bytes.view()));
    if (alive.expired()) return;
    if (!bytes.empty()) {
      unused_ = std::move(bytes);
    } else if (bytes.capacity() <= kParcelSize) {
      emptied_ = std::move(bytes);
    }
  }

  const std::shared_ptr<Pair> pair_;
  End& own_;
  End& peer_;
  bool connected_;
  Duration output_age_{};
  Receiver* receiver_ = nullptr;
  Buffer output_;
  Buffer unused_;   // Input that the receiver has not used.
  Buffer emptied_;  // The next spare.
  Deferred turn_end_{own_.loop, [this] { Send(); }};
  bool offer_due_ = false;
  bool yielded_ = false;
  Instant arrival_;  // Of the last parcel taken.
  bool paused_ = false;
  bool closed_ = false;
  Instant echoed_at_;
  int echo_count_ = 0;
  Lifetime lifetime_;
};

template <class Accept>
std::unique_ptr<LocalStream> MakePair(EventLoop& from, EventLoop& to, Accept accept,
                                      uint16_t wire_version, Service service = Service::kOwner,
                                      bool connected = true) {
  auto pair = std::make_shared<Pair>(from, to);
  pair->connected = connected;
  pair->wire_version = wire_version;
  to.Post([pair, service, accept = std::move(accept)] {
    accept(std::make_unique<LocalStream>(pair, 1, service, /*connected=*/true));
  });
  return std::make_unique<LocalStream>(std::move(pair), 0, service, connected);
}

}  // namespace

std::unique_ptr<Stream> DialLocal(EventLoop& from, EventLoop& to,
                                  std::function<void(std::unique_ptr<Stream>)> accept) {
  return MakePair(from, to, std::move(accept), kWireVersion);
}

std::unique_ptr<Stream> DialRelay(EventLoop& lane, EventLoop& network, Service service,
                                  std::function<void(std::unique_ptr<RelayEnd>)> accept) {
  return MakePair(lane, network, std::move(accept), kWireVersionMin, service, /*connected=*/false);
}

std::unique_ptr<RelayEnd> DialLane(EventLoop& network, EventLoop& lane, uint16_t wire_version,
                                   std::function<void(std::unique_ptr<Stream>)> accept) {
  return MakePair(network, lane, std::move(accept), wire_version);
}

}  // namespace weir::io
