#include <algorithm>
#include <map>

#include "common/base/keys.h"
#include "testing/sim/checks/checker.h"

namespace weir::sim {
namespace {

struct Twin {
  const Call* put = nullptr;
  KeyId key = 0;
};

// For each value that has one.
std::map<ValueId, Twin> TwinsIn(const History& history) {
  std::map<ValueId, Twin> twins;
  for (const Call& call : history.calls) {
    if (call.steps.size() != 2) continue;
    const Step& one = call.steps.front();
    const Step& other = call.steps.back();
    if (one.ttl == 0ms || one.ttl != other.ttl ||
        GroupOf(history.keys[one.key]) != GroupOf(history.keys[other.key])) {
      continue;
    }
    twins[one.value] = {&call, other.key};
    twins[other.value] = {&call, one.key};
  }
  return twins;
}

// By writing the absent key, or by moving the deadline of either.
bool MayHaveParted(const Call& call, const Twin& twin, KeyId alive, const Call& read) {
  return &call != twin.put && call.end != Call::End::kRefused && call.began < read.ended &&
         call.ended > twin.put->began && std::ranges::any_of(call.steps, [&](const Step& step) {
           return step.key == twin.key ? step.writes() || step.ttl != 0ms
                                       : step.key == alive && step.ttl != 0ms;
         });
}

}  // namespace

absl::Status CheckTwins(const History& history) {
  const std::map<ValueId, Twin> twins = TwinsIn(history);
  for (const Call& read : history.calls) {
    if (read.end != Call::End::kDone || std::ranges::any_of(read.steps, &Step::is_logged)) continue;
    for (const Step& alive : read.steps) {
      const auto found = twins.find(alive.old_value);
      if (found == twins.end()) continue;
      const Twin& twin = found->second;
      const auto other = std::ranges::find(read.steps, twin.key, &Step::key);
      if (other == read.steps.end() || other->was_present ||
          std::ranges::any_of(history.calls, [&](const Call& call) {
            return MayHaveParted(call, twin, alive.key, read);
          })) {
        continue;
      }
      return absl::InternalError("no order explains that only one of two keys has expired: " +
                                 history.Describe(read));
    }
  }
  return absl::OkStatus();
}

}  // namespace weir::sim
