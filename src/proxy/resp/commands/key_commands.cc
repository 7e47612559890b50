// The commands that read, write and delete whole values.

#include "protocol/wire/operations.h"
#include "proxy/resp/commands/handlers.h"

namespace weir::resp::handlers {
namespace {

using Condition = Operation::Condition;
using Kind = Operation::Kind;
using Report = Operation::Report;
using Shape = Part::Shape;

void PlanEachKey(const Call& call, Kind kind, Report report, Shape shape) {
  Plan& plan = call.request.plan;
  plan.steps.reserve(call.words.size() - 1);
  for (const std::string_view key : call.words.subspan(1)) {
    plan.steps.push_back({.kind = kind, .key = key, .report = report});
  }
  plan.parts.push_back({shape, plan.steps.size()});
}

void PlanPuts(const Call& call, Shape shape) {
  Plan& plan = call.request.plan;
  plan.steps.reserve(call.words.size() / 2);
  for (size_t i = 1; i < call.words.size(); i += 2) {
    plan.steps.push_back({.kind = Kind::kPut, .key = call.words[i], .value = call.words[i + 1]});
  }
  plan.parts.push_back({shape, plan.steps.size()});
}

}  // namespace

Condition ConditionNamed(std::string_view word) {
  if (Is(word, "nx")) return Condition::kAbsent;
  if (Is(word, "xx")) return Condition::kPresent;
  if (Is(word, "ifne")) return Condition::kNotEquals;
  return Is(word, "ifeq") ? Condition::kEquals : Condition::kAlways;
}

void Get(const Call& call) { PlanEachKey(call, Kind::kRead, Report::kValue, Shape::kValue); }

void Mget(const Call& call) { PlanEachKey(call, Kind::kRead, Report::kValue, Shape::kValues); }

void Exists(const Call& call) {
  PlanEachKey(call, Kind::kRead, Report::kPresence, Shape::kPresentCount);
}

void Type(const Call& call) { PlanEachKey(call, Kind::kRead, Report::kPresence, Shape::kType); }

void Del(const Call& call) {
  PlanEachKey(call, Kind::kErase, Report::kPresence, Shape::kPresentCount);
}

void Set(const Call& call) {
  const Words words = call.words;
  Plan& plan = call.request.plan;
  Operation& step = plan.steps.emplace_back(Kind::kPut, words[1], words[2]);
  ExpiryOption expiry;
  for (size_t i = 3; i < words.size(); ++i) {
    if (expiry.Take(words, i, "keepttl")) continue;
    if (Is(words[i], "get")) {
      step.report = Report::kValue;
      continue;
    }
    const Condition condition = ConditionNamed(words[i]);
    const bool is_repeat = condition == step.condition && !wire::Compares(condition);
    if (condition == Condition::kAlways || (step.condition != Condition::kAlways && !is_repeat) ||
        (wire::Compares(condition) && i + 1 == words.size())) {
      return FailOption(call, words[i]);
    }
    step.condition = condition;
    if (wire::Compares(condition)) step.expected = words[++i];
  }
  if (!expiry.ApplyTo(call, step, Operation::Expiry::kKeep)) return;
  plan.parts.push_back({step.report == Report::kValue ? Shape::kValue : Shape::kOkIfApplied});
}

void SetNx(const Call& call) {
  call.PlanStep({Kind::kPut, call.words[1], call.words[2], Condition::kAbsent}, Shape::kApplied);
}

void GetSet(const Call& call) {
  call.PlanStep(
      {.kind = Kind::kPut, .key = call.words[1], .value = call.words[2], .report = Report::kValue},
      Shape::kValue);
}

void GetDel(const Call& call) { PlanEachKey(call, Kind::kErase, Report::kValue, Shape::kValue); }

void DelIfEq(const Call& call) {
  call.PlanStep({.kind = Kind::kErase,
                 .key = call.words[1],
                 .condition = Condition::kEquals,
                 .expected = call.words.back()},
                Shape::kApplied);
}

void DelEx(const Call& call) {
  if (call.words.size() == 2) return Del(call);
  if (call.words.size() == 4 && Is(call.words[2], "ifeq")) return DelIfEq(call);
  call.Fail("ERR syntax error: the only option of DELEX is IFEQ value");
}

void Mset(const Call& call) {
  call.words.size() % 2 == 0 ? FailArity(call, "mset") : PlanPuts(call, Shape::kOk);
}

void MsetNx(const Call& call) {
  if (call.words.size() % 2 == 0) return FailArity(call, "msetnx");
  Plan& plan = call.request.plan;
  int64_t steps_left = std::ssize(call.words) - 1;
  for (size_t i = 1; i < call.words.size(); i += 2) {
    plan.steps.push_back({.kind = Kind::kIf,
                          .key = call.words[i],
                          .condition = Condition::kAbsent,
                          .amount = --steps_left});
  }
  PlanPuts(call, Shape::kApplied);
}

}  // namespace weir::resp::handlers
