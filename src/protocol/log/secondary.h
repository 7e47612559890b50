#pragma once

// What a range's log says of a secondary cluster. See docs/secondary.md.

#include <string>
#include <vector>

#include "common/base/keys.h"
#include "common/base/types.h"

namespace weir::log {

inline constexpr uint32_t kSecondaryLevel = 4;
// In place of a snapshot: the pin at which a range is read while it loads. It has no time limit.
inline constexpr uint64_t kShownPin = 0;

// A cluster goes through one sequence of phases. The first range's log decides what each is, and
// the next is proposed only once all ranges have entered the last. So no range shows a point until
// all have stopped showing the one before, and none is written to while another shows it unpinned.
struct Phase {
  enum class Kind : uint8_t {
    kWritable,
    kShown,    // Read-only, and its keys are those of `point`.
    kLoading,  // It takes the rows of `target`, and goes on showing `point`.
    kHidden,   // It has loaded `point`. Reads wait.
  };

  uint64_t number = 0;
  Kind kind = Kind::kWritable;
  std::string primary;  // The id of the cluster that it follows; empty if it is only demoted.
  UnixMs point = 0;     // 0 until it has loaded one.
  UnixMs target = 0;
  // If not 0, all keys are loaded, and not only the changes since `point`. That mends the ranges
  // which were spoiled in epochs up to this one: those that its proposer knew of.
  Epoch anew = 0;
  bool promotes = false;  // The cluster becomes writable at `target`.
  WEIR_FIELDS(number, kind, primary, point, target, anew, promotes)

  bool operator==(const Phase&) const = default;
  bool read_only() const { return kind != Kind::kWritable; }
  bool follows() const { return read_only() && !primary.empty(); }
  UnixMs AgeAt(UnixMs now) const { return now > point ? now - point : 0; }
};

// Kind::kPhase: replaces the one in the range's state.
struct Secondary {
  Phase phase;
  // If not 0, the epoch in which it was recovered or was found to have missed a phase. A later
  // recovery has a higher one.
  Epoch spoiled = 0;
  // In the first range: the keys of the whole cluster that this phase has loaded. In order, and
  // none touches the next.
  std::vector<Bounds> loaded;
  WEIR_FIELDS(phase, spoiled, loaded)

  bool operator==(const Secondary&) const = default;
  bool valid() const { return phase.number != 0 && phase.kind <= Phase::Kind::kHidden; }
  bool read_only() const { return phase.read_only(); }
  bool follows() const { return phase.follows(); }
  // A join carries none of this, and needs the rows of a whole point.
  bool allows_seal() const {
    return !follows() || (spoiled == 0 && phase.kind == Phase::Kind::kShown);
  }
  bool HasLoaded(const Bounds& keys) const;

  // Ignores a phase that is not later. `epoch` is the owner's.
  void Enter(const Phase& next, Epoch epoch);
  void NoteLoaded(Bounds keys);
  Secondary RecoveredIn(Epoch epoch) const { return {phase, valid() ? epoch : 0}; }
};

}  // namespace weir::log
