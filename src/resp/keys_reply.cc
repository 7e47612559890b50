#include "resp/keys_reply.h"

#include <vector>

#include "resp/glob.h"

namespace weir::resp {
namespace {

// For one page, which holds the loop. Ordinary patterns take a step or two for each of its bytes.
constexpr size_t kMatchStepsMax = 4'000'000;

constexpr Status kTooLarge{
    Status::Code::kInvalid,
    "KEYS and DBSIZE read at most 64 MiB of keys and values: use SCAN, or weir status for sizes"};
constexpr Status kTooCostly{Status::Code::kInvalid,
                            "the pattern takes too long for KEYS: use SCAN"};

}  // namespace

void KeysReply::Add(std::span<const Row> rows) {
  row_count_ += std::ssize(rows);
  if (!pattern_ || too_costly_) return;
  std::vector<Value> found;
  size_t steps = 0;
  for (const Row& row : rows) {
    if (GlobMatches(*pattern_, row.key, steps)) found.emplace_back(row.key);
    too_costly_ = steps > kMatchStepsMax;
    if (too_costly_) return;
  }
  keys_.Add(found);
}

Status KeysReply::End(Status status, std::span<const Row> rows) {
  if (!status.ok()) return status.code == Status::Code::kInvalid ? kTooLarge : status;
  Add(rows);
  return too_costly_ ? kTooCostly : status;
}

Buffer KeysReply::Reply() && {
  if (pattern_) return std::move(keys_).Finish<Value>({});
  Buffer reply;
  Writer(reply).Integer(row_count_);
  return reply;
}

}  // namespace weir::resp
