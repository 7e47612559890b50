#include "memory/replica/call_server.h"

#include <spdlog/spdlog.h>

#include "common/base/hash.h"
#include "memory/replica/clock/clock_keeper.h"
#include "memory/replica/inventory.h"
#include "memory/replica/reads/read_checks.h"
#include "memory/replica/restart/recovery.h"

namespace weir::replica {
namespace {

using rpc::Code;
using rpc::ReplyTo;

constexpr size_t kPageSize = kMiB;
// A page that is read on the loop holds up the lookups behind it.
constexpr size_t kQuickPageSize = 128 * kKiB;
constexpr size_t kFetchSize = 256 * kKiB;
// Of what peers fetch: about 1 MiB, from whole blocks. Rows come from all runs at once.
constexpr store::ReadCost kPieceCost{kMiB, 4 * kMiB};
constexpr store::ReadCost kSalvageCost{kMiB, 16 * kMiB};
constexpr std::string_view kOutvoted = "the copy differs from its peers";

// Blocks.
absl::StatusOr<wire::Digest::Reply> ReadDigest(store::PageReader& reader) {
  const absl::StatusOr<store::Page> page = reader.Read();
  if (!page.ok()) return page.status();
  uint64_t sum = 0;
  std::string_view key;
  std::string_view value;
  UnixMs deadline = 0;
  for (Reader rows(page->rows.view()); GetRow(rows, key, value, deadline);) {
    sum += Hash(value, Hash(key, deadline));
  }
  return wire::Digest::Reply{sum, page->rest};
}

// Whether a page of that read rests on disputed keys, even if only on their absence.
bool IsDisputed(const store::Page& page, const wire::ReadRows& request,
                const wire::Credence& credence) {
  if (credence.disputed.empty()) return false;
  Bounds covered = request.interval;
  if (page.rest && request.reverse) covered.start = page.rest->end;
  if (page.rest && !request.reverse) covered.end = page.rest->start;
  return credence.Disputes(covered);
}

template <class Request>
const wire::Ticket& TicketOf(const Request& request) {
  if constexpr (requires { request.point; }) {
    return request.point.ticket;
  } else {
    return request.ticket;
  }
}

}  // namespace

template <class... Requests>
void CallServer::Offer() {
  (server_.Handle<Requests>([this](ReplyTo to, const Requests& request) { Handle(to, request); }),
   ...);
}

template <class... Requests>
void CallServer::OfferWithTicket() {
  const auto handle = [this](ReplyTo to, const auto& request) {
    CheckTicket(to, request, Find(TicketOf(request).range));
  };
  (server_.Handle<Requests>(handle), ...);
}

template <class Request>
void CallServer::CheckTicket(ReplyTo to, const Request& request, Replica* replica) {
  if (replica == nullptr) return server_.Fail(to, Code::kRevoked, "the range is unknown");
  const std::lock_guard lock(*replica);
  if (!replica->Honours(TicketOf(request))) {
    return server_.Fail(to, Code::kRevoked, "the ticket was revoked");
  }
  constexpr bool kSuitsEmpty =
      std::same_as<Request, wire::Sync> || std::same_as<Request, wire::Advance> ||
      std::same_as<Request, wire::Discard> || std::same_as<Request, wire::JudgeRows>;
  if (!kSuitsEmpty && replica->contents() == nullptr) {
    return server_.Fail(to, Code::kRetry, "the replica is empty");
  }
  Handle(to, request, *replica);
}

template <class Reply>
void CallServer::ReplyOnceDurable(ReplyTo to, Reply reply) {
  node_.journal->WhenDurable([this, to, reply = std::move(reply)](bool durable) mutable {
    loop_.Post([this, to, durable, reply = std::move(reply)] {
      durable ? server_.Reply(to, reply) : server_.Fail(to, Code::kDamaged, "the journal failed");
    });
  });
}

CallServer::CallServer(Node& node, io::Loop& loop)
    : node_(node),
      loop_(loop),
      gate_(loop, server_, node.options.read_memory_size),
      context_(node, loop),
      indexer_(loop) {
  Offer<wire::Fence, wire::Inventory, wire::MiddleKey, wire::FetchRows, wire::Bury, wire::WriteOff,
        wire::Verify, wire::RaiseLevel>();
  Offer<wire::Purge, wire::CheckMarks, wire::TrustDisks, wire::Testify>();
  OfferWithTicket<wire::Lookup, wire::LookupBatch>();
  OfferWithTicket<wire::Digest, wire::JudgeRows, wire::NoteComparison, wire::LeaveMark>();
  OfferWithTicket<wire::Sync, wire::Advance, wire::Discard, wire::Grant, wire::ReadRows,
                  wire::FetchLog, wire::FetchCheckpoint, wire::FetchFile, wire::CountClears>();
  node.summons_relay.ServeOn(loop, server_);
  node.steady_time.ServeOn(loop, server_);
  server_.Handle<wire::AcceptClock>([this](ReplyTo to, const wire::AcceptClock& request) {
    if (!node_.steady_time.Accept(loop_, request.wall_time))
      return server_.Fail(to, Code::kInvalid, "its clock differs from the operator's");
    SaveAndReply(to, [this] { return TryToSaveTime(node_); });
  });
  node.notes.ServeOn(node, loop, server_);
  server_.ShedUnderOverload(loop);
}

Replica* CallServer::Find(RangeId range) {
  if (const auto known = known_.find(range); known != known_.end()) return known->second;
  Replica* replica = node_.Find(range);
  if (replica != nullptr) known_[range] = replica;
  return replica;
}

void CallServer::Handle(ReplyTo to, const wire::Fence& request) {
  if (request.found && (request.found->id != request.range || request.found->bounds.empty() ||
                        request.phase.value.kind > log::Phase::Kind::kHidden)) {
    return server_.Fail(to, Code::kInvalid, "the range to found is malformed");
  }
  // The caller would depose an owner, and then be unable to read the log.
  const uint32_t level = node_.environment.level();
  if (request.known_level < level) {
    return server_.Fail(to, Code::kUnsupported,
                        "the cluster's level needs a later release of the compute node");
  }
  if (request.phase.value.number != 0 && level < log::kSecondaryLevel)
    return server_.Fail(to, Code::kRetry, "its folders have yet to reach the cluster's level");
  Replica& replica = node_.Obtain(request.range);
  const std::lock_guard lock(replica);
  wire::Fence::Reply reply;
  if (replica.failure().empty()) reply = replica.Fence(request);
  if (!replica.failure().empty()) {
    if (request.evicts) replica.GiveUp(request);
    return server_.Fail(to, Code::kDamaged, replica.failure());
  }
  reply.level = level;
  if (reply.granted) reply.unused_for_us.value = replica.UnusedFor(context_.loop.ExactNow()) / 1us;
  // A Sync would first wait for the checkpoint, or see that the split drops no keys.
  if (const Contents* contents = replica.contents();
      request.wants_room && reply.granted && contents != nullptr && replica.durable() &&
      contents->StartOfPlainTail().position == contents->applied()) {
    reply.room = Grant(replica, {.priority = wire::Priority::kErase});
  }
  // An eviction counts on no promise, and the journal may be waiting for the room that it frees.
  if (!reply.granted || !node_.options.ack_disk || request.evicts) return server_.Reply(to, reply);
  ReplyOnceDurable(to, std::move(reply));
}

void CallServer::Handle(ReplyTo to, const wire::RaiseLevel& request) {
  if (request.level > node_.options.known_level) {
    return server_.Fail(to, Code::kUnsupported,
                        "that level needs a later release of the memory node");
  }
  if (request.level <= node_.environment.level()) return server_.Reply(to, rpc::Done{});
  SaveAndReply(to, [this, request] { return node_.environment.raise_level(request.level); });
}

void CallServer::Handle(ReplyTo to, const wire::TrustDisks& request) {
  if (request.boot_id != node_.continuity.boot_id()) {
    return server_.Fail(to, Code::kRevoked, "the node has restarted");
  }
  spdlog::warn("an operator vouches that this node runs on its latest disks");
  SaveAndReply(to, [this] { return node_.evidence_file.EndDoubt(); });
}

void CallServer::Handle(ReplyTo to, const wire::Testify& request) {
  const auto reply = [this, to](const absl::Status& saved) {
    saved.ok() ? server_.Reply(to, node_.evidence_file.record().testimony)
               : server_.Fail(to, Code::kDamaged, std::string(saved.message()));
  };
  if (request.setbacks <= node_.evidence_file.record().testimony.setbacks) return reply({});
  context_.offloader.Run(
      node_.environment.flushers, [this, request] { return HeedSetbacks(node_, request.setbacks); },
      reply);
}

void CallServer::SaveAndReply(ReplyTo to, absl::AnyInvocable<absl::Status()> save) {
  context_.offloader.Run(
      node_.environment.flushers, std::move(save), [this, to](const absl::Status& saved) {
        saved.ok() ? server_.Reply(to, rpc::Done{})
                   : server_.Fail(to, Code::kDamaged, std::string(saved.message()));
      });
}

void CallServer::Handle(ReplyTo to, const wire::Inventory& request) {
  if (request.intervals.size() > wire::Inventory::kIntervalCountMax) {
    return server_.Fail(to, Code::kInvalid, "too many intervals");
  }
  server_.Reply(to, TakeInventory(node_, request));
}

void CallServer::Handle(ReplyTo to, const wire::MiddleKey& request) {
  wire::MiddleKey::Reply reply;
  if (Replica* replica = Find(request.range)) {
    const std::lock_guard lock(*replica);
    if (replica->contents() != nullptr) reply.key = replica->contents()->tree().MiddleKey();
  }
  server_.Reply(to, reply);
}

void CallServer::Handle(ReplyTo to, const wire::Bury& request) {
  if (!request.removal_mark.final()) return server_.Fail(to, Code::kInvalid, "the range lives on");
  if (Replica* replica = Find(request.range)) {
    const std::lock_guard lock(*replica);
    replica->Bury(request.removal_mark);
  }
  server_.Reply(to, rpc::Done{});
}

void CallServer::Handle(ReplyTo to, const wire::WriteOff& request) {
  if (request.boot_id != node_.continuity.boot_id()) {
    return server_.Fail(to, Code::kRevoked, "the node has restarted");
  }
  // The range may live on elsewhere, so the removal mark is not final, and it vouches for no
  // commit.
  const std::string removal_mark = Encoded(log::RemovalMark{.replicas = {node_.environment.name}});
  for (const RangeId range : node_.engine->LostRanges()) {
    Replica& replica = node_.Obtain(range);
    const std::lock_guard lock(replica);
    if (replica.contents() != nullptr || !replica.removal_mark().empty()) continue;
    std::ignore = replica.Discard(removal_mark, [](bool /*durable*/) {});
  }
  server_.Reply(to, rpc::Done{});
}

void CallServer::Handle(ReplyTo to, const wire::Purge& request) {
  if (request.id == 0 || &loop_ != node_.environment.call_loops.front()) {
    return server_.Fail(to, Code::kInvalid, "a purge needs an id, and the first lane");
  }
  server_.Reply(to, purger_.Serve(request));
}

void CallServer::Handle(ReplyTo to, const wire::FetchRows& request) {
  if (request.interval.empty() || !std::ranges::is_sorted(request.pins)) {
    return server_.Fail(to, Code::kInvalid);
  }
  Replica* replica = Find(request.range);
  if (replica == nullptr) return server_.Fail(to, Code::kRetry, "the range is unknown");
  const std::lock_guard lock(*replica);
  const std::optional<Position> position = replica->LendFiles(request.history, request.position);
  if (!position ||
      replica->contents()->state().range.bounds.Intersect(request.interval) != request.interval) {
    return server_.Fail(to, Code::kRetry, "its files are at another position");
  }
  ReadFromDisk(
      {to, kSalvageCost},
      [files = replica->contents()->tree().Files(), request] {
        return store::ReadSalvage(
            *files, {request.interval, request.position, {request.floor, request.pins}});
      },
      [position, credence = replica->credence()](const std::string& salvage) {
        return wire::FetchRows::Reply{salvage, *position, credence};
      });
}

void CallServer::Handle(ReplyTo to, const wire::Sync& request, Replica& replica) {
  const Instant used_at = context_.loop.ExactNow() - request.unused_for_ms.value * 1ms;
  auto done = [this, to, used_at, &replica](Code code, std::string_view detail) {
    if (code == Code::kOk) {
      replica.NoteUse(used_at);
      server_.Reply(to, wire::Sync::Reply{replica.contents()->end(),
                                          Grant(replica, {.priority = wire::Priority::kErase})});
    } else if (code == Code::kElsewhere) {
      server_.Reply(to, wire::Sync::Reply{.end = replica.contents()->end(),
                                          .kept = replica.Summary(),
                                          .kept_from = std::string(detail)});
    } else {
      server_.Fail(to, code, detail);
    }
    catch_ups_.erase(replica.id());
  };
  // One that is still here had an earlier ticket.
  if (const auto old = catch_ups_.find(replica.id()); old != catch_ups_.end()) old->second.Cancel();
  catch_ups_.try_emplace(replica.id(), context_, import_count_, replica, request, done)
      .first->second.Start();
}

void CallServer::Handle(ReplyTo to, const wire::Advance& request, Replica& replica) {
  if (Contents* contents = replica.contents()) {
    if (request.return_segments) replica.ReturnSegments();
    replica.Absorb(request.progress);
    replica.SetHeldByAll(request.held_by_all);
    if (!replica.Honours(request.ticket) || contents->applied() < request.progress.commit) {
      return server_.Fail(to, Code::kRetry, "the replica lacks the commit point");
    }
    // Only now, so that the splits just applied have made their children in quarantine too.
    if (request.end_quarantine) return Rejoin(to, request.ticket, replica);
  }
  server_.Reply(to, rpc::Done{});
}

// Once it votes, another replica may lose its disk. A crash must not make this one suspect again.
void CallServer::Rejoin(ReplyTo to, const wire::Ticket& ticket, Replica& replica) {
  if (replica.credence().outvoted) return server_.Fail(to, Code::kRetry, kOutvoted);
  const auto finish = [this, to, ticket, &replica](bool durable) {
    if (!durable || !replica.Honours(ticket)) {
      return server_.Fail(to, Code::kRevoked, "the ticket was revoked");
    }
    replica.EndQuarantine();
    server_.Reply(to, rpc::Done{});
  };
  replica.ClearForgetful();
  if (!node_.options.ack_disk) return finish(true);
  node_.journal->WhenDurable([this, &replica, finish](bool durable) {
    loop_.Post([&replica, finish, durable] {
      const std::lock_guard lock(replica);
      finish(durable);
    });
  });
}

void CallServer::Handle(ReplyTo to, const wire::Discard& request, Replica& replica) {
  if (request.removal_mark.empty())
    return server_.Fail(to, Code::kInvalid, "the tombstone is empty");
  const auto done = [this, to](bool durable) {
    loop_.Post([this, to, durable] {
      durable ? server_.Reply(to, rpc::Done{}) : server_.Fail(to, Code::kDamaged, "a disk failed");
    });
  };
  if (!replica.Discard(request.removal_mark, done)) {
    server_.Fail(to, Code::kRetry, "a range that was split off has no checkpoint yet");
  }
}

wire::Room CallServer::Grant(Replica& replica, const wire::Grant& request) {
  return replica.Grant(request, loop_.now(), [this, &replica] { indexer_.Notify(replica); });
}

void CallServer::Handle(ReplyTo to, const wire::Grant& request, Replica& replica) {
  if (request.size_needed > wire::kRecordSizeMax) return server_.Fail(to, Code::kTooLarge);
  replica.SetHeldByAll(request.held_by_all);
  server_.Reply(to, Grant(replica, request));
}

void CallServer::Handle(ReplyTo to, const wire::LeaveMark& /*request*/, Replica& replica) {
  node_.environment.leave_mark(replica.id(), ReplyingOnMark(to));
}

void CallServer::Handle(ReplyTo to, const wire::CheckMarks& request) {
  node_.environment.check_marks(request.anew, ReplyingOnMark(to));
}

absl::AnyInvocable<void(bool)> CallServer::ReplyingOnMark(ReplyTo to) {
  return [this, to](bool left) {
    loop_.Post([this, to, left] {
      left ? server_.Reply(to, rpc::Done{}) : server_.Fail(to, Code::kRetry, "etcd took no mark");
    });
  };
}

std::optional<Position> CallServer::PrepareRead(ReplyTo to, const wire::ReadPoint& point,
                                                Replica& replica, const Bounds& interval) {
  if (replica.contents()->applied() < point.commit) replica.Absorb({.commit = point.commit});
  const std::optional<Refusal> refusal = CheckRead(replica, point, &interval);
  if (!refusal) return PositionOf(point);
  server_.Fail(to, refusal->code, refusal->detail);
  return std::nullopt;
}

template <class Read, class MakeReply>
void CallServer::ReadFromDisk(const ReadGate::Read& at_gate, Read read, MakeReply reply) {
  auto begin = [this, to = at_gate.to, read = std::move(read),
                reply = std::move(reply)](ReadGate::Pass pass) mutable {
    context_.offloader.Run(
        node_.environment.readers, std::move(read),
        [this, to, reply = std::move(reply), pass = std::move(pass)](const auto& result) {
          if (result.ok()) return gate_.Reply(to, reply(*result));
          server_.Fail(to, CodeOfFailedRead(result.status()),
                       std::string(result.status().message()));
        });
  };
  ReadGate::Pass pass = gate_.TryPass(at_gate);
  pass ? begin(std::move(pass)) : gate_.Wait(at_gate, std::move(begin));
}

void CallServer::Handle(ReplyTo to, const wire::ReadRows& request, Replica& replica) {
  loop_.CountRequest();
  if (request.interval.empty() || request.limit == 0) return server_.Fail(to, Code::kInvalid);
  const std::optional<Position> at = PrepareRead(to, request.point, replica, request.interval);
  if (!at) return;
  Contents& contents = *replica.contents();
  const auto reply = [](const store::Page& page) {
    return wire::ReadRows::Reply{page.rows.view(), page.rest};
  };
  // Joins, dumps and restores ask for every row, and data is lost if they miss one.
  const bool may_leap = request.limit != UINT64_MAX;
  std::unique_ptr<store::PageReader> reader =
      contents.tree().Scan({request.interval, request.reverse, *at, request.limit,
                            request.continued ? kPageSize : kQuickPageSize, may_leap});
  node_.wake_job_scheduler();
  const std::optional<store::Page> page =
      request.continued ? std::nullopt : reader->ReadIfResident();
  if (page) {
    if (IsDisputed(*page, request, replica.credence())) {
      return server_.Fail(to, Code::kDamaged, kDisputed);
    }
    const size_t size = page->rows.size();
    if (size <= Quota::kSmallSize || gate_.TryPass({to, {size, size}})) {
      return gate_.Reply(to, reply(*page));
    }
  }
  if (request.declinable && DiskIsStuck(node_)) return server_.Fail(to, Declined());
  const size_t request_size = request.interval.start.size() + request.interval.end.size();
  const ReadGate::Read at_gate{to, reader->Cost(), request_size};
  auto read = [reader = std::move(reader), request, credence = replica.credence()] {
    absl::StatusOr<store::Page> cold = reader->Read();
    if (cold.ok() && IsDisputed(*cold, request, credence))
      cold = absl::DataLossError(std::string(kDisputed));
    return cold;
  };
  ReadFromDisk(at_gate, std::move(read), reply);
}

void CallServer::Handle(ReplyTo to, const wire::Digest& request, Replica& replica) {
  if (request.interval.empty()) return server_.Fail(to, Code::kInvalid);
  const std::optional<Position> at = PrepareRead(to, request.point, replica, request.interval);
  if (!at) return;
  if (DiskIsStuck(node_)) return server_.Fail(to, Code::kBusy);
  std::unique_ptr<store::PageReader> reader =
      replica.contents()->tree().Scan({.interval = request.interval,
                                       .at = *at,
                                       .row_count_max = UINT64_MAX,
                                       .bytes_max = std::min<size_t>(request.page_size, kPageSize),
                                       .may_leap = false,
                                       .background = true});
  const size_t request_size = request.interval.start.size() + request.interval.end.size();
  const ReadGate::Read at_gate{to, reader->Cost(), request_size};
  ReadFromDisk(
      at_gate, [reader = std::move(reader)] { return ReadDigest(*reader); },
      [credence = replica.credence()](const wire::Digest::Reply& page) {
        return wire::Digest::Reply{page.sum, page.rest, credence};
      });
}

void CallServer::Handle(ReplyTo to, const wire::JudgeRows& request, Replica& replica) {
  using Finding = wire::JudgeRows::Finding;
  if (request.keys.empty() || request.finding > Finding::kOutvoted) {
    return server_.Fail(to, Code::kInvalid);
  }
  replica.Judge(request.keys, request.finding);
  if (request.finding == Finding::kConfirmed) return server_.Reply(to, rpc::Done{});
  ReplyOnceDurable(to, rpc::Done{});
}

void CallServer::Handle(ReplyTo to, const wire::NoteComparison& request, Replica& replica) {
  const store::TreeStats stats = replica.contents()->tree().Stats();
  server_.Reply(to, wire::NoteComparison::Reply{
                        replica.NoteComparison(request.note, loop_.now()),
                        static_cast<uint64_t>(node_.options.scrub_period / 1ms),
                        stats.unpacked_bytes + stats.immutable_bytes + stats.active_bytes,
                        replica.credence().disputed});
}

void CallServer::Handle(ReplyTo to, const wire::CountClears& /*request*/, Replica& replica) {
  replica.Absorb();  // A replica that serves no reads applies its log late.
  server_.Reply(to, wire::CountClears::Reply{replica.contents()->tree().Stats().clear_count});
}

void CallServer::Handle(ReplyTo to, const wire::FetchLog& request, Replica& replica) {
  replica.Absorb();
  Contents& contents = *replica.contents();
  if (request.from < contents.tail().start()) return server_.Fail(to, Code::kExpired);
  replica.Export(loop_.now(), /*may_begin=*/false);
  if (request.after_import) replica.SetExportedLogFrom(request.from);
  const Position end = std::max(request.to, request.after_import ? contents.applied() : 0);
  // The peer needs one block for this, and flushes only when its pool is half full.
  const size_t size =
      std::min(kFetchSize, node_.environment.arena.budget(pool::Arena::Use::kLog) / 8);
  const std::string records = contents.Copy(request.from, end, size);
  if (records.empty() && request.from < request.to) {
    return server_.Fail(to, Code::kRetry, "the source lacks those records");
  }
  server_.Reply(to, wire::FetchLog::Reply{records, records.size() >= size});
}

void CallServer::Handle(ReplyTo to, const wire::FetchCheckpoint& request, Replica& replica) {
  const Checkpoints::Saved* saved = replica.Export(loop_.now(), /*may_begin=*/true);
  CheckpointNote note;
  if (saved == nullptr || !Decode(*saved->mark.note, note)) {
    return server_.Fail(to, Code::kRetry, "the source has no checkpoint yet");
  }
  std::vector<uint64_t> damaged = node_.engine->DamagedFiles(*saved->files);
  const bool is_last = request.sole_copy && !request.gone.empty();
  if (replica.credence().outvoted && !is_last) return server_.Fail(to, Code::kDamaged, kOutvoted);
  if (!damaged.empty() && !is_last && !replica.IsBestLeft(request.gone)) {
    return server_.Fail(to, Code::kDamaged, "the source is waiting for its own repair");
  }
  server_.Reply(to, wire::FetchCheckpoint::Reply{node_.engine->Describe(*saved->files), note.state,
                                                 std::move(damaged), replica.credence(),
                                                 replica.purge_progress().export_cleaned_by});
}

void CallServer::Handle(ReplyTo to, const wire::FetchFile& request, Replica& replica) {
  const Checkpoints::Saved* saved = replica.Export(loop_.now(), /*may_begin=*/false);
  if (saved == nullptr) return server_.Fail(to, Code::kRetry, "the source let the checkpoint go");
  ReadFromDisk(
      {to, kPieceCost},
      [this, files = saved->files, request] {
        return node_.engine->ReadPiece(*files,
                                       {request.file, request.offset, request.size, request.as_is});
      },
      [](const std::string& bytes) { return wire::FetchFile::Reply{bytes}; });
}

}  // namespace weir::replica
