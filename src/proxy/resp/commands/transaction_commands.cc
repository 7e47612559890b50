// MULTI and EXEC, and the guards of a transaction.

#include "common/base/numbers.h"
#include "protocol/wire/operations.h"
#include "proxy/resp/commands/handlers.h"
#include "proxy/resp/commands/permissions.h"

namespace weir::resp::handlers {
namespace {

using Kind = Operation::Kind;

struct ExecOptions {
  std::vector<Operation> checks;
  bool says_why = false;
};

Operation::Condition ExecConditionNamed(std::string_view word) {
  if (Is(word, "ifge")) return Operation::Condition::kAtLeast;
  return Is(word, "ifle") ? Operation::Condition::kAtMost : ConditionNamed(word);
}

std::optional<ExecOptions> ParseOptions(Words rest) {
  ExecOptions options;
  while (!rest.empty()) {
    if (Is(rest[0], "why")) {
      options.says_why = true;
      rest = rest.subspan(1);
      continue;
    }
    const Operation::Condition condition = ExecConditionNamed(rest[0]);
    const size_t count = wire::Compares(condition) ? 3 : 2;
    if (condition == Operation::Condition::kAlways || rest.size() < count) return std::nullopt;
    if (wire::ComparesIntegers(condition) && !ParseInteger(rest[2])) return std::nullopt;
    options.checks.push_back({.kind = Kind::kCheck,
                              .key = rest[1],
                              .condition = condition,
                              .expected = count == 3 ? rest[2] : ""});
    rest = rest.subspan(count);
  }
  return options;
}

TransactionPrint PrintOf(const Transaction& transaction, std::optional<Words> conditions) {
  const std::optional<ExecOptions> options = conditions ? ParseOptions(*conditions) : std::nullopt;
  return {transaction.plan.steps, transaction.outline,
          options ? std::optional<std::span<const Operation>>(options->checks) : std::nullopt};
}

}  // namespace

std::shared_ptr<WatchList> TakeWatches(Session& session, const Transaction& transaction,
                                       std::optional<Words> conditions) {
  KeptWatches& kept = session.kept_watches;
  if (!session.watches)
    return kept.ExpectsResend() ? kept.Find(PrintOf(transaction, conditions)) : nullptr;
  if (!transaction.invalid) kept.Keep(PrintOf(transaction, conditions), session.watches);
  if (transaction.doomed || !conditions) session.watches->OnExecEnded(Status::Code::kBusy);
  return std::move(session.watches);
}

void Multi(const Call& call) {
  // As in Redis, this error leaves the open transaction as it is.
  if (call.session.transaction) return call.reply().Error("ERR MULTI calls can not be nested");
  call.session.transaction = std::make_unique<Transaction>();
  call.reply().Ok();
}

void Exec(const Call& call) {
  const std::unique_ptr<Transaction> transaction = std::move(call.session.transaction);
  if (!transaction) {
    return call.Fail(call.session.resends
                         ? "UNKNOWN EXEC without MULTI: if it was sent again on a new connection, "
                           "its commands may have been applied"
                         : "ERR EXEC without MULTI");
  }
  std::shared_ptr<WatchList> watches =
      TakeWatches(call.session, *transaction, call.words.subspan(1));
  if (transaction->doomed) {
    return call.Fail("EXECABORT Transaction discarded because of previous errors.");
  }
  const std::optional<ExecOptions> options = ParseOptions(call.words.subspan(1));
  if (!options) {
    if (watches && !watches->exec_ended()) watches->OnExecEnded(Status::Code::kInvalid);
    return call.Fail("EXECABORT Transaction discarded because of: invalid check condition syntax");
  }
  if (watches && watches->doomed()) return call.Fail(WatchList::kDoomed);
  std::vector<Operation> checks;
  if (watches) watches->AddChecks(checks);
  checks.insert(checks.end(), options->checks.begin(), options->checks.end());

  Plan& plan = transaction->plan;
  plan.is_exec = true;
  plan.says_why = options->says_why;
  plan.check_count = checks.size();
  plan.steps.insert(plan.steps.begin(), checks.begin(), checks.end());
  plan.watches = std::move(watches);
  if (plan.empty()) return WriteOutcomes(call.reply(), plan, {});
  call.request.plan = std::move(plan);
}

void Discard(const Call& call) {
  if (!call.session.transaction) return call.Fail("ERR DISCARD without MULTI");
  call.session.transaction.reset();
  call.session.ForgetWatches();
  call.reply().Ok();
}

void Watch(const Call& call) {
  if (call.session.transaction) return call.Fail("ERR WATCH inside MULTI is not allowed");
  Plan& plan = call.request.plan;
  size_t size = call.session.watches ? call.session.watches->size() : 0;
  for (const std::string_view key : call.words.subspan(1)) {
    plan.steps.push_back({.kind = Kind::kWatch, .key = key});
    size += WatchList::SizeOf(key);
  }
  Status status = wire::Validate(plan.steps);
  if (size > kTransactionSizeMax)
    status = {Status::Code::kInvalid, "watched keys are limited to 8 MiB"};
  if (!status.ok()) {
    plan.Clear();
    return WriteFailure(call.reply(), status);
  }
  if (call.session.login && !CheckPermission(call)) return;
  if (!call.session.watches) call.session.watches = std::make_shared<WatchList>();
  plan.watches = call.session.watches;
  plan.watches->OnWatchBegun();
  plan.watch_round = plan.watches->round();
  for (const Operation& step : plan.steps) plan.watches->Add(step.key);
  plan.parts.push_back({Part::Shape::kOk, plan.steps.size()});
}

// Inside MULTI it comes too late: EXEC checks the keys first.
void Unwatch(const Call& call) {
  if (!call.session.transaction) call.session.ForgetWatches();
  call.reply().Ok();
}

}  // namespace weir::resp::handlers
