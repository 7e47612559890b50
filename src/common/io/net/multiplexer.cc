#include "common/io/net/multiplexer.h"

#include "common/base/codec.h"
#include "common/base/counter.h"

namespace weir::io {
namespace {

// Whoever gives up a stream after such a silence wants a new connection, out of TCP's back-off.
constexpr Duration kStuckAfter = 50ms;
constexpr Duration kTrimPeriod = 1s;
constexpr Duration kLoginCheckPeriod = 500ms;

Counter damaged_count("weir_net_damaged_bundles_total",
                      "Connections that were closed because bytes failed their checksum.");

}  // namespace

Multiplexer::Multiplexer(EpollLoop& loop, const Endpoint& endpoint, Sharing sharing,
                         Release release)
    : loop_(loop),
      release_(std::move(release)),
      socket_(loop, endpoint.address,
              Purpose{endpoint.service,
                      endpoint.lane | (sharing == Sharing::kOneLane ? kOneLaneFlag : 0),
                      endpoint.node}),
      unanswered_since_(Now()) {
  socket_.set_source(*this);
  socket_.Start(*this);
}

Multiplexer::Multiplexer(EpollLoop& loop, Connection connection, Service service, Host host,
                         Release release)
    : loop_(loop),
      host_(std::move(host)),
      release_(std::move(release)),
      socket_(loop, std::move(connection), service) {
  socket_.set_source(*this);
  socket_.Start(*this);
  if (host_->login_has_lapsed) login_timer_.After(kLoginCheckPeriod);
}

Multiplexer::~Multiplexer() {
  release_ = nullptr;
  while (!streams_.empty()) Detach(*streams_.begin()->second);
}

std::unique_ptr<SharedStream> Multiplexer::Open(uint32_t lane) {
  ++last_id_;
  return Add(last_id_, last_id_ == 1 ? std::nullopt : std::optional(lane));
}

std::unique_ptr<SharedStream> Multiplexer::Add(uint32_t id, std::optional<uint32_t> lane) {
  auto stream = std::make_unique<SharedStream>(loop_, *this, id, lane);
  streams_[id] = stream.get();
  // Streams can take turns only with bytes that the kernel does not have yet.
  if (streams_.size() == 2) socket_.LimitKernelQueue();
  return stream;
}

SharedStream* Multiplexer::Find(uint32_t id) const {
  const auto found = streams_.find(id);
  return found == streams_.end() ? nullptr : found->second;
}

void Multiplexer::OnConnected() {
  unanswered_since_.reset();
  for (const auto& [id, stream] : streams_) {
    if (stream->on_connected_) std::exchange(stream->on_connected_, nullptr)();
  }
}

size_t Multiplexer::sendable() const {
  size_t size = 0;
  for (const uint32_t id : senders_.items()) {
    if (const SharedStream* stream = Find(id)) size += stream->sendable();
  }
  return size;
}

void Multiplexer::Fill(size_t size) {
  while (!senders_.empty() && socket_.unsent() < size) {
    SharedStream* stream = Find(senders_.Pop());
    if (stream == nullptr) continue;
    if (stream->unsent() > 0 && !unanswered_since_) unanswered_since_ = loop_.now();
    if (stream->sendable() > 0) stream->SendBundle();
    stream->queued_ = stream->sendable() > 0;
    if (stream->queued_) senders_.Push(stream->id_);
  }
  trim_timer_.Within(kTrimPeriod);
}

void Multiplexer::OnLeftOver() {
  for (const uint32_t id : senders_.items()) {
    if (SharedStream* stream = Find(id)) stream->left_over_ |= stream->unsent() > 0;
  }
}

void Multiplexer::Append(const Bundle& bundle) {
  AppendBundle(bundle, checksum(), socket_.FillBuffer());
}

void Multiplexer::OfferLater(const SharedStream& stream) {
  readers_.Push(stream.id_);
  socket_.OfferAgain();
}

size_t Multiplexer::OnData(std::string_view bytes) {
  const auto alive = lifetime_.watch();
  unanswered_since_.reset();
  trim_timer_.Within(kTrimPeriod);
  for (size_t count = readers_.size(); count > 0 && !alive.expired(); --count) {
    if (SharedStream* stream = Find(readers_.Pop())) stream->OfferInput();
  }
  size_t used = 0;
  while (!alive.expired() && readers_.empty() && used < bytes.size()) {
    if (used > 0 && socket_.ShouldYield()) break;
    const auto bundle = ParseBundle(bytes.substr(used), checksum());
    if (!bundle.ok()) {
      if (absl::IsDataLoss(bundle.status())) damaged_count.Add();
      OnClose(bundle.status());
      break;
    }
    if (!*bundle) break;
    used += (*bundle)->size();
    if (!Handle(**bundle))
      OnClose(absl::InvalidArgumentError("the peer sent an unexpected bundle"));
  }
  return used;
}

bool Multiplexer::Handle(const Bundle& bundle) {
  if (bundle.kind == Bundle::Kind::kOpen) return Accept(bundle);
  SharedStream* stream = Find(bundle.stream);
  if (stream == nullptr) return true;  // It has crossed the stream's close.
  if (bundle.kind == Bundle::Kind::kData) return stream->Take(bundle, socket_.input_age());
  const bool refused = bundle.kind == Bundle::Kind::kRefuse;
  if (!bundle.body.empty() || (refused && host_)) return false;
  retired_ |= refused;
  End(*stream,
      absl::UnavailableError(refused ? "the node is stopping" : "the peer closed the connection"),
      refused);
  return true;
}

bool Multiplexer::Accept(const Bundle& bundle) {
  if (!host_ || bundle.body.size() != sizeof(uint32_t) || streams_.contains(bundle.stream) ||
      streams_.size() == kStreamCountMax) {
    return false;
  }
  if (host_->is_open()) {
    host_->accept(Load<uint32_t>(bundle.body.begin()), Add(bundle.stream, std::nullopt));
  } else {
    Append({.kind = Bundle::Kind::kRefuse, .stream = bundle.stream});
    socket_.AskToFill();
  }
  // Closes and refusals need no credit, so a caller that never reads could pile them up.
  return socket_.unsent() < SharedStream::kWindowMax;
}

void Multiplexer::OnDestroyed(SharedStream& stream) {
  retired_ |= unanswered_since_ && loop_.now() - *unanswered_since_ >= kStuckAfter;
  // What only waited for the loop's cadence is not to be lost.
  if (socket_.ever_connected() && stream.unsent() < SocketStream::kFullSendSize) {
    while (stream.unsent() > 0 && stream.sendable() > 0) stream.SendBundle();
  }
  Detach(stream);
}

void Multiplexer::Detach(SharedStream& stream) {
  streams_.erase(stream.id_);
  stream.multiplexer_ = nullptr;
  stream.was_connected_ = socket_.ever_connected() && !stream.lane_to_open_;
  if (!release_) return;
  if (!stream.close_sent_ && !stream.lane_to_open_) {
    Append({.kind = Bundle::Kind::kClose, .stream = stream.id_});
    socket_.AskToFill();
  }
  if (!host_ && streams_.empty()) std::exchange(release_, nullptr)();
}

void Multiplexer::End(SharedStream& stream, const absl::Status& reason, bool was_refused) {
  Detach(stream);
  stream.was_connected_ &= !was_refused;
  stream.Close(reason);
}

void Multiplexer::OnClose(const absl::Status& reason) {
  const std::unique_ptr<Multiplexer> self = std::exchange(release_, nullptr)();
  while (!streams_.empty()) End(*streams_.begin()->second, reason);
}

void Multiplexer::CheckLogin() {
  if (!host_->login_has_lapsed()) return login_timer_.After(kLoginCheckPeriod);
  OnClose(absl::UnauthenticatedError("the caller's login has lapsed"));
}

void Multiplexer::Trim() {
  for (const auto& [id, stream] : streams_) stream->Trim();
}

}  // namespace weir::io
