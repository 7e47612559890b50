#include "client/link.h"

#include "client/backoff.h"

namespace weir::client {

void Link::Abandon(rpc::Caller::CallId call) {
  caller_.Abandon(call);
  owes_abandoned_ = true;
}

void Link::Watch(Duration elapsed) {
  const bool heard = std::exchange(heard_, caller_.last_heard()) != caller_.last_heard();
  if (heard) owes_abandoned_ = false;
  const bool owes = owes_abandoned_ || caller_.waiting() > 0;
  silence_ = owes && owed_ && !heard ? silence_ + elapsed : 0ns;
  owed_ = owes;
  if (silence_ < kSilenceMax) return;
  silence_ = 0ns;
  owes_abandoned_ = false;
  MarkDown();
  caller_.Reset();
}

void Link::MarkDown() {
  // The first reconnection is immediate: most often only the connection broke.
  if (!std::exchange(down_, true)) down_since_ = loop_.now();
  const Duration trouble = loop_.now() - down_since_;
  retry_at_ = loop_.now() + (trouble == 0ns ? 0ns : Backoff(trouble));
}

}  // namespace weir::client
