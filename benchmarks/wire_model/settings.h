#pragma once

// The wire model moves the ledger's whole traffic, with the same bytes, crossings and syncs as
// Weir, and stores nothing. So its waits are the floor for a pattern of messages on given machines.
// journal/hiding-a-stalled-owner.md compares the designs that it can imitate.

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace weir::wire_model {

// A write includes half a delete.
inline constexpr int kWriteBytes = 370;
inline constexpr int kKeyBytes = 40;
inline constexpr int kValueBytes = 310;
inline constexpr int kAckBytes = 12;
inline constexpr int kRangeStateBytes = 1000;

// A compute node's ranges form four shares. Each has three replicas and one standby, and changes
// hands as a whole. The standbys are the two nodes on either side.
inline constexpr std::array kStandbyOffsets = {1, -1, 2, -2};
inline constexpr int kSharesPerNode = kStandbyOffsets.size();
inline constexpr int kReplicaCount = 3;

// What starts a take-over.
enum class Design : uint8_t {
  kNone,   // Nothing: writes wait for their owner.
  kLease,  // Two replicas miss the owner's beats for `patience_ms`.
  kHedge,  // A client sends the standby a write that has waited for `patience_ms`.
  kWatch,  // The standby sees the owner fall `patience_ms` behind its other peers.
  // Nothing, but the standby commits hedged writes without a fence. That is unsafe. It shows the
  // most that any second path to the quorum could gain.
  kSecondPath,
};

struct Settings {
  std::vector<std::string> owners;  // Each is HOST:PORT.
  std::vector<std::string> replicas;
  int clients = 1;
  double start = 0;  // In seconds since 1970.
  double seconds = 10;
  double rate = 10000;  // Writes a second from each client, and as many lookups.
  double tick_ms = 3;
  // For each of these counts of Redis connections, a client also gives its waits in order.
  std::vector<int> connections;
  double owner_turn_ms = 2;
  double replica_turn_ms = 0.5;
  double background = 1.3;  // Bytes of flushes and merges for each byte of journal.
  std::string folder;       // Without one, a sync is a sleep of 1 ms.

  double delay_ms = 0;  // One way. All processes must then share a clock.
  bool stall_owners = false;
  bool stall_replicas = false;
  unsigned seed = 1;

  Design design = Design::kNone;
  double patience_ms = 15;
  // After a take-over, no client hedges for this long. Without it, hedges can feed one another.
  double hold_ms = 0;
  // A node whose pings take longer has stalled itself, and takes nothing over.
  double stall_ms = 25;
  // Each alarm adds this to its standby's patience, for about a second.
  double backoff_ms = 0;
  // A deposed node may raise the alarm before it has seen its successor answer promptly.
  bool take_back = true;
  // Of a take-over. With more than two, writes wait until its start record has committed.
  int round_trips = 2;
  // A fence is answered only once its promise is on disk. Not to wait gains 1 ms, and is unsafe.
  bool sync_promise = true;
  // A retry that two of the fence's replies hold is answered at once, which gains 5 ms.
  bool early_answers = false;
  // A node takes its shares back after this long without a stall.
  double return_ms = 1000;
  // A standby relieves an owner that has stalled twice in 5 s.
  bool shed = false;
  int ranges = 150;           // Of each compute node.
  double range_cost_us = 50;  // A successor's CPU for each range. A replica spends half as much.

  double start_ms() const { return start * 1000; }
  double end_ms() const { return (start + seconds) * 1000; }
  // Until then, clients wait for their last answers.
  double exit_ms() const { return end_ms() + 500; }
  int share_count() const { return owners.size() * kSharesPerNode; }
  int ranges_per_share() const { return ranges / kSharesPerNode; }
  // What a replica holds of a share beyond the commit point that it knows: 8 ms of writes.
  int tail_bytes() const { return rate * clients / share_count() * 0.008 * kWriteBytes; }

  // A share's home has the even epochs, and its standby the odd ones.
  int Holder(int share, int epoch) const {
    const int count = owners.size();
    const int offset = epoch % 2 == 0 ? 0 : kStandbyOffsets[share % kSharesPerNode];
    return (share / kSharesPerNode + offset + count) % count;
  }
  // A node's own shares use two replica sets.
  int Replica(int share, int member) const {
    const int first = share / kSharesPerNode * replicas.size() / owners.size();
    return (first + share % 2 * kReplicaCount + member) % replicas.size();
  }
  bool Holds(int replica, int share) const {
    return (replica - Replica(share, 0) + replicas.size()) % replicas.size() < kReplicaCount;
  }
};

// Each runs until `exit_ms`. Owners and clients then print what they saw as JSON.
void RunReplica(const Settings& settings, int index);
void RunOwner(const Settings& settings, int index);
void RunClient(const Settings& settings, int index);

}  // namespace weir::wire_model
