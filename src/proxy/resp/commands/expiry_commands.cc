// The commands that set, read and remove the time at which a key expires.

#include <fmt/format.h>

#include "common/base/numbers.h"
#include "proxy/resp/commands/handlers.h"

namespace weir::resp::handlers {
namespace {

using Condition = Operation::Condition;
using Expiry = Operation::Expiry;
using Kind = Operation::Kind;
using Report = Operation::Report;
using Shape = Part::Shape;

// How a command or an option gives a time.
struct Form {
  Expiry expiry;
  int64_t unit_ms;
};

constexpr Form kSeconds{Expiry::kAfter, 1000};
constexpr Form kMilliseconds{Expiry::kAfter, 1};
constexpr Form kUnixSeconds{Expiry::kAt, 1000};
constexpr Form kUnixMilliseconds{Expiry::kAt, 1};

// The present time must fit on top of it. Only the owner knows that, so this allows for 2109.
constexpr int64_t kTimeToLiveMax = INT64_MAX - (int64_t{1} << 42);

std::optional<Form> FormNamed(std::string_view word) {
  if (Is(word, "ex")) return kSeconds;
  if (Is(word, "px")) return kMilliseconds;
  if (Is(word, "exat")) return kUnixSeconds;
  return Is(word, "pxat") ? std::optional(kUnixMilliseconds) : std::nullopt;
}

// False if it has failed the call.
bool ParseTime(const Call& call, std::string_view word, Form form, int64_t least, Operation& step) {
  const std::optional<int64_t> number = ParseInteger(word);
  if (!number) {
    call.Fail(fmt::format("ERR {}", kNotAnInteger));
    return false;
  }
  step.expiry = form.expiry;
  if (*number < least || __builtin_mul_overflow(*number, form.unit_ms, &step.expiry_ms) ||
      (form.expiry == Expiry::kAfter && step.expiry_ms > kTimeToLiveMax)) {
    call.Fail(
        fmt::format("ERR invalid expire time in '{}' command", FindCommand(call.words[0])->name));
    return false;
  }
  return true;
}

void PlanSet(const Call& call, Form form) {
  Operation step{Kind::kPut, call.words[1], call.words[3]};
  if (ParseTime(call, call.words[2], form, 1, step)) call.PlanStep(step, Shape::kOk);
}

void PlanExpire(const Call& call, Form form) {
  const auto has = [options = call.words.subspan(3)](std::string_view name) {
    return std::ranges::any_of(options, [name](std::string_view word) { return Is(word, name); });
  };
  for (const std::string_view word : call.words.subspan(3)) {
    if (Is(word, "nx") || Is(word, "xx") || Is(word, "gt") || Is(word, "lt")) continue;
    const std::string quoted = Printable(word);
    const bool is_plain = quoted.size() == word.size() + 2;
    return call.Fail(fmt::format("ERR Unsupported option {}", is_plain ? word : quoted));
  }
  if (has("nx") && (has("xx") || has("gt") || has("lt"))) {
    return call.Fail("ERR NX and XX, GT or LT options at the same time are not compatible");
  }
  if (has("gt") && has("lt"))
    return call.Fail("ERR GT and LT options at the same time are not compatible");
  Operation step{Kind::kExpire, call.words[1]};
  if (!ParseTime(call, call.words[2], form, INT64_MIN, step)) return;
  if (has("nx")) step.condition = Condition::kNeverExpires;
  if (has("gt")) step.condition = Condition::kExpiresSooner;
  if (has("lt")) step.condition = Condition::kExpiresLater;
  Plan& plan = call.request.plan;
  if (has("xx")) {
    plan.steps.push_back(
        {.kind = Kind::kIf, .key = step.key, .condition = Condition::kExpires, .amount = 1});
  }
  plan.steps.push_back(step);
  plan.parts.push_back({Shape::kApplied, plan.steps.size()});
}

void PlanQuestion(const Call& call, Shape shape) {
  call.PlanStep({.key = call.words[1], .report = Report::kExpiry}, shape);
}

}  // namespace

bool ExpiryOption::Take(Words words, size_t& index, std::string_view bare_name) {
  const std::string_view word = words[index];
  const std::optional<Form> form = FormNamed(word);
  if (form ? index + 1 == words.size() : !Is(word, bare_name)) return false;
  const auto lower = [](char letter) { return letter | ' '; };
  if (!name_.empty() && !std::ranges::equal(name_, word, {}, lower, lower)) return false;
  name_ = word;
  if (form) time_ = words[++index];
  return true;
}

bool ExpiryOption::ApplyTo(const Call& call, Operation& step, Expiry bare) const {
  if (name_.empty()) return true;
  if (const std::optional<Form> form = FormNamed(name_))
    return ParseTime(call, time_, *form, 1, step);
  step.expiry = bare;
  return true;
}

void SetEx(const Call& call) { PlanSet(call, kSeconds); }
void PsetEx(const Call& call) { PlanSet(call, kMilliseconds); }

void GetEx(const Call& call) {
  if (call.words.size() == 2) return Get(call);
  ExpiryOption option;
  for (size_t i = 2; i < call.words.size(); ++i) {
    if (!option.Take(call.words, i, "persist")) return FailOption(call, call.words[i]);
  }
  Operation step{.kind = Kind::kExpire, .key = call.words[1], .report = Report::kValue};
  if (!option.ApplyTo(call, step, Expiry::kNever)) {
    if (call.session.transaction) return;
    // Redis looks at the time only once it has found the key.
    call.request.reply.Clear();
    return call.PlanStep({.key = step.key, .report = Report::kPresence},
                         ParseInteger(call.words.back()) ? Shape::kBadTime : Shape::kBadNumber);
  }
  if (step.expiry == Expiry::kNever) step.condition = Condition::kExpires;
  call.PlanStep(step, Shape::kValue);
}

void Expire(const Call& call) { PlanExpire(call, kSeconds); }
void Pexpire(const Call& call) { PlanExpire(call, kMilliseconds); }
void ExpireAt(const Call& call) { PlanExpire(call, kUnixSeconds); }
void PexpireAt(const Call& call) { PlanExpire(call, kUnixMilliseconds); }

void Persist(const Call& call) {
  call.PlanStep({.kind = Kind::kExpire,
                 .key = call.words[1],
                 .condition = Condition::kExpires,
                 .expiry = Expiry::kNever},
                Shape::kApplied);
}

void Ttl(const Call& call) { PlanQuestion(call, Shape::kSecondsLeft); }
void Pttl(const Call& call) { PlanQuestion(call, Shape::kMillisecondsLeft); }
void ExpireTime(const Call& call) { PlanQuestion(call, Shape::kUnixSeconds); }
void PexpireTime(const Call& call) { PlanQuestion(call, Shape::kUnixMilliseconds); }

}  // namespace weir::resp::handlers
