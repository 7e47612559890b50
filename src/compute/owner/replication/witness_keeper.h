#pragma once

#include "compute/owner/lane.h"

namespace weir::owner {

class Replicator;

// Keeps a range's list of witnesses as ChooseWitnesses() has it, among the nodes that answer this
// lane. It needs neither etcd nor a planner. To replace one takes three records, each after the
// last has committed, and writes flow between them:
//
//   the new one is added -> the old one is retired -> the old one is struck from the list
//
// A successor that has missed the second record may still commit through the old one. That is why
// the record goes on naming it. Its note may outlast all three: see quorum::SpentNotes.
class WitnessKeeper {
 public:
  WitnessKeeper(Lane& lane, Replicator& log);

  // Something has changed, so it looks again soon, and then less and less often.
  void Hurry();

 private:
  void Look();
  std::vector<std::string> Wanted(const log::Witnesses& named);
  log::Witnesses NextStep(const log::Witnesses& named);

  Lane& lane_;
  Replicator& log_;
  Duration pause_;
  io::Timer timer_;
};

}  // namespace weir::owner
