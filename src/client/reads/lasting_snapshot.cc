#include "client/reads/lasting_snapshot.h"

#include "protocol/wire/snapshot_number.h"

namespace weir::client {

static_assert(kSnapshotTtlMax == wire::Pin::kTtlMax);

Opening::Opening(Reads& reads, Bounds interval, Duration ttl, Allowance& allowance,
                 OpenCallback done, KeepLog keep_log, OneTime one_time)
    : reads_(reads),
      allowance_(allowance),
      share_(allowance, SizeOf(interval)),
      done_(std::move(done)),
      ttl_(ttl),
      keep_log_(keep_log),
      one_time_(one_time),
      id_{.interval = std::move(interval)},
      snapshot_(
          reads, *this,
          {.interval = id_.interval, .party = reads.party(), .by_lane = true, .patience = 10s}),
      logs_(reads, id_.interval, [this] { snapshot_.Take(); }),
      pins_(reads, [this] { OnPinned(); }) {}

void Opening::Start() {
  keep_log_ == KeepLog::kYes ? logs_.Start(FeedPoll::Purpose::kPrepare) : snapshot_.Take();
}

void Opening::OnSnapshot(Status status) {
  if (!status.ok()) return End(status);
  if (one_time_ == OneTime::kYes && snapshot_.uneven()) return snapshot_.AwaitClocks();
  id_.salt = reads_.loop().Random() | 1;
  id_.number = wire::SnapshotNumber(id_.salt, id_.interval);
  pins_.Reset();
  for (const Snapshot::Part& part : snapshot_.parts()) {
    pins_.Cover(part.bounds, {.at = part.at,
                              .snapshot = id_.number,
                              .ttl_ms = static_cast<uint64_t>(ttl_ / 1ms),
                              .needs_log = keep_log_ == KeepLog::kYes});
  }
  snapshot_.MarkRead(snapshot_.parts().size());
}

void Opening::OnPinned() {
  if (pins_.code() == rpc::Code::kOk) return End({}, id_.Text());
  const bool again = pins_.code() == rpc::Code::kExpired;
  CloseCallback then = [](Status /*ignored*/) {};
  if (!again) then = [this](Status /*ignored*/) { End(pins_.status()); };
  reads_.Add<Closing>(id_, allowance_, std::move(then)).Start();
  if (again) snapshot_.Retake();
}

void Opening::End(Status status, std::string_view id) {
  const auto self = reads_.Take(*this);
  share_.Return();
  done_(status, id);
}

Closing::Closing(Reads& reads, SnapshotId id, Allowance& allowance, CloseCallback done)
    : reads_(reads),
      share_(allowance, SizeOf(id.interval)),
      done_(std::move(done)),
      id_(std::move(id)),
      unpins_(reads, [this] { End(); }) {}

void Closing::End() {
  const auto self = reads_.Take(*this);
  share_.Return();
  const Status status = unpins_.status();
  done_(status.ok() && !unpins_.found() ? kSnapshotGone : status);
}

}  // namespace weir::client
