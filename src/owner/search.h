#pragma once

#include <set>

#include "owner/lane.h"

namespace weir::owner {

// Shows every copy of any range that the memory nodes hold, as far as they answer in time.
class Search {
 public:
  using Visit = absl::AnyInvocable<void(const std::string& node, const wire::ReplicaSummary&)>;
  // `complete` is false if a required node failed to answer. May destroy the search.
  using Done = absl::AnyInvocable<void(bool complete)>;

  // It waits for the `required` nodes however long they take.
  Search(Lane& lane, const std::vector<std::string>& required, Visit visit, Done done);

 private:
  void OnAnswer(const std::string& node, const rpc::Result<wire::Inventory::Reply>& result);
  void End(bool complete);

  std::set<std::string> required_;  // Of those that have yet to answer.
  std::set<std::string> awaited_;
  Visit visit_;
  Done done_;
  io::Timer patience_;
  Lifetime lifetime_;
};

}  // namespace weir::owner
