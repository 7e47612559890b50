#include "common/io/loop/event_loop.h"

#include <gmock/gmock.h>

#include <thread>

#include "common/io/loop/loop_thread.h"
#include "common/io/net/test_peer.h"

namespace weir::io {
namespace {

uint64_t TurnCount() { return CounterValue("weir_loop_turns_total"); }

TEST(EventLoop, RunsPostedTasksInOrderAndTimersNoEarlierThanDue) {
  const auto loop = EventLoop::Create();
  std::string order;
  Timer timer(*loop, [&] { order += "timer "; });
  loop->Post([&] {
    loop->Defer([&] { order += "deferred "; });
    order += "posted ";
  });
  loop->Post([&] { order += "second "; });
  loop->Turn(1s);
  EXPECT_EQ(order, "posted second deferred ");

  const Instant due = loop->now() + 300us;
  timer.At(due);
  while (timer.armed()) loop->Turn(Duration::max());
  EXPECT_GE(loop->now(), due);
  EXPECT_THAT(order, testing::EndsWith("timer "));
}

TEST(EventLoop, ATaskThatRunsLastFollowsTheOthersAndMayLeadToMore) {
  const auto loop = EventLoop::Create();
  std::string order;
  Deferred last(
      *loop,
      [&] {
        order += "last ";
        loop->Defer([&] { order += "more"; });
      },
      Deferred::Runs::kLast);
  last.Schedule();
  loop->Defer([&] { loop->Defer([&] { order += "nested "; }); });
  loop->Turn(Duration::max());
  EXPECT_EQ(order, "nested last more");
}

TEST(EventLoop, DoesNotSleepAfterFinishingWorkStartedOutsideATurn) {
  const auto loop = EventLoop::Create();
  bool done = false;
  loop->Defer([&] { done = true; });
  loop->Turn(Duration::max());
  EXPECT_TRUE(done);
}

TEST(EventLoop, KeepsEachThreadsPostsInOrder) {
  constexpr size_t kPostCount = 20'000;
  LoopThread thread("test");
  std::array<size_t, 4> next{};
  {
    std::vector<std::jthread> posters;
    posters.reserve(next.size());
    for (size_t& expected : next) {
      posters.emplace_back([&] {
        for (size_t i = 0; i < kPostCount; ++i) {
          thread.loop().Post([&expected, i] { expected += expected == i ? 1 : 0; });
        }
      });
    }
  }
  thread.Stop();
  EXPECT_THAT(next, testing::Each(kPostCount));
}

TEST(EventLoop, MissesNoPostWhileFallingAsleep) {
  LoopThread thread("test");
  size_t count = 0;
  for (size_t i = 0; i < 5'000; ++i) thread.Call([&] { ++count; });
  EXPECT_EQ(count, 5'000);
}

TEST(EventLoop, DoesNotTurnWhileIdle) {
  LoopThread thread("test");
  thread.Call([] {});
  const uint64_t before = TurnCount();
  std::this_thread::sleep_for(200ms);
  EXPECT_LE(TurnCount() - before, 2);
}

TEST(EventLoop, DestroysTasksThatNeverRan) {
  const auto token = std::make_shared<int>();
  EventLoop::Create()->Post([token] { ADD_FAILURE(); });
  EXPECT_EQ(token.use_count(), 1);
}

}  // namespace
}  // namespace weir::io
