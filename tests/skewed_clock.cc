// Preloaded into nodes, whose wall clock then reads three hours later than the kernel's. A deadline
// taken from it is as late as one taken just before the machine's clock was set back.

#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += 3L * 3600;
  return static_cast<int>(result);
}
