#include "compute/owner/replication/peer.h"

#include "common/base/prefetch.h"
#include "protocol/wire/replica_calls.h"

namespace weir::owner {
namespace {

// Beyond the usual round trip.
constexpr Duration kQuietAfter = 5ms;
constexpr Duration kIdleAfter = 100ms;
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
  Ping();
  // This is refused too.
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

Duration Peer::lag() const {
  if (broken_since_) return loop_.now() - *broken_since_;
  return verbs_ == nullptr ? 0ns : verbs_->lag();
}

std::optional<Duration> Peer::round_trip() const {
  if (verbs_ == nullptr || loop_.now() > completed_at_ + kIdleAfter) return std::nullopt;
  return verbs_->round_trip();
}

void Peer::AskInventory(const Bounds& keys, OnInventory done) {
  next_inventory_.intervals.push_back(keys);
  await_next_inventory_.push_back(std::move(done));
  if (!inventory_asked_) SendInventoryCall();
}

void Peer::SendInventoryCall() {
  inventory_asked_ = !await_next_inventory_.empty();
  if (!inventory_asked_) return;
  auto waiters = std::exchange(await_next_inventory_, {});
  wire::Inventory request = std::exchange(next_inventory_, {});
  if (request.intervals.size() > wire::Inventory::kIntervalCountMax) request.intervals = {Bounds()};
  calls_.Call(request, [this, waiters = std::move(waiters)](const auto& result) mutable {
    const IndexedInventory inventory(result.reply.replicas);
    for (OnInventory& waiter : waiters) waiter(result.ok() ? &inventory : nullptr);
    SendInventoryCall();
  });
}

void Peer::ExpectAnswer() {
  if (expecting_since_ <= calls_.last_heard()) expecting_since_ = loop_.now();
}

bool Peer::quiet() const {
  if (expecting_since_ <= calls_.last_heard()) return false;
  const Duration excess = loop_.now() - expecting_since_ - kQuietAfter;
  return excess >= 0ns && (verbs_ == nullptr || excess >= verbs_->round_trip());
}

void Peer::OnCompletion(const pool::Completion& completion) {
  completed_at_ = loop_.now();
  broken_since_.reset();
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
  if (!broken_since_) broken_since_ = loop_.now();
  for (const uint64_t subscription : subscribers_.Ids()) {
    if (const Subscription* found = subscribers_.Find(subscription)) found->subscriber->OnBroken();
  }
}

}  // namespace weir::owner
