// batch_then_transfer ID ADDRESS: over a slow link, issues puts to one group that take 4 s, and
// then a transfer from that group to another. Prints how many puts failed, and the transfer's end.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <weir/client.h>

#include <iostream>
#include <string>

// Takes the place of the C library's, so that the kernel paces the client's sockets.
extern "C" int connect(int socket, const sockaddr* address, socklen_t size) {
  const unsigned bytes_per_second = 4'000'000;
  setsockopt(socket, SOL_SOCKET, SO_MAX_PACING_RATE, &bytes_per_second, sizeof bytes_per_second);
  return static_cast<int>(syscall(SYS_connect, socket, address, size));
}

int main(int, char** words) {
  const auto client = weir::Client::Create({.addresses = {words[2]}, .cluster_id = words[1]});
  int failed = 0;
  const auto count = [&](weir::Status status) { failed += !status.ok(); };
  client->Put("{ana}cash", "1", count);
  client->Drain();

  const std::string value(1000, 'x');
  for (int i = 0; i < 16'000; ++i) client->Put("{ana}doc" + std::to_string(i), value, count);
  using enum weir::Operation::Kind;
  const weir::Operation steps[] = {{.kind = kAdd, .key = "{ana}cash", .amount = -1},
                                   {.kind = kAdd, .key = "{kim}cash", .amount = 1}};
  std::string end;
  client->Transact(steps, [&](weir::Status status, auto) {
    end = status.ok() ? "acknowledged" : status.message;
  });
  client->Drain();
  std::cout << failed << ' ' << end;
}
