#pragma once

#include <map>
#include <memory>
#include <set>

#include "common/base/hash.h"
#include "common/base/quota.h"
#include "common/rpc/server.h"
#include "compute/owner/expiry/node_clock.h"
#include "compute/owner/key_uses.h"
#include "compute/owner/load_watch.h"
#include "compute/owner/replication/peer.h"
#include "compute/owner/replies.h"
#include "compute/owner/service.h"
#include "compute/owner/writes/watches.h"
#include "protocol/log/record.h"
#include "protocol/wire/owner_calls.h"

namespace weir::owner {

class Cleanup;

// What all the ranges of one lane share.
struct Lane {
  io::Loop& loop;
  Directory& directory;
  lease::LeaseHolder& lease_holder;
  const Options options;
  rpc::Server server;
  wire::LaneTotals totals;
  Replies replies{loop, server, totals};
  KeySlots key_slots;
  // Of the requests that wait for a range to be served, or that `key_uses` holds.
  size_t parked_bytes = 0;
  KeyUses key_uses{loop,
                   replies,
                   key_slots,
                   lease_holder.lease_periods(),
                   parked_bytes,
                   options.shares.parked_calls,
                   options.shares.uses};
  NodeClocks clocks{loop};
  LoadWatch load_watch{loop, server};
  std::map<std::string, Peer> peers;
  std::map<std::pair<std::string, uint32_t>, rpc::Caller> last_owners;  // By node and lane.
  // Bytes in all the ranges' log windows.
  size_t window_bytes = 0;
  // Bytes of writes that are not yet logged.
  size_t waiting_bytes = 0;
  Quota reads_memory{options.shares.reads};
  Quota results_memory{options.shares.results};
  WatchTable watches;
  uint64_t fence_count = 0;
  std::map<RangeId, std::shared_ptr<Cleanup>> cleanups;
  std::set<RangeId> claimed;  // Served or being taken over.
  // For a range that has just logged a write with much to answer.
  absl::AnyInvocable<void(RangeId, size_t retry_bytes)> on_large_outcomes = [](RangeId, size_t) {};
  Lifetime lifetime;

  // Also looks the node's address up again.
  Peer& PeerNamed(const std::string& name) {
    // A node's lanes go to consecutive lanes of the memory node.
    const auto lane = static_cast<uint16_t>(Hash(options.lane_id.node)) + options.lane_id.lane;
    const auto [known, is_new] = peers.try_emplace(name, loop, lease_holder, name, lane);
    if (is_new) loop.NotePeerCount(directory.MemoryNodes().size());
    Peer& peer = known->second;
    peer.SetAddress(directory.AddressOf(name));
    return peer;
  }
};

}  // namespace weir::owner
