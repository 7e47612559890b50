#pragma once

#include <absl/status/status.h>

#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <string_view>

#include "common/base/lifetime.h"

namespace weir::io {

class Loop;
class PeerWatch;

// Lets a node shut out peers by what they claim of their history in the handshake. Thread-safe.
class PeerCheck {
 public:
  static constexpr size_t kClaimSizeMax = 128;

  virtual ~PeerCheck() = default;

  virtual std::string Claim() const = 0;
  // Asked of every node that is dialed, and of every caller that is admitted and trusted. The claim
  // is empty if the peer has no check, or speaks wire version 13.
  virtual absl::Status Judge(std::string_view peer_claim, bool peer_listens) const = 0;

  // Call it when Judge() may have become stricter. Each open connection is then judged again, in a
  // later turn of its loop, and closed if it fails.
  void Changed();

 private:
  friend class PeerWatch;

  std::mutex mutex_;
  std::set<PeerWatch*> watches_;
};

// The other end of one connection.
struct JudgedPeer {
  // A refusal is Unavailable, as for a node of another cluster.
  absl::Status Judge() const;

  std::shared_ptr<PeerCheck> check;  // If null, any peer passes.
  std::string claim;
  bool listens = false;
};

// Judges a peer again after each change, and once at first for a change during the handshake.
class PeerWatch {
 public:
  // The peer must have a check. The callback may destroy the watch.
  PeerWatch(Loop& loop, JudgedPeer peer, std::function<void(absl::Status)> on_refused);
  ~PeerWatch();

 private:
  friend class PeerCheck;

  void JudgeSoon();

  Loop& loop_;
  const JudgedPeer peer_;
  const std::function<void(absl::Status)> on_refused_;
  Lifetime lifetime_;
};

}  // namespace weir::io
