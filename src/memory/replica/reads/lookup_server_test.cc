#include "memory/replica/reads/lookup_server.h"

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "common/rpc/caller.h"
#include "common/rpc/test_loop.h"
#include "memory/replica/restart/recovery.h"
#include "memory/store/test_rig.h"

namespace weir::replica {
namespace {

using rpc::Code;
using Item = wire::LookupBatch::Item;

constexpr RangeId kRange = 7;

// One replica with the keys below "x". None of its files is in memory, and the disk is read only by
// Settle().
struct LookupServerTest : testing::Test {
  LookupServerTest() {
    WEIR_CHECK(Recover(node).ok());
    replica = &node.Obtain(kRange);
    ticket = replica->Fence({.range = kRange, .epoch = 1, .found = Descriptor{kRange, {"", "x"}}})
                 .ticket;
    replica->EndQuarantine();
    context.emplace(node, loop);
    lookups.emplace(*context, server, gate);
    server.Handle<wire::LookupBatch>([this](rpc::ReplyTo to, const wire::LookupBatch& request) {
      const std::lock_guard lock(*replica);
      lookups->Serve(to, request, *replica);
    });
    loop.listeners["node"] = [this](auto stream) { server.Accept(std::move(stream)); };
  }

  void Log(std::string_view key, std::string_view value) {
    Buffer bytes;
    bytes.Append(std::string(log::Record::kHeaderSize, '\0'));
    Encode(bytes, log::Write{1, ++write_count, 0, "", 1}, log::Mutation{key, value});
    const log::Record record = log::Record::Close(bytes, kRange, replica->contents()->tail().end(),
                                                  log::Kind::kWrites, {});
    ASSERT_TRUE(replica->AddFetched(record.bytes()).ok());
  }
  void Put(std::string_view key, std::string_view value) {
    Log(key, value);
    replica->Absorb({end(), end()});
  }
  Position end() const { return replica->contents()->end(); }

  void Ask(const std::vector<Item>& items, Position commit) {
    wire::ItemWriter<Item> writer;
    for (const Item& item : items) writer.Add(item);
    Ask(writer.bytes(), commit);
  }
  void Ask(std::string_view items, Position commit) {
    caller.Call(wire::LookupBatch{{ticket, commit}, false, items}, [this](const auto& result) {
      if (!result.is_part) ended = result.code;
      ASSERT_TRUE(DecodeEach<wire::Answer>(result.reply.items, [&](const wire::Answer& answer) {
        wire::Get::Reply reply;
        ASSERT_TRUE(answer.code != Code::kOk || Decode(answer.body, reply));
        ASSERT_TRUE(
            answers.try_emplace(answer.index, answer.code, reply.value.value_or("none")).second);
      }));
    });
    loop.RunFor(10ms);
  }
  void Settle() {
    for (int turn = 0; turn < 100; ++turn) {
      executor.RunAll();
      loop.RunFor(1ms);
    }
  }

  using Answers = std::map<uint32_t, std::pair<Code, std::string>>;

  io::MemoryDisk disk;
  store::HeldExecutor executor;
  const std::unique_ptr<pool::Arena> arena =
      pool::Arena::Create({.budget = 64 * kMiB, .log_budget = 64 * kMiB, .poison = true});
  rpc::TestLoop loop;
  Node node{{disk, disk, *arena, {}, {&loop}, executor, executor, executor, executor}, {}};
  Replica* replica = nullptr;
  wire::Ticket ticket;
  uint64_t write_count = 0;
  rpc::Server server;
  ReadGate gate{loop, server, 32 * kMiB};
  std::optional<JobContext> context;
  std::optional<LookupServer> lookups;
  rpc::Caller caller{loop, io::Endpoint{"node"}};
  Answers answers;
  std::optional<Code> ended;
};

TEST_F(LookupServerTest, ALookupThatNeedsTheDiskDelaysNoOther) {
  Put("cold", "in a file");
  store::Flush(replica->contents()->tree());
  Put("warm", "in memory");
  Ask({{"cold"}, {"warm"}, {"absent"}, {"z"}}, end());
  Answers expected = {
      {1, {Code::kOk, "in memory"}}, {2, {Code::kOk, "none"}}, {3, {Code::kElsewhere, "none"}}};
  EXPECT_EQ(answers, expected);
  EXPECT_EQ(ended, std::nullopt);
  Settle();
  expected[0] = {Code::kOk, "in a file"};
  EXPECT_EQ(answers, expected);
  EXPECT_EQ(ended, Code::kOk);
}

TEST_F(LookupServerTest, OneLookupWithoutSlackHasTheLogApplied) {
  Put("a", "old");
  Log("a", "new");
  Ask({{"b", end()}, {"a", 0}}, end());
  EXPECT_EQ(answers, (Answers{{0, {Code::kOk, "none"}}, {1, {Code::kOk, "new"}}}));
}

TEST_F(LookupServerTest, AReplicaThatIsBehindAnswersOnlyWithinTheSlack) {
  Put("a", "value");
  Ask({{"a", 99}, {"a", 100}, {"z", 100}}, end() + 100);
  EXPECT_EQ(answers, (Answers{{0, {Code::kRetry, "none"}},
                              {1, {Code::kOk, "value"}},
                              {2, {Code::kRetry, "none"}}}));
}

TEST_F(LookupServerTest, AFullBatchWithLargeValuesAnswersEachItemOnce) {
  const std::string large(kMiB, 'v');
  Put("large and cold", large);
  Put("small and cold", "1");
  store::Flush(replica->contents()->tree());
  Put("large", large);
  Put("small", "2");
  const std::map<std::string, std::string> values = {
      {"large and cold", large}, {"large", large}, {"small and cold", "1"}, {"small", "2"}};
  std::vector<Item> items;
  Answers expected;
  while (items.size() < wire::kBatchItemCountMax) {
    const auto& [key, value] =
        *std::next(values.begin(), items.size() < 40 ? items.size() % 4 : 2 + items.size() % 2);
    expected[items.size()] = {Code::kOk, value};
    items.push_back({key});
  }
  Ask(items, end());
  Settle();
  EXPECT_TRUE(answers == expected);
  EXPECT_EQ(ended, Code::kOk);
}

TEST_F(LookupServerTest, AMalformedBatchGetsNoAnswers) {
  wire::ItemWriter<Item> writer;
  writer.Add({"a"});
  Ask(std::string(writer.bytes()) + "\xff", end());
  EXPECT_EQ(ended, Code::kInvalid);
  EXPECT_TRUE(answers.empty());
}

}  // namespace
}  // namespace weir::replica
