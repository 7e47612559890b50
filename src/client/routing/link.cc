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
  const bool is_arriving = NoteBulk();
  silence_ = owes && owed_ && !heard && !is_arriving ? silence_ + elapsed : 0ns;
  owed_ = owes;
  line_.Watch(elapsed, silence_);
  if (silence_ < kSilenceMax) return;
  silence_ = 0ns;
  owes_abandoned_ = false;
  MarkDown();
  caller().Reset();
}

bool Link::NoteBulk() {
  const uint64_t count = caller().reply_count();
  const uint64_t size = caller().received_size();
  if (std::exchange(reply_count_, count) != count) whole_size_ = size;
  const bool has_grown = std::exchange(received_size_, size) < size;
  if (!has_grown || size <= whole_size_ + rpc::Caller::kBulkSize) return false;
  carries_bulk_until_ = loop_.now() + kSilenceMax;
  return true;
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
