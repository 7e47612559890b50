#pragma once

#include <optional>
#include <vector>

#include "log/range_state.h"
#include "owner/lane.h"
#include "wire/owner_calls.h"
#include "wire/replica_calls.h"

namespace weir::owner {

// An epoch that this lane has won, and the log that it must continue.
struct Adoption {
  Epoch epoch = 0;
  log::RangeState state;
  Position commit = 0;  // Known to be committed.
  // For each replica in the descriptor, its reply to the fence if the take-over rests on it.
  std::vector<std::optional<wire::Fence::Reply>> fenced;
};

// Wins a range: fences a majority of voters, or else all replicas; checks, after the last fence,
// that each ticket still works; and adopts the best of their logs. It tries until it is destroyed,
// or until it yields to a rival.
class Takeover {
 public:
  // Gets nothing if the take-over yielded. It may destroy this object.
  using Done = absl::AnyInvocable<void(std::optional<Adoption>)>;

  Takeover(Lane& lane, wire::Take take, Done done);

  // Why the last attempt failed.
  const std::string& obstacle() const { return obstacle_; }

 private:
  void Attempt();
  void OnFenced(size_t index, const rpc::Result<wire::Fence::Reply>& result);
  void Decide();
  void Recheck();
  void Adopt();
  void RetrySoon(std::string obstacle);

  Lane& lane_;
  wire::Take take_;
  Done done_;

  Epoch epoch_ = 0;
  std::vector<std::optional<wire::Fence::Reply>> fenced_;
  size_t unanswered_ = 0;
  bool met_rival_ = false;
  Lifetime phase_;

  std::string obstacle_ = "its replicas do not answer";
  Duration backoff_ = 1ms;
  io::Timer retry_;
};

}  // namespace weir::owner
