#pragma once

// The envelope of all bytes that follow the handshake: docs/formats/bundles.md.

#include <absl/status/statusor.h>

#include <optional>

#include "common/base/buffer.h"
#include "common/base/types.h"

namespace weir::io {

struct Bundle {
  enum class Kind : uint16_t { kData = 0, kOpen = 1, kClose = 2, kRefuse = 3 };

  static constexpr size_t kHeaderSize = 20;
  // So a large value keeps the other streams waiting only briefly.
  static constexpr size_t kBodySizeMax = 16 * kKiB - kHeaderSize;

  size_t size() const { return kHeaderSize + body.size(); }

  Kind kind = Kind::kData;
  uint32_t stream = 0;
  uint32_t credit = 0;  // The peer may send so many more bytes on the stream.
  std::string_view body;
};

// TLS checks the bytes itself.
enum class BodyChecksum : bool { kOff, kOn };

void AppendBundle(const Bundle& bundle, BodyChecksum checksum, Buffer& out);
// The bundle at the front, or none if it is unfinished. Damage gives DataLoss.
absl::StatusOr<std::optional<Bundle>> ParseBundle(std::string_view bytes, BodyChecksum checksum);

}  // namespace weir::io
