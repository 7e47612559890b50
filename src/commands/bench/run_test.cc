#include "commands/bench/run.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <set>

#include "commands/bench/fake_store.h"
#include "commands/bench/report.h"

namespace weir::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class RunTest : public testing::Test {
 protected:
  RunTest() {
    settings_.duration = 300ms;
    settings_.threads = 2;
    settings_.read_back = true;
    settings_.lateness_max = 1h;  // So that a busy machine offers the same operations.
    UseShape("ledger");
    surroundings_.connect = [this](uint32_t thread) {
      return std::make_unique<FakeClient>(store_, thread);
    };
  }

  // Few keys, so that operations meet on them and the window slides many times over.
  void UseShape(const std::string& name) {
    Shape& shape = settings_.shape;
    shape = Shapes().at(name);
    shape.rate = 5000;
    shape.lookups_per_write = 1;
    shape.keys = 40 * shape.trip_keys;
    shape.scans_per_write = 1.0 / shape.trip_keys;
    shape.value_size_max = std::min<size_t>(shape.value_size_max, 5000);
  }

  void BeUnpleasant() {
    store_.delay_max = 2ms;
    store_.refused_share = store_.unknown_share = 0.1;
  }

  absl::StatusOr<Result> TryRun() {
    const absl::StatusOr<Settings> settings = Complete(settings_, 2);
    return settings.ok() ? bench::Run(*settings, surroundings_, stop_) : settings.status();
  }
  Result Run() { return TryRun().value(); }

  static uint64_t Offered(const Result& result, Kind kind) {
    return result.tally.outcomes[kind].waits.count() + result.tally.outcomes[kind].failed();
  }

  FakeStore store_;
  Settings settings_;
  Surroundings surroundings_;
  std::atomic<bool> stop_ = false;
};

TEST_F(RunTest, RightStorePassesEveryShapeHoweverUnpleasant) {
  BeUnpleasant();
  settings_.clean_up = true;
  for (const auto& [name, shape] : Shapes()) {
    SCOPED_TRACE(name);
    UseShape(name);
    settings_.shape.ungrouped = name == "scan-heavy";
    const Result result = Run();
    EXPECT_THAT(result.wrong.examples, IsEmpty());
    EXPECT_EQ(result.keys_read_back, result.live_keys);
    EXPECT_EQ(Offered(result, kWrite), 1500);
    EXPECT_EQ(Offered(result, kLookup), 1500);
    EXPECT_GT(result.tally.outcomes[kWrite].refused, 0);
    EXPECT_GT(result.tally.outcomes[kWrite].unknown, 0);
    EXPECT_THAT(result.ReasonsNotHeld(), Contains(HasSubstr("writes failed")));
    for (const std::string& key : store_.expiring) store_.data.erase(key);
    EXPECT_THAT(store_.data, IsEmpty());
  }
}

TEST_F(RunTest, TheBooksShowEveryFlawOfATransfer) {
  UseShape("transfers");
  settings_.shape.keys = 1000;
  const auto wrong_with = [this](Flaw flaw, double scans_per_write = 0) {
    store_.flaw = flaw;
    store_.data.clear();
    settings_.shape.scans_per_write = scans_per_write;
    return Run().wrong.examples;
  };
  EXPECT_GT(Run().tally.declined, 0);
  EXPECT_THAT(wrong_with(Flaw::kRepeatedTransfer), Contains(HasSubstr("the transfers leave")));
  EXPECT_THAT(wrong_with(Flaw::kIgnoredFloor), Contains(HasSubstr("below its floor")));
  EXPECT_THAT(wrong_with(Flaw::kFalseDecline), Contains(HasSubstr("is declined")));
  BeUnpleasant();
  EXPECT_THAT(wrong_with(Flaw::kNone, 0.05), IsEmpty());
  EXPECT_THAT(wrong_with(Flaw::kTornTransfer), Contains(HasSubstr("off by")));
  store_.flaw_share = 0.5;
  EXPECT_THAT(wrong_with(Flaw::kLateLeg, 0.05), Contains(HasSubstr("off by")));
  EXPECT_THAT(wrong_with(Flaw::kRefusedYetApplied), Contains(HasSubstr("the transfers leave")));
}

TEST_F(RunTest, WriteOfBrokenConnectionMayLandLate) {
  BeUnpleasant();
  store_.stray_share = 0.1;
  EXPECT_THAT(Run().wrong.examples, IsEmpty());
}

TEST_F(RunTest, ClosedLoopIsCheckedAndLabelled) {
  BeUnpleasant();
  settings_.closed_loop = true;
  settings_.window = 200;
  const Result result = Run();
  EXPECT_THAT(result.wrong.examples, IsEmpty());
  EXPECT_NEAR(Offered(result, kWrite), Offered(result, kLookup), settings_.threads);
  EXPECT_THAT(TextReport(result), HasSubstr("CLOSED LOOP with 400 in flight"));
  EXPECT_THAT(TextReport(result), HasSubstr("held: no"));
}

class FlawTest : public RunTest,
                 public testing::WithParamInterface<std::pair<Flaw, const char*>> {};

TEST_P(FlawTest, IsCaughtAndDescribed) {
  BeUnpleasant();
  store_.flaw = GetParam().first;
  store_.flaw_share = 0.3;
  settings_.shape.deleted_share = 0.1;
  // Counted, not timed. After a stall, an open loop would put all that was due in flight at once,
  // and old values would then be right answers.
  settings_.closed_loop = true;
  settings_.window = 16;
  settings_.duration = 10min;
  store_.watch = [this, lookups = 0](Kind kind, const std::string& /*key*/, bool) mutable {
    if (kind == kLookup && ++lookups == 1350) stop_ = true;
  };
  const Result result = Run();
  EXPECT_THAT(result.wrong.examples, Contains(testing::ContainsRegex(GetParam().second)));
  EXPECT_THAT(result.ReasonsNotHeld(), Contains(HasSubstr("wrong answers")));
}

INSTANTIATE_TEST_SUITE_P(Flaws, FlawTest,
                         testing::ValuesIn(std::vector<std::pair<Flaw, const char*>>{
                             {Flaw::kStaleRead, "GET.*stale"},
                             {Flaw::kLostWrite, "missing|stale"},
                             {Flaw::kLostDelete, "should be absent"},
                             {Flaw::kResurrectedKey, "GET.*should be absent"},
                             {Flaw::kRefusedYetApplied, "refused|should be absent|missing"},
                             {Flaw::kUnknownAppliedLate, "stale|should be absent"},
                             {Flaw::kFlippedBit, "GET.*corrupt"},
                             {Flaw::kTruncatedValue, "GET.*corrupt"},
                             {Flaw::kOtherKeysValue, "GET.*another key"},
                             {Flaw::kMissingValue, "GET.*missing"},
                             {Flaw::kMissingRow, "RANGE.*missing"},
                             {Flaw::kRepeatedRow, "RANGE.*out of order"},
                             {Flaw::kRowOutOfBounds, "RANGE.*out of bounds"},
                             {Flaw::kSwappedRows, "RANGE.*out of order"},
                             {Flaw::kStaleRow, "RANGE.*stale"},
                         }));

TEST_F(RunTest, ReadBackFindsOneLostKey) {
  settings_.shape.keys = 5000;
  settings_.shape.rate = 10;
  settings_.shape.lookups_per_write = settings_.shape.scans_per_write = 0;
  settings_.shape.new_share = 0;
  surroundings_.progress = [this](const std::string& line) {
    if (!line.starts_with("load: 5004 of 5004")) return;
    store_.data.erase(std::next(store_.data.begin()));
  };
  EXPECT_EQ(Run().wrong.count, 1);
}

TEST_F(RunTest, PauseShowsInTheWaitsOfAllThatWasDueMeanwhile) {
  store_.pause = 200ms;
  const Result result = Run();
  const Outcomes& writes = result.tally.outcomes[kWrite];
  EXPECT_EQ(Offered(result, kWrite), 1500);
  EXPECT_GE(writes.waits.worst(), 190ms);
  EXPECT_GE(writes.Quantile(0.9).value_or(1h), 150ms);
  EXPECT_GE(writes.misses(), 700);
  EXPECT_GE(result.tally.timeline[0].misses + result.tally.timeline[1].misses, 700);
  EXPECT_THAT(result.ReasonsNotHeld(), Contains(HasSubstr("writes over 50 ms")));
  EXPECT_THAT(result.ReasonsNotHeld(), Contains(HasSubstr("lookup p99")));
}

TEST_F(RunTest, SilentStoreMissesEverythingWithinABoundedBacklog) {
  store_.pause = 1h;
  settings_.backlog = 100;
  settings_.patience = 500ms;
  const Result result = Run();
  const Outcomes& writes = result.tally.outcomes[kWrite];
  EXPECT_EQ(Offered(result, kWrite), 1500);
  EXPECT_GT(writes.unknown, 0);
  EXPECT_LE(writes.unknown, 200);
  EXPECT_GE(writes.unissued, 1100);
  EXPECT_EQ(writes.Quantile(0.5), std::nullopt);
  EXPECT_THAT(std::string(result.afterwards.message()), HasSubstr("cannot read back"));
}

TEST_F(RunTest, OwnStallIsReportedAndCountsAgainstTheWaits) {
  settings_.read_back = false;
  store_.watch = [stalled = false](Kind kind, const std::string&, bool) mutable {
    if (kind == kDelete && !std::exchange(stalled, true)) std::this_thread::sleep_for(100ms);
  };
  const Result result = Run();
  EXPECT_GE(result.tally.worst_stall, 95ms);
  EXPECT_GE(result.tally.outcomes[kWrite].slow, 100);
  EXPECT_THAT(result.ReasonsNotHeld(), Contains(HasSubstr("the generator itself")));
}

TEST_F(RunTest, WhatIsDueDuringALongStallIsSkippedAndCounted) {
  settings_.lateness_max = 20ms;
  store_.watch = [stalled = false](Kind kind, const std::string&, bool) mutable {
    if (kind == kDelete && !std::exchange(stalled, true)) std::this_thread::sleep_for(100ms);
  };
  const Result result = Run();
  EXPECT_EQ(Offered(result, kWrite), 1500);
  EXPECT_GT(result.tally.outcomes[kWrite].unissued, 0);
  EXPECT_THAT(result.wrong.examples, IsEmpty());
}

TEST_F(RunTest, LedgerHasTheStatedMixAndFlatLiveData) {
  settings_.shape = {.rate = 20'000, .keys = 20'000};
  settings_.read_back = false;
  std::map<Kind, std::array<double, 2>> counts;
  std::map<std::string, int> writes_by_key;
  std::set<std::string> looked_up;
  store_.watch = [&](Kind kind, const std::string& key, bool present) {
    ++counts[kind][present];
    if (kind == kLookup) looked_up.insert(key);
    if (kind != kWrite) return;
    ++writes_by_key[key];
    EXPECT_TRUE(!present || key.ends_with("}status")) << key;
  };
  const Result result = Run();
  const double writes = result.tally.outcomes[kWrite].waits.count();
  const double new_keys = counts[kWrite][false] - result.live_keys;
  EXPECT_EQ(Offered(result, kScan), 60);
  EXPECT_NEAR(new_keys / writes, 0.5, 0.05);
  EXPECT_EQ(counts[kDelete][true], new_keys);
  EXPECT_EQ(counts[kDelete][false], 0);
  EXPECT_EQ(store_.data.size(), 20'004);
  EXPECT_NEAR(counts[kLookup][false] / writes, 0.01, 0.008);
  EXPECT_GT(looked_up.size(), 0.5 * writes);
  EXPECT_EQ(std::ranges::count_if(writes_by_key, [](auto& key) { return key.second > 18; }), 4);
  EXPECT_THAT(store_.data.begin()->first,
              testing::MatchesRegex(R"(ledger/\{trip:[0-9a-f]{16}\}.{6})"));
  EXPECT_EQ(store_.data.begin()->second.size(), 300);
  EXPECT_EQ(result.tally.written_bytes, 336 * writes);
}

TEST_F(RunTest, SurgeTakesHalfOfTheMiddleThird) {
  UseShape("surge");
  settings_.read_back = false;
  settings_.threads = 1;
  std::vector<bool> on_prefix;
  store_.watch = [&](Kind kind, const std::string& key, bool) {
    if (kind == kLookup) on_prefix.push_back(key.starts_with("ledger/{trip:7777-"));
  };
  Run();
  ASSERT_EQ(on_prefix.size(), 1500);
  const auto in_third = [&](int third) {
    return std::count(on_prefix.begin() + 500 * third, on_prefix.begin() + 500 * (third + 1), true);
  };
  EXPECT_LT(in_third(0), 25);
  EXPECT_NEAR(in_third(1), 250, 60);
  EXPECT_LT(in_third(2), 25);
}

TEST_F(RunTest, PartsShareTheLoadAndIgnoreEachOthersKeys) {
  settings_.parts = 3;
  for (const char* shape : {"ledger", "time-ordered"}) {
    UseShape(shape);
    store_.data.clear();
    uint64_t writes = 0;
    uint64_t keys = 0;
    for (settings_.part = 1; settings_.part <= 3; ++settings_.part) {
      const Result result = Run();
      EXPECT_THAT(result.wrong.examples, IsEmpty());
      writes += Offered(result, kWrite);
      keys += result.live_keys;
    }
    EXPECT_EQ(writes, 1500);
    EXPECT_EQ(keys, settings_.shape.hot_share > 0 ? 206 : 200);
    EXPECT_EQ(store_.data.size(), keys);
  }
}

TEST_F(RunTest, WarmUpIsLeftOutOfTheFigures) {
  settings_.warm_up = 400ms;
  int lookups = 0;
  store_.watch = [&](Kind kind, const std::string&, bool) { lookups += kind == kLookup; };
  const Result result = Run();
  EXPECT_EQ(Offered(result, kLookup), 1500);
  EXPECT_EQ(lookups, 3500 + result.live_keys);
}

TEST_F(RunTest, SettlesWhileTheNodesWriteButNoLongerThanTheLoadingTook) {
  store_.watch = [stalled = false](Kind, const std::string&, bool) mutable {
    if (!std::exchange(stalled, true)) std::this_thread::sleep_for(600ms);
  };
  int written = 0;
  const auto ever_busy = [&written] {
    return std::string(kDiskBytesTotal) + " " + std::to_string(++written);
  };
  surroundings_.metrics = {{"m0", "memory", ever_busy}};
  const Result result = Run();
  EXPECT_GE(result.settle_time, result.load_time);
}

TEST_F(RunTest, BeginsAtTheCommonTime) {
  settings_.start_at = Seconds(std::chrono::system_clock::now().time_since_epoch()) + 1.5;
  EXPECT_NEAR(Run().started_at, *settings_.start_at, 0.1);
  EXPECT_THAT(TryRun().status().ToString(), HasSubstr("--start-at"));
}

TEST_F(RunTest, StoppingGivesTheResultSoFar) {
  settings_.duration = 1h;
  surroundings_.progress = [this](const std::string& line) {
    if (line.starts_with("   1 s")) stop_ = true;
  };
  const Result result = Run();
  EXPECT_GE(result.elapsed, 1s);
  EXPECT_LT(result.elapsed, 1min);
  EXPECT_GT(result.Rate(kWrite), 0);
  EXPECT_THAT(result.ReasonsNotHeld(), Contains("interrupted"));
}

TEST_F(RunTest, LoadingGivesUpWithTheStoresMessage) {
  store_.refused_share = 1;
  settings_.patience = 500ms;
  EXPECT_THAT(TryRun().status().ToString(), testing::ContainsRegex("cannot load.*BUSY"));
}

TEST_F(RunTest, JsonAgreesWithItself) {
  BeUnpleasant();
  const auto json = nlohmann::json::parse(JsonReport(Run()));
  const auto sum = [](const nlohmann::json& array, auto&& get) {
    uint64_t total = 0;
    for (const auto& element : array) total += get(element).template get<uint64_t>();
    return total;
  };
  uint64_t misses = 0;
  for (const std::string_view view : kKindNames) {
    const std::string name(view);
    EXPECT_EQ(sum(json[name]["histogram_ns"], [](auto& e) { return e[1]; }), json[name]["count"]);
    EXPECT_EQ(sum(json["timeline"][name], std::identity()), json[name]["count"]);
    misses += json[name]["misses"].get<uint64_t>();
  }
  EXPECT_EQ(sum(json["timeline"]["misses"], std::identity()), misses);
  EXPECT_EQ(json["held"], false);
  EXPECT_EQ(json["writes"]["p99_ms"], nullptr);
}

}  // namespace
}  // namespace weir::bench
