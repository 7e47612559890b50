#pragma once

#include <optional>
#include <string>

#include "resp/long_reply.h"

namespace weir::resp {

// Makes the reply to KEYS, or without a pattern to DBSIZE, as the pages of a scan arrive.
class KeysReply final : public RowSink {
 public:
  explicit KeysReply(std::optional<std::string> pattern) : pattern_(std::move(pattern)) {}

  void Add(std::span<const Row> rows) override;
  void Clear() override { *this = KeysReply(std::move(pattern_)); }

  // Takes the scan's status and its last page. Returns what became of the command.
  Status End(Status status, std::span<const Row> rows);
  Buffer Reply() &&;

 private:
  std::optional<std::string> pattern_;
  LongReply keys_;
  int64_t row_count_ = 0;
  bool too_costly_ = false;
};

}  // namespace weir::resp
