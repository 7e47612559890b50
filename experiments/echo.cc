// One echo thread built three ways, under the same closed-loop client: the production loop, bare
// epoll, and io_uring at its best (multishot receive, provided buffers, deferred task work).
//
//   g++ -std=c++20 -O2 -Isrc experiments/echo.cc build/libweir_{io,base}.a -luring -lcrypto \
//     $(pkg-config --libs spdlog absl_statusor absl_strings libxxhash libisal) -o echo
//   ./echo loop|epoll|uring CONNECTIONS MESSAGE_SIZE

#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <deque>

#include "base/check.h"
#include "io/socket_stream.h"

using namespace weir;
using Sockets = std::vector<io::FileDescriptor>;

constexpr size_t kBufferSize = 64 * kKiB;

struct Echo final : io::Stream::Receiver {
  Echo(io::EpollLoop& loop, io::FileDescriptor socket)
      : stream(loop, std::move(socket), std::nullopt) {
    stream.Start(*this);
  }
  size_t OnData(std::string_view bytes) override {
    stream.Output().Append(bytes);
    return bytes.size();
  }
  void OnClose(const absl::Status&) override {}
  io::SocketStream stream;
};

void ServeLoop(Sockets& sockets) {
  io::EpollLoop loop({});
  std::deque<Echo> echoes;
  for (auto& socket : sockets) echoes.emplace_back(loop, std::move(socket));
  loop.Run();
}

// Echoes until the deadline, and returns how many bytes.
uint64_t ServeEpoll(Sockets& sockets, Instant deadline = Instant::max()) {
  const int epoll = epoll_create1(0);
  for (auto& socket : sockets) {
    epoll_event event{EPOLLIN, {.fd = socket.get()}};
    epoll_ctl(epoll, EPOLL_CTL_ADD, socket.get(), &event);
  }
  std::vector<char> buffer(kBufferSize);
  uint64_t total = 0;
  for (epoll_event events[256]; std::chrono::steady_clock::now() < deadline;) {
    for (int i = 0, count = epoll_wait(epoll, events, 256, -1); i < count; ++i) {
      const ssize_t size = recv(events[i].data.fd, buffer.data(), buffer.size(), 0);
      WEIR_CHECK(send(events[i].data.fd, buffer.data(), size, 0) == size);
      total += size;
    }
  }
  return total;
}

void ServeUring(Sockets& sockets) {
  constexpr unsigned kBufferCount = 1024;
  constexpr uint64_t kSend = 1UL << 32;
  io_uring ring;
  WEIR_CHECK(io_uring_queue_init(1024, &ring,
                                 IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0);
  auto* provided = static_cast<io_uring_buf_ring*>(aligned_alloc(4096, kBufferCount * 16));
  io_uring_buf_ring_init(provided);
  io_uring_buf_reg registration{.ring_addr = uint64_t(provided), .ring_entries = kBufferCount};
  WEIR_CHECK(io_uring_register_buf_ring(&ring, &registration, 0) == 0);
  std::vector<char> memory(kBufferCount * kBufferSize);
  // By hand: as C++, liburing 2.3's header puts the entries at the wrong offset.
  const auto provide = [&](unsigned id) {
    io_uring_buf& entry = reinterpret_cast<io_uring_buf*>(provided)[provided->tail % kBufferCount];
    entry.addr = uint64_t(&memory[id * kBufferSize]);
    entry.len = kBufferSize;
    entry.bid = id;
    io_uring_buf_ring_advance(provided, 1);
  };
  const auto receive = [&](int socket) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_recv_multishot(entry, socket, nullptr, 0, 0);
    entry->flags |= IOSQE_BUFFER_SELECT;
    entry->buf_group = 0;
    entry->user_data = socket;
  };
  // No more buffers than needed, so that they stay in the cache.
  for (unsigned id = 0; id < std::min<size_t>(kBufferCount, 2 * sockets.size() + 2); ++id)
    provide(id);
  for (auto& socket : sockets) receive(socket.get());
  for (unsigned sends = 0;;) {
    // Sends complete at once, so waiting for one more completion waits for input.
    io_uring_submit_and_wait(&ring, std::exchange(sends, 0) + 1);
    unsigned head, count = 0;
    io_uring_cqe* done;
    io_uring_for_each_cqe(&ring, head, done) {
      ++count;
      if (done->user_data & kSend) {
        provide(done->user_data - kSend);
        continue;
      }
      if (!(done->flags & IORING_CQE_F_MORE)) receive(done->user_data);
      if (done->res <= 0) continue;
      const unsigned id = done->flags >> IORING_CQE_BUFFER_SHIFT;
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_send(entry, done->user_data, &memory[id * kBufferSize], done->res, 0);
      entry->user_data = kSend + id;
      ++sends;
    }
    io_uring_cq_advance(&ring, count);
  }
}

int main(int, char** argv) {
  const std::string kind = argv[1];
  const std::string message(std::stoul(argv[3]), 'x');
  const auto listener = *io::Listen(io::ResolveNumeric("127.0.0.1:0")->front());
  Sockets clients, served;
  while (clients.size() < std::stoul(argv[2])) {
    clients.push_back(*io::StartConnecting(io::LocalAddress(listener)));
    served.emplace_back(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
    io::TuneConnection(clients.back(), true);
    io::TuneConnection(served.back(), true);
    WEIR_CHECK(send(clients.back().get(), message.data(), message.size(), 0) > 0);
  }
  std::thread server([&] {
    if (kind == "loop") ServeLoop(served);
    if (kind == "epoll") ServeEpoll(served);
    if (kind == "uring") ServeUring(served);
  });
  const double count = ServeEpoll(clients, std::chrono::steady_clock::now() + 1s) / message.size();
  clockid_t clock;
  timespec used;
  pthread_getcpuclockid(server.native_handle(), &clock);
  clock_gettime(clock, &used);
  std::printf("%.0f exchanges/s %.2f us of server CPU each\n", count,
              (used.tv_sec * 1e6 + used.tv_nsec / 1e3) / count);
  std::fflush(stdout);
  _exit(0);
}
