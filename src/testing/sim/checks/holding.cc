#include "testing/sim/checks/holding.h"

#include "common/base/hash.h"
#include "protocol/log/removal_mark.h"

namespace weir::sim {
namespace {

void Extend(Holding& holding, std::string_view records) {
  while (const std::optional<log::Record> record = log::Record::Peek(records)) {
    records.remove_prefix(record->bytes().size());
    if (record->start() != holding.history.end.position) continue;
    holding.history.end = record->end();
    const log::Kind kind = record->kind();
    holding.sealed = holding.sealed || kind == log::Kind::kSeal;
    if (log::Start start; kind == log::Kind::kStart && Decode(record->body(), start)) {
      holding.history.terms.push_back({start.epoch, record->start()});
    }
    const bool swaps = kind == log::Kind::kSwap;
    if (log::Replicas set; (swaps || kind == log::Kind::kReplicas) && Decode(record->body(), set)) {
      holding.set = std::move(set.names);
      holding.swapping = swaps;
    }
    if (log::Witnesses named; kind == log::Kind::kWitnesses && Decode(record->body(), named)) {
      holding.witnesses = std::move(named);
    }
    if (log::Split split;
        kind == log::Kind::kSplit && Decode(record->body(), split) && split.child != 0) {
      holding.unapplied_splits.push_back({record->end().position, split.child});
    }
  }
}

}  // namespace

Holding Holding::Of(replica::Replica& replica) {
  Holding holding{.standing = replica.standing(),
                  .promised = replica.promised(),
                  .fenced = !replica.holder().node.empty()};
  if (const auto removal_mark = log::RemovalMark::Parse(replica.removal_mark())) {
    holding.removal_mark = removal_mark->rank();
    holding.buried = removal_mark->final();
  }
  replica::Contents* contents = replica.contents();
  if (contents == nullptr) return holding;
  holding.applied = contents->applied();
  holding.history = contents->state().history;
  holding.set = contents->state().range.replicas;
  holding.witnesses = log::Witnesses::Of(contents->state().witnesses);
  holding.swapping = contents->state().swapping;
  holding.sealed = contents->state().sealed != 0;
  for (Position from = holding.applied; from < contents->end();) {
    const std::string_view records = contents->tail().From(from).records;
    Extend(holding, records);
    from += records.size();
  }
  replica.inbox().Peek([&](std::string_view records) { Extend(holding, records); });
  return holding;
}

uint64_t Holding::Fingerprint(replica::Replica& replica) {
  std::array<uint64_t, 7> words = {static_cast<uint64_t>(replica.standing()), replica.promised()};
  words[6] = replica.holder().node.size();
  if (replica::Contents* contents = replica.contents()) {
    words[2] = contents->applied();
    words[3] = contents->end();
    words[4] = contents->tail().end().checksum;
    replica.inbox().Peek([&](std::string_view records) { words[5] += records.size(); });
  }
  return Hash({reinterpret_cast<const char*>(words.data()), sizeof(words)});
}

}  // namespace weir::sim
