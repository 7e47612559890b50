#pragma once

#include "resp/writer.h"

namespace weir::resp {

// The elements of a RANGE's reply.
void WriteEachRow(Writer& writer, std::span<const Row> rows);

// Encodes the reply to a RANGE of many pages as they arrive. All at once, 64 MiB would hold up the
// lane, and the writes to the ranges that it owns, for about 50 ms.
class LongReply final : public RowSink {
 public:
  void Add(std::span<const Row> rows) override;
  void Clear() override;
  // Returns the whole reply, and is then empty.
  Buffer Finish(std::span<const Row> last_rows);

  size_t row_count() const { return row_count_; }

 private:
  Buffer bytes_;
  size_t row_count_ = 0;
};

}  // namespace weir::resp
