#include "memory/replica/witness/notes.h"

#include "common/base/counter.h"
#include "memory/replica/node.h"
#include "memory/replica/restart/stored.h"

namespace weir::replica {
namespace {

using rpc::Code;
using rpc::ReplyTo;

Counter taken_notes("weir_witness_notes_total", "Notes taken in place of a late third copy");

void Enqueue(journal::Journal& journal, const std::vector<log::Note>& notes) {
  if (notes.empty()) return;
  const auto bytes = std::make_shared<std::string>(Encoded(notes));
  journal.Enqueue({0, static_cast<uint8_t>(EntryKind::kNotes), *bytes}, bytes);
}

}  // namespace

void Notes::ServeOn(Node& node, io::Loop& loop, rpc::Server& server) {
  server.Handle<wire::TakeNotes>([&, this](ReplyTo to, const wire::TakeNotes& request) {
    if (request.notes.size() > wire::TakeNotes::kNoteCountMax) {
      return server.Fail(to, Code::kInvalid, "too many notes");
    }
    if (node.environment.level() < log::kWitnessLevel) {
      return server.Fail(to, Code::kUnsupported, "the folders' level allows no notes");
    }
    wire::TakeNotes::Reply reply{node.continuity.boot_id(), Take(*node.journal, request.notes)};
    node.journal->WhenDurable([&loop, &server, to, reply = std::move(reply)](bool durable) mutable {
      loop.Post([&server, to, durable, reply = std::move(reply)] {
        durable ? server.Reply(to, reply) : server.Fail(to, Code::kDamaged, "the journal failed");
      });
    });
  });
  server.Handle<wire::FenceWitness>([&server, this](ReplyTo to, const wire::FenceWitness& request) {
    server.Reply(to, Fence(request));
  });
  server.Handle<wire::FreeNotes>([&server, this](ReplyTo to, const wire::FreeNotes& request) {
    Free(request.notes);
    server.Reply(to, rpc::Done{});
  });
}

std::vector<wire::TakeNotes::Refusal> Notes::Take(journal::Journal& journal,
                                                  const std::vector<log::Note>& notes) {
  std::vector<wire::TakeNotes::Refusal> refusals;
  std::vector<log::Note> taken;
  taken.reserve(notes.size());
  const std::lock_guard lock(mutex_);
  for (const log::Note& note : notes) {
    const auto promise = promises_.find(note.range);
    if (promise != promises_.end() && note.epoch < promise->second) {
      refusals.push_back({note.range, promise->second});
    } else {
      Raise(note);
      taken.push_back(note);
    }
  }
  taken_notes.Add(taken.size());
  Enqueue(journal, taken);
  return refusals;
}

void Notes::Raise(const log::Note& note) {
  log::Note& kept = notes_[note.range];
  if (kept.rank() <= note.rank()) kept = note;
}

log::Note Notes::Fence(const wire::FenceWitness& fence) {
  {
    const std::lock_guard lock(mutex_);
    Epoch& promised = promises_[fence.range];
    promised = std::max(promised, fence.epoch);
  }
  return Of(fence.range);
}

void Notes::Free(const std::vector<log::Note>& notes) {
  const std::lock_guard lock(mutex_);
  for (const log::Note& note : notes) {
    const auto kept = notes_.find(note.range);
    if (kept != notes_.end() && kept->second == note) notes_.erase(kept);
  }
}

void Notes::Replay(std::string_view bytes) {
  std::vector<log::Note> notes;
  const std::lock_guard lock(mutex_);
  if (!Decode(bytes, notes)) {
    lost_some_ = true;
    return;
  }
  for (const log::Note& note : notes) Raise(note);
}

void Notes::Repeat(journal::Journal& journal) {
  std::vector<log::Note> part;
  const std::lock_guard lock(mutex_);
  for (const auto& [range, note] : notes_) {
    part.push_back(note);
    if (part.size() == wire::TakeNotes::kNoteCountMax) Enqueue(journal, std::exchange(part, {}));
  }
  Enqueue(journal, part);
}

bool Notes::lost_some() const {
  const std::lock_guard lock(mutex_);
  return lost_some_;
}

std::vector<log::Note> Notes::All() const {
  const std::lock_guard lock(mutex_);
  std::vector<log::Note> all;
  all.reserve(notes_.size());
  for (const auto& [range, note] : notes_) all.push_back(note);
  return all;
}

size_t Notes::count() const {
  const std::lock_guard lock(mutex_);
  return notes_.size();
}

log::Note Notes::Of(RangeId range) const {
  const std::lock_guard lock(mutex_);
  const auto kept = notes_.find(range);
  return kept == notes_.end() ? log::Note{} : kept->second;
}

}  // namespace weir::replica
