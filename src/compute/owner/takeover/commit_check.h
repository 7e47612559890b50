#pragma once

#include <map>
#include <set>

#include "compute/owner/lane.h"

namespace weir::owner {

// Finds out whether a range could commit a record now, which takes three copies, or a quorum and
// a witness or etcd. A take-over or a split that cannot commit ends the reads that the present
// owner serves.
//
// It decides only what is worth trying. So unless it is for a move, it also passes if it cannot
// tell, as no quorum answers.
class CommitCheck {
 public:
  // A fail-over goes by the replicas' last marks, and the others wait for new ones.
  enum class Step : uint8_t { kMove, kSplit, kFailOver };
  // May destroy the check.
  using Done = absl::AnyInvocable<void(bool passed)>;

  static constexpr std::string_view kObstacle =
      "it reaches neither three copies, nor two and a witness or etcd";

  CommitCheck(Lane& lane, Descriptor range, Step step, Done done);

  // Whether it has lasted too long for requests to wait for it.
  bool drags_on() const;

 private:
  struct Replica {
    std::optional<bool> answers;  // By its last ping that has ended.
    bool marks = false;
    bool pinging = false;
    bool marking = false;
    bool listing = false;
  };

  void Ping(const std::string& node, Replica& replica);
  void AskForMark(const std::string& node, Replica& replica);
  void AskForWitnesses(const std::string& node, Replica& replica);
  void TryWitness(const std::string& node);
  void AskAgain();
  bool Passes() const;
  void Decide();
  void End(bool passed);

  Lane& lane_;
  const Descriptor range_;
  const Step step_;
  Done done_;
  const Instant began_ = lane_.loop.now();
  std::map<std::string, Replica> replicas_;
  std::set<std::string> tried_witnesses_;  // Those that have not failed.
  bool has_witness_ = false;
  io::Timer timer_{lane_.loop, [this] { AskAgain(); }};
  Lifetime lifetime_;
};

}  // namespace weir::owner
