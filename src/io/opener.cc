#include "io/opener.h"

#include "base/check.h"

namespace weir::io {
namespace {

constexpr Duration kOpeningTimeMax = 2s;

}  // namespace

Opener::Opener(EpollLoop& loop, std::optional<Handshake> handshake, Done done)
    : Watcher(loop),
      handshake_(std::move(handshake)),
      done_(std::move(done)),
      failure_(absl::DeadlineExceededError("timed out while connecting")),
      timer_(loop, [this] { Finish(failure_); }) {
  // Outside a turn the loop's own clock may be far behind.
  timer_.At(std::chrono::steady_clock::now() + kOpeningTimeMax);
}

void Opener::Dial(const std::string& address) {
  auto addresses = ResolveNumeric(address);
  if (!absl::IsUnavailable(addresses.status())) return OnResolved(std::move(addresses));
  loop().resolver().Submit([this, &loop = loop(), address, alive = lifetime_.watch()] {
    if (alive.expired()) return;
    loop.Post([this, alive, found = Resolve(address)]() mutable {
      if (!alive.expired()) OnResolved(std::move(found));
    });
  });
}

void Opener::Accept(FileDescriptor socket) {
  Exchange(std::move(socket));
  if (absl::Status status = OnConnected(); !status.ok()) FailSoon(std::move(status));
}

void Opener::OnResolved(absl::StatusOr<std::vector<SocketAddress>> addresses) {
  if (addresses.ok()) untried_.assign(addresses->rbegin(), addresses->rend());
  ConnectToNext(addresses.status());
}

void Opener::ConnectToNext(absl::Status last_failure) {
  while (!untried_.empty()) {
    auto socket = StartConnecting(untried_.back());
    untried_.pop_back();
    last_failure = socket.status();
    if (!socket.ok()) continue;
    Exchange(*std::move(socket));
    last_failure = Watch(EPOLLOUT);
    if (last_failure.ok()) return;
  }
  FailSoon(std::move(last_failure));
}

void Opener::OnEvents(uint32_t /*events*/) {
  if (!connected_) {
    if (const int error = PendingError(socket())) return ConnectToNext(SocketError(error));
  }
  absl::Status status = connected_ ? Receive() : OnConnected();
  if (!status.ok() || !handshake_ || handshake_->wanted() == 0) Finish(std::move(status));
}

absl::Status Opener::OnConnected() {
  connected_ = true;
  TuneConnection(socket(), handshake_.has_value());
  if (!handshake_) return absl::OkStatus();
  failure_ = absl::DeadlineExceededError("timed out in the handshake");
  WEIR_TRY(Send(handshake_->opening()));
  return Watch(EPOLLIN);
}

// A new socket's buffer has room for the whole handshake.
absl::Status Opener::Send(std::string_view bytes) {
  if (bytes.empty()) return absl::OkStatus();
  const ssize_t sent = send(socket().get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (sent == std::ssize(bytes)) return absl::OkStatus();
  return SocketError(sent < 0 ? errno : ENOBUFS);
}

absl::Status Opener::Receive() {
  char* room = loop().read_buffer().data();
  while (handshake_->wanted() > 0) {
    const ssize_t count = recv(socket().get(), room, handshake_->wanted() - received_.size(), 0);
    if (count == 0) return absl::UnavailableError("the peer hung up in the handshake");
    if (count < 0) return errno == EAGAIN ? absl::OkStatus() : SocketError(errno);
    received_.append(room, count);
    if (received_.size() < handshake_->wanted()) break;
    const auto answer = handshake_->Next(std::exchange(received_, {}));
    WEIR_TRY(answer.status());
    WEIR_TRY(Send(*answer));
  }
  return absl::OkStatus();
}

void Opener::FailSoon(absl::Status reason) {
  Exchange(FileDescriptor());
  failure_ = std::move(reason);
  timer_.After(0ns);
}

void Opener::Finish(absl::Status outcome) {
  Done done = std::move(done_);
  if (outcome.ok()) return done(Exchange(FileDescriptor()));
  done(std::move(outcome));
}

}  // namespace weir::io
