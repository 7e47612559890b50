#include "control/status/busiest.h"

namespace weir::control {
namespace {

constexpr size_t kRangeCountMax = 3;

template <class Visit>
void VisitServed(const Survey& survey, Visit visit) {
  for (const LaneAnswer& lane : survey.lanes) {
    if (!lane.reply) continue;
    for (const wire::OwnedRange& range : lane.reply->ranges) {
      if (range.serving) visit(range);
    }
  }
}

}  // namespace

std::vector<BusyRange> FindBusiest(const Survey& before, const Survey& after, Duration elapsed) {
  std::map<std::pair<RangeId, Epoch>, const wire::OwnedRange*> earlier;
  VisitServed(before, [&](const wire::OwnedRange& range) {
    earlier[{range.route.range.id, range.route.epoch}] = &range;
  });
  const auto rate = [&](uint64_t count) {
    return static_cast<double>(count) / std::chrono::duration<double>(elapsed).count();
  };
  std::vector<BusyRange> busiest;
  VisitServed(after, [&](const wire::OwnedRange& range) {
    const wire::OwnedRange* then = earlier[{range.route.range.id, range.route.epoch}];
    if (then == nullptr || range.writes + range.reads <= then->writes + then->reads) return;
    busiest.push_back(
        {range.route,
         {.writes = rate(range.writes - then->writes), .reads = rate(range.reads - then->reads)}});
  });
  std::ranges::sort(busiest, std::greater(),
                    [](const BusyRange& range) { return range.rates.writes + range.rates.reads; });
  busiest.resize(std::min(busiest.size(), kRangeCountMax));
  return busiest;
}

}  // namespace weir::control
