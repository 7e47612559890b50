// Preloaded into a local cluster's nodes. Each process then writes its files as if it had a disk of
// its own that takes WEIR_TEST_DISK_RATE bytes a second, one write after another.

#include <dlfcn.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <mutex>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

ssize_t Delay(ssize_t size) {
  static const double rate = std::atof(std::getenv("WEIR_TEST_DISK_RATE"));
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

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  static const auto next = reinterpret_cast<decltype(&pwrite)>(dlsym(RTLD_NEXT, "pwrite"));
  return Delay(next(descriptor, bytes, size, offset));
}
