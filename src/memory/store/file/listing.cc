#include "memory/store/file/listing.h"

#include <absl/container/flat_hash_set.h>

#include "common/base/check.h"
#include "common/base/format_version.h"

namespace weir::store {
namespace {

constexpr size_t kRunCountMax = 4096;
constexpr uint64_t kDataSizeMax = uint64_t{1} << 40;

bool Plausible(const FileRef& ref) {
  return ref.data_size > 0 && ref.data_size <= kDataSizeMax &&
         ref.data_size % io::kSectorSize == 0 && ref.meta_size > 0 &&
         ref.meta_size <= kMetaSizeMax && ref.meta_size % io::kSectorSize == 0 &&
         ref.first_key <= ref.last_key;
}

bool Plausible(const Listing& listing) {
  if (listing.bounds.empty() || listing.runs.size() > kRunCountMax ||
      listing.cuts.size() != listing.runs.size() || !std::ranges::is_sorted(listing.pins) ||
      (!listing.pins.empty() && listing.pins.back() >= listing.floor)) {
    return false;
  }
  absl::flat_hash_set<uint64_t> ids;
  for (const std::vector<FileRef>& run : listing.runs) {
    for (const FileRef& ref : run) {
      if (!Plausible(ref) || !ids.insert(ref.id).second) return false;
    }
  }
  return true;
}

}  // namespace

Listing ListingOf(const FileSet& files) {
  Listing listing{.bounds = files.bounds,
                  .floor = files.retention.floor,
                  .pins = files.retention.pins,
                  .timeline = *files.timeline};
  for (const RunPtr& run : files.runs) {
    std::vector<FileRef>& refs = listing.runs.emplace_back();
    for (const FilePtr& file : run->files()) refs.push_back(file->ref());
    listing.cuts.push_back(run->cut());
  }
  return listing;
}

absl::StatusOr<Listing> ReadListing(Reader& reader) {
  WEIR_TRY(CheckLeadingVersion("a checkpoint", reader.rest(), kListingFormatMin, kListingFormat));
  Listing listing;
  if (!reader(listing) || !Plausible(listing)) {
    return absl::DataLossError("A list of files is malformed");
  }
  return listing;
}

absl::StatusOr<std::shared_ptr<const FileSet>> Assemble(
    const Listing& listing, absl::FunctionRef<absl::StatusOr<FilePtr>(const FileRef&)> open) {
  auto set = std::make_shared<FileSet>(FileSet{listing.bounds, {listing.floor, listing.pins}});
  set->timeline = std::make_shared<Timeline>(listing.timeline);
  for (size_t i = 0; i < listing.runs.size(); ++i) {
    std::vector<FilePtr> files;
    for (const FileRef& ref : listing.runs[i]) {
      absl::StatusOr<FilePtr> file = open(ref);
      WEIR_TRY(file.status());
      if (!files.empty() && files.back()->last_key() >= (*file)->first_key()) {
        return absl::DataLossError("The files of a run are out of order");
      }
      files.push_back(*std::move(file));
    }
    set->Add(listing.runs.size() - i, std::move(files), listing.cuts[i]);
  }
  return set;
}

}  // namespace weir::store
