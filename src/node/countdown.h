#pragma once

#include <algorithm>
#include <chrono>
#include <future>
#include <vector>

#include "common/base/types.h"

namespace weir::node {

// Lets one thread wait for others to run some tasks. The tasks may outlive it.
class Countdown {
 public:
  // To be run once.
  Task Add() {
    std::promise<void> promise;
    awaited_.push_back(promise.get_future());
    return [promise = std::move(promise)]() mutable { promise.set_value(); };
  }

  // False if some have not run in that time.
  bool Wait(Duration patience) {
    const auto deadline = std::chrono::steady_clock::now() + patience;
    return std::ranges::all_of(awaited_, [&](const std::future<void>& task) {
      return task.wait_until(deadline) == std::future_status::ready;
    });
  }

 private:
  std::vector<std::future<void>> awaited_;
};

}  // namespace weir::node
