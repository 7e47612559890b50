#include "common/io/net/listener.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/base/counter.h"
#include "common/io/net/connection_pool.h"
#include "common/io/net/socket_stream.h"

namespace weir::io {
namespace {

constexpr size_t kAcceptsPerTurn = 64;
// Further callers wait in the kernel's backlog.
constexpr size_t kHandshakeCountMax = 1024;
constexpr Duration kRestLength = 20ms;

Counter refused_count("weir_net_refused_handshakes_total", "Callers that failed the handshake.");

using Destination = Listener::Destination;
using Choose = std::function<Destination(const Listener::Guest&)>;

struct Port {
  Listener::Guard guard;
  bool own_protocol = false;
  Choose choose;
  std::shared_ptr<std::atomic<bool>> open = std::make_shared<std::atomic<bool>>(true);
};

absl::Status OutOfQuota() {
  return absl::ResourceExhaustedError(
      fmt::format("the limit of {} open files leaves no room; raise ulimit -n or LimitNOFILE",
                  DescriptorCountMax()));
}

// Whether it has lost all rights, although another login under its name would have some.
bool HasLapsed(Login& login, const Users& users) {
  const uint64_t change_count = users.change_count();
  const User& own = login.user();
  return own.password_digests.empty() && !users.Find(own.name)->password_digests.empty() &&
         users.change_count() == change_count;
}

class Acceptor final : Watcher {
 public:
  Acceptor(EpollLoop& loop, FileDescriptor socket, Port port)
      : Watcher(loop), number_(LocalAddress(socket).port()), port_(std::move(port)) {
    Exchange(std::move(socket));
    Resume();
  }
  ~Acceptor() { *port_.open = false; }

 private:
  struct Caller {
    SocketAddress address;
    Instant opened_after;
    std::optional<Opener> opener;
  };

  void OnEvents(uint32_t /*events*/) override {
    if (port_.guard.on_knock) port_.guard.on_knock();
    // The lowest free number is always given out, so the top ones stay free whatever the quotas.
    const size_t first_reserved = DescriptorCountMax() / 16 * 15;
    for (size_t i = 0; i < kAcceptsPerTurn; ++i) {
      if (callers_.size() >= kHandshakeCountMax) return Rest();
      // Others are few, and soon gone unless the limit is too low. A client should try elsewhere.
      if (kind() != CallerKind::kClient && !HasQuota(kind())) {
        Warn("callers must wait", OutOfQuota());
        return Rest();
      }
      SocketAddress address{.size = sizeof(sockaddr_storage)};
      FileDescriptor accepted(accept4(socket().get(), reinterpret_cast<sockaddr*>(&address.storage),
                                      &address.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (accepted &&
          (std::cmp_greater_equal(accepted.get(), first_reserved) || !HasQuota(kind()))) {
        TurnAway(accepted);
      } else if (accepted) {
        Charge(accepted, kind());
        Welcome(std::move(accepted), address);
      } else if (errno == EAGAIN) {
        return;
      } else if (errno != ECONNABORTED) {
        Warn("cannot accept a connection", SocketError(errno));
        return Rest();
      }
    }
  }

  CallerKind kind() const { return port_.guard.kind; }

  void TurnAway(const FileDescriptor& socket) {
    Warn("closed a new connection", OutOfQuota());
    if (port_.guard.credentials.tls) return;
    Opener::SendLast(loop(), socket, port_.guard.refusal);
  }

  // The socket stays readable while callers wait, so watching it would spin.
  void Rest() {
    Watch(0).IgnoreError();
    rest_timer_.After(kRestLength);
  }

  void Resume() {
    if (!Watch(EPOLLIN).ok()) rest_timer_.After(kRestLength);
  }

  void Welcome(FileDescriptor socket, const SocketAddress& address) {
    const Credentials& credentials = port_.guard.credentials;
    const Instant opened_after =
        port_.own_protocol ? Instant::min() : SocketStream::OpenedAfter(socket);
    if (!port_.own_protocol && !credentials.tls) {
      TuneConnection(socket, /*own_protocol=*/false);
      return HandOver(port_.choose({}),
                      {.socket = std::move(socket), .opened_after = opened_after});
    }
    std::optional<Handshake> handshake;
    if (port_.own_protocol) handshake.emplace(Handshake::Side::kNode, credentials);
    const uint64_t id = callers_.Add();
    Caller& caller = *callers_.Find(id);
    caller.address = address;
    caller.opened_after = opened_after;
    caller.opener.emplace(loop(), credentials, std::move(handshake),
                          [this, id](auto greeted) { OnGreeted(id, std::move(greeted)); });
    caller.opener->Accept(std::move(socket), port_.guard.tls_demand);
  }

  void OnGreeted(uint64_t id, absl::StatusOr<Connection> connection) {
    const Caller& caller = *callers_.Find(id);
    if (connection.ok()) connection->opened_after = caller.opened_after;
    const absl::Status status =
        connection.ok() ? Admit(*caller.opener, *std::move(connection)) : connection.status();
    // A caller that merely hangs up is probing the port, or has changed its mind.
    if (!status.ok() && !absl::IsUnavailable(status)) {
      refused_count.Add();
      Warn("refused " + caller.address.ToString(), status);
    }
    callers_.Remove(id);
  }

  absl::Status Admit(const Opener& opener, Connection connection) {
    if (!port_.own_protocol) {
      HandOver(port_.choose({}), std::move(connection));
      return absl::OkStatus();
    }
    const Handshake& handshake = opener.handshake();
    const Purpose purpose = handshake.purpose();
    const Listener::Guest guest{purpose.service, purpose.lane & ~kOneLaneFlag, handshake.trusted(),
                                handshake.login()};
    Destination destination;
    if (handshake.admission().ok()) destination = port_.choose(guest);
    if (destination.loop != nullptr && handshake.from_client()) {
      if (!HasQuota(CallerKind::kClient)) return OutOfQuota();
      Charge(connection.socket, CallerKind::kClient);
    }
    const std::string verdict = handshake.Verdict(destination.loop != nullptr);
    if (Opener::Send(connection.socket, connection.tls.get(), verdict).ok() &&
        destination.loop != nullptr) {
      HandOver(std::move(destination), std::move(connection), guest,
               Sharing{purpose.lane != guest.lane});
    }
    return handshake.admission();
  }

  static void HandOver(Destination destination, Connection connection) {
    if (destination.loop == nullptr) return;
    EpollLoop& loop = EpollLoop::Of(*destination.loop);
    loop.Post([&loop, accept = std::move(destination.accept),
               connection = std::move(connection)]() mutable {
      accept(std::make_unique<SocketStream>(loop, std::move(connection), std::nullopt));
    });
  }

  void HandOver(Destination first, Connection connection, const Listener::Guest& guest,
                Sharing sharing) {
    EpollLoop& lane = EpollLoop::Of(*first.loop);
    EpollLoop& loop = sharing == Sharing::kOneLane ? lane : lane.NetworkLoop(guest_count_++);
    Multiplexer::Host host{
        .is_open = [open = port_.open] { return open->load(); },
        .accept =
            [&loop, first = std::move(first), guest, choose = port_.choose](uint32_t index,
                                                                            auto stream) {
              loop.connections().Deliver(
                  std::move(stream),
                  first.loop == &loop ? first
                                      : choose({guest.service, index, guest.trusted, guest.login}));
            }};
    if (guest.login) {
      host.login_has_lapsed = [login = *guest.login,
                               users = port_.guard.credentials.users]() mutable {
        return HasLapsed(login, *users);
      };
    }
    loop.Post([&loop, connection = std::move(connection), guest, sharing,
               host = std::move(host)]() mutable {
      if (sharing == Sharing::kAllLanes) loop.NoteManyPeers();
      loop.connections().Accept(std::move(connection), guest, host);
    });
  }

  void Warn(std::string_view what, const absl::Status& why) {
    if (loop().now() < next_warning_) return;
    next_warning_ = loop().now() + 1s;
    spdlog::warn("port {}: {}: {}", number_, what, std::string(why.message()));
  }

  const uint16_t number_;
  const Port port_;
  SlotTable<Caller> callers_;
  Timer rest_timer_{loop(), [this] { Resume(); }};
  Instant next_warning_;
  size_t guest_count_ = 0;
};

// Listens at once, but sets up its acceptor on the loop's thread, which may be running already.
class SocketListener final : public Listener {
 public:
  SocketListener(EventLoop& loop, FileDescriptor socket, Port port)
      : port_(LocalAddress(socket).port()), socket_(std::move(socket)) {
    loop.Post(lifetime_.Guard([this, &loop, port = std::move(port)] {
      acceptor_.emplace(EpollLoop::Of(loop), std::move(socket_), port);
    }));
  }

  uint16_t port() const override { return port_; }
  void Close() override {
    lifetime_.Renew();
    socket_ = FileDescriptor();
    acceptor_.reset();
  }

 private:
  const uint16_t port_;
  FileDescriptor socket_;
  std::optional<Acceptor> acceptor_;
  Lifetime lifetime_;
};

absl::StatusOr<std::unique_ptr<Listener>> OpenListener(EventLoop& loop, const std::string& address,
                                                       Port port) {
  const auto resolved = Resolve(address);
  WEIR_TRY(resolved.status());
  auto socket = Listen(resolved->front());
  if (!socket.ok()) {
    return absl::UnavailableError(
        fmt::format("cannot listen on {}: {}", address, std::string(socket.status().message())));
  }
  return std::make_unique<SocketListener>(loop, *std::move(socket), std::move(port));
}

}  // namespace

absl::StatusOr<std::unique_ptr<Listener>> Listener::Open(
    EventLoop& loop, const std::string& address, Credentials credentials,
    std::function<Destination(const Guest&)> choose) {
  return OpenListener(loop, address,
                      {{std::move(credentials), Handshake::TlsDemand(), CallerKind::kPeer},
                       /*own_protocol=*/true,
                       std::move(choose)});
}

absl::StatusOr<std::unique_ptr<Listener>> Listener::OpenPlain(EventLoop& loop,
                                                              const std::string& address,
                                                              std::function<Destination()> choose,
                                                              Guard guard) {
  return OpenListener(loop, address,
                      {std::move(guard), /*own_protocol=*/false,
                       [choose = std::move(choose)](const Guest& /*guest*/) { return choose(); }});
}

absl::StatusOr<bool> IsLoopback(const std::string& address) {
  const auto resolved = Resolve(address);
  WEIR_TRY(resolved.status());
  return std::ranges::all_of(*resolved, &SocketAddress::loopback);
}

}  // namespace weir::io
