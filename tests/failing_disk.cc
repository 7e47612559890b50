// Preloaded into a local cluster's nodes, whose disks then fail as the test says.
//
// A sector that begins with "BAD SECTOR " and a number fails every read with that errno, until it
// is written again. While the cluster's folder holds a file `fail-opens` with an errno and a text,
// so does opening any file that has the text in its path. While it holds a file `hang-syncs` with a
// text, syncs of such files do not return, and with `hang-reads` their reads.

#include <dlfcn.h>
#include <fcntl.h>
#include <libaio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <string>
#include <string_view>
#include <thread>

namespace {

constexpr std::string_view kMark = "BAD SECTOR ";
constexpr long kSectorSize = 4096;

// By the caller's name for the read. Each thread gathers the reads that it has started.
thread_local std::map<void*, const void*> buffers;

// 0 if all sectors are good.
int ErrorIn(const void* buffer, long size) {
  for (long offset = 0; offset + kSectorSize <= size; offset += kSectorSize) {
    const char* sector = static_cast<const char*>(buffer) + offset;
    if (std::string_view(sector, kMark.size()) == kMark) return std::atoi(sector + kMark.size());
  }
  return 0;
}

std::filesystem::path PathOf(int descriptor) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
}

bool Hangs(const char* flag, int descriptor) {
  std::string text;
  return std::ifstream(flag) >> text && PathOf(descriptor).native().find(text) != std::string::npos;
}

void Hang(const char* flag, int descriptor) {
  while (Hangs(flag, descriptor)) std::this_thread::sleep_for(std::chrono::milliseconds(50));
}

}  // namespace

extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  static const auto next = reinterpret_cast<decltype(&pread)>(dlsym(RTLD_NEXT, "pread"));
  Hang("hang-reads", descriptor);
  const ssize_t count = next(descriptor, buffer, size, offset);
  const int error = ErrorIn(buffer, count);
  if (error == 0) return count;
  errno = error;
  return -1;
}

extern "C" int fdatasync(int descriptor) {
  static const auto next = reinterpret_cast<decltype(&fdatasync)>(dlsym(RTLD_NEXT, "fdatasync"));
  Hang("hang-syncs", descriptor);
  return next(descriptor);
}

extern "C" int io_submit(io_context_t context, long count, iocb** blocks) {
  static const auto next = reinterpret_cast<decltype(&io_submit)>(dlsym(RTLD_NEXT, "io_submit"));
  if (Hangs("hang-reads", blocks[0]->aio_fildes)) return count;  // They never end.
  for (long i = 0; i < count; ++i) buffers[blocks[i]->data] = blocks[i]->u.c.buf;
  return next(context, count, blocks);
}

extern "C" int io_getevents(io_context_t context, long least, long most, io_event* events,
                            timespec* timeout) {
  static const auto next =
      reinterpret_cast<decltype(&io_getevents)>(dlsym(RTLD_NEXT, "io_getevents"));
  const int count = next(context, least, most, events, timeout);
  for (int i = 0; i < count; ++i) {
    const void* buffer = buffers.extract(events[i].data).mapped();
    if (const int error = ErrorIn(buffer, static_cast<long>(events[i].res))) events[i].res = -error;
  }
  return count;
}

extern "C" int openat(int folder, const char* name, int flags, ...) {
  static const auto next = reinterpret_cast<decltype(&openat)>(dlsym(RTLD_NEXT, "openat"));
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  int error = 0;
  std::string text;
  // Only a node's own files are opened for writing too.
  if ((flags & O_ACCMODE) == O_RDWR && std::ifstream("fail-opens") >> error >> text &&
      (PathOf(folder) / name).native().find(text) != std::string::npos) {
    errno = error;
    return -1;
  }
  return next(folder, name, flags, mode);
}
