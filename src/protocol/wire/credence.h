#pragma once

#include <string>
#include <vector>

#include "common/base/keys.h"

namespace weir::wire {

// How far a copy's rows can be believed. The copy stores this with them, and it goes wherever they
// go: to both parts of a split, and to a peer that is filled or repaired from them.
struct Credence {
  // Beyond this, more keys count as disputed than are.
  static constexpr size_t kDisputedCountMax = 32;

  // The nodes that made these rows out of the log. Copies with a common origin may share a mistake,
  // so they are one witness. The empty name stands for an origin that is not known.
  std::vector<std::string> origins = {""};
  // Keys on which the copies differed, and on which this one has not been confirmed since. It
  // answers no read of them. They are in order, and no two touch.
  std::vector<Bounds> disputed;
  // Two witnesses agreed against it. It stays in quarantine until all its rows are replaced.
  bool outvoted = false;
  WEIR_FIELDS(origins, disputed, outvoted)

  bool operator==(const Credence&) const = default;

  bool IsIndependentOf(const Credence& other) const;
  void AddOrigins(const std::vector<std::string>& more);

  bool Disputes(std::string_view key) const;
  bool Disputes(const Bounds& keys) const;
  void Dispute(Bounds keys);
  void Settle(const Bounds& keys);
  // Drops what is disputed outside these keys.
  void Narrow(const Bounds& keys);
};

}  // namespace weir::wire
