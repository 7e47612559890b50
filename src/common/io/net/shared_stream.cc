#include "common/io/net/shared_stream.h"

#include "common/base/codec.h"
#include "common/io/net/multiplexer.h"

namespace weir::io {
namespace {

constexpr size_t kKeptCapacityMax = 512 * kKiB;
// Batches of small requests stay below this.
constexpr size_t kUsualInputSize = 128 * kKiB;

}  // namespace

SharedStream::~SharedStream() {
  if (multiplexer_ != nullptr) multiplexer_->OnDestroyed(*this);
}

void SharedStream::Start(Receiver& receiver) {
  receiver_ = &receiver;
  AskToSend();
}

bool SharedStream::ever_connected() const {
  return multiplexer_ != nullptr ? multiplexer_->socket_.ever_connected() : was_connected_;
}

uint16_t SharedStream::wire_version() const {
  return multiplexer_ != nullptr ? multiplexer_->socket_.wire_version() : kWireVersionMin;
}

void SharedStream::AskToSend() {
  if (multiplexer_ != nullptr) multiplexer_->Enqueue(*this);
}

size_t SharedStream::credit_due() const {
  return paused_ ? 0 : window_ - std::min(window_, peer_credit_);
}

size_t SharedStream::sendable() const {
  if (close_sent_) return 0;
  const size_t size = std::min(output_.size(), credit_);
  // Credit travels with data, and takes a packet of its own only when half is used up.
  const bool has_news =
      lane_to_open_ || credit_due() > window_ / 2 || (linger_timer_ && output_.empty());
  return size > 0 || has_news ? Bundle::kHeaderSize + size : 0;
}

void SharedStream::SendBundle() {
  if (const auto lane = std::exchange(lane_to_open_, std::nullopt)) {
    multiplexer_->Append({.kind = Bundle::Kind::kOpen, .stream = id_, .body = BytesOf(*lane)});
  }
  const std::string_view body = output_.front().substr(0, std::min(credit_, Bundle::kBodySizeMax));
  const auto granted = static_cast<uint32_t>(credit_due());
  multiplexer_->Append({Bundle::Kind::kData, id_, granted, body});
  peer_credit_ += granted;
  credit_ -= body.size();
  output_.Consume(body.size());
  last_sent_ = loop_.now();
  left_over_ |= credit_ == 0 || output_.size() >= SocketStream::kFullSendSize;
  if (!output_.empty()) return;
  if (!body.empty() && (std::exchange(left_over_, false) || paused_)) ReportDrained();
  if (!linger_timer_) return;
  close_sent_ = true;
  multiplexer_->Append({.kind = Bundle::Kind::kClose, .stream = id_});
}

void SharedStream::ReportDrained() {
  loop_.Hurry();
  loop_.Defer(lifetime_.Guard([this] {
    if (multiplexer_ == nullptr) return;
    if (output_.empty()) return receiver_->OnDrained();
    left_over_ = true;
  }));
}

void SharedStream::SetWindow(size_t size) {
  window_ = size;
  if (sendable() > 0) AskToSend();
}

void SharedStream::Pause(bool paused) {
  if (std::exchange(paused_, paused) == paused || paused || multiplexer_ == nullptr) return;
  AskToSend();
  if (!input_.empty()) multiplexer_->OfferLater(*this);
}

bool SharedStream::ShouldYield() {
  if (multiplexer_ == nullptr || !loop_.ShareIsUsed()) return false;
  multiplexer_->OfferLater(*this);
  return true;
}

bool SharedStream::Take(const Bundle& bundle, Duration age) {
  std::string_view bytes = bundle.body;
  if (bytes.size() > peer_credit_) return false;
  peer_credit_ -= bytes.size();
  credit_ += bundle.credit;
  if (sendable() > 0) AskToSend();
  if (bytes.empty()) return true;
  arrival_ = loop_.now() - age;
  if (paused_ || !input_.empty()) {
    KeepInput(bytes);
    OfferInput();
    return true;
  }
  const auto alive = lifetime_.watch();
  bytes.remove_prefix(receiver_->OnData(bytes));
  if (!alive.expired()) input_.Append(bytes);
  return true;
}

// A large message would be moved at each doubling, twice over in all. It is likely to be as large
// as the ones before it.
void SharedStream::KeepInput(std::string_view bytes) {
  const size_t size = input_.size() + bytes.size();
  input_peak_ = std::max(input_peak_, size);
  if (size > std::max(input_.capacity(), kUsualInputSize))
    input_.Reserve(input_peak_ - input_.size() + Bundle::kBodySizeMax);
  input_.Append(bytes);
}

void SharedStream::OfferInput() {
  if (paused_ || input_.empty()) return;
  const auto alive = lifetime_.watch();
  // The bytes must outlast the stream, if the receiver destroys it.
  Buffer bytes = std::move(input_);
  bytes.Consume(receiver_->OnData(bytes.view()));
  if (alive.expired()) return;
  if (!bytes.empty() || bytes.capacity() <= kKeptCapacityMax) input_ = std::move(bytes);
}

void SharedStream::Finish() {
  if (linger_timer_) return;
  Pause(false);
  linger_timer_.emplace(loop_, [this] { Linger(); });
  linger_timer_->After(SocketStream::kLingerTime);
  AskToSend();
}

// A peer that runs answers the close at once. This is for a program that does not poll its client.
void SharedStream::Linger() {
  if (multiplexer_ == nullptr) return;
  if (!close_sent_ || !multiplexer_->socket_.IsDelivered() ||
      loop_.now() < std::max(last_sent_, arrival_) + SocketStream::kLingerTime) {
    return linger_timer_->After(SocketStream::kLingerPeriod);
  }
  multiplexer_->End(*this, absl::UnavailableError("the connection has ended"));
}

void SharedStream::Close(const absl::Status& reason) {
  const auto alive = lifetime_.watch();
  // What the peer sent before it closed is offered first.
  paused_ = false;
  OfferInput();
  if (!alive.expired()) receiver_->OnClose(reason);
}

void SharedStream::Trim() {
  if (output_.empty()) output_ = ByteQueue();
  if (input_.empty()) input_ = Buffer();
  input_peak_ = 0;
}

}  // namespace weir::io
