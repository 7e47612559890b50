#include "memory/replica/clock/steady_time.h"

#include <gtest/gtest.h>

#include <vector>

#include "common/io/disk/memory_disk.h"
#include "common/rpc/test_loop.h"
#include "memory/replica/clock/saved_time.h"

namespace weir::replica {
namespace {

using enum wire::TimeBasis;

// All times here are errors: how far they lie from the true time.
class SteadyTimeTest : public testing::Test {
 protected:
  struct Peer {
    Duration error{};
    wire::TimeBasis basis = kKept;
  };

  SteadyTimeTest() { loop.RunFor(10'000h); }

  Duration TrueTime() const { return loop.now().time_since_epoch(); }

  void Start(Duration wall, std::optional<Duration> saved) {
    loop.clock_error = wall;
    time.emplace().Resume(loop,
                          saved ? std::optional(SavedTime{TrueTime() + *saved}) : std::nullopt);
  }

  Duration Error() { return Duration(time->Read(loop).steady_time.value) - TrueTime(); }
  wire::TimeBasis Basis() { return time->Read(loop).basis.value; }

  Duration ErrorAfter(const std::vector<Peer>& peers, bool holds_copies = true) {
    std::vector<SteadyTime::Sample> samples;
    samples.reserve(peers.size());
    for (const Peer& peer : peers)
      samples.push_back({TrueTime() + peer.error, peer.basis, loop.Uptime(), loop.Uptime()});
    time->Follow(loop, samples, holds_copies);
    return Error();
  }

  void Run(std::chrono::seconds length) {
    for (; length > 0s; --length) {
      loop.RunFor(1s);
      time->Read(loop);
    }
  }

  rpc::TestLoop loop;
  std::optional<SteadyTime> time;
};

TEST_F(SteadyTimeTest, ItFollowsALeapByASecondInEachSecond) {
  for (const int sign : {1, -1}) {
    Start(0s, std::nullopt);
    loop.clock_error = sign * 30s;
    Run(10s);
    EXPECT_EQ(Error(), sign * 10s);
    Run(30s);
    EXPECT_EQ(Error(), sign * 30s);
  }
}

TEST_F(SteadyTimeTest, AStopWithoutARebootIsNoLongerThanTheMachineHasMeasured) {
  for (const Duration wall : {0min, 5min}) {
    loop.clock_error = wall;
    time.emplace().Resume(loop, SavedTime{TrueTime() - 1min, loop.Uptime() - 1min});
    EXPECT_EQ(Error(), 0s);
    EXPECT_EQ(ErrorAfter({{0s, kResumed}, {0s, kResumed}}), 0s);
  }
}

TEST_F(SteadyTimeTest, AStartBelievesTheWallClockOnlyOverAShortStop) {
  Start(0s, -10min);
  EXPECT_EQ(Error(), 0s);
  Start(0s, -11min);
  EXPECT_EQ(Error(), -11min);
  Run(2min);
  EXPECT_EQ(Error(), -9min);
  Start(-1h, -5s);
  EXPECT_EQ(Error(), -5s);
  loop.clock_error = 0s;
  EXPECT_EQ(Error(), 0s);
  ErrorAfter({{0s, kResumed}});
  loop.clock_error = 5min;
  EXPECT_EQ(Error(), 0s);
}

TEST_F(SteadyTimeTest, NoOwnerMayUseItBeforeItHasAskedItsPeers) {
  Start(0s, -5s);
  EXPECT_TRUE(time->Read(loop).starting.value);
  ErrorAfter({});
  EXPECT_FALSE(time->Read(loop).starting.value);
}

TEST_F(SteadyTimeTest, OnePeerThatKeptRunningOverrulesAllThatHaveJustStarted) {
  for (const std::optional<Duration> saved : {std::optional<Duration>(-5s), {}}) {
    Start(5min, saved);
    EXPECT_EQ(ErrorAfter({{0s}, {5min, kResumed}, {5min, kResumed}, {5min, kGuessed}}), 0s);
  }
}

TEST_F(SteadyTimeTest, OnePeerAloneLeadsItNeitherPastItsWallClockNorBelowItsSavedTime) {
  Start(0s, -1h);
  EXPECT_EQ(ErrorAfter({{1000h}}), 0s);
  Start(0s, std::nullopt);
  EXPECT_EQ(ErrorAfter({{1000h}}), 0s);
  Start(0s, -5s);
  EXPECT_EQ(ErrorAfter({{-1000h}}), -5s);
  EXPECT_EQ(ErrorAfter({{-1000h}, {0s}}), 0s);
}

TEST_F(SteadyTimeTest, TwoPeersMoveItEitherWay) {
  for (const Duration error : {Duration(1000h), Duration(-1000h)}) {
    Start(error, std::nullopt);
    EXPECT_EQ(ErrorAfter({{0s, kGuessed}, {0s, kGuessed}}), 0s);
  }
}

TEST_F(SteadyTimeTest, AnAnswerThatTookLongMovesNoRightTime) {
  Start(0s, -5s);
  const SteadyTime::Sample sample{TrueTime(), kKept, loop.Uptime(), loop.Uptime() + 5s};
  Run(5s);
  time->Follow(loop, std::vector{sample, sample}, true);
  EXPECT_EQ(Error(), 0s);
}

TEST_F(SteadyTimeTest, AGuessIsConfirmedOnlyByAPeerThatAgreesAndOnceItHoldsACopy) {
  Start(0s, std::nullopt);
  ErrorAfter({{1h, kGuessed}});
  ErrorAfter({{0s, kGuessed}}, /*holds_copies=*/false);
  EXPECT_EQ(Basis(), kGuessed);
  ErrorAfter({{0s, kGuessed}});
  EXPECT_EQ(Basis(), kKept);
}

TEST_F(SteadyTimeTest, AGuessThatItsOnlyPeerDisputesStaysAGuess) {
  Start(-1h, std::nullopt);
  EXPECT_EQ(ErrorAfter({{0s}}), -1h);
  EXPECT_EQ(Basis(), kGuessed);
  EXPECT_EQ(ErrorAfter({{0s}, {0s}}), 0s);
  EXPECT_EQ(Basis(), kKept);
}

TEST_F(SteadyTimeTest, AnOperatorStepsItIfTheirClocksAgreeAndPeersDoNotUndoThatAtOnce) {
  Start(0s, -1h);
  EXPECT_FALSE(time->Accept(loop, (TrueTime() + 1min).count()));
  EXPECT_FALSE(time->Accept(loop, UINT64_MAX));
  EXPECT_EQ(Error(), -1h);
  EXPECT_TRUE(time->Accept(loop, TrueTime().count()));
  EXPECT_EQ(ErrorAfter({{-1h}, {-1h}}), 0s);
  Run(3s);
  EXPECT_EQ(ErrorAfter({{-1h}, {-1h}}), -1h);
}

TEST(SavedTime, ItHasTheseBytesAndADamagedOneCountsAsNone) {
  io::MemoryDisk disk;
  EXPECT_EQ(LoadSteadyTime(disk, 9, "").value(), std::nullopt);
  ASSERT_TRUE(SaveSteadyTime(disk, {0x0102030405060708ns, 1s}, kSavedTimeLevel, 7, "boot").ok());
  EXPECT_EQ(io::LoadSmallFile(disk, "node-time").value(), "\x01\x08\x07\x06\x05\x04\x03\x02\x01");
  EXPECT_EQ(LoadSteadyTime(disk, 9, "").value(), SavedTime{0x0102030405060708ns});
  disk.FlipBit("node-time", 100);
  EXPECT_EQ(LoadSteadyTime(disk, 9, "").value(), std::nullopt);
  ASSERT_TRUE(io::SaveSmallFile(disk, "node-time", "\x02 of a later release").ok());
  EXPECT_FALSE(LoadSteadyTime(disk, 9, "").ok());
}

TEST(SavedTime, ItsUptimeCountsOnlyInTheSameBoot) {
  io::MemoryDisk disk;
  ASSERT_TRUE(SaveSteadyTime(disk, {0x0102030405060708ns, 9ns}, kSavedUptimeLevel, 7, "one").ok());
  EXPECT_EQ(io::LoadSmallFile(disk, "node-time").value(),
            std::string("\1\x08\7\6\5\4\3\2\1\0\3one\x09", 15));
  EXPECT_EQ(LoadSteadyTime(disk, 8, "one").value(), (SavedTime{0x0102030405060708ns, 9ns}));
  for (const char* boot : {"two", ""})
    EXPECT_EQ(LoadSteadyTime(disk, 8, boot).value(), SavedTime{0x0102030405060708ns});
}

TEST(SavedTime, ItCountsAsNoneIfAReleaseThatIgnoresItHasRunSince) {
  io::MemoryDisk disk;
  ASSERT_TRUE(SaveSteadyTime(disk, {0x0102030405060708ns}, kSavedTimeLevel - 1, 7, "").ok());
  EXPECT_EQ(io::LoadSmallFile(disk, "node-time").value(), "\1\x08\7\6\5\4\3\2\1\7");
  EXPECT_EQ(LoadSteadyTime(disk, 7, "").value(), SavedTime{0x0102030405060708ns});
  EXPECT_EQ(LoadSteadyTime(disk, 8, "").value(), std::nullopt);
}

}  // namespace
}  // namespace weir::replica
