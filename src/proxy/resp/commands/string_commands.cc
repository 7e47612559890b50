// The commands that work on the bytes of a value, or take it for a number.

#include <fmt/core.h>

#include "common/base/numbers.h"
#include "proxy/resp/commands/handlers.h"

namespace weir::resp::handlers {
namespace {

using Kind = Operation::Kind;
using Shape = Part::Shape;

std::optional<int64_t> IntegerAt(const Call& call, size_t index) {
  const std::optional<int64_t> number = ParseInteger(call.words[index]);
  if (!number) call.Fail(fmt::format("ERR {}", kNotAnInteger));
  return number;
}

// What this cuts off lies far outside any value.
int32_t ToPlace(int64_t number) {
  return static_cast<int32_t>(std::clamp<int64_t>(number, INT32_MIN, INT32_MAX));
}

void PlanIncrement(const Call& call, int64_t amount) {
  call.PlanStep({.kind = Kind::kIncrement, .key = call.words[1], .amount = amount}, Shape::kNumber);
}

}  // namespace

void Incr(const Call& call) { PlanIncrement(call, 1); }

void Decr(const Call& call) { PlanIncrement(call, -1); }

void IncrBy(const Call& call) {
  if (const std::optional<int64_t> amount = IntegerAt(call, 2)) PlanIncrement(call, *amount);
}

void DecrBy(const Call& call) {
  const std::optional<int64_t> amount = IntegerAt(call, 2);
  if (amount == INT64_MIN) return call.Fail("ERR decrement would overflow");
  if (amount) PlanIncrement(call, -*amount);
}

void AddBy(const Call& call) {
  const Words words = call.words;
  const bool has_floor = words.size() == 5 && Is(words[3], "min");
  if (words.size() > 3 && !has_floor) return FailOption(call, words[3]);
  const std::optional<int64_t> amount = IntegerAt(call, 2);
  if (!amount || (has_floor && !IntegerAt(call, 4))) return;
  Plan& plan = call.request.plan;
  plan.steps.push_back({.kind = Kind::kAdd, .key = words[1], .amount = *amount});
  if (has_floor) {
    plan.steps.push_back({.kind = Kind::kCheck,
                          .key = words[1],
                          .condition = Operation::Condition::kAtLeast,
                          .expected = words[4]});
  }
  plan.parts.push_back({Shape::kOk, plan.steps.size()});
}

void IncrByFloat(const Call& call) {
  call.PlanStep({Kind::kIncrementFloat, call.words[1], call.words[2]}, Shape::kNewValue);
}

void Append(const Call& call) {
  call.PlanStep({Kind::kAppend, call.words[1], call.words[2]}, Shape::kNumber);
}

void SetRange(const Call& call) {
  const std::optional<int64_t> offset = IntegerAt(call, 2);
  if (!offset) return;
  if (*offset < 0) return call.Fail("ERR offset is out of range");
  call.PlanStep({.kind = Kind::kOverwrite,
                 .key = call.words[1],
                 .value = call.words[3],
                 .first = ToPlace(*offset)},
                Shape::kNumber);
}

void GetRange(const Call& call) {
  const std::optional<int64_t> first = IntegerAt(call, 2);
  const std::optional<int64_t> last = first ? IntegerAt(call, 3) : std::nullopt;
  if (!last) return;
  // Cutting off must not turn a reversed span, which is empty, into the first byte.
  const bool is_reversed = *last < *first && *first < 0;
  call.PlanStep({.key = call.words[1],
                 .report = Operation::Report::kPart,
                 .first = is_reversed ? 1 : ToPlace(*first),
                 .last = is_reversed ? 0 : ToPlace(*last)},
                Shape::kPart);
}

void Strlen(const Call& call) {
  call.PlanStep({.key = call.words[1], .report = Operation::Report::kSize}, Shape::kLength);
}

}  // namespace weir::resp::handlers
