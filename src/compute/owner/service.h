#pragma once

#include <functional>
#include <memory>

#include "common/io/loop/executor.h"
#include "common/io/loop/loop.h"
#include "common/rpc/server.h"
#include "compute/owner/shares.h"
#include "protocol/lease/lease_holder.h"
#include "protocol/topology/directory.h"

namespace weir::owner {

class Replicator;

struct Options {
  LaneId lane_id;
  // A write commits when two replicas have it on disk; otherwise when two have it in memory.
  // A replica under --ack disk counts by its disk in either case.
  bool ack_disk = true;
  // Bounds on the log that the lane keeps for each range: what is not yet committed, and all that
  // it keeps for a slow replica.
  size_t uncommitted_bytes_max = 8 * kMiB;
  size_t window_bytes_max = 32 * kMiB;
  Shares shares;
  // One thread, for the writes that have more steps than this. It must stop before the loop goes.
  io::Executor* worker = nullptr;
  size_t inline_step_count_max = 2048;
  // How long a lane that has requests may be silent before its standbys take its ranges.
  Duration standby_patience = 15ms;
  // How long a new owner waits before it compares the replicas, and how much it compares at a time.
  Duration comparison_delay = 3s;
  size_t comparison_page_size = kMiB;
  // How long a reader of the change feed may be away.
  Duration feed_retention = 1h;
  // A range forgets the writes that are an hour old once they take so much of its retry table.
  size_t old_retries_size_max = 4 * kKiB;
  uint32_t known_level = kKnownLevel;  // Only the simulator plays other releases.
};

// One lane of a compute node: serves protocol/wire/owner_calls.h for the ranges that it has been
// told to take, by a call or by the lease holder. It lives on its loop's thread, and tells the
// directory what it learns.
//
//   Claim            one for each range that the lane has or wants
//     Takeover       wins an epoch
//     ServedRange         serves requests in that epoch, through Writes, Holds, Pins and
//     Reconfigurer
//       Replicator   the log and its commit point, with a Follower for each replica
//     Joiner         joins the range to the one below
//   Reads, Peer      lookups, scans and connections to memory nodes, shared by all the ranges
//   Standbys         has other lanes watch this one, as OwnerWatch watches them
//   MoveFeed         tells clients of the ranges that come here
class Service {
 public:
  // It becomes the lease holder's next lane.
  static std::unique_ptr<Service> Create(io::Loop& loop, Directory& directory,
                                         lease::LeaseHolder& lease_holder, Options options);
  virtual ~Service() = default;

  // Only a trusted peer, one that proved the cluster secret, may make the planner's calls.
  virtual void Accept(std::unique_ptr<io::Stream> stream, bool trusted,
                      rpc::Guard guard = nullptr) = 0;

  // Answers the calls that it has begun, and turns the rest away: see rpc::Server::Stop().
  virtual void Stop(Task on_answered, Task on_closed) = 0;

  // The log of each range that the lane has won, served or not.
  virtual void VisitLogs(const std::function<void(const Replicator&)>& visit) = 0;
};

}  // namespace weir::owner
