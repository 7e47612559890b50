#include "control/admin/accept_clocks.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "common/base/check.h"
#include "common/base/units.h"
#include "control/admin/console.h"
#include "control/view/upgrade.h"
#include "protocol/wire/clock_calls.h"

namespace weir::control {
namespace {

// A smaller gap closes by itself before anybody notices.
constexpr Duration kGapMin = 100ms;

using Names = std::vector<std::string>;

// Asks them side by side, and gives `hear` each name with its outcome.
template <class Request, class Hear>
void AskEach(Console& console, const Names& nodes, const Request& request, Hear hear) {
  Names heard;
  for (const std::string& node : nodes) {
    console.BeginAsk(NodeClient::EndpointOf(console.state().members.at(node)), request,
                     [&](const auto& outcome) {
                       hear(node, outcome);
                       heard.push_back(node);
                     });
  }
  while (heard.size() < nodes.size()) console.loop().Turn(1s);
}

}  // namespace

absl::StatusOr<bool> AcceptClocks(const Access& access,
                                  absl::FunctionRef<void(const std::string&)> tell) {
  Console console(access);
  WEIR_TRY(console.Refresh());
  Names answering;
  for (const auto& [node, answer] : console.survey().inventories) {
    if (answer.reply) answering.push_back(node);
  }
  const size_t node_count = std::ranges::count_if(console.state().members, [](const auto& entry) {
    return entry.second.role == Role::kMemory && !entry.second.lost;
  });

  Names agreeing;
  Names with_gaps;
  Duration widest_gap{};
  AskEach(console, answering, wire::ReadClock{}, [&](const std::string& node, const auto& clock) {
    if (!clock.ok() || !clock->IsSane()) return;
    const Duration wall(clock->wall_time.value);
    const Duration skew = abs(wall - Duration(console.loop().WallTime()));
    if (skew > wire::AcceptClock::kSkewMax) {
      return tell(fmt::format("the clock of {} is {} off this machine's, so it is left out", node,
                              FormatDuration(skew)));
    }
    agreeing.push_back(node);
    const Duration gap = wall - Duration(clock->steady_time.value);
    if (abs(gap) >= kGapMin) with_gaps.push_back(node);
    if (abs(gap) > abs(widest_gap)) widest_gap = gap;
  });
  if (2 * agreeing.size() <= node_count) {
    return absl::FailedPreconditionError(fmt::format(
        "only {} of {} memory nodes answer with a clock that agrees with this machine's, so "
        "nothing was changed; start the others, or set the clocks right",
        agreeing.size(), node_count));
  }
  if (with_gaps.empty()) return false;

  absl::Status outcome;
  AskEach(console, with_gaps, wire::AcceptClock{console.loop().WallTime()},
          [&](const std::string& /*node*/, const auto& done) { outcome.Update(done.status()); });
  if (!outcome.ok()) {
    return absl::Status(outcome.code(), "some nodes may have kept their time; run it again: " +
                                            std::string(outcome.message()));
  }
  std::ranges::sort(with_gaps);
  tell(fmt::format("moved the time of {} {} by up to {}", NameSome(with_gaps),
                   widest_gap > 0s ? "on" : "back", FormatDuration(abs(widest_gap))));
  return true;
}

}  // namespace weir::control
