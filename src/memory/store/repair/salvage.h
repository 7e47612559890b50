#pragma once

// What ReadSalvage() encodes. docs/repair.md says how a rebuild uses it.

#include "memory/store/tree.h"

namespace weir::store {

struct SalvagedVersion {
  Position version = 0;
  std::optional<std::string_view> value;  // Nothing for a tombstone.
  UnixMs deadline = 0;
  WEIR_FIELDS(version, value, deadline)
};

struct SalvagedKey {
  std::string_view key;
  bool sure = false;          // Damage hides no version of it that a read needs.
  std::string_view versions;  // One SalvagedVersion after another, newest first.
  WEIR_FIELDS(key, sure, versions)
};

// The versions that a damaged block may hold.
struct Doubt {
  Position above = 0;
  Position last = 0;
  WEIR_FIELDS(above, last)

  bool Covers(Position version) const { return above < version && version <= last; }
};

struct Salvage {
  std::string keys;  // One SalvagedKey after another.
  // Where the rest of the interval starts, above its start; nothing if the end was reached.
  std::optional<std::string> next;
  Retention allowed;          // By both the query and the files.
  Retention served;           // Less than that only if one key had too many versions to send.
  std::vector<Doubt> doubts;  // They hold for all its keys, and for those that it lacks.
  WEIR_FIELDS(keys, next, allowed, served, doubts)
};

}  // namespace weir::store
