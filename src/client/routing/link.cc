#include "client/routing/link.h"

#include "client/routing/backoff.h"
#include "protocol/wire/owner_calls.h"

namespace weir::client {

void Link::Abandon(rpc::Caller::CallId call) {
  caller().Abandon(call);
  owes_abandoned_ = true;
}

void Link::Watch(Duration elapsed) {
  const bool heard = std::exchange(answer_count_, line_.answer_count()) != line_.answer_count();
  if (heard) owes_abandoned_ = false;
  const bool owes = owes_abandoned_ || line_.waiting() > 0;
  silence_ = owes && owed_ && !heard ? silence_ + elapsed : 0ns;
  owed_ = owes;
  line_.Watch(elapsed, silence_);
  if (silence_ < kSilenceMax) return;
  silence_ = 0ns;
  owes_abandoned_ = false;
  MarkDown();
  caller().Reset();
}

void Link::Connect() {
  if (caller().open()) return;
  line_.Aside(wire::Ping{}, [this](const auto& result) { Note(result.code); });
}

void Link::MarkDown() {
  // The first reconnection is immediate: most often only the connection broke.
  if (!std::exchange(down_, true)) down_since_ = loop_.now();
  const Duration trouble = loop_.now() - down_since_;
  retry_at_ = loop_.now() + (trouble == 0ns ? 0ns : Backoff(trouble));
}

Link& Links::To(const std::string& address, uint32_t lane) {
  const auto [it, added] =
      links_.try_emplace({address, lane}, loop_, io::Endpoint{.address = address, .lane = lane});
  const auto is_same_node = [&](const Link* node) { return node->address() == address; };
  if (added && std::ranges::none_of(nodes_, is_same_node)) nodes_.push_back(&it->second);
  loop_.NotePeerCount(nodes_.size());
  return it->second;
}

}  // namespace weir::client
