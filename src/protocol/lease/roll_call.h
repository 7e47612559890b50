#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/lease/contact.h"

namespace weir::lease {

// Turns the memory nodes' answers to a compute node's questions into Contacts. No fixed number of
// answers would do: any two nodes that are missing may be taking a range's writes elsewhere. A
// quorum is all but one here, as a set does not say whether it is in a swap.
//
// A route may be out of date, so the sets that the memory nodes name count too. Quorums of
// successive sets overlap, and each set is applied by a quorum before the next is logged. So a
// quorum of an old set names a later one. If those copies are gone, their nodes say which set they
// had last. A node that has forgotten that gives all memory nodes as the set, and all but one of
// those have a quorum of any.
class RollCall {
 public:
  using Members = std::vector<std::string>;

  // Those of all known routes.
  void SetReplicaSets(const std::set<Members>& sets);
  // Those of all that node's copies.
  void OnNamed(const std::string& node, const std::vector<Members>& sets);
  // The last set of a copy that was freed unseen. It counts until a quorum of it has answered, and
  // so named the next.
  void OnMissed(const Members& members, Instant now) { SetOf(members).missed_at = now; }
  // For those that the routes have since made up for.
  void ForgetMissedBefore(Instant time);
  bool HoldsReplicas(const std::string& node) const;
  // Whether some range is known, and none has a quorum among those nodes.
  bool IsStrandedWith(const std::set<std::string>& nodes) const;

  void OnAsked(const std::string& node, Instant asked);
  // It is gone for good, and no longer counts as unreached unless a set names it.
  void Forget(const std::string& node);
  // It has answered some other question.
  void OnHeard(const std::string& node);
  // Returns what follows from it, if that is news.
  std::optional<Contact> OnAnswer(const std::string& node, Instant asked);

 private:
  struct Node {
    bool IsSilentAt(Instant asked) const;

    Instant answered = Instant::min();    // When the last question that it answered was asked.
    Instant owes_since = Instant::max();  // The first question since its last answer.
    size_t set_count = 0;
  };
  using Nodes = std::map<std::string, Node>;

  struct Member {
    Nodes::value_type* node = nullptr;
    bool names_set = false;
  };

  struct ReplicaSet {
    bool CountsAt(Instant asked) const;
    template <class Test>
    bool QuorumPasses(Test test) const;
    bool HasQuorumAt(Instant asked) const;

    std::vector<Member> members;
    bool routed = false;
    std::optional<Instant> missed_at;
  };

  ReplicaSet& SetOf(const Members& members);
  void DropUnusedSets();
  template <class Test>
  void ForgetMissedIf(Test is_settled);
  std::optional<Contact> ContactAt(Instant asked) const;

  Nodes nodes_;
  std::map<Members, ReplicaSet> sets_;
  Instant complete_at_ = Instant::min();  // Of the last contact without exceptions.
  Contact last_{Instant::min()};
};

}  // namespace weir::lease
