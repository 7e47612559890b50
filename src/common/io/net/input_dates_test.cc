// The dates of a socket's input against a model of TCP, in which the time of each send is known.

#include "common/io/net/input_dates.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

namespace weir::io {
namespace {

constexpr Duration kTick = 500us;
constexpr size_t kPacketSize = 1448;
constexpr size_t kFirstFlightSize = 10 * kPacketSize;
constexpr size_t kReadSizeMax = 256 * kKiB;

// A client's socket, a link and the node's socket. The link delays all bytes alike, and the window
// is all that holds any back. After a time with a shut window the sender starts slowly.
class Connection {
 public:
  Connection(size_t window, Duration one_way) : window_(window), one_way_(one_way) {}

  size_t queued_size() const { return sent_size_ - left_size_; }
  bool has_input() const { return arrived_size_ > read_size_; }
  // A client that sends more in a tick waits for the link, which the node cannot see.
  size_t send_size_max() const {
    const bool is_held = arrived_size_ - read_size_ + kPacketSize > window_;
    return is_held ? SIZE_MAX : window_ / 4 / (one_way_ / kTick + 1);
  }

  void Send(size_t size) {
    sends_.push_back({sent_size_, now});
    sent_size_ += size;
  }

  void Tick() {
    now += kTick;
    for (; !updates_.empty() && updates_.front().time <= now; updates_.pop_front())
      edge_ = updates_.front().offset;
    const size_t room = edge_ - left_size_;
    size_t size = queued_size() <= room ? queued_size() : room / kPacketSize * kPacketSize;
    if (size == 0 && queued_size() > 0 && flights_.empty()) flight_size_ = kFirstFlightSize;
    if (flight_size_ < window_) {
      size = now < next_flight_ ? 0 : std::min(size, flight_size_);
      if (size > 0) {
        flight_size_ = size < queued_size() ? 2 * flight_size_ : window_;
        next_flight_ = now + 2 * one_way_;
      }
    }
    if (size > 0) flights_.push_back({left_size_ += size, now + one_way_});
    for (; !flights_.empty() && flights_.front().time <= now; flights_.pop_front()) {
      arrived_size_ = flights_.front().offset;
      arrived_at_ = now;
    }
  }

  // Returns by how much the date is earlier than the send of the first byte that is read.
  Duration Read(size_t size_max = kReadSizeMax) {
    while (sends_.size() > 1 && sends_[1].offset <= read_size_) sends_.pop_front();
    const size_t size = std::min(size_max, arrived_size_ - read_size_);
    read_size_ += size;
    updates_.push_back({read_size_ + window_, now + one_way_});
    dates.OnRead(size, /*emptied=*/size < size_max, arrived_at_, now, now, [this] {
      return InputDates::Flow{arrived_size_ - read_size_, kPacketSize, 2 * one_way_};
    });
    dates.OnAcknowledged(now, 2 * one_way_);
    return sends_.front().time + one_way_ + kTick - dates.sent_after();
  }

  Instant now = Instant() + 1h;
  InputDates dates{now};

 private:
  struct Point {
    size_t offset = 0;
    Instant time;
  };

  const size_t window_;
  const Duration one_way_;
  // Offsets in the input.
  size_t sent_size_ = 0;
  size_t left_size_ = 0;
  size_t arrived_size_ = 0;
  size_t read_size_ = 0;
  size_t edge_ = window_;
  std::deque<Point> sends_;
  std::deque<Point> flights_;
  std::deque<Point> updates_;
  size_t flight_size_ = window_;
  Instant next_flight_;
  Instant arrived_at_;
};

TEST(InputDates, NoByteIsDatedLaterThanItWouldHaveArrivedAtAnOpenWindow) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    Connection connection(64 * kKiB << random() % 7, kTick * (random() % 3 * random() % 20));
    size_t send_size_max = 1;
    size_t read_size = kReadSizeMax;
    uint64_t read_odds = 1;
    for (int tick = 0; tick < 20'000; ++tick) {
      if (random() % 500 == 0) send_size_max = size_t{1} << random() % 21;
      if (random() % 500 == 0) read_odds = uint64_t{1} << random() % 10;
      if (random() % 500 == 0) read_size = kReadSizeMax >> random() % 6;
      const size_t size = std::min(random() % send_size_max, connection.send_size_max());
      // A client's socket takes 4 MiB.
      if (size > 0 && connection.queued_size() + size <= 4 * kMiB) connection.Send(size);
      connection.Tick();
      if (!connection.has_input()) {
        connection.dates.OnEmpty(connection.now);
      } else if (random() % read_odds == 0) {
        ASSERT_GE(connection.Read(read_size) / 1us, 0) << "seed " << seed << ", tick " << tick;
      }
    }
  }
}

// The client has one small packet under way at a time, and queues the rest until that is
// acknowledged: by the node some time after its read, or by the node's kernel after 40 ms.
TEST(InputDates, NoByteThatWaitedForAnAcknowledgmentIsDatedLate) {
  constexpr Instant kNever = Instant::max();
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const Duration one_way = kTick * (random() % 3 * random() % 20);
    const auto happens = [&](uint64_t odds_bits) { return random() % (1 << odds_bits) == 0; };
    const uint64_t send_bits = random() % 7, read_bits = random() % 7, reply_bits = random() % 7;
    Instant now = Instant() + 1h;
    InputDates dates(now);
    // When the oldest byte was sent that is queued, in flight and unread.
    Instant queued = kNever, flying = kNever, unread = kNever;
    Instant arrived, arrives = kNever, kernel_acknowledges = kNever, may_send = now;
    for (int tick = 0; tick < 20'000; ++tick, now += kTick) {
      if (happens(send_bits)) queued = std::min(queued, now);
      if (queued != kNever && now >= may_send) {
        flying = std::exchange(queued, kNever);
        arrives = now + one_way;
        may_send = kNever;
      }
      if (now >= arrives) {
        unread = std::min(unread, flying);
        arrived = std::exchange(arrives, kNever);
        kernel_acknowledges = now + 40ms;
      }
      if (unread == kNever) {
        dates.OnEmpty(now);
      } else if (happens(read_bits)) {
        dates.OnRead(50, /*emptied=*/true, arrived, now, now, [] { return InputDates::Flow(); });
        ASSERT_LE(dates.sent_after(), std::exchange(unread, kNever) + one_way) << "seed " << seed;
      }
      const bool replies = happens(reply_bits);
      if (replies) dates.OnAcknowledged(now, 2 * one_way);
      if (kernel_acknowledges != kNever && (replies || now >= kernel_acknowledges)) {
        kernel_acknowledges = kNever;
        may_send = now + one_way;
      }
    }
  }
}

TEST(InputDates, WhatFollowsTheReadAfterAStallIsNew) {
  Connection connection(kMiB, kTick);
  for (int tick = 0; tick < 200; ++tick) {
    connection.Send(50);
    connection.Tick();
    if ((tick >= 100 && tick < 160) || !connection.has_input()) continue;
    EXPECT_LT(connection.Read() / 1ms, 3) << tick;
  }
}

TEST(InputDates, ASteadyClientIsDatedWellAgainSoonAfterAStall) {
  for (const size_t size : {50, 20'000}) {
    Connection connection(kMiB, kTick);
    for (int tick = 0; tick < 3000; ++tick) {
      connection.Send(size);
      connection.Tick();
      const bool stalls = tick >= 1000 && tick < 1200;
      if (stalls || !connection.has_input()) continue;
      const Duration lead = connection.Read();
      if (connection.queued_size() == 0 && !connection.has_input())
        connection.dates.OnEmptyAfterMessage(connection.now);
      if ((tick >= 100 && tick < 1000) || tick >= 1400) {
        ASSERT_LT(lead / 1ms, 3) << size << " at " << tick;
      }
    }
  }
}

TEST(InputDates, AnEndlessLoadIsOnlyAsOldAsSocketsCanQueue) {
  constexpr size_t kReadSize = 16 * kKiB;
  Connection connection(kMiB, kTick);
  for (int tick = 0; tick < 20'000; ++tick) {
    if (connection.queued_size() < 4 * kMiB) connection.Send(4 * kReadSize);
    connection.Tick();
    if (connection.has_input()) connection.Read(kReadSize);
  }
  const auto tick_count = (connection.now - connection.dates.sent_after()) / kTick;
  EXPECT_LE(tick_count * kReadSize, InputDates::kQueuedSizeMax + 2 * kMiB);
}

TEST(InputDates, WhatWaitedForAHandshakeIsAsOldAsTheConnection) {
  Connection connection(kMiB, 20 * kTick);
  const Instant opened = connection.now;
  connection.now += 1s;
  connection.dates.OnHandshake(connection.now, {.round_trip = 40 * kTick});
  connection.dates.OnEmptyAfterMessage(connection.now);
  connection.now += 20 * kTick;
  for (const bool is_first : {true, false}) {
    connection.Send(50);
    for (; !connection.has_input(); connection.Tick()) connection.dates.OnEmpty(connection.now);
    connection.Read();
    EXPECT_EQ(connection.dates.sent_after() == opened, is_first);
    connection.now += 50ms;
  }
}

}  // namespace
}  // namespace weir::io
