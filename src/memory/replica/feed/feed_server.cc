#include "memory/replica/feed/feed_server.h"

#include <cmath>

#include "common/base/counter.h"
#include "memory/replica/replica.h"

namespace weir::replica {
namespace {

using rpc::Code;

Counter damaged_reads("weir_feed_log_damaged_reads_total",
                      "Reads of the change feed's log that failed a checksum");

Code CodeOf(const absl::Status& failure, bool is_up_to_date) {
  if (absl::IsInvalidArgument(failure)) return Code::kInvalid;
  if (absl::IsDataLoss(failure)) damaged_reads.Add();
  const bool lacks = absl::IsNotFound(failure) || absl::IsDataLoss(failure);
  return lacks && is_up_to_date ? Code::kExpired : Code::kRetry;
}

std::optional<uint64_t> RoomOf(const Node& node) {
  const double room = node.disk_for_puts - static_cast<double>(node.log_archive.disk_bytes());
  if (std::isinf(room) && room > 0) return std::nullopt;
  return static_cast<uint64_t>(std::max(room, 0.0));
}

}  // namespace

FeedServer::FeedServer(JobContext& context, rpc::Server& server, ReadGate& gate)
    : context_(context), server_(server), gate_(gate) {
  const auto serve = [this](rpc::ReplyTo to, const auto& request) { Serve(to, request); };
  server.Handle<wire::ReadLog>(serve);
  server.Handle<wire::CopyLogFile>(serve);
  server.Handle<wire::FetchLogFile>(serve);
  server.Handle<wire::ListLogFiles>([this](rpc::ReplyTo to, const wire::ListLogFiles& request) {
    wire::ListLogFiles::Reply page =
        context_.node.log_archive.List(request.after, request.merged.value);
    page.room.value = RoomOf(context_.node);
    server_.Reply(to, page);
  });
}

bool FeedServer::Advance(const wire::Ticket& ticket, Position commit) {
  Replica* replica = context_.node.Find(ticket.range);
  if (replica == nullptr) return false;
  const std::lock_guard lock(*replica);
  if (!replica->Honours(ticket) || replica->contents() == nullptr) return false;
  if (replica->contents()->applied() < commit) replica->Absorb({.commit = commit});
  return replica->contents()->applied() >= commit;
}

void FeedServer::Serve(rpc::ReplyTo to, const wire::ReadLog& request) {
  const wire::ReadFeed& read = request.read;
  const bool is_up_to_date = !request.ticket || Advance(*request.ticket, request.commit);
  auto begin = [this, to, read, is_up_to_date](ReadGate::Pass pass) mutable {
    context_.offloader.Run(
        context_.node.environment.readers,
        [&archive = context_.node.log_archive, read] { return archive.Read(read); },
        [this, to, is_up_to_date, pass = std::move(pass)](const absl::StatusOr<Changes>& changes) {
          if (changes.ok()) return gate_.Reply(to, changes->reply());
          server_.Fail(to, CodeOf(changes.status(), is_up_to_date),
                       std::string(changes.status().message()));
        });
  };
  const size_t size = std::min<size_t>(read.to - read.from.position, wire::ReadFeed::kSizeMax);
  const ReadGate::Read at_gate{to,
                               {std::min<size_t>(size, read.size_wanted), 3 * size},
                               read.interval.start.size() + read.interval.end.size()};
  ReadGate::Pass pass = gate_.TryPass(at_gate);
  pass ? begin(std::move(pass)) : gate_.Wait(at_gate, std::move(begin));
}

void FeedServer::Serve(rpc::ReplyTo to, const wire::CopyLogFile& request) {
  LogArchive& archive = context_.node.log_archive;
  LogFile file{request.extent};
  if (file.start >= file.end) return server_.Fail(to, Code::kInvalid, "the file is empty");
  if (file.size() > RoomOf(context_.node).value_or(UINT64_MAX)) {
    return server_.Fail(to, Code::kTooLarge, "the disk has no room for it");
  }
  // Or else the nodes would keep giving each other what they have just removed.
  if (context_.node.refuses_feed_files) return server_.Fail(to, Code::kBusy, "it is amid a purge");
  const std::optional<LogArchive::PieceId> piece = archive.BeginCopy(file);
  if (!piece) return server_.Fail(to, Code::kBusy, "it has been told to copy that file before");
  copies_.try_emplace(*piece, context_, request, file, *piece,
                      [this, to, piece](Code code, std::string_view detail) {
                        code == Code::kOk ? server_.Reply(to, rpc::Done{})
                                          : server_.Fail(to, code, detail);
                        copies_.erase(*piece);
                      });
}

void FeedServer::Serve(rpc::ReplyTo to, const wire::FetchLogFile& request) {
  context_.offloader.Run(
      context_.node.environment.readers,
      [&archive = context_.node.log_archive, request] {
        return archive.ReadSectors({request.extent}, request.first_sector);
      },
      [this, to](const absl::StatusOr<io::SectorBuffer>& sectors) {
        if (sectors.ok()) return gate_.Reply(to, wire::FetchLogFile::Reply{sectors->view()});
        const Code code = CodeOf(sectors.status(), /*is_up_to_date=*/true);
        server_.Fail(to, absl::IsDataLoss(sectors.status()) ? Code::kDamaged : code,
                     std::string(sectors.status().message()));
      });
}

}  // namespace weir::replica
