#include "compute/owner/missed_copies.h"

#include <algorithm>

namespace weir::owner {
namespace {

constexpr Duration kLongAgo = std::chrono::years(50);

Duration Between(uint64_t from, uint64_t to) {
  return std::clamp(lease::Distance(from, to), -kLongAgo, kLongAgo);
}

}  // namespace

std::optional<wire::Write> DatedBySilence(const wire::Write& write, const Replicator& log,
                                          Lane& lane, bool spans_groups) {
  const auto is_reached = [&](const std::string& node) {
    return std::ranges::count(write.unreached, node) == 0;
  };
  // A port of release 0.4 does not say when.
  const std::optional<wire::Silence>& silence = write.silence.value;
  const Instant now = lane.loop.now();
  const bool had_quorums =
      !silence || log.former_sets().QuorumsPassSince(
                      now + Between(lane.key_uses.clock().At(now), silence->began), is_reached);
  if (!spans_groups && had_quorums && log.state().votes().QuorumPasses(is_reached))
    return std::nullopt;

  wire::Write dated = write;
  const Duration overdue = silence ? Between(silence->due, write.deadline) : kLongAgo;
  if (overdue > 0ns)
    dated.overdue_us.value = std::max<uint64_t>(write.overdue_us.value, overdue / 1us + 1);
  return dated;
}

}  // namespace weir::owner
