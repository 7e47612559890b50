#pragma once

#include <string_view>

#include "common/base/codec.h"
#include "common/base/types.h"

// A key and its value, as pages of scans, dumps and join records hold them.
namespace weir {

// Added to the stored size of a key whose value has a deadline. No key is this long, so a value
// without one takes no byte more.
inline constexpr size_t kDeadlineMark = 8192;

inline void PutRow(Buffer& out, std::string_view key, std::string_view value, UnixMs deadline) {
  if (deadline == 0) return Encode(out, key, value);
  Encode(out, key.size() + kDeadlineMark);
  out.Append(key);
  Encode(out, value, deadline);
}

[[nodiscard]] inline bool GetRow(Reader& reader, std::string_view& key, std::string_view& value,
                                 UnixMs& deadline) {
  size_t code = 0;
  if (!reader(code) || code >= 2 * kDeadlineMark || code % kDeadlineMark > reader.rest().size()) {
    return false;
  }
  key = reader.rest().substr(0, code % kDeadlineMark);
  reader = Reader(reader.rest().substr(key.size()));
  deadline = 0;
  return reader(value) && (code < kDeadlineMark || (reader(deadline) && deadline != 0));
}

}  // namespace weir
