// MULTI and EXEC, and the guards of a transaction.

#include "common/base/hash.h"
#include "protocol/wire/operations.h"
#include "proxy/resp/commands/handlers.h"
#include "proxy/resp/commands/permissions.h"

namespace weir::resp::handlers {
namespace {

using Kind = Operation::Kind;

bool ParseConditions(Words rest, std::vector<Operation>& checks) {
  while (!rest.empty()) {
    const Operation::Condition condition = ConditionNamed(rest[0]);
    const size_t count = Compares(condition) ? 3 : 2;
    if (condition == Operation::Condition::kAlways || rest.size() < count) return false;
    checks.push_back({.kind = Kind::kCheck,
                      .key = rest[1],
                      .condition = condition,
                      .expected = count == 3 ? rest[2] : ""});
    rest = rest.subspan(count);
  }
  return true;
}

uint64_t HashOf(std::span<const Operation> steps) {
  uint64_t hash = 0;
  Buffer encoded;
  for (const Operation& step : steps) {
    encoded.Clear();
    wire::EncodeOperation(encoded, step);
    hash = Hash(encoded.view(), hash);
  }
  return hash;
}

// The same for any order and spelling. Nothing if they are not known.
std::optional<uint64_t> HashOfConditions(std::optional<Words> words) {
  std::vector<Operation> checks;
  if (!words || !ParseConditions(*words, checks)) return std::nullopt;
  uint64_t sum = 0;
  for (const Operation& check : checks) sum += HashOf({&check, 1});
  return sum;
}

}  // namespace

// A transaction that is sent again without its WATCH still rests on what was read under that.
std::shared_ptr<WatchList> TakeWatches(Session& session, const Transaction& transaction,
                                       std::optional<Words> conditions) {
  std::shared_ptr<WatchList>& last = session.last_watches;
  if (transaction.doomed) return std::move(session.watches);
  if (!session.watches && !(last && last->expects_resend())) return nullptr;
  const uint64_t hash = HashOf(transaction.plan.steps);
  const std::optional<uint64_t> conditions_hash = HashOfConditions(conditions);
  if (!session.watches) {
    const bool conditions_differ = conditions_hash && session.last_conditions_hash &&
                                   conditions_hash != session.last_conditions_hash;
    return hash == session.last_watched_hash && !conditions_differ ? last : nullptr;
  }
  session.last_watched_hash = hash;
  session.last_conditions_hash = conditions_hash;
  last = std::move(session.watches);
  return last;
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
  std::shared_ptr<WatchList> watches =
      TakeWatches(call.session, *transaction, call.words.subspan(1));
  if (transaction->doomed) {
    return call.Fail("EXECABORT Transaction discarded because of previous errors.");
  }
  std::vector<Operation> checks;
  if (!ParseConditions(call.words.subspan(1), checks)) {
    return call.Fail("EXECABORT Transaction discarded because of: invalid check condition syntax");
  }
  if (watches && watches->doomed()) return call.Fail(WatchList::kDoomed);
  if (watches) watches->AddChecks(checks);

  Plan& plan = transaction->plan;
  plan.is_exec = true;
  plan.check_count = checks.size();
  plan.steps.insert(plan.steps.begin(), checks.begin(), checks.end());
  plan.watches = std::move(watches);
  if (plan.empty()) return WriteOutcomes(call.reply(), plan, {});
  // The store would not check the group of a transaction that only reads: it is sent as an MGET.
  // One with watches is left to the store, so that a refused WATCH is reported first.
  if (const Status status = plan.watches ? Status() : wire::Validate(plan.steps); !status.ok()) {
    return WriteFailure(call.reply(), status);
  }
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
