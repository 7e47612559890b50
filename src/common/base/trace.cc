#include "common/base/trace.h"
#include <absl/container/flat_hash_map.h>
#include <sys/prctl.h>
#include <atomic>
#include <chrono>
#include <cstdarg>
#include <cstring>
#include <map>
#include <mutex>
#include <thread>
namespace weir::trace {
namespace {
const char* const path = getenv("WEIR_TRACE");
const char* const factors = getenv("WEIR_FACTORS");
double Wall() { return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count(); }
struct Sink { std::mutex mutex; std::string text; };
Sink& TheSink() {
  static Sink* sink = [] {
    auto* s = new Sink;
    std::thread([s] {
      for (FILE* f = fopen(path, "a");;) {
        std::this_thread::sleep_for(std::chrono::milliseconds(500));
        std::string t;
        { std::lock_guard l(s->mutex); t.swap(s->text); }
        fwrite(t.data(), 1, t.size(), f); fflush(f);
      }
    }).detach();
    return s;
  }();
  return *sink;
}
struct Stat { int64_t since = 0, n = 0, sum = 0, slow = 0, max = 0; };
thread_local const std::string* last_address;
thread_local int64_t last_rtt;
}
void Log(const char* format, ...) {
  if (!path) return;
  char line[256];
  int n = snprintf(line, 32, "%.4f ", Wall());
  va_list a; va_start(a, format); n += vsnprintf(line + n, 200, format, a); va_end(a);
  line[n++] = '\n';
  Sink& s = TheSink(); std::lock_guard l(s.mutex); s.text.append(line, n);
}
int Factor(int which, int levels) {
  if (!factors || !strchr(factors, '0' + which)) return 0;
  uint64_t x = (uint64_t(time(nullptr)) / (which ? 1 : 4) * 16 + which) * 0x9E3779B97F4A7C15ull;
  x ^= x >> 31; x *= 0xBF58476D1CE4E5B9ull; x ^= x >> 29;
  return (x >> 16) % levels;
}
void Reply(const void* caller, const std::string& address, int service, int type, int64_t now, int64_t rtt) {
  if (!path || (service == 1 && type > 2) || service == 4) return;
  last_address = &address; last_rtt = rtt;
  thread_local uint32_t k;
  if (service != 2 && (k = k * 1664525 + 1013904223) >> 29) return;
  thread_local absl::flat_hash_map<std::pair<const void*, int>, Stat> stats;
  Stat& s = stats[{caller, type}];
  if (now / 1'000'000'000 != s.since) {
    if (s.n) Log("R %s %d %d %ld %.2f %ld %.1f", address.c_str(), service, type, s.n, s.sum / 1e6 / s.n, s.slow, s.max / 1e6);
    s = {.since = now / 1'000'000'000};
  }
  ++s.n; s.sum += rtt; s.slow += rtt > 25'000'000;
  if (rtt > s.max && rtt > 25'000'000 && service == 2 && type == 1) Log("V %s %.1f", address.c_str(), rtt / 1e6);
  s.max = std::max(s.max, rtt);
}
void Write(int64_t now, int64_t wait) {
  if (!path) return;
  struct Late { int64_t n = 0, wait = 0, rtt = 0, max = 0; };
  thread_local std::map<std::string, Late> late;
  thread_local int64_t since, tenth, n, sum, over30, over40, over50;
  if (now / 20'000'000 != since) {
    for (auto& [a, l] : late) Log("B %s %ld %.1f %.1f %.1f", a.c_str(), l.n, l.wait / 1e6 / l.n, l.rtt / 1e6 / l.n, l.max / 1e6);
    late.clear(); since = now / 20'000'000;
    if (since / 10 != tenth) { if (n) Log("W %ld %.2f %ld %ld %ld", n, sum / 1e6 / n, over30, over40, over50); tenth = since / 10; n = sum = over30 = over40 = over50 = 0; }
  }
  ++n; sum += wait; over30 += wait > 30'000'000; over40 += wait > 40'000'000;
  if (wait <= 50'000'000) return;
  ++over50;
  Late& l = late[last_address ? *last_address : "-"];
  ++l.n; l.wait += wait; l.rtt += last_rtt; l.max = std::max(l.max, wait);
}
}
