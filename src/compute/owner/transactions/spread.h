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
// Only its own range's logged time ends a key. So a part logs its time before it votes, and again
// before it frees a key that has expired by the decision.
class Spread {
 public:
  // Requires valid steps, and the operations that they were decoded from. It keeps a copy.
  Spread(std::string_view operations, std::span<const Operation> steps);
  Spread(const Spread&) = delete;
  Spread& operator=(const Spread&) = delete;

  std::string_view operations() const { return operations_; }
  std::span<const Operation> steps() const { return std::span(steps_).first(step_count_); }
  std::span<const Operation> home_steps() const { return std::span(steps_).subspan(step_count_); }

  // See wire::Write. Its Finishes pass that on.
  void set_sent_at(UnixMs sent_at) { sent_at_ = sent_at; }

  size_t part_count() const { return parts_.size(); }
  std::string_view KeyOf(size_t part) const { return StepsOf(part).front()->key; }
  // The operations of its Prepare.
  void PutPrepare(size_t part, Buffer& out) const;
  // Two steps that name its lowest and its highest key.
  void PutEnds(size_t part, Buffer& out) const;
  // False unless they are just the keys that the part was to read.
  [[nodiscard]] bool TakeVote(size_t part, const wire::Vote& vote);

  // The rest requires all votes.
  const Values& values() const { return values_; }
  bool has_deadlines() const { return has_deadlines_; }
  // How far the deadlines that have passed by `now` lie beyond the times of their parts' votes.
  UnixMs LeadOverParts(TimeSpan now) const;
  // Whether the time of a part is past a deadline that the effect sets there, and that the home has
  // yet to reach.
  bool EndsAtOnce(const Effect& effect, TimeSpan clocks) const;
  // The operations of its Finish, given the effect of all steps at that time. If keys have expired
  // since the vote, a kExpire comes first, with the time that the part must log. The value of an
  // addition is the one in the vote: see log::Intents::ValueOf().
  void PutFinish(size_t part, const Effect& effect, TimeSpan now, Buffer& out) const;
  // Must come before that.
  static void SortMutations(Effect& effect);
  // Leaves only the home's mutations.
  void DropParts(Effect& effect) const;

 private:
  // Where its own end in `by_part_` and in `values_`. They begin where those before it end.
  struct Part {
    uint16_t steps_end = 0;
    uint16_t values_end = 0;
    UnixMs time = 0;  // Of its vote.
  };

  // Of its keys that the part found alive. 0 if none has passed.
  UnixMs LastPassedDeadline(size_t part, TimeSpan now) const;
  Part Before(size_t part) const { return part == 0 ? Part{} : parts_[part - 1]; }
  std::span<const Operation* const> StepsOf(size_t part) const {
    return {by_part_.data() + Before(part).steps_end, by_part_.data() + parts_[part].steps_end};
  }
  template <class Entry>
  std::span<Entry> ValuesOf(size_t part, std::span<Entry> all) const {
    return all.first(parts_[part].values_end).subspan(Before(part).values_end);
  }

  std::string_view operations_;
  std::vector<Operation> steps_;  // All, and then the home's again.
  uint32_t step_count_ = 0;
  bool may_skip_ = false;
  UnixMs sent_at_ = 0;
  bool has_deadlines_ = false;
  absl::InlinedVector<Part, 4> parts_;
  absl::InlinedVector<const Operation*, 4> by_part_;
  Values values_;
  KeptBytes<224> bytes_;
};

// Whether a part or a home can take the call, which has these steps.
bool IsValid(const wire::IntentCall& call, std::span<const Operation> steps);

// At a part: adds to a wire::Vote's keys those that the steps read. A value is gone if the range's
// time has reached its deadline.
void PutVote(std::span<const Operation> steps, const Values& values, const Demand& demand,
             Watches& watches, UnixMs logged_time, Buffer& out);

// Of a Finish's transaction. A last step that does nothing has it.
inline UnixMs SentAtIn(std::span<const Operation> steps) {
  return steps.back().kind == Operation::Kind::kRead ? steps.back().watch : 0;
}

}  // namespace weir::owner
