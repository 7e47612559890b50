#include "testing/sim/checks/check_feed.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "testing/sim/scenarios/tally.h"

namespace weir::sim {
namespace {

// Only a transaction's last write to a key is logged.
std::vector<const Step*> LastingWrites(const History& history, const Call& call,
                                       const Bounds& interval) {
  std::map<KeyId, const Step*> last;
  for (const Step& step : call.steps) {
    if (step.applied && (step.writes() || step.ttl > 0ms)) last[step.key] = &step;
  }
  std::vector<const Step*> writes;
  for (const auto& [key, step] : last) {
    const bool lasts = step->kind == Operation::Kind::kPut && step->ttl == 0ms;
    if ((lasts || IsTally(step->value)) && interval.Contains(history.keys[key]))
      writes.push_back(step);
  }
  return writes;
}

}  // namespace

absl::Status CheckFeed(const History& history, const FeedHistory& feed) {
  const auto blame = [&](std::string_view what, const Call& call) {
    return absl::InternalError(fmt::format("the feed {}: {}", what, history.Describe(call)));
  };
  std::map<ValueId, size_t> places;
  for (size_t place = 0; place < feed.batches.size(); ++place) {
    for (const ValueId value : feed.batches[place]) {
      if (places.emplace(value, place).second) continue;
      return absl::InternalError(fmt::format("the feed gave the value {} twice", value));
    }
  }
  const auto came = [&](const Step& step) { return places.contains(step.value); };
  std::map<std::string_view, std::multimap<size_t, const Call*>> groups;
  for (size_t index = 0; index < history.calls.size(); ++index) {
    const Call& call = history.calls[index];
    if (feed.has_loss && call.spans_groups) continue;
    std::set<size_t> own_places;
    for (const Step& step : call.steps) {
      if (IsTally(step.value) && feed.interval.Contains(history.keys[step.key]))
        own_places.insert(came(step) ? places[step.value] : SIZE_MAX);
    }
    if (index >= feed.first_call && index < feed.end_call) {
      if ((call.end == Call::End::kRefused || call.failed()) &&
          std::ranges::any_of(call.steps, came)) {
        return blame("gave a refused write", call);
      }
      if (call.end == Call::End::kDone) {
        for (const Step* write : LastingWrites(history, call, feed.interval)) {
          if (!came(*write)) return blame("missed a write", call);
          own_places.insert(places[write->value]);
          groups[GroupOf(history.keys[write->key])].emplace(places[write->value], &call);
        }
      }
    }
    if (own_places.size() > 1) return blame("tore a transaction", call);
  }
  for (const auto& [group, calls] : groups) {
    Tick latest_start = 0;  // In the batches before this one.
    for (auto batch = calls.begin(), end = batch; batch != calls.end(); batch = end) {
      Tick start = latest_start;
      for (; end != calls.end() && end->first == batch->first; ++end) {
        if (end->second->ended < latest_start)
          return blame("gave a write after a later one", *end->second);
        start = std::max(start, end->second->began);
      }
      latest_start = start;
    }
  }
  return absl::OkStatus();
}

}  // namespace weir::sim
