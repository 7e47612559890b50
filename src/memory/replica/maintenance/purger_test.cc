#include "memory/replica/maintenance/purger.h"

#include <gmock/gmock.h>

#include "common/io/disk/memory_disk.h"
#include "common/io/loop/event_loop.h"
#include "memory/replica/restart/recovery.h"
#include "memory/store/test_rig.h"

namespace weir::replica {
namespace {

TEST(Purger, ACopyFromAPeerCountsAsWorkOnlyWhileBytesArriveAndTheDiskIsSound) {
  io::MemoryDisk disk;
  store::HeldExecutor executor;
  const auto arena = pool::Arena::Create({.budget = 2 * kMiB, .log_budget = kMiB});
  const auto loop = io::EventLoop::Create({});
  Node node{{disk, disk, *arena, {}, {loop.get()}, executor, executor, executor, executor}, {}};
  node.wake_job_scheduler = [] {};
  ASSERT_TRUE(Recover(node).ok());
  Purger purger(node, *loop);
  node.imports.Begin(/*cleaned_by=*/0);
  const wire::Purge::Reply stalled = purger.Serve({.id = 1});
  EXPECT_THAT(stalled.waits_for, testing::HasSubstr("is copying"));
  EXPECT_FALSE(stalled.working);
  ++node.fetched_bytes;
  EXPECT_TRUE(purger.Serve({.id = 1}).working);

  std::vector<bool> works;
  for (const bool failed : {true, true, true, false}) {
    node.imports.End(/*cleaned_by=*/0, failed);
    node.imports.Begin(/*cleaned_by=*/0);
    ++node.fetched_bytes;
    works.push_back(purger.Serve({.id = 1}).working);
  }
  EXPECT_THAT(works, testing::ElementsAre(true, true, false, true));

  node.journal->Fail(absl::InternalError("a write failed"));
  for (const uint64_t id : {1, 2}) {
    const wire::Purge::Reply stuck = purger.Serve({.id = id});
    EXPECT_THAT(stuck.waits_for, testing::HasSubstr("its disk hangs or has failed"));
    EXPECT_FALSE(stuck.working);
  }
}

}  // namespace
}  // namespace weir::replica
