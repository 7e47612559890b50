#pragma once

#include "compute/owner/takeover/search.h"
#include "protocol/quorum/freeing.h"

namespace weir::owner {

// Gathers what quorum::Freeing needs, for as long as it exists:
//
//   the keys' owners are confirmed -> the memory nodes show their copies -> if there are enough
//   later ones, those read their files -> the first two steps are repeated
//
// The first two steps are a survey. Surveys follow each other at growing pauses, and nothing that
// an earlier one saw counts.
class FreeingCheck {
 public:
  // `on_news` runs when a survey has learned more or has ended. It may destroy this object.
  // Owners are confirmed only for left-over copies, from the first of `keys` on.
  // If such a copy's node is known, it asks only that `holder` and the owners' replicas.
  FreeingCheck(Lane& lane, quorum::Purpose purpose, Bounds keys, Task on_news,
               std::string holder = {});

  // Asks for what is missing, if the answer is no.
  bool Allows(const quorum::Freeing& freeing, bool urgent = false);
  // Ends the pause between two surveys.
  void Hurry();

  // Of the current survey. In key order, and up to the first key that no owner has confirmed.
  const std::vector<Route>& confirmed() const { return confirmed_; }
  // Those with any of the keys.
  const std::vector<quorum::SeenCopy>& copies() const { return copies_; }
  // Whether it has ended. It may have missed silent nodes.
  bool surveyed() const { return surveyed_; }
  bool reading() const { return !asked_.empty(); }

 private:
  void Survey();
  void Confirm(const std::string& key);
  void OnConfirmed(const std::string& key, const rpc::Result<Route>& result);
  void ListCopies();
  void Verify(const quorum::CopyPart& part, bool urgent);

  Lane& lane_;
  const quorum::Purpose purpose_;
  const std::string holder_;
  Bounds keys_;
  std::vector<Route> confirmed_;
  std::vector<quorum::SeenCopy> copies_;
  bool surveyed_ = false;
  Duration pause_;

  std::set<quorum::CopyPart> asked_;
  std::set<quorum::CopyPart> verified_;
  Instant last_read_at_;
  std::set<quorum::CopyPart> counted_;  // Those that were verified before this survey began.

  std::map<std::pair<std::string, uint32_t>, rpc::Caller> owners_;
  std::optional<Search> search_;
  io::Timer next_survey_;
  io::Timer owner_patience_;
  io::Timer news_;
  Lifetime confirming_;
  Lifetime lifetime_;
};

}  // namespace weir::owner
