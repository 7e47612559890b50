#include "protocol/quorum/latest_copy.h"

#include <map>
#include <set>

#include "protocol/log/history.h"

namespace weir::quorum {
namespace {

log::Rank RankOf(const wire::ReplicaSummary& copy) {
  return IsBeingFounded(copy) ? log::Rank{copy.applied_epoch, copy.applied}
                              : log::Rank{copy.logged_epoch, copy.logged_end};
}

const std::string& JoinEndOf(const wire::ReplicaSummary& copy) {
  return copy.join_end ? *copy.join_end : copy.logged().bounds.end;
}

auto OrderOfLogs(const NodeCopy& copy) {
  return std::tuple(RankOf(*copy.summary), copy.trouble.empty(), !copy.summary->credence.outvoted,
                    copy.summary->credence.disputed.empty(), copy.summary->damage.empty());
}

// A key passes to another range by a join or a recovery, which raises `joined`, or by a split,
// which raises the first key. Epochs do not tell, as a sealed range may be taken after its join.
auto OrderOfRanges(const NodeCopy& held, std::string_view key) {
  const wire::ReplicaSummary& copy = *held.summary;
  // A join that is not applied may have been overruled, so it counts only for the keys it brings.
  const Descriptor& range =
      copy.route.range.bounds.Contains(key) ? copy.route.range : copy.logged();
  // Release 0.1.0 logged no join for most recoveries.
  const bool serves = copy.sealed == 0 && copy.logged().bounds.Contains(key);
  const Epoch served = serves ? std::min(copy.applied_epoch, copy.settled_epoch) : 0;
  return std::tuple(std::max(range.joined, served) / kEpochLeap, range.joined,
                    std::string_view(range.bounds.start), OrderOfLogs(held));
}

}  // namespace

Bounds KeysOf(const wire::ReplicaSummary& copy) {
  const Bounds& applied = copy.route.range.bounds;
  return applied.EndsBefore(JoinEndOf(copy)) ? Bounds{applied.start, JoinEndOf(copy)} : applied;
}

// A damaged or failed copy counts too. It may be mended, and only the operator may give it up.
bool HasOrphanedJoin(const wire::ReplicaSummary& copy, std::string_view sealed_start, Epoch sealed,
                     Epoch joined_below) {
  const Descriptor& logged = copy.logged();
  return logged.joined > sealed && RecoveredBetween(logged.joined, joined_below) &&
         logged.bounds.start < sealed_start && KeysOf(copy).Contains(sealed_start);
}

const NodeCopy* LatestCopy(std::span<const NodeCopy> copies, std::string_view key) {
  std::map<RangeId, const NodeCopy*> best;
  for (const NodeCopy& copy : copies) {
    if (!KeysOf(*copy.summary).Contains(key)) continue;
    const NodeCopy*& known = best[copy.range()];
    if (known == nullptr || OrderOfLogs(copy) > OrderOfLogs(*known)) known = &copy;
  }
  const NodeCopy* latest = nullptr;
  for (const auto& [range, copy] : best) {
    if (IsBeingFounded(*copy->summary)) continue;
    if (latest == nullptr || OrderOfRanges(*copy, key) > OrderOfRanges(*latest, key)) latest = copy;
  }
  // Its source may be gone. One that was founded empty is no copy of anything.
  for (const auto& [range, copy] : best) {
    if (!IsBeingFounded(*copy->summary) || copy->summary->applied == 0) continue;
    if (latest == nullptr || RankOf(*copy->summary) > RankOf(*latest->summary)) latest = copy;
  }
  return latest;
}

std::vector<Part> DivideByLatestCopy(std::span<const NodeCopy> copies, const Bounds& keys) {
  std::set<std::string> edges = {keys.start};
  for (const NodeCopy& copy : copies) {
    const Bounds& applied = copy.summary->route.range.bounds;
    edges.insert(
        {applied.start, applied.end, copy.summary->logged().bounds.end, JoinEndOf(*copy.summary)});
  }
  std::vector<Part> parts;
  for (const std::string& edge : edges) {
    if (!keys.Contains(edge)) continue;
    const NodeCopy* latest = LatestCopy(copies, edge);
    if (!parts.empty() && parts.back().latest == latest) {
      // One tree cannot have both a join's rows and older keys beyond them.
      const wire::ReplicaSummary* copy = latest != nullptr ? latest->summary : nullptr;
      const bool joins = copy != nullptr && copy->logged().joined != copy->route.range.joined;
      if (!joins || JoinEndOf(*copy) != edge) continue;
    }
    if (!parts.empty()) parts.back().keys.end = edge;
    parts.push_back({{edge, keys.end}, latest});
  }
  return parts;
}

}  // namespace weir::quorum
