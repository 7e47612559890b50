#include "replica/disk_gate.h"

#include <gtest/gtest.h>

#include "rpc/test_loop.h"

namespace weir::replica {
namespace {

// Commits only when told to.
class HeldJournal final : public journal::Journal {
 public:
  void Append(const journal::Entry& /*entry*/, std::shared_ptr<const void> /*owner*/) override {}
  void WhenDurable(absl::AnyInvocable<void(bool)> done) override { done_ = std::move(done); }
  journal::Offset end() const override { return 0; }
  journal::Offset durable_end() override { return 0; }
  void Trim(journal::Offset /*offset*/) override {}
  void Fit(uint64_t /*bytes*/, uint64_t /*busy_bytes*/) override {}
  bool wants_room() const override { return false; }
  void StopWaitingForRoom() override {}
  double expansion() const override { return 1; }
  uint64_t disk_bytes() const override { return 0; }
  absl::Status failure() const override { return absl::OkStatus(); }

  void Commit() { std::exchange(done_, nullptr)(true); }

 private:
  absl::AnyInvocable<void(bool)> done_;
};

class DiskGateTest : public testing::Test {
 protected:
  DiskGateTest() {
    gate_.PassMerge([this] { passed_ += "m"; });
    gate_.PassFlush([this] { passed_ += "f"; });
  }

  void CommitAfter(Duration delay) {
    loop_.RunFor(delay);
    journal_.Commit();
    loop_.RunFor(1ms);
  }

  rpc::TestLoop loop_;
  HeldJournal journal_;
  DiskGate gate_{loop_, journal_};
  std::string passed_;
};

TEST_F(DiskGateTest, AQuickCommitLetsAllStepsGo) {
  CommitAfter(1ms);
  EXPECT_EQ(passed_, "fm");
}

TEST_F(DiskGateTest, LaterStepsWaitOnlyOnceACommitIsOverdue) {
  CommitAfter(1ms);
  gate_.PassMerge([this] { passed_ += "n"; });
  loop_.RunFor(20ms);
  gate_.PassMerge([this] { passed_ += "o"; });
  EXPECT_EQ(passed_, "fmn");
}

TEST_F(DiskGateTest, ASlowCommitLetsOneFlushGoAfterAPause) {
  CommitAfter(20ms);
  EXPECT_EQ(passed_, "");
  loop_.RunFor(1s);
  EXPECT_EQ(passed_, "f");
}

TEST_F(DiskGateTest, AnOpenGateDoesNotWaitForTheJournal) {
  gate_.SetOpen(true);
  gate_.PassMerge([this] { passed_ += "n"; });
  EXPECT_EQ(passed_, "fmn");
}

}  // namespace
}  // namespace weir::replica
