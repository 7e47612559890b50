#include "proxy/resp/commands/keys_reply.h"

#include <fmt/format.h>

#include <vector>

#include "proxy/resp/commands/glob.h"
#include "proxy/resp/commands/plan.h"

namespace weir::resp {
namespace {

// For one page, which holds the loop. Ordinary patterns take a step or two for each of its bytes.
constexpr size_t kMatchStepsMax = 4'000'000;

constexpr Status kTooLarge{
    Status::Code::kInvalid,
    "KEYS and DBSIZE read at most 64 MiB of keys and values: use SCAN, or weir status for sizes"};
constexpr Status kTooCostly{Status::Code::kInvalid,
                            "the pattern takes too long for KEYS: use SCAN"};

// The least possible key above this one; empty if there is none.
std::string NextKey(std::string key) {
  return key.size() < kKeySizeMax ? std::move(key) + '\0' : PrefixEnd(std::move(key));
}

}  // namespace

void KeysReply::Add(std::span<const Row> rows) {
  row_count_ += rows.size();
  if (!pattern_ || too_costly_ || rows.empty()) return;
  std::vector<Value> found;
  size_t seen = 0;
  for (size_t steps = 0; seen < rows.size() && !too_costly_; ++seen) {
    if (GlobMatches(*pattern_, rows[seen].key, steps)) found.emplace_back(rows[seen].key);
    too_costly_ = steps > kMatchStepsMax;
  }
  last_key_ = rows[seen - 1].key;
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
  Writer(reply).Integer(static_cast<int64_t>(row_count_));
  return reply;
}

// A page is no snapshot, so it may end with the rows that came before the answer grew too large.
Status KeysReply::EndPage(Status status, std::span<const Row> rows, uint64_t limit) {
  const bool too_large = status.code == Status::Code::kInvalid && row_count_ > 0;
  if (status.ok()) Add(rows);
  has_more_ = too_large || too_costly_ || row_count_ == limit;
  return too_large ? Status{} : status;
}

std::string KeysReply::NextStart() const { return has_more_ ? NextKey(last_key_) : ""; }

Buffer KeysReply::Page(uint64_t cursor) && {
  Buffer page;
  Writer writer(page);
  writer.Array(2);
  writer.Bulk(fmt::to_string(cursor));
  writer.Raw(std::move(*this).Reply().view());
  return page;
}

}  // namespace weir::resp
