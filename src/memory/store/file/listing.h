#pragma once

#include <absl/functional/function_ref.h>

#include "memory/store/file_set.h"

namespace weir::store {

inline constexpr uint32_t kListingFormat = 4;
inline constexpr uint32_t kListingFormatMin = 3;

// A FileSet as a checkpoint stores it and as a peer is told it.
struct Listing {
  uint32_t format = kListingFormat;
  Bounds bounds;
  Position floor = 0;
  std::vector<Position> pins;
  std::vector<std::vector<FileRef>> runs;  // Newest first.
  std::vector<Cut> cuts;                   // One for each run.
  Timeline timeline;

  void PutTo(Writer& out) const { out(format, bounds, floor, pins, runs, cuts, timeline); }
  [[nodiscard]] bool GetFrom(Reader& in) {
    return in(format, bounds, floor, pins, runs, cuts) && (format < 4 || in(timeline));
  }
};

Listing ListingOf(const FileSet& files);

// Reads untrusted bytes: DataLoss if they are malformed, FailedPrecondition for another version.
absl::StatusOr<Listing> ReadListing(Reader& reader);

// DataLoss if the files do not form runs.
absl::StatusOr<std::shared_ptr<const FileSet>> Assemble(
    const Listing& listing, absl::FunctionRef<absl::StatusOr<FilePtr>(const FileRef&)> open);

}  // namespace weir::store
