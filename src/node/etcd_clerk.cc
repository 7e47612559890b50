#include "node/etcd_clerk.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/clock.h"
#include "control/registry.h"

namespace weir::node {
namespace {

constexpr Duration kTick = 500ms;
constexpr uint64_t kTicksPerMark = 4;
constexpr int kTakeAttemptsMax = 4;
// So that an election in etcd does not stop a start.
constexpr Duration kStartPatience = 5s;

auto Patiently(const auto& call) {
  const Instant deadline = Now() + kStartPatience;
  auto result = call();
  for (; absl::IsUnavailable(result.status()) && Now() < deadline; result = call()) {
    std::this_thread::sleep_for(kTick);
  }
  return result;
}

}  // namespace

EtcdClerk::EtcdClerk(const control::EtcdEndpoints& etcd_endpoints, std::string cluster_id,
                     const std::string& node_name, uint64_t start)
    : etcd_(etcd_endpoints),
      cluster_id_(std::move(cluster_id)),
      key_(control::kKeyPrefix + "journals/" + node_name),
      start_(start) {}

absl::StatusOr<uint64_t> EtcdClerk::ReadMark() {
  absl::StatusOr<control::Etcd::Entry> entry = Patiently([&] { return etcd_.Get(key_); });
  WEIR_TRY(entry.status());
  found_ = *std::move(entry);
  if (!found_.value) return 0;
  const absl::StatusOr<JournalMark> mark = JournalMark::Parse(key_, *found_.value);
  WEIR_TRY(mark.status());
  if (mark->cluster_id == cluster_id_) found_mark_ = *mark;
  return found_mark_.durable_end;
}

// A swap fails if the last stop's write landed late, or if this one was sent twice.
absl::StatusOr<uint64_t> EtcdClerk::TakeToken() {
  const JournalMark cleared{cluster_id_, found_mark_.durable_end, /*token=*/0, start_};
  for (int attempt = 0; attempt < kTakeAttemptsMax; ++attempt) {
    const absl::StatusOr<control::Etcd::Entry> entry =
        attempt == 0 ? found_ : Patiently([&] { return etcd_.Get(key_); });
    WEIR_TRY(entry.status());
    const absl::StatusOr<bool> swapped = Patiently([&] { return Replace(*entry, cleared); });
    WEIR_TRY(swapped.status());
    if (*swapped) return attempt == 0 ? found_mark_.token : 0;
  }
  return absl::UnavailableError(key_ + " in etcd keeps changing: another node has this name");
}

void EtcdClerk::Start(std::function<uint64_t()> journal_durable_end) {
  journal_durable_end_ = std::move(journal_durable_end);
  thread_ = std::thread(&EtcdClerk::Run, this);
}

void EtcdClerk::Stop(uint64_t token) {
  if (!thread_.joinable()) return;
  stop_.Open();
  thread_.join();
  if (LeaveMark(token).ok() || token == 0) return;
  spdlog::warn("etcd has no record of this stop, so the node will catch up before it votes again");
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
    if (tick % kTicksPerMark == 0) LeaveMark(/*token=*/0).IgnoreError();
  }
}

// It reads first, as etcd may have been wiped or restored since the last write.
absl::Status EtcdClerk::LeaveMark(uint64_t token) {
  const JournalMark mark{cluster_id_, journal_durable_end_(), token, start_};
  const absl::StatusOr<control::Etcd::Entry> entry = etcd_.Get(key_);
  WEIR_TRY(entry.status());
  const absl::StatusOr<JournalMark> stored = JournalMark::Parse(key_, entry->value.value_or(""));
  if (stored.ok() && stored->cluster_id == cluster_id_ && stored->start > start_) {
    return absl::AlreadyExistsError("a later process has this node's name");
  }
  return entry->value == mark.ToJson() ? absl::OkStatus() : Replace(*entry, mark).status();
}

absl::StatusOr<bool> EtcdClerk::Replace(const control::Etcd::Entry& entry,
                                        const JournalMark& mark) {
  const control::Etcd::Entry change{key_, mark.ToJson()};
  return etcd_.Commit({&entry, 1}, {&change, 1});
}

void EtcdClerk::ReadAddresses() {
  const auto state = control::ReadState(etcd_, control::MemberKey(""));
  if (!state.ok()) return;
  for (const auto& [name, member] : state->members) directory_.SetAddress(name, member.address);
}

}  // namespace weir::node
