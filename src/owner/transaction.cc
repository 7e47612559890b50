#include "owner/transaction.h"

#include <map>

#include "base/check.h"
#include "wire/operations.h"

namespace weir::owner {
namespace {

bool MeetsCondition(const Operation& step, Value current) {
  switch (step.condition) {
    case Operation::Condition::kAlways:
      return true;
    case Operation::Condition::kAbsent:
      return !current;
    case Operation::Condition::kPresent:
      return current.has_value();
    case Operation::Condition::kEquals:
      return current == step.expected;
  }
  return false;
}

}  // namespace

void Values::Want(std::span<const Operation> steps) {
  for (const Operation& step : steps) {
    if (wire::IsBlind(step)) continue;
    entries_.push_back({.key = step.key,
                        .whole = step.condition == Operation::Condition::kEquals ||
                                 step.report == Operation::Report::kValue});
  }
}

void Values::Sort() {
  std::ranges::sort(entries_, {}, [](const Entry& it) { return std::pair(it.key, !it.whole); });
  entries_.erase(std::ranges::unique(entries_, {}, &Entry::key).begin(), entries_.end());
}

Values::Entry* Values::Find(std::string_view key) {
  const auto found = std::ranges::lower_bound(entries_, key, {}, &Entry::key);
  return found != entries_.end() && found->key == key ? found : nullptr;
}

std::optional<Effect> Evaluate(std::span<const Operation> operations, const Values& values) {
  Effect effect;
  size_t reported_size = 0;
  std::map<std::string_view, Value> written;
  const auto value_of = [&](std::string_view key) -> Value {
    if (const auto own = written.find(key); own != written.end()) return own->second;
    const Values::Entry* read = values.Find(key);
    WEIR_CHECK(read != nullptr);
    return read->value;
  };
  for (const Operation& step : operations) {
    const Value current = wire::IsBlind(step) ? std::nullopt : value_of(step.key);
    Outcome outcome{.applied =
                        step.kind != Operation::Kind::kRead && MeetsCondition(step, current)};
    if (step.report != Operation::Report::kNothing) outcome.was_present = current.has_value();
    if (step.report == Operation::Report::kValue) outcome.old_value = current.value_or("");
    reported_size += outcome.old_value.size();
    if (reported_size > kTransactionSizeMax) return std::nullopt;
    wire::EncodeOutcome(effect.outcomes, outcome);
    if (!outcome.applied) continue;
    effect.mutations.push_back(MutationOf(step));
    if (&step != &operations.back()) written[step.key] = effect.mutations.back().value;
  }
  return effect;
}

}  // namespace weir::owner
