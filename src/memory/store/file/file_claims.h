#pragma once

#include "memory/store/file_set.h"

namespace weir::store {

// A tree's part in each of its files. What no tree claims of a shared file is garbage, which goes
// only when all that share the file have rewritten their parts.
class FileClaims {
 public:
  FileClaims(Folder& folder, const FileSet& files);
  FileClaims(const FileClaims&) = delete;
  ~FileClaims();

  uint64_t inside_bytes() const { return inside_bytes_; }
  uint64_t whole_bytes() const { return whole_bytes_; }
  // This tree's share of what nobody claims.
  uint64_t UnclaimedBytes() const;
  double UnclaimedBytes(const SortedFile& file) const;
  // Trees whose bounds lie in one block each claim all of it. This counts only a share of that.
  uint64_t OwnBytes() const;
  uint64_t OwnUnpackedBytes() const;  // The same, as reads see them.

 private:
  struct Claim {
    FilePtr file;
    uint64_t bytes;

    // Below 0 if the claims add up to more than the file.
    double Unclaimed() const;
  };

  void Recount() const;

  Folder& folder_;
  std::vector<Claim> partial_;
  uint64_t inside_bytes_ = 0;
  uint64_t unpacked_bytes_ = 0;
  uint64_t whole_bytes_ = 0;
  mutable std::optional<uint64_t> seen_change_count_;
  mutable uint64_t unclaimed_bytes_ = 0;
  mutable uint64_t overclaimed_bytes_ = 0;
};

}  // namespace weir::store
