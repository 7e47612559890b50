#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "common/base/types.h"
#include "protocol/topology/votes.h"

namespace weir {

// The last few replica sets that a range has had under one owner, before its present one.
class SetHistory {
 public:
  explicit SetHistory(Instant began) : known_since_(began) {}

  // That was the set until now.
  void Retire(std::vector<std::string> members, bool swapping, Instant now) {
    sets_.push_back({std::move(members), swapping, now});
    if (sets_.size() <= kSetCountMax) return;
    known_since_ = sets_.front().until;
    sets_.erase(sets_.begin());
  }

  // Whether the members that pass have been a quorum of each since then. False if that is unknown.
  template <class Test>
  bool QuorumsPassSince(Instant time, Test test) const {
    return time >= known_since_ && std::ranges::all_of(sets_, [&](const Set& set) {
             return set.until < time || Votes(set.members, set.swapping).QuorumPasses(test);
           });
  }

 private:
  struct Set {
    std::vector<std::string> members;
    bool swapping = false;
    Instant until;
  };

  static constexpr size_t kSetCountMax = 8;

  Instant known_since_;
  std::vector<Set> sets_;
};

}  // namespace weir
