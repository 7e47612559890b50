#pragma once

#include "compute/owner/lane.h"

namespace weir::owner {

// Fetches from a range's last owner who has used which keys since some time. If that lane is gone
// or stays silent, all keys go on counting as used until the take-over.
class UseRecall {
 public:
  // `past` must have a source, and outlast this.
  UseRecall(Lane& lane, PastUses& past, PastUses::Source source, Instant since);
  ~UseRecall();

  bool is_running() const { return call_.has_value(); }

 private:
  void Ask();
  void OnAnswer(const rpc::Result<wire::RecallUses::Reply>& result);
  void GiveUp();

  Lane& lane_;
  PastUses& past_;
  const PastUses::Source source_;
  const Instant since_;
  std::vector<Fixed64> known_;
  rpc::Caller& caller_;
  std::optional<rpc::Caller::CallId> call_;
  io::Timer patience_{lane_.loop, [this] { GiveUp(); }};
};

}  // namespace weir::owner
