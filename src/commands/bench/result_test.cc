#include "commands/bench/result.h"

#include <gmock/gmock.h>

#include "commands/bench/parts.h"
#include "commands/bench/random.h"
#include "commands/bench/report.h"

namespace weir::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(HistogramTest, RanksAreNeverUnderstatedAndCloseAfterMerging) {
  Random random(1);
  std::vector<Duration> waits;
  WaitHistogram halves[2];
  for (int i = 0; i < 5000; ++i) {
    halves[i % 2].Add(waits.emplace_back(random.Next() >> (8 + random.Below(56))));
  }
  halves[0].Merge(halves[1]);
  std::ranges::sort(waits);
  EXPECT_EQ(halves[0].worst(), waits.back());
  for (size_t rank = 1; rank <= waits.size(); rank += 31) {
    EXPECT_GE(halves[0].AtRank(rank), waits[rank - 1]);
    EXPECT_LE(halves[0].AtRank(rank), waits[rank - 1] + waits[rank - 1] / 64);
  }
}

class VerdictTest : public testing::Test {
 protected:
  VerdictTest() {
    result_.tally = Tally(1);
    result_.elapsed = 1s;
    Add(1000, kWrite, 50ms);
    Add(990, kLookup, 19ms);
  }
  void Add(int count, Kind kind, Duration wait, Status::Code code = Status::Code::kOk) {
    for (int i = 0; i < count; ++i) result_.tally.Answered(kind, 0s, wait, {code});
  }

  Result result_;
};

TEST_F(VerdictTest, HoldsAtTheLimits) {
  Add(9, kLookup, 1s);
  EXPECT_THAT(TextReport(result_), testing::EndsWith("held: yes\n"));
}

TEST_F(VerdictTest, OneMissedWriteOrDeleteIsEnough) {
  Add(1, kWrite, 50ms + 1ns);
  Add(1, kWrite, 1ms, Status::Code::kBusy);
  Add(1, kWrite, 1ms, Status::Code::kUnknown);
  result_.tally.Unissued(kDelete, 0s);
  EXPECT_THAT(result_.ReasonsNotHeld(),
              ElementsAre("2 writes failed", "1 writes over 50 ms", "1 deletes failed"));
  EXPECT_EQ(result_.Rate(kWrite), 1001);
}

TEST_F(VerdictTest, QuickRefusalsDoNotImproveThePercentiles) {
  Add(11, kLookup, 1us, Status::Code::kBusy);
  EXPECT_THAT(result_.ReasonsNotHeld(), ElementsAre(HasSubstr("lookup p99")));
}

TEST_F(VerdictTest, MergedPartsReadAsOneRun) {
  result_.costs = {.own_cpu_s = 2, .by_role = {{"memory", {{std::string(kCpuTotal), 8}}}}};
  result_.settings.threads = 3;
  result_.settings.parts = 2;
  const Result first = ParseReport(TextReport(result_) + JsonReport(result_) + "\n").value();
  EXPECT_EQ(JsonReport(first), JsonReport(result_));

  result_.settings.part = 2;
  Add(1, kWrite, 51ms);
  Add(2, kScan, 1ms, Status::Code::kBusy);
  result_.wrong.count.Add();
  result_.afterwards = absl::UnavailableError("cannot read back");
  const Result second = ParseReport(JsonReport(result_)).value();

  Add(1000, kWrite, 50ms);
  Add(990, kLookup, 19ms);
  result_.costs.own_cpu_s = 4;
  result_.settings = {.threads = 6};
  result_.parts = {first, second};
  EXPECT_EQ(JsonReport(MergeParts({{first, second}}).value()), JsonReport(result_));
}

TEST_F(VerdictTest, TheMachineWhoseGeneratorWasSaturatedIsNamed) {
  result_.settings.parts = 2;
  result_.elapsed = 3s;
  result_.tally = Tally(3);
  result_.tally.Reached(0s, 900ms);
  EXPECT_FALSE(result_.GeneratorIsSaturated());
  Result late = result_;
  late.settings.part = 2;
  late.tally.Reached(1s, 1900ms);
  const std::string text = TextReport(MergeParts({{late, result_}}).value());
  EXPECT_THAT(text, testing::ContainsRegex("\n   1 [^\n]*%\n   2 [^\n]*%, saturated\n"));
  EXPECT_THAT(text, HasSubstr("the generator was saturated"));
}

TEST_F(VerdictTest, OnlyAllPartsOfOneRunAreMerged) {
  const auto problem = [](const std::vector<Result>& parts) {
    return std::string(MergeParts(parts).status().message());
  };
  result_.settings.parts = 2;
  EXPECT_EQ(problem({result_}), "part 2/2 is missing");
  EXPECT_EQ(problem({result_, result_}), "part 1/2 is given twice");
  Result other = result_;
  other.settings.part = 2;
  other.started_at += 1;
  EXPECT_THAT(problem({result_, other}), HasSubstr("another time"));
  other.settings.shape.rate *= 2;
  EXPECT_THAT(problem({result_, other}), HasSubstr("other flags"));
  for (const char* output : {"", "held: yes\n", "{}", "[1]"})
    EXPECT_FALSE(ParseReport(output).ok());
}

TEST_F(VerdictTest, CostsCountOnlyNodesThatRanThroughout) {
  const auto node = [](const char* name, const char* role, const char* before, const char* after) {
    auto calls = std::make_shared<int>();
    return MetricsSource{name, role, [=]() -> std::optional<std::string> {
                           const char* page = (*calls)++ == 0 ? before : after;
                           if (page == nullptr) return std::nullopt;
                           return page;
                         }};
  };
  const std::vector<MetricsSource> nodes = {
      node("c0", "compute", "# TYPE x_total counter\nprocess_cpu_seconds_total 1\n",
           "process_cpu_seconds_total 1.002\n"),
      node("m0", "memory", "process_cpu_seconds_total 2\nweir_pool_bytes 9\n",
           "process_cpu_seconds_total 2.004\nweir_pool_bytes 3\n"
           "weir_disk_written_bytes_total{a=\"x y\"} 1e3\nweir_disk_written_bytes_total{} 500\n"),
      node("m1", "memory", "process_cpu_seconds_total 9\n", "process_cpu_seconds_total 1\n"),
      node("m2", "memory", "process_cpu_seconds_total 9\n", nullptr),
      node("m3", "memory", nullptr, "process_cpu_seconds_total 9\n"),
  };
  result_.costs = CostMeter(nodes).Read();
  result_.tally.written_bytes = 500;
  Add(10, kLookup, 1ms);
  Add(500, kDelete, 1ms);
  const std::string text = TextReport(result_);
  EXPECT_THAT(text, HasSubstr("all nodes 3.00, compute 1.00, memory 2.00\n"));
  EXPECT_THAT(text, HasSubstr("over all copies: 3.00 bytes to disk per user byte\n"));
  EXPECT_THAT(result_.costs.unread_nodes, ElementsAre("m1", "m2", "m3"));
}

}  // namespace
}  // namespace weir::bench
