#include "memory/store/repair/import.h"

#include <map>
#include <set>

#include "common/base/check.h"
#include "common/base/counter.h"

namespace weir::store {
namespace {

Counter imported_bytes("weir_store_imported_bytes_total", "Bytes of files copied from peers.");

constexpr uint64_t kPieceSizeMax = kMiB;

class FileImport final : public Import {
 public:
  FileImport(Folder& folder, Listing listing, const FileSet* held, std::span<const uint64_t> as_is)
      : folder_(folder), listing_(std::move(listing)), as_is_(as_is.begin(), as_is.end()) {
    for (const std::vector<FileRef>& run : listing_.runs) {
      refs_.insert(refs_.end(), run.begin(), run.end());
    }
    for (const RunPtr& run : held != nullptr ? held->runs : std::vector<RunPtr>()) {
      for (const FilePtr& file : run->files()) {
        if (!file->stored().damaged()) held_[file->ref().meta_checksum] = file;
      }
    }
    TakeHeld();
  }
  ~FileImport() override {
    for (auto& [checksum, file] : partials_) folder_.background_tasks.Dispose(std::move(file));
  }

  std::optional<Piece> Ahead(size_t count) const override {
    for (const FileRef& ref : std::span(refs_).subspan(files_.size())) {
      if (held_.contains(ref.meta_checksum)) continue;
      for (uint64_t offset = CopiedSize(ref); offset < ref.size(); offset += kPieceSizeMax) {
        if (count-- > 0) continue;
        return Piece{ref.id, offset, std::min(kPieceSizeMax, ref.size() - offset),
                     as_is_.contains(ref.id)};
      }
    }
    return std::nullopt;
  }

  uint64_t missing_bytes() const override {
    uint64_t bytes = 0;
    for (const FileRef& ref : std::span(refs_).subspan(files_.size())) {
      if (!held_.contains(ref.meta_checksum)) bytes += ref.size() - CopiedSize(ref);
    }
    return bytes;
  }

  void Inherit(Import& other) override {
    auto& earlier = static_cast<FileImport&>(other);
    // What was taken as is may lack parts that can be had by now.
    if (!earlier.as_is_.empty()) return;
    for (const FileRef& ref : std::span(refs_).subspan(files_.size())) {
      if (held_.contains(ref.meta_checksum)) continue;
      partials_.insert(earlier.partials_.extract(ref.meta_checksum));
      auto whole = earlier.fetched_.extract(ref.meta_checksum);
      if (!whole) continue;
      const FilePtr& file = fetched_[ref.meta_checksum] = held_[ref.meta_checksum] = whole.mapped();
      const auto unverified = std::ranges::find(earlier.unverified_, file, &Unverified::file);
      if (unverified != earlier.unverified_.end()) unverified_.push_back(*unverified);
    }
    TakeHeld();
  }

  absl::Status Add(std::string_view bytes) override {
    const std::optional<Piece> piece = Next();
    if (!piece || bytes.size() != piece->size) {
      return absl::InvalidArgumentError("A piece of a file has the wrong size");
    }
    absl::Status status = Store(bytes);
    // The next piece is then the start of the same file.
    if (!status.ok()) partials_.erase(refs_[files_.size()].meta_checksum);
    WEIR_TRY(status);
    return VerifyPiece();
  }

  absl::StatusOr<std::shared_ptr<const FileSet>> Finish() override {
    if (files_.size() < refs_.size())
      return absl::FailedPreconditionError("An import lacks pieces");
    while (!unverified_.empty()) WEIR_TRY(VerifyPiece());
    size_t next = 0;
    return Assemble(listing_, [&](const FileRef&) { return files_[next++]; });
  }

 private:
  struct Unverified {
    FilePtr file;
    bool as_is;
    uint64_t verified_size = 0;
  };

  uint64_t CopiedSize(const FileRef& ref) const {
    const auto partial = partials_.find(ref.meta_checksum);
    return partial != partials_.end() ? partial->second->size() : 0;
  }

  absl::Status Store(std::string_view bytes) {
    const FileRef& ref = refs_[files_.size()];
    std::unique_ptr<StoredFile>& partial = partials_[ref.meta_checksum];
    if (!partial) {
      partial = std::make_unique<StoredFile>(folder_);
      partial->Expect(ref.size());
    }
    io::SectorBuffer buffer(bytes.size());
    CopyBytes(bytes, buffer.data());
    WEIR_TRY(partial->Append(buffer.view()));
    imported_bytes.Add(bytes.size());

    if (partial->size() < ref.size()) return absl::OkStatus();
    WEIR_TRY(partial->Finish());
    absl::StatusOr<FilePtr> file = SortedFile::Open(partial, ref);
    const bool as_is = as_is_.contains(ref.id);
    if (as_is && absl::IsDataLoss(file.status()))
      file = SortedFile::StandIn(std::move(partial), ref);
    WEIR_TRY(file.status());
    partials_.erase(ref.meta_checksum);
    fetched_[ref.meta_checksum] = *file;
    unverified_.push_back({*file, as_is});
    files_.push_back(*std::move(file));
    TakeHeld();
    return absl::OkStatus();
  }

  // Reads back as much as a piece, so that the work is spread over the copy of the next file.
  absl::Status VerifyPiece() {
    if (unverified_.empty()) return absl::OkStatus();
    const SortedFile& file = *unverified_.front().file;
    uint64_t& verified_size = unverified_.front().verified_size;
    const uint64_t size = std::min(kPieceSizeMax, file.ref().data_size - verified_size);
    const absl::Status read = file.ReadVerified(verified_size, size).status();
    if (!unverified_.front().as_is || !absl::IsDataLoss(read)) WEIR_TRY(read);
    verified_size += size;
    if (verified_size == file.ref().data_size) unverified_.pop_front();
    return absl::OkStatus();
  }

  // The metadata holds a file's random salt, so only copies of one file share its checksum.
  void TakeHeld() {
    while (files_.size() < refs_.size()) {
      auto held = held_.extract(refs_[files_.size()].meta_checksum);
      if (!held) return;
      files_.push_back(std::move(held.mapped()));
    }
  }

  Folder& folder_;
  const Listing listing_;
  const std::set<uint64_t> as_is_;
  std::vector<FileRef> refs_;
  std::vector<FilePtr> files_;
  // These three are by meta_checksum. Ordered, so that a simulated run frees them repeatably.
  std::map<uint64_t, std::unique_ptr<StoredFile>> partials_;
  std::map<uint64_t, FilePtr> fetched_;
  std::map<uint64_t, FilePtr> held_;  // Whole, and not yet in `files_`.
  std::deque<Unverified> unverified_;
};

// Zeros fail the checksum of whatever they are a part of.
absl::StatusOr<std::string> ReadAsIs(const StoredFile& file, uint64_t offset, uint64_t size) {
  io::SectorBuffer buffer(size);
  absl::Status read = file.Read(offset, buffer.span());
  if (read.ok()) return std::string(buffer.view());
  if (!absl::IsDataLoss(read)) return read;
  std::string bytes;
  for (io::SectorBuffer sector(io::kSectorSize); bytes.size() < size;) {
    const absl::Status one = file.Read(offset + bytes.size(), sector.span());
    if (!absl::IsDataLoss(one)) WEIR_TRY(one);
    one.ok() ? bytes.append(sector.view()) : bytes.append(io::kSectorSize, '\0');
  }
  return bytes;
}

}  // namespace

absl::StatusOr<std::string> ReadPiece(const FileSet& files, const Import::Piece& piece) {
  for (const RunPtr& run : files.runs) {
    for (const FilePtr& file : run->files()) {
      const FileRef& ref = file->ref();
      if (ref.id != piece.file) continue;
      if (piece.size > kPieceSizeMax || piece.offset > ref.size() ||
          piece.size > ref.size() - piece.offset ||
          (piece.offset | piece.size) % io::kSectorSize != 0) {
        return absl::InvalidArgumentError("The piece is not whole sectors of the file");
      }
      return piece.as_is ? ReadAsIs(file->stored(), piece.offset, piece.size)
                         : file->ReadVerified(piece.offset, piece.size);
    }
  }
  return absl::NotFoundError("The file is not in the set");
}

absl::StatusOr<std::unique_ptr<Import>> BeginImport(Folder& folder, std::string_view listing,
                                                    const FileSet* held,
                                                    std::span<const uint64_t> as_is) {
  Reader reader(listing);
  absl::StatusOr<Listing> read = ReadListing(reader);
  WEIR_TRY(read.status());
  if (!reader.done()) return absl::DataLossError("A list of files is followed by other bytes");
  return std::make_unique<FileImport>(folder, *std::move(read), held, as_is);
}

}  // namespace weir::store
