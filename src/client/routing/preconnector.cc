#include "client/routing/preconnector.h"

namespace weir::client {

void Preconnector::Watch() {
  if (loop_.now() < next_question_) return;
  std::vector<Link*> answering;
  for (auto& [lane_id, link] : links_.all()) {
    if (link.caller().connected() && !link.suspect() && !asked_.contains(&link)) {
      answering.push_back(&link);
    }
  }
  if (answering.empty()) return;
  next_question_ = loop_.now() + wire::Roster::kPeriod;
  Link& link = *answering[loop_.Random() % answering.size()];
  asked_.insert(&link);
  link.line().Aside(wire::Roster{}, [this, &link](const auto& result) {
    asked_.erase(&link);
    if (!result.ok()) return;
    level_ = std::max(level_, result.reply.level.value);
    Greet(result.reply.nodes);
  });
}

void Preconnector::Greet(const std::vector<RunningNode>& nodes) {
  const bool is_first = runs_.empty();
  for (const RunningNode& node : nodes) {
    links_.To(node.address, 0);
    const bool is_new = std::exchange(runs_[node.address], node.run) != node.run && !is_first;
    for (uint32_t lane = 0; lane < node.lane_count; ++lane) {
      const auto known = links_.all().find({node.address, lane});
      if (is_new || (known != links_.all().end() && known->second.lapsed())) {
        links_.To(node.address, lane).Connect();
      }
    }
  }
}

}  // namespace weir::client
