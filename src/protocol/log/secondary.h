#pragma once

// What a range's log says of a secondary cluster. See docs/secondary.md.

#include <string>
#include <vector>

#include "common/base/keys.h"
#include "common/base/types.h"

namespace weir::log {

inline constexpr uint32_t kSecondaryLevel = 3;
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
  bool anew = false;      // All keys are loaded, and not only the changes since `point`.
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
  // It has been recovered or has missed a phase, so only loading all keys anew makes it whole.
  bool spoiled = false;
  // In the first range: the keys of the whole cluster that this phase has loaded. In order, and
  // none touches the next.
  std::vector<Bounds> loaded;
  WEIR_FIELDS(phase, spoiled, loaded)

  bool operator==(const Secondary&) const = default;
  bool valid() const { return phase.number != 0 && phase.kind <= Phase::Kind::kHidden; }
  bool read_only() const { return phase.read_only(); }
  bool follows() const { return phase.follows(); }
  // A join carries none of this, and needs the rows of a whole point.
  bool allows_seal() const { return !spoiled && phase.kind <= Phase::Kind::kShown; }
  bool HasLoaded(const Bounds& keys) const;

  // Ignores a phase that is not later.
  void Enter(const Phase& next);
  void NoteLoaded(Bounds keys);
  // For the range that a recovery makes of a copy.
  Secondary Recovered() const { return {phase, follows()}; }
};

}  // namespace weir::log
