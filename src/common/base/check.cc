#include "common/base/check.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

namespace weir {
namespace {

// Every program links this file. The library makes its logger on first use, behind a guard that
// ThreadSanitizer cannot see, so it is made here before any thread starts.
[[maybe_unused]] const spdlog::logger* const kFirstLogger = spdlog::default_logger_raw();

}  // namespace

void CheckFailed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", file, line, condition);
  std::abort();
}

}  // namespace weir
