#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "commands/bench/costs.h"
#include "commands/bench/result.h"
#include "commands/bench/settings.h"
#include "weir/client.h"

namespace weir::bench {

// A run has one Worker for each thread. Its Schedule says when an operation is due, and its
// Workload picks the key from the Trips that this thread alone writes. The Driver sends it, the
// Checker judges the answer, and the Tally counts the wait from the time that it was due.
// Transfers are another Load, whose threads all share the Books.

// Everything outside that a run touches.
struct Surroundings {
  // Called once for each thread, with its index, on the thread that calls Run().
  std::function<std::unique_ptr<Client>(uint32_t)> connect;
  std::vector<MetricsSource> metrics;
  std::function<void(const std::string&)> progress = [](const std::string&) {};
};

// Loads the keys, runs the timed load, and reads back or cleans up if asked. It fails only if the
// timed run could not begin. Setting `stop` ends it early. Requires settings from Complete().
absl::StatusOr<Result> Run(const Settings& settings, const Surroundings& surroundings,
                           const std::atomic<bool>& stop);

}  // namespace weir::bench
