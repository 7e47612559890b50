#include "commands/bench/tally.h"

#include <cmath>

#include "common/base/keys.h"

namespace weir::bench {

void Second::Merge(const Second& other) {
  for (size_t kind = 0; kind < kKindCount; ++kind) {
    done[kind].Add(other.done[kind]);
    worst_ns[kind].Raise(other.worst_ns[kind]);
  }
  misses.Add(other.misses);
  slow_lookups.Add(other.slow_lookups);
  stall_ns.Raise(other.stall_ns);
}

std::optional<Duration> Outcomes::Quantile(double quantile) const {
  const auto rank = static_cast<uint64_t>(std::ceil(quantile * (waits.count() + failed())));
  if (rank > waits.count()) return std::nullopt;
  return waits.AtRank(rank);
}

void Outcomes::Merge(const Outcomes& other) {
  waits.Merge(other.waits);
  slow += other.slow;
  refused += other.refused;
  slow_refused += other.slow_refused;
  unknown += other.unknown;
  unissued += other.unissued;
  worst_failure_wait = std::max(worst_failure_wait, other.worst_failure_wait);
}

void Tally::Answered(Kind kind, Duration due, Duration now, const Status& status) {
  Outcomes& outcome = outcomes[kind];
  Second& second = SecondAt(now);
  const Duration wait = now - due;
  second.worst_ns[kind].Raise(wait.count());
  if (kind == kLookup && (wait >= kLookupP99Max || !status.ok())) second.slow_lookups.Add();
  if (!status.ok()) {
    ++(status.code == Status::Code::kUnknown ? outcome.unknown : outcome.refused);
    if (status.code != Status::Code::kUnknown && wait > kWriteWaitMax) ++outcome.slow_refused;
    outcome.worst_failure_wait = std::max(outcome.worst_failure_wait, wait);
    second.misses.Add();
    if (first_failure.empty()) first_failure = Printable(status.message);
    return;
  }
  outcome.waits.Add(wait);
  second.done[kind].Add();
  last_answer = now;
  if ((kind == kWrite || kind == kDelete) && wait > kWriteWaitMax) {
    ++outcome.slow;
    second.misses.Add();
  }
}

void Tally::Unanswered(Kind kind, Duration due, Duration now) {
  Answered(kind, due, now, {Status::Code::kUnknown, "no answer by the end of the run"});
}

void Tally::Unissued(Kind kind, Duration now) {
  ++outcomes[kind].unissued;
  SecondAt(now).misses.Add();
}

void Tally::Reached(Duration due, Duration now) {
  worst_stall = std::max(worst_stall, now - due);
  SecondAt(now).stall_ns.Raise((now - due).count());
}

void Tally::Merge(const Tally& other) {
  for (size_t kind = 0; kind < kKindCount; ++kind) outcomes[kind].Merge(other.outcomes[kind]);
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (size_t i = 0; i < other.timeline.size(); ++i) timeline[i].Merge(other.timeline[i]);
  written_bytes += other.written_bytes;
  declined += other.declined;
  worst_stall = std::max(worst_stall, other.worst_stall);
  last_answer = std::max(last_answer, other.last_answer);
  if (first_failure.empty()) first_failure = other.first_failure;
}

}  // namespace weir::bench
