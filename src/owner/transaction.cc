#include "owner/transaction.h"

#include "base/check.h"
#include "wire/operations.h"

namespace weir::owner {
namespace {

bool Holds(const Operation& step, Value current) {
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

std::optional<Effect> Evaluate(std::span<const Operation> operations, const Values& values) {
  Effect effect;
  std::map<std::string_view, Value> written;
  const auto value_of = [&](std::string_view key) -> Value {
    if (const auto own = written.find(key); own != written.end()) return own->second;
    const auto read = values.find(key);
    WEIR_CHECK(read != values.end());
    return read->second;
  };
  for (const Operation& step : operations) {
    const Value current = wire::IsBlind(step) ? std::nullopt : value_of(step.key);
    Outcome outcome{.applied = step.kind != Operation::Kind::kRead && Holds(step, current)};
    if (step.report != Operation::Report::kNothing) outcome.was_present = current.has_value();
    if (step.report == Operation::Report::kValue) outcome.old_value = current.value_or("");
    wire::EncodeOutcome(effect.outcomes, outcome);
    if (effect.outcomes.size() > kTransactionSizeMax) return std::nullopt;
    if (outcome.applied) written[step.key] = effect.mutations.emplace_back(MutationOf(step)).value;
  }
  return effect;
}

}  // namespace weir::owner
