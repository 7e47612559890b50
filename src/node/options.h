#pragma once

// The settings of `weir compute`, `weir memory` and `weir proxy`. Each comment names its flag.

#include <optional>

#include "common/base/types.h"
#include "control/membership/cluster.h"

namespace weir::node {

struct NodeOptions {
  std::string name;            // --name
  control::Access access;      // --etcd-endpoints URL,URL  --secret-file  --password-file
  std::string listen;          // --listen HOST:PORT. Port 0, here and below, picks a free one.
  std::string advertise;       // --advertise HOST:PORT. Empty: where it listens.
  std::string metrics;         // --metrics HOST:PORT
  uint64_t memory_budget = 0;  // --memory-budget. 0: to suit the pool and the lanes.
  uint64_t machine_memory = UINT64_MAX;  // What the process may have.
  uint32_t lanes = 1;                    // --lanes
  std::string zone;                      // --zone
  bool ack_disk = true;                  // --ack disk|memory
  Duration etcd_timeout = 10s;           // --etcd-timeout: how long to wait for etcd when starting.
};

struct ComputeOptions {
  NodeOptions node{.listen = "127.0.0.1:7400", .metrics = "127.0.0.1:7401"};
  std::string resp = "127.0.0.1:6379";             // --resp HOST:PORT
  uint32_t resp_lanes = 0;                         // --resp-lanes. 0: the owners' lanes.
  uint64_t range_size = 4 * kGiB;                  // --range-size
  Duration lease_timeout = 100ms;                  // --lease-timeout
  Duration feed_retention = 1h;                    // --feed-retention
  Duration replace_after = 60s;                    // --replace-after
  Duration turn_spacing = io::kSpacingMaxDefault;  // --turn-spacing
  bool fixed_replicas = false;                     // --fixed-replicas
  bool allow_flush = false;                        // --allow-flush
  // --require-etcd. It keeps a node that was wrongly declared lost from serving old data. It is off
  // because all service then ends with etcd. Turn it on where nobody can make sure that a silent
  // node is stopped: see journal/serving-without-etcd.md.
  bool require_etcd = false;
};

// Of `node`, it has only the name, the credentials, the metrics, the memory and the lanes.
struct ProxyOptions {
  NodeOptions node{.name = "proxy", .metrics = "127.0.0.1:7601"};
  std::string resp = "127.0.0.1:6379";             // --resp HOST:PORT
  std::vector<std::string> nodes;                  // --nodes HOST:PORT,HOST:PORT
  std::string cluster_id;                          // --cluster-id
  bool has_certificate = false;                    // --tls-cert-file. Its own ports then use TLS.
  Duration connect_timeout = 10s;                  // --connect-timeout
  bool allow_flush = false;                        // --allow-flush
  Duration lease_timeout = 100ms;                  // --lease-timeout
  Duration turn_spacing = io::kSpacingMaxDefault;  // --turn-spacing
};

struct MemoryOptions {
  NodeOptions node{.listen = "127.0.0.1:7500", .metrics = "127.0.0.1:7501"};
  std::string data_dir;              // --data-dir
  std::string journal_dir;           // --journal-dir. Empty: inside the data folder.
  uint64_t pool_size = kGiB;         // --pool-size
  uint64_t memtable_size = 0;        // --memtable-size. 0: to suit the pool.
  uint64_t journal_size = 0;         // --journal-size. 0: to suit the pool and the disk limit.
  uint64_t disk_limit = UINT64_MAX;  // --disk-limit
  bool compresses = true;            // --compression
  Duration verb_latency = 2us;       // --verb-latency
  Duration scrub_period = 24h;       // --scrub-period
  bool poison = false;               // --poison, for tests.
  std::optional<uint64_t> recycling_rate;  // --recycling-rate, for tests.
};

}  // namespace weir::node
