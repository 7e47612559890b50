#pragma once

#include <absl/status/statusor.h>

#include <string>

namespace weir::node {

// What etcd holds of a memory node's disk. See docs/formats/etcd.md.
struct JournalMark {
  std::string cluster_id;
  uint64_t durable_end = 0;
  uint64_t token = 0;  // Of a clean stop; 0 if there is none.
  uint64_t start = 0;  // Of the process that wrote it: see control::Member.

  std::string ToJson() const;
  // `key` is for the error's message.
  static absl::StatusOr<JournalMark> Parse(const std::string& key, const std::string& json);
};

}  // namespace weir::node
