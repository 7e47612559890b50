#pragma once

#include <map>

#include "commands/backup/continuous/folder.h"

namespace weir::backup {

// The files of changes that lead on from one point. Unlike a Catalog, it needs no base and reads
// nothing of earlier generations.
class Trail {
 public:
  // It ends before any file whose path `is_excluded`.
  static absl::StatusOr<Trail> Read(const Folder& folder, UnixMs from,
                                    absl::FunctionRef<bool(const std::string&)> is_excluded);

  // Those that it leads all keys to, in order.
  std::vector<UnixMs> Points() const;
  // Whether all shares say that they have no later point than the one that it leads on from.
  bool ends_at_start() const { return ends_at_start_; }
  bool LeadsTo(UnixMs point) const;
  // For such a point, in the order in which they apply.
  std::vector<Contents::File> Files(const Bounds& keys, UnixMs point) const;

 private:
  struct Share {
    Bounds keys;
    std::map<UnixMs, Contents::File> files;  // By the point at which each ends.
  };

  std::vector<Share> shares_;  // By their first keys.
  bool ends_at_start_ = true;
};

}  // namespace weir::backup
