#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <string>
#include <vector>

#include "common/base/kept_bytes.h"
#include "compute/owner/transactions/demand.h"
#include "compute/owner/writes/transaction.h"

namespace weir::owner {

// A transaction across groups as its home sees it: the steps by group, and what the other groups
// have told of their keys. The home is the group of the first step, and the others are its parts.
//
// A part only locks and reads. The home evaluates all steps, and hands each part the result.
class Spread {
 public:
  // Requires valid operations. It keeps a copy.
  explicit Spread(std::string_view operations);
  Spread(const Spread&) = delete;
  Spread& operator=(const Spread&) = delete;

  std::string_view operations() const { return operations_; }
  std::span<const Operation> steps() const { return steps_; }
  std::span<const Operation> home_steps() const { return std::span(by_group_).first(edges_[0]); }

  size_t part_count() const { return edges_.size() - 1; }
  std::string_view KeyOf(size_t part) const { return StepsOf(part).front().key; }
  // The operations of its Prepare.
  void PutPrepare(size_t part, Buffer& out) const;
  // False unless they are just the keys that the part was to read.
  [[nodiscard]] bool TakeVote(size_t part, std::string_view keys);

  // The rest requires all votes.
  const Values& values() const { return values_; }
  bool has_deadlines() const;
  // The operations of its Finish, given the effect of all steps at that time.
  void PutFinish(size_t part, const Effect& effect, TimeSpan now, Buffer& out) const;
  // Must come before that.
  static void SortMutations(Effect& effect);
  // Leaves only the home's mutations.
  void DropParts(Effect& effect) const;

 private:
  std::span<const Operation> StepsOf(size_t part) const {
    return std::span(by_group_).subspan(edges_[part], edges_[part + 1] - edges_[part]);
  }

  KeptBytes<320> bytes_;
  std::string_view operations_;
  std::vector<Operation> steps_;
  // The home's, and then each part's as that gets them. The groups end at the edges.
  std::vector<Operation> by_group_;
  absl::InlinedVector<uint32_t, 4> edges_;
  bool may_skip_ = false;
  Values values_;
};

// Whether a part or a home can take the call, which has these steps.
bool IsValid(const wire::IntentCall& call, std::span<const Operation> steps);

// At a part: adds to a wire::Vote's keys those that the steps read. A value is gone if the range's
// time has reached its deadline. Whether it has passed otherwise is for the home to say.
void PutVote(std::span<const Operation> steps, const Values& values, const Demand& demand,
             Watches& watches, UnixMs logged_time, Buffer& out);

}  // namespace weir::owner
