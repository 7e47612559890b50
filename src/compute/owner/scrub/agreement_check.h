#pragma once

#include "compute/owner/replication/replicator.h"
#include "protocol/wire/digest_calls.h"

namespace weir::owner {

// Finds out whether a range's members show what is right, as WeighDigests() judges that. `done`
// runs once, and as if they did not if this object goes first. It must not destroy it.
class AgreementCheck {
 public:
  // Whether there is any row; nothing if they do not show it.
  using Done = absl::AnyInvocable<void(std::optional<bool>)>;

  // On all rows of a small range. A join takes the rows of any two copies, which may be a wrong one
  // and its clone. This comes before the seal, after which nobody could end a dispute by writing.
  AgreementCheck(Lane& lane, Replicator& log, Replicator::Waiter done);
  // Only on whether a key is present.
  AgreementCheck(Lane& lane, Replicator& log, std::string_view key, Done done);
  AgreementCheck(const AgreementCheck&) = delete;
  AgreementCheck& operator=(const AgreementCheck&) = delete;
  ~AgreementCheck();

  bool ended() const { return done_ == nullptr; }

 private:
  AgreementCheck(Lane& lane, Replicator& log, const Bounds& keys, bool presence_only, Done done);
  void ReadPage(const Follower& follower, const Bounds& rest, uint64_t sum);
  void End();

  Replicator& log_;
  const Position at_;
  const bool presence_only_;
  Done done_;
  size_t unanswered_count_ = 0;
  std::vector<wire::Digest::Reply> digests_;
  io::Timer timer_;
  Lifetime calls_;
};

}  // namespace weir::owner
