#pragma once

#include <atomic>
#include <thread>

#include "common/io/loop/executor.h"

namespace weir::journal {

// For a journal's `writer`, so that a busy journal makes fewer and fuller commits. A task that is
// submitted while another runs starts at least `spacing` after that one did, and where tasks are
// slow, twice their time after, up to 2 ms. Any other starts at once, so a lone client that waits
// for each write is never held back. If nobody waits for the tasks, all are spaced.
//
// It sleeps on the thread of `inner`, which must have exactly one and be stopped before this goes.
class PacedExecutor final : public io::Executor {
 public:
  PacedExecutor(io::Executor& inner, Duration spacing, bool awaited = true)
      : inner_(inner), spacing_(spacing), awaited_(awaited) {}

  void Submit(Task task) override {
    inner_.Submit([this, busy = running_ || !awaited_, task = std::move(task)]() mutable {
      if (busy) std::this_thread::sleep_until(next_start_);
      const Instant start = std::chrono::steady_clock::now();
      running_ = true;
      task();
      const Duration taken = std::chrono::steady_clock::now() - start;
      next_start_ = start + std::max(spacing_, std::min(2 * taken, kStretchMax));
      running_ = false;
    });
  }

 private:
  static constexpr Duration kStretchMax = 2ms;

  io::Executor& inner_;
  const Duration spacing_;
  const bool awaited_;
  Instant next_start_;
  std::atomic<bool> running_ = false;
};

// Suits `--ack disk`, where writes wait for commits, and `--ack memory`, where none does.
constexpr Duration CommitSpacing(bool awaited) { return awaited ? 500us : 5000us; }

}  // namespace weir::journal
