#include "compute/owner/takeover/search.h"

#include "common/base/counter.h"
#include "protocol/quorum/verdict.h"

namespace weir::owner {
namespace {

constexpr Duration kPatience = 500ms;

Counter searches("weir_owner_searches_total",
                 "Times that all memory nodes were asked for a later home of some keys");

}  // namespace

Search::Search(Lane& lane, Bounds keys, std::vector<std::string> required, Visit visit, Done done)
    : keys_(std::move(keys)),
      required_(std::move(required)),
      awaited_(lane.directory.MemoryNodes()),
      visit_(std::move(visit)),
      done_(std::move(done)),
      patience_(lane.loop, [this] { EndIfDue(); }) {
  searches.Add();
  Ask(lane);
}

Search::Search(Lane& lane, std::set<std::string> nodes, Bounds keys, Visit visit, Done done)
    : keys_(std::move(keys)),
      awaited_(std::move(nodes)),
      visit_(std::move(visit)),
      done_(std::move(done)),
      patience_(lane.loop, [this] { EndIfDue(); }) {
  Ask(lane);
}

void Search::Ask(Lane& lane) {
  std::erase_if(awaited_, [&](const std::string& node) { return lane.directory.IsLost(node); });
  awaited_.insert(required_.begin(), required_.end());
  unheard_ = awaited_;
  patience_.After(kPatience);
  for (const std::string& node : awaited_) {
    lane.PeerNamed(node).AskInventory(
        keys_, lifetime_.Guard([this, node](const auto* inventory) { OnAnswer(node, inventory); }));
  }
}

void Search::OnAnswer(const std::string& node, const IndexedInventory* inventory) {
  if (inventory != nullptr) {
    for (const wire::ReplicaSummary* copy : inventory->CopiesOf(keys_)) visit_(node, *copy);
    unheard_.erase(node);
  }
  awaited_.erase(node);
  EndIfDue();
}

void Search::EndIfDue() {
  const auto awaited = [&](const std::string& node) { return awaited_.contains(node); };
  if (patience_.armed() ? !awaited_.empty() : std::ranges::any_of(required_, awaited)) return;
  lifetime_.Renew();
  patience_.Cancel();
  const auto unheard = [&](const std::string& node) { return unheard_.contains(node); };
  if (quorum::HeardEnough(unheard_.size()) && std::ranges::none_of(required_, unheard)) {
    unheard_.clear();
  }
  std::exchange(done_, nullptr)(std::move(unheard_));
}

}  // namespace weir::owner
