#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "common/base/latch.h"
#include "control/etcd/etcd.h"
#include "control/etcd/records.h"
#include "protocol/topology/seen_marks.h"

namespace weir::control {

// A copy of Weir's keys in etcd, which a thread keeps fresh. While etcd is away, or holds another
// cluster than it first did, the copy stays as it was. Thread-safe.
class Mirror {
 public:
  // Runs on the mirror's thread after each change, with the keys that were written.
  using Listener = std::function<void(const ClusterState& news)>;

  // Also on that thread, with each mark of a memory node.
  using MarkListener =
      std::function<void(const std::string& node, const Beginning& process, uint64_t durable_end)>;

  Mirror(const EtcdEndpoints& etcd_endpoints, Listener listener,
         MarkListener mark_listener = nullptr);
  ~Mirror();

  // Apart from construction, so that the listener may use the mirror. Must be called once.
  void Start() { thread_ = std::thread(&Mirror::Run, this); }

  // Empty until etcd has first answered.
  std::shared_ptr<const ClusterState> state();
  std::string planner();
  std::set<std::string> MemberNames();
  // Those that are not declared lost. Nothing until etcd has first answered.
  std::optional<std::vector<Member>> MemoryNodes();
  std::set<std::string> DrainingNodes();
  std::vector<RunningNode> Roster();

  // Says that etcd had reached this revision a while ago. If the copy has not, and has stood still
  // since the last call, it is read afresh. Only for one thread.
  void Expect(int64_t revision);
  void ReadAfresh();
  // The revision up to which the listener has been told; 0 between watches.
  int64_t told_to() const { return told_to_; }

 private:
  void Run();
  // Lists the keys and follows their changes while it can. False if it could not.
  bool Follow();
  // True if its time ran out and no change was missed.
  bool Watch();
  bool Absorb(const std::vector<Etcd::Entry>& entries, bool replace);
  void PassOnMarks(const std::vector<Etcd::Entry>& entries);

  Etcd etcd_;
  Listener listener_;
  MarkListener mark_listener_;
  std::string cluster_id_;
  std::atomic<int64_t> watched_to_ = 0;  // A revision, or 0 between watches.
  std::atomic<int64_t> told_to_ = 0;
  int64_t watched_to_when_expected_ = 0;

  std::mutex mutex_;
  ClusterState state_;
  std::shared_ptr<const ClusterState> copy_;  // Null if out of date.

  Latch stop_;
  Latch stopped_;
  std::thread thread_;
};

}  // namespace weir::control
