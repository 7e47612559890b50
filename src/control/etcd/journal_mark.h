#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/base/types.h"

namespace weir::control {

// What etcd holds of a memory node's disk. See docs/formats/etcd.md.
struct JournalMark {
  // Folders that release 0.1.0 used get an id up to this. Its marks name no pair, and are theirs.
  static constexpr uint64_t kInheritedPairIdMax = UINT32_MAX;

  // Folders that the node ran on earlier. They may only have been unmounted.
  struct Former {
    uint64_t pair_id = 0;
    uint64_t durable_end = 0;
    uint64_t run = 0;
    std::set<RangeId> outdated;  // The ranges that the node has held on other folders since.
    uint32_t doubt = 0;
  };

  std::string cluster_id;
  uint64_t durable_end = 0;
  uint64_t token = 0;           // Of a clean stop; 0 if there is none.
  uint64_t start = 0;           // Of the process that wrote it: see Member.
  uint64_t pair_id = 0;         // See node::Folders. 0 if it is not known.
  uint64_t run = 0;             // The folders hold this number, or a higher one.
  std::vector<Former> formers;  // The latest first.
  uint32_t doubt = 0;           // The latest that the folders have had: see wire::Continuity.
  // etcd's Raft index exceeded its revision by at least this much before the mark was written.
  std::optional<int64_t> raft_lead;
  // Of the process that wrote it, as in Beginning; 0 if absent.
  uint64_t boot_id = 0;
  uint64_t began_at = 0;

  // Whether it says anything of these folders.
  bool Names(uint64_t folders_pair_id) const;
  // Makes it the mark of these folders. If they are former ones, it returns what has outdated them.
  // Any others answer for the journal of the last.
  std::set<RangeId> MoveTo(uint64_t new_pair_id);
  void Outdate(RangeId range);

  std::string ToJson() const;
  // `key` is for the error's message.
  static absl::StatusOr<JournalMark> Parse(const std::string& key, const std::string& json);
  // Nothing unless the value is a mark of that cluster.
  static std::optional<uint64_t> DurableEndIn(const std::optional<std::string>& value,
                                              const std::string& cluster_id);
};

}  // namespace weir::control
