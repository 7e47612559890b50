#include "common/io/loop/crew.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <future>

#include "common/base/clock.h"
#include "common/base/latch.h"
#include "common/io/loop/loop_thread.h"
#include "common/io/loop/loop_totals.h"
#include "common/io/net/test_peer.h"

namespace weir::io {
namespace {

constexpr uint32_t kLaneCount = 3;

// Sends numbered lines, one at a time, and checks their echoes.
class Talker {
 public:
  Talker(EventLoop& loop, const Endpoint& endpoint, size_t line_count, size_t padding)
      : peer_(loop.Dial(endpoint)), left_count_(line_count), padding_(padding) {
    peer_.on_data = [this](std::string_view bytes) {
      EXPECT_TRUE(std::string_view(unanswered_).starts_with(bytes));
      unanswered_.erase(0, bytes.size());
      if (unanswered_.empty()) left_count_ > 0 ? Talk() : done_.Open();
      return bytes.size();
    };
    Talk();
  }

  [[nodiscard]] bool Finish() { return done_.WaitFor(120s); }

 private:
  void Talk() {
    unanswered_ = fmt::format("{:{}}\n", --left_count_, padding_);
    peer_.stream->Output().Append(unanswered_);
  }

  TestPeer peer_;
  size_t left_count_;
  const size_t padding_;
  std::string unanswered_;
  Latch done_;
};

// Two processes of several running lanes. The node's echo what they get.
class Crews : public testing::Test {
 protected:
  struct Process {
    explicit Process(const std::string& name) {
      std::vector<EventLoop*> loops;
      while (lanes.size() < kLaneCount) {
        loops.push_back(
            &lanes.emplace_back(name, Credentials(), LoopThread::Begin::kOnStart).loop());
        loops.back()->set_turn_spacing(kSpacingMaxDefault);
        loops.back()->NotePeerCount(EventLoop::kFewPeersMax + 1);
      }
      EventLoop::FormCrew(loops);
      for (LoopThread& lane : lanes) lane.Start();
    }

    std::deque<LoopThread> lanes;
  };

  ~Crews() override {
    door_.Stop();
    for (Process* process : {&caller_, &node_}) {
      for (LoopThread& lane : process->lanes) lane.Stop();
    }
  }

  // From each of those lanes to the node's lane of the same number, on so many connections.
  void Talk(const std::vector<uint32_t>& lanes, uint8_t connection_count, size_t line_count,
            size_t padding = 1) {
    const size_t first = talkers_.size();
    for (uint8_t connection = 0; connection < connection_count; ++connection) {
      for (const uint32_t lane : lanes) {
        const Endpoint endpoint{.address = fmt::format("127.0.0.1:{}", listener_->port()),
                                .lane = lane,
                                .connection = connection};
        caller_.lanes[lane].Call([&] {
          talkers_.emplace_back(caller_.lanes[lane].loop(), endpoint, line_count, padding);
        });
      }
    }
    for (size_t index = first; index < talkers_.size(); ++index) {
      EXPECT_TRUE(talkers_[index].Finish());
    }
  }

  Listener::Destination EchoOn(uint32_t lane) {
    return {&node_.lanes[lane].loop(), [this, lane](auto stream) {
              TestPeer& peer = echoes_.at(lane).emplace_back(std::move(stream));
              peer.on_data = [&peer](std::string_view bytes) {
                peer.stream->Output().Append(bytes);
                return bytes.size();
              };
            }};
  }

  // Before any thread can log a stall, since TSan does not see how the library guards its first
  // use.
  const spdlog::logger* const logger_ = spdlog::default_logger_raw();
  Process caller_{"caller"};
  Process node_{"node"};
  LoopThread door_{"door"};
  std::unique_ptr<Listener> listener_ = *Listener::Open(
      door_.loop(), "127.0.0.1:0", {}, [this](const auto& guest) { return EchoOn(guest.lane); });
  std::array<std::deque<TestPeer>, kLaneCount> echoes_;
  std::deque<Talker> talkers_;
};

TEST_F(Crews, ALoneCallNeedsNoOtherTraffic) {
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) Talk({lane}, 1, 300);
}

TEST_F(Crews, CarryLargeValuesWhole) { Talk({0, 1, 2}, 2, 3, 3 * kMiB); }

TEST_F(Crews, AllLanesTogetherKeepToOneRateOfSends) {
  const Instant start = Now();
  Talk({0, 1, 2}, 20, 100);
  const auto totals = LoopTotals::All();
  for (const char* name : {"caller", "node"}) {
    const auto send_count = static_cast<int64_t>(totals.at(name)[LoopTotals::kSends]);
    EXPECT_GE(send_count, 20 * 100);
    // It is 100 us for each, but the last period's are not made up for, and races lose some.
    EXPECT_GT(Now() - start, send_count * 75us) << name;
  }
}

TEST_F(Crews, AStuckLaneStopsOnlyItsOwnCallers) {
  // As its lease gives every lane of a node.
  std::optional<Timer> pulse;
  node_.lanes[1].Call([&] {
    pulse.emplace(node_.lanes[1].loop(), [&] { pulse->After(2ms); });
    pulse->After(0ns);
  });
  std::promise<void> unstuck;
  node_.lanes[0].loop().Post([future = unstuck.get_future()] { future.wait(); });
  Talk({1, 2}, 2 * kLaneCount, 50);
  unstuck.set_value();
  Talk({0}, 1, 1);
  node_.lanes[1].Call([&] { pulse.reset(); });
}

}  // namespace
}  // namespace weir::io
