#include "testing/sim/checks/history.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/keys.h"
#include "testing/sim/scenarios/tally.h"

namespace weir::sim {
namespace {

std::string Name(ValueId value) {
  if (IsTally(value)) return fmt::format("{:#x}", BitsOf(value));
  return value == kNoValue ? "nil" : fmt::format("v{}", value);
}

std::string DescribeAction(const Step& step, const std::string& key) {
  if (step.kind == Operation::Kind::kCheck) return "check " + key;
  if (step.kind == Operation::Kind::kWatch) return "watch " + key;
  if (step.kind == Operation::Kind::kIf) return fmt::format("next {} by {}", step.skip_count, key);
  return fmt::format("{} {}= {}", key, IsTally(step.value) ? '+' : ':', Name(step.value));
}

std::string DescribeRequest(const Step& step, const std::string& key) {
  if (!step.is_logged()) return key;
  std::string text = DescribeAction(step, key);
  if (step.ttl != 0ms) text += fmt::format(" for {} ms", step.ttl.count());
  if (step.by_range) text += " by range";
  switch (step.condition) {
    case Operation::Condition::kAbsent:
      return text + " if absent";
    case Operation::Condition::kPresent:
      return text + " if present";
    case Operation::Condition::kEquals:
      return text + " if " + Name(step.expected);
    case Operation::Condition::kNotEquals:
      return text + " unless " + Name(step.expected);
    case Operation::Condition::kUnchanged:
      return fmt::format("{} if unchanged since call {}", text, step.watched);
    case Operation::Condition::kAtLeast:
      return fmt::format("{} if at least ${}", text, step.bound);
    case Operation::Condition::kAtMost:
      return fmt::format("{} if at most ${}", text, step.bound);
    default:
      return text;
  }
}

std::string DescribeOutcome(const Step& step) {
  std::string text = step.is_logged() && !step.applied ? " not applied" : "";
  if (step.report == Operation::Report::kValue) text += " was " + Name(step.old_value);
  if (step.report == Operation::Report::kPresence) {
    text += step.was_present ? " was present" : " was nil";
  }
  return text;
}

}  // namespace

bool Call::MustPrecede(const Call& later) const {
  const bool is_given_up = given_up < later.began && !failed();
  const bool is_chained = IsInLineWith(later) && (end == End::kDone || !later.failed());
  if (!is_given_up && !is_chained) return false;
  return std::ranges::any_of(steps, [&](const Step& own) {
    return own.writes() && std::ranges::any_of(later.steps, [&](const Step& other) {
             return other.key == own.key && (is_given_up || other.writes());
           });
  });
}

int64_t History::MoneyIn(ValueId wallet) const {
  int64_t money = 0;
  for (auto payment = payments.upper_bound(wallet - BitsOf(wallet));
       payment != payments.end() && payment->first <= wallet; ++payment) {
    if (BitsOf(payment->first & wallet) != 0) money += payment->second;
  }
  return money;
}

std::vector<KeyId> History::LinkedSets() const {
  std::vector<KeyId> firsts(keys.size());
  for (KeyId key = 1; key < keys.size(); ++key) {
    firsts[key] = GroupOf(keys[key]) == GroupOf(keys[key - 1]) ? firsts[key - 1] : key;
  }
  for (const Call& call : calls) {
    if (std::ranges::none_of(call.steps, &Step::is_logged)) continue;
    for (const Step& step : call.steps) {
      const KeyId one = firsts[step.key];
      const KeyId other = firsts[call.steps.front().key];
      if (one != other)
        std::ranges::replace(firsts, KeyId{std::max(one, other)}, KeyId{std::min(one, other)});
    }
  }
  return firsts;
}

std::string History::Describe(const Call& call) const {
  std::string text = fmt::format("call {} of client {}, ", call.began, call.client);
  if (call.given_up != kNever) text += fmt::format("given up at {}, ", call.given_up);
  if (call.end == Call::End::kDone) {
    text += fmt::format("done at {}:", call.ended);
  } else {
    text += call.end == Call::End::kRefused ? "refused:" : "open:";
  }
  for (const Step& step : call.steps) {
    text += " " + DescribeRequest(step, keys[step.key]);
    if (payments.contains(step.value)) text += fmt::format(" (${})", payments.at(step.value));
    text += (call.end == Call::End::kDone ? DescribeOutcome(step) : "") + ";";
  }
  return text;
}

}  // namespace weir::sim
