// A queue pair and a verb server on two threads, over loopback, with a disk that takes no time.

#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include <ctime>

#include "common/base/check.h"
#include "common/io/loop/loop_thread.h"
#include "common/io/net/listener.h"
#include "protocol/pool/verb_server.h"

namespace weir::pool {
namespace {

constexpr size_t kRecordSize = 400;
constexpr size_t kSegmentSize = 64 * kKiB;

class MemoryNode {
 public:
  explicit MemoryNode(Duration latency) {
    thread_.Call([&] {
      io::EventLoop& loop = thread_.loop();
      server_ = VerbServer::Create(loop, *regions_, [](auto done) { done(true); }, [] {}, latency);
      listener_ = *io::Listener::Open(loop, "127.0.0.1:0", {}, [this](const auto&) {
        return io::Listener::Destination{
            &thread_.loop(), [this](auto stream) { server_->Accept(std::move(stream)); }};
      });
    });
  }
  ~MemoryNode() { thread_.Stop(); }

  io::Endpoint endpoint() const {
    return {fmt::format("127.0.0.1:{}", listener_->port()), io::Service::kVerbs};
  }

  Handle AddSegment() {
    auto region = std::make_shared<Region>();
    region->block = arena_->Allocate(kSegmentSize, Arena::Use::kLog);
    return regions_->Register(std::move(region));
  }

  double CpuNanoseconds() {
    timespec time = {};
    thread_.Call([&] { clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time); });
    return time.tv_sec * 1e9 + time.tv_nsec;
  }

 private:
  std::unique_ptr<Arena> arena_ = Arena::Create({});
  std::unique_ptr<Regions> regions_ = Regions::Create(1);
  io::LoopThread thread_{"verbs"};
  std::unique_ptr<VerbServer> server_;
  std::unique_ptr<io::Listener> listener_;
};

struct Tally final : QueuePair::Listener {
  void OnCompletion(const Completion& completion) override {
    WEIR_CHECK(completion.status == VerbStatus::kOk);
    ++count;
  }
  void OnBroken() override { WEIR_CHECK(false); }
  size_t count = 0;
};

// One turn of an owner: a WRITE, perhaps a FLUSH, and an empty READ for each range. The CPU time is
// the owner's. Both sides' figures include their system calls.
void RoundTrip(benchmark::State& state) {
  MemoryNode node(state.range(1) * 1us);
  std::vector<Handle> handles(state.range(0));
  for (Handle& handle : handles) handle = node.AddSegment();
  const auto loop = io::EventLoop::Create();
  Tally tally;
  const auto pair = ConnectQueuePair(*loop, node.endpoint(), tally);
  const std::string record(kRecordSize, 'r');
  const bool flush = state.range(2) != 0;
  size_t posted = 0;
  size_t offset = 0;
  for ([[maybe_unused]] auto iteration : state) {
    for (const Handle handle : handles) {
      pair->Write(handle, offset, record, {});
      if (flush) pair->Flush();
      pair->Read(handle, 0, 0, {});
    }
    offset = (offset + kRecordSize) % (kSegmentSize - kRecordSize);
    for (posted += (flush ? 3 : 2) * handles.size(); tally.count < posted;) loop->Turn(1s);
  }
  state.counters["node_ns_per_verb"] = node.CpuNanoseconds() / posted;
  state.SetItemsProcessed(posted);
}
BENCHMARK(RoundTrip)
    ->ArgNames({"ranges", "latency_us", "flush"})
    ->ArgsProduct({{1, 16, 256}, {0, 2, 50}, {0, 1}});

}  // namespace
}  // namespace weir::pool
