#pragma once

#include <absl/status/status.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "commands/bench/costs.h"
#include "commands/bench/driver.h"
#include "commands/bench/settings.h"
#include "commands/bench/tally.h"

namespace weir::bench {

inline double Seconds(Duration duration) { return duration.count() / 1e9; }
inline double Milliseconds(Duration duration) { return duration.count() / 1e6; }

// What a run measured, and the figures that follow from it.
struct Result {
  Settings settings;
  uint64_t live_keys = 0;  // This part's.
  Duration load_time{};
  Duration settle_time{};

  double started_at = 0;  // Seconds since 1970.
  // From the start to the end of the schedule or to the last answer, whichever is later.
  Duration elapsed{};
  bool interrupted = false;
  Tally tally;
  Costs costs;

  WrongAnswers wrong;  // In every phase.
  uint64_t keys_read_back = 0;
  absl::Status afterwards;  // Of reading back and cleaning up.

  std::vector<Result> parts;  // Of a merged result, in order.

  // The share of the time for which the generator's threads were running.
  double GeneratorLoad() const;
  // It then measures its own backlog, and not the store.
  bool GeneratorIsSaturated() const;

  // Successes a second.
  double Rate(Kind kind) const;

  // CPU-seconds for a million successful SETs and lookups. The nodes serve every part, so their
  // figures assume that the other parts did as much as this one.
  std::optional<double> OwnCpu() const;
  std::optional<double> NodeCpu() const;
  std::map<std::string, double> NodeCpuByRole() const;

  // Over all nodes, and so over all copies.
  std::optional<double> Flushes() const;
  std::optional<double> Merges() const;
  std::optional<double> DiskBytesPerUserByte() const;

  // Empty if the store held the load.
  std::vector<std::string> ReasonsNotHeld() const;
};

}  // namespace weir::bench
