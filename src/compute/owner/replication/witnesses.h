#pragma once

#include <list>

#include "compute/owner/lane.h"

namespace weir::owner {

class Replicator;

// The owner's dealings with the witnesses that serve one range. Any one's note takes the place of
// the third copy, so one that is slow or dead delays nothing.
//
// A witness counts from when the record that adds it has committed, until the record that retires
// it is appended. So every log that lacks what it helps to commit names it.
class Witnesses {
 public:
  Witnesses(Lane& lane, Replicator& log);

  // To be called whenever the log's list has changed.
  void Update();
  // Has all that count note what a quorum holds. Returns whether any may be expected to do so soon.
  bool Ask();

  // How far their notes let the log commit.
  Position Noted() const;

 private:
  struct Witness {
    Peer& peer;
    Position since = 0;
    Position asked = 0;
    Position noted = 0;
    size_t pending_count = 0;
    bool refuses = false;
    // It forgets its promise when it restarts. So it counts only once a quorum has confirmed this
    // owner, in a round that began after its boot id was known.
    uint64_t boot_id = 0;
    uint64_t met_round = 0;
    Lifetime calls;
  };

  bool Counts(const Witness& witness) const;
  void Meet(Witness& witness);
  void Send(Witness& witness, Position position);

  Lane& lane_;
  Replicator& log_;
  std::list<Witness> serving_;
  io::Timer timer_;
};

}  // namespace weir::owner
