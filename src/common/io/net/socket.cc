#include "common/io/net/socket.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <system_error>

#include "common/base/keys.h"
#include "common/base/types.h"

namespace weir::io {
namespace {

const sockaddr_in& AsV4(const SocketAddress& address) {
  return *reinterpret_cast<const sockaddr_in*>(&address.storage);
}

const sockaddr_in6& AsV6(const SocketAddress& address) {
  return *reinterpret_cast<const sockaddr_in6*>(&address.storage);
}

void SetOption(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

FileDescriptor NewSocket(const SocketAddress& address) {
  FileDescriptor created(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // On outgoing sockets too, so that their ports never keep a restarting node from listening.
  if (created) SetOption(created, SOL_SOCKET, SO_REUSEADDR, 1);
  // Accepted sockets inherit it.
  if (created) SetOption(created, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  return created;
}

absl::StatusOr<std::vector<SocketAddress>> LookUp(const std::string& address, int flags) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == std::string::npos || HostOf(address).empty() ||
      !absl::SimpleAtoi(address.substr(colon + 1), &port) || port > UINT16_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("{} is not host:port, such as 127.0.0.1:7000", Printable(address)));
  }
  const std::string host = HostOf(address);

  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &first)) {
    return absl::UnavailableError(
        fmt::format("cannot resolve {}: {}", Printable(host), gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> list(first, freeaddrinfo);
  std::vector<SocketAddress> found;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    found.push_back({.size = entry->ai_addrlen});
    std::memcpy(&found.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  return found;
}

}  // namespace

FileDescriptor::~FileDescriptor() {
  if (number_ >= 0) close(number_);
  if (count_ != nullptr) --*count_;
}

void FileDescriptor::CountIn(std::atomic<size_t>& count) {
  if (count_ != nullptr) --*count_;
  count_ = &count;
  ++count;
}

bool SocketAddress::loopback() const {
  if (storage.ss_family == AF_INET6) return IN6_IS_ADDR_LOOPBACK(&AsV6(*this).sin6_addr);
  return ntohl(AsV4(*this).sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

uint16_t SocketAddress::port() const {
  return ntohs(storage.ss_family == AF_INET6 ? AsV6(*this).sin6_port : AsV4(*this).sin_port);
}

std::string SocketAddress::ToString() const {
  char host[NI_MAXHOST] = "?";
  getnameinfo(get(), size, host, sizeof host, nullptr, 0, NI_NUMERICHOST);
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host, port())
                                       : fmt::format("{}:{}", host, port());
}

std::string HostOf(const std::string& address) {
  const std::string host = address.substr(0, address.rfind(':'));
  return host.starts_with('[') && host.ends_with(']') ? host.substr(1, host.size() - 2) : host;
}

absl::StatusOr<std::vector<SocketAddress>> Resolve(const std::string& address) {
  return LookUp(address, 0);
}

absl::StatusOr<std::vector<SocketAddress>> ResolveNumeric(const std::string& address) {
  return LookUp(address, AI_NUMERICHOST);
}

absl::StatusOr<FileDescriptor> Listen(const SocketAddress& address) {
  constexpr int kBacklog = 16384;
  FileDescriptor socket = NewSocket(address);
  if (!socket || bind(socket.get(), address.get(), address.size) != 0 ||
      listen(socket.get(), kBacklog) != 0) {
    return SocketError(errno);
  }
  return socket;
}

absl::StatusOr<FileDescriptor> StartConnecting(const SocketAddress& address) {
  FileDescriptor socket = NewSocket(address);
  if (!socket ||
      (connect(socket.get(), address.get(), address.size) != 0 && errno != EINPROGRESS)) {
    return SocketError(errno);
  }
  return socket;
}

int PendingError(const FileDescriptor& socket) {
  int error = 0;
  socklen_t size = sizeof error;
  return getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size) == 0 ? error : errno;
}

SocketAddress LocalAddress(const FileDescriptor& socket) {
  SocketAddress address{.size = sizeof(sockaddr_storage)};
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.size);
  return address;
}

bool HasHungUp(const FileDescriptor& socket) {
  pollfd watch{.fd = socket.get(), .events = POLLRDHUP};
  return poll(&watch, 1, 0) > 0;
}

Duration TimeSinceInput(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_last_data_recv * 1ms;
}

bool IsAcknowledged(const FileDescriptor& socket) {
  int size = 0;
  ioctl(socket.get(), SIOCOUTQ, &size);
  return size == 0;
}

void TuneConnection(const FileDescriptor& socket, bool own_protocol) {
  SetOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, own_protocol ? 5 : 60);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, own_protocol ? 1 : 5);
  if (own_protocol) SetOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 10'000);
  // Replies that a client leaves unread should wait where they are counted, not in the kernel.
  if (!own_protocol) SetOption(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, 128 * kKiB);
}

size_t DescriptorCountMax() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

absl::Status SocketError(int error_number) {
  return absl::UnavailableError(std::generic_category().message(error_number));
}

absl::Status HungUpInHandshake() {
  return absl::UnavailableError("the peer hung up in the handshake");
}

}  // namespace weir::io
