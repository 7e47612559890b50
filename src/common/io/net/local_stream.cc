#include "common/io/net/local_stream.h"

#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <deque>
#include <mutex>

#include "common/base/lifetime.h"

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
  Loop& loop;
  LocalStream* stream = nullptr;     // Once started. Only for the loop's thread.
  std::atomic<bool> called = false;  // A task to serve it has been posted.

  // The rest is written under the pair's mutex.
  std::deque<Parcel> input;
  std::atomic<size_t> input_size = 0;
  Buffer spare;            // An emptied parcel, on its way back to the writer.
  bool backed_up = false;  // It is to be told when its output has been read.
  bool gone = false;
};

struct Pair {
  Pair(Loop& first, Loop& second) : ends{{{first}, {second}}} {}

  std::mutex mutex;
  std::array<End, 2> ends;
};

class LocalStream final : public Stream {
 public:
  LocalStream(std::shared_ptr<Pair> pair, size_t side)
      : pair_(std::move(pair)), own_(pair_->ends[side]), peer_(pair_->ends[1 - side]) {}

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
    Call(own_);
  }

  Buffer& Output() override {
    if (output_.size() >= kParcelSize) HandOver();
    if (!std::exchange(flush_due_, true)) own_.loop.Defer(lifetime_.Guard([this] { Flush(); }));
    return output_;
  }

  size_t unsent() const override {
    return output_.size() + std::max(peer_.input_size.load(), kParcelSize) - kParcelSize;
  }

  void Pause(bool paused) override {
    if (std::exchange(paused_, paused) == paused || paused) return;
    offer_due_ = true;
    Call(own_);
  }

  bool ShouldYield() override {
    if (closed_ || !own_.loop.ShareIsUsed()) return false;
    yielded_ = offer_due_ = true;
    own_.loop.NoteInputLeft();
    Call(own_);
    return true;
  }

  Duration input_age() const override {
    return std::max<Duration>(own_.loop.now() - arrival_, 0ns);
  }

  bool ever_connected() const override { return true; }

 private:
  // Has the end served in a later turn of its loop.
  void Call(End& end) {
    if (end.called.exchange(true)) return;
    end.loop.Post([pair = pair_, &end] {
      end.called = false;
      if (end.stream != nullptr) end.stream->Serve();
    });
  }

  void HandOver() {
    const std::lock_guard lock(pair_->mutex);
    if (peer_.gone) output_.Clear();
    if (output_.empty()) return;
    peer_.input_size += output_.size();
    peer_.input.push_back({std::exchange(output_, std::move(peer_.spare)), own_.loop.now()});
    own_.backed_up |= paused_ || unsent() > 0;
  }

  void Flush() {
    flush_due_ = false;
    HandOver();
    if (&peer_.loop != &own_.loop || peer_.stream == nullptr) return Call(peer_);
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
    const bool drained = unsent() == 0 && std::exchange(own_.backed_up, false);
    closed_ = peer_.gone && !more;
    lock.unlock();
    if (more) {
      own_.loop.NoteInputLeft();
      Call(own_);
    }
    if (peer_drained) Call(peer_);

    const auto alive = lifetime_.watch();
    for (Buffer& parcel : parcels) Join(std::move(parcel));
    if (!paused_ && std::exchange(offer_due_, false) && !unused_.empty()) Offer();
    if (alive.expired()) return;
    if (closed_)
      return receiver_->OnClose(absl::UnavailableError("the peer closed the connection"));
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
  Receiver* receiver_ = nullptr;
  Buffer output_;
  Buffer unused_;   // Input that the receiver has not used.
  Buffer emptied_;  // The next spare.
  bool flush_due_ = false;
  bool offer_due_ = false;
  bool yielded_ = false;
  Instant arrival_;  // Of the last parcel taken.
  bool paused_ = false;
  bool closed_ = false;
  Instant echoed_at_;
  int echo_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Stream> DialLocal(Loop& from, Loop& to,
                                  std::function<void(std::unique_ptr<Stream>)> accept) {
  auto pair = std::make_shared<Pair>(from, to);
  to.Post([pair, accept = std::move(accept)] { accept(std::make_unique<LocalStream>(pair, 1)); });
  return std::make_unique<LocalStream>(std::move(pair), 0);
}

}  // namespace weir::io
