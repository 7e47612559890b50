#include "common/io/security/tls_session.h"

#include <openssl/err.h>
#include <sys/epoll.h>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/io/security/openssl.h"

namespace weir::io {
namespace {

// AES-GCM's margin of safety ends at about 360 GiB a key, which a busy link sends within an hour.
constexpr uint64_t kKeySizeMax = kGiB;
// Of records without payload in one read. Each may ask for a new key, which is costly to make.
constexpr size_t kIdleRecordCountMax = 32;
constexpr size_t kOwedSizeMax = 64 * kKiB;

Counter handshake_count("weir_tls_handshakes_total", "TLS handshakes that were completed.");

// A header that has been read whole no longer counts as pending. "RB" is "reading the body".
bool IsInRecord(const SSL* ssl) {
  return SSL_has_pending(ssl) == 1 || std::string_view(SSL_rstate_string(ssl)) == "RB";
}

}  // namespace

// OpenSSL's way to the socket, or to the stream's buffers.
struct TlsSession::Wire {
  static TlsSession& Of(BIO* bio) {
    BIO_clear_retry_flags(bio);
    return *static_cast<TlsSession*>(BIO_get_data(bio));
  }

  static int Read(BIO* bio, char* room, int size) {
    TlsSession& session = Of(bio);
    const ssize_t count =
        session.socket_ < 0 ? Take(session.input_, room, size) : Receive(session, room, size);
    if (count == 0) BIO_set_retry_read(bio);
    return count > 0 ? static_cast<int>(count) : -1;
  }

  static ssize_t Take(std::string_view& input, char* room, size_t size) {
    const size_t count = input.copy(room, size);
    input.remove_prefix(count);
    return static_cast<ssize_t>(count);
  }

  static ssize_t Receive(TlsSession& session, char* room, size_t size) {
    const ssize_t count = recv(session.socket_, room, size, 0);
    if (count < 0 && errno == EAGAIN) return 0;
    if (count <= 0) {
      session.wire_trouble_ = count == 0 ? HungUpInHandshake() : SocketError(errno);
    } else if (!std::exchange(session.heard_, true) && *room != SSL3_RT_HANDSHAKE &&
               *room != SSL3_RT_ALERT) {
      session.wire_trouble_ = absl::FailedPreconditionError("the peer does not speak TLS");
    }
    return session.wire_trouble_.ok() ? count : -1;
  }

  static int Write(BIO* bio, const char* bytes, int size) {
    TlsSession& session = Of(bio);
    if (session.socket_ < 0) {
      (session.output_ != nullptr ? *session.output_ : session.owed_records_)
          .Append({bytes, static_cast<size_t>(size)});
      // Before TLS 1.3, reading brings forth only alerts, after which the connection is closed.
      const size_t size_max = SSL_version(session.ssl_) < TLS1_3_VERSION ? 0 : kOwedSizeMax;
      if (session.owed_records_.size() > size_max)
        session.wire_trouble_ = absl::DataLossError("TLS failed");
      return size;
    }
    const ssize_t count = send(session.socket_, bytes, size, MSG_NOSIGNAL);
    if (count >= 0) return static_cast<int>(count);
    // The next read meets the break too, but first any alert that explains it.
    if (errno != EAGAIN) return size;
    BIO_set_retry_write(bio);
    return -1;
  }

  static BIO* New(TlsSession& session) {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "weir");
      BIO_meth_set_read(made, Read);
      BIO_meth_set_write(made, Write);
      BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long {
        return command == BIO_CTRL_FLUSH ? 1 : 0;
      });
      return made;
    }();
    BIO* bio = BIO_new(method);
    WEIR_CHECK(bio != nullptr);
    BIO_set_data(bio, &session);
    BIO_set_init(bio, 1);
    return bio;
  }
};

TlsSession::TlsSession(SSL* ssl, int socket) : ssl_(ssl), socket_(socket) {
  WEIR_CHECK(ssl != nullptr);
  BIO* bio = Wire::New(*this);
  SSL_set_bio(ssl_, bio, bio);
  SSL_clear_mode(ssl_, SSL_MODE_AUTO_RETRY);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

absl::StatusOr<std::unique_ptr<TlsSession>> TlsSession::Create(TlsContext& context,
                                                               const Terms& terms,
                                                               const FileDescriptor& socket) {
  const auto current = context.Current();
  if (!current.ok()) return absl::UnauthenticatedError(current.status().message());
  std::unique_ptr<TlsSession> session(new TlsSession(SSL_new(current->get()), socket.get()));
  SSL* ssl = session->ssl_;
  if (terms.own_protocol) SSL_set_min_proto_version(ssl, TLS1_3_VERSION);
  if (terms.host.empty()) {
    SSL_set_accept_state(ssl);
    const int required = terms.caller_certified ? SSL_VERIFY_FAIL_IF_NO_PEER_CERT : 0;
    SSL_set_verify(ssl, SSL_VERIFY_PEER | required, SSL_get_verify_callback(ssl));
    return session;
  }
  SSL_set_connect_state(ssl);
  ExpectHost(SSL_get0_param(ssl), terms.host);
  if (const char* name = X509_VERIFY_PARAM_get0_host(SSL_get0_param(ssl), 0)) {
    SSL_set_tlsext_host_name(ssl, name);
  }
  return session;
}

absl::StatusOr<uint32_t> TlsSession::Shake() {
  if (SSL_do_handshake(ssl_) == 1) {
    handshake_count.Add();
    return 0;
  }
  WEIR_TRY(Failure());
  return SSL_want_write(ssl_) ? EPOLLOUT : EPOLLIN;
}

// For after a call that did not succeed. OK if that was only for want of the socket.
absl::Status TlsSession::Failure() {
  const bool waiting = SSL_want_read(ssl_) || SSL_want_write(ssl_);
  if (waiting && wire_trouble_.ok() && ERR_peek_error() == 0) return absl::OkStatus();
  const std::string cause = TakeTlsError();
  if (socket_ >= 0 && !wire_trouble_.ok()) return wire_trouble_;
  if (!cause.empty()) return absl::UnauthenticatedError(cause);
  return wire_trouble_.ok() ? HungUpInHandshake() : wire_trouble_;
}

bool TlsSession::peer_certified() const { return SSL_get0_peer_certificate(ssl_) != nullptr; }

bool TlsSession::peer_ended() const {
  return (SSL_get_shutdown(ssl_) & SSL_RECEIVED_SHUTDOWN) != 0;
}

// The channel binding of RFC 9266.
std::string TlsSession::Binding() const {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  std::string binding(32, '\0');
  WEIR_CHECK(SSL_export_keying_material(ssl_, reinterpret_cast<uint8_t*>(binding.data()),
                                        binding.size(), kLabel.data(), kLabel.size(), nullptr, 0,
                                        0) == 1);
  return binding;
}

absl::Status TlsSession::Send(std::string_view bytes) {
  size_t count = 0;
  ERR_clear_error();
  if (SSL_write_ex(ssl_, bytes.data(), bytes.size(), &count) == 1) return absl::OkStatus();
  WEIR_TRY(Failure());
  return SocketError(ENOBUFS);
}

absl::StatusOr<size_t> TlsSession::Receive(std::span<char> room) {
  size_t count = 0;
  ERR_clear_error();
  if (SSL_read_ex(ssl_, room.data(), room.size(), &count) == 1) return count;
  WEIR_TRY(Failure());
  return 0;
}

void TlsSession::BeginOutput(Buffer& records) {
  socket_ = -1;
  output_ = &records;
  records.Append(owed_records_.view());
  owed_records_.Clear();
}

bool TlsSession::Encrypt(std::string_view bytes, Buffer& records) {
  if (size_under_key_ >= kKeySizeMax && SSL_version(ssl_) >= TLS1_3_VERSION) {
    size_under_key_ = 0;
    SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED);
  }
  BeginOutput(records);
  size_t count = 0;
  const bool encrypted = SSL_write_ex(ssl_, bytes.data(), bytes.size(), &count) == 1;
  output_ = nullptr;
  if (!encrypted) ERR_clear_error();
  size_under_key_ += count;
  return encrypted;
}

void TlsSession::EncryptEnd(Buffer& records) {
  BeginOutput(records);
  if (SSL_shutdown(ssl_) < 0) ERR_clear_error();
  output_ = nullptr;
}

absl::StatusOr<size_t> TlsSession::Open(std::string_view records, std::span<char> room) {
  WEIR_CHECK(room.size() >= records.size() + kRecordSize);
  socket_ = -1;
  input_ = records;
  unfinished_size_ += records.size();
  size_t size = 0;
  // The thread may be an application's, which leaves errors of its own behind.
  if (ERR_peek_error() != 0) ERR_clear_error();
  for (size_t idle_count = 0; !input_.empty() && !peer_ended();) {
    size_t count = 0;
    if (SSL_read_ex(ssl_, room.data() + size, room.size() - size, &count) == 1) {
      size += count;
      unfinished_size_ = input_.size();
    } else if (!peer_ended()) {
      WEIR_TRY(Failure());
      if (++idle_count > kIdleRecordCountMax) return absl::DataLossError("too many TLS messages");
    }
  }
  input_ = {};
  if (unfinished_size_ > 0 && !IsInRecord(ssl_)) unfinished_size_ = 0;
  WEIR_TRY(wire_trouble_);
  return size;
}

}  // namespace weir::io
