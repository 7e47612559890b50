#include "memory/store/file/file_claims.h"

#include <cmath>

namespace weir::store {

FileClaims::FileClaims(Folder& folder, const FileSet& files) : folder_(folder) {
  for (const RunPtr& run : files.runs) {
    const Bounds& bounds = run->bounds();
    for (const FilePtr& file : run->files()) {
      const uint64_t bytes = BytesInside(*file, bounds);
      inside_bytes_ += bytes;
      unpacked_bytes_ += static_cast<uint64_t>(static_cast<double>(bytes) / file->stored_share());
      whole_bytes_ += file->ref().size();
      if (bounds.Contains(file->first_key()) && bounds.Contains(file->last_key())) continue;
      file->claimed_bytes += bytes;
      partial_.push_back({file, bytes});
    }
  }
  if (!partial_.empty()) ++folder_.claim_change_count;
}

FileClaims::~FileClaims() {
  for (const auto& [file, bytes] : partial_) file->claimed_bytes -= bytes;
  if (!partial_.empty()) ++folder_.claim_change_count;
}

void FileClaims::Recount() const {
  const uint64_t count = folder_.claim_change_count;
  if (std::exchange(seen_change_count_, count) == count) return;
  double unclaimed = 0;
  double overclaimed = 0;
  for (const Claim& claim : partial_) {
    const double bytes = claim.Unclaimed();
    (bytes > 0 ? unclaimed : overclaimed) += std::abs(bytes);
  }
  unclaimed_bytes_ = static_cast<uint64_t>(unclaimed);
  overclaimed_bytes_ = static_cast<uint64_t>(overclaimed);
}

uint64_t FileClaims::UnclaimedBytes() const {
  Recount();
  return unclaimed_bytes_;
}

uint64_t FileClaims::OwnBytes() const {
  Recount();
  return inside_bytes_ - overclaimed_bytes_;
}

uint64_t FileClaims::OwnUnpackedBytes() const {
  if (inside_bytes_ == 0) return 0;
  const double own_share = static_cast<double>(OwnBytes()) / static_cast<double>(inside_bytes_);
  return static_cast<uint64_t>(own_share * static_cast<double>(unpacked_bytes_));
}

double FileClaims::UnclaimedBytes(const SortedFile& file) const {
  const auto claim = std::ranges::find(partial_, &file, [](auto& one) { return one.file.get(); });
  return claim == partial_.end() ? 0 : std::max(claim->Unclaimed(), 0.0);
}

double FileClaims::Claim::Unclaimed() const {
  const auto claimed = static_cast<double>(std::max<uint64_t>(file->claimed_bytes, 1));
  const double unclaimed = static_cast<double>(file->ref().size()) - claimed;
  return unclaimed * static_cast<double>(bytes) / claimed;
}

}  // namespace weir::store
