#include "common/io/loop/thread_pool.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <latch>

namespace weir::io {
namespace {

TEST(ThreadPool, StopRunsWhatIsQueuedAndDropsTheRest) {
  ThreadPool pool("test", 1);
  std::string order;
  pool.Submit([&] { order += 'a'; });
  pool.Submit([&] {
    order += 'b';
    pool.Submit([&] { order += 'c'; });
  });
  pool.Stop();
  const auto token = std::make_shared<int>();
  pool.Submit([&, token] { order += 'd'; });
  EXPECT_EQ(order, "abc");
  EXPECT_EQ(token.use_count(), 1);
}

TEST(ThreadPool, TasksOverlap) {
  std::latch together(3);
  ThreadPool pool("test", 3);
  for (int i = 0; i < 3; ++i) pool.Submit([&] { together.arrive_and_wait(); });
  pool.Stop();
  EXPECT_TRUE(together.try_wait());
}

TEST(ThreadPool, BatchThreadsKeepTheirShareButDoNotPreempt) {
  std::pair<int, int> seen;
  ThreadPool pool("test", 1, ThreadPool::Priority::kBatch);
  pool.Submit([&] { seen = {sched_getscheduler(0), getpriority(PRIO_PROCESS, 0)}; });
  pool.Stop();
  EXPECT_EQ(seen, std::pair(SCHED_BATCH, getpriority(PRIO_PROCESS, 0)));
}

TEST(ThreadPool, LowPriorityAffectsOnlyItsThreads) {
  const int own = getpriority(PRIO_PROCESS, 0);
  int lowered = 0;
  ThreadPool pool("test", 1, ThreadPool::Priority::kLow);
  pool.Submit([&] { lowered = getpriority(PRIO_PROCESS, 0); });
  pool.Stop();
  EXPECT_GE(lowered, 10);
  EXPECT_EQ(getpriority(PRIO_PROCESS, 0), own);
}

}  // namespace
}  // namespace weir::io
