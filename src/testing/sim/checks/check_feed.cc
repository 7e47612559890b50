#include "testing/sim/checks/check_feed.h"

#include <fmt/core.h>

namespace weir::sim {
namespace {

// Only a transaction's last write to a key is logged.
std::vector<ValueId> LastingPuts(const History& history, const Call& call, const Bounds& interval) {
  std::map<KeyId, const Step*> last;
  for (const Step& step : call.steps) {
    if (step.applied && (step.writes() || step.ttl > 0ms)) last[step.key] = &step;
  }
  std::vector<ValueId> values;
  for (const auto& [key, step] : last) {
    if (step->kind == Operation::Kind::kPut && step->ttl == 0ms &&
        interval.Contains(history.keys[key])) {
      values.push_back(step->value);
    }
  }
  return values;
}

}  // namespace

absl::Status CheckFeed(const History& history, const FeedHistory& feed) {
  const auto blame = [&](std::string_view what, const Call& call) {
    return absl::InternalError(fmt::format("the feed {}: {}", what, history.Describe(call)));
  };
  std::map<ValueId, size_t> places;
  for (size_t place = 0; place < feed.transactions.size(); ++place) {
    for (const ValueId value : feed.transactions[place]) {
      if (places.emplace(value, place).second) continue;
      return absl::InternalError(fmt::format("the feed gave the value {} twice", value));
    }
  }
  std::map<size_t, const Call*> in_order;
  for (size_t index = feed.first_call; index < feed.end_call; ++index) {
    const Call& call = history.calls[index];
    const auto came = [&](const Step& step) { return places.contains(step.value); };
    if (call.end == Call::End::kRefused && std::ranges::any_of(call.steps, came)) {
      return blame("gave a refused write", call);
    }
    if (call.end != Call::End::kDone) continue;
    const std::vector<ValueId> values = LastingPuts(history, call, feed.interval);
    for (const ValueId value : values) {
      if (!places.contains(value)) return blame("missed a write", call);
      if (places[value] != places[values.front()]) return blame("tore a transaction", call);
      in_order[places[value]] = &call;
    }
  }
  std::map<std::string_view, Tick> latest_starts;
  for (const auto& [place, call] : in_order) {
    Tick& latest = latest_starts[GroupOf(history.keys[call->steps.front().key])];
    if (call->ended < latest) return blame("gave a write after a later one", *call);
    latest = std::max(latest, call->began);
  }
  return absl::OkStatus();
}

}  // namespace weir::sim
