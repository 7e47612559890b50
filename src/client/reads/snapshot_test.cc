#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

// The keys 00 to 99, in ten ranges whose routes are not yet known.
struct SnapshotTest : testing::Test, TestCluster {
  SnapshotTest() {
    for (int i = 0; i < 100; ++i) data[Key(i)] = "0";
    for (int i = 1; i < 10; ++i) Split(Key(10 * i), Node(i));
  }

  static std::string Key(uint64_t number) { return fmt::format("{:02}", number); }
  static std::string Node(uint64_t number) { return {static_cast<char>('a' + number % 3)}; }

  Rows Expected(const ScanQuery& query) const {
    Rows rows;
    const Bounds interval{std::string(query.start), std::string(query.end)};
    for (const auto& row : data) {
      if (interval.Contains(row.first)) rows.emplace_back(row);
    }
    if (query.reverse) std::ranges::reverse(rows);
    rows.resize(std::min<size_t>(rows.size(), query.limit));
    return rows;
  }

  void ExpectScan(const ScanQuery& query) {
    const Rows expected = Expected(query);
    const Answer& answer = Scan(query);
    ASSERT_FALSE(answer.code);
    EXPECT_EQ(Await(answer), kOk) << answer.message;
    EXPECT_EQ(answer.rows, expected);
  }

  void WarmRoutes() {
    ExpectScan({});
    call_counts.clear();
    freeze_count = 0;
  }
};

TEST_F(SnapshotTest, AScanOfOneRangeTakesOneCallAPage) {
  WarmRoutes();
  ExpectScan({"21", "24"});
  ExpectScan({"25", "", 3});
  ExpectScan({"", "30", 3, true});
  EXPECT_EQ(call_counts[kScan], 3);
  ExpectScan({"20", "30"});
  EXPECT_THAT(call_counts, testing::ElementsAre(testing::Pair(kScan, 7)));
}

TEST_F(SnapshotTest, EmptyScansNeedNoNode) {
  ExpectScan({"5", "5"});
  ExpectScan({"6", "5"});
  ExpectScan({.limit = 0});
  EXPECT_TRUE(loop.dial_counts.empty());
}

TEST_F(SnapshotTest, RoutesAreLearntBeforeAnythingIsFrozen) {
  std::optional<Instant> first_freeze;
  script = [&](const Call& call) {
    if (call.freeze) first_freeze = first_freeze.value_or(loop.now());
    EXPECT_TRUE(!call.freeze || loop.now() == first_freeze);
    call.Serve();
  };
  ExpectScan({});
  EXPECT_EQ(freeze_count, 10);
  EXPECT_EQ(call_counts[kRelease], 10);
}

TEST_F(SnapshotTest, ALimitKeepsFarRangesUnheld) {
  ExpectScan({.limit = 35});
  EXPECT_EQ(freeze_count, 2 + 4);
  ExpectScan({.limit = 15, .reverse = true});
  EXPECT_EQ(freeze_count, 2 + 4 + 2);
}

TEST_F(SnapshotTest, RandomScansAgreeWithTheMapWhileRangesSplitAndMove) {
  script = [&](const Call& call) {
    const uint64_t dice = loop.Random() % 200;
    if (dice == 0) Split(Key(loop.Random() % 100), Node(loop.Random()));
    if (dice == 1) Move(Key(loop.Random() % 100), Node(loop.Random()));
    dice == 2 ? call.Fail(Code::kRetry) : call.Serve();
  };
  for (int round = 0; round < 200 && !HasFailure(); ++round) {
    const uint64_t low = loop.Random() % 100;
    const std::string start = round % 7 == 0 ? "" : Key(low);
    const std::string end = low > 70 ? "" : Key(low + loop.Random() % 30);
    ExpectScan({start, end, round % 3 == 0 ? UINT64_MAX : loop.Random() % 30, round % 2 == 0});
  }
}

TEST_F(SnapshotTest, BoundsMayBeAsLongAsKeysOrLonger) {
  const std::string longest(kKeySizeMax, '5');
  data[longest] = "long";
  Split(longest, "a");
  Split(std::string("5\0", 2), "b");
  for (const bool reverse : {false, true}) {
    for (const std::string& bound :
         {longest, longest + '\0', longest + "999", std::string("5\0", 2)}) {
      ExpectScan({bound, "", 20, reverse});
      ExpectScan({"", bound, 20, reverse});
    }
  }
}

TEST_F(SnapshotTest, AFailedReleaseStartsAgainAndInTheEndIsBusy) {
  WarmRoutes();
  Next(kRelease, 1, [](const Call& call) { call.Fail(Code::kRetry); });
  ExpectScan({"05", "25"});
  EXPECT_EQ(freeze_count, 6);
  Next(kRelease, 1, [](const Call& /*call*/) {});
  ExpectScan({"05", "25"});
  Next(kRelease, INT_MAX, [](const Call& call) { call.Fail(Code::kRetry); });
  EXPECT_EQ(Await(Scan({})), kBusy);
  EXPECT_EQ(call_counts[kRelease], freeze_count);
}

TEST_F(SnapshotTest, WhatWasHeldIsReleasedWhenAnotherHoldFails) {
  WarmRoutes();
  script = [](const Call& call) { call.key == "50" ? call.Fail(Code::kBusy) : call.Serve(); };
  EXPECT_EQ(Await(Scan({})), kBusy);
  loop.RunFor(1ms);
  EXPECT_EQ(freeze_count, 9);
  EXPECT_EQ(call_counts[kRelease], 9);
}

TEST_F(SnapshotTest, AFirstFreezeThatMeetsASlowOwnerLetsGoEarly) {
  WarmRoutes();
  Next(kHold, 1, [&](const Call& call) { After(15ms, [call] { call.Serve(); }); });
  const Answer& scan = Scan({});
  loop.RunFor(1ms);
  const Answer& put = Put("99", "0");
  Drain();
  EXPECT_EQ(scan.code, kOk);
  EXPECT_THAT(put.wait, testing::AllOf(testing::Gt(3ms), testing::Lt(8ms)));
}

TEST_F(SnapshotTest, ADistantClientReadsAcrossQuietRanges) {
  WarmRoutes();
  script = [&](const Call& call) { After(60ms, [call] { call.Serve(); }); };
  ExpectScan({"05", "25"});
}

TEST_F(SnapshotTest, GreedyReadersOnManyClientsLeaveWritesMostOfTheTime) {
  script = [&](const Call& call) { After(400us, [call] { call.Serve(); }); };
  std::vector<std::unique_ptr<Router>> routers;
  std::vector<int> read_counts(24);
  const std::function<void(size_t)> read = [&](size_t reader) {
    routers[reader / 3]->Scan({"09", "11"}, [&, reader](Status status, auto /*rows*/) {
      EXPECT_TRUE(status.ok());
      ++read_counts[reader];
      read(reader);
    });
  };
  for (size_t reader = 0; reader < read_counts.size(); ++reader) {
    if (reader % 3 == 0) routers.push_back(MakeRouter(loop, {"a"}));
    read(reader);
    loop.RunFor(7100us);
  }
  int held_count = 0;
  for (int sample = 0; sample < 10'000; ++sample) {
    loop.RunFor(70us);
    held_count += IsHeld("05") ? 1 : 0;
  }
  EXPECT_LT(held_count, 3'000);
  EXPECT_THAT(read_counts, testing::Each(testing::Gt(100)));
}

TEST_F(SnapshotTest, ASinkGetsTheEarlyPagesAndHearsOfARestart) {
  struct : RowSink {
    void Add(std::span<const Row> page) override {
      for (const Row& row : page) rows.emplace_back(row.key, row.value);
    }
    void Clear() override { rows.clear(); }
    Rows rows;
  } sink;
  const Answer& answer = Scan({.start = "05", .limit = 20, .sink = &sink});
  ASSERT_EQ(Await(answer), kOk);
  EXPECT_LE(answer.rows.size(), page_rows_max);
  sink.rows.insert(sink.rows.end(), answer.rows.begin(), answer.rows.end());
  EXPECT_EQ(sink.rows, Expected({.start = "05", .limit = 20}));
}

TEST_F(SnapshotTest, ADeadOwnerFreezesTheOthersOnlyOnce) {
  WarmRoutes();
  Kill("b");
  EXPECT_EQ(Await(Scan({})), kBusy);
  EXPECT_EQ(freeze_count, 7);
}

TEST_F(SnapshotTest, PagesComeFromOnePositionThroughWritesAndSplits) {
  Next(kScan, 1, [&](const Call& call) {
    call.Serve();
    Split("25", "a");
    data["28"] = "changed";
  });
  ExpectScan({"20", "30"});
}

TEST_F(SnapshotTest, AnExpiredPositionStartsAgain) {
  for (const ScanQuery& query : {ScanQuery{"20", "30"}, ScanQuery{"20", "50"}}) {
    Next(kScan, 1, [&](const Call& call) {
      call.Serve();
      ForgetPositions();
    });
    ExpectScan(query);
  }
  Next(kGet, 1, [](const Call& call) { call.Fail(Code::kExpired); });
  const Answer& answer = MultiGet({"11", "22"});
  EXPECT_EQ(Await(answer), kOk);
  EXPECT_EQ(answer.rows, (Rows{{"11", "0"}, {"22", "0"}}));
}

TEST_F(SnapshotTest, ASlowScanKeepsItsLaterPositionsAlive) {
  Next(kScan, 1000, [&](const Call& call) { After(100ms, [call] { call.Serve(); }); });
  ExpectScan({});
  EXPECT_EQ(freeze_count, 10);
}

TEST_F(SnapshotTest, AnAnswerPastTheLimitSaysToPage) {
  TestCluster cluster;
  const std::string value(kValueSizeMax, 'v');
  cluster.data["k"] = value;
  cluster.Next(kScan, 1000, [&, page = 0](const Call& call) mutable {
    Buffer rows;
    wire::EncodeRow(rows, {Key(page), value});
    call.Reply(wire::Scan::Reply{rows.view(), {1, 1}, {}, Bounds{Key(++page), ""}});
  });
  for (const Answer* answer :
       {&cluster.Scan({}), &cluster.MultiGet(std::vector<std::string>(64, "k"))}) {
    EXPECT_EQ(cluster.Await(*answer), kInvalid);
    EXPECT_THAT(answer->message, testing::HasSubstr("page"));
  }
}

TEST_F(SnapshotTest, MultiGetHoldsOnlyWhatItMust) {
  WarmRoutes();
  const auto read = [&](const std::vector<std::string>& keys) {
    const Answer& answer = MultiGet(keys);
    EXPECT_EQ(Await(answer), kOk);
    return answer.rows;
  };
  EXPECT_EQ(read({}), Rows{});
  EXPECT_EQ(read({"11"}), (Rows{{"11", "0"}}));
  EXPECT_EQ(call_counts[kHold], 0);
  EXPECT_EQ(read({"12", "11", "11x", "12"}), (Rows{{"12", "0"}, {"11", "0"}, {"12", "0"}}));
  EXPECT_EQ(call_counts[kHold], 1);
  EXPECT_EQ(freeze_count, 0);
  EXPECT_EQ(read({"95", "", "05"}), (Rows{{"95", "0"}, {"05", "0"}}));
  EXPECT_EQ(call_counts[kHold], 3);
  Split("15", "a");
  EXPECT_EQ(read({"11", "19"}).size(), 2);
  EXPECT_EQ(freeze_count, 0);
  Next(kGet, 1, [&](const Call& call) {
    data["19"] = applied.emplace_back("19", "new").second;
    call.Serve();
  });
  EXPECT_EQ(read({"11", "19"}), (Rows{{"11", "0"}, {"19", "new"}}));
  EXPECT_EQ(freeze_count, 2);
}

TEST_F(SnapshotTest, ALongMultiGetGivesASinkItsValuesInOrderThroughARestart) {
  struct : ValueSink {
    void Add(std::span<const Value> page) override {
      for (const Value& value : page) values.emplace_back(value);
    }
    void Clear() override { values.clear(); }
    std::vector<std::optional<std::string>> values;
  } sink;
  for (auto& [key, value] : data) value = std::string(500, 'v') + key;
  std::vector<std::string> keys;
  std::vector<std::optional<std::string>> expected(5000);
  for (std::optional<std::string>& value : expected) {
    keys.push_back(Key(loop.Random() % 120));
    if (data.contains(keys.back())) value = data[keys.back()];
  }
  Next(kGet, 2000, [&, count = 0](const Call& call) mutable {
    if (++count == 2000) return call.Fail(Code::kExpired);
    After(loop.Random() % 5 * 100us, [call] { call.Serve(); });
  });
  router->MultiGetInto(std::vector<std::string_view>(keys.begin(), keys.end()), &sink,
                       [&](Status status, std::span<const Value> last) {
                         EXPECT_TRUE(status.ok());
                         EXPECT_LT(last.size(), 1000);
                         sink.Add(last);
                       });
  Drain();
  EXPECT_TRUE(sink.values == expected);
}

TEST_F(SnapshotTest, ALastingSnapshotIsReadAndClosedByAnyClientAfterSplitsAndMoves) {
  const Rows before = Expected({"05", "95"});
  const Answer& opened = Open({"05", "95"});
  ASSERT_EQ(Await(opened), kOk);
  EXPECT_THAT(opened.id, testing::MatchesRegex("s2[-_A-Za-z0-9]{35}"));
  data = {{"07", "changed"}};
  Split("33", "b");
  Move("50", "a");
  loop.RunFor(5s);
  router = MakeRouter(loop, {"c"});
  freeze_count = 0;

  const Answer& all = Scan({.start = "05", .end = "95", .snapshot = opened.id});
  const Answer& last = Scan({"10", "42", 12, true, opened.id});
  const Answer& none = Scan({"10", "42", 0, false, opened.id});
  Drain();
  EXPECT_EQ(Await(none), kOk);
  EXPECT_EQ(none.rows, Rows());
  EXPECT_EQ(all.rows, before);
  EXPECT_EQ(last.rows, Rows(before.rend() - 37, before.rend() - 25));
  EXPECT_EQ(freeze_count, 0);

  Split("77", "a");
  EXPECT_EQ(Await(Close(opened.id)), kOk);
  EXPECT_EQ(PinCount(), 0);
  EXPECT_EQ(Await(Scan({.start = "40", .end = "41", .snapshot = opened.id})), kExpired);
  EXPECT_EQ(Await(Scan({.start = "40", .end = "41", .limit = 0, .snapshot = opened.id})), kExpired);
  EXPECT_EQ(Await(Scan({.start = "40", .end = "40", .snapshot = opened.id})), kExpired);
  EXPECT_EQ(Await(Close(opened.id)), kExpired);
}

TEST_F(SnapshotTest, BadRequestsAboutLastingSnapshotsReachNoNode) {
  const std::string longest(kKeySizeMax, '5');
  const Answer& opened = Open({"1", longest});
  ASSERT_EQ(Await(opened), kOk);
  EXPECT_EQ(Await(Scan({.start = "1", .end = longest, .snapshot = opened.id})), kOk);
  call_counts.clear();
  for (const SnapshotQuery query :
       {SnapshotQuery{"b", "a"}, {"a", "a"}, {.ttl = 0ms}, {.ttl = -1s}, {.ttl = 24h + 1ms}}) {
    EXPECT_EQ(Await(Open(query)), kInvalid);
  }
  std::string mistyped = opened.id;
  mistyped[5] = mistyped[5] == 'A' ? 'B' : 'A';
  for (const std::string& id : {mistyped, opened.id + "A", opened.id.substr(0, 9), {}}) {
    EXPECT_EQ(Await(Scan({.start = "2", .end = "3", .snapshot = id})), kInvalid);
    EXPECT_EQ(Await(Close(id)), kInvalid);
  }
  EXPECT_EQ(Await(Scan({.start = "0", .end = "3", .snapshot = opened.id})), kInvalid);
  EXPECT_EQ(Await(Scan({.start = "2", .end = "", .snapshot = opened.id})), kInvalid);
  EXPECT_TRUE(call_counts.empty());
}

TEST_F(SnapshotTest, AnOpeningThatFailsOrStartsAgainLeavesNoPinBehind) {
  WarmRoutes();
  Next(kPin, 1, [](const Call& call) { call.Fail(Code::kBusy); });
  EXPECT_EQ(Await(Open({})), kBusy);
  EXPECT_EQ(PinCount(), 0);

  Next(kPin, 1, [](const Call& call) { call.Fail(Code::kExpired); });
  EXPECT_EQ(Await(Open({})), kOk);
  Drain();
  EXPECT_EQ(PinCount(), 10);
}

TEST_F(SnapshotTest, AnOpeningLearnsAndFreezesAThousandRangesByACallForEachLane) {
  data.clear();
  for (int i = 0; i < 990; ++i) Split(fmt::format("x{:03}", i), Node(i));
  int unanswered = 0;
  int unanswered_max = 0;
  Next(kPin, INT_MAX, [&](const Call& call) {
    unanswered_max = std::max(unanswered_max, ++unanswered);
    After(1ms, [&, call] {
      --unanswered;
      call.Serve();
    });
  });
  EXPECT_EQ(Await(Open({})), kOk);
  EXPECT_EQ(PinCount(), 1000);
  EXPECT_EQ(call_counts[wire::OwnerCall::kHoldLane], 3 + 3);
  EXPECT_EQ(call_counts[wire::OwnerCall::kReleaseLane], 3);
  EXPECT_LT(call_counts[kHold], 10);
  EXPECT_LE(unanswered_max, 3 * 128);
}

TEST_F(SnapshotTest, AnOpeningStartsAgainIfARangeMovesWhileItsLaneIsHeld) {
  WarmRoutes();
  Next(wire::OwnerCall::kReleaseLane, 1, [&](const Call& call) {
    Move("50", "a");
    call.Serve();
  });
  EXPECT_EQ(Await(Open({})), kOk);
  EXPECT_EQ(freeze_count, 2 * 10);
  EXPECT_EQ(PinCount(), 10);
}

TEST_F(SnapshotTest, AnOpeningWaitsOutAStalledLaneWithoutHoldingTheOthersAgain) {
  WarmRoutes();
  const Instant end = loop.now() + 200ms;
  script = [&](const Call& call) {
    if (call.node != "b" || loop.now() >= end) return call.Serve();
    After(end - loop.now(), [call] { call.Serve(); });
  };
  const Answer& opened = Open({});
  loop.RunFor(20ms);
  for (; loop.now() < end - 1ms; loop.RunFor(100us)) ASSERT_FALSE(IsHeld("05"));
  EXPECT_EQ(freeze_count, 7);
  EXPECT_EQ(Await(opened), kOk);
}

TEST_F(SnapshotTest, APinWhoseAnswerIsLostFollowsTheSplitThatCameAfterIt) {
  Next(kPin, 1, [&](const Call& call) {
    call.ServeWithoutReply();
    Split("25", "a");
    call.Fail(Code::kRetry);
  });
  const Answer& opened = Open({"20", "30"});
  ASSERT_EQ(Await(opened), kOk);
  EXPECT_EQ(call_counts[kUnpin], 0);
  ExpectScan({.start = "20", .end = "30", .snapshot = opened.id});
}

// Each link is written only after the one before it was acknowledged.
TEST_F(SnapshotTest, NoReadSeesALaterLinkOfAChainWithoutAnEarlierOne) {
  std::vector<std::string> keys;
  keys.reserve(10);
  for (int i = 0; i < 10; ++i) keys.push_back(Key(10 * i + 5));
  data.clear();
  int link_count = 0;
  WriteCallback extend = [&](Status status) {
    link_count += status.ok() ? 1 : 0;
    router->Put(keys[link_count % 10], std::to_string(link_count), extend);
  };
  router->Put(keys[0], "0", extend);
  script = [&](const Call& call) {
    if (loop.Random() % 1000 == 0) Split(Key(loop.Random() % 100), Node(loop.Random()));
    if (call.type == kWrite) return call.Serve();
    After(loop.Random() % 20 * 100us, [call] { call.Serve(); });
  };
  for (int round = 0; round < 40; ++round) {
    const Answer& answer = round % 2 == 0 ? Scan({.reverse = round % 4 == 0}) : MultiGet(keys);
    ASSERT_EQ(Await(answer), kOk);
    std::set<int> links;
    for (const auto& [key, value] : answer.rows) links.insert(std::stoi(value));
    ASSERT_EQ(*links.rbegin() - *links.begin() + 1, links.size());
  }
  EXPECT_GT(link_count, 1000);
}

// Its ranges always have locks, unless they have just been drained.
struct LockedRanges : SnapshotTest {
  LockedRanges() {
    WarmRoutes();
    script = [this](const Call& call) {
      if (call.type != kHold && call.type != kHoldLane) return call.Serve();
      if (call.freeze && !drained.contains({call.node, call.drain})) {
        ++refusal_count;
        return call.Fail(Code::kRetry, wire::Hold::kLocked);
      }
      if (call.freeze) return call.Serve();
      if (call.drain == 0) return After(drain_time, [call] { call.Serve(); });
      drain_count += call.key == "10" ? 1 : 0;
      EXPECT_FALSE(IsHeld("00") || IsHeld("10") || IsHeld("20"));
      After(call.node == "b" ? drain_time : 0ms, [this, call] {
        drained.emplace(call.node, call.drain);
        call.Serve();
      });
    };
  }

  std::set<std::pair<std::string, uint64_t>> drained;
  Duration drain_time = 10ms;
  int refusal_count = 0;
  int drain_count = 0;  // Of scans.
};

TEST_F(LockedRanges, AreDrainedBeforeAnyIsFrozenOnceAFreezeHasMetALock) {
  ExpectScan({});
  EXPECT_EQ(std::exchange(refusal_count, 0), 10);
  ExpectScan({});
  EXPECT_EQ(Await(Open({"0", "a"})), kOk);
  EXPECT_EQ(refusal_count, 0);
}

TEST_F(LockedRanges, ThatAreSlowToDrainAreLeftToTransactionsForMostOfTheTime) {
  drain_time = 60ms;
  for (int i = 0; i < 20; ++i) ExpectScan({});
  drain_count = 0;
  const Instant start = loop.now();
  for (int i = 0; i < 10; ++i) ExpectScan({});
  EXPECT_EQ(drain_count, 10);
  EXPECT_GT(loop.now() - start, 3 * drain_count * drain_time);
}

TEST_F(LockedRanges, AreNoLongerDrainedOnceTheLocksHaveLongBeenGone) {
  ExpectScan({});
  script = [](const Call& call) { call.Serve(); };
  loop.RunFor(11s);
  script = [](const Call& call) {
    EXPECT_EQ(call.drain, 0);
    call.Serve();
  };
  ExpectScan({});
}

TEST_F(LockedRanges, GiveBusyIfADrainNeverEnds) {
  drain_time = 1h;
  EXPECT_EQ(Await(Scan({})), kBusy);
  EXPECT_EQ(freeze_count, 0);
  drain_time = 0ms;
  ExpectScan({});
}

TEST_F(SnapshotTest, AMultiGetWaitsOnlyForTheLocksOfItsOwnKeys) {
  WarmRoutes();
  std::string listed;
  Next(kHold, 1, [&](const Call& call) {
    listed = call.listed;
    call.Serve();
  });
  EXPECT_EQ(Await(MultiGet({"28", "21"})), kOk);
  EXPECT_EQ(listed, Encoded(std::string_view("21")) + Encoded(std::string_view("28")));
}

}  // namespace
}  // namespace weir::client::test
