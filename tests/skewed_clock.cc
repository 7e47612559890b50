// Preloaded into nodes, whose wall clock then reads three hours later than the kernel's. A deadline
// taken from it is as late as one taken just before the machine's clock was set back.
// WEIR_TEST_CLOCK_SHIFT gives another number of seconds, which may be negative.
// WEIR_TEST_LOST_UPTIME takes seconds off the machine's uptime, as a reboot does.

#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) {
    const char* shift = std::getenv("WEIR_TEST_CLOCK_SHIFT");
    time->tv_sec += shift != nullptr ? std::strtol(shift, nullptr, 10) : 3L * 3600;
  }
  if (const char* lost = std::getenv("WEIR_TEST_LOST_UPTIME"); lost && clock == CLOCK_BOOTTIME)
    time->tv_sec -= std::strtol(lost, nullptr, 10);
  return static_cast<int>(result);
}

extern "C" int gettimeofday(timeval* time, void* /*zone*/) noexcept {
  timespec now{};
  const int result = clock_gettime(CLOCK_REALTIME, &now);
  *time = {now.tv_sec, now.tv_nsec / 1000};
  return result;
}
