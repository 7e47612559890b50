// A batch that takes longer on its link than owners remember numbers.

#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

// The link carries 400 kB a second, so the batch takes 40 s.
struct LongBatch : testing::TestWithParam<const char*>, TestCluster {
  static constexpr int kCount = 1600;

  LongBatch() {
    Split("~", "b");
    for (const char* key : {"k", "~"}) EXPECT_EQ(Await(Put(key, "")), kOk);
    call_counts[kWrite] = 0;
    applied.clear();
    loop.request_bytes_per_10ms = 4000;
    script = [this](const Call& call) {
      horizon = loop.WallTime() - wire::Write::kHorizonLag.count();
      data.clear();  // Each probe would copy it.
      if (call.type == kWrite) return on_write(call);
      call.Serve();
    };
    const std::string value(10'000, 'v');
    for (int i = 0; i < kCount; ++i) answers.push_back(&Put(KeyOf(i), value));
  }

  static std::string KeyOf(int index) { return GetParam() + std::to_string(index); }

  ptrdiff_t CountOf(Status::Code code) {
    return std::ranges::count(answers, std::optional(code), &Answer::code);
  }

  void ExpectAllApplied() {
    ASSERT_TRUE(loop.RunUntil([&] { return router->idle(); }, 5min));
    EXPECT_EQ(CountOf(kOk), kCount);
    ASSERT_EQ(applied.size(), kCount);
    if (GroupOf(KeyOf(0)) != GroupOf(KeyOf(1))) return;
    for (int i = 0; i < kCount; ++i) ASSERT_EQ(applied[i].first, KeyOf(i));
  }

  std::function<void(const Call&)> on_write = &Call::Serve;
  std::vector<const Answer*> answers;
};

TEST_P(LongBatch, IsSentOnce) {
  ExpectAllApplied();
  EXPECT_EQ(call_counts[kWrite], kCount);
}

TEST_P(LongBatch, OutlivesItsOwner) {
  loop.RunFor(33s);
  Kill("a");
  loop.RunFor(150ms);
  Move("k", "b");
  ExpectAllApplied();
}

TEST_P(LongBatch, OutlivesAConnectionThatLostAnswers) {
  loop.RunFor(33s);
  on_write = &Call::ServeWithoutReply;
  loop.RunFor(500ms);
  on_write = &Call::Serve;
  loop.Break("a");
  ExpectAllApplied();
}

TEST_P(LongBatch, HoldsUpNoWriteInDoubtThatComesToItsOwner) {
  on_write = [](const Call& call) { call.key[0] == '~' ? call.ServeWithoutReply() : call.Serve(); };
  const std::vector<const Answer*> later = {&Put("~{g}1", ""), &Put("~{g}2", ""), &Put("~3", "")};
  loop.RunFor(500ms);
  on_write = &Call::Serve;
  Kill("b");
  Move("~", "a");
  ASSERT_TRUE(loop.RunUntil([&] { return router->idle(); }, 5min));
  for (const Answer* answer : later) EXPECT_EQ(answer->code, kOk);
  EXPECT_EQ(CountOf(kOk), kCount);
}

TEST_P(LongBatch, FollowsAMove) {
  loop.RunFor(10s);
  Move("k", "b");
  ExpectAllApplied();
}

TEST_P(LongBatch, GoesOnAfterAWriteWasPutOff) {
  on_write = [refused = false](const Call& call) mutable {
    call.key == KeyOf(500) && !std::exchange(refused, true) ? call.Fail(Code::kRetry)
                                                            : call.Serve();
  };
  ExpectAllApplied();
}

TEST_P(LongBatch, EndsInTimeOnceItsOwnerIsSilent) {
  loop.RunFor(10s);
  loop.stalled.insert("a");
  loop.RunFor(5500ms);
  EXPECT_EQ(CountOf(kOk) + CountOf(kUnknown) + CountOf(kBusy), kCount);
  EXPECT_LT(CountOf(kUnknown), 200) << "the others were never sent";
  loop.stalled.clear();
  loop.RunFor(10s);
  EXPECT_LE(std::ssize(applied), CountOf(kOk) + CountOf(kUnknown));
}

INSTANTIATE_TEST_SUITE_P(InOneGroupOrMany, LongBatch, testing::Values("{k}", "k"));

}  // namespace
}  // namespace weir::client::test
