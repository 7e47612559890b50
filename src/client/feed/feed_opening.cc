#include "client/feed/feed_opening.h"

namespace weir::client {

FeedOpening::FeedOpening(Reads& reads, Bounds interval, uint64_t snapshot, Allowance::Share share,
                         OpenCallback done)
    : reads_(reads),
      number_(snapshot),
      share_(std::move(share)),
      done_(std::move(done)),
      snapshot_(reads, *this,
                {.interval = std::move(interval),
                 .party = {wire::kBystander},
                 .by_lane = true,
                 .patience = 10s}),
      calls_(
          reads, [this] { OnNamed(); },
          [this](const Bounds& keys, const wire::OpenFeed::Reply& reply) {
            cursor_.parts.push_back({keys, reply.place, reply.since});
          }) {}

void FeedOpening::Start() {
  number_ == 0 ? snapshot_.Take() : calls_.Cover(snapshot_.scope().interval, {.snapshot = number_});
}

void FeedOpening::OnSnapshot(Status status) {
  if (!status.ok()) return End(status);
  cursor_.parts.clear();
  calls_.Reset();
  for (const Snapshot::Part& part : snapshot_.parts()) calls_.Cover(part.bounds, {.at = part.at});
  snapshot_.MarkRead(snapshot_.parts().size());
}

void FeedOpening::OnNamed() {
  if (calls_.code() == rpc::Code::kOk) {
    cursor_.Tidy();
    return End({}, cursor_.Text());
  }
  if (calls_.code() != rpc::Code::kExpired) return End(calls_.status());
  number_ == 0 ? snapshot_.Retake() : End({Status::Code::kExpired, calls_.status().message});
}

void FeedOpening::End(Status status, std::string_view cursor) {
  const auto self = reads_.Take(*this);
  share_.Return();
  done_(status, cursor);
}

}  // namespace weir::client
