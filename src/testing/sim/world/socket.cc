#include "testing/sim/world/socket.h"

#include <absl/strings/escaping.h>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "testing/sim/world/network.h"

namespace weir::sim {
namespace {

Counter lingering("weir_sim_lingering_connections_total",
                  "Simulated connections that delivered their last bytes long after their close.");

absl::Status ClosedByPeer() { return absl::UnavailableError("closed by the peer"); }

}  // namespace

class Socket::Stream final : public io::Stream {
 public:
  explicit Stream(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {}
  ~Stream() override { socket_->Close(); }

  void Start(Receiver& receiver) override {
    WEIR_CHECK(socket_->receiver_ == nullptr);
    socket_->receiver_ = &receiver;
    socket_->WantRead();
  }
  Buffer& Output() override {
    socket_->WantSend();
    return socket_->output_;
  }
  size_t unsent() const override { return socket_->output_.size(); }
  void Pause(bool paused) override {
    if (std::exchange(socket_->paused_, paused) && !paused) {
      socket_->resumed_ = true;
      socket_->WantRead();
    }
  }
  bool ever_connected() const override { return socket_->connected_; }

 private:
  std::shared_ptr<Socket> socket_;
};

std::unique_ptr<io::Stream> Socket::MakeStream() {
  return std::make_unique<Stream>(shared_from_this());
}

void Socket::Join(const std::shared_ptr<Socket>& one, const std::shared_ptr<Socket>& other) {
  one->peer_ = other;
  other->peer_ = one;
  one->connected_ = other->connected_ = true;
  one->WantSend();
}

void Socket::WantRead() {
  if (loop_ != nullptr && !std::exchange(read_wanted_, true)) {
    loop_->MarkReadable(shared_from_this());
  }
}

void Socket::WantSend() {
  if (loop_ != nullptr && !std::exchange(send_wanted_, true)) {
    loop_->MarkWritable(shared_from_this());
  }
}

void Socket::Read() {
  read_wanted_ = false;
  if (receiver_ != nullptr && std::exchange(drained_, false) && output_.empty()) {
    receiver_->OnDrained();
  }
  if (receiver_ != nullptr && !paused_) Deliver();
  if (receiver_ != nullptr && !reason_.ok()) std::exchange(receiver_, nullptr)->OnClose(reason_);
}

void Socket::Deliver() {
  const bool resumed = std::exchange(resumed_, false);
  if (arrived_ == 0 && (!resumed || input_.empty())) return;
  input_.Append(incoming_.view().substr(0, arrived_));
  incoming_.Consume(std::exchange(arrived_, 0));
  if (const auto sender = peer(); sender && sender->left_over_) sender->WantSend();
  input_.Consume(receiver_->OnData(input_.view()));
}

void Socket::Send() {
  send_wanted_ = false;
  if (!open() || output_.empty()) return;
  World& world = network_.world();
  const Physics& physics = network_.physics();
  const auto target = peer();
  size_t count = 0;
  if (target && target->open()) {
    count = std::min(output_.size(), physics.socket_buffer_size - target->incoming_.size());
  }
  if (count > 0) {
    const std::string_view bytes = output_.view().substr(0, count);
    world.Witness(bytes);
    if (world.trace() == Trace::kBytes) {
      world.Note("sends {} B to {}: {}", count, target->host_.name,
                 absl::BytesToHexString(std::string(bytes.substr(0, 48))));
    }
    target->incoming_.Append(bytes);
    output_.Consume(count);
  }
  while (count > 0) {
    const bool cut = world.chance().OneIn(physics.fragment_odds);
    const size_t piece = cut ? world.chance().Spread(1, count) : count;
    count -= piece;
    const Duration earliest = world.now() + network_.LagOf(host_, target->host_);
    last_arrival_ = network_.ArrivalTime(std::max(last_arrival_, earliest), piece);
    world.At(last_arrival_, [target, &from = host_, piece] { target->Arrive(from, piece); });
  }
  if ((std::exchange(left_over_, !output_.empty()) || paused_) && output_.empty()) {
    drained_ = true;
    WantRead();
  }
}

void Socket::Arrive(const Host& from, size_t count) {
  if (!open()) return;
  World& world = network_.world();
  const Duration mended = std::max(held_until_, network_.CutUntil(from, host_));
  if (mended > world.now()) {
    return world.At(network_.ArrivalTime(mended, 0),
                    [self = shared_from_this(), &from, count] { self->Arrive(from, count); });
  }
  arrived_ += count;
  WantRead();
  BreakIfDelivered();
}

void Socket::BreakIfDelivered() {
  if (peer_lingers_ && arrived_ == incoming_.size()) Break(ClosedByPeer());
}

void Socket::Break(absl::Status reason) {
  if (!open()) return;
  reason_ = std::move(reason);
  WantRead();
}

void Socket::Close() {
  loop_ = nullptr;
  receiver_ = nullptr;
  const auto other = peer();
  if (!other || !other->open()) return;
  World& world = network_.world();
  const Physics& physics = network_.physics();
  // A kernel goes on resending what a closed socket holds, long after its program has moved on.
  if (other->arrived_ < other->incoming_.size() && !world.calm() &&
      world.chance().OneIn(physics.linger_odds)) {
    lingering.Add();
    other->peer_lingers_ = true;
    const Duration delay = world.chance().Spread(physics.linger_max / 64, physics.linger_max);
    return other->HoldBack(world.Disturb(delay));
  }
  // The close follows what was sent, unless a reset overtakes it, or no word of it is sent at all.
  Duration time = std::max(world.chance().OneIn(4) ? world.now() : last_arrival_,
                           network_.CutUntil(host_, other->host_));
  if (host_.dark) time = std::max(time, world.Disturb(network_.Silence()));
  world.At(network_.ArrivalTime(time, 0), [other] { other->Break(ClosedByPeer()); });
}

}  // namespace weir::sim
