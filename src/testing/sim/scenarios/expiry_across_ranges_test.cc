// Reads across ranges must show keys as they have expired by one time.

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using Code = Status::Code;
using Kind = Operation::Kind;

// Two ranges, on nodes of their own. Each has a key for each of the same deadlines.
class ExpiryAcrossRanges : public Scenario {
 protected:
  static constexpr size_t kPairCount = 100;
  static constexpr int64_t kSpacingMs = 5;

  ExpiryAcrossRanges() { scene.MoveToSecondSet(scene.Call(wire::Split{"m"}).value().range.id); }

  // The first pair expires soon after this.
  void WritePairs(Duration upper_clock_error) {
    for (const size_t index : {3, 4, 5}) {
      scene.memory(index).host().wall_offset = upper_clock_error;
      if (upper_clock_error == 0s) continue;
      // Or the two sets would keep one time.
      for (const size_t other : {0, 1, 2})
        scene.CutOff(scene.memory(index), scene.memory(other), 1h);
    }
    scene.Pass(abs(upper_clock_error) + 1s);
    const Duration began = scene.now();
    std::vector<Outcome> outcomes;
    Operation put{.kind = Kind::kPut, .key = "0", .expiry = Operation::Expiry::kAfter};
    put.expiry_ms = 2000;
    const Operation read{.kind = Kind::kRead, .key = "0", .report = Operation::Report::kExpiry};
    ASSERT_EQ(scene.Write({put, read}, &outcomes), Code::kOk);
    put.expiry = Operation::Expiry::kAt;
    put.expiry_ms = outcomes.at(1).expires_at_ms;
    first_deadline = put.expiry_ms;
    for (size_t pair = 0; pair < kPairCount; ++pair, put.expiry_ms += kSpacingMs) {
      for (const char* prefix : {"a", "x"}) {
        put.key = keys.emplace_back(prefix + std::to_string(pair));
        ASSERT_EQ(scene.WriteEach({put}).size(), 1);
      }
    }
    scene.Pass(began + 1950ms - scene.now());
  }

  // Each reader goes on until it finds nothing.
  void Note(Status status, size_t count, const std::function<void()>& again) {
    EXPECT_TRUE(status.ok()) << status.message;
    counts.insert(count);
    count > 0 ? again() : void(++finished_count);
  }
  void Scan(Store& store) {
    store.Scan({.start = "a"}, [this, &store](Status status, std::span<const Row> rows) {
      Note(status, rows.size(), [&] { Scan(store); });
    });
  }
  void GetAll(Store& store) {
    const std::vector<std::string_view> views(keys.begin(), keys.end());
    store.MultiGet(views, [this, &store](Status status, std::span<const Value> values) {
      Note(status, std::ranges::count_if(values, &Value::has_value), [&] { GetAll(store); });
    });
  }
  void ScanSnapshot(Store& store) {
    store.OpenSnapshot({.ttl = 100ms}, [this, &store](Status opened, std::string_view id) {
      ASSERT_TRUE(opened.ok()) << opened.message;
      store.Scan({.start = "a", .snapshot = id},
                 [this, &store](Status status, std::span<const Row> rows) {
                   Note(status, rows.size(), [&] { ScanSnapshot(store); });
                 });
    });
  }

  void ExpectWholePairs(size_t reader_count) {
    scene.Pass(1s);
    EXPECT_EQ(finished_count, reader_count);
    EXPECT_GT(counts.size(), 5);
    for (const size_t count : counts) EXPECT_EQ(count % 2, 0) << count;
  }

  void PutExpiring(std::string_view key, Duration ttl) {
    const Operation put{.kind = Kind::kPut,
                        .key = key,
                        .expiry = Operation::Expiry::kAfter,
                        .expiry_ms = ttl / 1ms};
    ASSERT_EQ(scene.Write({put}), Code::kOk);
  }

  // At level 1, the new owner knows only that the range's next deadline lies within 30 days.
  void ExpireOneKeyAndChangeOwner(const std::string& prefix) {
    PutExpiring(prefix + "fare", 720h);
    PutExpiring(prefix + "lock", 100ms);
    scene.Pass(2s);
    const Route route = scene.Call(wire::Hold{.key = prefix, .route_only = true}).value().route;
    scene.RestartComputeAndClient();
    ASSERT_TRUE(scene.Take(route));
  }

  // The freeze is left to run out.
  wire::Hold::Reply Freeze(std::string_view key, wire::TimeStop stop = {}) {
    return scene.Call(wire::Hold{.key = key, .freeze = true, .stop = stop}).value();
  }

  Scene scene{6};
  std::deque<std::string> keys;
  UnixMs first_deadline = 0;
  std::set<size_t> counts;
  size_t finished_count = 0;
};

TEST_F(ExpiryAcrossRanges, AScanShowsOneTime) {
  WritePairs(-12ms);
  scene.UseClient(1, [&](Store& store) { Scan(store); });
  ExpectWholePairs(1);
}

TEST_F(ExpiryAcrossRanges, AMultiGetShowsOneTime) {
  WritePairs(12ms);
  scene.UseClient(1, [&](Store& store) { GetAll(store); });
  ExpectWholePairs(1);
}

TEST_F(ExpiryAcrossRanges, ALastingSnapshotShowsOneTime) {
  WritePairs(-12ms);
  scene.UseClient(1, [&](Store& store) { ScanSnapshot(store); });
  ExpectWholePairs(1);
}

TEST_F(ExpiryAcrossRanges, ManyReadersGetOnBesideEachOther) {
  WritePairs(3ms);
  for (size_t client = 1; client <= 8; ++client, scene.Pass(3ms)) {
    scene.UseClient(client, [&](Store& store) {
      Scan(store);
      GetAll(store);
    });
  }
  ExpectWholePairs(16);
}

TEST_F(ExpiryAcrossRanges, ReadsWaitForClocksThatAreHalfASecondBehind) {
  WritePairs(-500ms);
  scene.UseClient(1, [&](Store& store) { Scan(store); });
  scene.UseClient(2, [&](Store& store) { GetAll(store); });
  scene.UseClient(3, [&](Store& store) { ScanSnapshot(store); });
  scene.Pass(2s);
  EXPECT_EQ(finished_count, 3);
  EXPECT_TRUE(counts.contains(2 * kPairCount));
  for (const size_t count : counts) EXPECT_EQ(count % 2, 0) << count;
}

TEST_F(ExpiryAcrossRanges, ClocksThatAreFarApartStopOnlyTheReadsThatWouldShowIt) {
  WritePairs(20s);
  PutExpiring("a99", 10s);
  PutExpiring("z", 1ms);
  scene.Pass(5ms);
  ASSERT_EQ(scene.Get("z"), "no value");  // So the upper range has logged its time.
  scene.Put("b", "v");
  scene.Put("y", "v");
  std::map<std::string, Code> codes;
  const auto note = [&](const char* name) {
    return [&codes, name](Status status, auto /*answer*/) { codes[name] = status.code; };
  };
  scene.UseClient(1, [&](Store& store) {
    using Keys = std::vector<std::string_view>;
    store.Scan({.start = "a"}, note("scan of pairs"));
    store.MultiGet(Keys{"a99", "x99"}, note("pair"));
    store.OpenSnapshot({}, note("snapshot"));
    store.Scan({.start = "b"}, note("scan of others"));
    store.MultiGet(Keys{"a99", "y"}, note("none is absent"));
    store.MultiGet(Keys{"b", "x99"}, note("none is overdue"));
    store.OpenFeed({}, note("feed"));
  });
  scene.Pass(3s);
  EXPECT_EQ(codes, (std::map<std::string, Code>{{"scan of pairs", Code::kBusy},
                                                {"pair", Code::kBusy},
                                                {"snapshot", Code::kBusy},
                                                {"scan of others", Code::kOk},
                                                {"none is absent", Code::kOk},
                                                {"none is overdue", Code::kOk},
                                                {"feed", Code::kOk}}));
  EXPECT_EQ(scene.Get("a99"), "");
}

TEST_F(ExpiryAcrossRanges, RightClocksStopNoReadThoughOneRangeLacksAMemberAfterAStop) {
  scene.compute().directory()->RaiseLevel(kKnownLevel);
  scene.Pass(3s);
  WritePairs(0s);
  const Route lower = scene.Call(wire::Hold{.key = "a", .route_only = true}).value().route;
  const Route upper = scene.Call(wire::Hold{.key = "x", .route_only = true}).value().route;
  scene.compute().Kill();
  for (const size_t index : {0, 1, 2}) scene.StopCleanly(index);
  scene.Pass(1min);
  for (const size_t index : {0, 1}) scene.memory(index).Start();
  scene.RestartComputeAndClient();
  ASSERT_TRUE(scene.Take(lower) && scene.Take(upper));
  scene.UseClient(1, [&](Store& store) { Scan(store); });
  scene.Pass(3s);
  EXPECT_EQ(counts, std::set<size_t>{0});
}

TEST_F(ExpiryAcrossRanges, ARangeWhoseClocksStandJustShortOfAStopIsExcused) {
  WritePairs(0s);
  for (const size_t index : {0, 1, 2, 3, 4, 5})
    scene.memory(index).host().SetPace(scene.now(), /*percent=*/1);
  const auto stop = static_cast<UnixMs>(first_deadline);
  EXPECT_TRUE(scene.Call(wire::Hold{.key = "a", .stop = {wire::TimeStop{stop, stop - 20, 1}}}));
}

TEST_F(ExpiryAcrossRanges, AReaderThatVanishesDelaysExpiryButShowsNoKeyLate) {
  WritePairs(0s);
  ASSERT_TRUE(scene.Call(wire::Hold{.key = "a", .stop = {first_deadline, first_deadline, 1}}));
  const Duration stopped = scene.now();
  scene.Pass(20ms);
  EXPECT_EQ(scene.Write({{Kind::kCheck, "a1", "", Operation::Condition::kPresent}}),
            Code::kCheckFailed);
  EXPECT_EQ(scene.Get("a2"), "no value");
  EXPECT_LT(scene.now() - stopped, 250ms);
}

TEST_F(ExpiryAcrossRanges, AFreezeLogsNothingWhileTheNextDeadlineIsFarOff) {
  PutExpiring("fare", 720h);
  PutExpiring("lock", 100ms);
  scene.Pass(3s);
  const wire::Hold::Reply first = Freeze("a");
  EXPECT_GT(first.times.until, first.times.from + 719h / 1ms);
  scene.Pass(500ms);
  EXPECT_EQ(Freeze("a").times.from, first.times.from);
}

TEST_F(ExpiryAcrossRanges, ANewOwnerKnowsThatTheNextDeadlineIsFarOff) {
  scene.compute().directory()->RaiseLevel(kKnownLevel);
  scene.Pass(3s);
  ExpireOneKeyAndChangeOwner("a");
  const wire::ExpiryTimes times = Freeze("a").times;
  EXPECT_GT(times.until, times.from + 719h / 1ms);
}

TEST_F(ExpiryAcrossRanges, AnIdleRangeStaysAtItsStopForASlowReader) {
  ExpireOneKeyAndChangeOwner("a");
  const UnixMs reached = Freeze("a").times.from;
  scene.Pass(450ms);
  const wire::TimeStop stop{reached + 500, reached, 1};
  ASSERT_TRUE(scene.Call(wire::Hold{.key = "a", .stop = stop}));
  scene.Pass(1500ms);
  EXPECT_EQ(Freeze("a", stop).times.from, stop.time);
}

TEST_F(ExpiryAcrossRanges, ASnapshotOpensThoughACommitTakesLongerThanAFreeze) {
  ExpireOneKeyAndChangeOwner("x");
  ASSERT_TRUE(scene.Take(scene.first));
  for (Duration delay = 0s; delay < 2s; delay += 25ms) {
    for (const size_t index : {3, 4, 5}) scene.Freeze(index, delay, 25ms - 10us);
  }
  // These end any long freeze of the fast range.
  for (Duration delay = 0s; delay < 2s; delay += 5ms) {
    scene.After(delay, [&] { scene.BeginPut("a", "v"); });
  }
  std::optional<Code> opened;
  scene.UseClient(1, [&](Store& store) {
    store.OpenSnapshot({}, [&](Status status, std::string_view /*id*/) { opened = status.code; });
  });
  scene.Pass(1500ms);
  EXPECT_EQ(opened, Code::kOk);
}

}  // namespace
}  // namespace weir::sim
