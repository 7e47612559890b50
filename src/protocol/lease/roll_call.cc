#include "protocol/lease/roll_call.h"

#include "protocol/topology/votes.h"

namespace weir::lease {
namespace {

// As for a commit. It matters while no range is known, or none is in reach.
constexpr int kAnswerCountMin = 2;
// Until a node has been silent for so long, a contact waits for it.
constexpr Duration kPatience = 60ms;

}  // namespace

void RollCall::SetReplicaSets(const std::set<std::vector<std::string>>& sets) {
  sets_.clear();
  for (auto& [name, node] : nodes_) node.holds_replicas = false;
  for (const std::vector<std::string>& members : sets) {
    const Votes votes = Votes::Presumed(members);
    ReplicaSet& set = sets_.emplace_back(ReplicaSet{.needed = votes.needed()});
    for (const std::string& member : members) {
      Nodes::value_type& entry = *nodes_.try_emplace(member).first;
      entry.second.holds_replicas = true;
      set.votes.emplace_back(&entry, votes.Of(member));
    }
  }
}

bool RollCall::HoldsReplicas(const std::string& node) const {
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() && entry->second.holds_replicas;
}

void RollCall::OnAsked(const std::string& node, Instant asked) {
  Instant& owes_since = nodes_[node].owes_since;
  owes_since = std::min(owes_since, asked);
}

std::optional<Contact> RollCall::OnAnswer(const std::string& node, Instant asked) {
  Node& state = nodes_[node];
  state.answered = std::max(state.answered, asked);
  state.owes_since = Instant::max();
  const bool was_missed = std::ranges::binary_search(last_.unreached, node);
  if (asked <= (was_missed ? complete_at_ : last_.at)) return std::nullopt;
  std::optional<Contact> contact = ContactAt(asked);
  if (!contact) return std::nullopt;
  if (contact->unreached.empty()) complete_at_ = asked;
  last_ = *contact;
  return contact;
}

std::optional<Contact> RollCall::ContactAt(Instant asked) const {
  const auto has_answered = [asked](const auto& entry) { return entry.second.answered >= asked; };
  if (std::ranges::count_if(nodes_, has_answered) < kAnswerCountMin) return std::nullopt;
  std::set<std::string_view> unreached;
  bool reaches_any = sets_.empty();
  for (const ReplicaSet& set : sets_) {
    size_t count = 0;
    for (const auto& [member, votes] : set.votes) count += has_answered(*member) ? votes : 0;
    if (count >= set.needed) {
      reaches_any = true;
      continue;
    }
    for (const auto& [member, votes] : set.votes) {
      if (has_answered(*member)) continue;
      if (member->second.owes_since > asked - kPatience) return std::nullopt;
      unreached.insert(member->first);
    }
  }
  return Contact{asked, {unreached.begin(), unreached.end()}, !reaches_any};
}

}  // namespace weir::lease
