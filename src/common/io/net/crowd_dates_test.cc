// The dates that real sockets of a plain port give their input.

#include "common/base/clock.h"
#include "common/io/net/socket.h"
#include "common/io/net/test_peer.h"

namespace weir::io {
namespace {

class CrowdDates : public testing::Test, public TestNetwork {
 protected:
  void Connect(size_t count) {
    ListenPlain();
    const SocketAddress target = ResolveNumeric(address())->front();
    while (clients_.size() < count) {
      clients_.push_back(*StartConnecting(target));
      ASSERT_TRUE(TurnUntil([this] { return accepted.size() == clients_.size(); }));
    }
    accepted.front().on_data = [this](std::string_view bytes) {
      dates_.push_back(accepted.front().stream->input_sent_after());
      return bytes.size();
    };
  }
  // Returns how much the socket has taken.
  size_t Send(size_t client, std::string_view bytes) {
    return std::max<ssize_t>(send(clients_[client].get(), bytes.data(), bytes.size(), 0), 0);
  }
  bool Receive(size_t size) {
    return TurnUntil([&] { return accepted.front().received.size() == size; });
  }

  std::vector<FileDescriptor> clients_;
  std::vector<Instant> dates_;  // Of the first client's input.
};

TEST_F(CrowdDates, AQuietConnectionsInputIsNew) {
  Connect(2);
  const Instant quiet = Now();
  TurnFor(5ms);
  loop->Turn(2ms);
  Send(0, "write");
  const Instant sent = Now();
  ASSERT_TRUE(Receive(5));
  EXPECT_GE(dates_.front(), quiet);
  EXPECT_LE(dates_.front(), sent);
}

TEST_F(CrowdDates, InputThatWaitsForSeveralTurnsIsNotDatedByWhatFollowsIt) {
  constexpr size_t kCount = 400;
  Connect(kCount);
  for (size_t client = 1; client < kCount; ++client) Send(client, "read");
  Send(0, "write");
  const Instant sent = Now();
  for (int turn = 0; turn < 100 && dates_.empty(); ++turn) {
    Send(0, "ping");
    loop->Turn(10ms);
  }
  EXPECT_LE(dates_.at(0), sent);
}

TEST_F(CrowdDates, AQuietConnectionStaysUpToDateBesideACrowdThatIsNeverDone) {
  constexpr size_t kCount = 400;
  Connect(kCount);
  const auto surge = [this] {
    for (size_t client = 1; client < kCount; ++client) Send(client, "read");
    loop->Turn(10ms);
  };
  surge();
  const Instant busy = Now();
  for (int turn = 0; turn < 20; ++turn) surge();
  Send(0, "write");
  ASSERT_TRUE(Receive(5));
  EXPECT_GE(dates_.front(), busy);
}

TEST_F(CrowdDates, WhatTheClientQueuedBehindAFullWindowIsAsOldAsTheFirstByte) {
  Connect(1);
  accepted.front().stream->Pause(true);
  const std::string piece(64 * kKiB, 'x');
  size_t size = Send(0, piece);
  const Instant sent = Now();
  for (size_t more = 1; more > 0 && size < 8 * kMiB; size += more) more = Send(0, piece);
  TurnFor(20ms);
  accepted.front().stream->Pause(false);
  ASSERT_TRUE(Receive(size));
  EXPECT_LE(dates_.back(), sent);
}

}  // namespace
}  // namespace weir::io
