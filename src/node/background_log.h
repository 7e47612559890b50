#pragma once

#include <spdlog/logger.h>

#include <memory>

namespace weir::node {

// While it exists, a thread of its own writes the log, so that a slow reader of standard error
// holds up no loop. Once thousands of lines wait, the oldest are dropped.
// No other thread may log while it is made or destroyed.
class BackgroundLog {
 public:
  BackgroundLog();
  BackgroundLog(const BackgroundLog&) = delete;
  BackgroundLog& operator=(const BackgroundLog&) = delete;
  // Writes what still waits.
  ~BackgroundLog();

  static size_t DroppedLineCount();

 private:
  std::shared_ptr<spdlog::logger> direct_;
};

}  // namespace weir::node
