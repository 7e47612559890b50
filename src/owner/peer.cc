#include "owner/peer.h"

namespace weir::owner {
namespace {

constexpr Duration kQuietAfter = 5ms;

}  // namespace

Peer::Peer(io::Loop& loop, std::string name, uint32_t lane)
    : loop_(loop),
      name_(std::move(name)),
      calls_(loop, {.service = io::Service::kReplica, .lane = lane}) {}

void Peer::SetAddress(const std::string& address) {
  calls_.set_address(address);
  if (verbs_ == nullptr || verbs_address_ == address) return;
  // Later, because the caller may be inside one of the queue pair's completions.
  loop_.Defer([this] {
    if (verbs_address_ == this->address()) return;
    verbs_.reset();
    OnBroken();
  });
}

pool::QueuePair& Peer::verbs() {
  if (verbs_ == nullptr) {
    verbs_address_ = address();
    verbs_ = pool::ConnectQueuePair(
        loop_, {verbs_address_, io::Service::kVerbs, calls_.endpoint().lane}, *this);
  }
  return *verbs_;
}

void Peer::ExpectAnswer() {
  if (expecting_since_ <= calls_.last_heard()) expecting_since_ = loop_.now();
}

bool Peer::quiet() const {
  return expecting_since_ > calls_.last_heard() && loop_.now() - expecting_since_ >= kQuietAfter;
}

void Peer::OnCompletion(const pool::Completion& completion) {
  if (Subscriber** subscriber = subscribers_.Find(completion.tag.source)) {
    (*subscriber)->OnCompletion(completion);
  }
}

void Peer::OnBroken() {
  for (const uint64_t subscription : subscribers_.Ids()) {
    if (Subscriber** subscriber = subscribers_.Find(subscription)) (*subscriber)->OnBroken();
  }
}

}  // namespace weir::owner
