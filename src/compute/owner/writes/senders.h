#pragma once

#include "compute/owner/writes/sessions.h"

namespace weir::owner {

// The sessions that have uncommitted writes in one range's log. Once such a session may have
// ended, its users take the next read to tell whether their writes landed.
class Senders {
 public:
  Senders(io::Loop& loop, Sessions& sessions) : loop_(loop), sessions_(sessions) {
    sessions.Enlist(*this);
  }
  Senders(const Senders&) = delete;
  Senders& operator=(const Senders&) = delete;
  ~Senders() { sessions_.Delist(*this); }

  // The write has committed once the commit point reaches `mark`.
  void Add(const wire::Write& write, Position mark) {
    if (write.lease_period != lease::kNoLeasePeriod) AddSession(write, mark);
  }
  void OnCommit(Position commit);
  bool empty() const { return senders_.empty(); }
  bool Contains(Sessions::Key key) const { return senders_.contains(key); }
  // Whether any may have ended by now.
  bool AnyFenced();

 private:
  struct Sender {
    Position mark = 0;
    Instant live_until;
  };

  void AddSession(const wire::Write& write, Position mark);
  void HeedPauses();

  io::Loop& loop_;
  Sessions& sessions_;
  absl::flat_hash_map<Sessions::Key, Sender> senders_;
  uint64_t pause_count_ = 0;
  Instant all_live_until_ = Instant::max();  // At the least.
};

}  // namespace weir::owner
