#pragma once

#include <map>

#include "compute/owner/replication/replicator.h"
#include "protocol/wire/digest_calls.h"

namespace weir::owner {

// Compares a range's replicas, one page of keys at a time and all keys once in their scrub period.
//
// What a read sees depends on its position alone. So the members must give the same digest at the
// commit point, whatever each has flushed or merged. They are asked in turn, and the first one's
// page sets the keys. One that does not answer soon is left out.
//
// Keys that differed are compared again every few seconds, until they agree.
class Comparer {
 public:
  Comparer(Lane& lane, Replicator& log);

  // Among the range's present keys and members.
  std::vector<wire::Difference> differences() const;

 private:
  struct Comparison {
    Position at = 0;
    Bounds keys;
    bool is_repeat = false;  // Of the first difference.
    std::vector<const Follower*> unasked;
    std::map<std::string, uint64_t> digests;
  };

  void After(Duration delay, Task step);
  void ExchangeNotes();
  void Hear(const wire::NoteComparison::Reply& reply);
  void AwaitTurn();
  Duration Pause() const;
  void Begin();
  void AskNextMember();
  void AskWhenReady(const Follower& follower, Instant deadline);
  void ReadPage(const Follower& follower, const Bounds& rest, uint64_t sum);
  void End();
  void Record(const Comparison& comparison);

  Lane& lane_;
  Replicator& log_;
  wire::ComparisonNote note_;
  Duration period_{};  // The longest of the replicas'; 0 until one has answered.
  uint64_t bytes_ = 0;
  Instant page_due_;
  Instant repeat_due_;
  Comparison comparison_;
  Task step_;
  io::Timer timer_{lane_.loop, [this] { std::exchange(step_, nullptr)(); }};
  Lifetime calls_;
};

}  // namespace weir::owner
