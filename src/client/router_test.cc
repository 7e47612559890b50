#include "client/allowance.h"
#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

struct RouterTest : testing::Test, TestCluster {};

TEST_F(RouterTest, BadRequestsAreAnsweredLaterAndReachNoNode) {
  const std::string long_key(kKeySizeMax + 1, 'k');
  const Answer* answers[] = {&Put(long_key, ""), &Put("k", std::string(kValueSizeMax + 1, 'v')),
                             &Get(long_key), &MultiGet({"k", long_key}), &MultiGet({long_key})};
  std::vector<Status::Code> codes;
  const auto record = [&](Status status, auto /*outcomes*/) { codes.push_back(status.code); };
  router->Transact({}, record);
  router->Transact(
      std::vector<Operation>{{Operation::Kind::kPut, "{a}", std::string(kSpreadSizeMax, 'v')},
                             {.key = "{b}"}},
      record);
  for (const Answer* answer : answers) EXPECT_FALSE(answer->code);
  Drain();
  for (const Answer* answer : answers) EXPECT_EQ(answer->code, kInvalid);
  EXPECT_THAT(codes, testing::ElementsAre(kInvalid, kCrossGroup));
  EXPECT_TRUE(loop.dial_counts.empty());

  TestCluster unaddressed(1, {});
  EXPECT_EQ(unaddressed.Await(unaddressed.Get("k")), kInvalid);
}

TEST_F(RouterTest, ReadsOutlastTransientFailuresButNotFinalOnes) {
  for (const Code code : {Code::kRetry, Code::kElsewhere, Code::kExpired, Code::kRevoked}) {
    Next(kGet, 3, [code](const Call& call) { call.Fail(code); });
    EXPECT_EQ(Await(Get("k")), kOk);
  }
  for (const auto& [code, status] : std::map<Code, Status::Code>{
           {Code::kBusy, kBusy}, {Code::kDamaged, kDamaged}, {Code::kTooLarge, kInvalid}}) {
    Next(kGet, 1, [failure = code](const Call& call) { call.Fail(failure); });
    EXPECT_EQ(Await(Get("k")), status);
  }
}

TEST_F(RouterTest, OperationsPastTheBoundAreRefused) {
  loop.stalled = {"a", "b", "c"};
  for (size_t i = 1; i < Allowance::kOperationCountMax; ++i) router->Get("k", [](auto...) {});
  const Answer& last = Put("k", "1");
  EXPECT_EQ(Await(Put("k", "2")), kBusy);
  EXPECT_FALSE(last.code);
}

TEST_F(RouterTest, AWriteIsChargedForEachOfItsGroups) {
  loop.stalled = {"a", "b", "c"};
  for (const char* group : {"", "{g}"}) {
    router = MakeRouter(loop, {"a"}, Shedding::kOff, nullptr, std::make_shared<Allowance>(kMiB));
    std::deque<std::string> keys;
    std::vector<Operation> steps;
    while (steps.size() < kGroupCountMax)
      steps.push_back(
          {Operation::Kind::kErase, keys.emplace_back(group + std::to_string(steps.size()))});
    const auto refused_count = std::make_shared<size_t>();
    for (int count = 0; count < 20; ++count)
      router->Transact(steps, [=](Status /*status*/, auto /*outcomes*/) { ++*refused_count; });
    loop.RunFor(1ms);
    EXPECT_EQ(*refused_count > 0, *group == '\0');
  }
}

TEST(Allowance, BytesAreBoundedAndComeBack) {
  Allowance allowance;
  Allowance::Share share(allowance, Allowance::kByteCountMax - 10);
  EXPECT_TRUE(allowance.HasRoom(10));
  EXPECT_FALSE(allowance.HasRoom(11));
  EXPECT_FALSE(share.Grow(11));
  share.Return();
  EXPECT_TRUE(allowance.unused());
  EXPECT_TRUE(allowance.HasRoom(Allowance::kByteCountMax));
}

TEST_F(RouterTest, ACallbackMayIssueOperationsEvenAsItIsGivenUp) {
  for (const char* node : {"a", "b", "c"}) Kill(node);
  int failure_count = 0;
  WriteCallback again = [&](Status status) {
    if (status.ok()) return;
    if (++failure_count == 4) Start("a");
    router->Erase("k", again);
  };
  data["k"] = "1";
  router->Erase("k", again);
  router->Erase("k", again);
  Drain();
  EXPECT_EQ(failure_count, 4);
  EXPECT_TRUE(data.empty());
}

TEST_F(RouterTest, DestructionDropsTheCallbacksThatHaveNotRun) {
  Split("m", "b");
  for (Duration delay = 0us; delay < 1ms; delay += 50us) {
    router = MakeRouter(loop, {"c"});
    const auto token = std::make_shared<int>();
    const auto keep = [token](auto...) {};
    router->Put("k", "1", keep);
    router->Get("k", keep);
    router->Scan({}, keep);
    router->Scan({.limit = 0}, keep);
    router->MultiGet(std::vector<std::string_view>{"k", "x"}, keep);
    loop.RunFor(delay);
    router.reset();
    EXPECT_EQ(token.use_count(), 2);
    loop.RunFor(1s);
  }
}

}  // namespace
}  // namespace weir::client::test
