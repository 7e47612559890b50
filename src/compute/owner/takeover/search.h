#pragma once

#include <set>

#include "compute/owner/lane.h"

namespace weir::owner {

// Shows every copy of some keys, in any range, that the memory nodes hold.
//
// Whatever has committed is on two nodes. So the search is complete if at most one is unheard,
// besides those that were declared lost. Time decides only how long it waits for that one.
class Search {
 public:
  using Visit = absl::AnyInvocable<void(const std::string& node, const wire::ReplicaSummary&)>;
  // `missing` is empty if it is complete, and else names the unheard. May destroy the search.
  using Done = absl::AnyInvocable<void(std::set<std::string> missing)>;

  // It is not complete without all of the `required` nodes.
  Search(Lane& lane, Bounds keys, std::vector<std::string> required, Visit visit, Done done);
  // Asks only these nodes, so it shows nothing of the others' copies.
  Search(Lane& lane, std::set<std::string> nodes, Bounds keys, Visit visit, Done done);

 private:
  void Ask(Lane& lane);
  void OnAnswer(const std::string& node, const IndexedInventory* inventory);
  void EndIfDue();

  const Bounds keys_;
  const std::vector<std::string> required_;
  std::set<std::string> awaited_;
  std::set<std::string> unheard_;  // Also those whose call has failed.
  Visit visit_;
  Done done_;
  io::Timer patience_;
  Lifetime lifetime_;
};

}  // namespace weir::owner
