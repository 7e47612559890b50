#include "control/status/secondary.h"

#include <fmt/core.h>

#include "common/base/units.h"

namespace weir::control {
namespace {

// As in the alert WeirSecondaryBehind.
constexpr Duration kLagMax = 15s;

}  // namespace

std::optional<Duration> SecondaryLag(const ClusterStatus& status) {
  if (!status.secondary || status.secondary->point.empty()) return std::nullopt;
  return 1ms * static_cast<int64_t>(status.secondary->AgeAt(status.time.time_since_epoch() / 1ms));
}

std::optional<Problem> SecondaryProblem(const ClusterStatus& status) {
  const std::optional<Duration> lag = SecondaryLag(status);
  if (!lag || *lag <= kLagMax) return std::nullopt;
  return Problem{fmt::format("this secondary is {} behind its primary", FormatDuration(*lag)),
                 "see that the primary's backup runs, and a restore with --follow for all keys"};
}

std::string SecondaryLine(const ClusterStatus& status) {
  if (!status.secondary) return "";
  if (!status.secondary->follows()) return "Read-only: demoted\n";
  const std::optional<Duration> lag = SecondaryLag(status);
  return fmt::format("Read-only: secondary of the cluster {}, {}\n",
                     Printable(status.secondary->primary),
                     lag ? FormatDuration(*lag) + " behind" : "without a point yet");
}

}  // namespace weir::control
