#pragma once

#include <absl/status/statusor.h>
#include <sys/socket.h>

#include <atomic>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/base/types.h"

namespace weir::io {

// Owns a file descriptor.
class FileDescriptor {
 public:
  explicit FileDescriptor(int number = -1) : number_(number) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : number_(std::exchange(other.number_, -1)), count_(std::exchange(other.count_, nullptr)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(number_, other.number_);
    std::swap(count_, other.count_);
    return *this;
  }
  ~FileDescriptor();

  // It is one of that count, and of no other, until it is closed.
  void CountIn(std::atomic<size_t>& count);

  int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_;
  std::atomic<size_t>* count_ = nullptr;
};

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  bool loopback() const;
  uint16_t port() const;
  std::string ToString() const;
};

// The host of "host:port" or "[host]:port".
std::string HostOf(const std::string& address);
// Everything that "host:port" or "[host]:port" stands for; never empty. May block on DNS.
absl::StatusOr<std::vector<SocketAddress>> Resolve(const std::string& address);
// Never blocks, and fails unless the host is written as a number.
absl::StatusOr<std::vector<SocketAddress>> ResolveNumeric(const std::string& address);

// All sockets are non-blocking.
absl::StatusOr<FileDescriptor> Listen(const SocketAddress& address);
// The socket becomes writable when the attempt has ended; PendingError() says how.
absl::StatusOr<FileDescriptor> StartConnecting(const SocketAddress& address);
int PendingError(const FileDescriptor& socket);
SocketAddress LocalAddress(const FileDescriptor& socket);
// Whether the peer has closed its side, even if input is still unread.
bool HasHungUp(const FileDescriptor& socket);
// Coarse by some milliseconds.
Duration TimeSinceInput(const FileDescriptor& socket);
// Whether the peer's kernel has all that was sent.
bool IsAcknowledged(const FileDescriptor& socket);

// Sends without delay, and has the kernel notice a peer that vanished. Weir's own peers always
// read, so they get seconds. Others may leave replies unread for as long as they like.
void TuneConnection(const FileDescriptor& socket, bool own_protocol);

// The process's limit on open files.
size_t DescriptorCountMax();

absl::Status SocketError(int error_number);
absl::Status HungUpInHandshake();

}  // namespace weir::io
