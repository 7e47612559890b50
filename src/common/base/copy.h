#pragma once

#include <cstring>
#include <string_view>

// Each of these copies the bytes to a place that they do not overlap, and returns the end there.
namespace weir {

// Beyond this size the C library copies with `rep movsb`. At most alignments that takes several
// times as long as a loop on AMD's Zen 3 and 4: see journal/string-instructions.md.
inline constexpr size_t kCopiedPartSize = 2048;

char* CopyInParts(std::string_view bytes, char* out);

inline char* CopyBytes(std::string_view bytes, char* out) {
  size_t size = bytes.size();
  if (size > kCopiedPartSize) return CopyInParts(bytes, out);
  // A compiler that knows a bound on the size would use that instruction itself.
  asm("" : "+r"(size));
  if (size > 0) std::memcpy(out, &bytes.front(), size);
  return out + size;
}

// For bytes that are mostly too few to be worth a call.
[[gnu::always_inline]] inline char* CopyShort(std::string_view bytes, char* out) {
  const size_t size = bytes.size();
  const auto copy_ends = [&](size_t part) {
    std::memcpy(out, &bytes.front(), part);
    std::memcpy(out + size - part, &bytes[size - part], part);
  };
  if (size > 64) return CopyBytes(bytes, out);
  if (size > 16) {
    size > 32 ? copy_ends(32) : copy_ends(16);
  } else if (size >= 4) {
    size > 8 ? copy_ends(8) : copy_ends(4);
  } else if (size > 0) {
    copy_ends(1);
    out[size / 2] = bytes[size / 2];
  }
  return out + size;
}

}  // namespace weir
