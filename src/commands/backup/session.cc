#include "commands/backup/session.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "client/reads/lasting_snapshot.h"
#include "commands/backup/format.h"
#include "common/base/check.h"
#include "common/base/units.h"
#include "protocol/wire/operations.h"

namespace weir::backup {
namespace {

using Code = Status::Code;

constexpr Duration kRetryPause = 50ms;

}  // namespace

absl::StatusOr<Target> Target::Find(const control::Access& access, Duration patience) {
  absl::StatusOr<control::ClusterStatus> status = control::ReadStatus(access);
  WEIR_TRY(status.status());
  Target target{.access = access, .patience = patience, .ranges = std::move(status->ranges)};
  for (const control::NodeStatus& node : status->nodes) {
    if (node.member.lost) continue;
    if (node.member.role == control::Role::kCompute) {
      target.addresses.push_back(node.member.address);
      target.lane_count += node.member.lanes;
    } else {
      ++target.memory_node_count;
    }
  }
  if (target.addresses.empty()) return absl::NotFoundError("the cluster has no compute node");
  if (!status->locked_out && std::ranges::none_of(status->nodes, &control::NodeStatus::up)) {
    spdlog::warn("no node answers; trying for {}; see `{}`", FormatDuration(patience),
                 control::Command("status", access.local_dir));
  }
  target.mirror = std::make_unique<control::Mirror>(access.etcd_endpoints, [](const auto&) {});
  target.mirror->Start();
  return target;
}

absl::Status Retries::OnFailure(std::string_view action, Code code, std::string_view why) {
  if (code != Code::kBusy && code != Code::kUnknown) {
    return absl::FailedPreconditionError(fmt::format("cannot {}: {}", action, why));
  }
  if (Now() < deadline_) return worker_pool_.Sleep(kRetryPause);
  return absl::UnavailableError(fmt::format("could not {} for {}: {}; see `{}`", action,
                                            FormatDuration(target_.patience), why,
                                            control::Command("status", target_.access.local_dir)));
}

Session::Session(const Target& target, WorkerPool& worker_pool)
    : target_(target),
      worker_pool_(worker_pool),
      loop_(io::EventLoop::Create(target.access.credentials)),
      dispatcher_(*loop_, target.addresses),
      reads_(*loop_, dispatcher_) {}

absl::StatusOr<client::SnapshotId> Session::Open(Duration ttl) {
  client::SnapshotId id;
  const OpenCallback done = [&](Status status, std::string_view text) {
    Finish(status.ok() ? id.Parse(text) : status);
  };
  for (Retries retries(target_, worker_pool_);;) {
    Await([&] { reads_.Add<client::Opening>(Bounds{}, ttl, allowance_, done).Start(); });
    if (code_ == Code::kOk) return id;
    WEIR_TRY(retries.OnFailure("take a snapshot", *code_, message_));
  }
}

bool Session::Renew(uint64_t snapshot, const Bounds& keys) {
  client::Sweep<wire::Renew> sweep(reads_, [&] { Finish(sweep.status()); });
  Await([&] { sweep.Cover(keys, {.snapshot = snapshot}); });
  return code_ == Code::kOk;
}

void Session::Close(const client::SnapshotId& id) {
  Await([&] {
    reads_.Add<client::Closing>(id, allowance_, [this](Status status) { Finish(status); }).Start();
  });
}

absl::Status Session::Read(Bounds interval, uint64_t snapshot, OnPage on_page) {
  Buffer page;
  std::optional<Bounds> rest = std::move(interval);
  const auto done = [&](const rpc::Result<wire::Scan::Reply>& result, client::Link* /*link*/) {
    if (result.code == rpc::Code::kExpired) return Finish(client::kSnapshotGone);
    if (!result.ok()) return Finish(client::ToStatus(result.code, result.detail));
    page.Clear();
    page.Append(result.reply.rows);
    rest = result.reply.rest;
    Finish({});
  };
  for (Retries retries(target_, worker_pool_); rest && !rest->empty();) {
    WEIR_TRY(worker_pool_.status());
    Await([&] {
      reads_.Ask(client::LeadingKey(*rest, false),
                 wire::Scan{.interval = *rest, .limit = UINT64_MAX, .snapshot = snapshot}, done);
    });
    if (code_ == Code::kOk) {
      std::vector<wire::StoredRow> rows;
      if (page.size() > kBlockSizeMax || !wire::DecodeRows(page.view(), rows)) {
        return absl::InternalError("an owner sent a page that makes no sense");
      }
      if (!rows.empty()) WEIR_TRY(on_page(page.view(), rows));
      retries.OnProgress();
    } else if (code_ == Code::kExpired) {
      return absl::UnavailableError(
          "the snapshot ran out, as it could not be renewed within --patience");
    } else {
      WEIR_TRY(retries.OnFailure("read from key " + Printable(rest->start), *code_, message_));
    }
  }
  return absl::OkStatus();
}

absl::Status Session::ReadRows(Bounds interval,
                               absl::FunctionRef<absl::Status(const wire::StoredRow&)> on_row) {
  return Read(std::move(interval), /*snapshot=*/0,
              [&](std::string_view, std::span<const wire::StoredRow> rows) {
                for (const wire::StoredRow& row : rows) WEIR_TRY(on_row(row));
                return absl::OkStatus();
              });
}

void Session::Await(absl::FunctionRef<void()> start) {
  code_.reset();
  // A turn notices the connections that have closed since the last call.
  loop_->Turn(0ns);
  dispatcher_.locator().AddNodes(target_.mirror->Roster());
  start();
  while (!code_) loop_->Turn(10ms);
}

void Session::Finish(Status status) {
  code_ = status.code;
  message_ = status.message;
}

}  // namespace weir::backup
