#include "protocol/wire/permissions.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "protocol/wire/guards.h"

namespace weir::wire {
namespace {

std::string Lacks(const io::User& user, std::string_view verb, std::string_view key) {
  return fmt::format("user {} has no permission to {} the key {}", user.name, verb, Printable(key));
}

std::string Unguarded(const io::User& user, std::string_view why) {
  return fmt::format("user {} is guarded: {}", user.name, why);
}

std::string AllKeys(std::string_view start, std::string_view end) {
  return fmt::format("all keys from {} to {}", Printable(start),
                     end.empty() ? "the end" : Printable(end));
}

Denial DenyInterval(const io::User& user, std::string_view verb, const io::KeySet& keys,
                    const Bounds& interval) {
  if (interval.empty() || keys.Covers(interval.start, interval.end)) return std::nullopt;
  return fmt::format("user {} has no permission to {} {}", user.name, verb,
                     AllKeys(interval.start, interval.end));
}

// An addition does so even without its sum, by whether it overflows.
bool RevealsValue(const Operation& step) {
  return ReportsBytes(step) || step.report == Operation::Report::kExpiry || AddsInteger(step) ||
         step.kind == Operation::Kind::kIncrementFloat || Compares(step.condition) ||
         step.condition == Operation::Condition::kExpiresSooner ||
         step.condition == Operation::Condition::kExpiresLater;
}

Denial DenyStep(const io::User& user, const Operation& step) {
  if (step.kind == Operation::Kind::kEraseRange) {
    return DenyWrite(user, {std::string(step.key), std::string(step.value)});
  }
  if (Writes(step) && !user.writable.Contains(step.key)) return Lacks(user, "write", step.key);
  if (RevealsValue(step)) return DenyRead(user, step.key);
  return Writes(step) ? std::nullopt : DenyPresence(user, step.key);
}

}  // namespace

Denial DenyPresence(const io::User& user, std::string_view key) {
  return user.writable.Contains(key) ? std::nullopt : DenyRead(user, key);
}

Denial DenyRead(const io::User& user, std::string_view key) {
  if (user.readable.Contains(key)) return std::nullopt;
  return Lacks(user, "read", key);
}

Denial DenyRead(const io::User& user, const Bounds& interval) {
  return DenyInterval(user, "read", user.readable, interval);
}

Denial DenyWrite(const io::User& user, const Bounds& interval) {
  if (user.guarded) return Unguarded(user, "a range delete can have no condition");
  if (!user.erases_ranges) {
    return fmt::format("user {} has no permission to delete ranges", user.name);
  }
  return DenyInterval(user, "write", user.writable, interval);
}

Denial DenySteps(const io::User& user, std::span<const Operation> steps) {
  for (const Operation& step : steps) {
    if (Denial denial = DenyStep(user, step)) return denial;
  }
  return std::nullopt;
}

Denial DenyTransaction(const io::User& user, std::span<const Operation> steps, UnixMs now) {
  if (Denial denial = DenySteps(user, steps)) return denial;
  const std::string_view why = user.guarded ? WhyUnguarded(steps, now) : "";
  return why.empty() ? Denial() : Unguarded(user, why);
}

void LogRangeDelete(std::string_view user, std::string_view origin, std::string_view start,
                    std::string_view end) {
  spdlog::info("user {} asks, from {}, to delete {}", user, origin, AllKeys(start, end));
}

}  // namespace weir::wire
