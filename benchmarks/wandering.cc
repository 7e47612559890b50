// A way whose round trip wanders, for starved.py. As a program it is a relay:
//
//   wandering LEAST_MS MOST_MS PORT...
//
// Preloaded as a library, it sends the connections to those of the ports that are listed in
// WANDERING_PORTS through that relay.

#include <dlfcn.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <deque>
#include <list>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

// The relay has the same ports on this address.
constexpr in_addr_t kRelayHost = 0x7f000002;

sockaddr_in AddressOf(in_addr_t host, int port) {
  return {AF_INET, htons(port), {htonl(host)}, {}};
}

struct Way {
  // False once it has ended.
  bool Move(Clock::time_point now, Milliseconds delay) {
    static char room[1 << 20];
    const ssize_t size = recv(from, room, sizeof room, MSG_DONTWAIT);
    if (size == 0 || (size < 0 && errno != EAGAIN)) return false;
    if (size > 0) pieces.emplace_back(now, std::string(room, size));
    for (; !pieces.empty() && now >= pieces.front().first + delay; pieces.pop_front())
      due += pieces.front().second;
    if (due.empty()) return true;
    const ssize_t sent = send(to, due.data(), due.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent > 0) due.erase(0, sent);
    return sent >= 0 || errno == EAGAIN;
  }

  int from;
  int to;
  std::deque<std::pair<Clock::time_point, std::string>> pieces = {};
  std::string due = {};
};

}  // namespace

extern "C" int connect(int socket, const sockaddr* peer, socklen_t size) {
  const auto next = reinterpret_cast<decltype(&connect)>(dlsym(RTLD_NEXT, "connect"));
  const char* const ports = std::getenv("WANDERING_PORTS");
  if (ports == nullptr || peer->sa_family != AF_INET) return next(socket, peer, size);
  const int port = ntohs(reinterpret_cast<const sockaddr_in*>(peer)->sin_port);
  if (std::string(ports).find(std::to_string(port)) == std::string::npos)
    return next(socket, peer, size);
  const sockaddr_in relay = AddressOf(kRelayHost, port);
  return next(socket, reinterpret_cast<const sockaddr*>(&relay), size);
}

int main(int count, char** words) {
  const int yes = 1;
  std::vector<std::pair<int, int>> listeners;
  for (int i = 3; i < count; ++i) {
    const int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    const sockaddr_in address = AddressOf(kRelayHost, std::stoi(words[i]));
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return 1;
    listen(listener, SOMAXCONN);
    listeners.emplace_back(listener, std::stoi(words[i]));
  }

  std::mt19937 random(1);
  std::uniform_real_distribution<double> round_trips(std::stod(words[1]), std::stod(words[2]));
  std::uniform_int_distribution<int> spells(30, 200);
  Milliseconds delay{};
  Clock::time_point spell_end;
  for (std::list<std::pair<Way, Way>> links;; std::this_thread::sleep_for(Milliseconds(1))) {
    const Clock::time_point now = Clock::now();
    if (now >= spell_end) {
      spell_end = now + std::chrono::milliseconds(spells(random));
      delay = Milliseconds(round_trips(random) / 2);
    }
    for (const auto& [listener, port] : listeners) {
      const int near = accept(listener, nullptr, nullptr);
      if (near < 0) continue;
      const int far = socket(AF_INET, SOCK_STREAM, 0);
      const sockaddr_in address = AddressOf(INADDR_LOOPBACK, port);
      connect(far, reinterpret_cast<const sockaddr*>(&address), sizeof address);
      for (const int end : {near, far}) setsockopt(end, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
      links.emplace_back(Way{near, far}, Way{far, near});
    }
    links.remove_if([&](auto& link) {
      if (link.first.Move(now, delay) && link.second.Move(now, delay)) return false;
      close(link.first.from);
      close(link.first.to);
      return true;
    });
  }
}
