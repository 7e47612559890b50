#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>

#include "commands/bench/shape.h"
#include "common/base/types.h"

namespace weir::bench {

struct Settings {
  std::string shape_name = "ledger";
  std::string interface = "client";  // Or resp, or proxy.
  Shape shape;

  Duration duration = 10s;
  Duration settle = 60s;  // At most, and no longer than the loading took.
  Duration warm_up{};
  // When the warm-up or else the timed run begins, in seconds since 1970.
  std::optional<double> start_at;

  // This machine runs one of `parts` equal shares of the rate, the keys and the connections.
  uint32_t part = 1;
  uint32_t parts = 1;
  uint32_t threads = 0;  // Zero to choose from the rate and the cores.

  // At high rates a thread wakes once a tick, not once an operation. That only adds to the waits.
  // Nothing to choose from the rate.
  std::optional<Duration> tick;

  bool closed_loop = false;
  // Operations in flight on each thread: always in a closed loop, and at most in an open one.
  // Zero to choose from the size of the values.
  size_t window = 0;
  size_t backlog = 0;

  bool read_back = false;
  bool clean_up = false;

  // How long to wait for the last answers, and for any progress outside the timed run.
  Duration patience = 30s;
  // A generator that falls this far behind skips operations rather than stretch the run.
  Duration lateness_max = 1s;

  uint32_t all_threads() const { return parts * threads; }
};

// Fills in what was left to be chosen, and refuses what cannot be run.
absl::StatusOr<Settings> Complete(Settings settings, uint32_t cores);

}  // namespace weir::bench
