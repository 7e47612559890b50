// Preloaded into a local cluster's nodes, which run in its folder. While that folder holds a file
// named `stall-flushes`, no sorted file becomes durable, so memtables pile up. Journals go on.

#include <dlfcn.h>
#include <unistd.h>

#include <climits>
#include <cstdio>
#include <cstring>

namespace {

bool IsSortedFile(int descriptor) {
  char link[32];
  char path[PATH_MAX] = {};
  std::snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && std::strstr(path, "/sorted-") != nullptr;
}

}  // namespace

extern "C" int fdatasync(int descriptor) {
  while (access("stall-flushes", F_OK) == 0 && IsSortedFile(descriptor)) usleep(10'000);
  return reinterpret_cast<decltype(&fdatasync)>(dlsym(RTLD_NEXT, "fdatasync"))(descriptor);
}
