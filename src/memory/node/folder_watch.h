#pragma once

#include <thread>

#include "common/base/latch.h"
#include "memory/node/folders.h"
#include "memory/replica/service.h"

namespace weir::node {

// Takes a node's copies out of service if its files are deleted. An open file can be written and
// synced without a name, so the node would go on acknowledging writes that no restart finds.
class FolderWatch {
 public:
  FolderWatch(const Folders& folders, replica::Service& service)
      : thread_([this, &folders, &service] {
          while (!stop_.WaitFor(kPeriod)) {
            absl::Status status = folders.CheckPresent();
            if (status.ok()) status = service.CheckJournalFile();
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
