#pragma once

#include <spdlog/spdlog.h>

#include <atomic>
#include <cstdlib>
#include <thread>
#include <vector>

#include "common/base/latch.h"
#include "common/io/loop/loop.h"

namespace weir::node {

[[noreturn]] inline void EndAtOnce() {
  std::this_thread::sleep_for(1s);  // For the log's thread.
  std::_Exit(1);
}

// Ends the process if one of the loops hangs. The node's beats would go on, so it would keep that
// lane's ranges and clients for ever. It counts its own looks, so a freeze of the whole process is
// no hang.
class HangWatch {
 public:
  explicit HangWatch(std::vector<io::Loop*> loops)
      : thread_([this, loops = std::move(loops)] { Run(loops); }) {}
  ~HangWatch() { stop_.Open(); }

 private:
  static constexpr Duration kPeriod = 1s;
  static constexpr int kMissedCountMax = 30;

  void Run(const std::vector<io::Loop*>& loops) {
    const auto missed = std::make_shared<std::vector<std::atomic<int>>>(loops.size());
    while (!stop_.WaitFor(kPeriod)) {
      for (size_t lane = 0; lane < loops.size(); ++lane) {
        const int count = (*missed)[lane]++;
        if (count == 0) loops[lane]->Post([missed, lane] { (*missed)[lane] = 0; });
        if (count < kMissedCountMax) continue;
        spdlog::error("lane {} has hung for {} s; ending, so that other nodes take over", lane,
                      count * kPeriod / 1s);
        EndAtOnce();
      }
    }
  }

  Latch stop_;
  std::jthread thread_;
};

}  // namespace weir::node
