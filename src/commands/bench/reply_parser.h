#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "weir/types.h"

namespace weir::bench {

struct Reply {
  enum class Type : uint8_t { kSimple, kError, kInteger, kBulk, kNull, kRows, kDone };

  Type type = Type::kNull;
  std::string_view text;
  std::span<const Row> rows;
  size_t size = 0;  // On the wire.
};

// Parses the RESP2 replies that a load can get. An array holds keys and values in turn, or else
// is kDone: an OK for each command of a transaction.
class ReplyParser {
 public:
  enum class Progress : uint8_t { kComplete, kIncomplete, kMalformed };

  // Parses the reply at the front. After kIncomplete the next input must start with the same bytes,
  // which are not parsed again. The reply's views last until the next call, if the input does.
  Progress Parse(std::string_view input, Reply& reply);

 private:
  Progress ParseRows(std::string_view input, size_t header_size, int64_t count, Reply& reply);

  struct Extent {
    size_t offset = 0;
    size_t size = 0;
  };

  std::vector<Extent> elements_;  // Of the array that is arriving.
  std::vector<Row> rows_;
};

}  // namespace weir::bench
