#include "compute/planner/feed_keeper.h"

#include <spdlog/spdlog.h>

#include "control/view/cluster_view.h"

namespace weir::control {
namespace {

using rpc::Code;

// The status of release 0.5 wants each file whole on three nodes, and not just each position.
constexpr uint32_t kPositionsLevel = 4;

constexpr Duration kRest = 1s;
// After a pass that found nothing to copy, it rests this many times as long as that took.
constexpr int kIdleRestFactor = 50;
constexpr Duration kIdleRestMin = 5s;
constexpr Duration kIdleRestMax = 1min;
constexpr Duration kCopyTimeout = 2min;
constexpr size_t kCopyCountMax = 4;  // At once. Each goes at the pace of its node's other copies.

bool HasShortRange(const ClusterState& state, const Survey& survey, const FeedDisks& disks) {
  return std::ranges::any_of(ClusterView::Draw(state, survey).ranges, [&](const RangeView& view) {
    const size_t count = std::ranges::count_if(
        view.CaughtUp(), [&](const std::string& node) { return disks.contains(node); });
    return count < kReplicaCount;
  });
}

}  // namespace

// The files of a node that is just restarting would all seem short, and ranges come first.
void FeedKeeper::NoteDisks(const ClusterState& state, const Survey& survey) {
  FeedDisks disks = FindFeedDisks(state, survey);
  if (disks.empty()) return;  // Few surveys take inventories.
  awaits_ranges_ = disks != disks_ && HasShortRange(state, survey, disks);
  if (awaits_ranges_ || disks == disks_) return;
  disks_ = std::move(disks);
  is_repaired_ = false;
  damaged_.clear();
  rests_until_ = {};
}

void FeedKeeper::Look(const ClusterState& state, const Survey& survey) {
  if (listing_since_ || !copying_.empty()) return;
  NoteDisks(state, survey);
  const bool draining = std::ranges::any_of(state.members, [&](const auto& entry) {
    return entry.second.role == Role::kMemory && state.IsDraining(entry.first);
  });
  const Instant now = loop_.ExactNow();
  if (draining) rests_until_ = std::min(rests_until_, now + kRest);
  if (now < rests_until_) return;
  is_whole_ = !awaits_ranges_ && (!is_repaired_ || RepairsAlways(state));
  if (!is_whole_ && !draining) return nodes_.reset();
  if (!nodes_) nodes_.emplace(loop_);
  members_ = state.members;
  listing_since_ = now;
  const bool may_go_back = !state.record || state.record->level < kPositionsLevel;
  const FeedListing kind = draining || !is_repaired_ || wants_files_ || may_go_back
                               ? FeedListing::kFiles
                               : FeedListing::kMerged;
  ListFeedLogs(*nodes_, state, survey, kind,
               [this, kind](FeedLogs logs) { Plan(std::move(logs), kind); });
}

std::optional<std::string> FeedKeeper::RepairedDisks() const {
  return is_repaired_ ? std::optional(DigestOf(disks_)) : std::nullopt;
}

void FeedKeeper::Plan(FeedLogs logs, FeedListing kind) {
  is_whole_ = is_whole_ && logs.NarrowTo(disks_);
  wants_files_ = is_whole_ && logs.HasShortPositions();
  LogExtents sources;
  if (kind == FeedListing::kFiles) sources = is_whole_ ? logs.AllFiles() : logs.draining;
  for (auto& source : sources) {
    std::erase_if(source.second, [&](const wire::LogExtent& extent) {
      return damaged_.contains(KeyOf({source.first, extent}));
    });
  }
  plan_ = PlanFeedCopies(sources, logs).copies;
  const Instant now = loop_.ExactNow();
  const Duration took = now - *std::exchange(listing_since_, std::nullopt);
  const bool is_idle = is_whole_ && plan_.empty() && (kind == FeedListing::kFiles || !wants_files_);
  rests_until_ =
      now + (is_idle ? std::clamp(kIdleRestFactor * took, kIdleRestMin, kIdleRestMax) : kRest);
  CopyMore();
}

void FeedKeeper::CopyMore() {
  for (auto& [node, copies] : plan_) {
    if (copying_.size() == kCopyCountMax) return;
    if (copies.empty() || !copying_.insert(node).second) continue;
    const FeedCopy copy = std::move(copies.back());
    copies.pop_back();
    nodes_->Call(
        NodeClient::EndpointOf(members_.at(node)),
        wire::CopyLogFile{copy.extent, copy.source, members_.at(copy.source).address},
        [this, node = node, copy](const auto& result) {
          OnCopied(node, copy, result.code, result.detail);
        },
        kCopyTimeout);
  }
  if (copying_.empty() && is_whole_) is_repaired_ = true;
}

void FeedKeeper::OnCopied(const std::string& node, const FeedCopy& copy, Code code,
                          std::string_view detail) {
  copying_.erase(node);
  if (code != Code::kOk) {
    spdlog::debug("{} did not copy a file of the change feed from {}: {}", node, copy.source,
                  detail);
  }
  if (code == Code::kDamaged) {
    damaged_.insert(KeyOf(copy));
    is_whole_ = false;
  } else if (code != Code::kOk && code != Code::kExpired && code != Code::kTooLarge) {
    plan_[node].clear();
    is_whole_ = false;
  }
  CopyMore();
}

}  // namespace weir::control
