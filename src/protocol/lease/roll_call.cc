#include "protocol/lease/roll_call.h"

#include <algorithm>

namespace weir::lease {
namespace {

// As for a commit. It matters while no range is known, or none is in reach.
constexpr int kAnswerCountMin = 2;
// Until a node has been silent for so long, a contact waits for it. That is one question, so the
// other ranges are covered well before the lease runs out.
constexpr Duration kPatience = 20ms;
// The same for a node that no known set needs.
constexpr Duration kOthersPatience = 250ms;

}  // namespace

bool RollCall::Node::IsSilentAt(Instant asked) const { return owes_since <= asked - kPatience; }

// A node that is gone for good takes nothing back, so its word stands only while its peers agree.
bool RollCall::ReplicaSet::CountsAt(Instant asked) const {
  return routed || missed_at || std::ranges::all_of(members, &Member::names_set) ||
         std::ranges::any_of(members, [asked](const Member& member) {
           return member.names_set && !member.node->second.IsSilentAt(asked);
         });
}

template <class Test>
bool RollCall::ReplicaSet::QuorumPasses(Test test) const {
  const auto count = std::ranges::count_if(members, test, &Member::node);
  return count > std::ssize(members) / 2 && count + 1 >= std::ssize(members);
}

bool RollCall::ReplicaSet::HasQuorumAt(Instant asked) const {
  return QuorumPasses([asked](const auto* node) { return node->second.answered >= asked; });
}

template <class Test>
void RollCall::ForgetMissedIf(Test is_settled) {
  bool forgot_any = false;
  for (auto& [members, set] : sets_) {
    if (!set.missed_at || !is_settled(set)) continue;
    set.missed_at.reset();
    forgot_any = true;
  }
  if (forgot_any) DropUnusedSets();
}

void RollCall::ForgetMissedBefore(Instant time) {
  ForgetMissedIf([time](const ReplicaSet& set) { return *set.missed_at < time; });
}

void RollCall::SetReplicaSets(const std::set<Members>& sets) {
  for (auto& [members, set] : sets_) set.routed = false;
  for (const Members& members : sets) SetOf(members).routed = true;
  DropUnusedSets();
}

void RollCall::OnNamed(const std::string& node, const std::vector<Members>& sets) {
  const auto mark = [&node](ReplicaSet& set, bool names_set) {
    for (Member& member : set.members) {
      if (member.node->first == node) member.names_set = names_set;
    }
  };
  for (auto& [members, set] : sets_) mark(set, false);
  for (const Members& members : sets) mark(SetOf(members), true);
  DropUnusedSets();
}

RollCall::ReplicaSet& RollCall::SetOf(const Members& members) {
  const auto [entry, is_new] = sets_.try_emplace(members);
  ReplicaSet& set = entry->second;
  if (!is_new) return set;
  for (const std::string& name : members) {
    Nodes::value_type& node = *nodes_.try_emplace(name).first;
    ++node.second.set_count;
    set.members.push_back({&node});
  }
  return set;
}

void RollCall::DropUnusedSets() {
  std::erase_if(sets_, [](const auto& entry) {
    const ReplicaSet& set = entry.second;
    if (set.routed || set.missed_at || std::ranges::any_of(set.members, &Member::names_set))
      return false;
    for (const Member& member : set.members) --member.node->second.set_count;
    return true;
  });
}

bool RollCall::HoldsReplicas(const std::string& node) const {
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() && entry->second.set_count > 0;
}

bool RollCall::IsStrandedWith(const std::set<std::string>& nodes) const {
  bool knows_any = false;
  for (const auto& [members, set] : sets_) {
    if (!set.routed) continue;
    if (set.QuorumPasses([&](const auto* node) { return nodes.contains(node->first); }))
      return false;
    knows_any = true;
  }
  return knows_any;
}

void RollCall::Forget(const std::string& node) {
  if (!HoldsReplicas(node)) nodes_.erase(node);
}

void RollCall::OnAsked(const std::string& node, Instant asked) {
  Instant& owes_since = nodes_[node].owes_since;
  owes_since = std::min(owes_since, asked);
}

void RollCall::OnHeard(const std::string& node) {
  if (const auto entry = nodes_.find(node); entry != nodes_.end())
    entry->second.owes_since = Instant::max();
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
  ForgetMissedIf([](const ReplicaSet& set) { return set.HasQuorumAt(*set.missed_at); });
  return contact;
}

std::optional<Contact> RollCall::ContactAt(Instant asked) const {
  const auto has_answered = [asked](const auto& entry) { return entry.second.answered >= asked; };
  if (std::ranges::count_if(nodes_, has_answered) < kAnswerCountMin) return std::nullopt;
  std::set<std::string_view> needed;
  bool knows_any = false;
  bool reaches_any = false;
  for (const auto& [members, set] : sets_) {
    knows_any = knows_any || set.routed;
    const bool has_quorum = set.HasQuorumAt(asked);
    reaches_any = reaches_any || (set.routed && has_quorum);
    if (has_quorum || !set.CountsAt(asked)) continue;
    for (const Member& member : set.members) {
      if (has_answered(*member.node)) continue;
      if (!member.node->second.IsSilentAt(asked)) return std::nullopt;
      needed.insert(member.node->first);
    }
  }
  if (needed.empty()) return Contact{asked};
  Contact contact{.at = asked, .stranded = knows_any && !reaches_any};
  // A range that is out of reach may be moving to any of the others.
  for (const auto& [name, node] : nodes_) {
    const bool is_away =
        node.answered == Instant::min() || node.owes_since <= asked - kOthersPatience;
    if (is_away || needed.contains(name)) contact.unreached.push_back(name);
  }
  return contact;
}

}  // namespace weir::lease
