#include "store/import.h"

#include "base/check.h"
#include "base/counter.h"

namespace weir::store {
namespace {

Counter imported_bytes("weir_store_imported_bytes_total", "Bytes of files copied from peers.");

constexpr uint64_t kPieceSizeMax = kMiB;

absl::Status VerifyBlocks(const SortedFile& file) {
  BlockReader reader(Access::kBulk);
  BlockView view;
  for (size_t block = 0; block < file.block_count(); ++block) {
    WEIR_TRY(reader.Read(file, block, view));
  }
  return absl::OkStatus();
}

class FileImport final : public Import {
 public:
  FileImport(Folder& folder, Listing listing) : folder_(folder), listing_(std::move(listing)) {
    for (const std::vector<FileRef>& run : listing_.runs) {
      refs_.insert(refs_.end(), run.begin(), run.end());
    }
  }
  ~FileImport() override {
    if (partial_) folder_.chores.Dispose(std::move(partial_));
  }

  std::optional<Piece> Next() const override {
    if (files_.size() == refs_.size()) return std::nullopt;
    const FileRef& ref = refs_[files_.size()];
    const uint64_t offset = partial_ ? partial_->size() : 0;
    return Piece{ref.id, offset, std::min(kPieceSizeMax, ref.size() - offset)};
  }

  absl::Status Add(std::string_view bytes) override {
    const std::optional<Piece> piece = Next();
    if (!piece || bytes.size() != piece->size) {
      return absl::InvalidArgumentError("A piece of a file has the wrong size");
    }
    absl::Status status = Store(bytes);
    // The next piece is then the start of the same file.
    if (!status.ok()) partial_ = nullptr;
    return status;
  }

  absl::StatusOr<std::shared_ptr<const FileSet>> Finish() override {
    if (Next()) return absl::FailedPreconditionError("An import lacks pieces");
    size_t next = 0;
    return Assemble(listing_, [&](const FileRef&) { return files_[next++]; });
  }

 private:
  absl::Status Store(std::string_view bytes) {
    if (!partial_) partial_ = std::make_unique<StoredFile>(folder_);
    io::SectorBuffer buffer(bytes.size());
    CopyBytes(bytes, buffer.data());
    WEIR_TRY(partial_->Append(buffer.view()));
    imported_bytes.Add(bytes.size());

    const FileRef& ref = refs_[files_.size()];
    if (partial_->size() < ref.size()) return absl::OkStatus();
    WEIR_TRY(partial_->Finish());
    absl::StatusOr<FilePtr> file = SortedFile::Open(partial_, ref);
    WEIR_TRY(file.status());
    WEIR_TRY(VerifyBlocks(**file));
    files_.push_back(*std::move(file));
    return absl::OkStatus();
  }

  Folder& folder_;
  const Listing listing_;
  std::vector<FileRef> refs_;
  std::vector<FilePtr> files_;
  std::unique_ptr<StoredFile> partial_;
};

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
      io::SectorBuffer buffer(piece.size);
      WEIR_TRY(file->stored().Read(piece.offset, buffer.span()));
      return std::string(buffer.view());
    }
  }
  return absl::NotFoundError("The file is not in the set");
}

absl::StatusOr<std::unique_ptr<Import>> BeginImport(Folder& folder, std::string_view listing) {
  Reader reader(listing);
  absl::StatusOr<Listing> read = ReadListing(reader);
  WEIR_TRY(read.status());
  if (!reader.done()) return absl::DataLossError("A list of files is followed by other bytes");
  return std::make_unique<FileImport>(folder, *std::move(read));
}

}  // namespace weir::store
