// network.py preloads this into the nodes of a local cluster, so that a packet filter can tell
// whose connection a packet belongs to. A process that has `--listen 127.0.0.1:PORT` connects from
// the address 127.1.0.0 + PORT. For a proxy, `--resp` gives the port, and for any other process
// WEIR_TEST_SOURCE_PORT may.

#include <dlfcn.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>

namespace {

unsigned listen_port = 0;

[[gnu::constructor]] void FindListenPort(int count, char** words) {
  if (const char* port = std::getenv("WEIR_TEST_SOURCE_PORT"))
    std::sscanf(port, "%u", &listen_port);
  for (int i = 2; i < count; ++i) {
    const char* flag = std::strcmp(words[1], "proxy") == 0 ? "--resp" : "--listen";
    if (std::strcmp(words[i - 1], flag) == 0) {
      std::sscanf(words[i], "127.0.0.1:%u", &listen_port);
    }
  }
}

}  // namespace

extern "C" int connect(int socket, const sockaddr* peer, socklen_t size) {
  if (listen_port != 0 && peer->sa_family == AF_INET) {
    sockaddr_in source = {};
    source.sin_family = AF_INET;
    source.sin_addr.s_addr = htonl(0x7f010000 + listen_port);
    if (bind(socket, reinterpret_cast<sockaddr*>(&source), sizeof source) != 0) return -1;
  }
  return reinterpret_cast<decltype(&connect)>(dlsym(RTLD_NEXT, "connect"))(socket, peer, size);
}
