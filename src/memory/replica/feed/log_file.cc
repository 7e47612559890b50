#include "memory/replica/feed/log_file.h"

#include <fmt/core.h>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace weir::replica {
namespace {

using io::kSectorSize;

constexpr std::string_view kPrefix = "feed1";  // With the format's version.
constexpr size_t kFieldSize = 17;

// A sector has a checksum, the offset of the first record that starts in it, and its payload.
constexpr size_t kChecksumSize = sizeof(uint64_t);
constexpr size_t kHeaderSize = kChecksumSize + sizeof(uint16_t);
constexpr size_t kPayloadSize = kSectorSize - kHeaderSize;
constexpr uint16_t kNoRecord = UINT16_MAX;
constexpr uint64_t kSectorsPerStep = kMiB / kSectorSize;

uint64_t SectorsFor(uint64_t size) { return (size + kPayloadSize - 1) / kPayloadSize; }

uint64_t ChecksumOf(const LogFile& file, uint64_t number, const char* sector) {
  return Hash({sector + kChecksumSize, kSectorSize - kChecksumSize},
              file.stream ^ (file.start + number * kPayloadSize));
}

absl::StatusOr<io::SectorBuffer> ReadChecked(const LogFile& file, const io::File& in,
                                             uint64_t first, uint64_t count) {
  io::SectorBuffer sectors(count * kSectorSize);
  if (count > 0) WEIR_TRY(in.Read(first * kSectorSize, sectors.span()));
  for (uint64_t i = 0; i < count; ++i) {
    const char* sector = sectors.data() + i * kSectorSize;
    if (Load<uint64_t>(sector) != ChecksumOf(file, first + i, sector)) {
      return absl::DataLossError(file.name() + " is damaged");
    }
  }
  return sectors;
}

// Reads the payloads of consecutive sectors.
class SectorReader {
 public:
  SectorReader(const LogFile& file, const io::File& in, uint64_t first)
      : file_(file), in_(in), first_(first) {}

  absl::Status GrowTo(size_t size) {
    if (size <= payload_.size()) return absl::OkStatus();
    auto sectors = ReadChecked(file_, in_, first_ + payload_.size() / kPayloadSize,
                               SectorsFor(size - payload_.size()));
    WEIR_TRY(sectors.status());
    if (payload_.empty()) first_record_ = Load<uint16_t>(sectors->data() + kChecksumSize);
    payload_.reserve(size + kPayloadSize);
    for (size_t offset = 0; offset < sectors->size(); offset += kSectorSize) {
      payload_.append(sectors->data() + offset + kHeaderSize, kPayloadSize);
    }
    return absl::OkStatus();
  }

  std::string& payload() { return payload_; }
  size_t first_record() const { return first_record_; }

 private:
  const LogFile& file_;
  const io::File& in_;
  const uint64_t first_;
  std::string payload_;
  size_t first_record_ = kNoRecord;
};

}  // namespace

std::string LogFile::name() const {
  return fmt::format("{}-{:016x}-{:016x}-{:016x}-{:016x}", kPrefix, stream, start, end, kept_until);
}

std::optional<LogFile> LogFile::Named(std::string_view name) {
  if (!name.starts_with(kPrefix)) return std::nullopt;
  name.remove_prefix(kPrefix.size());
  LogFile file;
  for (uint64_t* field : {&file.stream, &file.start, &file.end, &file.kept_until}) {
    const std::optional<uint64_t> number = io::NumberInName("-", name.substr(0, kFieldSize));
    if (!number) return std::nullopt;
    *field = *number;
    name.remove_prefix(kFieldSize);
  }
  return name.empty() && file.start < file.end ? std::optional(file) : std::nullopt;
}

uint64_t LogFile::size() const { return SectorsFor(end - start) * kSectorSize; }

// A cursor is input, so only the sector's header is trusted to say where a record starts.
absl::StatusOr<std::string> LogFile::Read(io::Disk& disk, Position position,
                                          size_t size_wanted) const {
  const auto in = disk.Open(name());
  WEIR_TRY(in.status());
  SectorReader reader(*this, **in, (position - start) / kPayloadSize);
  const size_t offset = (position - start) % kPayloadSize;
  const size_t size_max = offset + (end - position);
  std::string& payload = reader.payload();
  WEIR_TRY(reader.GrowTo(std::min(size_max, offset + size_wanted + log::Record::kHeaderSize)));
  size_t next = reader.first_record();
  while (next <= offset) {
    const std::optional<log::Record> record =
        log::Record::Peek(std::string_view(payload).substr(next));
    if (record) {
      next += record->bytes().size();
    } else if (payload.size() < size_max) {
      WEIR_TRY(reader.GrowTo(std::min(size_max, 2 * payload.size())));
    } else {
      return absl::DataLossError(name() + " is malformed");
    }
  }
  payload.resize(std::min(payload.size(), size_max));
  payload.erase(0, reader.first_record() == kNoRecord ? payload.size() : reader.first_record());
  return std::move(payload);
}

absl::StatusOr<Bounds> LogFile::ReadKeys(io::Disk& disk) const {
  const auto in = disk.Open(name());
  WEIR_TRY(in.status());
  SectorReader reader(*this, **in, (end - start) / kPayloadSize);
  while (true) {
    WEIR_TRY(reader.GrowTo(reader.payload().size() + 1));
    Reader rest(std::string_view(reader.payload()).substr((end - start) % kPayloadSize));
    if (Bounds keys; rest(keys)) return keys;
  }
}

absl::StatusOr<io::SectorBuffer> LogFile::ReadSectors(io::Disk& disk, uint64_t first) const {
  const auto in = disk.Open(name());
  WEIR_TRY(in.status());
  const absl::StatusOr<uint64_t> found_size = (*in)->Size();
  WEIR_TRY(found_size.status());
  const uint64_t total = std::max(*found_size, size()) / kSectorSize;
  return ReadChecked(*this, **in, first, std::min(kSectorsPerStep, total - std::min(first, total)));
}

absl::Status LogFileDraft::Append(std::string_view sectors) {
  if (out_ == nullptr) {
    auto created = disk_.Reuse(io::TemporaryName(file_.name()), file_.size());
    WEIR_TRY(created.status());
    out_ = *std::move(created);
  }
  absl::Status status = out_->Write(sector_count_ * kSectorSize, sectors);
  sector_count_ += sectors.size() / kSectorSize;
  if (!status.ok()) Abandon();
  return status;
}

absl::Status LogFileDraft::Finish() {
  absl::Status status = out_ != nullptr ? out_->Sync() : absl::DataLossError("the file is empty");
  out_.reset();
  if (status.ok()) status = disk_.Rename(io::TemporaryName(file_.name()), file_.name());
  if (status.ok()) status = disk_.Sync();
  if (!status.ok()) Abandon();
  return status;
}

void LogFileDraft::Abandon() {
  out_.reset();
  disk_.Remove(io::TemporaryName(file_.name())).IgnoreError();
  disk_.Remove(file_.name()).IgnoreError();
}

LogFileWriter::LogFileWriter(io::Disk& disk, LogFile file, std::vector<LogSpan> spans,
                             const Bounds& keys)
    : file_(file), draft_(disk, file), keys_(Encoded(keys)), spans_(std::move(spans)) {
  spans_.push_back({file.end, keys_});
}

absl::StatusOr<bool> LogFileWriter::Step() {
  const uint64_t total = SectorsFor(file_.end - file_.start + keys_.size());
  const uint64_t count = std::min(kSectorsPerStep, total - draft_.sector_count());
  io::SectorBuffer sectors(count * kSectorSize);
  for (uint64_t i = 0; i < count; ++i) {
    FillSector(sectors.data() + i * kSectorSize, draft_.sector_count() + i);
  }
  WEIR_TRY(draft_.Append(sectors.view()));
  if (draft_.sector_count() < total) return false;
  WEIR_TRY(draft_.Finish());
  return true;
}

void LogFileWriter::FillSector(char* sector, uint64_t number) {
  uint16_t first_record = kNoRecord;
  for (size_t filled = 0; filled < kPayloadSize && span_count_ < spans_.size();) {
    std::string_view& rest = spans_[span_count_].records;
    if (span_count_ + 1 == spans_.size()) {
      record_rest_ = rest.size();
    } else if (record_rest_ == 0) {
      record_rest_ = log::Record::Peek(rest)->bytes().size();
      first_record = std::min(first_record, static_cast<uint16_t>(filled));
    }
    const size_t size =
        rest.copy(sector + kHeaderSize + filled, std::min(record_rest_, kPayloadSize - filled));
    filled += size;
    record_rest_ -= size;
    rest.remove_prefix(size);
    if (rest.empty()) ++span_count_;
  }
  Save(sector + kChecksumSize, first_record);
  Save(sector, ChecksumOf(file_, number, sector));
}

}  // namespace weir::replica
