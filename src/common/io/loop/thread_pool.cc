#include "common/io/loop/thread_pool.h"

#include <absl/cleanup/cleanup.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "common/base/check.h"

namespace weir::io {
namespace {

void StopPreempting() {
  const sched_param none{};
  sched_setscheduler(0, SCHED_BATCH, &none);
}

// On Linux both priorities belong to the thread. The idle classes are avoided: a merge that never
// runs ends up stopping the writes.
void LowerThisThread() {
  constexpr int kNiceness = 10;
  setpriority(PRIO_PROCESS, 0, kNiceness);
  // Spelled out, because some versions of linux/ioprio.h are not valid C++.
  constexpr int kOneThread = 1;
  constexpr int kLowestBestEffort = 2 << 13 | 7;
  syscall(SYS_ioprio_set, kOneThread, 0, kLowestBestEffort);
}

}  // namespace

void NameThisThread(const std::string& name) { prctl(PR_SET_NAME, name.c_str()); }

void RaiseThisThread() {
  const sched_param lowest{.sched_priority = 1};
  sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &lowest);
}

ThreadPool::ThreadPool(const std::string& name, size_t thread_count, Priority priority)
    : live_count_(thread_count) {
  WEIR_CHECK(thread_count > 0);
  sem_init(&wake_, 0, 0);
  // A thread that cannot be had throws, and no destructor then joins the earlier ones.
  absl::Cleanup undo = [this] { Stop(); };
  for (size_t i = 0; i < thread_count; ++i) {
    threads_.emplace_back([this, name, priority] {
      NameThisThread(name);
      if (priority != Priority::kNormal) StopPreempting();
      if (priority == Priority::kLow) LowerThisThread();
      Work();
    });
  }
  std::move(undo).Cancel();
}

ThreadPool::~ThreadPool() {
  Stop();
  sem_destroy(&wake_);
}

void ThreadPool::Submit(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (live_count_ == 0) return;
    queue_.push_back(std::move(task));
  }
  sem_post(&wake_);
}

void ThreadPool::Stop() {
  for (size_t i = 0; i < threads_.size(); ++i) sem_post(&wake_);
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

void ThreadPool::Work() {
  while (true) {
    if (sem_wait(&wake_) != 0) continue;  // A signal came.
    std::unique_lock lock(mutex_);
    if (queue_.empty()) {
      --live_count_;
      return;
    }
    Task task = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace weir::io
