#pragma once

#include <optional>
#include <vector>

#include "compute/owner/key_span.h"
#include "compute/owner/uses/use.h"
#include "compute/owner/uses/use_memory.h"
#include "protocol/topology/route.h"

namespace weir::owner {

// What a lane's UseMemory does not tell of a range's keys: uses of whole intervals, and those at
// earlier owners. It holds for the next epoch too, and for both parts of a split, unless another
// lane has served them in between.
class PastUses {
 public:
  // The lane that may still know what was used before the range came here.
  using Source = wire::UseSource;

  // Other lanes may have served the keys until `time`, as was worked out at `now`.
  static PastUses AfterOtherOwner(Instant time, Instant now, std::optional<Source> source);
  // The same, for keys that are joined to it.
  void NoteOtherOwner(Instant time, Instant now);
  void NoteKeys(Instant time, Sender sender) { any_.Note(time, sender); }
  // The lane's memory gets the prefix that all the keys share, as if that were a key.
  void NoteInterval(const KeySpan& keys, Instant time, Sender sender, UseMemory& memory);

  // Of any key, at any owner.
  const Use& any() const { return any_; }
  Instant used_at() const { return any_.last(); }
  // A pause before this may have made the times from other owners too early.
  Instant worked_out_at() const { return worked_out_at_; }
  // A result before `since` says only that there was no such use since.
  Instant LastNotBy(const KeySpan& keys, Sender sender, Instant since,
                    const UseMemory& memory) const;

  const std::optional<Source>& source() const { return source_; }
  // Whether it could show that no other sender has used some key since then.
  bool SourceMayTell(Sender sender, Instant since) const;
  // The last answer to the range's next owner. `rest` is from the lane's UseMemory.
  void Export(Use rest, Instant now, wire::RecallUses::Reply& reply) const;
  void ImportIntervals(const wire::RecallUses::Reply& reply, Instant now);
  // Once earlier owners have told of all uses from `since` on, but for those in `rest`.
  void EndRecall(const Use& rest, Instant since);
  void DropSource() { source_.reset(); }

 private:
  struct Interval {
    Use use;
    KeptKeySpan span;
  };

  void AddToHulls(const Interval& interval);
  // No interval that has one of the keys was used later.
  Instant LastOfPrefixes(const KeySpan& keys, Sender sender, Instant since,
                         const UseMemory& memory) const;

  Use any_;        // Of any key.
  Use floor_;      // Of all keys.
  Use inherited_;  // Likewise, at the source and before it.
  std::optional<Source> source_;
  Instant known_since_ = Instant::max();  // The source has told of the uses from then on.
  Instant worked_out_at_ = Instant::min();
  Use any_interval_;
  std::vector<Interval> intervals_;  // The latest, as a ring.
  size_t oldest_interval_ = 0;
  std::vector<Interval> hulls_;  // Around all earlier ones, by their starts.
  uint64_t prefix_sizes_ = 0;    // A bit for each size of prefix that was noted.
};

}  // namespace weir::owner
