#pragma once

// The stage for exact sequences of faults that random seeds reach too rarely. There is no planner
// and no etcd, so a compute node knows only the routes that it hears from its peers.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "client/router.h"
#include "common/base/check.h"
#include "common/rpc/caller.h"
#include "compute/owner/replication/replicator.h"
#include "memory/replica/replica.h"
#include "testing/sim/world/nodes.h"

namespace weir::sim {

using Names = std::vector<std::string>;

inline const Names kFirstSet = {"memory-0", "memory-1", "memory-2"};
inline const Names kSecondSet = {"memory-3", "memory-4", "memory-5"};

// One compute node of one lane, which serves one range on the first three memory nodes. Any other
// compute node is down at first.
class Scene {
 public:
  static Settings SettingsFor(size_t memory_count, bool ack_disk, size_t compute_count) {
    return {.compute_count = compute_count,
            .compute_lanes = 1,
            .memory_count = memory_count,
            .memory_lanes = 1,
            .lease_timeout = 20ms,
            .owner = {.ack_disk = ack_disk},
            .replica = {.ack_disk = ack_disk, .memtable_size = 16 * kKiB, .journal_size = kMiB},
            .arena = {.budget = kMiB, .log_budget = 512 * kKiB, .poison = true}};
  }

  explicit Scene(size_t memory_count, bool ack_disk = true, size_t compute_count = 1)
      : Scene(SettingsFor(memory_count, ack_disk, compute_count)) {}
  explicit Scene(const Settings& settings) : settings_(settings) {
    for (const auto& node : cluster_.memories) {
      node->set_watch([] {});
      node->MakeEtcdReliable();
      node->Start();
    }
    for (const auto& node : cluster_.computes) {
      node->set_watch([](uint32_t /*lane*/, const owner::Replicator& /*log*/) {});
    }
    StartCompute();
    first = Call(wire::Take{.range = {.id = 1, .replicas = kFirstSet}, .found = true}).value();
    // A new range is served a little before its replicas have left quarantine.
    while (!Votes(0, 1) || !Votes(1, 1) || !Votes(2, 1)) Pass(100us);
  }
  ~Scene() { process_.Stop(); }

  Network& network() { return network_; }
  ComputeNode& compute(size_t index = 0) { return *cluster_.computes[index]; }
  MemoryNode& memory(size_t index) { return *cluster_.memories[index]; }

  void StartCompute(size_t index = 0) {
    compute(index).Start();
    for (const auto& node : cluster_.memories) {
      compute(index).directory()->SetAddress(node->name(), node->name());
      compute(index).directory()->AddMemoryNode(node->name());
    }
  }

  // The new process knows no route, and the new client has no write to send again.
  void RestartComputeAndClient() {
    compute().Kill();
    store_ = NewClient();
    StartCompute();
  }

  void StopCleanly(size_t index) {
    Await<bool>([&](auto& /*answer*/, bool& answered) {
      memory(index).StopCleanly([&] { answered = true; });
    });
  }

  // Nothing tells the node that these are not its latest.
  void RestartOn(size_t index, MemoryNode::Disks disks) {
    memory(index).Kill();
    memory(index).ReplaceDisks(std::move(disks));
    memory(index).ForgetJournalMark();
    memory(index).Start();
  }

  Duration now() const { return world_.now(); }

  // For `length`, from `delay` on.
  void Freeze(size_t index, Duration delay, Duration length) {
    world_.At(now() + delay, [this, index, length] {
      for (Thread* thread : memory(index).process()->threads()) thread->StallUntil(now() + length);
    });
  }

  void After(Duration delay, Task task) { world_.After(delay, std::move(task)); }

  void CutOffFromCompute(size_t index, Duration length) {
    network_.Cut(compute().host(), memory(index).host(), now() + length);
  }

  void CutOff(Node& from, Node& to, Duration length) {
    network_.Cut(from.host(), to.host(), now() + length);
  }
  void CutOffSecondCompute(size_t index, Duration length) {
    network_.Cut(compute(1).host(), memory(index).host(), now() + length);
  }

  void HoldAnswersToSecondCompute(size_t index, Duration length) {
    network_.Cut(memory(index).host(), compute(1).host(), now() + length);
  }

  void ResetConnections(size_t index) { network_.Reset(memory(index).host(), /*odds=*/1); }

  void Pass(Duration time) { world_.RunUntil(world_.now() + time); }

  template <class Request>
  std::optional<typename Request::Reply> Call(const Request& request) {
    return Await<typename Request::Reply>([&](auto& answer, bool& answered) {
      lane_.Reset();  // The node may have restarted.
      lane_.Call(request, [&](const auto& result) {
        if (result.ok()) answer = result.reply;
        answered = true;
      });
    });
  }

  // Does not wait. `code` must outlive the answer.
  template <class Request>
  void BeginCall(const Request& request, std::optional<rpc::Code>& code) {
    loop_.Post([this, request, &code] {
      lane_.Call(request, [&code](const auto& result) { code = result.code; });
    });
  }

  template <class Request, class Callback>
  void BeginCall(const Request& request, const Callback& done) {
    loop_.Post([this, request, done] { lane_.Call(request, done); });
  }

  // Does not wait.
  template <class Request = wire::Take>
  void TellSecondCompute(const Request& request) {
    loop_.Post([this, request] { second_lane_.Call(request, [](const auto& /*result*/) {}); });
  }

  std::string OpenSnapshot() {
    return *Await<std::string>([&](auto& answer, bool& answered) {
      store_->OpenSnapshot({}, [&](const Status& /*status*/, std::string_view id) {
        answer = id;
        answered = true;
      });
    });
  }

  Status::Code CloseSnapshot(std::string_view id) {
    return *Await<Status::Code>([&](auto& answer, bool& answered) {
      store_->CloseSnapshot(id, [&](const Status& status) {
        answer = status.code;
        answered = true;
      });
    });
  }

  template <class Request>
  std::optional<typename Request::Reply> CallMemory(size_t index, const Request& request) {
    rpc::Caller caller(loop_, {memory(index).name(), io::Service::kReplica});
    return Await<typename Request::Reply>([&](auto& answer, bool& answered) {
      caller.Call(request, [&](const auto& result) {
        if (result.ok()) answer = result.reply;
        answered = true;
      });
    });
  }

  template <class Request = wire::ReadRows>
  rpc::Code AskMemory(size_t index, const Request& request) {
    rpc::Caller caller(loop_, {memory(index).name(), io::Service::kReplica});
    return *Await<rpc::Code>([&](auto& answer, bool& answered) {
      caller.Call(request, [&](const auto& result) {
        answer = result.code;
        answered = true;
      });
    });
  }

  void Put(std::string_view key, std::string_view value) {
    const auto status = Await<Status>([&](auto& answer, bool& answered) {
      store_->Put(key, value, [&](const Status& result) {
        answer = result;
        answered = true;
      });
    });
    ASSERT_TRUE(status.value().ok());
  }

  // By a new client, which never tells the owner that it has its answer.
  // The views in `outcomes` do not last.
  Status::Code Write(const std::vector<Operation>& steps,
                     std::vector<Outcome>* outcomes = nullptr) {
    Store& store = *one_off_clients_.emplace_back(NewClient());
    return *Await<Status::Code>([&](auto& answer, bool& answered) {
      store.Transact(steps, [&](Status status, std::span<const Outcome> got) {
        if (outcomes != nullptr) outcomes->assign(got.begin(), got.end());
        answer = status.code;
        answered = true;
      });
    });
  }

  // Sends them all at once. Returns the indexes of those that succeed, in the order of the answers.
  std::vector<size_t> WriteEach(const std::vector<Operation>& steps) {
    size_t left = steps.size();
    return *Await<std::vector<size_t>>([&](auto& answer, bool& answered) {
      answer.emplace();
      for (size_t index = 0; index < steps.size(); ++index) {
        store_->Transact({&steps[index], 1}, [&, index](Status status, auto /*outcomes*/) {
          if (status.ok()) answer->push_back(index);
          answered = --left == 0;
        });
      }
    });
  }

  void BeginPut(const std::string& key, const std::string& value) {
    loop_.Post([=, this] { store_->Put(key, value, [](const Status& /*result*/) {}); });
  }

  void UseClient(size_t index, std::function<void(Store&)> use) {
    while (one_off_clients_.size() <= index) one_off_clients_.push_back(NewClient());
    loop_.Post([this, index, use = std::move(use)] { use(*one_off_clients_[index]); });
  }

  // The value, or else what went wrong.
  std::string Get(std::string_view key) {
    return *Await<std::string>([&](auto& answer, bool& answered) {
      store_->Get(key, [&](const Status& status, Value value) {
        answer = status.ok() ? value.value_or("no value") : status.message;
        answered = true;
      });
    });
  }

  // Asks a few times, as a planner would.
  bool Take(const Route& route) {
    for (int count = 0; count < 5; ++count) {
      if (Call(wire::Take{route.range, route.epoch})) return true;
    }
    return false;
  }

  // Also frees the copies on the first set, where it can.
  void MoveToSecondSet(RangeId range) {
    ASSERT_TRUE(Call(wire::Reconfigure{range, kFirstSet, kSecondSet}));
    Pass(3s);
    for (const std::string& node : kFirstSet) ASSERT_TRUE(Call(wire::Evict{range, node}));
    Pass(1s);
  }

  // Seals a range from "m", with that value for "x", on the second set, which then stops. So no
  // join buries its copies.
  Route SealAndStop(std::string_view value) {
    Route upper = Call(wire::Split{"m"}).value();
    MoveToSecondSet(upper.range.id);
    upper.range.replicas = kSecondSet;
    Put("x", value);
    for (const size_t index : {0, 1, 2}) Freeze(index, 0s, 1s);
    EXPECT_TRUE(Call(wire::Join{upper.range.id}));
    Pass(500ms);
    for (const size_t index : {3, 4, 5}) memory(index).Kill();
    return upper;
  }

  bool Holds(size_t index, RangeId range) {
    replica::Replica* replica = memory(index).service()->Find(range);
    return replica != nullptr && replica->contents() != nullptr;
  }

  // By its own word.
  bool Votes(size_t index, RangeId range) {
    return Holds(index, range) &&
           memory(index).service()->Find(range)->standing() == wire::Standing::kVoter;
  }

  Route first;

 private:
  std::unique_ptr<Store> NewClient() { return client::MakeRouter(loop_, {"compute-0"}); }

  template <class Answer, class Ask>
  std::optional<Answer> Await(Ask ask) {
    std::optional<Answer> answer;
    bool answered = false;
    loop_.Post([&] { ask(answer, answered); });
    for (const Duration deadline = world_.now() + 60s; !answered; Pass(1ms)) {
      WEIR_CHECK(world_.now() < deadline);
    }
    return answer;
  }

  World world_{/*seed=*/1, Trace::kNothing};
  const Settings settings_;
  Network network_{world_, settings_.physics};
  Cluster cluster_{network_, settings_};
  Host host_{"operator", world_, settings_.physics};
  Process process_{network_, host_};
  Loop& loop_ = process_.AddLoop();
  rpc::Caller lane_{loop_, {"compute-0", io::Service::kOwner}};
  rpc::Caller second_lane_{loop_, {"compute-1", io::Service::kOwner}};
  std::unique_ptr<Store> store_ = NewClient();
  std::vector<std::unique_ptr<Store>> one_off_clients_;
};

class Scenario : public testing::Test {
 protected:
  Scenario() { spdlog::set_level(spdlog::level::off); }
  ~Scenario() override { spdlog::set_level(spdlog::level::info); }
};

}  // namespace weir::sim
