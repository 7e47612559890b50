#include "compute/planner/feed_keeper.h"

#include <spdlog/spdlog.h>

#include "control/view/cluster_view.h"

namespace weir::control {
namespace {

using rpc::Code;

constexpr Duration kRest = 1s;
constexpr Duration kRestAfterGivingUp = 15s;
constexpr Duration kCopyTimeout = 2min;
constexpr size_t kCopyCountMax = 4;  // At once. Each goes at the pace of its node's other copies.

}  // namespace

void FeedKeeper::Look(const ClusterState& state, const Survey& survey) {
  if (listing_ || !copying_.empty()) return;
  NoteDisks(state, survey);
  const bool draining = std::ranges::any_of(state.members, [&](const auto& entry) {
    return entry.second.role == Role::kMemory && state.IsDraining(entry.first);
  });
  if (!repairing_ && !draining) return nodes_.reset();
  if (loop_.now() < rests_until_) return;
  if (!nodes_) nodes_.emplace(loop_);
  members_ = state.members;
  listing_ = true;
  ListFeedLogs(*nodes_, state, survey, [this](FeedLogs logs) { Plan(std::move(logs)); });
}

std::optional<std::string> FeedKeeper::RepairedDisks() const {
  if (repairing_ || disks_.empty()) return std::nullopt;
  return DigestOf(disks_);
}

// A repair waits until each range has its three copies again, as the log is short up to there.
void FeedKeeper::NoteDisks(const ClusterState& state, const Survey& survey) {
  FeedDisks disks = FindFeedDisks(state, survey);
  if (disks.empty() || disks == disks_) return;
  const auto is_short = [&](const RangeView& view) {
    const size_t count = std::ranges::count_if(
        view.CaughtUp(), [&](const std::string& node) { return disks.contains(node); });
    return count < kReplicaCount;
  };
  if (std::ranges::any_of(ClusterView::Draw(state, survey).ranges, is_short)) return;
  disks_ = std::move(disks);
  repairing_ = true;
  due_.reset();
  try_counts_.clear();
  rests_until_ = {};
}

LogExtents FeedKeeper::FilesToRepair(LogExtents files) {
  const bool is_first = !due_;
  if (is_first) due_.emplace();
  for (auto& source : files) {
    std::erase_if(source.second, [&](const wire::LogExtent& extent) {
      const FileKey key = KeyOf({source.first, extent});
      if (is_first) due_->insert(key);
      return !due_->contains(key);
    });
  }
  return files;
}

void FeedKeeper::Plan(FeedLogs logs) {
  listing_ = false;
  rests_until_ = loop_.now() + kRest;
  // The files of a node that is just restarting would all seem short.
  const bool repairs = repairing_ && logs.NarrowTo(disks_);
  LogExtents sources = logs.draining;
  if (repairs) {
    sources.insert(logs.staying.begin(), logs.staying.end());
    sources = FilesToRepair(std::move(sources));
  }
  const bool any_is_short = !PlanFeedHandover(sources, logs.staying).empty();
  for (auto& source : sources) {
    std::erase_if(source.second, [&](const wire::LogExtent& extent) {
      const auto tries = try_counts_.find(KeyOf({source.first, extent}));
      return tries != try_counts_.end() && tries->second >= kReplicaCount;
    });
  }
  plan_ = any_is_short ? PlanFeedHandover(sources, logs.staying) : FeedCopies();
  if (!plan_.empty()) return CopyMore();
  try_counts_.clear();
  if (any_is_short) rests_until_ = loop_.now() + kRestAfterGivingUp;
  if (repairs) repairing_ = false;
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
}

void FeedKeeper::OnCopied(const std::string& node, const FeedCopy& copy, Code code,
                          std::string_view detail) {
  copying_.erase(node);
  const bool is_refused = code == Code::kDamaged || code == Code::kTooLarge;
  if (code != Code::kOk) {
    spdlog::debug("{} did not copy a file of the change feed from {}: {}", node, copy.source,
                  detail);
  }
  if (code == Code::kOk || code == Code::kExpired || is_refused) {
    ++try_counts_[KeyOf(copy)];  // A node that is short of room may soon drop even a good copy.
  } else {
    plan_[node].clear();
  }
  CopyMore();
}

}  // namespace weir::control
