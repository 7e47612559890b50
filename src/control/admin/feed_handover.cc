#include "control/admin/feed_handover.h"

#include <fmt/core.h>

#include "common/base/check.h"

namespace weir::control {
namespace {

using wire::LogExtent;

constexpr Duration kStoringPatience = 20s;
constexpr Duration kCopyTimeout = 10min;
constexpr size_t kCopyCountMax = 4;  // At once. Each goes at the pace of its node's other copies.

// The positions that one node has of each stream.
class Coverage {
 public:
  void Add(LogExtent extent) {
    std::map<Position, Position>& ends = streams_[extent.stream];
    size_ += Missing(extent);
    for (auto it = ends.upper_bound(extent.end); it != ends.begin(); it = ends.erase(it)) {
      if ((--it)->second < extent.start) break;
      extent.start = std::min(extent.start, it->first);
      extent.end = std::max(extent.end, it->second);
    }
    ends[extent.start] = extent.end;
  }

  uint64_t Missing(const LogExtent& extent) const {
    uint64_t missing = extent.end - extent.start;
    const auto stream = streams_.find(extent.stream);
    if (stream == streams_.end()) return missing;
    for (auto it = stream->second.lower_bound(extent.end); it != stream->second.begin();) {
      if ((--it)->second <= extent.start) break;
      missing -= std::min(extent.end, it->second) - std::max(extent.start, it->first);
    }
    return missing;
  }

  uint64_t size() const { return size_; }

 private:
  std::map<log::StreamId, std::map<Position, Position>> streams_;
  uint64_t size_ = 0;
};

class Handover {
 public:
  Handover(const Access& access, const ClusterState& state)
      : state_(state), loop_(io::EventLoop::Create(access.credentials)), client_(*loop_) {}

  // With `await_all`, it first waits until the node has stored all that it keeps.
  absl::Status List(const std::string& node, bool await_all, std::vector<LogExtent>& extents) {
    const Instant deadline = Now() + kStoringPatience;
    for (uint64_t after = 0;;) {
      std::optional<absl::StatusOr<wire::ListLogFiles::Reply>> answer;
      loop_->RefreshClock();
      client_.Call(EndpointOf(node), wire::ListLogFiles{after}, [&](const auto& result) {
        answer = result.reply;
        if (!result.ok()) answer = Failure(node, result.detail);
      });
      while (!answer) loop_->Turn(1s);
      WEIR_TRY(answer->status());
      const wire::ListLogFiles::Reply& page = **answer;
      if (await_all && page.has_unstored) {
        if (Now() > deadline) return Failure(node, "it has yet to write some of it");
        loop_->Turn(50ms);
        continue;
      }
      if (page.extents.empty()) return absl::OkStatus();
      extents.insert(extents.end(), page.extents.begin(), page.extents.end());
      after = page.last;
    }
  }

  // Returns how many files were left out, as damaged or for lack of room.
  absl::StatusOr<size_t> Copy(const std::string& source, LogExtents plan) {
    absl::Status outcome;
    size_t left_out_count = 0;
    std::set<std::string> busy;
    while (true) {
      for (auto& [node, extents] : plan) {
        if (!outcome.ok() || busy.size() == kCopyCountMax) break;
        if (extents.empty() || !busy.insert(node).second) continue;
        const auto done = [&, node = node](const auto& result) {
          busy.erase(node);
          if (result.code == rpc::Code::kDamaged || result.code == rpc::Code::kTooLarge) {
            ++left_out_count;
          } else if (!result.ok() && result.code != rpc::Code::kExpired) {
            outcome = Failure(node, result.detail);
          }
        };
        client_.Call(EndpointOf(node),
                     wire::CopyLogFile{extents.back(), source, EndpointOf(source).address}, done,
                     kCopyTimeout);
        extents.pop_back();
      }
      if (busy.empty()) break;
      loop_->Turn(1s);
    }
    WEIR_TRY(outcome);
    return left_out_count;
  }

 private:
  io::Endpoint EndpointOf(const std::string& node) const {
    return NodeClient::EndpointOf(state_.members.at(node));
  }
  static absl::Status Failure(const std::string& node, std::string_view why) {
    return absl::UnavailableError(fmt::format(
        "the change feed's log is not yet handed over, as {} failed: {}; run the command again",
        node, why));
  }

  const ClusterState& state_;
  const std::unique_ptr<io::EventLoop> loop_;
  NodeClient client_;
};

}  // namespace

LogExtents PlanFeedHandover(const std::vector<LogExtent>& leaving, const LogExtents& others) {
  std::map<std::string, Coverage> nodes;
  for (const auto& [node, extents] : others) {
    Coverage& coverage = nodes[node];
    for (const LogExtent& extent : extents) coverage.Add(extent);
  }
  LogExtents plan;
  for (const LogExtent& extent : leaving) {
    size_t holder_count = 0;
    auto best = nodes.end();
    std::pair<uint64_t, uint64_t> best_rank;
    for (auto it = nodes.begin(); it != nodes.end(); ++it) {
      const std::pair rank(it->second.Missing(extent), UINT64_MAX - it->second.size());
      holder_count += rank.first == 0 ? 1 : 0;
      if (rank.first > 0 && rank > best_rank) std::tie(best, best_rank) = std::pair(it, rank);
    }
    if (holder_count >= wire::kReplicaCount || best == nodes.end()) continue;
    best->second.Add(extent);
    plan[best->first].push_back(extent);
  }
  return plan;
}

absl::Status HandOverFeedLog(const Access& access, const Console& console, const std::string& node,
                             Tell tell) {
  Handover handover(access, console.state());
  std::vector<LogExtent> leaving;
  WEIR_TRY(handover.List(node, /*await_all=*/true, leaving));
  if (leaving.empty()) return absl::OkStatus();
  tell("Handing over the log that it keeps for the change feed.");
  // Each round adds one copy, and the other two may be on nodes that are being drained as well.
  for (size_t round = 0; round < wire::kReplicaCount; ++round) {
    LogExtents others;
    for (const auto& [name, answer] : console.survey().inventories) {
      if (!answer.reply || console.state().IsDraining(name)) continue;
      WEIR_TRY(handover.List(name, /*await_all=*/false, others[name]));
    }
    const absl::StatusOr<size_t> left_out = handover.Copy(node, PlanFeedHandover(leaving, others));
    WEIR_TRY(left_out.status());
    if (*left_out > 0 && round + 1 == wire::kReplicaCount) {
      tell(fmt::format("{} of its files were damaged or found no room, and have fewer copies now.",
                       *left_out));
    }
  }
  return absl::OkStatus();
}

}  // namespace weir::control
