// Preloaded into a local cluster's nodes. Each process then writes its files as if it had a disk of
// its own that takes WEIR_TEST_DISK_RATE bytes a second, one write after another. A sync of a
// file takes WEIR_TEST_SYNC_TIME seconds longer. Each thread's asynchronous reads end at
// WEIR_TEST_READ_RATE a second at most. Any may be unset.

#include <dlfcn.h>
#include <libaio.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <utility>

namespace {

using Clock = std::chrono::steady_clock;

double Setting(const char* name) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atof(text) : 0;
}

ssize_t Delay(ssize_t size) {
  static const double rate = Setting("WEIR_TEST_DISK_RATE");
  if (rate <= 0) return size;
  static std::mutex mutex;
  static Clock::time_point free_at;
  const std::chrono::duration<double> cost(std::max<ssize_t>(size, 0) / rate);
  std::unique_lock lock(mutex);
  const Clock::time_point end = free_at =
      std::max(free_at, Clock::now()) + std::chrono::duration_cast<Clock::duration>(cost);
  lock.unlock();
  if (size > 0) std::this_thread::sleep_until(end);
  return size;
}

}  // namespace

extern "C" int fdatasync(int descriptor) {
  static const auto next = reinterpret_cast<decltype(&fdatasync)>(dlsym(RTLD_NEXT, "fdatasync"));
  static const std::chrono::duration<double> time(Setting("WEIR_TEST_SYNC_TIME"));
  std::this_thread::sleep_for(time);
  return next(descriptor);
}

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  static const auto next = reinterpret_cast<decltype(&pwrite)>(dlsym(RTLD_NEXT, "pwrite"));
  return Delay(next(descriptor, bytes, size, offset));
}

extern "C" int io_getevents(io_context_t context, long least, long most, io_event* events,
                            timespec* timeout) {
  static const auto next =
      reinterpret_cast<decltype(&io_getevents)>(dlsym(RTLD_NEXT, "io_getevents"));
  static const double rate = Setting("WEIR_TEST_READ_RATE");
  if (rate <= 0) return next(context, least, most, events, timeout);
  thread_local double credit = 0;
  thread_local Clock::time_point credited_at;
  const Clock::time_point now = Clock::now();
  const std::chrono::duration<double> passed = now - std::exchange(credited_at, now);
  credit = std::min<double>(credit + passed.count() * rate, most);
  const int count =
      credit < 1 ? 0 : next(context, least, static_cast<long>(credit), events, timeout);
  credit -= std::max(count, 0);
  return count;
}
