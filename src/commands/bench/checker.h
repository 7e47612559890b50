#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "common/base/prefetch.h"
#include "common/base/slab.h"

namespace weir::bench {

// Names one SET among all those of a checker. Versions are only ever compared for equality.
using Version = uint32_t;
inline constexpr Version kAbsent = 0;

// Knows which versions a read may return, for keys that have no other writer. Each key has a slot.
//
// A read may return the newest version that was acknowledged or read before the read began, or any
// write issued after that one and before the read ended, unless that write is refused.
//
// A key at rest costs four bytes. One with operations in flight, or whose last write's outcome is
// unknown, also has a history, which reaches back to what its oldest read in flight may return.
class Checker {
 public:
  using Slot = uint32_t;
  // A place in a key's history.
  using Ticket = uint32_t;

  enum class Fate : uint8_t {
    kPending,
    kAcknowledged,
    kRefused,
    kUnknown,  // It may take effect, before later writes to its key.
    kStray,    // It may take effect at any time: its connection broke.
  };

  // Every key starts absent.
  explicit Checker(size_t slot_count);

  Version NewVersion();

  // A delete writes kAbsent. A key may have only one delete in flight, and no SET after it.
  Ticket BeginWrite(Slot slot, Version version);
  Ticket BeginRead(Slot slot);

  // These return what was wrong, or an empty string.
  std::string_view EndWrite(Slot slot, Ticket ticket, Fate fate);
  std::string_view EndRead(Slot slot, Ticket ticket, Version seen);
  // For a read that gave no answer.
  void CancelRead(Slot slot, Ticket ticket);

  // True if the key is surely absent and has nothing in flight, so that another may take its slot.
  bool Vacant(Slot slot) const { return words_[slot] == kAbsent; }
  bool AtRest(Slot slot) const { return words_[slot] < kHasHistory; }
  void PrefetchWord(Slot slot) const { PrefetchLine(&words_[slot]); }
  // Requires an operation in flight on the key. It reads the word.
  void PrefetchHistory(Slot slot) const { PrefetchLine(&histories_[words_[slot] - kHasHistory]); }

 private:
  struct Write {
    // Made in place, as a wide copy of fields that were just stored waits for all earlier stores.
    Write(Version its_version, Fate its_fate, uint32_t pin_count)
        : version(its_version), fate(its_fate), pins(pin_count) {}

    Version version;
    Fate fate;
    bool seen = false;
    uint32_t pins;  // Operations in flight that hold its ticket.
  };

  // Usually one cache line, since it has gone cold by the time that an answer comes.
  struct alignas(64) History {
    absl::InlinedVector<Write, 3> writes;  // In the order of issue, from ticket `first` on.
    Ticket first = 0;
    uint32_t unused = 0;  // How many at the front no operation can refer to any more.
    Ticket floor = 0;     // The newest write that is known to have taken effect.
    uint32_t pins = 0;

    Write& at(Ticket ticket) { return writes[ticket - first]; }
    Ticket end() const { return first + writes.size(); }
    void Raise(Ticket ticket) {
      if (ticket - first > floor - first) floor = ticket;
    }
  };

  // A slot's word is the key's version, or this bit and the index of its history.
  static constexpr uint32_t kHasHistory = uint32_t{1} << 31;

  History& Open(Slot slot);
  std::string_view Judge(History& history, Ticket ticket, Version seen) const;
  void Unpin(Slot slot, History& history, Ticket ticket);

  std::vector<uint32_t> words_;
  Slab<History> histories_;
  absl::flat_hash_set<Version> strays_;
  Version last_version_ = kAbsent;
};

}  // namespace weir::bench
