#include "memory/replica/repair/repair.h"

#include <fmt/core.h>

#include "common/base/counter.h"
#include "common/io/disk/file_error.h"

namespace weir::replica {
namespace {

constexpr Duration kBackoffMin = 5ms;
constexpr Duration kBackoffMax = 2s;
// No step counts as free, as it may have passed over as many dead keys.
constexpr uint64_t kStepSizeMin = 64 * kKiB;

Counter fetched("weir_replica_repair_fetched_bytes_total", "Bytes that repairs got from peers");

}  // namespace

template <class Step>
auto Repair::Resume(Step step) {
  return lifetime_.Guard([this, step = std::move(step)](auto&&... results) mutable {
    const std::lock_guard lock(replica_);
    if (replica_.Outdated(rebuilding_)) return Finish();
    step(std::forward<decltype(results)>(results)...);
  });
}

template <class Add, class Step>
void Repair::Feed(Add add, Step otherwise) {
  context_.offloader.Run(
      context_.node.environment.mergers,
      [rebuild = rebuilding_.rebuild, add = std::move(add)] { return add(*rebuild); },
      Resume([this, otherwise = std::move(otherwise)](const absl::StatusOr<uint64_t>& bytes) {
        if (absl::IsDataLoss(bytes.status())) return otherwise();
        if (io::IsShortage(bytes.status())) {
          replica_.SetRepairObstacle(absl::IsResourceExhausted(bytes.status())
                                         ? "the disk has no room for the repair"
                                         : std::string(bytes.status().message()));
          return next_step_.After(kBackoffMax, Resume([this] { Finish(); }));
        }
        if (!bytes.ok()) {
          replica_.Fail(bytes.status());
          return Finish();
        }
        idle_ = false;
        backoff_ = {};
        replica_.SetRepairObstacle("");
        next_step_.AfterBytes(std::max(*bytes, kStepSizeMin), Resume([this] { Next(); }));
      }));
}

Repair::Repair(JobContext& context, Replica& replica, Replica::Rebuilding rebuilding, Task done)
    : context_(context),
      replica_(replica),
      rebuilding_(std::move(rebuilding)),
      done_(std::move(done)),
      next_step_(context) {
  next_step_.After({}, Resume([this] { Next(); }));
}

void Repair::Next() {
  if (rebuilding_.rebuild->rest()) {
    damaged_peers_.clear();
    replica_.contents()->tree().Refresh(*rebuilding_.rebuild);
    return Feed([](store::Rebuild& rebuild) { return rebuild.AddOwn(); }, [this] { AskPeer(0); });
  }
  replica_.EndRebuild(rebuilding_);
  Finish();
}

void Repair::AskPeer(size_t index) {
  const Environment& environment = context_.node.environment;
  const log::RangeState& state = replica_.contents()->state();
  const store::SalvageQuery& rest = *rebuilding_.rebuild->rest();
  std::vector<std::string> peers = state.range.replicas;
  std::erase(peers, environment.name);
  if (index >= peers.size()) {
    return Wait(fmt::format(damaged_peers_.size() >= peers.size()
                                ? fmt::runtime("every copy is damaged at the key {}")
                                : fmt::runtime("no peer can supply the keys from {} yet"),
                            Printable(rest.interval.start)));
  }
  const std::string address = environment.address_of(peers[index]);
  if (address.empty()) return AskPeer(index + 1);
  const wire::FetchRows request{replica_.id(), state.history,        rest.version_max,
                                rest.interval, rest.retention.floor, rest.retention.pins};
  const auto pass_over = [this, index, peer = peers[index]] {
    damaged_peers_.push_back(peer);
    AskPeer(index + 1);
  };
  context_.sources.Call(
      peers[index], address, request,
      Resume([this, index, pass_over](const rpc::Result<wire::FetchRows::Reply>& result) {
        if (result.code == rpc::Code::kDamaged) return pass_over();
        if (!result.ok()) return AskPeer(index + 1);
        replica_.ShareCredence(result.reply.credence);
        fetched.Add(result.reply.salvage.size());
        Feed([salvage = std::string(result.reply.salvage), position = result.reply.position](
                 store::Rebuild& rebuild) { return rebuild.Add(salvage, position); },
             pass_over);
      }));
}

void Repair::Wait(std::string obstacle) {
  if (!std::exchange(idle_, true)) context_.node.wake_job_scheduler();
  replica_.SetRepairObstacle(std::move(obstacle), damaged_peers_);
  backoff_ = std::clamp(2 * backoff_, kBackoffMin, kBackoffMax);
  next_step_.After(backoff_, Resume([this] { Next(); }));
}

void Repair::Finish() {
  replica_.SetRepairObstacle("");
  std::exchange(done_, nullptr)();
}

}  // namespace weir::replica
