#pragma once

// Whether a range may be taken over, and from which log. Owners act on this, and the status
// reports it. model/range.pml checks the rules.

#include <map>
#include <set>

#include "protocol/quorum/standing.h"

namespace weir::quorum {

using Names = std::vector<std::string>;

struct Evidence {
  std::map<std::string, Copy> copies;  // Of the nodes that have answered.
  std::set<std::string> declared_lost;
  Names replicas;       // As last heard of. They matter only if no copy has a log.
  log::Rank committed;  // No log below this may be adopted.
};

struct Verdict {
  enum class Kind : uint8_t {
    // A majority votes. It shares a member with every majority that committed a record.
    kVoters,
    // All members answer, and none is known to have lost writes. One may have, unnoticed, but every
    // committed record was on two.
    kAll,
    // The same, but one is known to have. Nothing restores a removal mark that was lost with it, so
    // the others may be what is left of a range that has moved or was joined away.
    kAllButLost,
    // It cannot be decided without some of the silent members.
    kSilent,
    // Every copy of a committed record may be gone.
    kClosed,
  };

  bool adoptable() const { return kind < Kind::kSilent; }
  // Those that are lost whatever an operator says.
  size_t surely_lost_count() const { return lost.size() - unvouched.size(); }

  Kind kind = Kind::kSilent;
  // The node with the log to adopt, or else with the best one. Empty if none has a log.
  std::string best;
  // The members of the set at the end of that log, by how they count.
  Names voters;
  Names restarted;
  Names lost;       // They may have lost writes, or are silent and declared lost.
  Names unvouched;  // Those of the lost that an operator's word would make restarted.
  Names silent;
  // If it is adoptable, the members on whose answers that rests.
  Names basis;
};

// A log may be adopted if it is the best of a basis in the very set with which it ends.
Verdict Decide(const Evidence& evidence);

// Whether a take-over must ask the basis of an adoptable verdict again before it goes on.
//
// A member may have answered, lost its disk and the promise with it, and then helped an earlier
// epoch to commit. It can only have been let back in with the knowledge of another member of any
// majority. Either that one's log names the new boot id, which voids the old reply, or it was
// fenced for a take-over. So there is no need if a majority votes whose logs all end in the adopted
// log's epoch, and who had promised no later one.
bool NeedsRecheck(const Evidence& evidence, const Verdict& verdict);

// Whether it must also hear each witness that the best log names, unless that is declared lost.
// Both members that held a record may have gone back, and a note then shows it.
inline bool NeedsWitnesses(const Verdict& verdict) {
  return verdict.adoptable() && verdict.kind != Verdict::Kind::kVoters;
}

// The one of those nodes that has the best log; empty if none has a log.
std::string BestOf(const Evidence& evidence, const Names& nodes);

// What a verdict of kAllButLost must also wait for. Any later home of the range's keys has two
// copies, so of the memory nodes that are not declared lost, all but one must have been asked.
inline bool HeardEnough(size_t silent_node_count) { return silent_node_count <= 1; }

}  // namespace weir::quorum
