// What becomes of calls whose replies come slowly.

#include "client/test_cluster.h"

namespace weir::client::test {
namespace {

// Sends 16 KiB every 64 ms, while `flows` is set.
class SlowStream final : public io::Stream {
 public:
  SlowStream(io::Loop& loop, std::unique_ptr<io::Stream> inner, const bool& flows)
      : inner_(std::move(inner)), flows_(flows), timer_(loop, [this] { Send(); }) {}

  void Start(Receiver& receiver) override {
    inner_->Start(receiver);
    Send();
  }
  Buffer& Output() override { return output_; }
  size_t unsent() const override { return output_.size(); }
  void Pause(bool paused) override { inner_->Pause(paused); }
  bool ever_connected() const override { return true; }

 private:
  void Send() {
    const std::string_view part = output_.view().substr(0, flows_ ? 16 * kKiB : 0);
    if (!part.empty()) {
      inner_->Output().Append(part);
      output_.Consume(part.size());
    }
    timer_.After(64ms);
  }

  std::unique_ptr<io::Stream> inner_;
  const bool& flows_;
  Buffer output_;
  io::Timer timer_;
};

struct SlowLink : testing::Test, TestCluster {
  SlowLink() : TestCluster(1, {"a"}) {
    loop.listeners["a"] = [this, accept = loop.listeners["a"]](auto stream) {
      accept(std::make_unique<SlowStream>(loop, std::move(stream), flows));
    };
    for (const char* key : {"k1", "k2"}) data[key] = std::string(kValueSizeMax, 'v');
    Await(Get("small"));
  }

  bool flows = true;
};

TEST_F(SlowLink, AReadWaitsForItsLargeReplyAndSoDoThoseBehindIt) {
  const Answer& scan = Scan({});
  loop.RunFor(1s);
  EXPECT_EQ(Await(Get("small")), kOk);
  EXPECT_EQ(Await(scan), kOk);
  EXPECT_EQ(scan.rows.size(), 2);
  EXPECT_GT(scan.wait, 8s);
}

TEST_F(SlowLink, AReadEndsThreeSecondsAfterItsReplyHasStalled) {
  const Answer& get = Get("k1");
  loop.RunFor(2s);
  flows = false;
  EXPECT_EQ(Await(get), kBusy);
  EXPECT_LT(get.wait, 5200ms);
}

}  // namespace
}  // namespace weir::client::test
