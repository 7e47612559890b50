#include "commands/bench/result.h"

#include <fmt/format.h>

namespace weir::bench {
namespace {

constexpr std::string_view kFlushesTotal = "weir_store_flushes_total";
constexpr std::string_view kMergesTotal = "weir_store_merges_total";

std::optional<double> Ratio(std::optional<double> amount, double per) {
  if (!amount || per == 0) return std::nullopt;
  return *amount / per;
}

double MillionOperations(const Tally& tally) {
  return (tally.outcomes[kWrite].waits.count() + tally.outcomes[kLookup].waits.count()) / 1e6;
}

}  // namespace

double Result::GeneratorLoad() const {
  return Ratio(costs.own_cpu_s, Seconds(elapsed) * settings.threads).value_or(0);
}

// By its lateness, since a generator that shares its cores shows little load.
bool Result::GeneratorIsSaturated() const {
  if (!parts.empty()) return std::ranges::any_of(parts, &Result::GeneratorIsSaturated);
  const auto late_count = std::ranges::count_if(tally.timeline, [](const Second& second) {
    return Duration(int64_t{second.stall_ns}) >= kWriteWaitMax;
  });
  return late_count > 1 && late_count * 2s > elapsed;
}

double Result::Rate(Kind kind) const {
  return Ratio(tally.outcomes[kind].waits.count(), Seconds(elapsed)).value_or(0);
}

std::optional<double> Result::OwnCpu() const {
  return Ratio(costs.own_cpu_s, MillionOperations(tally));
}

std::optional<double> Result::NodeCpu() const {
  return Ratio(costs.Sum(kCpuTotal), MillionOperations(tally) * settings.parts);
}

std::map<std::string, double> Result::NodeCpuByRole() const {
  std::map<std::string, double> by_role;
  const double operations = MillionOperations(tally) * settings.parts;
  for (const auto& [role, totals] : costs.by_role) {
    const auto cpu = totals.find(kCpuTotal);
    if (cpu != totals.end() && operations > 0) by_role[role] = cpu->second / operations;
  }
  return by_role;
}

std::optional<double> Result::Flushes() const { return costs.Sum(kFlushesTotal); }

std::optional<double> Result::Merges() const { return costs.Sum(kMergesTotal); }

std::optional<double> Result::DiskBytesPerUserByte() const {
  return Ratio(costs.Sum(kDiskBytesTotal), tally.written_bytes * settings.parts);
}

std::vector<std::string> Result::ReasonsNotHeld() const {
  std::vector<std::string> reasons;
  const auto count = [&reasons](uint64_t number, const std::string& what) {
    if (number > 0) reasons.push_back(fmt::format("{} {}", number, what));
  };
  count(wrong.count, "wrong answers");
  for (const Kind kind : {kWrite, kDelete}) {
    const Outcomes& outcomes = tally.outcomes[kind];
    count(outcomes.failed(), fmt::format("{} failed", kKindNames[kind]));
    count(outcomes.slow, fmt::format("{} over {} ms", kKindNames[kind], kWriteWaitMax / 1ms));
  }
  if (tally.outcomes[kLookup].Quantile(0.99).value_or(kLookupP99Max) >= kLookupP99Max) {
    reasons.push_back(fmt::format("lookup p99 not under {} ms", kLookupP99Max / 1ms));
  }
  if (!tally.outcomes[kScan].Quantile(0.99)) reasons.emplace_back("over 1% of scans failed");
  if (tally.outcomes[kWrite].waits.count() == 0) reasons.emplace_back("nothing was written");
  if (GeneratorIsSaturated()) {
    reasons.push_back(fmt::format(
        "the generator was saturated and ran up to {} ms late, so these waits are not the store's: "
        "give it more --threads or cores",
        tally.worst_stall / 1ms));
  } else if (!reasons.empty() && tally.worst_stall >= kLookupP99Max) {
    reasons.push_back(
        fmt::format("the generator itself ran {} ms late and may need more --threads or cores",
                    tally.worst_stall / 1ms));
  }
  if (!afterwards.ok()) reasons.emplace_back(afterwards.message());
  if (interrupted) reasons.emplace_back("interrupted");
  if (settings.closed_loop) reasons.emplace_back("a closed loop holds no rate");
  return reasons;
}

}  // namespace weir::bench
