#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/lease/contact.h"

namespace weir::lease {

// Turns the memory nodes' answers to a compute node's questions into Contacts. No fixed number of
// answers would do: any two nodes that are missing may be taking a range's writes elsewhere.
class RollCall {
 public:
  void SetReplicaSets(const std::set<std::vector<std::string>>& sets);
  bool HoldsReplicas(const std::string& node) const;

  void OnAsked(const std::string& node, Instant asked);
  // Returns what follows from it, if that is news.
  std::optional<Contact> OnAnswer(const std::string& node, Instant asked);

 private:
  struct Node {
    Instant answered = Instant::min();    // When the last question that it answered was asked.
    Instant owes_since = Instant::max();  // The first question since its last answer.
    bool holds_replicas = false;
  };
  using Nodes = std::map<std::string, Node>;

  struct ReplicaSet {
    std::vector<std::pair<const Nodes::value_type*, size_t>> votes;
    size_t needed = 0;
  };

  std::optional<Contact> ContactAt(Instant asked) const;

  Nodes nodes_;
  std::vector<ReplicaSet> sets_;
  Instant complete_at_ = Instant::min();  // Of the last contact without exceptions.
  Contact last_{Instant::min()};
};

}  // namespace weir::lease
