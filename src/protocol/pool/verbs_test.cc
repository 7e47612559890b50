#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "common/base/clock.h"
#include "common/base/codec.h"
#include "common/io/net/test_peer.h"
#include "protocol/pool/verb_batch.h"
#include "protocol/pool/verb_format.h"
#include "protocol/pool/verb_server.h"

namespace weir::pool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A queue pair and a server on one real loop, with a disk that the test completes by hand.
class Verbs : public testing::Test, protected QueuePair::Listener {
 protected:
  Verbs() {
    StartServer(2us);
    network_.listener = *io::Listener::Open(*network_.loop, "127.0.0.1:0", {}, [this](const auto&) {
      return io::Listener::Destination{network_.loop.get(), [this](auto stream) {
                                         if (server_) return server_->Accept(std::move(stream));
                                         network_.accepted.emplace_back(std::move(stream));
                                       }};
    });
    pair_ = ConnectQueuePair(*network_.loop, endpoint(), *this);
  }

  io::Endpoint endpoint() const { return {network_.address(), io::Service::kVerbs}; }

  void StartServer(Duration latency) {
    server_ = VerbServer::Create(
        *network_.loop, *regions_, [this](auto done) { disk_.push_back(std::move(done)); },
        [this] { appended_at_turn_ends_.push_back(appended_.size()); }, latency);
  }

  Handle AddRegion(size_t size, bool append_only = false) {
    auto region = std::make_shared<Region>();
    if (size > 0) {
      region->block = arena_->Allocate(size, Arena::Use::kLog);
      std::ranges::fill(*region->block, 0);
    }
    if (append_only) {
      region->on_append = [this](const Block&, std::string_view bytes) { appended_ += bytes; };
    }
    return regions_->Register(std::move(region));
  }

  // As "SOURCE STATUS", followed by what a READ or a compare-and-swap found.
  void OnCompletion(const Completion& completion) override {
    constexpr std::string_view kNames[] = {"ok", "revoked", "bounds", "disk"};
    const bool flushed = completion.verb == Verb::kFlush && completion.status == VerbStatus::kOk;
    std::string text =
        fmt::format("{} {}", completion.tag.source,
                    flushed ? "flushed" : kNames[static_cast<int>(completion.status)]);
    if (!completion.bytes.empty()) text += fmt::format(" {}", completion.bytes);
    if (completion.previous != 0) text += fmt::format(" {}", completion.previous);
    completions_.push_back(std::move(text));
  }
  void OnBroken() override { ++broken_count_; }

  // For as long as they keep coming.
  std::vector<std::string> Await(size_t count) {
    for (size_t next = 1; next <= count; ++next) {
      if (!network_.TurnUntil([&] { return completions_.size() >= next; })) break;
    }
    EXPECT_GE(completions_.size(), count) << "after " << broken_count_ << " breaks";
    return std::exchange(completions_, {});
  }

  // The first verb dials. A slow machine could spend the handshake's time on copying large ones.
  void Connect() {
    pair_->Read(AddRegion(0), 0, 0, {});
    Await(1);
  }

  void ProbeAndFlush(Handle handle, uint64_t source) {
    pair_->Read(handle, 0, 0, {source});
    pair_->Flush();
  }

  void FinishDiskCall(bool durable) {
    std::thread(std::move(disk_.front()), durable).join();
    disk_.pop_front();
  }

  std::unique_ptr<Arena> arena_ = Arena::Create({});
  std::unique_ptr<Regions> regions_ = Regions::Create(7);
  std::deque<absl::AnyInvocable<void(bool)>> disk_;
  io::TestNetwork network_;
  std::unique_ptr<VerbServer> server_;
  std::unique_ptr<QueuePair> pair_;
  std::vector<std::string> completions_;
  std::string appended_;
  std::vector<size_t> appended_at_turn_ends_;
  int broken_count_ = 0;
};

TEST_F(Verbs, RunInOrderAsOneBatch) {
  const Handle handle = AddRegion(4096);
  const uint64_t batches = io::CounterValue("weir_pool_batches_total");
  pair_->Write(handle, 100, "hello", {1});
  pair_->Read(handle, 100, 5, {2});
  pair_->Write(handle, 101, "ipp", {3});
  pair_->Read(handle, 100, 5, {4});
  EXPECT_GT(pair_->unsent(), 8);
  EXPECT_THAT(Await(4), ElementsAre("1 ok", "2 ok hello", "3 ok", "4 ok hippo"));
  EXPECT_EQ(io::CounterValue("weir_pool_batches_total") - batches, 1);
  EXPECT_EQ(pair_->unsent(), 0);
}

TEST_F(Verbs, TheDiskHearsOfATurnsWritesOnce) {
  const Handle handle = AddRegion(4096, true);
  for (size_t offset = 0; offset < 100; ++offset) pair_->Write(handle, offset, "a", {});
  Await(100);
  EXPECT_THAT(appended_at_turn_ends_, ElementsAre(100));
}

TEST_F(Verbs, CompareAndSwap) {
  const Handle handle = AddRegion(4096);
  pair_->CompareAndSwap(handle, 4088, 0, 7, {1});
  pair_->CompareAndSwap(handle, 4088, 0, 8, {2});
  pair_->CompareAndSwap(handle, 4088, 7, 9, {3});
  pair_->CompareAndSwap(handle, 4088, 0, 0, {4});
  pair_->CompareAndSwap(handle, 4, 0, 1, {5});
  pair_->CompareAndSwap(handle, 4096, 0, 1, {6});
  EXPECT_THAT(Await(6), ElementsAre("1 ok", "2 ok 7", "3 ok 7", "4 ok 9", "5 bounds", "6 bounds"));
}

TEST_F(Verbs, Bounds) {
  const Handle handle = AddRegion(4096);
  const Handle empty = AddRegion(0);
  // Before the first verb dials, as a slow machine could spend the handshake's time on this.
  const Handle large = AddRegion(32 * kMiB);
  pair_->Write(handle, 4095, "x", {1});
  pair_->Write(handle, 4095, "yy", {2});
  pair_->Write(handle, UINT64_MAX, "yy", {3});
  pair_->Read(handle, 1, SIZE_MAX, {4});
  pair_->Read(large, 0, kTransferSizeMax + 1, {5});
  pair_->Read(empty, 0, 0, {6});
  pair_->Read(empty, 0, 1, {7});
  pair_->Read(handle, 4095, 1, {8});
  EXPECT_THAT(Await(8), ElementsAre("1 ok", "2 bounds", "3 bounds", "4 bounds", "5 bounds", "6 ok",
                                    "7 bounds", "8 ok x"));
}

TEST_F(Verbs, AnAppendOnlyRegionTakesNoGapAndNoOverwrite) {
  const Handle handle = AddRegion(4096, true);
  pair_->Write(handle, 0, "12345", {1});
  pair_->Write(handle, 6, "gap", {2});
  pair_->Write(handle, 0, "again", {3});
  pair_->Write(handle, 5, "678", {4});
  pair_->Read(handle, 4, 5, {5});
  pair_->Read(handle, 4, 4, {6});
  pair_->CompareAndSwap(handle, 0, 0, 1, {7});
  EXPECT_THAT(Await(7), ElementsAre("1 ok", "2 bounds", "3 bounds", "4 ok", "5 bounds", "6 ok 5678",
                                    "7 bounds"));
  EXPECT_EQ(appended_, "12345678");
}

TEST_F(Verbs, AStaleHandleGetsNothingOfItsSuccessor) {
  const Handle stale = AddRegion(4096);
  regions_->Revoke(stale);
  const Handle fresh = AddRegion(4096);
  pair_->Write(fresh, 0, "new", {1});
  pair_->Write(stale, 0, "old", {2});
  pair_->Read(stale, 0, 3, {3});
  pair_->CompareAndSwap(stale, 0, 0, 1, {4});
  pair_->Flush();
  pair_->Read(fresh, 0, 3, {6});
  pair_->Flush();
  EXPECT_THAT(Await(5), ElementsAre("1 ok", "2 revoked", "3 revoked", "4 revoked", "6 ok new"));
  FinishDiskCall(true);
  EXPECT_THAT(Await(1), ElementsAre("6 flushed"));
}

TEST_F(Verbs, AStalledFlushDelaysOnlyItself) {
  const Handle handle = AddRegion(4096);
  ProbeAndFlush(handle, 1);
  pair_->Write(handle, 0, "a", {2});
  ProbeAndFlush(handle, 3);
  EXPECT_THAT(Await(3), ElementsAre("1 ok", "2 ok", "3 ok"));
  ProbeAndFlush(handle, 4);
  pair_->Read(handle, 0, 1, {5});
  EXPECT_THAT(Await(2), ElementsAre("4 ok", "5 ok a"));
  ASSERT_EQ(disk_.size(), 2);
  FinishDiskCall(true);
  EXPECT_THAT(Await(2), ElementsAre("1 flushed", "3 flushed"));
  FinishDiskCall(false);
  EXPECT_THAT(Await(1), ElementsAre("4 disk"));
}

TEST_F(Verbs, ABusyNodeHoldsAReplyBrieflyForTheDisksNews) {
  const Handle handle = AddRegion(0);
  ProbeAndFlush(handle, 1);
  ASSERT_THAT(Await(1), ElementsAre("1 ok"));

  network_.loop->set_spacing(1h);
  const Instant start = Now();
  ProbeAndFlush(handle, 2);
  EXPECT_THAT(Await(1), ElementsAre("2 ok"));
  EXPECT_GE(Now() - start, 1500us);

  ProbeAndFlush(handle, 3);
  ASSERT_TRUE(network_.TurnUntil([&] { return disk_.size() == 3; }));
  for (const bool durable : {true, true, false}) FinishDiskCall(durable);
  EXPECT_THAT(Await(4), ElementsAre("3 ok", "1 flushed", "2 flushed", "3 disk"));
}

TEST_F(Verbs, ALongStallCostsABoundedNumberOfDiskCalls) {
  const Handle handle = AddRegion(0);
  for (uint64_t source = 0; source < 1500; ++source) {
    ProbeAndFlush(handle, source);
    Await(1);
  }
  ASSERT_EQ(disk_.size(), 1024);
  while (!disk_.empty()) FinishDiskCall(true);
  EXPECT_EQ(Await(1024).size(), 1024);
  ASSERT_EQ(disk_.size(), 1);
  FinishDiskCall(true);
  EXPECT_EQ(Await(1500 - 1024).back(), "1499 flushed");
}

TEST_F(Verbs, ABreakDropsWhatWasPendingAndTheNextVerbReconnects) {
  const Handle handle = AddRegion(0);
  ProbeAndFlush(handle, 1);
  ASSERT_THAT(Await(1), ElementsAre("1 ok"));
  StartServer(0us);
  ASSERT_TRUE(network_.TurnUntil([&] { return broken_count_ == 1; }));
  FinishDiskCall(true);
  pair_->Read(handle, 0, 0, {2});
  EXPECT_THAT(Await(1), ElementsAre("2 ok"));
}

TEST_F(Verbs, TheDiskMayAnswerAfterTheLoopIsGone) {
  ProbeAndFlush(AddRegion(0), 1);
  ASSERT_THAT(Await(1), ElementsAre("1 ok"));
  pair_.reset();
  server_.reset();
  network_.listener.reset();
  network_.loop.reset();
  FinishDiskCall(true);
  EXPECT_THAT(completions_, IsEmpty());
}

TEST_F(Verbs, LatencyHoldsCompletionsButNotTheLoop) {
  StartServer(300ms);
  const Handle handle = AddRegion(4096, true);
  const Instant start = network_.loop->now();
  pair_->Write(handle, 0, "a", {1});
  pair_->Flush();
  ASSERT_TRUE(network_.TurnUntil([&] { return !disk_.empty(); }));
  FinishDiskCall(true);
  ASSERT_TRUE(network_.TurnUntil([&] { return !completions_.empty(); }));
  EXPECT_GE(network_.loop->now() - start, 300ms);
  EXPECT_THAT(Await(2), ElementsAre("1 ok", "1 flushed"));

  StartServer(1h);
  ASSERT_TRUE(network_.TurnUntil([&] { return broken_count_ == 1; }));
  for (const size_t offset : {1, 2}) {
    pair_->Write(handle, offset, "b", {});
    ASSERT_TRUE(network_.TurnUntil([&] { return appended_.size() > offset; }));
  }
  EXPECT_THAT(completions_, IsEmpty());
}

TEST_F(Verbs, ManyAndLargeVerbsInOneTurn) {
  const Handle handle = AddRegion(32 * kMiB);
  const std::string large(kTransferSizeMax, 'L');
  Connect();
  pair_->Write(handle, 0, large, {});
  for (uint64_t source = 0; source < 10000; ++source) pair_->Read(handle, source, 1, {source});
  for (int i = 0; i < 3; ++i) pair_->Read(handle, 0, large.size(), {});
  const std::vector<std::string> completions = Await(10004);
  ASSERT_EQ(completions.size(), 10004);
  for (size_t i = 0; i < 10000; ++i) ASSERT_EQ(completions[i + 1], fmt::format("{} ok L", i));
  EXPECT_TRUE(completions.back() == "0 ok " + large);
}

// Verbs posted while earlier ones leave a backed-up stream must not tear their frames.
TEST_F(Verbs, PostingToABackedUpStream) {
  const Handle handle = AddRegion(32 * kMiB, true);
  const std::string piece(kMiB / 4, 'p');
  size_t offset = 0;
  std::function<void()> post = [&] {
    for (int i = 0; i < 8; ++i, offset += piece.size()) pair_->Write(handle, offset, piece, {});
    if (offset < 32 * kMiB) network_.loop->Post(post);
  };
  Connect();
  post();
  EXPECT_THAT(Await(128), testing::Each("0 ok"));
  EXPECT_EQ(appended_.size(), 32 * kMiB);
}

void SendFrame(io::TestPeer& peer, std::string_view frame) {
  Save(peer.stream->Output().Extend(sizeof(uint32_t)), static_cast<uint32_t>(frame.size()));
  peer.stream->Output().Append(frame);
}

TEST_F(Verbs, AMalformedBatchClosesOnlyItsConnection) {
  const Fixed64 handle = AddRegion(4096, true);
  pair_->Write(handle, 0, "a", {});
  Await(1);
  std::string too_many;
  for (size_t i = 0; i <= kBatchVerbsMax; ++i) too_many += Encoded(Verb::kRead, handle, 0U, 0U);
  const std::string cut_write = Encoded(Verb::kWrite, handle, 1U, 5U) + "abcd";
  for (const std::string& frame :
       {std::string(), Encoded(99U, std::string(), false),
        Encoded(kVerbFormatVersion, too_many, false),
        Encoded(kVerbFormatVersion, Encoded(9U, handle), false),
        Encoded(kVerbFormatVersion, Encoded(Verb::kFlush, handle), false),
        Encoded(kVerbFormatVersion, cut_write, false)}) {
    io::TestPeer peer(network_.loop->Dial(endpoint()));
    SendFrame(peer, frame);
    ASSERT_TRUE(network_.TurnUntil([&] { return peer.closed.has_value(); }));
  }
  pair_->Write(handle, 1, "b", {1});
  EXPECT_THAT(Await(1), ElementsAre("1 ok"));
  EXPECT_EQ(appended_, "ab");
  EXPECT_EQ(broken_count_, 0);
}

TEST_F(Verbs, AMalformedReplyBreaksThePair) {
  server_.reset();
  const std::string wrong_size = Encoded(0U, VerbStatus::kOk, std::string("abc"));
  for (const std::string& frame :
       {Encoded(9U, std::string()), Encoded(ReplyKind::kExecuted, wrong_size),
        Encoded(ReplyKind::kExecuted, Encoded(0U, 77U)),
        Encoded(ReplyKind::kExecuted, std::string()),
        Encoded(ReplyKind::kExecuted, Encoded(1U, VerbStatus::kRevoked)),
        Encoded(ReplyKind::kFlushed, Encoded(true, 1U))}) {
    network_.accepted.clear();
    broken_count_ = 0;
    pair_->Read(1, 0, 2, {});
    ASSERT_TRUE(network_.TurnUntil([&] { return !network_.accepted.empty(); }));
    SendFrame(network_.accepted.front(), frame);
    ASSERT_TRUE(network_.TurnUntil([&] { return broken_count_ == 1; }));
  }
  EXPECT_THAT(completions_, IsEmpty());
}

TEST_F(Verbs, MutatedBatchesStayInsideTheirRegion) {
  const Fixed64 handle = AddRegion(4096);
  const std::string intact =
      Encoded(Verb::kWrite, handle, 4090U, std::string("abcdef"), Verb::kRead, handle, 4000U, 96U,
              Verb::kCompareAndSwap, handle, 4088U, 1U, 2U);
  std::mt19937 random(1);
  size_t malformed_count = 0;
  for (int round = 0; round < 50000; ++round) {
    std::string verbs = intact;
    for (int i = 0; i < 2; ++i) verbs[random() % verbs.size()] = static_cast<char>(random());
    Buffer results;
    const BatchOutcome outcome =
        ExecuteBatch(*regions_, Encoded(kVerbFormatVersion, verbs, true), Instant(), results);
    malformed_count += outcome == BatchOutcome::kMalformed;
    ASSERT_LT(results.size(), 2 * 4096);
  }
  EXPECT_GT(malformed_count, 1000);
  EXPECT_LT(malformed_count, 49000);
}

}  // namespace
}  // namespace weir::pool
