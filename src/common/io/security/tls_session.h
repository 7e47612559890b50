#pragma once

#include <absl/status/statusor.h>

#include <span>

#include "common/base/buffer.h"
#include "common/io/net/socket.h"
#include "common/io/security/tls_context.h"

namespace weir::io {

// The TLS of one connection, used by one thread at a time.
//
// While the connection is being opened, it reads and writes the socket itself, and never reads
// beyond the record that it needs. Afterwards its stream does that, many records at a time.
class TlsSession {
 public:
  // The most plain text in a record.
  static constexpr size_t kRecordSize = 16 * kKiB;

  struct Terms {
    std::string host;  // What the peer's certificate must name. Empty for the side that accepts.
    bool own_protocol = false;  // Only TLS 1.3 will do.
    bool caller_certified = false;
  };

  // May block on the context's files. The socket must stay open until Encrypt() or Open() is used.
  static absl::StatusOr<std::unique_ptr<TlsSession>> Create(TlsContext& context, const Terms& terms,
                                                            const FileDescriptor& socket);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Takes up to milliseconds. Returns the epoll events to wait for, or 0 when it is done.
  // FailedPrecondition means that the peer speaks plain text.
  absl::StatusOr<uint32_t> Shake();
  bool peer_certified() const;
  // The same at both ends, and at no other connection's.
  std::string Binding() const;

  // For a few bytes, which the socket has room for.
  absl::Status Send(std::string_view bytes);
  // 0 if nothing has come.
  absl::StatusOr<size_t> Receive(std::span<char> room);

  // Appends the records that carry `bytes`. False if the session is broken.
  bool Encrypt(std::string_view bytes, Buffer& records);
  // Appends the record that says that no more follow.
  void EncryptEnd(Buffer& records);
  // Takes all the bytes, and returns how much plain text their finished records held. An earlier
  // call may have left one unfinished, so `room` must be larger than them by kRecordSize.
  absl::StatusOr<size_t> Open(std::string_view records, std::span<char> room);
  // No less than Open() has taken of that unfinished record, and 0 if there is none.
  size_t unfinished_size() const { return unfinished_size_; }
  bool peer_ended() const;

 private:
  struct Wire;

  TlsSession(SSL* ssl, int socket);
  absl::Status Failure();
  void BeginOutput(Buffer& records);

  SSL* const ssl_;
  int socket_;  // Negative once the stream has taken over.
  std::string_view input_;
  size_t unfinished_size_ = 0;
  Buffer* output_ = nullptr;
  Buffer owed_records_;  // Answers to key updates, which go before the next output.
  bool heard_ = false;
  absl::Status wire_trouble_;
  uint64_t size_under_key_ = 0;
};

}  // namespace weir::io
