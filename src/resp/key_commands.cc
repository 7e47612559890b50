// The commands that name their keys, and transactions of them.

#include "resp/handlers.h"
#include "wire/operations.h"

namespace weir::resp::handlers {
namespace {

using Condition = Operation::Condition;
using Kind = Operation::Kind;
using Report = Operation::Report;
using Shape = Part::Shape;

void PlanEachKey(const Call& call, Kind kind, Report report, Shape shape) {
  Plan& plan = call.request.plan;
  for (const std::string_view key : call.words.subspan(1)) {
    plan.steps.push_back({.kind = kind, .key = key, .report = report});
  }
  plan.parts.push_back({shape, plan.steps.size()});
}

Condition ConditionNamed(std::string_view word) {
  if (Is(word, "nx")) return Condition::kAbsent;
  if (Is(word, "xx")) return Condition::kPresent;
  return Is(word, "ifeq") ? Condition::kEquals : Condition::kAlways;
}

}  // namespace

void Get(const Call& call) { PlanEachKey(call, Kind::kRead, Report::kValue, Shape::kValue); }

void Mget(const Call& call) { PlanEachKey(call, Kind::kRead, Report::kValue, Shape::kValues); }

void Exists(const Call& call) {
  PlanEachKey(call, Kind::kRead, Report::kPresence, Shape::kPresentCount);
}

void Type(const Call& call) { PlanEachKey(call, Kind::kRead, Report::kPresence, Shape::kType); }

void Strlen(const Call& call) { PlanEachKey(call, Kind::kRead, Report::kValue, Shape::kLength); }

void Del(const Call& call) {
  PlanEachKey(call, Kind::kErase, Report::kPresence, Shape::kPresentCount);
}

void Set(const Call& call) {
  const Words words = call.words;
  Plan& plan = call.request.plan;
  Operation& step = plan.steps.emplace_back(Kind::kPut, words[1], words[2]);
  for (size_t i = 3; i < words.size(); ++i) {
    if (Is(words[i], "get")) {
      step.report = Report::kValue;
      continue;
    }
    const Condition condition = ConditionNamed(words[i]);
    const bool is_repeat = condition == step.condition && condition != Condition::kEquals;
    if (condition == Condition::kAlways || (step.condition != Condition::kAlways && !is_repeat) ||
        (condition == Condition::kEquals && i + 1 == words.size())) {
      return FailOption(call, words[i]);
    }
    step.condition = condition;
    if (condition == Condition::kEquals) step.expected = words[++i];
  }
  plan.parts.push_back({step.report == Report::kValue ? Shape::kValue : Shape::kOkIfApplied});
}

void Mset(const Call& call) {
  if (call.words.size() % 2 == 0) return FailArity(call, "mset");
  Plan& plan = call.request.plan;
  for (size_t i = 1; i < call.words.size(); i += 2) {
    plan.steps.push_back({.kind = Kind::kPut, .key = call.words[i], .value = call.words[i + 1]});
  }
  plan.parts.push_back({Shape::kOk, plan.steps.size()});
}

void Multi(const Call& call) {
  // As in Redis, this error leaves the open transaction as it is.
  if (call.session.transaction) return call.reply().Error("ERR MULTI calls can not be nested");
  call.session.transaction = std::make_unique<Transaction>();
  call.reply().Ok();
}

void Exec(const Call& call) {
  const std::unique_ptr<Transaction> transaction = std::move(call.session.transaction);
  if (!transaction) return call.Fail("ERR EXEC without MULTI");
  if (transaction->doomed) {
    return call.Fail("EXECABORT Transaction discarded because of previous errors.");
  }
  Plan& plan = transaction->plan;
  plan.is_exec = true;
  if (plan.empty()) return WriteOutcomes(call.reply(), plan, {});
  // The store would not check the group of a transaction that only reads: it is sent as an MGET.
  if (const Status status = wire::Validate(plan.steps); !status.ok()) {
    return WriteFailure(call.reply(), status);
  }
  call.request.plan = std::move(plan);
}

void Discard(const Call& call) {
  if (!call.session.transaction) return call.Fail("ERR DISCARD without MULTI");
  call.session.transaction.reset();
  call.reply().Ok();
}

}  // namespace weir::resp::handlers
