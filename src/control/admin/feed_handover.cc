#include "control/admin/feed_handover.h"

#include <fmt/core.h>

#include "common/base/hash.h"
#include "control/admin/console.h"

namespace weir::control {
namespace {

using wire::LogExtent;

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

std::map<std::string, Coverage> CoverageOf(const LogExtents& files) {
  std::map<std::string, Coverage> nodes;
  for (const auto& [node, extents] : files) {
    Coverage& coverage = nodes[node];
    for (const LogExtent& extent : extents) coverage.Add(extent);
  }
  return nodes;
}

struct Listing {
  NodeClient& nodes;
  absl::AnyInvocable<void(FeedLogs)> done;
  FeedLogs logs;
  size_t unanswered_count = 1;

  void CountDown() {
    if (--unanswered_count == 0) done(std::move(logs));
  }
};

void ListPages(const std::shared_ptr<Listing>& listing, const io::Endpoint& endpoint,
               LogExtents& group, uint64_t after) {
  listing->nodes.Call(endpoint, wire::ListLogFiles{after}, [=, &group](const auto& result) {
    const wire::ListLogFiles::Reply& page = result.reply;
    if (!result.ok()) {
      group.erase(endpoint.node);
      listing->logs.silent.insert(endpoint.node);
      return listing->CountDown();
    }
    if (page.has_unstored) listing->logs.storing.insert(endpoint.node);
    std::ranges::copy(page.extents, std::back_inserter(group[endpoint.node]));
    page.extents.empty() ? listing->CountDown() : ListPages(listing, endpoint, group, page.last);
  });
}

}  // namespace

FeedDisks FindFeedDisks(const ClusterState& state, const Survey& survey) {
  FeedDisks disks;
  for (const auto& [node, answer] : survey.inventories) {
    if (!state.IsLost(node) && answer.reply && answer.reply->disk_trouble.empty())
      disks[node] = answer.reply->continuity.disk_id;
  }
  return disks;
}

std::string DigestOf(const FeedDisks& disks) {
  uint64_t digest = 0;
  for (const auto& [node, id] : disks) digest = Hash(node, digest ^ id);
  return fmt::format("{:016x}", digest);
}

bool FeedLogs::NarrowTo(const FeedDisks& disks) {
  if (std::ranges::any_of(silent, [&](const auto& node) { return disks.contains(node); }))
    return false;
  std::erase_if(staying, [&](const auto& entry) { return !disks.contains(entry.first); });
  return true;
}

size_t FeedLogs::CountOwed(const std::string& node) const {
  const auto files = draining.find(node);
  if (files == draining.end()) return 1;
  size_t count = storing.count(node);
  const std::map<std::string, Coverage> others = CoverageOf(staying);
  for (const LogExtent& extent : files->second) {
    const size_t holder_count = std::ranges::count_if(
        others, [&](const auto& other) { return other.second.Missing(extent) == 0; });
    count += holder_count < wire::kReplicaCount ? 1 : 0;
  }
  return count;
}

void ListFeedLogs(NodeClient& nodes, const ClusterState& state, const Survey& survey,
                  absl::AnyInvocable<void(FeedLogs)> done) {
  const auto listing = std::make_shared<Listing>(Listing{nodes, std::move(done)});
  FeedLogs& logs = listing->logs;
  for (const auto& [name, member] : state.members) {
    if (member.role != Role::kMemory || member.lost) continue;
    if (survey.inventories.contains(name) && !survey.Answers(name)) {
      logs.silent.insert(name);
      continue;
    }
    ++listing->unanswered_count;
    ListPages(listing, NodeClient::EndpointOf(member),
              state.IsDraining(name) ? logs.draining : logs.staying, /*after=*/0);
  }
  listing->CountDown();
}

FeedLogs ListFeedLogs(Console& console) {
  std::optional<FeedLogs> logs;
  console.loop().RefreshClock();
  ListFeedLogs(console.node_client(), console.state(), console.survey(),
               [&](FeedLogs listed) { logs = std::move(listed); });
  while (!logs) console.loop().Turn(1s);
  return *std::move(logs);
}

// Some files always seem short, so only the planner can say that a repair is over.
size_t CountFeedRepairs(Console& console) {
  const FeedDisks disks = FindFeedDisks(console.state(), console.survey());
  if (console.state().feed_disks == DigestOf(disks)) return 0;
  FeedLogs logs = ListFeedLogs(console);
  if (!logs.NarrowTo(disks)) return SIZE_MAX;
  LogExtents sources = logs.draining;
  sources.insert(logs.staying.begin(), logs.staying.end());
  size_t count = 0;
  for (const auto& [node, copies] : PlanFeedHandover(sources, logs.staying)) count += copies.size();
  return count;
}

FeedCopies PlanFeedHandover(const LogExtents& sources, const LogExtents& staying) {
  std::map<std::string, Coverage> nodes = CoverageOf(staying);
  const auto choose = [&](const LogExtent& extent) {
    size_t holder_count = 0;
    auto best = nodes.end();
    std::pair<uint64_t, uint64_t> best_rank;
    for (auto it = nodes.begin(); it != nodes.end(); ++it) {
      const std::pair rank(it->second.Missing(extent), UINT64_MAX - it->second.size());
      holder_count += rank.first == 0 ? 1 : 0;
      if (rank.first > 0 && rank > best_rank) std::tie(best, best_rank) = std::pair(it, rank);
    }
    return holder_count < wire::kReplicaCount ? best : nodes.end();
  };
  FeedCopies plan;
  for (const auto& [source, extents] : sources) {
    for (const LogExtent& extent : extents) {
      for (auto node = choose(extent); node != nodes.end(); node = choose(extent)) {
        node->second.Add(extent);
        plan[node->first].push_back({source, extent});
      }
    }
  }
  return plan;
}

}  // namespace weir::control
