#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string_view>

namespace weir::client {

// The unresolved writes of a group whose chain has several branches, so that other parties need not
// queue behind a load. Writes with a key or a party in common still keep their order: they share a
// branch, or else the later is not sent until the earlier is resolved.
class Fork {
 public:
  using Branch = uint32_t;  // The chain from before the fork is 0.
  using Serial = uint64_t;  // Rises in the order of issue.
  // Hashes of a write's party and keys. A collision only makes a write wait.
  using Tags = absl::InlinedVector<uint64_t, 2>;

  // Steps that are gone, very many or a range delete count as having all keys.
  static Tags TagsOf(uint64_t party, std::string_view encoded_steps);

  // The oldest branch with a write that a new one must follow, so that such writes come together.
  std::optional<Branch> BranchFor(const Tags& tags) const;
  Branch newest_branch() const { return newest_branch_; }
  Branch AddBranch() { return ++newest_branch_; }

  void Add(Serial serial, Branch branch, Tags tags);
  void Remove(Serial serial);
  bool empty() const { return members_.empty(); }

  // Requires that the writes ahead of it in its own branch have been sent.
  bool AwaitsOtherBranch(Serial serial) const;

 private:
  struct Member {
    Branch branch = 0;
    Tags tags;
  };

  // Of the last write with the tag before that one.
  std::optional<Branch> BranchBefore(uint64_t tag, Serial serial) const;

  absl::btree_map<Serial, Member> members_;
  absl::btree_map<std::pair<uint64_t, Serial>, Branch> by_tag_;
  Branch newest_branch_ = 0;
};

}  // namespace weir::client
