#include "node/memory_watch.h"

#include <mimalloc.h>
#include <spdlog/spdlog.h>

#include "common/base/units.h"
#include "common/io/loop/resident.h"

namespace weir::node {
namespace {

constexpr Duration kLookPeriod = 100ms;
// Giving pages back makes the process small again, though the cause may last.
constexpr Duration kThriftTime = 10s;
constexpr uint64_t kSpareForHugePages = 512 * kMiB;

Gauge budget_gauge("weir_memory_budget_bytes", "What the node keeps its resident memory within");

void SetThrift([[maybe_unused]] bool thrifty) {
#ifndef WEIR_SANITIZED
  static const long usual_delay = mi_option_get(mi_option_decommit_delay);
  mi_option_set(mi_option_decommit_delay, thrifty ? 0 : usual_delay);
#endif
}

}  // namespace

void SetHugePages([[maybe_unused]] bool wanted) {
#ifndef WEIR_SANITIZED
  mi_option_set_enabled(mi_option_large_os_pages, wanted);
  // Otherwise a thread's first 32 MiB, which it uses most, are left out.
  if (wanted) mi_option_set(mi_option_eager_commit_delay, 0);
#endif
}

MemoryWatch::MemoryWatch(io::Loop& loop, const NodeOptions& options, uint64_t budget,
                         uint64_t usual)
    : loop_(loop), usual_(usual), budget_(budget_gauge) {
  SetHugePages(budget >= usual + kSpareForHugePages);
  budget_.Set(static_cast<int64_t>(budget));
  if (budget > options.machine_memory / 8 * 7) {
    spdlog::warn(
        "the memory budget is {}, but this machine gives Weir only {}, which must hold the "
        "sockets' buffers too",
        FormatSize(budget), FormatSize(options.machine_memory));
  }
  timer_.After(kLookPeriod);
}

void MemoryWatch::Look() {
  SetHugePages(false);
  if (io::ResidentBytes() > usual_) thrifty_until_ = loop_.now() + kThriftTime;
  SetThrift(loop_.now() < thrifty_until_);
  timer_.After(kLookPeriod);
}

}  // namespace weir::node
