#include "client/feed/feed_poll.h"

#include <absl/container/flat_hash_set.h>

#include "client/reads/snapshot.h"

namespace weir::client {

void FeedPoll::Start(Purpose purpose) {
  purpose_ = purpose;
  failed_ = false;
  heads_.clear();
  ends_.clear();
  edges_ = wire::EdgesOf(interval_, interval_);
  const std::string first = LeadingKey(interval_, /*reverse=*/false);
  std::vector<std::string> keys;
  absl::flat_hash_set<std::pair<std::string_view, uint32_t>> lanes;
  reads_.locator().routes().Visit(interval_, [&](const std::string& edge, const Route& route) {
    if (lanes.emplace(route.owner.node, route.owner.lane).second) {
      keys.push_back(std::max(edge, first));
    }
  });
  if (keys.empty()) return WalkFrom(first);
  for (const std::string& key : keys) Ask(key);
}

void FeedPoll::Ask(const std::string& key) {
  ++unanswered_count_;
  reads_.Ask(key, wire::PollFeed{.interval = interval_, .purpose = purpose_},
             lifetime_.Guard([this](const auto& result, Link* /*link*/) {
               Note(result);
               failed_ = failed_ || !result.ok();
               if (--unanswered_count_ > 0) return;
               edges_ == 0 || failed_ ? on_done_() : WalkFrom(LeadingKey(interval_, false));
             }));
}

void FeedPoll::Note(const rpc::Result<wire::PollFeed::Reply>& result) {
  if (result.code == rpc::Code::kDenied) denial_ = result.detail;
  edges_ ^= result.reply.edges;
  for (const auto& [stream, commit, mark] : result.reply.heads) {
    wire::FeedPlace& head = heads_[stream];
    if (commit >= head.position) head = {.stream = stream, .position = commit, .mark = mark};
  }
}

void FeedPoll::WalkFrom(std::string key) {
  for (auto met = ends_.find(key); met != ends_.end(); met = ends_.find(key)) {
    key = met->second;
    if (key.empty() || !interval_.Contains(key)) return on_done_();
  }
  reads_.Ask(key, wire::PollFeed{.interval = interval_, .purpose = purpose_, .wants_routes = true},
             lifetime_.Guard([this, key](const auto& result, Link* /*link*/) {
               Note(result);
               for (const Route& route : result.reply.routes) {
                 const Bounds& bounds = route.range.bounds;
                 const std::string& start = bounds.Contains(key) ? key : bounds.start;
                 // The lane may have lost the range unawares.
                 const RouteMap::Entry known = reads_.locator().routes().Find(start);
                 if (bounds.empty() || (start != key && known && known->epoch > route.epoch))
                   continue;
                 reads_.locator().Confirm(start, route);
                 ends_[start] = bounds.end;
               }
               ends_.contains(key) ? WalkFrom(key) : on_done_();
             }));
}

}  // namespace weir::client
