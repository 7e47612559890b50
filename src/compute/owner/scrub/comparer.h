#pragma once

#include <map>
#include <span>

#include "compute/owner/replication/replicator.h"
#include "protocol/wire/digest_calls.h"

namespace weir::owner {

// Compares a range's replicas, one page of keys at a time and all keys once in their scrub period.
//
// What a read sees depends on its position alone. So the members must give the same digest at the
// commit point, whatever each has flushed or merged. They are asked in turn, and the first one's
// page sets the keys. One that does not answer soon is left out.
//
// Each replica is told what was found of its rows, and keeps that: see wire::Credence. Keys that
// any of them has as disputed are compared again every few seconds. A page of those that still
// differs is cut smaller and smaller, so that only the rows that differ stay disputed. They are
// also compared as each open snapshot sees them, which a later write does not mend.
class Comparer {
 public:
  Comparer(Lane& lane, Replicator& log);

  // Among the range's present keys and members, as those last told.
  std::vector<wire::Difference> differences() const;

 private:
  struct Comparison {
    Position at = 0;
    Bounds keys;
    bool is_repeat = false;           // Of disputed keys.
    std::vector<Position> positions;  // `at`, and those of the snapshots that count.
    std::vector<const Follower*> unasked;
    std::vector<const Follower*> answered;
    std::vector<wire::Ticket> tickets;  // Under which they did.
    std::vector<wire::Digest::Reply> digests;
    bool differs = false;
    size_t untold_count = 0;  // Of the findings against those copies.
  };

  void After(Duration delay, Task step);
  void ExchangeNotes();
  void Hear(const std::string& node, const wire::NoteComparison::Reply& reply);
  void AwaitTurn();
  Duration Pause() const;
  // The first that lie in the range, from that key on.
  std::optional<Bounds> DisputedFrom(const std::string& key) const;
  void Begin();
  void AskNextMember();
  void AskWhenReady(const Follower& follower, Instant deadline);
  void ReadPage(const Follower& follower, size_t position_index, const Bounds& rest, uint64_t sum);
  void TellFindings();
  void LogDifference(std::span<const wire::JudgeRows::Finding> findings) const;
  void End();
  void EndRepeat();

  Lane& lane_;
  Replicator& log_;
  wire::ComparisonNote note_;
  Duration period_{};  // The longest of the replicas'; 0 until one has answered.
  uint64_t bytes_ = 0;
  Instant page_due_;
  std::map<std::string, std::vector<Bounds>> disputed_;  // By node.
  size_t unheard_count_ = 0;                             // In the last exchange of notes.
  Instant repeat_due_;
  std::string repeat_from_;
  size_t repeat_page_size_ = lane_.options.comparison_page_size;
  Comparison comparison_;
  Task step_;
  io::Timer timer_{lane_.loop, [this] { std::exchange(step_, nullptr)(); }};
  Lifetime calls_;
};

}  // namespace weir::owner
