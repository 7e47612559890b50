#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/latch.h"
#include "control/etcd.h"
#include "topology/directory.h"

namespace weir::node {

// A memory node's errands to etcd besides its membership, on a thread that nothing waits for.
//
// Every few seconds it leaves a mark of how far the journal is durable. A node that starts with
// less than its mark has an old disk. A mark that is late, lost or restored is only lower, so it
// never accuses a disk wrongly. It also looks up the addresses that repairs ask for.
class EtcdClerk {
 public:
  EtcdClerk(const control::EtcdEndpoints& etcd_endpoints, std::string cluster_id,
            const std::string& node_name);
  ~EtcdClerk() { Stop(); }

  // Blocks. 0 if there is none, or etcd does not answer. Only before Start().
  uint64_t ReadMark();
  void Start(std::function<uint64_t()> journal_durable_end);
  // Leaves a last mark.
  void Stop();

  // Thread-safe. It may be empty or outdated, but is then right a moment later.
  std::string AddressOf(const std::string& node_name);

 private:
  void Run();
  void LeaveMark();
  void ReadAddresses();

  control::Etcd etcd_;
  const std::string cluster_id_;
  const std::string key_;
  std::function<uint64_t()> journal_durable_end_;
  uint64_t marked_ = 0;
  bool etcd_answers_ = true;
  Directory directory_;
  std::atomic<bool> addresses_wanted_ = false;
  Latch stop_;
  std::thread thread_;
};

}  // namespace weir::node
