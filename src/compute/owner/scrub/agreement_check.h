#pragma once

#include "compute/owner/replication/replicator.h"
#include "protocol/wire/digest_calls.h"

namespace weir::owner {

// Finds out whether a small range's members show which rows are right, as WeighDigests() judges
// that.
//
// A join takes the rows of any two copies, which may be a wrong one and its clone. This comes
// before the seal, after which nobody could end a dispute by writing its keys.
class AgreementCheck {
 public:
  // `done` runs once, and with false if this object goes first. It must not destroy it.
  AgreementCheck(Lane& lane, Replicator& log, Replicator::Waiter done);
  AgreementCheck(const AgreementCheck&) = delete;
  AgreementCheck& operator=(const AgreementCheck&) = delete;
  ~AgreementCheck();

  bool ended() const { return done_ == nullptr; }

 private:
  void ReadPage(const Follower& follower, const Bounds& rest, uint64_t sum);
  void End();

  Replicator& log_;
  const Position at_;
  Replicator::Waiter done_;
  size_t unanswered_count_ = 0;
  std::vector<wire::Digest::Reply> digests_;
  io::Timer timer_;
  Lifetime calls_;
};

}  // namespace weir::owner
