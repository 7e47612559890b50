#pragma once

#include <map>
#include <set>
#include <thread>

#include "common/base/latch.h"
#include "control/etcd/mirror.h"
#include "control/membership/cluster.h"
#include "protocol/topology/isolation.h"
#include "protocol/topology/testimony.h"

namespace weir::control {

// A compute node starts with nothing but what etcd says, and etcd may have gone back in time. So it
// asks each memory node once what that knows, on a thread of its own.
//
// It is isolated until it has tried them all, and from when one refuses it for a recovery that etcd
// lacks. If one's Testimony shows a setback, it records that and tells the others. After a stop of
// all memory nodes it is isolated until each has answered or is declared lost.
class Hearing {
 public:
  // Both references must outlive it.
  Hearing(const Access& access, Mirror& mirror, Isolation& isolation);
  ~Hearing();

  // Until it has tried them all, or has long waited for etcd.
  void Await();

 private:
  struct Answers {
    std::map<std::string, Testimony> testimonies;
    std::set<std::string> answered;  // Also those that run release 0.4, which has none.
    std::set<std::string> refusing;
  };

  void Run();
  absl::Status HearNewNodes();
  Answers Ask(const std::vector<Member>& nodes) const;
  void CheckEnoughAreHeard(const std::vector<Member>& listed);
  template <class Request>
  void CallAll(const std::vector<Member>& nodes, const Request& request, auto on_result) const;
  absl::Status Weigh(const std::map<std::string, Testimony>& testimonies);

  const io::Credentials credentials_;
  Etcd etcd_;
  Mirror& mirror_;
  Isolation& isolation_;
  std::set<std::string> heard_;
  std::set<std::string> refusing_;  // One that falls silent has not taken its word back.
  uint64_t setbacks_ = 0;
  bool has_heard_enough_ = false;
  bool has_warned_ = false;
  Latch tried_all_;
  mutable Latch stop_;
  std::thread thread_;
};

}  // namespace weir::control
