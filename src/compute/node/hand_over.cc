#include "compute/node/hand_over.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "common/base/clock.h"
#include "common/io/loop/event_loop.h"
#include "control/view/node_client.h"

namespace weir::node {
namespace {

// A fail-over of so many ranges takes hardly longer than that of one.
constexpr size_t kFewRanges = 16;
constexpr size_t kMovingCountMax = 8;
// For nodes that are stopped together to hear of it, and so take no ranges. A write that a move
// has cut short needs its new owner to stay.
constexpr Duration kSignalSpread = 100ms;
constexpr Duration kTakeTimeout = 500ms;
constexpr Duration kPatience = 3s;

}  // namespace

void HandOver(std::vector<Route> ranges, const std::vector<RunningNode>& others,
              const io::Credentials& credentials) {
  std::vector<LaneId> heirs;
  for (const RunningNode& node : others) {
    for (uint32_t lane = 0; lane < node.lane_count; ++lane)
      heirs.push_back({node.name, lane, node.address});
  }
  if (ranges.size() <= kFewRanges || heirs.empty()) return;
  std::this_thread::sleep_for(kSignalSpread);
  const auto loop = io::EventLoop::Open(credentials);
  if (!loop.ok()) return;
  control::NodeClient client(**loop);
  size_t moving_count = 0;
  size_t moved_count = 0;
  size_t turn = 0;
  for (const Instant deadline = Now() + kPatience; Now() < deadline; (*loop)->Turn(kTakeTimeout)) {
    for (; moving_count < kMovingCountMax && !ranges.empty() && !heirs.empty(); ++moving_count) {
      const LaneId heir = heirs[turn++ % heirs.size()];
      const Route route = ranges.back();
      ranges.pop_back();
      const auto on_answer = [&, heir, route](const rpc::Result<Route>& result) {
        --moving_count;
        if (result.ok()) return void(++moved_count);
        std::erase(heirs, heir);
        ranges.push_back(route);
      };
      client.Call(
          control::NodeClient::EndpointOf(heir),
          wire::Take{.range = route.range, .epoch = route.epoch, .yields = true, .optional = true},
          on_answer, kTakeTimeout);
    }
    if (moving_count == 0) break;
  }
  spdlog::info("handed {} ranges over, and left {}", moved_count, ranges.size() + moving_count);
}

}  // namespace weir::node
