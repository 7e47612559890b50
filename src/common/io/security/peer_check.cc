#include "common/io/security/peer_check.h"

#include "common/io/loop/loop.h"

namespace weir::io {

void PeerCheck::Changed() {
  const std::lock_guard lock(mutex_);
  for (PeerWatch* watch : watches_) watch->JudgeSoon();
}

absl::Status JudgedPeer::Judge() const {
  const absl::Status status = check ? check->Judge(claim, listens) : absl::OkStatus();
  return status.ok() ? status : absl::UnavailableError(status.message());
}

PeerWatch::PeerWatch(Loop& loop, JudgedPeer peer, std::function<void(absl::Status)> on_refused)
    : loop_(loop), peer_(std::move(peer)), on_refused_(std::move(on_refused)) {
  const std::lock_guard lock(peer_.check->mutex_);
  peer_.check->watches_.insert(this);
  JudgeSoon();
}

PeerWatch::~PeerWatch() {
  const std::lock_guard lock(peer_.check->mutex_);
  peer_.check->watches_.erase(this);
}

void PeerWatch::JudgeSoon() {
  loop_.Post(lifetime_.Guard([this, on_refused = on_refused_] {
    if (absl::Status status = peer_.Judge(); !status.ok()) on_refused(std::move(status));
  }));
}

}  // namespace weir::io
