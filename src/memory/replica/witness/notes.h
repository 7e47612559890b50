#pragma once

#include <map>
#include <mutex>

#include "common/rpc/server.h"
#include "memory/journal/journal.h"
#include "protocol/wire/witness_calls.h"

namespace weir::replica {

class Node;

// What a node keeps as a witness, for all its loops. Thread-safe.
//
// Notes are stored in the journal alone, so one shares the commit that the node's own copies need
// anyway. All are written again with each round of Receipts, and so outlast trimming.
class Notes {
 public:
  // Serves protocol/wire/witness_calls.h.
  void ServeOn(Node& node, io::Loop& loop, rpc::Server& server);

  // Of an entry of EntryKind::kNotes.
  void Replay(std::string_view bytes);
  // Whether an entry could not be decoded.
  bool lost_some() const;
  // Enqueues them all anew.
  void Repeat(journal::Journal& journal);

  std::vector<log::Note> All() const;
  size_t count() const;
  // Zeros if there is none.
  log::Note Of(RangeId range) const;

 private:
  std::vector<wire::TakeNotes::Refusal> Take(journal::Journal& journal,
                                             const std::vector<log::Note>& notes);
  log::Note Fence(const wire::FenceWitness& fence);
  void Free(const std::vector<log::Note>& notes);
  // With the lock held.
  void Raise(const log::Note& note);

  mutable std::mutex mutex_;  // Taken before the journal's.
  std::map<RangeId, log::Note> notes_;
  std::map<RangeId, Epoch> promises_;
  bool lost_some_ = false;
};

}  // namespace weir::replica
