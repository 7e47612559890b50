#pragma once

#include "compute/owner/replication/replicator.h"
#include "protocol/wire/feed_calls.h"

namespace weir::owner {

// Has a ReadFeed answered by any memory node that keeps its records. The log stays where it was
// written, so after the range's own replicas it asks all others. It gives kExpired only once each
// has said that it lacks them, or is declared lost.
class LogSearch {
 public:
  using Result = rpc::Result<wire::ReadFeed::Reply>;
  // Never runs inside the constructor, and must destroy the search.
  using Done = absl::AnyInvocable<void(const Result&)>;

  // `source` is asked first, and is set to the node that has answered.
  LogSearch(Lane& lane, const Replicator& log, wire::ReadFeed read, std::string& source, Done done);
  LogSearch(const LogSearch&) = delete;
  LogSearch& operator=(const LogSearch&) = delete;
  ~LogSearch();

 private:
  enum class State : uint8_t { kAsked, kFailed, kLacks };

  struct Attempt {
    Peer* peer;
    rpc::Caller::CallId call;
    State state = State::kAsked;
  };

  const Attempt* Find(const std::string& node) const;
  bool IsReady(const Follower& follower) const;
  void AskMore();
  void Ask(Peer& peer);
  void OnAnswer(Peer& peer, const Result& result, bool is_final);
  void OnTimer();
  // Empty if all nodes lack the records.
  std::string AnyInDoubt() const;
  void Finish(const Result& result);

  Lane& lane_;
  const Replicator& log_;
  wire::ReadLog call_;
  std::string& source_;
  Done done_;
  const Instant deadline_;
  std::vector<Attempt> attempts_;
  io::Timer timer_;
};

}  // namespace weir::owner
