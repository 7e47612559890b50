// An owner's batches, made by hand.

#include "protocol/wire/batches.h"

#include <deque>
#include <map>

#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using rpc::Code;
using Kind = Operation::Kind;

constexpr uint64_t kFirstNumber = uint64_t{1} << 62;  // Far ahead of any horizon.

class Batches : public Scenario {
 protected:
  struct Heard {
    std::map<uint32_t, std::pair<Code, std::string>> answers;
    std::optional<Code> end;

    Code CodeOf(uint32_t index) const { return answers.at(index).first; }
    bool WasPresent(uint32_t index) const {
      std::vector<Outcome> outcomes;
      EXPECT_TRUE(wire::DecodeOutcomes(answers.at(index).second, 1, outcomes));
      return outcomes.at(0).was_present;
    }
    std::string ValueOf(uint32_t index) const {
      wire::Get::Reply reply;
      EXPECT_TRUE(Decode(answers.at(index).second, reply));
      return std::string(reply.value.value_or("no value"));
    }
  };

  static Operation Del(std::string_view key) {
    return {.kind = Kind::kErase, .key = key, .report = Operation::Report::kPresence};
  }

  // Numbered from the first number on.
  std::string_view WritesOf(const std::vector<Operation>& steps) {
    wire::ItemWriter<wire::WriteBatch::Item> items;
    for (const Operation& step : steps) {
      Buffer bytes;
      wire::EncodeOperation(bytes, step);
      items.Add({.number = kFirstNumber + items.count(),
                 .floor_distance = items.count(),
                 .operations = bytes.view()});
    }
    return kept_.emplace_back(items.bytes());
  }
  std::string_view GetsOf(const std::vector<std::string>& keys) {
    wire::ItemWriter<wire::GetBatch::Item> items;
    for (const std::string& key : keys) items.Add({.key = key});
    return kept_.emplace_back(items.bytes());
  }

  template <class Batch>
  const Heard& Send(const Batch& batch, Duration wait = 100ms) {
    Heard& heard = heard_.emplace_back();
    scene_.BeginCall(batch, [&heard](const rpc::Result<wire::Answers>& result) {
      EXPECT_TRUE(DecodeEach<wire::Answer>(result.reply.items, [&](const wire::Answer& answer) {
        EXPECT_TRUE(heard.answers.try_emplace(answer.index, answer.code, answer.body).second);
      }));
      if (!result.is_part) heard.end = result.code;
    });
    scene_.Pass(wait);
    return heard;
  }

  std::deque<std::string> kept_;
  std::deque<Heard> heard_;
  Scene scene_{6};
};

TEST_F(Batches, EachItemHasItsOwnAnswerAndARetryGetsTheSame) {
  ASSERT_TRUE(scene_.Call(wire::Split{"m"}));
  const std::string long_key(kKeySizeMax + 2, 'k');
  const wire::WriteBatch batch{.client = 7,
                               .items = WritesOf({{Kind::kPut, "a", "1"},
                                                  Del("a"),
                                                  {Kind::kPut, long_key},
                                                  Del("x"),
                                                  {Kind::kPut, "x", "2"}})};
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Heard& heard = Send(batch);
    ASSERT_EQ(heard.end, Code::kOk);
    for (const uint32_t index : {0, 1, 3, 4}) EXPECT_EQ(heard.CodeOf(index), Code::kOk);
    EXPECT_EQ(heard.CodeOf(2), Code::kInvalid);
    EXPECT_TRUE(heard.WasPresent(1));
    EXPECT_FALSE(heard.WasPresent(3));
  }
  const Heard& heard = Send(wire::GetBatch{GetsOf({"a", long_key, "x"})});
  EXPECT_EQ(heard.ValueOf(0), "no value");
  EXPECT_EQ(heard.CodeOf(1), Code::kInvalid);
  EXPECT_EQ(heard.ValueOf(2), "2");
}

TEST_F(Batches, ASlowRangeDelaysOnlyItsOwnItems) {
  scene_.MoveToSecondSet(scene_.Call(wire::Split{"m"})->range.id);
  for (const size_t index : {3, 4, 5}) scene_.Freeze(index, 0ms, 100ms);
  const Heard& writes =
      Send(wire::WriteBatch{.client = 7, .items = WritesOf({{Kind::kPut, "x"}, {Kind::kPut, "a"}})},
           20ms);
  const Heard& gets = Send(wire::GetBatch{GetsOf({"y", "a"})}, 20ms);
  for (const Heard* heard : {&writes, &gets}) {
    EXPECT_EQ(heard->answers.size(), 1);
    EXPECT_EQ(heard->CodeOf(1), Code::kOk);
    EXPECT_FALSE(heard->end);
  }
  scene_.Pass(500ms);
  for (const Heard* heard : {&writes, &gets}) {
    EXPECT_EQ(heard->CodeOf(0), Code::kOk);
    EXPECT_EQ(heard->end, Code::kOk);
  }
}

TEST_F(Batches, AMalformedBatchChangesNothing) {
  const std::string_view two = WritesOf({{Kind::kPut, "a", "1"}, {Kind::kPut, "b", "2"}});
  const std::vector<Operation> too_many(wire::kBatchItemCountMax + 1, {Kind::kPut, "a", "1"});
  const std::string large(200 * kKiB, 'v');
  for (const std::string_view items : {two.substr(0, two.size() - 1),
                                       WritesOf(too_many),
                                       WritesOf({{Kind::kPut, "a", large}}),
                                       {}}) {
    const Heard& heard = Send(wire::WriteBatch{.client = 7, .items = items});
    EXPECT_EQ(heard.end, Code::kInvalid);
    EXPECT_TRUE(heard.answers.empty());
  }
  EXPECT_EQ(scene_.Get("a"), "no value");
}

TEST_F(Batches, TheLookupsOfAFrozenReplicaAreAnsweredByAnother) {
  std::vector<std::string> keys;
  for (int number = 0; number < 40; ++number)
    scene_.Put(keys.emplace_back(std::to_string(number)), std::to_string(number));
  for (const size_t index : {0, 1, 2}) {
    scene_.Freeze(index, 0ms, 200ms);
    const Heard& heard = Send(wire::GetBatch{GetsOf(keys)}, 40ms);
    ASSERT_EQ(heard.end, Code::kOk);
    for (uint32_t item = 0; item < keys.size(); ++item) EXPECT_EQ(heard.ValueOf(item), keys[item]);
    scene_.Pass(2s);
  }
}

}  // namespace
}  // namespace weir::sim
