#pragma once

#include <optional>
#include <string>

#include "proxy/resp/syntax/long_reply.h"

namespace weir::resp {

// Makes the reply to KEYS or SCAN, or without a pattern to DBSIZE, as the pages of a scan arrive.
class KeysReply final : public RowSink {
 public:
  explicit KeysReply(std::optional<std::string> pattern) : pattern_(std::move(pattern)) {}

  void Add(std::span<const Row> rows) override;
  void Clear() override { *this = KeysReply(std::move(pattern_)); }

  // Takes the scan's status and its last page. Returns what became of the command.
  Status End(Status status, std::span<const Row> rows);
  Buffer Reply() &&;

  // The same for SCAN, which asked for `limit` rows.
  Status EndPage(Status status, std::span<const Row> rows, uint64_t limit);
  // Where the next page starts; empty if there is none.
  std::string NextStart() const;
  Buffer Page(uint64_t cursor) &&;

 private:
  std::optional<std::string> pattern_;
  LongReply keys_;
  uint64_t row_count_ = 0;
  std::string last_key_;  // That was examined.
  bool too_costly_ = false;
  bool has_more_ = false;
};

}  // namespace weir::resp
