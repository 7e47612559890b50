#include "protocol/wire/guards.h"

#include <algorithm>
#include <unordered_map>
#include <utility>
#include <vector>

#include "protocol/wire/operations.h"

namespace weir::wire {
namespace {

using Condition = Operation::Condition;
using Kind = Operation::Kind;
using Steps = std::span<const Operation>;
using Guards = std::vector<const Operation*>;

bool NamesState(const Operation& step) {
  return step.condition == Condition::kAbsent || step.condition == Condition::kEquals;
}

bool LeavesState(const Operation& change, const Operation& guard) {
  const bool was_absent = guard.condition == Condition::kAbsent;
  switch (change.kind) {
    case Kind::kPut:
      return was_absent || change.value != guard.expected;
    case Kind::kErase:
      return !was_absent;
    case Kind::kIncrement:
    case Kind::kAdd:
      return was_absent || change.amount != 0;
    case Kind::kAppend:
      return !change.value.empty();
    default:
      return false;
  }
}

bool ExpiresAtOnce(const Operation& step, UnixMs now) {
  return SetsDeadline(step) &&
         std::cmp_less_equal(step.expiry_ms, step.expiry == Operation::Expiry::kAt ? now : 0);
}

bool TestsDeadline(const Operation& step) {
  return step.condition >= Condition::kExpires && step.condition <= Condition::kExpiresLater;
}

// A guard names no deadline, so a second arrival may find another. That may decide only whether the
// deadline is set again.
bool WritesOnlyAGuardsKey(Steps writes, const Guards& guards, UnixMs now) {
  const std::string_view key = writes.front().key;
  const auto changes_value = [&](const Operation& step) {
    return Writes(step) && (step.kind != Kind::kExpire || ExpiresAtOnce(step, now));
  };
  if (writes.size() > 1 && std::ranges::any_of(writes, TestsDeadline) &&
      std::ranges::any_of(writes, changes_value)) {
    return false;
  }
  return std::ranges::count(guards, key, &Operation::key) > 0 &&
         std::ranges::all_of(writes, [&](auto& step) { return !Writes(step) || step.key == key; });
}

// What the writes do to one key.
struct Changes {
  size_t count = 0;                 // Of the steps that change its value.
  const Operation* last = nullptr;  // Of those.
  bool expires_at_once = false;

  bool Spend(const Operation& guard) const {
    if (count != 1 || last->condition != Condition::kAlways) return false;
    if (expires_at_once && guard.condition == Condition::kAbsent) return false;
    return LeavesState(*last, guard);
  }
};

bool SpendsAGuard(Steps writes, const Guards& guards, UnixMs now) {
  std::unordered_map<std::string_view, Changes> by_key;
  for (const Operation& step : writes) {
    if (!Writes(step)) continue;
    Changes& changes = by_key[step.key];
    changes.expires_at_once |= ExpiresAtOnce(step, now);
    if (step.kind == Kind::kExpire) continue;
    ++changes.count;
    changes.last = &step;
  }
  return std::ranges::any_of(
      guards, [&](const Operation* guard) { return by_key[guard->key].Spend(*guard); });
}

}  // namespace

std::string_view WhyUnguarded(Steps steps, UnixMs now) {
  const auto has = [&](Kind kind) { return std::ranges::count(steps, kind, &Operation::kind) > 0; };
  if (has(Kind::kWatch)) return "a watch can end unnoticed, so use IFEQ in its place";
  const size_t first = std::ranges::find_if(steps, Writes) - steps.begin();
  if (first == steps.size()) return {};
  const size_t end = steps.rend() - std::find_if(steps.rbegin(), steps.rend(), Writes);

  Guards guards;
  const bool has_check = has(Kind::kCheck);
  for (size_t i = 0; i < end; ++i) {
    const Operation& step = steps[i];
    const bool is_if = step.kind == Kind::kIf;
    if (is_if || (Writes(step) && NamesState(step))) {
      // Such a command is guarded by itself, and would pass if it were sent again without its
      // MULTI.
      const bool is_all = i <= first && i + 1 + (is_if ? step.amount : 0) >= end && !has_check;
      if (!is_all) return "the conditions of a transaction belong on its EXEC, not on its commands";
    } else if (step.kind != Kind::kCheck || i > first) {
      continue;
    }
    if (NamesState(step)) guards.push_back(&step);
  }
  if (guards.empty()) return "each write needs the condition NX or IFEQ, on itself or on its EXEC";
  const Steps writes = steps.subspan(first, end - first);
  if (WritesOnlyAGuardsKey(writes, guards, now) || SpendsAGuard(writes, guards, now)) return {};
  return "a transaction must change a key of its NX or IFEQ, with one plain command and no "
         "deadline that has passed, so that it cannot pass twice";
}

}  // namespace weir::wire
