#include "compute/owner/replication/peer.h"

#include "common/base/prefetch.h"
#include "protocol/wire/replica_calls.h"

namespace weir::owner {
namespace {

constexpr Duration kQuietAfter = 5ms;
// The threads of a node that was paused do not all answer at the same moment.
constexpr Duration kThawTime = 5ms;

}  // namespace

Peer::Peer(io::Loop& loop, lease::LeaseHolder& lease_holder, std::string name, uint32_t lane)
    : loop_(loop),
      lease_holder_(lease_holder),
      name_(std::move(name)),
      calls_(loop, {.service = io::Service::kReplica, .lane = lane, .node = name_}) {}

void Peer::SetAddress(const std::string& address) {
  calls_.set_address(address);
  if (verbs_ == nullptr || verbs_address_ == address) return;
  // Later, because the caller may be inside one of the queue pair's completions.
  loop_.Defer([this] {
    if (verbs_address_ != this->address()) BreakVerbs();
  });
}

void Peer::BreakVerbs() {
  verbs_.reset();
  OnBroken();
}

void Peer::Reconnect(std::optional<Instant> silent_since) {
  if (silent_since) {
    silent_since_ = *silent_since;
    reset_timer_.After(kThawTime);
  }
  // Both are refused, having no handle.
  verbs().Read(0, 0, 0, {});
  calls_.Call(wire::Advance{}, [](const auto& /*result*/) {});
}

void Peer::ResetSilentConnections() {
  if (completed_at_ <= silent_since_) BreakVerbs();
  if (calls_.last_heard() <= silent_since_) calls_.Reset();
  Reconnect(std::nullopt);
}

pool::QueuePair& Peer::verbs() {
  if (loop_.now() >= next_touch_) {
    next_touch_ = loop_.now() + lease::LeaseHolder::kBusyTime / 4;
    lease_holder_.Touch(name_);
  }
  if (verbs_ == nullptr) {
    verbs_address_ = address();
    verbs_ = pool::ConnectQueuePair(
        loop_, {verbs_address_, io::Service::kVerbs, calls_.endpoint().lane, name_}, *this);
  }
  return *verbs_;
}

void Peer::AskInventory(OnInventory done) {
  await_next_inventory_.push_back(std::move(done));
  if (!inventory_asked_) SendInventoryCall();
}

void Peer::SendInventoryCall() {
  inventory_asked_ = !await_next_inventory_.empty();
  if (!inventory_asked_) return;
  auto waiters = std::exchange(await_next_inventory_, {});
  calls_.Call(wire::Inventory{}, [this, waiters = std::move(waiters)](const auto& result) mutable {
    for (OnInventory& waiter : waiters) waiter(result);
    SendInventoryCall();
  });
}

void Peer::ExpectAnswer() {
  if (expecting_since_ <= calls_.last_heard()) expecting_since_ = loop_.now();
}

bool Peer::quiet() const {
  return expecting_since_ > calls_.last_heard() && loop_.now() - expecting_since_ >= kQuietAfter;
}

void Peer::OnCompletion(const pool::Completion& completion) {
  completed_at_ = loop_.now();
  if (const Subscription* found = subscribers_.Find(completion.tag.source)) {
    found->subscriber->OnCompletion(completion);
  }
}

void Peer::Foresee(const pool::Tag& tag) {
  if (const Subscription* found = subscribers_.Find(tag.source)) {
    Prefetch(found->subscriber, 4 * kCacheLineSize);
    PrefetchLine(found->context);
  }
}

void Peer::OnBroken() {
  for (const uint64_t subscription : subscribers_.Ids()) {
    if (const Subscription* found = subscribers_.Find(subscription)) found->subscriber->OnBroken();
  }
}

}  // namespace weir::owner
