#pragma once

#include <map>
#include <set>

#include "commands/backup/continuous/folder.h"

namespace weir::backup {

// The files of changes that lead on from one point. Unlike a Catalog, it needs no base and reads
// nothing of earlier generations.
class Trail {
 public:
  // It ends before any file with one of the `excluded` paths.
  static absl::StatusOr<Trail> Read(const Folder& folder, UnixMs from,
                                    const std::set<std::string>& excluded);

  // The last point that it leads all keys to, or 0.
  UnixMs LastPoint() const;
  bool LeadsTo(UnixMs point) const;
  // For such a point, in the order in which they apply.
  std::vector<Contents::File> Files(const Bounds& keys, UnixMs point) const;

 private:
  struct Share {
    Bounds keys;
    std::map<UnixMs, Contents::File> files;  // By the point at which each ends.
  };

  std::vector<Share> shares_;  // By their first keys.
};

}  // namespace weir::backup
