#pragma once

#include <algorithm>
#include <span>
#include <string>

namespace weir {

// Which members of a replica set are a quorum: those that have most of its votes.
//
// Each has one vote, except in a swap. The set then has four members: first the two that stay, and
// then the one that leaves and the one that comes. The first two have two votes each. So a quorum
// is a majority of both the old set and the new, and the zone of the other two may fail.
class Votes {
 public:
  static constexpr size_t kSwapSize = 4;

  Votes(std::span<const std::string> members, bool swapping)
      : members_(members), swapping_(swapping) {}
  // Of a route, which does not say whether its four members are in a swap. They nearly always are.
  // This may decide only what is worth trying.
  static Votes Presumed(std::span<const std::string> members) {
    return {members, members.size() == kSwapSize};
  }

  // Whether the next set must have it too.
  bool Stays(const std::string& member) const {
    return swapping_ && (member == members_[0] || member == members_[1]);
  }
  size_t Of(const std::string& member) const { return Stays(member) ? 2 : 1; }
  size_t needed() const { return (members_.size() + (swapping_ ? 2 : 0)) / 2 + 1; }

  // Whether the members that pass are a quorum.
  template <class Test>
  bool QuorumPasses(Test test) const {
    size_t count = 0;
    for (const std::string& member : members_) count += test(member) ? Of(member) : 0;
    return count >= needed();
  }
  bool IsQuorum(std::span<const std::string> nodes) const {
    return QuorumPasses(
        [&](const std::string& member) { return std::ranges::find(nodes, member) != nodes.end(); });
  }

 private:
  std::span<const std::string> members_;
  bool swapping_;
};

}  // namespace weir
