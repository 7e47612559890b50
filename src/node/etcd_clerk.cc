#include "node/etcd_clerk.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "control/registry.h"

namespace weir::node {
namespace {

constexpr Duration kTick = 500ms;
constexpr uint64_t kTicksPerMark = 4;
constexpr int kMarkVersion = 1;

}  // namespace

EtcdClerk::EtcdClerk(const control::EtcdEndpoints& etcd_endpoints, std::string cluster_id,
                     const std::string& node_name)
    : etcd_(etcd_endpoints),
      cluster_id_(std::move(cluster_id)),
      key_(control::kKeyPrefix + "journals/" + node_name) {}

uint64_t EtcdClerk::ReadMark() {
  const auto entry = etcd_.Get(key_);
  if (!entry.ok()) spdlog::warn("etcd does not answer, so an old disk would not be noticed");
  if (!entry.ok() || !entry->value) return 0;
  auto mark = nlohmann::json::parse(*entry->value, nullptr, /*allow_exceptions=*/false);
  if (mark.is_object() && mark["version"] == kMarkVersion && mark["cluster"] == cluster_id_ &&
      mark["durable_end"].is_number_unsigned()) {
    marked_ = mark["durable_end"];
  }
  return marked_;
}

void EtcdClerk::Start(std::function<uint64_t()> journal_durable_end) {
  journal_durable_end_ = std::move(journal_durable_end);
  thread_ = std::thread(&EtcdClerk::Run, this);
}

void EtcdClerk::Stop() {
  if (!thread_.joinable()) return;
  stop_.Open();
  thread_.join();
}

std::string EtcdClerk::AddressOf(const std::string& node_name) {
  addresses_wanted_ = true;
  return directory_.AddressOf(node_name);
}

void EtcdClerk::Run() {
  // At once too, as etcd may be away by the time that they are needed.
  ReadAddresses();
  for (uint64_t tick = 1; !stop_.WaitFor(kTick); ++tick) {
    if (addresses_wanted_.exchange(false)) ReadAddresses();
    if (tick % kTicksPerMark == 0) LeaveMark();
  }
  if (etcd_answers_) LeaveMark();
}

void EtcdClerk::LeaveMark() {
  const uint64_t durable_end = journal_durable_end_();
  if (durable_end == marked_) return;
  const nlohmann::json mark = {
      {"version", kMarkVersion}, {"cluster", cluster_id_}, {"durable_end", durable_end}};
  const control::Etcd::Entry change{key_, mark.dump()};
  etcd_answers_ = etcd_.Commit({}, {&change, 1}).ok();
  if (etcd_answers_) marked_ = durable_end;
}

void EtcdClerk::ReadAddresses() {
  const auto state = control::ReadState(etcd_, control::MemberKey(""));
  if (!state.ok()) return;
  for (const auto& [name, member] : state->members) directory_.SetAddress(name, member.address);
}

}  // namespace weir::node
