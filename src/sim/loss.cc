#include "sim/loss.h"

#include <algorithm>
#include <optional>

namespace weir::sim {
namespace {

using Calls = std::span<const Call>;

// Nothing if that read failed.
std::optional<ValueId> FirstRead(Calls calls, KeyId key) {
  for (const Call& call : calls) {
    const auto step = std::ranges::find(call.steps, key, &Step::key);
    if (step == call.steps.end()) continue;
    return call.end == Call::End::kDone ? std::optional(step->old_value) : std::nullopt;
  }
  return kNoValue;
}

// Even a refused one: its first attempt may lie in the adopted log, and the log that overruled that
// may be what was lost.
const Call* FindWrite(Calls calls, KeyId key, ValueId value) {
  const auto found = std::ranges::find_if(calls, [&](const Call& call) {
    return std::ranges::any_of(
        call.steps, [&](const Step& step) { return step.key == key && step.value == value; });
  });
  return found == calls.end() ? nullptr : &*found;
}

}  // namespace

absl::StatusOr<History> Forgive(const History& history, const Loss& loss) {
  const auto border = std::ranges::lower_bound(history.calls, loss.until, {}, &Call::began);
  const Calls before(history.calls.begin(), border);
  const Calls after(border, history.calls.end());
  History left = {history.keys, {before.begin(), before.end()}};
  for (Call& call : left.calls) {
    if (call.end == Call::End::kUnknown) continue;
    std::erase_if(call.steps, [&](const Step& step) { return loss.keys[step.key]; });
  }
  std::vector<bool> unread(loss.keys.size());
  for (KeyId key = 0; key < loss.keys.size(); ++key) {
    const std::optional<ValueId> first = loss.keys[key] ? FirstRead(after, key) : kNoValue;
    unread[key] = !first;
    const ValueId value = first.value_or(kNoValue);
    if (value == kNoValue) continue;
    const Call* write = FindWrite(before, key, value);
    if (write == nullptr) {
      return absl::InternalError("a loss has left a value that nobody sent for " +
                                 history.keys[key]);
    }
    const Step put = {.kind = Operation::Kind::kPut, .key = key, .value = value, .applied = true};
    left.calls.push_back({write->client, loss.until, loss.until + 1, Call::End::kDone, {put}});
  }
  for (const Call& call : after) {
    std::erase_if(left.calls.emplace_back(call).steps,
                  [&](const Step& step) { return unread[step.key]; });
  }
  return left;
}

}  // namespace weir::sim
