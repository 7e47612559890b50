#include "compute/owner/writes/senders.h"

namespace weir::owner {

void Senders::AddSession(const wire::Write& write, Position mark) {
  HeedPauses();
  const Sessions::Key key(write.client, write.lease_period);
  Sender& sender = senders_[key];
  sender = {mark, std::max(sender.live_until, sessions_.LiveUntil(key, write.deadline))};
  all_live_until_ = std::min(all_live_until_, sender.live_until);
}

void Senders::HeedPauses() {
  const uint64_t count = sessions_.pause_count();
  if (std::exchange(pause_count_, count) == count) return;
  all_live_until_ = Instant::min();
  for (auto& [key, sender] : senders_) sender.live_until = Instant::min();
}

void Senders::OnCommit(Position commit) {
  if (senders_.empty()) return;
  absl::erase_if(senders_, [commit](const auto& entry) { return entry.second.mark <= commit; });
}

// The turn's own time will not do: this process may have been frozen since it was read.
bool Senders::AnyFenced() {
  if (senders_.empty()) return false;
  HeedPauses();
  const Instant now = loop_.ExactNow();
  if (now < all_live_until_) return false;
  all_live_until_ = Instant::max();
  for (auto& [key, sender] : senders_) {
    sender.live_until = std::max(sender.live_until, sessions_.LiveUntil(key, /*deadline=*/0));
    all_live_until_ = std::min(all_live_until_, sender.live_until);
  }
  return now >= all_live_until_;
}

}  // namespace weir::owner
