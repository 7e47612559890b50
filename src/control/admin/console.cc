#include "control/admin/console.h"

#include <fmt/core.h>

#include <thread>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "control/etcd/registry.h"
#include "control/view/lockout.h"

namespace weir::control {
namespace {

absl::Status LockDropped() {
  return absl::UnavailableError("etcd has dropped this command's lock; run it again");
}

io::Credentials WithCheck(io::Credentials credentials, std::shared_ptr<io::PeerCheck> check) {
  credentials.peer_check = std::move(check);
  return credentials;
}

}  // namespace

Console::Console(const Access& access)
    : cluster_(access.credentials.cluster),
      etcd_(access.etcd_endpoints),
      loop_(io::EventLoop::Create(WithCheck(access.credentials, roll_call_))) {}

Console::~Console() {
  if (lease_) etcd_.RevokeLease(*lease_).IgnoreError();
}

absl::Status Console::Lock(const std::string& key, absl::FunctionRef<void()> on_first_wait) {
  // Longer than any step between two refreshes.
  const absl::StatusOr<int64_t> lease = etcd_.GrantLease(20s);
  WEIR_TRY(lease.status());
  lease_ = *lease;
  const Etcd::Entry vacant{key};
  const Etcd::Entry ours{key, NodeValue(""), *lease};
  for (bool first = true;; first = false) {
    WEIR_TRY(etcd_.Commit({&vacant, 1}, {&ours, 1}).status());
    const absl::StatusOr<Etcd::Entry> held = etcd_.Get(key);
    WEIR_TRY(held.status());
    WEIR_TRY(Refresh());
    lock_ = *held;
    if (held->lease == *lease) return absl::OkStatus();
    if (first) on_first_wait();
    Pause(250ms);
  }
}

absl::Status Console::CommitUnderLock(const Etcd::Entry& change) {
  const absl::StatusOr<bool> held = etcd_.Commit({&lock_, 1}, {&change, 1});
  WEIR_TRY(held.status());
  return *held ? absl::OkStatus() : LockDropped();
}

absl::Status Console::Refresh() {
  WEIR_TRY(Look());
  if (lease_) {
    const auto renewal = etcd_.RenewLease(*lease_);
    WEIR_TRY(renewal.status());
    if (!renewal->alive) return LockDropped();
  }
  const std::optional<Lockout> lockout = FindLockout(state_, survey_);
  return lockout && lockout->total ? lockout->error() : absl::OkStatus();
}

absl::Status Console::Look() {
  auto state = ReadStateOf(*cluster_, etcd_);
  if (!state.ok() || !state->record) {
    roll_call_->SetLineage(std::nullopt);
    return state.ok() ? NoCluster() : state.status();
  }
  roll_call_->SetLineage(state->record->lineage);
  Look(*std::move(state));
  return absl::OkStatus();
}

void Console::Look(ClusterState state) {
  state_ = std::move(state);
  bool done = false;
  loop_->RefreshClock();
  surveyed_at_ = loop_->now();
  node_client_.TakeSurvey(state_, /*with_inventories=*/true, [&](Survey survey) {
    node_client_.ConfirmOwners(std::move(survey), [&](Survey confirmed) {
      survey_ = std::move(confirmed);
      done = true;
    });
  });
  while (!done) loop_->Turn(1s);
  cluster_view_ = ClusterView::Draw(state_, survey_);
}

void Console::Pause(Duration length) {
  loop_->RefreshClock();
  for (const Instant end = loop_->now() + length; loop_->now() < end;) {
    loop_->Turn(end - loop_->now());
  }
}

absl::StatusOr<Route> Console::Persist(absl::FunctionRef<absl::StatusOr<Route>()> attempt) {
  constexpr Duration kRetryPause = 20ms;
  RenewPatience();
  while (true) {
    const Instant began = Now();
    WEIR_TRY(Refresh());
    auto outcome = attempt();
    // Only the next attempt sees what a long one has achieved.
    if (!absl::IsAborted(outcome.status()) || began > deadline_) return outcome;
    std::this_thread::sleep_for(kRetryPause);
  }
}

absl::Status Console::Failure(const LaneId& lane_id, rpc::Code code, std::string_view detail) {
  const std::string message =
      fmt::format("{}: {}", lane_id.node, NodeClient::Explain(code, detail));
  if (code == rpc::Code::kExpired) return absl::OutOfRangeError(message);
  return code == rpc::Code::kInvalid || code == rpc::Code::kUnsupported
             ? absl::InvalidArgumentError(message)
             : absl::AbortedError(message);
}

}  // namespace weir::control
