#pragma once

#include <thread>

#include "common/base/latch.h"
#include "memory/node/folders.h"
#include "memory/replica/service.h"

namespace weir::node {

// Notices files that are deleted under a running node. The node saves what only those held, and
// takes its copies out of service if it cannot go on without them.
class FolderWatch {
 public:
  FolderWatch(const Folders& folders, replica::Service& service)
      : thread_([this, &folders, &service] {
          // The last look is for a stop, which would lose what is only in memory.
          for (bool is_last = false; !is_last;) {
            is_last = stop_.WaitFor(kPeriod);
            absl::Status status = folders.CheckPresent();
            if (status.ok()) status = service.CheckJournalFiles();
            if (!status.ok()) return service.Fail(status);
          }
        }) {}
  ~FolderWatch() { stop_.Open(); }

 private:
  static constexpr Duration kPeriod = 250ms;

  Latch stop_;
  std::jthread thread_;
};

}  // namespace weir::node
