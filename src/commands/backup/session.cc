#include "commands/backup/session.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "client/feed/feed_opening.h"
#include "client/feed/feed_reading.h"
#include "client/reads/lasting_snapshot.h"
#include "commands/backup/format.h"
#include "common/base/check.h"
#include "common/base/units.h"
#include "protocol/wire/operations.h"

namespace weir::backup {
namespace {

using Code = Status::Code;

constexpr Duration kRetryPause = 50ms;
constexpr Duration kMarkPatience = 5s;
// The feed is given up once it has given nothing through both of these.
constexpr Duration kStalledFeedTime = 30s;
constexpr uint64_t kStalledFeedPointCount = 10;

}  // namespace

absl::StatusOr<Target> Target::Find(const control::Access& access, Duration patience,
                                    WorkerPool& worker_pool, bool persists) {
  Target target{.access = access, .patience = patience, .persists = persists};
  absl::StatusOr<control::ClusterStatus> status;
  for (Retries retries(target, worker_pool);;) {
    status = control::ReadStatus(access);
    if (persists && absl::IsUnavailable(status.status())) {
      WEIR_TRY(retries.OnFailure("read etcd", Code::kBusy, std::string(status.status().message())));
      continue;
    }
    WEIR_TRY(status.status());
    // Every connection is held to this id. While etcd is down, a local cluster's folder gives it.
    target.cluster_id = access.credentials.cluster->get();
    if (!target.cluster_id.empty()) break;
    WEIR_TRY(retries.OnFailure("learn the cluster's id", Code::kBusy,
                               "no memory node has joined it, or etcd is down"));
  }
  target.ranges = std::move(status->ranges);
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
  const bool awaits_repair = code == Code::kDamaged && target_.persists;
  if (code != Code::kBusy && code != Code::kUnknown && !awaits_repair) {
    return absl::FailedPreconditionError(fmt::format("cannot {}: {}", action, why));
  }
  if (Now() < deadline_) return worker_pool_.Sleep(kRetryPause);
  const std::string complaint =
      fmt::format("could not {} for {}: {}; see `{}`", action, FormatDuration(target_.patience),
                  why, control::Command("status", target_.access.local_dir));
  if (!target_.persists) return absl::UnavailableError(complaint);
  spdlog::warn("{}", complaint);
  OnProgress();
  return worker_pool_.status();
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
  WEIR_TRY(Insist("take a snapshot", [&] {
    reads_
        .Add<client::Opening>(Bounds{}, ttl, allowance_, done, client::KeepLog::kNo,
                              client::OneTime::kNo)
        .Start();
  }));
  return id;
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
  return ReadPages(std::move(interval), snapshot, Reading::kPlain, [&](const Page& page) {
    return page.rows.empty() ? absl::OkStatus() : on_page(page.bytes.view(), page.rows);
  });
}

absl::Status Session::ReadMarked(Bounds interval, OnAnyPage on_page) {
  return ReadPages(std::move(interval), /*snapshot=*/0, Reading::kMarked, on_page);
}

absl::Status Session::ReadPages(Bounds interval, uint64_t snapshot, Reading reading,
                                OnAnyPage on_page) {
  const bool marked = reading == Reading::kMarked;
  Page page;
  std::optional<Bounds> rest = std::move(interval);
  const auto done = [&](const rpc::Result<wire::Scan::Reply>& result, client::Link* link) {
    if (result.code == rpc::Code::kExpired) return Finish(client::kSnapshotGone);
    if (!result.ok()) return Finish(client::ToStatus(result.code, result.detail));
    page.bytes.Clear();
    page.bytes.Append(result.reply.rows);
    page.rest = result.reply.rest;
    marked ? AskForMark(link->caller(), {*rest, result.reply.at}, page.mark) : Finish({});
  };
  for (Retries retries(target_, worker_pool_); rest && !rest->empty();) {
    WEIR_TRY(worker_pool_.status());
    Await([&] {
      // A write that lands after a base has missed it is in the feed, so it need not be refused.
      const wire::ReadingParty party{marked ? wire::kBystander : 0};
      reads_.Ask(client::LeadingKey(*rest, false),
                 wire::Scan{.interval = *rest,
                            .limit = UINT64_MAX,
                            .snapshot = snapshot,
                            .party = party,
                            .as_loaded = {reading == Reading::kLoaded}},
                 done);
    });
    if (code_ == Code::kOk) {
      page.rows.clear();
      if (page.bytes.size() > kBlockSizeMax || !wire::DecodeRows(page.bytes.view(), page.rows)) {
        return absl::InternalError("an owner sent a page that makes no sense");
      }
      WEIR_TRY(on_page(page));
      rest = page.rest;
      retries.OnProgress();
    } else if (code_ == Code::kExpired && snapshot != 0) {
      return absl::UnavailableError(
          "the snapshot is gone: a recovery or a SNAPSHOT CLOSE has ended it, or it ran out as it "
          "could not be renewed within --patience");
    } else {
      const Code code = code_ == Code::kExpired ? Code::kBusy : *code_;
      WEIR_TRY(retries.OnFailure("read from key " + Printable(rest->start), code, message_));
    }
  }
  return absl::OkStatus();
}

// Another history has the same stamps. So the question goes out once, on the connection that has
// just given the page, and any failure has the page read again.
void Session::AskForMark(rpc::Caller& owner, const wire::OpenFeed& request,
                         client::FeedCursor& mark) {
  if (!owner.connected()) return Finish({Code::kBusy, "the connection to the owner has ended"});
  auto patience = std::make_unique<io::Timer>(
      *loop_, [this, &owner] { loop_->Post([&owner] { owner.Reset(); }); });
  patience->After(kMarkPatience);
  owner.Call(request, [this, &mark, patience = std::move(patience)](const auto& result) {
    if (!result.ok()) {
      return Finish(
          {result.code == rpc::Code::kDenied ? Code::kDenied : Code::kBusy, result.detail});
    }
    const wire::OpenFeed::Reply& reply = result.reply;
    mark.parts = {{{reply.bounds.start, reply.bounds.start + '\0'}, reply.place, reply.since}};
    Finish({});
  });
}

absl::Status Session::ReadRows(Bounds interval, OnRow on_row) {
  return ReadRows(std::move(interval), Reading::kPlain, on_row);
}

absl::Status Session::ReadLoaded(Bounds interval, OnRow on_row) {
  return ReadRows(std::move(interval), Reading::kLoaded, on_row);
}

absl::Status Session::ReadRows(Bounds interval, Reading reading, OnRow on_row) {
  return ReadPages(std::move(interval), /*snapshot=*/0, reading, [&](const Page& page) {
    for (const wire::StoredRow& row : page.rows) WEIR_TRY(on_row(row));
    return absl::OkStatus();
  });
}

absl::StatusOr<std::string> Session::OpenFeed() {
  std::string cursor;
  const OpenCallback done = [&](Status status, std::string_view text) {
    cursor = text;
    Finish(status);
  };
  WEIR_TRY(Insist("take a point", [&] {
    reads_
        .Add<client::FeedOpening>(Bounds{}, /*snapshot=*/0, client::Allowance::Share(allowance_, 0),
                                  done)
        .Start();
  }));
  return cursor;
}

absl::StatusOr<Session::Way> Session::ReadFeed(
    client::FeedCursor cursor, const client::FeedCursor& until, PointCount point_count,
    absl::FunctionRef<absl::Status(const Change&)> on_change) {
  absl::Status saved;
  bool caught_up = false;
  const FeedCallback done = [&](Status status, const FeedPage& page) {
    if (!status.ok()) return Finish(status);
    for (auto change = page.changes.begin(); change != page.changes.end() && saved.ok(); ++change) {
      saved = on_change(*change);
    }
    caught_up = page.caught_up;
    Finish(cursor.Parse(page.cursor));
  };
  Instant progressed_at = Now();
  uint64_t points_then = point_count();
  bool has_reached_all = false;
  for (Retries retries(target_, worker_pool_); !caught_up;) {
    WEIR_TRY(worker_pool_.status());
    Await([&] {
      reads_
          .Add<client::FeedReading>(cursor, until, FeedRead{.limit = UINT64_MAX},
                                    client::Allowance::Share(allowance_, 0), done)
          .Start();
    });
    WEIR_TRY(saved);
    const bool is_stalled = Now() >= progressed_at + kStalledFeedTime &&
                            point_count() >= points_then + kStalledFeedPointCount;
    if (code_ == Code::kOk) {
      retries.OnProgress();
      progressed_at = Now();
      points_then = point_count();
      has_reached_all = false;
    } else if (code_ == Code::kInvalid && message_ == wire::kPastUntil) {
      return Way::kBeginsPast;
    } else if (is_stalled && !std::exchange(has_reached_all, true)) {
      // Other shares may have taken those points while this one was cut off.
      WEIR_TRY(OpenFeed().status());
    } else if (code_ == Code::kExpired || code_ == Code::kDamaged || code_ == Code::kInvalid ||
               is_stalled) {
      spdlog::warn("cannot read the changes from key {}: {}", Printable(cursor.interval().start),
                   message_);
      return Way::kBroken;
    } else {
      WEIR_TRY(retries.OnFailure("read the changes from key " + Printable(cursor.interval().start),
                                 *code_, message_));
    }
  }
  return Way::kLeadsThere;
}

absl::StatusOr<Session::Way> Session::FollowMark(const client::FeedCursor& mark,
                                                 const client::FeedCursor& until,
                                                 PointCount point_count) {
  if (mark.parts.front().place == until.parts.front().place) return Way::kLeadsThere;
  return ReadFeed(mark, until, point_count, [](const Change&) { return absl::OkStatus(); });
}

absl::Status Session::Insist(std::string_view action, absl::FunctionRef<void()> start) {
  for (Retries retries(target_, worker_pool_);;) {
    Await(start);
    if (code_ == Code::kOk) return absl::OkStatus();
    WEIR_TRY(retries.OnFailure(action, *code_, message_));
  }
}

void Session::Refresh() {
  loop_->Turn(0ns);
  dispatcher_.locator().AddNodes(target_.mirror->Roster());
}

void Session::LearnRoutes() {
  for (const control::RangeStatus& range : target_.ranges) {
    if (range.serving) dispatcher_.locator().Confirm(range.route.range.bounds.start, range.route);
  }
}

void Session::Await(absl::FunctionRef<void()> start) {
  code_.reset();
  Refresh();
  start();
  while (!code_) loop_->Turn(10ms);
}

void Session::Finish(Status status) {
  code_ = status.code;
  message_ = status.message;
}

}  // namespace weir::backup
