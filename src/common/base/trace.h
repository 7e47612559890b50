#pragma once
// Throw-away: events for a trace of the tail, and factors that change every two seconds.
#include <cstdint>
#include <string>
namespace weir::trace {
void Log(const char* format, ...) __attribute__((format(printf, 1, 2)));
int Factor(int which, int levels);  // 0 unless WEIR_FACTORS has its digit.
void Reply(const void* caller, const std::string& address, int service, int type, int64_t now_ns, int64_t rtt_ns);
void Write(int64_t now_ns, int64_t wait_ns);
}
