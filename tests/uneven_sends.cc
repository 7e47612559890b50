// Preloaded into a local cluster's nodes. Now and then a thread sleeps before it sends, so that
// the calls of one turn reach their lanes at different times, as on a real network.

#include <dlfcn.h>
#include <sys/socket.h>
#include <unistd.h>

extern "C" ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  static const auto next = reinterpret_cast<decltype(&sendmsg)>(dlsym(RTLD_NEXT, "sendmsg"));
  thread_local unsigned count = 0;
  if (++count % 37 == 0) usleep(3'000);
  return next(socket, message, flags);
}
