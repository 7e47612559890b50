#include "memory/node/etcd_recorder.h"

#include <gtest/gtest.h>
#include <httplib.h>

#include <future>
#include <mutex>
#include <numeric>

#include "common/base/check.h"
#include "control/etcd/records.h"
#include "control/etcd/test_etcd.h"

namespace weir::node {
namespace {

constexpr char kWritePath[] = "/v3/kv/txn";

// Stands before etcd, and can make writes fail in the two ways that leave their outcome open.
class Proxy {
 public:
  enum class Writes : uint8_t { kPass, kAreHeld, kLoseOneAnswer };

  explicit Proxy(std::string etcd_url) : etcd_url_(std::move(etcd_url)) {
    server_.Post(".*", [this](const httplib::Request& request, httplib::Response& response) {
      const std::lock_guard lock(mutex_);
      ++call_count_;
      const Writes fate = request.path == kWritePath ? writes_ : Writes::kPass;
      response.status = 503;
      if (fate == Writes::kAreHeld) return held_.push_back(request.body);
      const std::string answer = Forward(request.path, request.body);
      if (fate == Writes::kLoseOneAnswer) {
        writes_ = Writes::kPass;
        return;
      }
      response.status = 200;
      response.set_content(answer, "application/json");
    });
    port_ = server_.bind_to_any_port("127.0.0.1");
    thread_ = std::thread([this] { server_.listen_after_bind(); });
    WEIR_CHECK(control::Eventually([this] { return server_.is_running(); }));
  }
  ~Proxy() {
    server_.stop();
    thread_.join();
  }

  control::EtcdEndpoints endpoints() const { return {{fmt::format("http://127.0.0.1:{}", port_)}}; }
  void Set(Writes writes) {
    const std::lock_guard lock(mutex_);
    writes_ = writes;
  }
  size_t call_count() const { return call_count_; }
  // Returns how many there were.
  size_t DeliverHeld() {
    const std::lock_guard lock(mutex_);
    for (const std::string& body : held_) Forward(kWritePath, body);
    return held_.size();
  }

 private:
  std::string Forward(const std::string& path, const std::string& body) const {
    const httplib::Result result = httplib::Client(etcd_url_).Post(path, body, "application/json");
    WEIR_CHECK(result);
    EXPECT_EQ(result->status, 200);
    return result->body;
  }

  const std::string etcd_url_;
  httplib::Server server_;
  int port_ = 0;
  std::thread thread_;
  std::mutex mutex_;
  Writes writes_ = Writes::kPass;
  std::vector<std::string> held_;
  std::atomic<size_t> call_count_ = 0;
};

std::vector<RangeId> NoRanges() { return {}; }
absl::Status SaveNowhere(uint64_t /*run*/) { return absl::OkStatus(); }

// Stands for a node's folders.
struct Disk {
  uint64_t pair_id = UINT64_MAX;
  uint64_t run = 0;
  bool full = false;
};

class EtcdRecorderTest : public testing::Test {
 protected:
  // Starts a node, and returns the token that it takes.
  uint64_t Start(const std::string& cluster_id = "cluster") {
    recorder_.emplace(proxy_.endpoints(), cluster_id, "memory-0", ++start_);
    EXPECT_EQ(recorder_->ReadMark(/*pair_id=*/1, /*last_run=*/0).status(), absl::OkStatus());
    return recorder_->TakeToken(SaveNowhere).value();
  }
  // Its journal has not grown, so only the token changes the mark.
  void Stop(uint64_t token) {
    recorder_->Start([] { return 0; }, NoRanges);
    recorder_->Stop(token);
  }

  // Starts a node on it. Returns whether it has missed a run, or why it does not start.
  absl::StatusOr<bool> StartOn(Disk& disk) {
    recorder_.emplace(proxy_.endpoints(), "cluster", "memory-0", ++start_);
    const bool missed = recorder_->ReadMark(disk.pair_id, disk.run).value().missed_run;
    const auto save = [&disk](uint64_t run) {
      if (disk.full) return absl::ResourceExhaustedError("full");
      disk.run = run;
      return absl::OkStatus();
    };
    WEIR_TRY(recorder_->TakeToken(save).status());
    return missed;
  }
  void JournalAndStop(const std::vector<RangeId>& held = {7}) {
    recorder_->Start([end = start_] { return end; }, [held] { return held; });
    recorder_->Stop(/*token=*/0);
  }
  bool MissedRun(Disk& disk) {
    const bool missed = StartOn(disk).value();
    JournalAndStop();
    return missed;
  }

  bool Await(auto ask) {
    std::promise<bool> promise;
    std::future<bool> left = promise.get_future();
    std::invoke(ask, *recorder_,
                [promise = std::move(promise)](bool done) mutable { promise.set_value(done); });
    return left.get();
  }
  bool MarkRun(RangeId range) {
    return Await([range](auto& recorder, auto done) { recorder.MarkRun(range, std::move(done)); });
  }

  control::TestEtcd etcd_;
  Proxy proxy_{etcd_.url()};
  std::optional<EtcdRecorder> recorder_;
  uint64_t start_ = 0;
};

TEST_F(EtcdRecorderTest, ATokenIsTakenOnceAndOnlyInItsCluster) {
  EXPECT_EQ(Start(), 0);
  Stop(UINT64_MAX);
  EXPECT_EQ(Start(), UINT64_MAX);
  EXPECT_EQ(Start(), 0);
  Stop(7);
  EXPECT_EQ(Start("another"), 0);
}

TEST_F(EtcdRecorderTest, AMarkIsConfirmedOnlyOnceEtcdHasIt) {
  const auto past = [this] {
    return EtcdRecorder(etcd_.endpoints(), "cluster", "memory-0", 9).ReadMark(1, 0).value();
  };
  Start();
  const auto end = std::make_shared<std::atomic<uint64_t>>();
  recorder_->Start([end] { return end->load(); }, [] { return std::vector<RangeId>{7}; });
  EXPECT_TRUE(MarkRun(7));
  EXPECT_TRUE(past().missed_run);

  proxy_.Set(Proxy::Writes::kAreHeld);
  *end = 100;
  EXPECT_FALSE(Await(&EtcdRecorder::MarkJournal));
  EXPECT_TRUE(MarkRun(7));
  const auto check = [](auto& recorder, auto done) { recorder.CheckMarks(false, std::move(done)); };
  EXPECT_FALSE(Await(check));
  proxy_.Set(Proxy::Writes::kPass);
  EXPECT_TRUE(Await(check));
  EXPECT_TRUE(Await(&EtcdRecorder::MarkJournal));
  EXPECT_EQ(past().durable_end, 100);
}

// The regular marks come between now and then.
TEST_F(EtcdRecorderTest, AMarkThatWritesWaitForIsOneCallUntilEtcdHasAnother) {
  Start();
  const auto end = std::make_shared<std::atomic<uint64_t>>();
  recorder_->Start([end] { return end->load(); }, [] { return std::vector<RangeId>{7}; });
  EXPECT_TRUE(control::Eventually([&] {
    ++*end;
    const size_t before = proxy_.call_count();
    return Await(&EtcdRecorder::MarkJournal) && proxy_.call_count() == before + 1;
  }));
  EtcdRecorder later(etcd_.endpoints(), "cluster", "memory-0", 9);
  EXPECT_EQ(later.ReadMark(1, 0).value().durable_end, *end);
  ASSERT_TRUE(later.TakeToken(SaveNowhere).ok());
  ++*end;
  EXPECT_FALSE(Await(&EtcdRecorder::MarkJournal));
}

TEST_F(EtcdRecorderTest, ARunsMarkCoversOnlyTheRangesThatItOutdatesOnFormerFolders) {
  Disk real;
  EXPECT_FALSE(MissedRun(real));
  Disk stand_in{.pair_id = real.pair_id - 1};
  ASSERT_TRUE(StartOn(stand_in).ok());
  const auto refilled = std::make_shared<std::atomic<bool>>();
  recorder_->Start([] { return 100; },
                   [refilled] { return std::vector<RangeId>{7, *refilled ? 8U : 7U}; });
  EXPECT_TRUE(MarkRun(7));
  EXPECT_TRUE(recorder_->IsRunMarked());

  proxy_.Set(Proxy::Writes::kAreHeld);
  *refilled = true;
  EXPECT_FALSE(MarkRun(8));
  EXPECT_FALSE(recorder_->IsRunMarked());
  EXPECT_TRUE(MarkRun(7));
  proxy_.Set(Proxy::Writes::kPass);
  EXPECT_TRUE(MarkRun(8));
  EtcdRecorder next(etcd_.endpoints(), "cluster", "memory-0", 9);
  EXPECT_EQ(next.ReadMark(real.pair_id, real.run).value().outdated, (std::set<RangeId>{7, 8}));
  recorder_.reset();  // Its stop saves to `stand_in`.
}

TEST_F(EtcdRecorderTest, AMarkIsMissingUnlessItNamesTheFoldersInTheirCluster) {
  const auto is_missing = [this](const std::string& cluster_id, const Disk& disk) {
    EtcdRecorder recorder(etcd_.endpoints(), cluster_id, "memory-0", 9);
    return recorder.ReadMark(disk.pair_id, disk.run).value().is_missing;
  };
  Disk real;
  Disk stand_in{.pair_id = real.pair_id - 1};
  EXPECT_TRUE(is_missing("cluster", real));
  ASSERT_TRUE(StartOn(real).ok());
  EXPECT_FALSE(is_missing("cluster", real));
  EXPECT_TRUE(is_missing("another", real));
  EXPECT_TRUE(is_missing("cluster", stand_in));
  ASSERT_TRUE(StartOn(stand_in).ok());
  EXPECT_FALSE(is_missing("cluster", real));
}

TEST_F(EtcdRecorderTest, AMarkIsNoEvidenceOnceEtcdHasBegunANewRaftLog) {
  control::Etcd etcd(etcd_.endpoints());
  const auto past = [this](const Disk& disk) {
    EtcdRecorder recorder(etcd_.endpoints(), "cluster", "memory-0", 9);
    return recorder.ReadMark(disk.pair_id, disk.run).value();
  };
  // As etcd's own restore does, it keeps the keys, and its revisions have no entries in the log.
  const auto restore = [&] {
    const control::Etcd::Entry mark = etcd.Get(control::JournalKey("memory-0")).value();
    etcd_.RestartEmpty();
    ASSERT_TRUE(control::Etcd(etcd_.endpoints()).Commit({}, {&mark, 1}).value());
  };
  const auto lengthen_log = [&] {
    for (int count = 0; count < 20; ++count) ASSERT_TRUE(etcd.GrantLease(1h).ok());
  };
  lengthen_log();
  Disk real;
  EXPECT_FALSE(MissedRun(real));
  etcd_.Kill();
  etcd_.Start();
  ASSERT_TRUE(etcd.Compact(etcd.ReadLogPosition().value().revision).ok());
  ASSERT_TRUE(etcd.Defragment().ok());
  EXPECT_FALSE(past(real).is_missing);
  restore();
  EXPECT_TRUE(past(real).is_missing);

  // Nor does a start on other folders hide that.
  Disk stand_in{.pair_id = real.pair_id - 1};
  ASSERT_TRUE(StartOn(stand_in).ok());
  EXPECT_NE(past(real).doubt, 0);
  EXPECT_FALSE(past(stand_in).is_missing);
}

TEST_F(EtcdRecorderTest, ARunningNodeVouchesForItsMarkInARestoredEtcd) {
  control::Etcd etcd(etcd_.endpoints());
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(etcd.GrantLease(1h).ok());
  Disk disk;
  ASSERT_TRUE(StartOn(disk).ok());
  etcd_.RestartEmpty();
  JournalAndStop();
  EtcdRecorder next(etcd_.endpoints(), "cluster", "memory-0", 9);
  EXPECT_FALSE(next.ReadMark(disk.pair_id, disk.run).value().is_missing);
}

TEST_F(EtcdRecorderTest, TheDiskNotesOnlyAMarkThatEtcdHasConfirmed) {
  for (const Proxy::Writes writes : {Proxy::Writes::kPass, Proxy::Writes::kAreHeld}) {
    uint64_t noted = 0;
    Start();
    proxy_.Set(writes);
    recorder_->Start([end = start_] { return end; }, NoRanges,
                     [&](uint64_t end, uint64_t /*revision*/) { noted = end; });
    recorder_->Stop(/*token=*/0);
    EXPECT_EQ(noted, writes == Proxy::Writes::kPass ? start_ : 0);
  }
}

TEST_F(EtcdRecorderTest, AStopsWriteDoesNotLandAfterTheNextStart) {
  Start();
  proxy_.Set(Proxy::Writes::kAreHeld);
  Stop(7);
  proxy_.Set(Proxy::Writes::kPass);
  EXPECT_EQ(Start(), 0);
  ASSERT_GT(proxy_.DeliverHeld(), 0);
  EXPECT_EQ(Start(), 0);
}

TEST_F(EtcdRecorderTest, AStopsWriteThatLandsDuringTheNextStartIsRemoved) {
  Start();
  proxy_.Set(Proxy::Writes::kAreHeld);
  Stop(7);
  proxy_.Set(Proxy::Writes::kPass);
  recorder_.emplace(proxy_.endpoints(), "cluster", "memory-0", ++start_);
  ASSERT_TRUE(recorder_->ReadMark(/*pair_id=*/1, /*last_run=*/0).ok());
  ASSERT_GT(proxy_.DeliverHeld(), 0);
  EXPECT_EQ(recorder_->TakeToken(SaveNowhere).value(), 0);
  EXPECT_EQ(Start(), 0);
}

TEST_F(EtcdRecorderTest, ATokenThatAnotherMayHaveTakenIsNotUsed) {
  Start();
  Stop(7);
  proxy_.Set(Proxy::Writes::kLoseOneAnswer);
  EXPECT_EQ(Start(), 0);
  EXPECT_EQ(Start(), 0);
}

TEST_F(EtcdRecorderTest, AReplacedProcessLeavesTheMarkAlone) {
  EtcdRecorder replaced(etcd_.endpoints(), "cluster", "memory-0", ++start_);
  ASSERT_TRUE(replaced.ReadMark(/*pair_id=*/1, /*last_run=*/0).ok());
  ASSERT_TRUE(replaced.TakeToken(SaveNowhere).ok());
  Start();
  Stop(7);
  replaced.Start([] { return 1000; }, NoRanges);
  replaced.Stop(8);
  EXPECT_EQ(Start(), 7);
}

TEST_F(EtcdRecorderTest, OtherFoldersOutdateOnlyTheRangesThatTheyHeld) {
  const auto run = [&](uint64_t pair_id, uint64_t end, const std::vector<RangeId>& held) {
    EtcdRecorder recorder(etcd_.endpoints(), "cluster", "memory-0", ++start_);
    EtcdRecorder::Past past = recorder.ReadMark(pair_id, /*last_run=*/0).value();
    EXPECT_TRUE(recorder.TakeToken(SaveNowhere).ok());
    recorder.Start([end] { return end; }, [held] { return held; });
    return std::tuple(past.durable_end, past.latest_end, past.outdated);
  };
  using Ranges = std::set<RangeId>;
  run(1, 100, {7, 8, 9});
  EXPECT_EQ(run(2, 200, {7}), std::tuple(100, 100, Ranges{}));
  EXPECT_EQ(run(3, 300, {8}), std::tuple(200, 200, Ranges{}));
  EXPECT_EQ(run(1, 400, {9}), std::tuple(100, 300, Ranges{7, 8}));
  EXPECT_EQ(run(1, 500, {}), std::tuple(400, 400, Ranges{}));

  std::vector<RangeId> many(1000);
  std::iota(many.begin(), many.end(), 1);
  EXPECT_EQ(run(2, 600, many), std::tuple(200, 500, Ranges{8, 9}));
  EXPECT_EQ(run(1, 700, {}), std::tuple(600, 600, Ranges{}));
}

TEST_F(EtcdRecorderTest, OnlyACopyOfTheSameFoldersMakesThemMissARun) {
  Disk disk;
  EXPECT_FALSE(MissedRun(disk));
  Disk copy = disk;
  Disk other{.pair_id = disk.pair_id - 1};
  EXPECT_TRUE(MissedRun(other));
  EXPECT_FALSE(MissedRun(copy));
  EXPECT_FALSE(MissedRun(other));
  EXPECT_TRUE(MissedRun(disk));
  EXPECT_FALSE(MissedRun(disk));
  EXPECT_TRUE(MissedRun(copy));
}

// etcd has no mark of the real folders, so they answer for the stand-in's.
TEST_F(EtcdRecorderTest, AStandInThatHeldNoRangeAgesNoFolders) {
  Disk stand_in{.pair_id = UINT64_MAX - 1};
  ASSERT_FALSE(StartOn(stand_in).value());
  JournalAndStop(/*held=*/{});
  Disk real;
  EXPECT_FALSE(MissedRun(real));
}

TEST_F(EtcdRecorderTest, AnInterruptedStartRaisesNoAlarmAndHidesNone) {
  const auto interrupt = [this](Disk& disk) {
    EtcdRecorder recorder(etcd_.endpoints(), "cluster", "memory-0", ++start_);
    ASSERT_TRUE(recorder.ReadMark(disk.pair_id, disk.run).ok());
    const auto save_and_fail = [&disk](uint64_t run) {
      disk.run = run;
      return absl::InternalError("the power fails");
    };
    EXPECT_FALSE(recorder.TakeToken(save_and_fail).ok());
  };
  Disk disk;
  EXPECT_FALSE(MissedRun(disk));
  interrupt(disk);
  EXPECT_FALSE(MissedRun(disk));
  Disk copy = disk;
  interrupt(disk);
  EXPECT_FALSE(MissedRun(copy));
  EXPECT_TRUE(MissedRun(disk));
}

TEST_F(EtcdRecorderTest, ARunIsNumberedOnceThereIsRoom) {
  Disk disk;
  EXPECT_FALSE(MissedRun(disk));
  disk.full = true;
  Disk copy = disk;
  EXPECT_FALSE(MissedRun(disk));
  EXPECT_FALSE(StartOn(disk).value());
  disk.full = false;
  JournalAndStop();
  EXPECT_TRUE(absl::IsResourceExhausted(StartOn(copy).status()));
  EXPECT_FALSE(MissedRun(disk));
}

TEST_F(EtcdRecorderTest, AStartWaitsForEtcdAsLongAsItIsTold) {
  EtcdRecorder recorder(proxy_.endpoints(), "cluster", "memory-0", 1, /*patience=*/1h);
  ASSERT_TRUE(recorder.ReadMark(/*pair_id=*/1, /*last_run=*/0).ok());
  proxy_.Set(Proxy::Writes::kAreHeld);
  const std::jthread election([this] {
    std::this_thread::sleep_for(6s);
    proxy_.Set(Proxy::Writes::kPass);
  });
  EXPECT_EQ(recorder.TakeToken(SaveNowhere).status(), absl::OkStatus());
}

TEST_F(EtcdRecorderTest, AnEtcdThatDoesNotAnswerIsNotTakenForAMissingMark) {
  etcd_.Kill();
  EXPECT_FALSE(EtcdRecorder(etcd_.endpoints(), "cluster", "memory-0", 1, /*patience=*/1s)
                   .ReadMark(/*pair_id=*/1, /*last_run=*/0)
                   .ok());
}

}  // namespace
}  // namespace weir::node
