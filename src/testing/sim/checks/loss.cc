#include "testing/sim/checks/loss.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>

#include "testing/sim/scenarios/tally.h"

namespace weir::sim {
namespace {

using Calls = std::span<const Call>;

// Nothing if that read failed. If it found the key absent, a read beside it may still have seen a
// value that was about to expire, and that one came first. But one of the `late` values may also
// have landed in between, and its write stays in the history to explain either order.
std::optional<ValueId> FirstRead(const History& history, Calls calls, KeyId key,
                                 const std::set<ValueId>& late) {
  Tick first_end = kNever;
  for (const Call& call : calls) {
    const auto step = std::ranges::find(call.steps, key, &Step::key);
    if (step == call.steps.end()) continue;
    if (first_end == kNever) {
      if (call.end != Call::End::kDone) return std::nullopt;
      if (step->old_value != kNoValue) return step->old_value;
      first_end = call.ended;
    }
    if (call.began > first_end || std::ranges::any_of(call.steps, &Step::writes)) break;
    if (history.deadlines.contains(step->old_value) && !late.contains(step->old_value)) {
      return step->old_value;
    }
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

std::set<ValueId> ValuesSeen(Calls calls) {
  std::set<ValueId> seen;
  for (const Call& call : calls) {
    for (const Step& step : call.steps) {
      for (const ValueId value : WritesShownBy(step.old_value)) seen.insert(value);
    }
  }
  seen.erase(kNoValue);
  return seen;
}

// Of the first of these calls.
bool MayYetLand(Calls calls, const std::set<ValueId>& seen) {
  const auto has_landed = [&](const Call& call) {
    return call.end == Call::End::kDone ||
           std::ranges::any_of(call.steps, [&](const Step& s) { return seen.contains(s.value); });
  };
  const Call& write = calls.front();
  const auto supersedes = [&](const Call& later) {
    return write.MustPrecede(later) && has_landed(later);
  };
  return write.end == Call::End::kUnknown && !has_landed(write) &&
         std::ranges::none_of(calls.subspan(1), supersedes);
}

// Whether the key can have come to that value only before the write began.
bool IsOlderThan(const Call& write, Calls calls, KeyId key, ValueId value) {
  return std::ranges::none_of(calls, [&](const Call& call) {
    const auto leaves_value = [&](const Step& step) {
      return step.writes() && step.key == key && step.value == value;
    };
    return (call.end != Call::End::kDone || call.ended > write.began) &&
           std::ranges::any_of(call.steps, leaves_value);
  });
}

}  // namespace

absl::StatusOr<History> Forgive(const History& history, const Loss& loss) {
  const auto border = std::ranges::lower_bound(history.calls, loss.until, {}, &Call::began);
  const Calls before(history.calls.begin(), border);
  const Calls after(border, history.calls.end());
  History left = {
      history.keys, {before.begin(), before.end()}, history.deadlines, history.payments};
  const std::set<ValueId> seen = ValuesSeen(before);
  std::set<ValueId> late;
  for (size_t index = 0; index < before.size(); ++index) {
    if (!MayYetLand(before.subspan(index), seen)) continue;
    for (const Step& step : before[index].steps) late.insert(step.value);
  }
  const auto first_read = [&](KeyId key) { return FirstRead(history, after, key, late); };
  for (size_t index = 0; index < before.size(); ++index) {
    const bool may_land = MayYetLand(before.subspan(index), seen);
    std::erase_if(left.calls[index].steps, [&](const Step& step) {
      if (!loss.keys[step.key]) return false;
      if (!may_land || step.value == kNoValue) return !may_land;
      return std::ranges::count(WritesShownBy(first_read(step.key).value_or(kNoValue)),
                                step.value) > 0;
    });
  }
  for (const auto& [key, held] : loss.held) {
    const Call* write = FindWrite(before, key, held);
    const std::optional<ValueId> first = first_read(key);
    if (write == nullptr || write->end != Call::End::kDone || !first || after.empty()) continue;
    const auto may_have_been_left = [&, key = key](const auto& expiring) {
      return !IsOlderThan(*write, before, key, expiring.first);
    };
    if (*first == kNoValue && std::ranges::any_of(history.deadlines, may_have_been_left)) continue;
    if (IsOlderThan(*write, before, key, *first)) {
      return absl::InternalError(
          fmt::format("a recovery took {} back to before a write that a copy held: {}",
                      history.keys[key], history.Describe(*write)));
    }
  }
  std::vector<bool> unread(loss.keys.size());
  for (KeyId key = 0; key < loss.keys.size(); ++key) {
    const std::optional<ValueId> first = loss.keys[key] ? first_read(key) : kNoValue;
    unread[key] = !first;
    const ValueId value = first.value_or(kNoValue);
    if (value == kNoValue) continue;
    uint32_t client = 0;
    for (const ValueId shown : WritesShownBy(value)) {
      const Call* write = FindWrite(before, key, shown);
      if (write == nullptr) {
        return absl::InternalError("a loss has left a value that nobody sent for " +
                                   history.keys[key]);
      }
      client = write->client;
    }
    const Step put = {.kind = Operation::Kind::kPut, .key = key, .value = value, .applied = true};
    left.calls.push_back({client, loss.until, loss.until + 1, Call::End::kDone, {put}});
  }
  for (const Call& call : after) {
    const auto is_open = [&](const Step& step) {
      return unread[step.key] ||
             (loss.keys[step.key] && step.watched != 0 && step.watched < loss.until);
    };
    if (call.failed() && is_open(call.steps.back())) continue;
    std::erase_if(left.calls.emplace_back(call).steps, is_open);
  }
  return left;
}

}  // namespace weir::sim
