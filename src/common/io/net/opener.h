#pragma once

#include "common/base/lifetime.h"
#include "common/io/loop/epoll_loop.h"
#include "common/io/security/handshake.h"
#include "common/io/security/tls_session.h"

namespace weir::io {

// A socket that is ready for payload.
struct Connection {
  FileDescriptor socket;
  std::unique_ptr<TlsSession> tls;  // Null for plain TCP.
  uint16_t wire_version = 0;        // 0 without Weir's handshake.
  JudgedPeer peer;
  Instant opened_after = Instant::min();  // See Stream. It is set only on a plain port.
};

// Takes a connection through what comes before its first byte of payload: connecting, TLS's
// handshake and Weir's. It reads nothing beyond those, and gives up after a few seconds. TLS's
// handshake runs on other threads, so the loop never waits for its arithmetic.
class Opener final : Watcher {
 public:
  // Called once, in a later turn. It must destroy the opener.
  using Done = absl::AnyInvocable<void(absl::StatusOr<Connection>)>;

  // It uses TLS if the credentials have it.
  Opener(EpollLoop& loop, const Credentials& credentials, std::optional<Handshake> handshake,
         Done done);

  // Call one of these, once. Under TLS, the peer's certificate must name the host.
  void Dial(const std::string& host, const SocketAddress& address);
  // Requires TLS or a handshake. The text, which must outlive the opener, is sent to a caller that
  // should speak TLS and does not.
  void Accept(FileDescriptor socket, std::string_view tls_demand);

  const Handshake& handshake() const { return *handshake_; }
  bool connected() const { return stage_ != Stage::kConnecting; }

  // For the few bytes of a handshake, which a new socket's buffer has room for.
  static absl::Status Send(const FileDescriptor& socket, TlsSession* tls, std::string_view bytes);
  // For a caller in plain text that is about to be closed.
  static void SendLast(EpollLoop& loop, const FileDescriptor& socket, std::string_view bytes);

 private:
  enum class Stage : uint8_t { kConnecting, kSecuring, kGreeting };

  void OnEvents(uint32_t events) override;

  absl::Status OnConnected();
  void Secure();
  absl::Status OnSecuring(const absl::StatusOr<uint32_t>& awaited);
  absl::Status Greet();
  absl::Status Receive();
  absl::StatusOr<size_t> ReceiveSome(std::span<char> room);
  void FailSoon(absl::Status reason);
  void FinishIfOver(absl::Status status);
  void Finish(absl::Status outcome);

  const std::shared_ptr<TlsContext> tls_context_;
  TlsSession::Terms terms_;
  std::string_view tls_demand_;
  std::unique_ptr<TlsSession> tls_;
  std::optional<Handshake> handshake_;
  Done done_;
  Stage stage_ = Stage::kConnecting;
  std::string received_;
  absl::Status failure_;  // What the timer will report.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace weir::io
