// Random operations on a few ranges, checked against a std::map of every version ever written.

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "memory/store/lookup_batch.h"
#include "memory/store/test_rig.h"

namespace weir::store {
namespace {

struct Setting {
  const char* name;
  Engine::Options options;
  size_t file_budget;
  size_t group_count;
  size_t value_size_max;
  size_t writes_per_step;
  size_t step_count;
  uint64_t flush_count_min;
  uint64_t merge_count_min;
  bool has_timeline = false;
};

class Model {
 public:
  void Write(const std::string& key, std::optional<std::string> value, Position version,
             UnixMs deadline = 0) {
    versions_[key][version] = deadline != 0 && deadline <= time ? std::nullopt : std::move(value);
    deadlines_.erase(key);
    if (deadline > time) deadlines_[key] = deadline;
  }

  void SetTime(UnixMs now, Position version) {
    time = now;
    for (const auto& [key, deadline] : std::map(deadlines_)) {
      if (deadline <= now) Write(key, std::nullopt, version);
    }
  }

  UnixMs DeadlineOf(const std::string& key) const {
    return deadlines_.contains(key) ? deadlines_.at(key) : 0;
  }

  std::optional<std::string> Get(const std::string& key, Position at) const {
    const auto found = versions_.find(key);
    return found == versions_.end() ? std::nullopt : Visible(found->second, at);
  }

  Rows Scan(const Bounds& interval, Position at, bool reverse) const {
    Rows rows;
    for (auto it = versions_.lower_bound(interval.start);
         it != versions_.end() && interval.Contains(it->first); ++it) {
      if (auto value = Visible(it->second, at)) rows.emplace_back(it->first, *std::move(value));
    }
    if (reverse) std::ranges::reverse(rows);
    return rows;
  }

  UnixMs time = 10;

 private:
  using Versions = std::map<Position, std::optional<std::string>>;

  static std::optional<std::string> Visible(const Versions& versions, Position at) {
    const auto above = versions.upper_bound(at);
    return above == versions.begin() ? std::nullopt : std::prev(above)->second;
  }

  std::map<std::string, Versions> versions_;
  std::map<std::string, UnixMs> deadlines_;
};

class Driver {
 public:
  Driver(const Setting& setting, uint64_t seed)
      : setting_(setting), random_(seed), rig_(setting.options, setting.file_budget) {
    ranges_.push_back({.tree = rig_.engine->NewTree({}, seed)});
    if (setting.has_timeline) Tick();
  }

  void Step() {
    Range& range = ranges_[Below(ranges_.size())];
    if (setting_.has_timeline && Below(20) == 0) return Tick();
    if (setting_.has_timeline && Below(100) == 0) return Clear(range);
    const size_t draw = Below(1000);
    if (draw < 250) return Write();
    if (draw < 400) return Get(PickKey());
    if (draw < 450) return Scan(range);
    if (draw < 500) return range.tree->Rotate();
    if (draw < 700) return Advance(range, range.flush);
    if (draw < 900) return Advance(range, range.merge);
    if (draw < 930) return Retain();
    if (draw < 960) return rig_.background.RunAll();
    if (draw < 972) return RunHeldReader();
    if (draw < 975) return EraseStretch(range);
    if (draw < 980) return SplitAndJoin(range);
    if (draw < 982) return RebuildFiles(range);
    if (draw < 984) return Join(range);
    if (draw < 993) return Split(range, kRangeCountMax - 1);
    if (draw < 995) return (Below(2) == 0 ? range.flush : range.merge).reset();
    if (draw < 997) return Import(range);
    if (draw < 998) return Reopen();
  }

  void CheckEverything() {
    for (Range& range : ranges_) {
      for (const bool reverse : {false, true}) {
        const Position at = PickPosition(range.bounds);
        ASSERT_EQ(ScanAll(*range.tree, range.bounds, at, reverse).value(),
                  model_.Scan(range.bounds, at, reverse));
      }
    }
  }

 private:
  static constexpr size_t kRangeCountMax = 6;

  struct Range {
    Bounds bounds;
    std::unique_ptr<Tree> tree;
    std::unique_ptr<Job> flush;
    std::unique_ptr<Job> merge;
  };

  size_t Below(size_t count) { return random_() % count; }

  std::string PickGroup() { return fmt::format("ledger/{{{:04}}}", Below(setting_.group_count)); }

  std::string PickKey() {
    switch (Below(16)) {
      case 0:
        return "ledger/{0001}hot";
      case 1:
        return std::string(Below(12), "\0\xff"[Below(2)]);
      case 2:
        return std::string(Below(40) == 0 ? 4090 : 30, 'p') + std::to_string(Below(50));
      case 3:
        return PickGroup();
      case 4:  // Ascending.
        return fmt::format("time/{:09}",
                           rig_.log.position - Below(2) * Below(rig_.log.position + 1));
      default:
        return PickGroup() + static_cast<char>('a' + Below(5));
    }
  }

  Position PickPosition() {
    if (Below(3) == 0) return kNewest;
    if (!retention_.pins.empty() && Below(2) == 0) {
      return retention_.pins[Below(retention_.pins.size())];
    }
    return retention_.floor + Below(rig_.log.position - retention_.floor + 1);
  }

  // Keys that were joined cannot be read from before that.
  Position PickPosition(const Bounds& interval) {
    Position at = PickPosition();
    for (const auto& [joined, version] : joins_) {
      if (at < version && !joined.Intersect(interval).empty())
        at = std::max(version, retention_.floor);
    }
    return at;
  }

  Range& RangeOf(std::string_view key) {
    return *std::ranges::find_if(ranges_, [&](Range& range) { return range.bounds.Contains(key); });
  }

  void Write() {
    for (size_t i = 0; i < setting_.writes_per_step; ++i) {
      const std::string key = PickKey();
      std::optional<std::string> value;
      if (Below(3) != 0) {
        value = std::to_string(rig_.log.position);
        value->resize(Below(Below(50) == 0 ? setting_.value_size_max : 300), 'v');
      }
      // For long stretches all values expire, so that whole files do.
      const bool expires =
          setting_.has_timeline && value && (model_.time / 400 % 4 != 0 || Below(2) == 0);
      const UnixMs deadline = expires ? model_.time - 2 + Below(Below(2) == 0 ? 10 : 60) : 0;
      rig_.log.Write(*RangeOf(key).tree, key, value, i == 0 ? 1 : Below(3), deadline);
      model_.Write(key, std::move(value), rig_.log.position, deadline);
    }
  }

  void Tick() {
    model_.SetTime(model_.time + 1 + Below(Below(30) == 0 ? 80 : 3), ++rig_.log.position);
    for (Range& range : ranges_) range.tree->SetTime(model_.time, rig_.log.position);
  }

  void Clear(Range& range) {
    const Bounds keys =
        range.bounds.Intersect(Below(8) == 0 ? Bounds{} : Bounds{PickKey(), PickKey()});
    if (keys.empty()) return;
    range.tree->Clear(keys, ++rig_.log.position);
    for (const auto& [key, value] : model_.Scan(keys, kNewest, false)) {
      model_.Write(key, std::nullopt, rig_.log.position);
    }
  }

  void Get(const std::string& key) {
    const Position at = PickPosition({key, key + '\0'});
    Tree& tree = *RangeOf(key).tree;
    ASSERT_TRUE(tree.Readable(at));
    const auto check = [&](const std::string& asked, Lookup& found) {
      const bool cold = found.cold != nullptr;
      Check(cold, [found = std::move(found), expected = model_.Get(asked, at), asked]() mutable {
        ASSERT_EQ(Answer(std::move(found)).value(), expected) << Printable(asked);
      });
    };
    if (Below(4) == 0) {
      Lookup found = tree.Get(key, at);
      return check(key, found);
    }
    LookupBatch batch;
    for (size_t count = 1 + Below(3); count > 0; --count) batch.Add(key);
    const auto answer = [&](size_t number, Lookup& found) {
      check(std::string(batch.key(number)), found);
    };
    tree.Get(batch, at, answer);
    // The files may have been replaced by the time that they are searched.
    if (Below(8) == 0) Advance(RangeOf(key), RangeOf(key).flush);
    batch.Finish(answer);
  }

  void Scan(Range& range) {
    const std::string group = PickGroup();
    Scan(range, Below(2) == 0 ? Bounds{group, group.substr(0, group.size() - 1) + '~'}
                              : Bounds{PickKey(), Below(4) == 0 ? "" : PickKey()});
  }

  void Scan(Range& range, const Bounds& wanted) {
    const Bounds interval = wanted.Intersect(range.bounds);
    const PageQuery query{interval, Below(2) == 0, PickPosition(interval), 1 + Below(100),
                          Below(20000)};
    if (query.interval.empty()) return;
    const Position at = std::min(query.at, rig_.log.position);
    Check(true, [this, query, at, reader = range.tree->Scan(query)] {
      const Page page = ReadPage(*reader).value();
      Bounds covered = query.interval;
      if (page.rest) {
        ASSERT_FALSE(page.rest->empty());
        ASSERT_NE(*page.rest, query.interval);
        ASSERT_EQ(page.rest->Intersect(query.interval), *page.rest);
        covered = query.reverse ? Bounds{page.rest->end, covered.end}
                                : Bounds{covered.start, page.rest->start};
      }
      Rows rows;
      AppendRows(page, rows);
      ASSERT_LE(rows.size(), query.row_count_max);
      ASSERT_EQ(rows, model_.Scan(covered, at, query.reverse));
    });
  }

  // Now, or after the tree has moved on.
  void Check(bool may_wait, Task check) {
    if (may_wait && Below(8) == 0) return held_readers_.push_back(std::move(check));
    check();
  }

  void RunHeldReader() {
    if (held_readers_.empty()) return;
    held_readers_.front()();
    held_readers_.pop_front();
  }

  void Advance(Range& range, std::unique_ptr<Job>& job) {
    const TreeStats stats = range.tree->Stats();
    ASSERT_LE(stats.run_count, setting_.options.run_count_max);
    ASSERT_TRUE(!stats.runs_full || stats.merge_urgency >= 1);
    if (!job) {
      if (&job == &range.merge) {
        job = stats.merge_urgency == 0 && Below(16) == 0 ? range.tree->PlanSweep()
                                                         : range.tree->PlanMerge();
      } else if (!stats.runs_full) {
        job = range.tree->PlanFlush();
      }
      return;
    }
    for (size_t steps = 1 + Below(16); steps > 0; --steps) {
      if (!job->Step().value().done) continue;
      range.tree->Install(std::move(job));
      return GetErased();
    }
  }

  void Retain() {
    const Position floor = retention_.floor + Below(rig_.log.position - retention_.floor + 1);
    std::vector<Position>& pins = retention_.pins;
    if (!pins.empty() && Below(6) == 0) pins.erase(pins.begin() + Below(pins.size()));
    if (floor > retention_.floor && pins.size() < 4 && Below(6) == 0) {
      pins.push_back(retention_.floor + Below(floor - retention_.floor));
    }
    retention_.floor = floor;
    for (Range& range : ranges_) range.tree->Retain(retention_);
  }

  void Split(Range& range, size_t count_max) {
    const std::string key = Below(2) == 0 ? range.tree->MiddleKey() : PickKey();
    if (ranges_.size() >= count_max || key <= range.bounds.start || !range.bounds.Contains(key)) {
      return;
    }
    Range upper{{key, range.bounds.end}, range.tree->Split(key)};
    range.bounds.end = key;
    ranges_.push_back(std::move(upper));
  }

  void Join(Range& left) {
    if (left.bounds.end.empty()) return;
    const Bounds right = RangeOf(left.bounds.end).bounds;
    const Position version = ++rig_.log.position;
    left.tree->Widen(right.end, version);
    left.bounds.end = right.end;
    for (const auto& [key, value] : model_.Scan(right, version, false)) {
      rig_.log.Write(*left.tree, key, value, 0, model_.DeadlineOf(key));
    }
    joins_.emplace_back(right, version);
    std::erase_if(ranges_, [&](const Range& range) { return range.bounds == right; });
  }

  // The lower tree is left with values that only the upper one has erased.
  void SplitAndJoin(Range& range) {
    const size_t count = ranges_.size();
    Split(range, kRangeCountMax);
    if (ranges_.size() == count) return;
    Range& upper = ranges_.back();
    erased_.clear();
    const Rows rows = model_.Scan(upper.bounds, kNewest, false);
    for (size_t i = 0; i < 20 && !rows.empty(); ++i) {
      const std::string& key = erased_.emplace_back(rows[Below(rows.size())].first);
      rig_.log.Write(*upper.tree, key, std::nullopt);
      model_.Write(key, std::nullopt, rig_.log.position);
    }
    Join(range);
    GetErased();
  }

  void GetErased() {
    for (const std::string& key : erased_) Get(key);
  }

  // Long enough for scans to remember.
  void EraseStretch(Range& range) {
    const std::string group = PickGroup();
    const auto key = [&](size_t number) { return fmt::format("{}{:03}", group, number); };
    if (!range.bounds.Contains(key(0)) || !range.bounds.Contains(key(300))) return;
    const auto write = [&](size_t number, const std::optional<std::string>& value) {
      rig_.log.Write(*range.tree, key(number), value);
      model_.Write(key(number), value, rig_.log.position);
    };
    for (size_t number = 0; number < 300; ++number) write(number, std::nullopt);
    for (int round = 0; round < 12; ++round) {
      Scan(range, {key(Below(2) * Below(100)), key(300 - Below(2) * Below(100))});
      if (Below(2) == 0) write(Below(300), "v");
      if (Below(2) == 0) RunHeldReader();
    }
  }

  void RebuildFiles(Range& range) {
    FlushAll(range);
    if (range.tree->Stats().run_count == 0) return;
    const std::unique_ptr<Rebuild> rebuild = range.tree->PlanRebuild(rig_.log.position);
    while (rebuild->rest()) ASSERT_TRUE(rebuild->AddOwn().ok());
    range.tree->Keep(*rebuild);
    while (!range.tree->InstallRebuilt()) Retain();
    ASSERT_EQ(ScanAll(*range.tree, range.bounds).value(),
              model_.Scan(range.bounds, kNewest, false));
  }

  std::shared_ptr<const FileSet> FlushAll(Range& range) {
    range.flush = nullptr;
    range.merge = nullptr;
    if (range.tree->Stats().runs_full) MergeWhileDue(*range.tree);
    Flush(*range.tree);
    return range.tree->Files();
  }

  void Import(Range& range) {
    range.tree = rig_.engine->OpenTree(Copy(*rig_.engine, *FlushAll(range), *rig_.engine).value(),
                                       random_());
  }

  void Reopen() {
    while (!held_readers_.empty()) RunHeldReader();
    for (size_t i = 0; i < ranges_.size(); ++i) {
      ASSERT_TRUE(rig_.engine->Save(i + 1, {FlushAll(ranges_[i]), "note"}).ok());
      ranges_[i].tree = nullptr;
    }
    for (size_t i = ranges_.size(); i < kRangeCountMax; ++i) {
      ASSERT_TRUE(rig_.engine->Save(i + 1, {rig_.engine->NewTree({}, 0)->Files()}).ok());
    }
    rig_.Reopen(rig_.disk->AfterPowerCut(random_()));
    ASSERT_EQ(rig_.recovered.size(), kRangeCountMax);
    for (const auto& [range, checkpoint] : std::exchange(rig_.recovered, {})) {
      if (range > ranges_.size()) continue;
      ranges_[range - 1].tree = rig_.engine->OpenTree(checkpoint.files, random_());
    }
  }

  const Setting setting_;
  std::mt19937_64 random_;
  Rig rig_;
  Model model_;
  Retention retention_;
  std::deque<Range> ranges_;
  std::vector<std::string> erased_;
  std::deque<Task> held_readers_;
  std::vector<std::pair<Bounds, Position>> joins_;
};

class ModelTest : public testing::TestWithParam<Setting> {};

TEST_P(ModelTest, AgreesWithAMap) {
  const Setting& setting = GetParam();
  const uint64_t flushes = CounterValue("flushes");
  const uint64_t merges = CounterValue("merges");
  // --gtest_shuffle --gtest_repeat=N tries other seeds.
  const int seed = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1;
  const uint64_t leaps = CounterValue("scan_leaps");
  const uint64_t witnessed = CounterValue("merge_witnessed_bytes");
  Driver driver(setting, seed);
  // With few keys a scan seldom leaps and a merge seldom has a witness, so it goes on until both.
  const auto step_count = [&] {
    const bool met =
        CounterValue("scan_leaps") > leaps && CounterValue("merge_witnessed_bytes") > witnessed;
    return setting.step_count * (met ? 1 : 4);
  };
  for (size_t step = 0; step < step_count(); ++step) {
    ASSERT_NO_FATAL_FAILURE(driver.Step()) << "at step " << step;
  }
  driver.CheckEverything();
  EXPECT_GT(CounterValue("scan_leaps"), leaps);
  EXPECT_GT(CounterValue("merge_witnessed_bytes"), witnessed);
  EXPECT_GE(CounterValue("flushes") - flushes, setting.flush_count_min);
  EXPECT_GE(CounterValue("merges") - merges, setting.merge_count_min);
}

bool Packs() { return true; }

INSTANTIATE_TEST_SUITE_P(
    Settings, ModelTest,
    testing::Values(
        Setting{"Tiny", {2 * kKiB, 3}, 256 * kKiB, 30, 9000, 3, 110000, 2000, 1000},
        Setting{"NoMemory", {16 * kKiB, 6}, 0, 100, 9000, 6, 30000, 500, 100},
        Setting{"TightMemory", {64 * kKiB, 8}, kMiB, 1000, 70000, 20, 15000, 200, 30},
        Setting{"TinyExpiring", {2 * kKiB, 3}, 256 * kKiB, 30, 9000, 3, 60000, 1000, 300, true},
        Setting{"ColdExpiring", {16 * kKiB, 8}, 0, 300, 9000, 10, 30000, 500, 50, true},
        Setting{"Packed", {64 * kKiB, 8, Packs}, 256 * kKiB, 1000, 70000, 20, 15000, 200, 30, true},
        Setting{"HugePacked", {4 * kMiB, 4, Packs}, 2 * kMiB, 50, kMiB, 5, 2000, 25, 5},
        Setting{"Large", {}, 256 * kMiB, 5000, 20000, 100, 6000, 100, 3},
        Setting{"HugeValues", {4 * kMiB, 4}, 8 * kMiB, 50, kMiB, 5, 4000, 50, 10}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace weir::store
