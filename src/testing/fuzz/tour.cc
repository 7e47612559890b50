#include "testing/fuzz/tour.h"

#include "client/router.h"
#include "common/base/check.h"
#include "common/rpc/caller.h"
#include "protocol/wire/replica_calls.h"
#include "testing/fuzz/target.h"
#include "testing/sim/world/nodes.h"

namespace weir::fuzz {
namespace {

constexpr RangeId kFirstRange = 7;
constexpr Duration kStepPatience = 100ms;
constexpr uint64_t kEventCountMax = 2'000'000;
constexpr size_t kLengthSize = sizeof(uint32_t);

// Hands its receiver whole frames, one at a time and tampered with.
class TappedStream final : public io::Stream, io::Stream::Receiver {
 public:
  TappedStream(std::unique_ptr<io::Stream> inner, Passage passage, const Tamper& tamper)
      : inner_(std::move(inner)), passage_(passage), tamper_(tamper) {}

  void Start(io::Stream::Receiver& receiver) override {
    receiver_ = &receiver;
    inner_->Start(*this);
  }
  Buffer& Output() override { return inner_->Output(); }
  size_t unsent() const override { return inner_->unsent(); }
  void Pause(bool paused) override { inner_->Pause(paused); }
  bool ever_connected() const override { return inner_->ever_connected(); }

 private:
  size_t OnData(std::string_view bytes) override {
    const auto alive = lifetime_.watch();
    size_t used = 0;
    while (!alive.expired() && bytes.size() - used >= kLengthSize) {
      const size_t size = Load<uint32_t>(bytes.data() + used);
      if (size > bytes.size() - used - kLengthSize) break;
      std::string frame(bytes.substr(used + kLengthSize, size));
      tamper_(passage_, frame);
      frame.insert(0, Encoded(Fixed64(frame.size())), 0, kLengthSize);
      if (receiver_->OnData(Exact(frame).view()) == 0) break;
      used += kLengthSize + size;
    }
    return used;
  }
  void OnDrained() override { receiver_->OnDrained(); }
  void OnClose(const absl::Status& reason) override { receiver_->OnClose(reason); }

  const std::unique_ptr<io::Stream> inner_;
  const Passage passage_;
  const Tamper& tamper_;
  io::Stream::Receiver* receiver_ = nullptr;
  Lifetime lifetime_;
};

sim::Settings SmallCluster() {
  return {.physics = {.disk_delay = 200us, .lateness = 1ms},
          .compute_count = 2,
          .compute_lanes = 1,
          .memory_count = 4,
          .memory_lanes = 1,
          .lease_timeout = 20ms,
          .replica = {.memtable_size = kKiB, .journal_size = kMiB, .scrub_period = 1s},
          .arena = {.budget = 2 * kMiB, .log_budget = kMiB}};
}

class Guide {
 public:
  explicit Guide(Tamper tamper) : tamper_(std::move(tamper)) {
    network_.set_tap([this](auto stream, io::Service service, bool accepted) {
      return std::make_unique<TappedStream>(std::move(stream), Passage{service, accepted}, tamper_);
    });
    for (const auto& node : cluster_.memories) {
      node->set_watch([] {});
      node->Start();
    }
    for (const auto& node : cluster_.computes) Start(*node);
  }
  ~Guide() { process_.Stop(); }

  TourReport Run() {
    const std::vector<std::string> first = {"memory-0", "memory-1", "memory-2"};
    Route lower{{kFirstRange, {}, first}};
    Route upper;
    Call("found", computes_[0], wire::Take{.range = lower.range, .found = true}, &lower);
    Write();
    Call("split", computes_[0], wire::Split{"m"}, &upper);
    Call("move", computes_[1], wire::Take{upper.range, upper.epoch}, &upper);
    Read();
    Snapshot();

    const std::vector<std::string> second = {"memory-0", "memory-1", "memory-3"};
    Call("regroup", computes_[0], wire::Reconfigure{kFirstRange, first, second});
    Wait(20ms);
    Call("evict", computes_[0], wire::Evict{kFirstRange, "memory-2"});
    Call("report", computes_[0], wire::Report{});
    Call("inventory", memory_, wire::Inventory{});
    Call("inventory of keys", memory_, wire::Inventory{{Bounds{"a", "m"}}});
    Call("middle key", memory_, wire::MiddleKey{kFirstRange});
    Call("take back", computes_[0], wire::Take{upper.range, upper.epoch});
    Wait(5ms);
    Call("join", computes_[0], wire::Join{upper.range.id});
    Write();

    cluster_.memories[1]->CutPower();
    cluster_.memories[1]->ReplaceDisks(WithoutSortedFiles(*cluster_.memories[1]));
    cluster_.memories[1]->Start();
    Wait(60ms);
    cluster_.computes[0]->Kill();
    Wait(10ms);
    Start(*cluster_.computes[0]);
    Read();
    ServeNewClient();
    return report_;
  }

 private:
  static sim::MemoryNode::Disks WithoutSortedFiles(sim::MemoryNode& node) {
    sim::MemoryNode::Disks disks = node.CopyDisks();
    for (const auto names = disks[0]->List().value(); const std::string& name : names) {
      if (name.starts_with("sorted-")) disks[0]->Remove(name).IgnoreError();
    }
    return disks;
  }

  void Start(sim::ComputeNode& node) {
    node.set_watch([](uint32_t /*lane*/, const owner::Replicator& /*log*/) {});
    node.Start();
    for (const auto& memory : cluster_.memories) {
      node.directory()->SetAddress(memory->name(), memory->name());
      node.directory()->AddMemoryNode(memory->name());
    }
  }

  void Wait(Duration length) {
    world_.RunUntil(world_.now() + length);
    WEIR_CHECK(!world_.failed());
    WEIR_CHECK(world_.event_count() < kEventCountMax);
  }

  // `begin` gets a callback for whether all went well. That may come late, or never.
  template <class Begin>
  bool Step(const std::string& name, const Begin& begin, Duration patience = kStepPatience) {
    const auto outcome = std::make_shared<std::optional<bool>>();
    loop_.Post([begin, outcome] { begin([outcome](bool ok) { *outcome = ok; }); });
    for (const Duration end = world_.now() + patience; !*outcome && world_.now() < end;) Wait(1ms);
    if (*outcome != true && report_.failed_step.empty()) report_.failed_step = name;
    return *outcome == true;
  }

  template <class Request>
  void Call(const std::string& name, rpc::Caller& caller, Request request, Route* route = nullptr) {
    Step(name, [&caller, request, route](const auto& done) {
      caller.Call(request, [=](const auto& result) {
        if constexpr (std::same_as<typename Request::Reply, Route>) {
          if (result.ok() && route != nullptr) *route = result.reply;
        }
        done(result.ok());
      });
    });
  }

  static std::string ValueOf(std::string_view key) { return std::string(key).append(200, '.'); }

  void Judge(const std::string& name, std::string_view key, Value value) {
    if (value && value != ValueOf(key) && report_.wrong_step.empty()) report_.wrong_step = name;
  }

  void Write() {
    for (const char* key : {"a", "b", "c", "n", "o", "p"}) {
      Step("put", [=, this](const auto& done) {
        store_->Put(key, ValueOf(key), [done](Status status) { done(status.ok()); });
      });
    }
    Step("transact", [this](const auto& done) {
      const Operation steps[] = {
          {.key = "{g}a", .report = Operation::Report::kValue},
          {Operation::Kind::kErase, "{g}b", "", Operation::Condition::kAbsent}};
      store_->Transact(steps, [done](Status status, auto /*outcomes*/) { done(status.ok()); });
    });
  }

  void Scan(const ScanQuery& query) {
    Step("scan", [=, this](const auto& done) {
      store_->Scan(query, [this, done](Status status, std::span<const Row> rows) {
        for (const Row& row : rows) Judge("scan", row.key, row.value);
        done(status.ok() && rows.size() == 6);
      });
    });
  }

  void Read() {
    Step("get", [this](const auto& done) {
      store_->Get("a", [this, done](Status status, Value value) {
        Judge("get", "a", value);
        done(status.ok() && value);
      });
    });
    Step("multi-get", [this](const auto& done) {
      static constexpr std::string_view kKeys[] = {"b", "o"};
      store_->MultiGet(kKeys, [this, done](Status status, std::span<const Value> values) {
        for (size_t i = 0; i < values.size(); ++i) Judge("multi-get", kKeys[i], values[i]);
        done(status.ok());
      });
    });
    Scan({.reverse = true});
  }

  void Snapshot() {
    Step("open snapshot", [this](const auto& done) {
      store_->OpenSnapshot({}, [this, done](Status status, std::string_view id) {
        snapshot_ = id;
        done(status.ok());
      });
    });
    const std::string id = snapshot_;
    Scan({.snapshot = id});
    Step("close snapshot", [this](const auto& done) {
      store_->CloseSnapshot(snapshot_, [done](Status status) { done(status.ok()); });
    });
  }

  void ServeNewClient() {
    tamper_ = [](Passage /*passage*/, std::string& /*frame*/) {};
    const auto write_and_read = [this](const auto& done) {
      newcomer_->Put("q", ValueOf("q"), [this, done](Status written) {
        newcomer_->Get("q",
                       [=](Status, Value value) { done(written.ok() && value == ValueOf("q")); });
      });
    };
    for (int attempt = 0; attempt < 3 && !report_.recovered; ++attempt) {
      report_.recovered = Step("new client", write_and_read, 1s);
    }
  }

  Tamper tamper_;
  TourReport report_;
  std::string snapshot_;
  sim::World world_{1, sim::Trace::kNothing};
  const sim::Settings settings_ = SmallCluster();
  sim::Network network_{world_, settings_.physics};
  sim::Cluster cluster_{network_, settings_};
  sim::Host host_{"guide", world_, settings_.physics};
  sim::Process process_{network_, host_};
  sim::Loop& loop_ = process_.AddLoop();
  rpc::Caller computes_[2] = {{loop_, {"compute-0"}}, {loop_, {"compute-1"}}};
  rpc::Caller memory_{loop_, {"memory-0", io::Service::kReplica}};
  const std::unique_ptr<Store> store_ = client::MakeRouter(loop_, {"compute-0", "compute-1"});
  const std::unique_ptr<Store> newcomer_ = client::MakeRouter(loop_, {"compute-1", "compute-0"});
};

}  // namespace

TourReport Tour(Tamper tamper) { return Guide(std::move(tamper)).Run(); }

}  // namespace weir::fuzz
