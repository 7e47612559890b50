#include "control/status/clock_problems.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/units.h"
#include "control/view/upgrade.h"

namespace weir::control {
namespace {

// From here on, a short time to live is refused.
constexpr Duration kGapMax = 2s;

// The nodes whose wall clocks are off to one side.
struct Side {
  std::vector<std::string> nodes;
  Duration least_gap = Duration::max();
};

}  // namespace

std::vector<Problem> ClockProblems(const Survey& survey, const std::string& local_dir) {
  Side ahead;
  Side behind;
  size_t answer_count = 0;
  for (const auto& [node, answer] : survey.inventories) {
    if (!answer.reply) continue;
    ++answer_count;
    const auto [lag, lead] = answer.reply->clock_gap.value;
    const Duration gap = std::min<uint64_t>(std::max(lag, lead), Duration::max() / 1ms) * 1ms;
    if (gap <= kGapMax) continue;
    Side& side = lag > lead ? ahead : behind;
    side.nodes.push_back(node);
    side.least_gap = std::min(side.least_gap, gap);
  }

  std::vector<Problem> problems;
  for (const Side* side : {&ahead, &behind}) {
    if (side->nodes.empty()) continue;
    const std::string gap = FormatDuration(side->least_gap);
    if (2 * side->nodes.size() > answer_count) {
      problems.push_back(
          {fmt::format("the cluster's time {} the memory nodes' clocks by {}, so keys expire late "
                       "and short times to live are refused",
                       side == &ahead ? "lags" : "leads", gap),
           fmt::format("set any wrong clock right; if they are right, as after a long stop: {}",
                       Command("clock accept", local_dir))});
    } else {
      problems.push_back(
          {fmt::format("the clock of {} is {} {} the cluster's time", NameSome(side->nodes), gap,
                       side == &ahead ? "ahead of" : "behind"),
           "set it right"});
    }
  }
  return problems;
}

}  // namespace weir::control
