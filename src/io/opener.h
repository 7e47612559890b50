#pragma once

#include "base/lifetime.h"
#include "io/epoll_loop.h"
#include "io/handshake.h"

namespace weir::io {

// Takes a connection through what comes before its first byte of payload: looking up the name,
// connecting and the handshake. It reads nothing beyond the handshake, and gives up after two
// seconds.
class Opener final : Watcher {
 public:
  // Called once, in a later turn. It must destroy the opener.
  using Done = absl::AnyInvocable<void(absl::StatusOr<FileDescriptor>)>;

  Opener(EpollLoop& loop, std::optional<Handshake> handshake, Done done);

  // Call one of these, once. Accepting requires a handshake.
  void Dial(const std::string& address);
  void Accept(FileDescriptor socket);

  const Handshake& handshake() const { return *handshake_; }

 private:
  void OnEvents(uint32_t events) override;

  void OnResolved(absl::StatusOr<std::vector<SocketAddress>> addresses);
  void ConnectToNext(absl::Status last_failure);
  absl::Status OnConnected();
  absl::Status Send(std::string_view bytes);
  absl::Status Receive();
  void FailSoon(absl::Status reason);
  void Finish(absl::Status outcome);

  std::optional<Handshake> handshake_;
  Done done_;
  std::vector<SocketAddress> untried_;
  bool connected_ = false;
  std::string received_;
  absl::Status failure_;  // What the timer will report.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace weir::io
