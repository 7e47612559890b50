#pragma once

#include <semaphore.h>

#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/io/loop/executor.h"

namespace weir::io {

// Threads that take tasks from one queue. Those who submit must bound what they have queued.
class ThreadPool final : public Executor {
 public:
  // kBatch has a normal share of the cores, but does not preempt another thread when it wakes.
  // kLow also gives way to other threads, on the cores and on the disk, but is never starved.
  enum class Priority : uint8_t { kNormal, kBatch, kLow };

  ThreadPool(const std::string& name, size_t thread_count, Priority priority = Priority::kNormal);
  ~ThreadPool() override;

  void Submit(Task task) override;

  // Runs what is queued, with whatever that submits, and joins. Later tasks are dropped.
  void Stop();

 private:
  void Work();

  std::mutex mutex_;
  // Counts the tasks, and one for each thread at the stop. Signalling a condition variable can wait
  // for a low-priority thread that was woken earlier and has yet to get a core.
  sem_t wake_{};
  std::deque<Task> queue_;
  size_t live_count_;  // Threads that will look at the queue again.
  std::vector<std::thread> threads_;
};

// Names the calling thread for top, perf and the log. Linux keeps 15 characters.
void NameThisThread(const std::string& name);
// Lets the calling thread run ahead of all ordinary ones, if the process is allowed that. Only for
// a thread that does very little.
void RaiseThisThread();

}  // namespace weir::io
