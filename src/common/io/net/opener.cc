#include "common/io/net/opener.h"

#include <system_error>

#include "common/base/check.h"
#include "common/base/clock.h"

namespace weir::io {
namespace {

constexpr Duration kOpeningTimeMax = 2s;
// The crowd's handshakes may wait long for a core.
constexpr Duration kCrowdOpeningTimeMax = 10s;

absl::StatusOr<uint32_t> Shake(TlsContext& context, const TlsSession::Terms& terms,
                               Connection& connection, HandshakeTriage& triage) {
  if (!connection.tls && terms.host.empty()) {
    WEIR_TRY(triage.Judge(Now(), TimeSinceInput(connection.socket), HasHungUp(connection.socket)));
  }
  if (!connection.tls) {
    auto session = TlsSession::Create(context, terms, connection.socket);
    WEIR_TRY(session.status());
    connection.tls = *std::move(session);
  }
  return connection.tls->Shake();
}

// Null if the process may start no more threads. The loop then does the work itself.
Executor* SecurerOf(EpollLoop& loop, bool for_crowd, bool for_newcomer) {
  try {
    return &loop.securer(for_crowd, for_newcomer);
  } catch (const std::system_error&) {
    return nullptr;
  }
}

}  // namespace

Opener::Opener(EpollLoop& loop, const Credentials& credentials, std::optional<Handshake> handshake,
               Done done)
    : Watcher(loop),
      tls_context_(credentials.tls),
      terms_{.own_protocol = handshake.has_value(),
             .caller_certified = credentials.all_callers_certified},
      handshake_(std::move(handshake)),
      done_(std::move(done)),
      failure_(absl::DeadlineExceededError("timed out while connecting")),
      timer_(loop, [this] { Finish(failure_); }) {
  // Outside a turn the loop's own clock may be far behind.
  timer_.At(Now() + (tls_context_ && !handshake_ ? kCrowdOpeningTimeMax : kOpeningTimeMax));
}

void Opener::Dial(const std::string& host, const SocketAddress& address) {
  terms_.host = host;
  auto socket = StartConnecting(address);
  if (!socket.ok()) return FailSoon(socket.status());
  Exchange(*std::move(socket));
  if (absl::Status status = Watch(EPOLLOUT); !status.ok()) FailSoon(std::move(status));
}

void Opener::Accept(FileDescriptor socket, std::string_view tls_demand) {
  tls_demand_ = tls_demand;
  Exchange(std::move(socket));
  if (absl::Status status = OnConnected(); !status.ok()) FailSoon(std::move(status));
}

void Opener::OnEvents(uint32_t /*events*/) {
  if (stage_ == Stage::kSecuring) return Secure();
  if (stage_ == Stage::kGreeting) return FinishIfOver(Receive());
  if (const int error = PendingError(socket())) return Finish(SocketError(error));
  FinishIfOver(OnConnected());
}

absl::Status Opener::OnConnected() {
  TuneConnection(socket(), handshake_.has_value());
  failure_ = absl::DeadlineExceededError("timed out in the handshake");
  if (!tls_context_) return Greet();
  stage_ = Stage::kSecuring;
  if (terms_.host.empty()) return Watch(EPOLLIN);
  Secure();
  return absl::OkStatus();
}

// The task owns the connection meanwhile, so the opener may be destroyed at any time.
void Opener::Secure() {
  const bool accepted = terms_.host.empty();
  Executor* const securer = SecurerOf(loop(), accepted && !handshake_, accepted && !tls_);
  Connection lent{Exchange(FileDescriptor()), std::move(tls_)};
  Task step = [this, &loop = loop(), alive = lifetime_.watch(), context = tls_context_,
               terms = terms_, lent = std::move(lent)]() mutable {
    if (alive.expired()) return;
    absl::StatusOr<uint32_t> awaited =
        Shake(*context, terms, lent, loop.triage(!terms.own_protocol));
    loop.Post([this, alive, lent = std::move(lent), awaited = std::move(awaited)]() mutable {
      if (alive.expired()) return;
      Exchange(std::move(lent.socket));
      tls_ = std::move(lent.tls);
      FinishIfOver(OnSecuring(awaited));
    });
  };
  securer != nullptr ? securer->Submit(std::move(step)) : step();
}

absl::Status Opener::OnSecuring(const absl::StatusOr<uint32_t>& awaited) {
  if (absl::IsFailedPrecondition(awaited.status())) {
    SendLast(loop(), socket(), tls_demand_);
    return absl::UnauthenticatedError(awaited.status().message());
  }
  WEIR_TRY(awaited.status());
  if (*awaited != 0) return Watch(*awaited);
  if (handshake_) handshake_->OnSecured(tls_->Binding(), tls_->peer_certified());
  return Greet();
}

absl::Status Opener::Greet() {
  stage_ = Stage::kGreeting;
  if (!handshake_) return absl::OkStatus();
  WEIR_TRY(Send(socket(), tls_.get(), handshake_->opening()));
  return Watch(EPOLLIN);
}

absl::Status Opener::Send(const FileDescriptor& socket, TlsSession* tls, std::string_view bytes) {
  if (bytes.empty()) return absl::OkStatus();
  if (tls != nullptr) return tls->Send(bytes);
  const ssize_t sent = send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (sent == std::ssize(bytes)) return absl::OkStatus();
  return SocketError(sent < 0 ? errno : ENOBUFS);
}

void Opener::SendLast(EpollLoop& loop, const FileDescriptor& socket, std::string_view bytes) {
  Send(socket, nullptr, bytes).IgnoreError();
  // Closing with input unread would reset the connection.
  recv(socket.get(), loop.read_buffer().data(), loop.read_buffer().size(), 0);
}

absl::Status Opener::Receive() {
  const std::span<char> room = loop().read_buffer();
  while (handshake_->wanted() > 0) {
    const auto count = ReceiveSome(room.first(handshake_->wanted() - received_.size()));
    if (!count.ok() || *count == 0) return count.status();
    received_.append(room.data(), *count);
    if (received_.size() < handshake_->wanted()) continue;
    const auto answer = handshake_->Next(std::exchange(received_, {}));
    WEIR_TRY(answer.status());
    WEIR_TRY(Send(socket(), tls_.get(), *answer));
  }
  return absl::OkStatus();
}

absl::StatusOr<size_t> Opener::ReceiveSome(std::span<char> room) {
  if (tls_) return tls_->Receive(room);
  const ssize_t count = recv(socket().get(), room.data(), room.size(), 0);
  if (count == 0) return HungUpInHandshake();
  if (count < 0 && errno != EAGAIN) return SocketError(errno);
  return std::max<ssize_t>(count, 0);
}

void Opener::FailSoon(absl::Status reason) {
  Exchange(FileDescriptor());
  failure_ = std::move(reason);
  timer_.After(0ns);
}

void Opener::FinishIfOver(absl::Status status) {
  const bool ready = stage_ == Stage::kGreeting && (!handshake_ || handshake_->wanted() == 0);
  if (ready || !status.ok()) Finish(std::move(status));
}

void Opener::Finish(absl::Status outcome) {
  Done done = std::move(done_);
  const uint16_t version = handshake_ ? handshake_->version() : 0;
  if (!outcome.ok()) return done(std::move(outcome));
  done(Connection{Exchange(FileDescriptor()), std::move(tls_), version,
                  handshake_ ? handshake_->peer() : JudgedPeer()});
}

}  // namespace weir::io
