#pragma once

#include "compute/owner/lane.h"

namespace weir::owner {

// Fetches who has used which of a range's keys since some time, from its last owner, and from those
// before it as far as that one has not. If a lane is gone or stays silent, all keys go on counting
// as used until the range left it.
class UseRecall {
 public:
  // `past` must outlast this.
  UseRecall(Lane& lane, PastUses& past, PastUses::Source source, Instant since);
  ~UseRecall();

  bool is_running() const { return is_running_; }

 private:
  void Ask();
  // Routes are only hints, so the lane that served that epoch may be another.
  void AskElsewhere();
  void OnAnswer(const rpc::Result<wire::RecallUses::Reply>& result);
  void GiveUp();
  void End();
  void Apply();

  Lane& lane_;
  PastUses& past_;
  PastUses::Source source_;
  const Instant since_;
  std::vector<Fixed64> known_;
  // Of the lanes that have answered, and of the owners before them.
  Use rest_;
  Use inherited_;
  size_t answered_count_ = 0;
  size_t guess_count_ = 0;  // For this epoch.
  bool is_running_ = true;
  bool has_given_up_ = false;
  rpc::Caller* caller_ = nullptr;
  std::optional<rpc::Caller::CallId> call_;
  io::Timer patience_{lane_.loop, [this] { GiveUp(); }};
  Lifetime lifetime_;
};

}  // namespace weir::owner
