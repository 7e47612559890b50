#include "owner/search.h"

#include "base/counter.h"

namespace weir::owner {
namespace {

constexpr Duration kPatience = 500ms;

Counter searches("weir_owner_searches_total",
                 "Take-overs that asked all memory nodes, as a replica had lost data");

}  // namespace

Search::Search(Lane& lane, const std::vector<std::string>& required, Visit visit, Done done)
    : required_(required.begin(), required.end()),
      awaited_(lane.directory.MemoryNodes()),
      visit_(std::move(visit)),
      done_(std::move(done)),
      patience_(lane.loop, [this] {
        awaited_ = required_;
        if (awaited_.empty()) End(/*complete=*/true);
      }) {
  searches.Add();
  awaited_.insert(required.begin(), required.end());
  patience_.After(kPatience);
  for (const std::string& node : awaited_) {
    lane.PeerNamed(node).AskInventory(
        lifetime_.Guard([this, node](const auto& result) { OnAnswer(node, result); }));
  }
}

void Search::OnAnswer(const std::string& node, const rpc::Result<wire::Inventory::Reply>& result) {
  if (required_.erase(node) > 0 && !result.ok()) return End(/*complete=*/false);
  for (const wire::ReplicaSummary& copy : result.reply.replicas) visit_(node, copy);
  awaited_.erase(node);
  if (awaited_.empty()) End(/*complete=*/true);
}

void Search::End(bool complete) {
  lifetime_.Renew();
  patience_.Cancel();
  std::exchange(done_, nullptr)(complete);
}

}  // namespace weir::owner
